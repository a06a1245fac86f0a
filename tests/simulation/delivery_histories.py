"""Generated histories of commits: python -m tests.simulation.delivery_histories HISTORY_COUNT

The snapshot of delivery N has exactly the producer's files at N, and a finished delivery commits.
"""

import argparse
import asyncio
import random
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from structlog.testing import capture_logs

from fewround.coordinator.commits.transaction import commit_dataset
from fewround.coordinator.inventories.replica_cache import ReplicaCache
from fewround.protocol.api import CommitRequest, DatasetCreation
from fewround.store.repository import Repository
from fewround.store.sqlite import SqliteStore
from tests.simulation.delivery_disks import DATASET, ConstructedDisks
from tests.simulation.delivery_producer import (
    CHANGE_KINDS,
    Producer,
    count_rows,
    format_name,
    list_blocks,
)
from tests.simulation.promises import require
from tests.support.stores import open_repository

DELIVERY_COUNT = 6


class DeliveryHistory:
    """The producer does not wait for commits, and clients send any of its delivery files."""

    kinds = CHANGE_KINDS

    def __init__(self, seed, disks, changes_leader=False):
        self.generator = random.Random(seed)
        self.producer = Producer(self.generator, self.kinds)
        self.disks, self.changes_leader = disks, changes_leader
        self.store = self.repository = None
        self.cache = ReplicaCache()
        self.committed_index = 0
        self.snapshot_indices = {}  # by committed delivery, the one whose snapshot it has
        self.outcomes, self.statistics = [], Counter()

    async def run_history(self, directory):
        producer, self.store = self.producer, SqliteStore(directory)
        async with open_repository(self.store) as self.repository:
            creation = DatasetCreation(
                name=DATASET,
                worker_count=producer.replica_count,
                replica_count=producer.replica_count,
                worker_local_paths=producer.has_local_paths,
            )
            await self.repository.create_dataset(creation)
            for _ in range(DELIVERY_COUNT):
                producer.advance_state()
                self.statistics[producer.changes[-1]] += 1
                await self.commit_latest_delivery()
            await self.finish_history()
            self.repository = await Repository.open(self.store)
            for index, snapshot_index in self.snapshot_indices.items():
                record = self.repository.find_delivery(DATASET, format_name(index))
                require(record.is_superseded == (index != snapshot_index), "superseded names")
                await self.check_snapshot(record.snapshot, snapshot_index)
        self.statistics["local paths"] += producer.has_local_paths
        return self

    async def commit_latest_delivery(self):
        generator, latest = self.generator, len(self.producer.states) - 1
        for _ in range(generator.randint(0, 3)):
            last = generator.choice([latest, latest, generator.randint(1, latest)])
            first = generator.choice([min(self.committed_index + 1, last), 0, 0])
            await self.commit_files(first or generator.randint(1, last), last, self.draw_disks())

    async def finish_history(self):
        """One replica of each file suffices, whatever the other workers have."""
        disks, producer = self.draw_disks(), self.producer
        for file in producer.states[-1]:
            disks.setdefault(self.generator.choice(file.holders), {})[file.path] = file.content
        await self.commit_files(
            min(self.committed_index + 1, DELIVERY_COUNT), DELIVERY_COUNT, disks
        )
        require(self.committed_index == DELIVERY_COUNT, "the last delivery did not commit")

    def draw_disks(self, has_other_files=True, unsplit=()):
        disks = {}
        for worker in self.producer.workers:
            kind, files = self.producer.draw_disk(worker)
            self.statistics[kind] += 1
            disks |= {} if files is None else {worker: files}
        if self.generator.random() < 0.3:
            self.producer.split_file(disks, unsplit)
            self.statistics["pieces"] += 1
        for files in disks.values():
            if has_other_files and self.generator.random() < 0.3:
                self.producer.add_other_files(files)
        return disks

    async def commit_files(self, first, last, disks):
        """Commit deliveries `first` to `last`, and compare the outcome with the contract."""
        producer = self.producer
        parts = [part for parts in producer.deliveries[first : last + 1] for part in parts]
        self.generator.shuffle(parts)
        lacks_part = parts[0].part_count > 1 and self.generator.random() < 0.1
        lacks_part &= len(producer.states) <= DELIVERY_COUNT
        outcome = await self.send_request(disks, deliveries=tuple(parts[lacks_part:]))
        expected_code = None
        if lacks_part:
            expected_code = "invalid_change"
        elif first > self.committed_index + 1:
            expected_code = "out_of_order"
        elif last > self.committed_index and not self.are_additions_held(last, disks):
            expected_code = "missing_blocks"
        codes = [obstacle.code for obstacle in outcome.obstacles]
        require(codes == [expected_code] * bool(expected_code), f"{expected_code}: {outcome}")
        if not codes:
            self.statistics["backlog"] += last > self.committed_index + 1
            self.statistics["repetition"] += last <= self.committed_index
            self.record_commit(last)
            await self.check_snapshot(outcome.snapshot, self.snapshot_indices[last])
        await self.check_latest_snapshot()

    def are_additions_held(self, index, disks):
        held = {content for files in disks.values() for content in files.values()}
        held |= {file.content for file in self.producer.states[self.committed_index]}
        return all(
            content in held or all(content._replace(piece_index=n) in held for n in range(2))
            for _, content, _ in self.producer.states[index]
        )

    def record_commit(self, index):
        self.snapshot_indices |= dict.fromkeys(range(self.committed_index + 1, index + 1), index)
        self.committed_index = max(self.committed_index, index)

    async def send_request(self, disks, **options):
        if self.changes_leader and len(self.outcomes) % 2:
            self.repository, self.cache = await Repository.open(self.store), ReplicaCache()
        inventories = {name: self.disks.scan_worker(name, files) for name, files in disks.items()}
        outcome = await commit_dataset(
            self.repository, DATASET, CommitRequest(**options), inventories, cache=self.cache
        )
        self.outcomes.append(outcome)
        self.statistics.update([outcome.status, *(item.code for item in outcome.obstacles)])
        return outcome

    async def check_latest_snapshot(self):
        latest_id = self.repository.datasets[DATASET].latest_snapshot
        require(bool(latest_id) == bool(self.committed_index), "an unexpected first snapshot")
        if latest_id:
            await self.check_snapshot(latest_id, self.committed_index)

    async def check_snapshot(self, snapshot_id, index):
        snapshot = await self.repository.load_snapshot(DATASET, snapshot_id)
        blocks = sorted((block.path, block.id, block.row_count) for block in snapshot.blocks)
        expected = list_blocks(self.producer.states[index])
        require(blocks == expected, f"state {index} is {expected}, not {blocks}")


class ScanHistory(DeliveryHistory):
    """The producer waits for each commit, which is a scan with `remove` and `expect_rows`.

    A count cannot tell two earlier versions of a file apart, so no delivery is a rollback.
    """

    kinds = ("append", "correction", "rewrite", "window")

    async def commit_latest_delivery(self):
        producer, index = self.producer, len(self.producer.states) - 1
        added, removed = producer.list_changes(index)
        globs = [file.path for file in removed]
        if producer.has_local_paths:
            globs = [f"{worker}:{file.path}" for file in removed for worker in file.holders]
        options = {"remove": tuple(globs), "expect_rows": count_rows(producer.states[index])}
        for attempt in range(3):
            # A scan would give a new block the path of its piece, which `globs` do not match.
            disks = self.draw_disks(has_other_files=False, unsplit=[x.content for x in added])
            if attempt == 2:  # the new files have arrived on all their holders
                for file in added:
                    for worker in file.holders:
                        disks.setdefault(worker, {})[file.path] = file.content
            outcome = await self.send_request(disks, name=format_name(index), **options)
            if outcome.status != "refused":
                self.record_commit(index)
                await self.check_snapshot(outcome.snapshot, index)
            await self.check_latest_snapshot()
        if self.committed_index < index:
            # Only a kept block that every member answers without may refuse it.
            require(not self.are_all_blocks_held(index, disks), f"finished: {outcome.obstacles}")
            disks = {worker: producer.list_share(worker, index) for worker in producer.workers}
            outcome = await self.send_request(disks, name=format_name(index), **options)
            require(outcome.status == "committed", f"finished and repaired: {outcome.obstacles}")
            self.record_commit(index)

    def are_all_blocks_held(self, index, disks):
        held = {content[:2] for files in disks.values() for content in files.values()}
        return all(file.content[:2] in held for file in self.producer.states[index])

    async def finish_history(self):
        require(self.committed_index == DELIVERY_COUNT, "the last delivery did not commit")


def run_history(history_type, seed, disks, changes_leader=False):
    with tempfile.TemporaryDirectory() as directory, capture_logs():
        return asyncio.run(history_type(seed, disks, changes_leader).run_history(Path(directory)))


def check_seed(history_type, seed):
    """Return the statistics of a history, which must not depend on the leader's caches."""
    first = run_history(history_type, seed, ConstructedDisks())
    second = run_history(history_type, seed, ConstructedDisks(), changes_leader=True)
    require(first.outcomes == second.outcomes, "the outcomes depend on a cache")
    return first.statistics


def check_numbered_seed(seed):
    statistics = Counter()
    for history_type in (DeliveryHistory, ScanHistory):
        name = history_type.__name__
        try:
            statistics.update({f"{name} {k}": n for k, n in check_seed(history_type, seed).items()})
        except Exception as error:
            print(f"{name}, seed {seed}: {error!r}", flush=True)
            statistics["violations"] += 1
    return statistics


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_count", type=int, help="of each kind")
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.processes) as executor:
        seeds = range(arguments.history_count)
        totals = sum(executor.map(check_numbered_seed, seeds, chunksize=10), Counter())
    print(f"{totals['violations']} violations: {dict(sorted(totals.items()))}")
    raise SystemExit(bool(totals["violations"]))
