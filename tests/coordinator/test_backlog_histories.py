"""Random backlogs of incremental lists, which are committed late, out of order or never.

An accepted list has every night up to its own, and the next night commits once it has arrived.
Set FEWROUND_DELIVERY_HISTORIES to run another number of histories.
"""

import random
from collections import Counter

import pytest

from fewround.coordinator.datasets import ReplicaCache, commit_dataset
from fewround.protocol.api import CommitRequest, DatasetCreation
from fewround.store.sqlite import SqliteStore
from tests.coordinator.test_delivery_histories import HISTORY_COUNT, list_ids
from tests.support.deliveries import NightlyProducer
from tests.support.stores import open_repository, run_in_event_loop


class Backlog:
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
        assert not (await self.run_commit(files=self.list_entries(producer.files))).obstacles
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
        outcome = await self.run_commit(
            files=self.list_entries(added),
            incremental=True,
            remove=tuple(self.list_entries(x for x in before if x not in after)),
            reinstate=tuple(self.list_entries(added)),
        )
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
    assert min(counts["committed"], counts["skipped_files"]) > len(seeds)
