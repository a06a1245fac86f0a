from collections import Counter

import pytest
from msgspec.structs import replace

from fewround.coordinator.core import work_budget
from fewround.coordinator.core.inventory_scan import InventoryScan
from fewround.coordinator.core.job import JobRun
from fewround.coordinator.core.row_coverage import RowCoverage
from tests.simulation import faults, promises
from tests.simulation.promises import PromiseViolationError
from tests.simulation.world import Store, World, run_schedule

SEEDS = range(1, 400)


def test_promises_hold_under_every_kind_of_fault():
    statistics = sum(map(run_schedule, SEEDS), Counter())
    expected = ["complete", "refused", "stale", "duplicate", "overlap", "borrowed", "uncommitted"]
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


@pytest.mark.parametrize(
    ("owner", "guard", "replacement", "promise"),
    [
        (RowCoverage, "is_current", lambda coverage, token: True, "promise 2"),
        (RowCoverage, "is_current", ignore_epoch, "promise 2"),
        (RowCoverage, "is_disjoint", lambda coverage, ranges: True, "promise 1"),
        (RowCoverage, "is_complete", ignore_last_range, "promise 4"),
        (RowCoverage, "is_complete", ignore_last_row, "promise 4"),
        (RowCoverage, "is_complete", ignore_repeated_parts, "promise 4"),
        (Store, "is_current", lambda store, epoch: True, "promise 3"),
        (JobRun, "_is_waiting_for_scans", lambda run: not run.scan.answered, "scan"),
        (InventoryScan, "is_complete", lambda scan: bool(scan.answered), "scan"),
    ],
    ids=[
        *("token", "epoch fencing", "overlap", "last range", "last row", "parts"),
        *("store fencing", "scan", "check"),
    ],
)
def test_removing_a_guard_is_caught(monkeypatch, owner, guard, replacement, promise):
    monkeypatch.setattr(owner, guard, replacement)
    monkeypatch.setattr(promises, "PILOT_QUORUM", 0)  # a round must expose it, not the pilot
    with pytest.raises(PromiseViolationError, match=promise):
        for seed in range(1, 1000):
            run_schedule(seed)
