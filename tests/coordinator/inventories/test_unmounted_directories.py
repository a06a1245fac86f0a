"""An empty directory above a removed block may be a volume that is not mounted."""

import itertools
import os

import pytest

from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.events import LatestCommit
from fewround.coordinator.core.inventory_scan import InventoryScan
from fewround.coordinator.core.removed_blocks import RemovalCheck
from fewround.coordinator.core.worker_registry import BRIEF_SILENCE_SECONDS, WorkerRegistry
from fewround.protocol.block_table import OrderedBlocks
from fewround.protocol.datasets import Snapshot
from fewround.protocol.messages import ScanReply
from fewround.store.changelog import pack_blocks
from fewround.store.records import HeldBlock
from tests.support.blocks import DATASET, DataDirectory


@pytest.mark.parametrize(
    ("holder", "name", "modified_at", "expected"),
    [
        ("worker", "archive", 50, [False, False]),
        ("worker", "archive", 150, [False, True]),
        ("worker", "other", 50, [True, True]),
        ("other worker", "archive", 50, [False, True]),
    ],
)
def test_block_is_lost_unless_its_directory_may_be_a_mount_point(
    tmp_path, holder, name, modified_at, expected
):
    block = HeldBlock("0" * 32, "archive/month=1/a", 1, (holder,))
    data, registry, locations = DataDirectory(tmp_path), WorkerRegistry(), BlockLocations()
    (data.directory / name).mkdir()
    os.utime(data.directory / name, (modified_at, modified_at))
    registry.add_worker("worker")
    scan = InventoryScan(DATASET, "job", registry, locations, itertools.count())
    answered_ids = {}
    check = RemovalCheck(
        Snapshot(DATASET, "1", OrderedBlocks(pack_blocks({block.id: block}))),
        100.0,
        answered_ids,
        registry,
        locations,
    )
    check.record_unreachable_rows([(block.id, 0, 1)], LatestCommit(["worker"], {}), scan)
    reply = ScanReply(9, DATASET, "job", "v", data.scanner.scan_dataset(DATASET))
    locations.record_scan("worker", reply)
    answered_ids["worker"] = reply.scan_id
    for is_lost in expected:
        assert bool(check.find_lost_blocks()) == is_lost
        registry.advance_clock(2 * BRIEF_SILENCE_SECONDS)
        registry.record_message("worker")
