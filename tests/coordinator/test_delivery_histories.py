"""Random deliveries, faults and options, against the rows that the producer means.

An accepted commit has exactly the rows of a finished delivery, which is not older than the latest
commit's. A finished delivery commits if all holders answer. Set FEWROUND_DELIVERY_HISTORIES to
run another number of histories.
"""

import os
import random
from collections import Counter
from itertools import chain

import pytest

from fewround.coordinator.datasets import ReplicaCache, RowComparison, commit_dataset
from fewround.protocol.api import CommitRequest, DatasetCreation
from fewround.protocol.commit import Obstacle
from fewround.protocol.datasets import Inventory
from fewround.store.sqlite import SqliteStore
from tests.support.deliveries import WORKERS, Producer
from tests.support.stores import open_repository, run_in_event_loop

HISTORY_COUNT = int(os.environ.get("FEWROUND_DELIVERY_HISTORIES", "240"))
GROUP_COUNT = 8
# Another file takes the path of a block that has been split, or a removed block is split.
REGRESSION_SEEDS = (822, 1685, 2605, 2820)


def list_ids(files):
    return {file.block_id for file in files}


class History:
    def __init__(self, repository, seed, counts):
        self.repository, self.name, self.counts = repository, f"seed-{seed}", counts
        self.generator, self.cache = random.Random(seed), ReplicaCache()
        self.producer = Producer(self.generator, self.generator.randint(1, 2), seed % 2 == 0)
        self.has_local_paths = self.generator.random() < 0.3
        self.committed_index = 0  # in `producer.deliveries`
        self.committed_paths = {}  # by block id
        self.requests = []

    async def run_deliveries(self):
        producer, generator = self.producer, self.generator
        settings = {
            "replica_count": producer.replica_count,
            "worker_local_paths": self.has_local_paths,
        }
        await self.repository.create_dataset(
            DatasetCreation(name=self.name, worker_count=3, **settings)
        )
        await self.commit_finished_delivery()
        for _ in range(6):
            producer.start_delivery()
            producer.run_writes(is_complete=False)
            await self.check_commit(self.draw_request(), self.draw_disks())
            producer.run_writes()
            await self.check_commit(self.draw_request(), self.draw_disks())
            await self.check_commit(generator.choice(self.requests), self.draw_disks())
            if generator.random() < 0.7:
                await self.commit_finished_delivery()

    async def commit_finished_delivery(self):
        producer = self.producer
        producer.run_writes()
        known_ids = await self.repository.load_committed_ids(self.name)
        # An expired file that no commit has seen looks like a backfill, so it must be deleted.
        for disk in chain(producer.disks.values(), *producer.backups.values()):
            for path, file in list(disk.items()):
                if file.block_id in producer.expired_ids and file.block_id not in known_ids:
                    del disk[path]
        request = self.draw_request(names_all_removals=True)
        outcome = await self.check_commit(request, producer.disks)
        assert not outcome.obstacles, (self.name, request, outcome.obstacles)
        assert self.committed_paths.keys() == list_ids(producer.files), (self.name, request)
        if outcome.status == "committed":
            self.requests.append(request)
        await self.check_commit(CommitRequest(), self.draw_disks())

    def draw_disks(self):
        """Make some workers silent, and give some an empty or an old disk."""
        disks = {}
        for worker in WORKERS:
            backup = self.generator.choice(self.producer.backups[worker] or [{}])
            disks[worker] = self.generator.choice(
                [None, {}, backup, *[self.producer.disks[worker]] * 6]
            )
        return disks

    def draw_request(self, names_all_removals=False):
        """State the latest delivery. Expired months are always in --remove, as in the manual."""
        files, committed = self.producer.files, self.committed_paths
        kind = self.generator.choice(["count", "count", "list", "incremental"])
        removed_ids = committed.keys() - list_ids(files)
        if not (names_all_removals or self.generator.random() < 0.5):
            removed_ids &= self.producer.expired_ids
        options = {
            "parent": self.repository.datasets[self.name].latest_snapshot or "none",
            "remove": tuple(sorted(committed[key] for key in removed_ids)),
        }
        if kind == "count":
            return CommitRequest(expect_rows=sum(file.row_count for file in files), **options)
        if kind == "incremental":
            files = [x for x in files if not self.is_committed(x)]
        has_hashes = self.generator.random() < 0.5
        listed = {
            f"{prefix}{file.path}{suffix}": file.block_id if has_hashes else None
            for file in files
            for prefix in ([f"{x}:" for x in file.holders] if self.has_local_paths else [""])
            for suffix in ((".0", ".1") if file.is_split else ("",))
        }
        return CommitRequest(files=listed, incremental=kind == "incremental", **options)

    def is_committed(self, file):
        return self.committed_paths.get(file.block_id) in (file.path, f"{file.path}.0")

    async def compare_rows(self, difference, _):
        """Stand for the comparison by key, which has its own tests."""
        months = {x.block_id: x.months for files in self.producer.deliveries for x in files}
        counts = Counter(month for key in difference.blocks for month in months[key])
        return RowComparison([Obstacle("repeated_rows", "")] * (counts.total() > len(counts)))

    async def check_commit(self, request, disks):
        inventories = {w: Inventory(tuple(x.values())) for w, x in disks.items() if x is not None}
        arguments = self.name, request, inventories, self.compare_rows, self.cache
        outcome = await commit_dataset(self.repository, *arguments)
        self.counts[outcome.status, disks == self.producer.disks] += 1
        if outcome.status == "refused":
            return outcome
        snapshot = await self.repository.load_snapshot(self.name, outcome.snapshot)
        paths = {block.id: block.path for block in snapshot.blocks}
        pending = list(map(list_ids, self.producer.deliveries[self.committed_index :]))
        context = self.name, request, outcome.changes, outcome.silent_workers
        if request.parent not in (None, outcome.previous_snapshot or "none"):
            assert not outcome.changes, context
        elif request.files and all(request.files.values()):
            assert paths.keys() == pending[-1], context
        if paths.keys() in pending:
            self.committed_index += pending.index(paths.keys())
        else:
            # Only hashes show a correction that no answering worker has, beside another change.
            assert len(set(map(frozenset, pending))) > 2, context
            assert self.committed_paths.keys() & pending[-1] <= paths.keys(), context
            assert paths.keys() <= set().union(*pending), context
        self.committed_paths = paths
        return outcome


@pytest.mark.parametrize("group", range(GROUP_COUNT))
@run_in_event_loop
async def test_accepted_commit_is_a_finished_delivery(tmp_path, group):
    counts, seeds = (
        Counter(),
        sorted({*range(HISTORY_COUNT), *REGRESSION_SEEDS})[group::GROUP_COUNT],
    )
    async with open_repository(SqliteStore(tmp_path)) as repository:
        for seed in seeds:
            await History(repository, seed, counts).run_deliveries()
    assert min(counts["committed", False], counts["refused", False]) > len(seeds) / 2
