"""A worker's own rows stay its own, whichever workers are absent and however leaders change.

The workers have equal shares and speeds, so no rebalancing moves a row.
"""

from collections import Counter

import pytest
from msgspec.structs import replace

from fewround.coordinator.core import events, exchange, planner
from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.parts import Part
from fewround.protocol.datasets import Block, Snapshot
from fewround.protocol.messages import OwnRanges, PlannedRows
from fewround.worker import own_rows
from tests.simulation import faults
from tests.simulation.promises import PromiseViolationError, require
from tests.simulation.world import World

SEEDS = range(120)
ROW_COUNT = 10**6


def stop_worker(world, worker, seconds):
    """Most of these absences exceed the 15 s for which a worker keeps its part of a plan."""
    if worker.is_running:
        world.random.choice([faults.restart_worker, faults.pause_worker])(
            world, worker, 9 * seconds
        )


def change_files(world, worker, _):
    worker.set_files(worker.files)


def announce_plan(world, _, seconds):
    def send_event():
        event = events.MembersChanged(world.snapshot, world.latest_commit.members)
        world.handle_event(world.leaders[-1], event)

    world.schedule(seconds, send_event)


FAULTS = [stop_worker, faults.pause_worker, faults.replace_leader, change_files, announce_plan]


class LendingWorld(World):
    """As in the product, a worker keeps one inventory, and reports its rows when it connects."""

    faults = FAULTS
    recovery_seconds = 240

    def __init__(self, seed):
        self.own_ranges = {}  # by worker
        self._job_ranges = {}  # by worker and job
        super().__init__(seed, 3 + seed % 10)
        self.fault_seconds *= 15
        self.loss_rate, self.delay_rate = self.loss_rate / 10, self.delay_rate / 10

    def create_job(self, job_id):
        return replace(super().create_job(job_id), scanned_workers=None, delay_timeout=1800)

    def connect_worker(self, leader, worker):
        if worker.is_running and worker.name not in leader.connected:
            report = OwnRanges.from_ranges("claims", self.own_ranges[worker.name], set())
            leader.core.get_locations("claims").record_own_ranges(worker.name, report, False)
        super().connect_worker(leader, worker)

    def _create_snapshot(self):
        blocks = []
        for worker in self.workers:
            own = [
                Block(f"{len(blocks) + x:032x}", f"{worker.name}-{x}", ROW_COUNT) for x in (0, 1)
            ]
            self.own_ranges[worker.name] = {(block.id, 0, ROW_COUNT) for block in own}
            worker.seconds_per_task, blocks = 0.02, blocks + own
            for block in own:
                worker.add_block(block)
                self.random.choice([x for x in self.workers if x is not worker]).add_block(block)
        return Snapshot("claims", "1", tuple(blocks))

    def _dispatch_to_worker(self, leader, worker, incarnation, message):
        worker.unpackers = dict(list(worker.unpackers.items())[-1:])
        if not isinstance(message, PlannedRows):
            super()._dispatch_to_worker(leader, worker, incarnation, message)
        elif unpacker := worker.unpackers.get(message.packed_ranges.version):
            ranges = unpacker.unpack_ranges(message.packed_ranges)
            borrowed_ids = unpacker.unpack_borrowed_ids(message.packed_ranges)
            own, borrowed = own_rows.divide_borrowed_ranges(ranges, borrowed_ids)
            self.statistics["announced"] += bool(borrowed)
            require(self.own_ranges[worker.name].issuperset(own), "marks: of planned rows")

    def _start_task(self, leader, worker, task):
        expected, key = self.own_ranges[worker.name], (worker.name, task.token.job_id)
        own, borrowed = own_rows.divide_borrowed_ranges(task.ranges, task.borrowed_block_ids)
        require(expected.issuperset(own), "marks: another worker's rows are not borrowed")
        self.statistics["lent in a plan"] += bool(own and borrowed)
        known = self._job_ranges.get(key, ())
        chosen = self._job_ranges[key] = own_rows.choose_own_ranges(known, task)
        require(set(known) <= set(chosen) <= expected, "own rows: a task has replaced them")
        super()._start_task(leader, worker, task)


def run_schedules():
    return sum((LendingWorld(seed).run() for seed in SEEDS), Counter())


def test_only_own_rows_lack_the_mark_of_borrowed_ones():
    statistics = run_schedules()
    expected = ["complete", "lent in a plan", "announced", "task requested"]
    assert all(statistics[name] for name in expected + [fault.__name__ for fault in FAULTS])


def choose_latest_task(known, task):
    if len(task.ranges) < len(known):
        return known
    return tuple(own_rows.divide_borrowed_ranges(task.ranges, task.borrowed_block_ids)[0])


@pytest.mark.parametrize(
    ("owner", "guard", "replacement", "violation"),
    [
        (planner, "find_borrowed_ranges", lambda *_: {}, "marks"),
        (Part, "inherit_marks", lambda part, _: part, "marks"),
        (exchange, "borrow_ranges", Part, "marks"),
        (BlockLocations, "record_own_ranges", lambda *_: None, "marks"),
        (own_rows, "choose_own_ranges", choose_latest_task, "own rows"),
    ],
    ids=["lending", "subset", "hedge", "reports", "own rows"],
)
def test_removing_a_guard_is_caught(monkeypatch, owner, guard, replacement, violation):
    monkeypatch.setattr(owner, guard, replacement)
    with pytest.raises(PromiseViolationError, match=violation):
        run_schedules()
