"""State that is updated through changes of files, snapshots and workers equals the full result."""

import random

import pytest

from fewround.coordinator.core import planner, work_budget, worker_registry
from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.planner import AssignmentPlanner
from fewround.coordinator.core.work_budget import NEXT_TICK, WorkBudget
from fewround.coordinator.core.worker_registry import BRIEF_SILENCE_SECONDS, WorkerRegistry
from fewround.protocol.datasets import Block, FileEntry, Inventory, Piece, Snapshot
from fewround.protocol.file_table import FileTable
from fewround.protocol.messages import ScanReply
from fewround.protocol.packing import RangeUnpacker

ROW_COUNT = 10**6
WORKERS = ["v", "w", "x", "y", "z"]
BLOCKS = [Block(f"{index:032x}", f"{index}.pq", ROW_COUNT) for index in range(12)]
EMPTY_BLOCK = Block(32 * "e", "empty.pq", 0)
PIECES = [None, None, Piece(ROW_COUNT, 0, 600_000), Piece(ROW_COUNT, 300_000, ROW_COUNT)]


def has_row(files, block_id, row):
    return any(
        file.block_id == block_id and (not file.piece or file.piece.start <= row < file.piece.stop)
        for file in files
    )


def check_plan(plan, snapshot, files_by_worker):
    """`files_by_worker` has the workers that may own rows."""
    entries = [(rows, worker) for worker, part in plan.parts for rows in part]
    entries += [(rows, None) for rows in plan.unassigned_rows]
    stops = {block.id: 0 for block in snapshot.blocks if block.row_count}
    for (block_id, start, stop), worker in sorted(entries):
        assert start == stops[block_id]
        stops[block_id] = stop
        for row in (start, stop - 1):
            holders = [n for n, files in files_by_worker.items() if has_row(files, block_id, row)]
            assert worker in holders if worker else not holders
    assert set(stops.values()) == {ROW_COUNT}


def run_steps(work, between_steps=lambda: None):
    while True:
        try:
            next(work)
        except StopIteration as stop:
            return stop.value
        between_steps()


def create_file(block, copy_index=0, piece=None):
    row_count = piece.stop - piece.start if piece else block.row_count
    return FileEntry(f"{block.path}.{copy_index}", block.id, row_count, piece)


class Cluster:
    def __init__(self):
        self.registry, self.locations, self.scan_id = WorkerRegistry(), BlockLocations(), 0
        self.budget = WorkBudget()
        self.connection_times = {}  # by worker, that of its last message
        self.planner = AssignmentPlanner(self.registry, self.budget)

    def report_files(self, worker, files):
        self.scan_id += 1
        reply = ScanReply(self.scan_id, "claims", None, str(self.scan_id), Inventory(files))
        self.locations.record_scan(worker, reply)

    def create_plan(self, snapshot, between_steps=lambda: None):
        self.budget.refill()
        return run_steps(self.planner.create_plan(snapshot, self.locations), between_steps)

    def change_worker(self, generator, pieces):
        worker, registry = generator.choice(WORKERS), self.registry
        match generator.choice(["all files", "one file", "one file", "connection", "speed"]):
            case "all files":
                blocks = generator.choices([*BLOCKS, EMPTY_BLOCK], k=generator.randint(0, 10))
                files = [
                    create_file(block, index, generator.choice(pieces) if block.row_count else None)
                    for index, block in enumerate(blocks)
                ]
                self.report_files(worker, FileTable(files))
            case "one file":
                files = FileTable(self.locations.inventories.get(worker, Inventory()).files)
                self.report_files(worker, files)
                removed = [file.path for file in files if generator.random() < 0.2]
                added = [create_file(generator.choice(BLOCKS), generator.randrange(2))]
                self.report_files(worker, files.apply_changes(removed, added))
            case "connection":
                is_connected = registry.get_liveness(worker)
                (registry.remove_worker if is_connected else registry.add_worker)(worker)
                if not is_connected:
                    self.connection_times[worker] = registry.now
            case "speed":
                registry.speeds[worker] = generator.uniform(0.1, 3)

    def list_connected_files(self):
        connected = filter(self.registry.get_liveness, self.locations.inventories)
        return {name: self.locations.inventories[name].files for name in connected}

    def list_owner_files(self):
        """Return those of the connected workers, and of a few that are absent for up to 15 s."""
        times, inventories = self.connection_times, self.locations.inventories
        owners = set(filter(self.registry.get_liveness, times))
        absent = {name for name in times.keys() - owners if self.registry.now - times[name] <= 15}
        if len(absent) <= worker_registry._MAXIMUM_WARMING_SHARE * len(owners | absent):
            owners |= absent
        return {name: inventories[name].files for name in owners & inventories.keys()}


@pytest.mark.parametrize("keeps_absent_owners", [False, True])
@pytest.mark.parametrize("blocks_per_tick", [3, 1000])
@pytest.mark.parametrize("seed", range(8))
def test_updated_state_equals_the_full_computation(
    monkeypatch, seed, blocks_per_tick, keeps_absent_owners
):
    if keeps_absent_owners:  # one of five workers exceeds the default share
        monkeypatch.setattr(worker_registry, "_MAXIMUM_WARMING_SHARE", 0.5)
    monkeypatch.setattr(work_budget, "BLOCKS_PER_TICK", blocks_per_tick)
    monkeypatch.setattr(planner, "_UPDATED_PART_COUNT", 1)
    generator, cluster = random.Random(seed), Cluster()
    locations, snapshot = cluster.locations, Snapshot("claims", "first", tuple(BLOCKS))

    def change_sometimes():
        if generator.random() < 0.1:
            cluster.change_worker(generator, PIECES if seed % 2 else [None])

    absent_owner_count = 0
    for step in range(120):
        if keeps_absent_owners:
            cluster.registry.now += generator.uniform(0, 6)
        for _ in range(10):
            change_sometimes()
        if generator.random() < 0.3:
            blocks = generator.sample(BLOCKS, generator.randint(1, 12))
            snapshot = Snapshot("claims", str(step), (*blocks, *[EMPTY_BLOCK][: step % 3]))
        if generator.random() < 0.1:  # a first plan, with owners
            cluster.planner._schedules.clear()
        if generator.random() < 0.2:  # a job that is cancelled while it is planned
            other = Snapshot("claims", "other", tuple(generator.sample(BLOCKS, 6)))
            next(cluster.planner.create_plan(other, locations), None)
        plan = cluster.create_plan(snapshot, change_sometimes)
        files_by_worker = cluster.list_owner_files()
        absent_owner_count += sum(not cluster.registry.get_liveness(x) for x, _ in plan.parts)
        check_plan(plan, snapshot, files_by_worker)
        for worker, part in plan.parts:
            packed = part.pack_ranges(locations.file_keys[worker], locations.versions[worker])
            unpacker = RangeUnpacker(locations.inventories[worker])
            assert sorted(unpacker.unpack_ranges(packed)) == sorted(part)
        cluster.change_worker(generator, [None])  # a job keeps its plan when the holders change
        subset = Snapshot("claims", f"subset-{step}", snapshot.blocks[::3])
        block_ids = {block.id for block in subset.blocks}
        selected = run_steps(plan.select_blocks(block_ids, snapshot, locations))
        check_plan(selected, subset, files_by_worker)
        committed_ids = {block.id for block in snapshot.blocks}
        for worker, inventory in locations.inventories.items():
            if generator.random() < 0.7:
                expected = [file for file in inventory.files if file.block_id not in committed_ids]
                files = locations.list_other_files(worker, snapshot)[0]
                assert sorted(files, key=lambda file: file.path) == expected
    assert (absent_owner_count > 0) == keeps_absent_owners


def create_ring(worker_count, file_count):
    """Return a cluster in which each block is on two workers, and the blocks."""
    cluster, names = Cluster(), [f"w{index}" for index in range(worker_count)]
    blocks = [Block(f"{index:032x}", f"{index:05}", 1000) for index in range(file_count)]
    for index, name in enumerate(names):
        cluster.registry.add_worker(name)
        held = blocks[index::worker_count] + blocks[(index + 1) % worker_count :: worker_count]
        cluster.report_files(name, FileTable(map(create_file, held)))
    return cluster, blocks


def list_owners(plan):
    return {rows[0]: worker for worker, part in plan.parts for rows in part}


def test_first_plan_is_made_in_bounded_steps_and_is_balanced(monkeypatch):
    monkeypatch.setattr(work_budget, "BLOCKS_PER_TICK", 100)
    cluster, blocks = create_ring(10, 2000)
    snapshot = Snapshot("claims", "1", tuple(blocks))
    assert list(cluster.planner.create_plan(snapshot, cluster.locations)) == [100] * 40
    assert max(len(part) for _, part in cluster.create_plan(snapshot).parts) <= 205


def test_large_parts_are_packed_in_steps_of_their_first_plan():
    cluster, blocks = create_ring(4, 2000)
    first, second = (Snapshot("claims", str(x), tuple(blocks[:x])) for x in (1990, 2000))
    assert all(part.has_packing for _, part in cluster.create_plan(first).parts)
    assert list(cluster.planner.create_plan(second, cluster.locations)) == []


def test_night_and_lost_worker_visit_only_their_own_blocks():
    cluster, blocks = create_ring(10, 2000)
    first = list_owners(cluster.create_plan(Snapshot("claims", "1", tuple(blocks[:-10]))))
    snapshot = Snapshot("claims", "2", tuple(blocks))
    second = list_owners(cluster.create_plan(snapshot))
    assert work_budget.BLOCKS_PER_TICK - cluster.budget.block_count == 10
    assert first.items() < second.items()
    assert len({second[block.id] for block in blocks[-10:]}) == 10

    cluster.registry.remove_worker("w3")
    assert list_owners(cluster.create_plan(snapshot)) == second
    cluster.registry.now += 2 * BRIEF_SILENCE_SECONDS
    cluster.registry.speeds.update(w2=1.5, w4=1.5)  # so that they keep the rows
    cluster.create_plan(snapshot)
    lost_count = list(second.values()).count("w3")
    assert work_budget.BLOCKS_PER_TICK - cluster.budget.block_count == lost_count
    cluster.registry.add_worker("w3")
    cluster.registry.speeds.clear()
    assert list_owners(cluster.create_plan(snapshot)) == second


def test_new_leader_keeps_the_owners_that_workers_report():
    cluster, blocks = create_ring(10, 2000)
    expected = {block.id: f"w{index % 10}" for index, block in enumerate(blocks)}
    for block_id, worker in expected.items():
        cluster.planner.owners.add_cached_blocks(worker, (block_id,))
    assert list_owners(cluster.create_plan(Snapshot("claims", "1", tuple(blocks)))) == expected


def test_preparation_waits_for_a_worker_that_may_return():
    cluster, blocks = create_ring(2, 20)
    cluster.registry.remove_worker("w1")
    work = cluster.planner.prepare_plan(Snapshot("claims", "1", tuple(blocks)), cluster.locations)
    assert (next(work), next(work)) == (NEXT_TICK, NEXT_TICK)
    assert set(cluster.planner.owners.list_block_owners([x.id for x in blocks])) == {None}
    cluster.registry.add_worker("w1")
    run_steps(work)
    assert set(cluster.planner.owners.list_block_owners([x.id for x in blocks])) == {"w0", "w1"}


def test_plan_starts_again_when_most_workers_connect_after_it(monkeypatch):
    monkeypatch.setattr(work_budget, "BLOCKS_PER_TICK", 100)
    cluster, blocks = create_ring(10, 2000)
    snapshot, late = Snapshot("claims", "1", tuple(blocks)), [f"w{x}" for x in range(1, 10)]
    for name in late:
        cluster.registry.remove_worker(name)
    cluster.create_plan(snapshot)
    for name in late:
        cluster.registry.add_worker(name)
    assert sum(cluster.planner.create_plan(snapshot, cluster.locations)) <= 2 * len(blocks)
    assert len(list_owners(cluster.create_plan(snapshot))) == len(blocks)


@pytest.mark.parametrize(
    ("absence_seconds", "stays_owner"), [(None, False), (14, True), (16, False), (30, False)]
)
@pytest.mark.parametrize("worker", ["w0", "w4", "w9"])
def test_owner_is_lost_during_a_first_plan(monkeypatch, worker, absence_seconds, stays_owner):
    """Without `absence_seconds`, the worker stays connected and loses its files."""
    monkeypatch.setattr(work_budget, "BLOCKS_PER_TICK", 100)
    monkeypatch.setattr(planner, "_UPDATED_PART_COUNT", 1)
    cluster, blocks = create_ring(10, 2000)
    for index in range(10):
        cluster.planner.owners.add_cached_blocks(f"w{index}", [x.id for x in blocks[index::10]])
    snapshot = Snapshot("claims", "1", tuple(blocks))
    next(cluster.planner.create_plan(snapshot, cluster.locations))
    if absence_seconds is None:
        cluster.report_files(worker, FileTable())
    else:
        cluster.registry.remove_worker(worker)
        cluster.registry.now += absence_seconds
    owners = list_owners(cluster.create_plan(snapshot))
    assert len(owners) == len(blocks)
    assert (worker in owners.values()) == stays_owner
