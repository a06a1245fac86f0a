"""Commits beside other jobs, under every kind of fault: a scan, and then an exchange of hashes.

Each fault ends within seconds, so a commit may be refused only if a file has left its worker.
"""

from collections import Counter

import pytest
from msgspec.structs import replace

from fewround.coordinator.commits.hashing.exchanges import DELAY_TIMEOUT_SECONDS
from fewround.coordinator.core import events
from fewround.coordinator.core.job import JobRun
from fewround.coordinator.core.row_coverage import RowCoverage
from fewround.coordinator.core.worker_registry import WorkerRegistry
from tests.simulation import faults
from tests.simulation.promises import ExchangeAudit, PromiseViolationError, require
from tests.simulation.world import World

SEEDS = range(1, 300)


class CommitWorld(World):
    """A commit starts again under each leader, as its client repeats the request."""

    def __init__(self, seed):
        super().__init__(seed, 100 if seed % 100 == 0 else 1 + seed % 7)

    def create_job(self, job_id):
        job = super().create_job(job_id)
        if job_id != "job-0" and self.random.random() < 0.5:
            return job
        blocks = [block for block in self.snapshot.blocks if block.row_count]
        blocks = self.random.sample(blocks, self.random.randint(1, len(blocks)))
        self.random.randrange(4)  # unused, but the schedules of the seeds depend on this draw
        return replace(
            job,
            snapshot=replace(self.snapshot, id=job_id, blocks=tuple(blocks)),
            scanned_workers=None,
            priority=2**31,
            delay_timeout=DELAY_TIMEOUT_SECONDS,
            get_latest_commit=None,
            is_commit=True,
        )

    def handle_event(self, leader, event):
        if isinstance(event, events.JobOpened) and event.is_commit:
            workers = frozenset(self.workers_by_name)
            event = events.InventoriesRequested(event.job_id, self.snapshot.dataset, workers)
        super().handle_event(leader, event)

    def check_refusal(self, job, reason):
        if not job.is_commit:
            super().check_refusal(job, reason)
            return
        has_moved_files = self.statistics["lose_disk"] or self.statistics["split_block"]
        require(has_moved_files, "commit: a briefly silent holder was not waited for")
        self.statistics["refused commit"] += 1

    def _execute(self, leader, instruction):
        is_report = isinstance(instruction, events.ReportInventories)
        if not (is_report and self.jobs[instruction.request_id].is_commit):
            super()._execute(leader, instruction)
            return
        is_whole = instruction.inventories.keys() == self.workers_by_name.keys()
        require(is_whole, "commit: the scan ended without a briefly silent worker")
        self.schedule(0.001, super().handle_event, leader, self.jobs[instruction.request_id])

    def _check_scanned_workers(self, leader, job, scanned_workers):
        if not job.is_commit:
            super()._check_scanned_workers(leader, job, scanned_workers)

    def _request_exchange(self, leader, job_id, index):
        job = self.jobs[job_id]
        if not job.is_commit:
            super()._request_exchange(leader, job_id, index)
        elif index:
            self.handle_event(leader, events.JobClosed(job_id))
            self._save_result(leader, job_id, "committed")
        else:
            leader.audits[job_id] = ExchangeAudit(job_id.encode(), job.snapshot.blocks, False)
            event = events.ExchangeRequested(
                job_id=job_id,
                request=job_id.encode(),
                digest=job_id,
                reply_shape=(1, 0),
                accepts_quorum=False,
            )
            self.handle_event(leader, event)


def test_commit_hashes_every_row_once_under_every_kind_of_fault():
    statistics = sum((CommitWorld(seed).run() for seed in SEEDS), Counter())
    expected = ["committed", "refused commit", "complete", "duplicate", "overlap", "borrowed"]
    assert all(statistics[name] for name in expected + [fault.__name__ for fault in faults.FAULTS])


@pytest.mark.parametrize(
    ("owner", "guard", "replacement", "violation"),
    [
        (WorkerRegistry, "is_recently_heard", lambda *_: False, "the scan ended without"),
        (JobRun, "_has_commit_lost_rows", lambda run: run.job.is_commit, "was not waited for"),
        (RowCoverage, "is_disjoint", lambda *_: True, "promise 1"),
    ],
    ids=["scan", "delay", "overlap"],
)
def test_removing_a_guard_is_caught(monkeypatch, owner, guard, replacement, violation):
    monkeypatch.setattr(owner, guard, replacement)
    with pytest.raises(PromiseViolationError, match=violation):
        for seed in SEEDS:
            CommitWorld(seed).run()
