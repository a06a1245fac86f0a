"""Random deliveries, faults, row counts and lists, against the rows that the producer means.

An accepted commit has exactly the rows of a finished delivery, which is not older than the latest
commit's. A finished delivery commits if all holders answer. Set FEWROUND_DELIVERY_HISTORIES to
run another number of histories.
"""

import os
import random
from collections import Counter
from itertools import chain

import pytest

from fewround.coordinator.commits.transaction import RowComparison, commit_dataset
from fewround.coordinator.inventories.replica_cache import ReplicaCache
from fewround.protocol.api import CommitRequest, DatasetCreation
from fewround.protocol.commit import Obstacle
from fewround.protocol.datasets import Inventory
from fewround.store.sqlite import SqliteStore
from tests.support.listed_deliveries import WORKERS, NightlyProducer, Producer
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
        if kind == "incremental" and names_all_removals:  # expired files may stay on the disks
            options["expect_rows"] = sum(file.row_count for file in self.producer.files)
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


class Backlog:
    """Incremental lists that are committed late, out of order or never, and must skip no night."""

    def __init__(self, repository, seed, replica_count, has_local_paths):
        self.repository, self.name, self.cache = repository, f"seed-{seed}", ReplicaCache()
        self.generator = random.Random(seed)
        self.producer = NightlyProducer(self.generator, replica_count, has_local_paths)
        self.committed_index = 0  # in `producer.deliveries`
        self.counts = Counter()

    async def run_nights(self):
        producer, generator = self.producer, self.generator
        creation = DatasetCreation(
            name=self.name,
            worker_count=3,
            replica_count=producer.replica_count,
            worker_local_paths=producer.has_local_paths,
        )
        await self.repository.create_dataset(creation)
        outcome = await self.run_commit(files=self.list_entries(producer.files), name="night-0")
        assert not outcome.obstacles
        for last_index in range(1, 11):
            self.deliver_night()
            if self.committed_index + 1 < last_index:
                await self.check_nights(last_index, last_index)
            while self.committed_index < last_index and generator.random() < 0.7:
                index = generator.randint(self.committed_index + 1, last_index)
                await self.check_nights(index, index)
            if producer.failed_copies and generator.random() < 0.3:
                # A repeated copy is later than the following nights, so one list must have all.
                producer.retry_copies()
                await self.check_nights(self.committed_index + 1, last_index)

    def deliver_night(self):
        producer, generator = self.producer, self.generator
        pending = producer.deliveries[self.committed_index :]
        removed = [x for files in producer.deliveries for x in files]
        removed = [x for x in removed if not any(x in files for files in pending)]
        failed = [file for _, file in producer.failed_copies]
        kept = [x for x in pending[0] if x in pending[-1] and x not in failed]
        producer.run_night(
            expired=generator.choice([None, *kept[:1]]),
            redelivered=generator.choice([None, None, *removed[:1]]),
        )

    def list_entries(self, files):
        return {
            f"{worker}:{file.path}" if self.producer.has_local_paths else file.path: file.block_id
            for file in files
            for worker in file.holders
            if file.path in self.producer.disks[worker] or not self.has_arrived(file)
        }

    def has_arrived(self, file):
        return any(file.path in self.producer.disks[worker] for worker in file.holders)

    async def run_commit(self, **options):
        arguments = self.name, CommitRequest(**options), self.producer.create_inventories()
        return await commit_dataset(self.repository, *arguments, cache=self.cache)

    async def check_nights(self, first_index, last_index):
        before, after = (self.producer.deliveries[x] for x in (first_index - 1, last_index))
        added = [file for file in after if file not in before]
        options = {
            "name": f"night-{last_index}" if first_index <= last_index else None,
            "files": self.list_entries(added),
            "incremental": True,
            "remove": tuple(self.list_entries(x for x in before if x not in after)),
            "reinstate": tuple(self.list_entries(added)),
        }
        outcome = await self.run_commit(**options)
        if outcome.obstacles:  # a list needs `previous` beside the files of other nights
            if not (options["files"] or options["remove"]):  # and an empty one needs a count
                options["expect_rows"] = sum(file.row_count for file in after)
            outcome = await self.run_commit(**options, previous=f"night-{first_index - 1}")
        is_next = first_index == self.committed_index + 1
        context = self.name, first_index, last_index, outcome.obstacles
        self.counts.update([outcome.status, *(obstacle.code for obstacle in outcome.obstacles)])
        if outcome.obstacles:
            assert not (is_next and all(map(self.has_arrived, after))), context
        else:
            snapshot = await self.repository.load_snapshot(self.name, outcome.snapshot)
            assert {block.id for block in snapshot.blocks} == list_ids(after), context
            self.committed_index = last_index


@pytest.mark.parametrize("has_local_paths", [False, True])
@pytest.mark.parametrize("replica_count", [1, 2])
@run_in_event_loop
async def test_incremental_list_skips_no_night(tmp_path, replica_count, has_local_paths):
    counts, seeds = Counter(), range(HISTORY_COUNT // 4)
    async with open_repository(SqliteStore(tmp_path)) as repository:
        for seed in seeds:
            backlog = Backlog(repository, seed, replica_count, has_local_paths)
            await backlog.run_nights()
            counts += backlog.counts
    assert min(counts["committed"], counts["out_of_order"]) > len(seeds)
