import asyncio
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from fewround.coordinator.core import work_budget
from fewround.coordinator.core.exchange import ExchangeRun
from fewround.coordinator.core.inventory_scan import InventoryScan
from fewround.coordinator.core.job import JobRun
from fewround.coordinator.core.parts import Part
from fewround.coordinator.core.row_coverage import RowCoverage
from fewround.protocol.packing import RangeUnpacker
from fewround.store.interface import LeadershipLostError
from fewround.store.sqlite import SqliteStore
from tests.simulation import faults, promises
from tests.simulation.promises import PromiseViolationError
from tests.simulation.world import Store, World, choose_worker_count, run_schedule

SEEDS = range(1, 400)


def test_promises_hold_under_every_kind_of_fault():
    statistics = sum(map(run_schedule, SEEDS), Counter())
    expected = ["complete", "refused", "stale", "duplicate", "overlap", "borrowed", "uncommitted"]
    expected += ["scan checked beside a fault"]
    assert all(statistics[name] for name in expected + [fault.__name__ for fault in faults.FAULTS])


def test_promises_hold_when_plans_and_hedges_take_several_ticks(monkeypatch):
    monkeypatch.setattr(work_budget, "BLOCKS_PER_TICK", 4)
    statistics = sum(map(run_schedule, range(1, 100)), Counter())
    assert all(statistics[name] for name in ("complete", "overlap", "uncommitted"))


class WorldWithoutRefusals(World):
    def create_job(self, job_id):
        return replace(super().create_job(job_id), scanned_workers=None, delay_timeout=1800)


def test_promises_hold_with_a_thousand_workers():
    """The schedule may refuse its jobs for a true cause. Without such a cause, all complete."""
    run_schedule(0)
    world = WorldWithoutRefusals(0, 1000)
    statistics = world.run()
    assert [status for status, _ in world.store.results.values()] == ["complete"] * 2
    assert all(statistics[fault.__name__] for fault in faults.FAULTS)


def test_promises_hold_when_an_inventory_repeats_and_then_loses_files():
    assert run_schedule(20441)["complete"]


def test_promises_hold_when_an_unchanged_scan_follows_an_older_inventory():
    assert run_schedule(30592)["uncommitted"]


def ignore_epoch(coverage, token):
    return replace(token, epoch=coverage.token.epoch) == coverage.token


def ignore_last_range(coverage):
    return len(list(coverage.get_uncovered_rows())) <= 1


def ignore_last_row(coverage):
    return sum(stop - start for _, start, stop in coverage.get_uncovered_rows()) <= 1


def ignore_repeated_parts(coverage):
    """Unlike the two above, this leaves the constant-time path of a repeated exchange in use."""
    return not coverage._rows


def pack_no_rows(part, file_keys, version, pack_ranges=Part.pack_ranges):
    packed = pack_ranges(part, file_keys, version)
    return replace(packed, file_bits=bytes(len(packed.file_bits)), other_ranges=())


def unpack_other_files(unpacker, inventory, initialize=RangeUnpacker.__init__):
    """Files of equal sizes change places, so that every reply has the expected row count."""
    initialize(unpacker, inventory)
    sizes = np.array([inventory.files[index].row_count for index in unpacker._file_indices])
    for size in set(sizes):
        unpacker._file_indices[sizes == size] = unpacker._file_indices[sizes == size][::-1]


def ignore_replicas(exchange, rows, holders, ready, filter_holders=ExchangeRun._filter_holders):
    """Rows count as unreachable once any one of their holders is."""
    return filter_holders(exchange, rows, [x for x in holders if x not in ready] or holders, ready)


def ignore_scans_beside_a_fault(run, is_waiting=JobRun._is_waiting_for_scans):
    return is_waiting(run) and not run._registry._last_message_times


@pytest.mark.parametrize(
    ("owner", "guard", "replacement", "promise"),
    [
        (RowCoverage, "is_current", lambda coverage, token: True, "promise 2"),
        (RowCoverage, "is_current", ignore_epoch, "promise 2"),
        (RowCoverage, "is_disjoint", lambda coverage, ranges: True, "promise 1"),
        (RowCoverage, "is_complete", ignore_last_range, "promise 4"),
        (RowCoverage, "is_complete", ignore_last_row, "promise 4"),
        (RowCoverage, "is_complete", ignore_repeated_parts, "promise 4"),
        (Part, "pack_ranges", pack_no_rows, "unexpected instruction FailJob"),
        (RangeUnpacker, "__init__", unpack_other_files, "promise 2"),
        (ExchangeRun, "_filter_holders", ignore_replicas, "no cause"),
        (JobRun, "_is_waiting_for_scans", ignore_scans_beside_a_fault, "scan"),
        (JobRun, "_is_waiting_for_scans", lambda run: not run.scan.answered, "scan"),
        (InventoryScan, "is_complete", lambda scan: bool(scan.answered), "scan"),
    ],
    ids=[
        *("token", "epoch fencing", "overlap", "last range", "last row", "parts"),
        *("packing", "unpacking", "replicas", "scan beside a fault", "scan", "check"),
    ],
)
def test_removing_a_guard_is_caught(monkeypatch, owner, guard, replacement, promise):
    monkeypatch.setattr(owner, guard, replacement)
    monkeypatch.setattr(promises, "PILOT_QUORUM", 0)  # a round must expose it, not the pilot
    with pytest.raises(PromiseViolationError, match=promise):
        for seed in range(1, 1000):
            run_schedule(seed)


class DatabaseStore(Store):
    """The product's store decides whether a leader may write."""

    def __init__(self, directory, runner):
        super().__init__()
        self.database, self._runner = SqliteStore(directory), runner

    def begin_term(self):
        self._runner.run(self.database.acquire_leadership("coordinator"))
        self.epoch = self.database.leadership_number

    def is_current(self, epoch):
        try:
            self._runner.run(self.database.write(epoch, {"job": b"result"}))
        except LeadershipLostError:
            return False
        return True


def run_schedules_with_a_database(directory):
    with asyncio.Runner() as runner:
        for seed in range(1, 60):
            world = World(seed, choose_worker_count(seed))
            world.store = DatabaseStore(directory, runner)
            try:
                world.run()
            finally:
                runner.run(world.store.database.close())


def test_only_the_fence_of_the_store_keeps_a_former_leader_from_replacing_a_result(
    tmp_path, monkeypatch
):
    def write_in_any_term(store, _, values, write=SqliteStore.write):
        return write(store, store.leadership_number, values)

    run_schedules_with_a_database(tmp_path)
    monkeypatch.setattr(SqliteStore, "write", write_in_any_term)
    with pytest.raises(PromiseViolationError, match="promise 3"):
        run_schedules_with_a_database(tmp_path)
