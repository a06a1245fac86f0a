"""Five years of nightly commits and fits: the store's size, and the time of each operation.

Usage: python -m benchmarks.store_capacity DIRECTORY [--store etcd] [--nights 1826]

Every night 1% of the files are restated and 1% are replaced by files with new names. Each fit
saves a document with a full covariance matrix, two rounds and every worker's contribution.
Every 100th commit is timed, from the workers' inventories; the others write the same changes
directly to the repository.
"""

import argparse
import asyncio
import json
import random
import statistics
import time
import uuid
from collections import defaultdict
from contextlib import ExitStack, contextmanager
from pathlib import Path

import msgspec

from fewround.coordinator.datasets import commit_dataset
from fewround.protocol.api import CommitRequest, DatasetCreation
from fewround.protocol.datasets import FileEntry, Inventory
from fewround.store.etcd import EtcdStore
from fewround.store.records import HeldBlock
from fewround.store.repository import Repository
from fewround.store.sqlite import SqliteStore
from tests.support.etcd import run_etcd
from tests.support.stores import SUBMISSION, create_status, open_repository

WORKER_COUNT = 800
PARAMETER_COUNT = 60


class SimulatedCluster:
    """The files of all workers, each on two of them."""

    def __init__(self, file_count):
        self.generator = random.Random(1)
        self.workers = [f"worker-{index:03d}" for index in range(WORKER_COUNT)]
        self.files = [self.create_file(0) for _ in range(file_count)]
        self.holders = [self.generator.sample(self.workers, 2) for _ in self.files]
        self.blocks = {}
        for index in range(file_count):
            self.add_block(index)

    def create_file(self, night, path=None):
        identifier = uuid.UUID(bytes=self.generator.randbytes(16))
        name = f"part-{self.generator.randrange(1000):05d}-{identifier}"
        path = path or f"load_date={night:04d}/{name}-c000.zstd.parquet"
        row_count = self.generator.randrange(500_000, 1_500_000)
        return FileEntry(path, self.generator.randbytes(16).hex(), row_count)

    def change_files(self, night):
        indices = self.generator.sample(range(len(self.files)), len(self.files) // 50)
        for number, index in enumerate(indices):
            del self.blocks[self.files[index].block_id]
            self.files[index] = self.create_file(night, number % 2 and self.files[index].path)
            self.add_block(index)

    def add_block(self, index):
        file, holders = self.files[index], tuple(sorted(self.holders[index]))
        self.blocks[file.block_id] = HeldBlock(file.block_id, file.path, file.row_count, holders)

    def create_inventories(self):
        files = defaultdict(list)
        for file, holders in zip(self.files, self.holders, strict=True):
            for worker in holders:
                files[worker].append(file)
        inventories = {worker: Inventory(tuple(files[worker])) for worker in self.workers}
        content = msgspec.msgpack.encode(inventories)  # as from the network: no shared strings
        return msgspec.msgpack.decode(content, type=dict[str, Inventory])

    def create_result(self):
        draw, parameters = self.generator.random, range(PARAMETER_COUNT)
        assignment = defaultdict(list)
        for index in range(len(self.files)):
            assignment[self.workers[int(draw() * WORKER_COUNT)]].append(index)
        rounds = [
            {
                "estimate": [draw() for _ in parameters],
                "contributions": [
                    {"worker": worker, "token": token, "blocks": blocks, "ranges": []}
                    for worker, blocks in assignment.items()
                ],
            }
            for token in (self.generator.randbytes(16).hex() for _ in range(2))
        ]
        document = {
            "coefficients": [[draw() for _ in range(7)] for _ in parameters],
            "covariance": [[draw() for _ in parameters] for _ in parameters],
            "manifest": {"blocks": [], "rounds": rounds},
        }
        return msgspec.json.encode(document)


class Timings:
    def __init__(self):
        self.samples = defaultdict(list)

    @contextmanager
    def measure(self, name):
        wall, processor = time.perf_counter(), time.process_time()
        yield
        self.samples[name].append((time.perf_counter() - wall, time.process_time() - processor))

    def print_table(self):
        print(f"{'operation':<28}{'median s':>10}{'worst s':>10}{'median CPU s':>14}")
        for name, samples in self.samples.items():
            wall, processor = zip(*samples, strict=True)
            print(
                f"{name:<28}{statistics.median(wall):>10.4f}{max(wall):>10.4f}"
                f"{statistics.median(processor):>14.4f}"
            )


async def commit_inventories(repository, cluster, night, timings):
    inventories = cluster.create_inventories()
    request = CommitRequest(expect_rows=sum(file.row_count for file in cluster.files))
    with timings.measure("next commit" if night else "first commit"):
        outcome = await commit_dataset(repository, "claims", request, inventories)
    assert outcome.status == "committed", outcome.obstacles
    with timings.measure("snapshot after a commit"):
        await repository.load_snapshot("claims", outcome.snapshot)


async def run_nights(store, cluster, night_count, timings):
    """Return the id and the block ids of one snapshot from the middle of the history."""
    async with open_repository(store) as repository:
        creation = DatasetCreation(name="claims", worker_count=WORKER_COUNT, replica_count=2)
        await repository.create_dataset(creation)
        for night in range(night_count):
            cluster.change_files(night)
            if night % 100 == 0:
                await commit_inventories(repository, cluster, night, timings)
            else:
                dataset = repository.datasets["claims"]
                await repository.commit_snapshot(dataset, dict(cluster.blocks), cluster.workers)
            result = cluster.create_result()
            with timings.measure("save job"):
                await repository.save_job(create_status(f"job-{night}", "queued"), SUBMISSION)
            with timings.measure("finish job"):
                await repository.finish_job(create_status(f"job-{night}"), result)
            if night == night_count // 2:
                expected = repository.datasets["claims"].latest_snapshot, set(cluster.blocks)
    return expected


async def run_new_terms(store, cluster, old_snapshot_id, old_block_ids, timings):
    for _ in range(3):
        await store.acquire_leadership("successor")
        with timings.measure("open"):
            repository = await Repository.open(store)
        with timings.measure("load latest snapshot"):
            snapshot_id = repository.datasets["claims"].latest_snapshot
            latest = await repository.load_snapshot("claims", snapshot_id)
        with timings.measure("load old snapshot"):
            old = await repository.load_snapshot("claims", old_snapshot_id)
        with timings.measure("load committed ids"):
            committed_ids = await repository.load_committed_ids("claims")
        assert {block.id for block in latest.blocks} == {file.block_id for file in cluster.files}
        assert {block.id for block in old.blocks} == old_block_ids
        assert all(block_id in committed_ids for block_id in old_block_ids)
    sizes = defaultdict(int)
    async for page in store.iterate_range("", "\x7f", 64):
        for key, value in page:
            sizes[key.partition("/")[0]] += len(value)
    await store.close()
    return sizes


async def run_benchmark(store, arguments):
    cluster, timings = SimulatedCluster(arguments.files), Timings()
    expected = await run_nights(store, cluster, arguments.nights, timings)
    sizes = await run_new_terms(store, cluster, *expected, timings)
    timings.print_table()
    print("MB by key prefix:", json.dumps({key: round(sizes[key] / 1e6, 1) for key in sizes}))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the store")
    parser.add_argument("--store", choices=["sqlite", "etcd"], default="etcd")
    parser.add_argument("--nights", type=int, default=1826)
    parser.add_argument("--files", type=int, default=40_000)
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True)
    with ExitStack() as stack:
        if arguments.store == "etcd":
            store = EtcdStore(stack.enter_context(run_etcd(arguments.directory)).endpoints)
            pattern = "*/member/snap/db"
        else:
            store, pattern = SqliteStore(arguments.directory), "store.sqlite"
        asyncio.run(run_benchmark(store, arguments))
        size = next(arguments.directory.glob(pattern)).stat().st_size
        print(f"database file: {size / 2**20:.0f} MiB, {size / 2**31:.0%} of etcd's default quota")


if __name__ == "__main__":
    main()
