"""Years of nightly commits and refits: the store's size, and the time of each operation.

Usage: python -m benchmarks.store_capacity DIRECTORY [--store etcd] [--nights 1826]

Every night each of 800 workers gets a file with a second replica, and 80 files are restated. The
result has the commit, a full covariance matrix, two rounds with every worker's contribution, and
the blocks that were read. One worker's rows move to its replicas each week, and the leader changes
each month. The changes are written directly to the repository.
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
from msgspec.structs import replace

from fewround.cluster.etcd import QUOTA_BYTES
from fewround.coordinator.core.parts import Part
from fewround.coordinator.jobs.job_results import JobResults
from fewround.coordinator.manifests.assignments import LogHead
from fewround.coordinator.manifests.compact import create_saved_result
from fewround.protocol.api import DatasetCreation
from fewround.protocol.commit import Change, CommitOutcome
from fewround.protocol.results import Manifest, Result, create_manifest
from fewround.store.changelog import NO_BLOCKS
from fewround.store.etcd import EtcdStore
from fewround.store.records import HeldBlock
from fewround.store.repository import Repository
from fewround.store.sqlite import SqliteStore
from tests.support.etcd import run_etcd
from tests.support.manifests import create_round_record
from tests.support.stores import SUBMISSION, create_status, open_repository

WORKERS = [f"worker-{index:03d}" for index in range(800)]
RESTATED_FILE_COUNT = 80
PARAMETER_COUNT = 60


class SimulatedResult(Result, kw_only=True, tag="fit"):
    covariance: list[list[float]]


def get_range(block):
    return block.id, 0, block.row_count


class SimulatedCluster:
    def __init__(self):
        self.generator = random.Random(1)
        self.blocks = NO_BLOCKS
        self.parts = dict.fromkeys(WORKERS, Part())
        self.delivery = []  # the latest blocks, each with the worker that reads it

    def create_block(self, path, holders):
        block_id, row_count = (
            self.generator.randbytes(16).hex(),
            self.generator.randrange(9, 54_000),
        )
        return HeldBlock(block_id, path, row_count, tuple(sorted(holders)))

    def deliver_files(self, night):
        restated = self.generator.sample(self.delivery, RESTATED_FILE_COUNT) if night else []
        self.delivery = [(x, self.create_block(old.path, old.holders)) for x, old in restated]
        for index, worker in enumerate(WORKERS):
            name = f"part-{index:05d}-{uuid.UUID(bytes=self.generator.randbytes(16))}"
            holders = {worker, WORKERS[index - self.generator.randrange(1, len(WORKERS))]}
            path = f"load_date={night:04d}/{name}-c000.zstd.parquet"
            self.delivery.append((worker, self.create_block(path, holders)))
        changes = [(block.id, None) for _, block in restated]
        self.blocks = self.blocks.apply_changes(changes + [(x.id, x) for _, x in self.delivery])
        return restated

    def assign_files(self, restated):
        for worker, block in restated:
            self.parts[worker] = Part(set(self.parts[worker]) - {get_range(block)})
        for worker, block in self.delivery:
            self.parts[worker] = Part([*self.parts[worker], get_range(block)])

    def list_parts(self, absent_worker):
        moved = defaultdict(list)
        for rows in self.parts.get(absent_worker, ()):
            (replica,) = set(self.blocks[rows[0]].holders) - {absent_worker}
            moved[replica].append(rows)
        return [
            (worker, Part([*part, *moved[worker]]) if worker in moved else part)
            for worker, part in self.parts.items()
            if worker != absent_worker
        ]

    def create_result(self, snapshot, night):
        """Return the result of a program, and the records of its exchanges."""
        draw, parameters = self.generator.random, range(PARAMETER_COUNT)
        parts = self.list_parts(self.generator.choice(WORKERS) if night % 7 == 6 else None)
        blocks = [block for _, block in self.delivery]
        records = [create_round_record(snapshot, parts, x) for x in ([b.id for b in blocks], [])]
        for contributions in (record.result.contributions for record in records):
            contributions[:] = [replace(item, seconds=draw()) for item in contributions]
        commit = CommitOutcome(
            status="committed",
            dataset=snapshot.dataset,
            snapshot=snapshot.id,
            previous_snapshot=None,
            block_count=snapshot.block_count,
            row_count=snapshot.row_count,
            previous_row_count=0,
            changes=[Change("added", block.path, block.id, block.row_count) for block in blocks],
        )
        covariance = [[draw() for _ in parameters] for _ in parameters]
        manifest = create_manifest(Manifest)
        return SimulatedResult(commit=commit, manifest=manifest, covariance=covariance), records


class Timings:
    def __init__(self):
        self.samples = defaultdict(list)

    @contextmanager
    def measure(self, name):
        start_time = time.perf_counter()
        yield
        self.samples[name].append(time.perf_counter() - start_time)

    async def measure_stalls(self):
        while True:
            with self.measure("event loop's wait of 10 ms"):
                await asyncio.sleep(0.01)

    def print_table(self):
        """The last samples are those of the largest dataset."""
        print(f"{'operation':<28}{'first 30':>10}{'last 30':>10}{'worst':>10}  (median s)")
        for name, wall in self.samples.items():
            first, last = statistics.median(wall[:30]), statistics.median(wall[-30:])
            print(f"{name:<28}{first:>10.4f}{last:>10.4f}{max(wall):>10.4f}")


async def run_nights(repository, night_count, timings):
    cluster = SimulatedCluster()
    creation = DatasetCreation(name="claims", worker_count=len(WORKERS), replica_count=2)
    await repository.create_dataset(creation)
    log_id, head = "", LogHead()
    for night in range(night_count):
        cluster.assign_files(cluster.deliver_files(night))
        status = create_status(f"job-{night}", "queued")
        with timings.measure("save job and commit"):
            await repository.save_job(status, SUBMISSION)
            dataset = repository.datasets["claims"]
            dataset = await repository.commit_snapshot(dataset, cluster.blocks, WORKERS)
            snapshot = await repository.load_snapshot("claims", dataset.latest_snapshot)
        result, records = cluster.create_result(snapshot, night)
        is_new_leader = night % 30 == 0
        with timings.measure("save result" + ", new leader" * is_new_leader):
            head = LogHead() if is_new_leader else head
            stored = await asyncio.to_thread(create_saved_result, result, records, snapshot, head)
            log_id, head = status.job_id if 0 in stored.entries else log_id, stored.head
            status = replace(
                status,
                status="complete",
                snapshot=snapshot.id,
                assignment_log=log_id,
                assignment_indices=stored.indices,
            )
            await repository.finish_job(status, stored.content, stored.entries)
    print(
        f"{snapshot.block_count:,} files; the last compact result has {len(stored.content):,} bytes"
    )
    return status, records[-1].result.contributions


async def read_full_result(store, job, timings):
    await store.acquire_leadership("successor")
    stalls = asyncio.create_task(timings.measure_stalls())
    with timings.measure("open"):
        repository = await Repository.open(store)
    with timings.measure("load latest snapshot"):
        await repository.load_snapshot("claims", job.snapshot)
    results, contents = JobResults(repository, None), []
    for label in ("full result", "full result again"):
        with timings.measure(label):
            contents.append(await results.load_result(job.job_id, "full"))
    stalls.cancel()
    assert contents[0] == contents[1]
    return contents[0]


def check_full_result(content, contributions):
    manifest = msgspec.json.decode(content, type=SimulatedResult).manifest
    for listed, expected in zip(manifest.rounds[-1].contributions, contributions, strict=True):
        assert {get_range(manifest.blocks[x]) for x in listed.blocks} == set(expected.ranges)
    print(f"the last full result has {len(content):,} bytes, and every worker's blocks")


async def run_benchmark(store, night_count):
    timings, sizes = Timings(), defaultdict(int)
    async with open_repository(store) as repository:
        job, contributions = await run_nights(repository, night_count, timings)
    content = await read_full_result(store, job, timings)
    async for page in store.iterate_range("", "\x7f", 64):
        for key, value in page:
            sizes[key.partition("/")[0]] += len(value)
    await store.close()
    check_full_result(content, contributions)
    timings.print_table()
    print("MB by key prefix:", json.dumps({key: round(sizes[key] / 1e6, 1) for key in sizes}))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the store")
    parser.add_argument("--store", choices=["sqlite", "etcd"], default="etcd")
    parser.add_argument("--nights", type=int, default=1826)
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True)
    with ExitStack() as stack:
        if arguments.store == "etcd":
            store = EtcdStore(stack.enter_context(run_etcd(arguments.directory)).endpoints)
            pattern = "*/member/snap/db"
        else:
            store, pattern = SqliteStore(arguments.directory), "store.sqlite"
        asyncio.run(run_benchmark(store, arguments.nights))
        size = next(arguments.directory.glob(pattern)).stat().st_size
        print(f"database file: {size / 2**20:.0f} MiB, {size / QUOTA_BYTES:.0%} of etcd's quota")


if __name__ == "__main__":
    main()
