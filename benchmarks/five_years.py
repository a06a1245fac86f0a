"""A local cluster whose store has years of 50 nightly models, on SQLite and then on etcd.

Usage: python -m benchmarks.five_years DIRECTORY [--nights 1826] [--models 50]

Two workers run real nights. Then the repository gets the further nights of `store_capacity`'s 800
workers, each with a delivery, a run and a published result of each model. Such a result is a real
refit of 60 coefficients with the manifest of 800 workers. The logs of assignments are omitted.
The last night returns to the real files, and the cluster starts, runs nights, and is backed up.
The backup is restored into one etcd member with the settings of `init`, and the same is measured
there. It needs twice the store's size on disk.
"""

import argparse
import asyncio
import json
import os
import secrets
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import msgspec
import psutil
import structlog
from msgspec.structs import replace

from benchmarks.store_capacity import WORKERS, SimulatedCluster
from benchmarks.support import DATASET, create_formulas, generate_data
from fewround import Client
from fewround.cluster.etcd import QUOTA_BYTES
from fewround.coordinator.manifests.assignments import LogHead
from fewround.coordinator.manifests.compact import create_saved_result
from fewround.coordinator.models import records
from fewround.coordinator.models.decisions import format_job_key_prefix
from fewround.store.fenced_store import compress_blob
from fewround.store.sqlite import DATABASE_NAME, SqliteStore
from tests.support.cluster import COMMAND, run_cluster, wait_until
from tests.support.etcd import run_etcd
from tests.support.stores import open_repository

TIMED_NIGHT_COUNT = 3


class History:
    """Repeats the records of the last real night under other names."""

    def __init__(self, repository):
        self.repository, self.models = repository, records.list_models(repository)
        self.results = [records.list_results(repository, x.name)[-1] for x in self.models]
        self.run = records.list_runs(repository)[-1]
        self.delivery = repository.datasets[DATASET].deliveries[self.run.target.delivery]

    async def commit_night(self, name, blocks, members):
        dataset, delivery = self.repository.datasets[DATASET], replace(self.delivery, name=name)
        dataset = await self.repository.commit_snapshot(
            dataset, blocks, members, deliveries=[delivery]
        )
        return await self.repository.load_snapshot(DATASET, dataset.latest_snapshot)

    async def publish_night(self, name, contents):
        """Equal `contents` are compressed once, and each takes its own space."""
        repository, dataset = self.repository, self.repository.datasets[DATASET]
        snapshot, results = dataset.latest_snapshot, []
        position = dataset.snapshots[snapshot].sequence, dataset.deliveries[name].sequence
        target = {"delivery": name, "snapshot": snapshot, "position": position}
        blobs = {content: await compress_blob(content) for content in set(contents)}
        for model, result, content in zip(self.models, self.results, contents, strict=True):
            job = replace(
                repository.jobs[result.job_id],
                job_id=secrets.token_hex(8),
                snapshot=snapshot,
                submitted_at=time.time(),
                finished_at=time.time(),
                idempotency_key=f"{format_job_key_prefix(model, name)}-{secrets.token_hex(8)}",
            )
            await repository._write_result(job, content, blobs[content], None)
            results.append(replace(result, job_id=job.job_id, **target))
        self.run = replace(
            self.run,
            run_id=secrets.token_hex(16),
            sequence=self.run.sequence + 1,
            target=replace(self.run.target, **target),
            results=tuple(results),
        )
        await records.save_results(repository, results, run=self.run)


def replace_manifest(content, other_content):
    document, other = (
        msgspec.json.decode(x, type=dict[str, msgspec.Raw]) for x in (content, other_content)
    )
    return msgspec.json.encode(document | {"manifest": other["manifest"]})


async def write_history(directory, night_count):
    async with open_repository(SqliteStore(directory)) as repository:
        history, dataset = History(repository), repository.datasets[DATASET]
        real_blocks = await repository.load_blocks(dataset)
        contents = [await repository.load_result(result.job_id) for result in history.results]
        cluster = SimulatedCluster()
        for night in range(night_count - 1):
            restated = cluster.deliver_files(night)
            snapshot = await history.commit_night(name := f"past-{night}", cluster.blocks, WORKERS)
            if night <= 1:  # a compact result does not grow with the dataset
                cluster.assign_files(restated)
                result = cluster.create_result(snapshot, night)
                saved = create_saved_result(*result, snapshot, LogHead())
                content = replace_manifest(contents[0], saved.content)
            await history.publish_night(name, [content] * len(contents))
            if night % 100 == 1:
                print(f"night {night}: {len(content):,} bytes of JSON", flush=True)
        await history.commit_night("past-last", real_blocks, dataset.members)
        await history.publish_night("past-last", contents)
        print(f"{len(repository.jobs):,} jobs")


class Installation:
    def __init__(self, cluster, held_paths):
        self.cluster, self.held_paths = cluster, held_paths
        self.client = Client(cluster.configuration_path, timeout=600, on_notice=lambda _: None)
        self.config = cluster.state_directory / "coordinator.toml"

    def run_night(self):
        path = self.held_paths.pop()
        path.with_name(f"_{path.name}").rename(path)
        self.client.run_models(DATASET, delivery_name=f"night-{len(self.held_paths)}")

    def measure_leader(self, label):
        """Start a coordinator, and print the times of its start, its nights and its listings."""
        with (self.config.parent / "leader.log").open("ab") as log:
            words = [*COMMAND, "coordinator", "--config", self.config]
            process = subprocess.Popen(words, stdout=log, stderr=log)
        operations = [
            ("start", lambda: wait_until(lambda: self.client.get_status()["is_store_confirmed"])),
            *[("night", self.run_night)] * TIMED_NIGHT_COUNT,
            ("status", self.client.get_status),
            ("models", self.client.list_models),
            ("jobs", self.client.list_jobs),
        ]
        try:
            leader, figures, cpu_seconds = psutil.Process(process.pid), [], 0.0
            for name, run_operation in operations:
                start_time, earlier_seconds = time.perf_counter(), cpu_seconds
                run_operation()
                seconds, cpu_seconds = time.perf_counter() - start_time, sum(leader.cpu_times()[:2])
                figures.append(f"{name} {seconds:.2f} ({cpu_seconds - earlier_seconds:.2f})")
            memory = f"{leader.memory_info().rss / 2**20:,.0f} MiB"
            print(f"{label}, seconds (leader's CPU): {', '.join(figures)}; {memory}", flush=True)
        finally:
            process.terminate()
            process.wait()

    def measure_command(self, *words):
        start_time = time.perf_counter()
        process = subprocess.Popen([*COMMAND, "store", *words, "--config", self.config])
        _, status, usage = os.wait4(process.pid, 0)
        seconds, memory = time.perf_counter() - start_time, usage.ru_maxrss / 2**10
        assert not status
        print(f"{words[0]}: {seconds:.0f} s, {memory:,.0f} MiB of memory", flush=True)


def print_size(label, path):
    size = path.stat().st_size
    print(f"{label}: {size / 2**20:,.0f} MiB, {size / QUOTA_BYTES:.0%} of the quota", flush=True)


def start_installation(stack, directory, model_count):
    options = {"rows": 400_000, "file_rows": 10_000, "claim_rate": 0.5}
    data_root, truth = generate_data(directory, workers=2, **options)
    held_paths = sorted(data_root.rglob("*.parquet"))[: 3 * TIMED_NIGHT_COUNT + 1]
    for path in held_paths:
        path.rename(path.with_name(f"_{path.name}"))
    cluster = stack.enter_context(run_cluster(data_root, directory / "state"))
    installation = Installation(cluster, held_paths)
    formulas = [truth["formula"], *create_formulas(truth["formula"], model_count - 1, seed=0)]
    for index, formula in enumerate(formulas):
        settings = {"exposure": "exposure", "max_rate_change": 0.5}
        cluster.client.create_model(f"model-{index:02}", DATASET, formula, **settings)
    installation.run_night()
    cluster.kill("coordinator-1")
    return installation


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory")
    parser.add_argument("--nights", type=int, default=1826)
    parser.add_argument("--models", type=int, default=50)
    arguments = parser.parse_args()
    (directory := arguments.directory.absolute()).mkdir(parents=True)
    structlog.configure(logger_factory=structlog.ReturnLoggerFactory())
    backup = directory / "backup.zip"
    with ExitStack() as stack:
        installation = start_installation(stack, directory, arguments.models)
        installation.measure_leader("a new SQLite store")
        state_directory = installation.cluster.get_node("coordinator-1").state_directory
        asyncio.run(write_history(state_directory, arguments.nights))
        installation.measure_leader("SQLite")
        print_size("SQLite's file", state_directory / DATABASE_NAME)
        installation.measure_command("backup", backup)
        for path in state_directory.glob(f"{DATABASE_NAME}*"):
            path.unlink()
        etcd = stack.enter_context(run_etcd(directory / "etcd"))
        lines = installation.config.read_text().splitlines()
        lines = [line for line in lines if not line.startswith("etcd_endpoints")]
        lines.insert(0, f"etcd_endpoints = {json.dumps(etcd.endpoints)}")
        installation.config.write_text("\n".join(lines))
        installation.measure_command("restore", backup)
        backup.unlink()
        installation.measure_leader("etcd")
        print_size("etcd's file", next(directory.glob("etcd/*/member/snap/db")))
        installation.measure_command("backup", backup)


if __name__ == "__main__":
    main()
