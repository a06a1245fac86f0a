"""A scan that blocks in a system call, as on a hung mount."""

import asyncio
import threading
from unittest.mock import Mock

from fewround.blocks import checksums
from fewround.blocks.decoding.compilation import compile_metadata_parsers
from fewround.blocks.scanning import directories
from fewround.protocol.messages import Scan
from fewround.worker import inventories
from tests.support.blocks import DATASET, DataDirectory
from tests.support.stores import run_in_event_loop

SCAN = Scan(1, DATASET, None, None)


@run_in_event_loop
async def test_stalled_scan_is_reported_until_it_returns(tmp_path, monkeypatch):
    data = DataDirectory(tmp_path)
    data.write_file("a", {"x": [1]})
    is_mounted, list_directory = threading.Event(), directories._list_directory
    blocking_list = Mock(side_effect=lambda *x: is_mounted.wait() and list_directory(*x))
    monkeypatch.setattr(directories, "_list_directory", blocking_list)
    monkeypatch.setattr(inventories, "PROGRESS_CHECK_SECONDS", 0.01)
    service = inventories.InventoryService(data.scanner)
    scan = Mock(wraps=data.scanner.scan_dataset)
    monkeypatch.setattr(data.scanner, "scan_dataset", scan)
    try:
        async with asyncio.timeout(30):
            replies = await asyncio.gather(*(service.answer_scan(SCAN) for _ in range(50)))
        assert all("no progress" in reply.inventory.stall_reason for reply in replies)
        assert scan.call_count == 1
    finally:
        is_mounted.set()
    async with asyncio.timeout(30):
        while (inventory := (await service.answer_scan(SCAN)).inventory).stall_reason:
            await asyncio.sleep(0.01)
    assert [file.path for file in inventory.files] == ["a"]


@run_in_event_loop
async def test_hashing_of_one_file_may_outlast_the_timeout(tmp_path, monkeypatch):
    """Each read takes two checks, and the file takes more reads than a stall takes checks."""
    compile_metadata_parsers()  # as a worker does; the scan would otherwise stall in the compiler
    data = DataDirectory(tmp_path)
    data.write_file("a", {"x": range(2**19)}, compression="none", use_dictionary=False)
    checks, read_extents = threading.Semaphore(0), checksums._read_fully
    get_step_count = data.scanner.get_step_count

    def read_slowly(*arguments):
        assert checks.acquire(timeout=30) and checks.acquire(timeout=30)
        return read_extents(*arguments)

    monkeypatch.setattr(checksums, "READ_BYTES", 2**16)
    monkeypatch.setattr(checksums, "_read_fully", read_slowly)
    monkeypatch.setattr(inventories, "PROGRESS_CHECK_SECONDS", 0.02)
    check = Mock(side_effect=lambda dataset: checks.release() or get_step_count(dataset))
    monkeypatch.setattr(data.scanner, "get_step_count", check)
    reply = await inventories.InventoryService(data.scanner).answer_scan(SCAN)
    assert [file.row_count for file in reply.inventory.files] == [2**19]
    assert check.call_count > 2 * inventories.STALL_CHECK_COUNT
