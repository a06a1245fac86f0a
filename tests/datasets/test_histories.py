"""Random histories with lagging, silent and rolled-back workers, against the producer's blocks.

The snapshot of a delivery has exactly the producer's files at that delivery, and a delivery commits
if each added block has a holder. Set FEWROUND_DELIVERY_HISTORIES to run another number of them.
"""

import os
import random
import shutil
from collections import Counter
from itertools import count
from typing import get_args

import pytest
from msgspec.structs import replace

from fewround import key_sets
from fewround.coordinator.commits.transaction import commit_dataset
from fewround.coordinator.inventories.replica_cache import ReplicaCache
from fewround.datasets import copies, disk_changes, path_index, scan_resolver
from fewround.datasets.disk_changes import Kind
from fewround.protocol import block_map, file_table
from fewround.protocol.api import CommitRequest, DatasetCreation
from fewround.protocol.datasets import Inventory
from fewround.protocol.deliveries import Addition, Delivery
from fewround.store.repository import Repository
from fewround.store.sqlite import SqliteStore
from tests.support.stores import create_file, create_piece, run_in_event_loop

HISTORY_COUNT = int(os.environ.get("FEWROUND_DELIVERY_HISTORIES", "120"))
GROUP_COUNT = 4
WORKERS = ("a", "b", "c", "d")


class Producer:
    """Changes `files` each night, and queues the writes to their holders. All sizes are equal."""

    def __init__(self, generator, replica_count, has_pieces):
        self.generator, self.replica_count = generator, replica_count
        self.has_pieces, self.numbers = has_pieces, count()
        self.files, self.nights = {}, []  # each file with its holders; the files of each night
        self.disks = {worker: [{}] for worker in WORKERS}  # every state of each disk so far
        self.queues = {worker: [] for worker in WORKERS}
        self.removed = []

    def run_night(self, change_count):
        changes = [
            self.append_file,
            self.correct_file,
            self.compact_files,
            self.move_window,
            self.rename_file,
        ]
        changes += [self.redeliver_file]
        for change in (
            self.generator.sample(changes, change_count) if self.nights else [self.append_file] * 9
        ):
            change()
        self.nights.append(set(self.files))

    def write_file(self, file, holders=None):
        self.files[file] = holders or self.generator.sample(WORKERS, self.replica_count)
        for worker in self.files[file]:
            entries = [file]
            if self.has_pieces and self.generator.random() < 0.1:
                entries = [create_piece(f"{file.block_id}.{n}", file, n, n + 1) for n in (0, 1)]
            self.queues[worker] += [(entry.path, entry) for entry in entries]

    def delete_file(self, is_retained=False):
        file = self.generator.choice(list(self.files))
        holders = self.files.pop(file)
        for worker in holders:
            if is_retained:
                path = f"_retained/{len(self.nights)}/{file.path}"
                self.queues[worker].append((path, replace(file, path=path, is_live=False)))
            self.queues[worker].append((file.path, None))
        return file, holders

    def create_version(self, path=None):
        number = next(self.numbers)
        return create_file(path or f"part-{number}", f"content-{number}", 2)

    def append_file(self):
        self.write_file(self.create_version())

    def correct_file(self):
        file, holders = self.delete_file(is_retained=self.generator.random() < 0.5)
        self.write_file(self.create_version(file.path), holders)

    def compact_files(self):
        for _ in range(min(len(self.files), 2)):
            self.delete_file()
        self.append_file()

    def move_window(self):
        self.removed.append(self.delete_file()[0])
        self.append_file()

    def rename_file(self):
        file, holders = self.delete_file()
        self.write_file(replace(file, path=f"renamed-{next(self.numbers)}"), holders)

    def redeliver_file(self):
        if self.removed:
            self.write_file(self.removed.pop())

    def run_writes(self, is_complete):
        for worker, queue in self.queues.items():
            for _ in range(len(queue) if is_complete else self.generator.randint(0, len(queue))):
                path, file = queue.pop(0)
                disk = self.disks[worker][-1] | {path: file}
                self.disks[worker].append({key: item for key, item in disk.items() if item})

    def scan_disks(self, has_faults):
        """With `has_faults`, some workers are silent, and some have an empty or an old disk."""
        inventories = {}
        for worker, states in self.disks.items():
            faults = [None, {}, self.generator.choice(states)] if has_faults else []
            if (disk := self.generator.choice([*faults, *[states[-1]] * 4])) is not None:
                inventories[worker] = Inventory(tuple(disk[path] for path in sorted(disk)))
        return inventories

    def create_deliveries(self, dataset, night):
        """Return the parts of a night's delivery, as a difference, with globs or as a full list."""
        before, after = self.nights[night - 1] if night else set(), self.nights[night]
        generator = random.Random(f"{dataset}/{night}")  # each repetition has the same content
        form = generator.choice(["ids", "globs", "full"])
        added = sorted(after if form == "full" else after - before, key=str)
        removed = sorted(before - after, key=str)
        part_count = generator.choice([1, 1, 3])
        return [
            Delivery(
                dataset=dataset,
                name=f"night-{night}",
                previous=f"night-{night - 1}" if night else None,
                is_full_list=form == "full",
                additions=tuple(Addition(f.block_id, f.path) for f in added[index::part_count]),
                removals=tuple(file.block_id for file in removed if form == "ids"),
                remove_globs=tuple(file.path for file in removed if form == "globs"),
                part_index=index,
                part_count=part_count,
            )
            for index in range(part_count)
        ]


class History:
    def __init__(self, repository, seed, is_scanned):
        self.repository, self.name, self.cache = repository, f"seed-{seed}", ReplicaCache()
        self.generator, self.counts = random.Random(seed), Counter()
        self.has_local_paths = self.generator.random() < 0.3
        # A scan would name a split block after its first piece, so only deliveries get pieces.
        self.producer = Producer(self.generator, self.generator.randint(1, 2), not is_scanned)
        self.committed_count = 0

    async def create_dataset(self):
        creation = DatasetCreation(
            name=self.name,
            worker_count=2,
            replica_count=self.producer.replica_count,
            worker_local_paths=self.has_local_paths,
        )
        await self.repository.create_dataset(creation)

    async def run_commit(self, inventories, **options):
        request = CommitRequest(**options)
        outcome = await commit_dataset(
            self.repository, self.name, request, inventories, cache=self.cache
        )
        self.counts.update([outcome.status, *(obstacle.code for obstacle in outcome.obstacles)])
        if self.generator.random() < 0.3:
            await self.check_cache(inventories)
        return outcome

    async def check_cache(self, inventories):
        cached, fresh = [
            await cache.compare_disks(self.repository, self.name, inventories)
            for cache in (self.cache, ReplicaCache())
        ]
        assert cached.replicas.active.whole == fresh.replicas.active.whole, self.name
        for kind in get_args(Kind):
            assert set(cached.get_keys(kind)) == set(fresh.get_keys(kind)), (self.name, kind)

    async def load_files(self, snapshot_id):
        snapshot = await self.repository.load_snapshot(self.name, snapshot_id)
        return {(block.id, block.path) for block in snapshot.blocks}

    async def run_deliveries(self):
        """Nights overlap: each may begin before the last has arrived or has been committed."""
        producer, generator = self.producer, self.generator
        for night in range(6):
            producer.run_night(change_count=2)
            for _ in range(2):
                producer.run_writes(is_complete=generator.random() < 0.3)
                first, last = sorted(generator.choices(range(night + 1), k=2))
                await self.check_backlog(first, last, producer.scan_disks(has_faults=True))
            first = min(self.committed_count, night)
            await self.check_backlog(first, night, producer.scan_disks(has_faults=True))
        producer.run_writes(is_complete=True)
        await self.check_backlog(0, night, producer.scan_disks(has_faults=False))
        assert self.committed_count == len(producer.nights), self.name

    async def check_backlog(self, first, last, inventories):
        producer, nights = self.producer, self.producer.nights
        parts = [
            part
            for night in range(first, last + 1)
            for part in producer.create_deliveries(self.name, night)
        ]
        self.generator.shuffle(parts)
        outcome = await self.run_commit(inventories, deliveries=tuple(parts))
        codes = [obstacle.code for obstacle in outcome.obstacles]
        if last < self.committed_count:
            record = self.repository.find_delivery(self.name, f"night-{last}")
            assert (outcome.status, outcome.snapshot) == ("unchanged", record.snapshot), self.name
            if record.is_superseded:
                return
        elif first > self.committed_count:
            assert codes == ["out_of_order"], self.name
            return
        else:
            committed = nights[self.committed_count - 1] if self.committed_count else ()
            added = {file.block_id for file in nights[last]} - {f.block_id for f in committed}
            rows = {
                (file.block_id, row)
                for inventory in inventories.values()
                for file in inventory.files
                for row in ([file.piece.start] if file.piece else (0, 1))
            }
            is_held = all((block_id, row) in rows for block_id in added for row in (0, 1))
            assert codes == ([] if is_held else ["missing_blocks"]), (self.name, outcome.obstacles)
            if not is_held:
                return
            self.committed_count = last + 1
        assert await self.load_files(outcome.snapshot) == list_files(nights[last]), self.name

    async def run_scans(self):
        """One night is in flight at a time, and each commit states its removals and its count."""
        producer, committed = self.producer, set()
        for night in range(6):
            producer.run_night(change_count=1)
            expected = list_files(producer.files)
            kept_ids = {block_id for block_id, _ in expected}
            new_ids = kept_ids - {block_id for block_id, _ in committed}
            options = {
                "remove": tuple(path for block_id, path in committed if block_id not in kept_ids),
                "reinstate": tuple(path for key, path in expected if key in new_ids),
                "expect_rows": 2 * len(expected),
                "name": f"night-{night}",
            }
            for is_complete in (False, False, True):
                producer.run_writes(is_complete)
                inventories = producer.scan_disks(has_faults=False)
                if not is_complete and self.generator.random() < 0.3:
                    del inventories[self.generator.choice(WORKERS)]
                outcome = await self.run_commit(inventories, **options)
                assert not (is_complete and outcome.obstacles), (self.name, outcome.obstacles)
                if not outcome.obstacles:
                    committed = await self.load_files(outcome.snapshot)
                    assert {block_id for block_id, _ in committed} == kept_ids, self.name
            # It records the renames that had not arrived at the night's commit.
            outcome = await self.run_commit(inventories, expect_rows=options["expect_rows"])
            committed = await self.load_files(outcome.snapshot)
            assert committed == expected, (self.name, outcome.obstacles)


def list_files(files):
    return {(file.block_id, file.path) for file in files}


@pytest.mark.parametrize("group", range(GROUP_COUNT))
@pytest.mark.parametrize("is_scanned", [False, True], ids=["deliveries", "scans"])
@run_in_event_loop
async def test_snapshot_has_exactly_the_producers_files(tmp_path, monkeypatch, is_scanned, group):
    if group % 2:  # the code paths of millions of files
        monkeypatch.setattr(key_sets, "_MAXIMUM_RECENT_COUNT", 2)
        monkeypatch.setattr(block_map, "_MAXIMUM_RECENT_COUNT", 3)
        monkeypatch.setattr(path_index, "_MAXIMUM_RECENT_COUNT", 2)
        monkeypatch.setattr(copies, "_MINIMUM_MERGED_COUNT", 2)
        monkeypatch.setattr(file_table, "_CHUNK_SIZE", 1)
        monkeypatch.setattr(disk_changes, "_BATCH_SIZE", 3)
        monkeypatch.setattr(scan_resolver, "_BATCH_SIZE", 2)
        monkeypatch.setattr(copies, "_BATCH_SIZE", 6)
    counts, seeds = Counter(), range(group, HISTORY_COUNT, GROUP_COUNT)
    for seed in seeds:
        (tmp_path / str(seed)).mkdir()
        store = SqliteStore(tmp_path / str(seed))
        await store.acquire_leadership("test")
        history = History(await Repository.open(store), seed, is_scanned)
        await history.create_dataset()
        await (history.run_scans() if is_scanned else history.run_deliveries())
        await store.close()
        shutil.rmtree(tmp_path / str(seed))
        counts += history.counts
    assert min(counts["committed"], counts["refused"]) > len(seeds)
