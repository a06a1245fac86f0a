"""The marks of an absent worker's rows, and the rows that return to it."""

import pytest

from fewround.coordinator.core import owners, work_budget
from fewround.coordinator.core.events import MembersChanged
from fewround.coordinator.core.planned_rows import announce_plan
from fewround.protocol.codec import encode_value
from fewround.protocol.datasets import Block, Snapshot
from fewround.protocol.file_table import FileTable
from fewround.protocol.packing import RangeUnpacker
from tests.support.planners import ROW_COUNT, Cluster, create_file, list_owners, run_steps


class Ring(Cluster):
    """Each worker owns a series of files, and has a replica of the previous worker's."""

    def __init__(self, worker_count=10, month_count=4, row_count=ROW_COUNT):
        super().__init__()
        self.row_count = row_count
        self.members = [f"w{index}" for index in range(worker_count)]
        self.series = [
            [self.create_block(index, month) for month in range(month_count)]
            for index in range(worker_count)
        ]
        for index, name in enumerate(self.members):
            self.registry.add_worker(name)
            self.scan_worker(index)
            ranges = ((block.id, 0, row_count) for block in self.series[index])
            owners.set_owners(self.locations.update_index(), dict.fromkeys(ranges, name))
        run_steps(self.planner.prepare_plan(self.get_snapshot(), self.locations))

    def create_block(self, index, month, version=0):
        path = f"month={2000 + month // 12}-{month % 12 + 1:02}/part-{index}.pq"
        return Block(f"{index:08x}{month:016x}{version:08x}", path, self.row_count)

    def get_snapshot(self):
        return Snapshot("claims", "1", tuple(block for blocks in self.series for block in blocks))

    def scan_worker(self, index):
        files = map(create_file, self.series[index] + self.series[index - 1])
        self.report_files(self.members[index], FileTable(files))

    def remove_workers(self, names, seconds):
        for name in names:
            self.registry.remove_worker(name)
        self.registry.now += seconds
        for name in set(self.members) - set(names):
            self.registry.record_message(name)

    def plan_job(self, snapshot=None):
        snapshot = snapshot or self.get_snapshot()
        return run_steps(self.planner.create_plan(snapshot, self.locations, self.members))

    def announce_rows(self):
        """Return the ids of each worker's own blocks and of its borrowed ones."""
        sends, event, ids = [], MembersChanged(self.get_snapshot(), self.members), {}
        run_steps(announce_plan(event, self.planner, self.registry, self.locations, sends.append))
        for send in sends:
            unpacker = RangeUnpacker(self.locations.inventories[send.worker])
            held = {rows[0] for rows in unpacker.unpack_ranges(send.message.packed_ranges)}
            borrowed = set(unpacker.unpack_borrowed_ids(send.message.packed_ranges))
            assert borrowed <= held
            ids[send.worker] = held - borrowed, borrowed
        return ids

    def list_ids(self, index):
        return {block.id for block in self.series[index]}


def test_exchange_over_some_blocks_keeps_their_marks():
    ring = Ring()
    ring.remove_workers(["w0"], 60)
    own, lent = ring.series[1][0].id, ring.series[0][0].id
    selection = ring.plan_job().select_blocks({own, lent}, ring.get_snapshot(), ring.locations)
    [(worker, part)] = run_steps(selection).parts
    assert (worker, len(part), part.borrowed_block_ids) == ("w1", 2, (lent,))


def test_many_lent_files_are_marked_in_steps_and_only_once():
    ring = Ring(8, 1000)
    ring.remove_workers(ring.members[::2], 60)
    snapshot, costs = ring.get_snapshot(), []
    run_steps(ring.planner.create_plan(snapshot, ring.locations, None))
    for _ in range(2):
        costs.append(list(ring.planner.create_plan(snapshot, ring.locations, ring.members)))
    assert len(costs[0]) == 4
    assert 0 < min(costs[0]) <= max(costs[0]) < work_budget.BLOCKS_PER_TICK
    assert sum(costs[1]) == 0
    first, second = ring.plan_job(snapshot), ring.plan_job(snapshot)
    assert [len(part.borrowed_block_ids) for _, part in first.parts] == [1000] * 4
    assert first.parts == second.parts  # by identity, which `find_new_ranges` compares


def test_small_files_are_lent_for_one_bit_each():
    ring = Ring(4, 400, row_count=1000)
    ring.remove_workers(["w0"], 60)
    assert ring.announce_rows()["w1"] == (ring.list_ids(1), ring.list_ids(0))
    part, locations = dict(ring.plan_job().parts)["w1"], ring.locations
    packed = part.pack_ranges(locations.get_files("w1").keys, locations.versions["w1"])
    assert len(encode_value(packed)) < 2 * len(part) / 8 + 32


@pytest.mark.parametrize(
    ("month_count", "is_shared", "is_lent"), [(8, False, True), (2, False, False), (8, True, False)]
)
def test_long_absence_gives_a_replica_only_rows_for_which_it_has_room(
    month_count, is_shared, is_lent
):
    ring = Ring(month_count=8)
    del ring.series[0][month_count:]
    ring.locations.is_shared = is_shared
    ring.remove_workers(["w0"], 86400)
    borrowed_ids = {x for _, part in ring.plan_job().parts for x in part.borrowed_block_ids}
    assert borrowed_ids == (ring.list_ids(0) if is_lent else set())


def test_worker_without_rows_gets_its_share_while_others_are_lent():
    ring = Ring(month_count=8)
    for index in (5, 6):  # as after a drain of w5
        ranges = ((block.id, 0, ROW_COUNT) for block in ring.series[index])
        owners.move_ranges(ring.locations.update_index(), dict.fromkeys(ranges, "w6"))
    ring.remove_workers(["w0"], 60)
    ring.budget.refill()
    parts = dict(ring.plan_job().parts)
    assert {rows[0] for rows in parts["w5"]} & ring.list_ids(5)
    assert {rows[0] for rows in parts["w1"]} == ring.list_ids(0) | ring.list_ids(1)
    assert {x for part in parts.values() for x in part.borrowed_block_ids} == ring.list_ids(0)


def test_new_leader_marks_no_rows_that_replicas_report_as_their_own():
    """Its ten minutes for a dead member therefore change no task."""
    ring = Ring()
    ring.remove_workers(["w0"], 60)
    ranges = ((block.id, 0, ROW_COUNT) for block in ring.series[0])
    owners.set_owners(ring.locations.update_index(), dict.fromkeys(ranges, "w1"))
    assert not any(part.borrowed_block_ids for _, part in ring.plan_job().parts)


@pytest.mark.parametrize("seconds", [2, 60], ids=["keeps its part", "is not planned"])
def test_replica_is_told_of_the_rows_of_an_absent_worker_and_of_their_return(seconds):
    ring = Ring()
    expected = {name: (ring.list_ids(index), set()) for index, name in enumerate(ring.members)}
    ring.remove_workers(["w0"], seconds)
    present = {name: ids for name, ids in expected.items() if name != "w0"}
    assert ring.announce_rows() == present | {"w1": (ring.list_ids(1), ring.list_ids(0))}
    ring.registry.add_worker("w0")
    assert ring.announce_rows() == expected


def test_files_that_were_restated_during_an_absence_return_to_their_series():
    """So few files would otherwise be divided evenly between their holders."""
    ring = Ring(month_count=24)
    ring.remove_workers(["w0"], 60)
    ring.series[0][:3] = restated = [ring.create_block(0, month, 1) for month in range(3)]
    ring.scan_worker(1)
    commit = Snapshot("claims", "commit", tuple(restated))
    run_steps(ring.planner.create_commit_plan(commit, ring.locations))
    assert {list_owners(ring.plan_job())[block.id] for block in restated} == {"w1"}
    ring.registry.add_worker("w0")
    ring.scan_worker(0)
    assert {list_owners(ring.plan_job())[block.id] for block in restated} == {"w0"}
