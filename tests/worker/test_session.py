import asyncio
import importlib
import pkgutil
import random
from unittest.mock import AsyncMock, MagicMock, Mock

import msgspec
import numpy as np
import pytest

from fewround import passes
from fewround.coordinator.core.parts import Part
from fewround.passes.registry import AnyRequest, compute_protocol_version
from fewround.protocol.aggregate import Aggregate
from fewround.protocol.codec import encode_value
from fewround.protocol.datasets import FileEntry, Inventory, Piece, StoreRevision, TableFiles
from fewround.protocol.exchange import Request
from fewround.protocol.inventory_deltas import InventoryDeltas
from fewround.protocol.messages import (
    Contribution,
    PlannedRows,
    Scan,
    ScanReply,
    Task,
    TaskRequest,
    Token,
    decode_worker_message,
)
from fewround.protocol.packing import (
    PackedRanges,
    RangeUnpacker,
    get_file_range,
    hash_ranges,
)
from fewround.store.revision_file import RevisionFile
from fewround.worker import session
from fewround.worker.inventories import InventoryService
from tests.support.stores import run_in_event_loop


@run_in_event_loop
async def test_requests_that_wait_for_a_scan_share_the_next_one():
    scanner = MagicMock()
    scanner.scan_dataset.side_effect = lambda _: Inventory()
    service = InventoryService(scanner)
    scans = [Scan(scan_id, "claims", None, None) for scan_id in range(50)]
    first, *others = await asyncio.gather(*map(service.answer_scan, scans))
    assert scanner.scan_dataset.call_count == 2
    assert first.version not in {reply.version for reply in others}
    await service.answer_scan(scans[0])
    assert scanner.scan_dataset.call_count == 3


@run_in_event_loop
async def test_scan_that_raises_is_reported_as_a_problem():
    service = InventoryService(MagicMock(**{"scan_dataset.side_effect": MemoryError}))
    reply = await service.answer_scan(Scan(1, "claims", None, None))
    assert "MemoryError" in reply.inventory.problems[0].message


def test_packed_ranges_take_one_bit_per_file_and_name_each_row_once():
    files = [FileEntry(str(index), f"{index:032x}", 10) for index in range(4000)]
    files += [FileEntry("copy", files[0].block_id, 10), FileEntry("p", "p", 5, Piece(9, 2, 7))]
    ranges = [(file.block_id, 0, 10) for file in files[:4000:2]]
    ranges += [("p", 2, 7), (files[1].block_id, 3, 10)]
    file_keys = np.sort(hash_ranges(map(get_file_range, files)))
    packed = Part(ranges).pack_ranges(file_keys, "version")
    unpacked = RangeUnpacker(Inventory(tuple(files))).unpack_ranges(packed)
    assert unpacked == tuple(ranges)
    assert len(encode_value(packed)) < 600


@run_in_event_loop
async def test_task_packed_for_an_earlier_inventory_is_requested_again():
    service = InventoryService(MagicMock(**{"scan_dataset.side_effect": lambda _: Inventory()}))
    first = await service.answer_scan(Scan(1, "claims", None, None))
    await service.answer_scan(Scan(2, "claims", None, None))
    token, socket = Token(1, "job", 0, ""), AsyncMock()
    task = Task(token, 3, (0, 0), "claims", (), b"", PackedRanges(first.version, b"", ()))
    await session.Session(Mock(inventories=service), socket)._handle_message(task)
    assert decode_worker_message(socket.send_bytes.call_args.args[0]) == TaskRequest(token, 3)


@run_in_event_loop
async def test_planned_rows_are_prepared_unless_the_inventory_has_changed():
    inventory = Inventory((FileEntry("a", "a" * 32, 10),))
    service = InventoryService(MagicMock(**{"scan_dataset.return_value": inventory}))
    reply, worker = (
        await service.answer_scan(Scan(1, "claims", None, None)),
        Mock(inventories=service),
    )
    for version in ("earlier", reply.version):
        message = PlannedRows("claims", PackedRanges(version, b"\x80", (), b"\x80"))
        await session.Session(worker, AsyncMock())._handle_message(message)
    arguments = "claims", (("a" * 32, 0, 10),), ("a" * 32,)
    worker.preparation.record_plan.assert_called_once_with(*arguments)


def test_inventories_arrive_intact_and_cost_only_their_changes():
    generator, sender, receiver = random.Random(0), InventoryDeltas(), InventoryDeltas()
    files = {f"{index:04d}": FileEntry(f"{index:04d}", f"{index:032x}", 1) for index in range(900)}
    sizes = []
    for step in range(20):
        path = f"{generator.randrange(1000):04d}"
        files[path] = FileEntry(path, f"{generator.getrandbits(128):032x}", step)
        del files[generator.choice(list(files))]
        inventory = Inventory(tuple(files[path] for path in sorted(files, reverse=step == 10)))
        reply = ScanReply(step, "claims", None, str(step), inventory)
        content = session.encode_message(sender.pack_reply(reply))
        assert receiver.unpack_reply(decode_worker_message(content)) == reply
        sizes.append(len(content))
    assert [step for step, size in enumerate(sizes) if size > 300] == [0, 10]
    with pytest.raises(ValueError, match="unknown inventory"):
        InventoryDeltas().unpack_reply(decode_worker_message(content))


def test_oversized_reply_is_replaced_by_its_reason(monkeypatch):
    monkeypatch.setattr(session, "MAXIMUM_MESSAGE_BYTES", 1000)
    aggregate = Aggregate(sums=np.zeros(200))
    content = session.encode_message(Contribution(Token(1, "job", 0, ""), 0, 1, 0.0, aggregate))
    assert decode_worker_message(content).aggregate.errors[0].code == "limit_exceeded"
    inventory = Inventory((FileEntry("a", "0" * 32, 1),) * 100)
    content = session.encode_message(ScanReply(1, "claims", None, "v", inventory))
    assert "fewer files" in decode_worker_message(content).inventory.problems[0].message


def test_version_names_one_inventory_after_an_oversized_table_version(monkeypatch):
    monkeypatch.setattr(session, "MAXIMUM_MESSAGE_BYTES", 1000)
    monkeypatch.setattr("fewround.protocol.inventory_deltas.MAXIMUM_MESSAGE_BYTES", 1000)
    sender, receiver = InventoryDeltas(), InventoryDeltas()
    files = tuple(FileEntry(f"{index:03d}", f"{index:032x}", 1) for index in range(100))

    def transfer_reply(*fields, **options):
        reply = sender.pack_reply(ScanReply(1, "claims", "job", *fields, **options))
        return receiver.unpack_reply(decode_worker_message(session.encode_message(reply)))

    transfer_reply("first", Inventory(files[:2]))
    substitute = transfer_reply("first", None, stated_version=TableFiles(None, files))
    # Without the first two files, a task's bit for the third would select the first.
    assert transfer_reply("second", Inventory(files[:3])).inventory == Inventory(files[:3])
    assert substitute.inventory.problems
    assert substitute.version != "first"


@pytest.mark.parametrize("content", [b"", b'{"store_id": "\xff'])
@run_in_event_loop
async def test_corrupt_revision_file_counts_as_an_empty_disk(tmp_path, content):
    (tmp_path / "store_revision").write_bytes(content)
    revision_file = RevisionFile(tmp_path / "store_revision")
    assert revision_file.latest is None
    assert revision_file.record_revision(StoreRevision("store", 0.0, "term", 1))


def test_protocol_version_depends_on_every_nested_field():
    def compute_version(*fields):
        nested = msgspec.defstruct("Design", fields)
        return compute_protocol_version(msgspec.defstruct("Request", [("design", list[nested])]))

    variants = [[("a", int)], [("a", float)], [("b", int)], [("a", int), ("b", int, 0)]]
    assert len({compute_version(*fields) for fields in variants * 2}) == len(variants)


def test_registry_lists_every_request():
    defined = {
        value
        for entry in pkgutil.iter_modules(passes.__path__, "fewround.passes.")
        for value in vars(importlib.import_module(entry.name)).values()
        if isinstance(value, type) and issubclass(value, Request)
        if value.create_result is not Request.create_result
    }
    assert defined == set(AnyRequest.__args__)
