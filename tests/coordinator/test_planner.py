"""A plan that is updated through changes of files, snapshots and workers still tiles its rows."""

import random

import pytest

from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.planner import AssignmentPlanner
from fewround.coordinator.core.worker_registry import WorkerRegistry
from fewround.protocol.datasets import Block, FileEntry, Inventory, Piece, Snapshot
from fewround.protocol.messages import ScanReply

ROW_COUNT = 10**6
WORKERS = ["v", "w", "x", "y", "z"]
BLOCKS = [Block(str(index), f"{index}.pq", ROW_COUNT) for index in range(12)]
PIECES = [None, None, Piece(ROW_COUNT, 0, 600_000), Piece(ROW_COUNT, 300_000, ROW_COUNT)]


def has_row(files, block_id, row):
    return any(
        file.block_id == block_id and (not file.piece or file.piece.start <= row < file.piece.stop)
        for file in files
    )


def check_plan(plan, snapshot, files_by_worker):
    """`files_by_worker` has the connected workers."""
    entries = [(rows, worker) for worker, part in plan.parts for rows in part]
    entries += [(rows, None) for rows in plan.unassigned_rows]
    stops = {block.id: 0 for block in snapshot.blocks}
    for (block_id, start, stop), worker in sorted(entries):
        assert start == stops[block_id]
        stops[block_id] = stop
        for row in (start, stop - 1):
            holders = [n for n, files in files_by_worker.items() if has_row(files, block_id, row)]
            assert worker in holders if worker else not holders
    assert set(stops.values()) == {ROW_COUNT}
    for _, part in plan.parts:
        whole, partial = part.compute_coverage(snapshot)
        described = [(index, 0, ROW_COUNT) for index in whole] + partial
        assert {(snapshot.blocks[index].id, *rows) for index, *rows in described} == set(part)


@pytest.mark.parametrize("seed", range(10))
def test_updated_plan_gives_each_row_to_one_ready_holder(seed):
    generator, registry, locations = random.Random(seed), WorkerRegistry(), BlockLocations()
    planner, snapshot = AssignmentPlanner(registry), Snapshot("claims", "first", tuple(BLOCKS))
    for step in range(200):
        worker = generator.choice(WORKERS)
        match generator.choice(["files", "connection", "snapshot", "speed"]):
            case "files":
                blocks = generator.choices(BLOCKS, k=generator.randint(0, 10))
                files = [FileEntry(b.path, b.id, 0, 0, generator.choice(PIECES)) for b in blocks]
                reply = ScanReply(step, "claims", None, 0, str(step), Inventory(tuple(files)))
                locations.record_scan(worker, reply)
            case "connection":
                (registry.remove_worker if registry.get_liveness(worker) else registry.add_worker)(
                    worker
                )
            case "snapshot":
                blocks = generator.sample(BLOCKS, generator.randint(1, 12))
                snapshot = Snapshot("claims", str(step), tuple(blocks))
            case "speed":
                registry.speeds[worker] = generator.uniform(0.1, 3)
        connected = filter(registry.get_liveness, locations.inventories)
        files_by_worker = {name: locations.inventories[name].files for name in connected}
        plan = planner.create_plan(snapshot, locations)
        check_plan(plan, snapshot, files_by_worker)
        subset = Snapshot("claims", f"subset-{step}", snapshot.blocks[::3])
        check_plan(plan.select_blocks(frozenset(subset.block_indices)), subset, files_by_worker)


def test_prepared_plan_moves_no_block_of_an_absent_worker():
    registry, locations = WorkerRegistry(), BlockLocations()
    planner, snapshot = AssignmentPlanner(registry), Snapshot("claims", "first", tuple(BLOCKS))
    inventory = Inventory(tuple(FileEntry(b.path, b.id, ROW_COUNT) for b in BLOCKS))
    for worker in "vw":
        registry.add_worker(worker)
        locations.record_scan(worker, ScanReply(1, "claims", None, 0, "1", inventory))
    planner.prepare_plan(snapshot, locations)
    owners = dict(planner.owners)
    assert set(owners.values()) == {"v", "w"}
    registry.remove_worker("w")
    planner.prepare_plan(snapshot, locations)
    assert planner.owners == owners
