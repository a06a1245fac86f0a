"""Jobs on a snapshot of which a later commit removes a block, under faults of the members.

If every copy is deleted, each job ends long before its delay timeout. If one copy stays, however
often its holder is down, scanning or unreadable, each job is complete.
"""

from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fewround.coordinator.core import events
from fewround.coordinator.core.removed_blocks import RemovalCheck
from fewround.protocol.datasets import Block, FileEntry, FileProblem, Inventory
from tests.simulation import faults
from tests.simulation.promises import PromiseViolationError, require
from tests.simulation.world import World

SEEDS = range(1, 200)
OTHER_FILE = FileEntry("other", "e" * 32, 1)
DISK_FAULTS = [
    Inventory(),  # the volume is not mounted
    Inventory(stall_reason="No progress."),
    Inventory(problems=(FileProblem(".", "It cannot be read."),)),
    Inventory((OTHER_FILE,), (FileProblem("directory", "It cannot be read."),)),
]


def fail_disk(world, worker, seconds):
    worker.set_disk_fault(world.random.choice(DISK_FAULTS))
    world.schedule(seconds, worker.set_disk_fault, None)


def block_scans(world, worker, seconds):
    worker.scan_blocked_until = max(worker.scan_blocked_until, world.now + seconds)


MEMBER_FAULTS = [faults.pause_worker, faults.restart_worker, fail_disk, block_scans]


class RemovalWorld(World):
    faults = (*MEMBER_FAULTS, faults.slow_worker, faults.replace_leader)

    def __init__(self, seed):
        super().__init__(seed, 2 + seed % 5)
        self.block = self.random.choice([each for each in self.snapshot.blocks if each.row_count])
        self.keeps_copy = self.random.random() < 0.5
        for worker in self.workers:
            worker.set_files([OTHER_FILE, *worker.files])
        self.latest_commit = self._create_commit([*self.snapshot.blocks])
        self.is_committed = False
        self.schedule(self.random.choice([0, self.fault_seconds / 2]), self._delete_copies)
        self.schedule(self.random.uniform(0, 2 * self.fault_seconds), self._commit_removal)

    def create_job(self, job_id):
        return replace(super().create_job(job_id), scanned_workers=None, delay_timeout=1800)

    def check_refusal(self, job, reason):
        require(self.is_committed, "removal: a block of the latest snapshot was not waited for")
        require(not self.keeps_copy, "removal: a job was refused while a member had its block")
        require(reason.terms == (self.block.path,), "no stated reason")

    def _create_commit(self, blocks):
        names = [worker.name for worker in self.workers]
        blocks = [*blocks, Block(OTHER_FILE.block_id, OTHER_FILE.path, 1)]
        return events.LatestCommit(names, {b.id: SimpleNamespace(holders=names) for b in blocks})

    def _delete_copies(self):
        for worker in self.workers:
            worker.set_files([file for file in worker.files if file.block_id != self.block.id])
        if self.keeps_copy:
            holder, fault = self.random.choice(self.workers), self.random.choice(MEMBER_FAULTS)
            self.statistics.update(["faults", fault.__name__])
            holder.is_disturbed = True
            fault(self, holder, self.random.uniform(1, 8))
            holder.add_block(self.block)

    def _commit_removal(self):
        self.is_committed = True
        self.latest_commit = self._create_commit(set(self.snapshot.blocks) - {self.block})


def test_job_is_refused_at_once_only_if_no_member_has_the_removed_block():
    statistics = sum((RemovalWorld(seed).run() for seed in SEEDS), Counter())
    expected = ["complete", "refused", *(fault.__name__ for fault in MEMBER_FAULTS)]
    assert all(statistics[name] for name in expected)


def ignore_silent_members(check, find_lost_blocks=RemovalCheck.find_lost_blocks):
    if check._commit:
        members = check._scanned_workers.intersection(check._commit.members)
        check._commit = events.LatestCommit(members, check._commit.blocks)
    return find_lost_blocks(check)


@pytest.mark.parametrize(
    ("guard", "replacement", "violation"),
    [
        ("_has_complete_inventory", lambda *_: True, "while a member had its block"),
        ("find_lost_blocks", ignore_silent_members, "while a member had its block"),
        ("find_lost_blocks", lambda check: check._block_ids, "while a member had its block"),
        ("find_lost_blocks", lambda _: frozenset(), "did not finish"),
    ],
    ids=["disk faults", "silent members", "second scan", "refusal"],
)
def test_removing_a_guard_is_caught(monkeypatch, guard, replacement, violation):
    monkeypatch.setattr(RemovalCheck, guard, replacement)
    with pytest.raises(PromiseViolationError, match=violation):
        for seed in SEEDS:
            RemovalWorld(seed).run()
