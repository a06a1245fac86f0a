"""An operator who gives random commands, and does all that their responses call safe.

The producer deletes nothing, so any lost row is due to a response. The checks read the disks.
"""

import random
import shutil
from collections import Counter
from contextlib import suppress
from glob import glob
from itertools import count

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fewround import ClientError, LastCopiesError, vacuum_directory
from fewround.client.submissions import create_scoring
from fewround.producer.listing import hash_file_as
from fewround.protocol.deliveries import Addition, Delivery
from fewround.protocol.delivery_files import encode_delivery
from tests.support.cluster import wait_until
from tests.support.outputs import find_paths, get_output_root, wait_for_result

DATASET, OUTPUT, FORMULA = "claims", "prices", "claims ~ age"
MONTHS, MONTH_ROW_COUNT = (1, 2, 3), 200


class Operator:
    def __init__(self, cluster, seed=0, holders=None):
        self.cluster, self.client, self.random = cluster, cluster.client, random.Random(seed)
        self.counts = Counter()  # of the copies, deletions and stops that were made
        self.stopped, self.draining, self.retired = set(), set(), set()
        self.policies = {x: set(range(x * 1000, x * 1000 + MONTH_ROW_COUNT)) for x in MONTHS}
        self.versions = {}  # by month, its latest file's path, block id and content
        self.snapshots = {}  # by id, the content of each month's file
        self.tagged, self.scored = set(), None
        self._numbers, self._previous = count(), None
        self.client.create_dataset(DATASET, 1, require_deliveries=True)
        self.commit_deliveries([self.write_delivery(month, holders) for month in MONTHS])
        self.client.alter_dataset(DATASET, worker_count=2, replica_count=2)
        self.fit = self.client.fit(DATASET, FORMULA)

    def get_directory(self, worker):
        return self.cluster.data_root / worker / DATASET

    def list_workers(self, *excluded):
        return sorted(set(self.cluster.worker_names).difference(*excluded))

    def write_delivery(self, month, holders=None):
        """Replace the month's file. A worker that gets no new one may keep the old at its path."""
        number, policies = next(self._numbers), sorted(self.policies[month])
        generator = np.random.default_rng(number)
        rows = {name: generator.poisson(2, len(policies)) for name in ("claims", "age")}
        name, path = f"night={number}", f"month={month}/{self.random.choice(['a', number])}.parquet"
        pq.write_table(pa.table(rows | {"policy": policies}), buffer := pa.BufferOutputStream())
        content = buffer.getvalue().to_pybytes()
        workers = self.list_workers(self.stopped, self.draining, self.retired)
        holders = holders or self.random.sample(
            workers, min(self.random.choice([1, 2]), len(workers))
        )
        for worker in sorted({*workers, *holders}):
            directory = self.get_directory(worker)
            for file in sorted(directory.glob(f"month={month}/*")):
                if worker in holders or self.random.random() < 0.5:
                    write_file(
                        directory / "_retained" / name / file.relative_to(directory),
                        file.read_bytes(),
                    )
                    file.unlink()
            if worker in holders:
                write_file(directory / path, content)
        block_id = hash_file_as(self.get_directory(holders[0]) / path, path).block_id
        delivery = Delivery(
            dataset=DATASET,
            name=name,
            previous=self._previous,
            additions=(Addition(block_id, path),),
            removals=(self.versions[month][1],) if month in self.versions else (),
        )
        self._previous, self.versions[month] = name, (path, block_id, content)
        file = self.cluster.state_directory.parent / f"{name}.jsonl"
        file.write_bytes(b"".join(encode_delivery(delivery)))
        return file

    def commit_deliveries(self, files):
        outcome = self.client.commit_dataset(DATASET, delivery=files, allow_repeats="*")
        self.snapshots[outcome["snapshot"]] = {x: self.versions[x][2] for x in MONTHS}

    def deliver_months(self):
        months = self.random.choices(MONTHS, k=self.random.choice([1, 1, 3]))
        self.commit_deliveries(list(map(self.write_delivery, months)))

    def tag_snapshot(self):
        self.tagged.add(self.client.tag_snapshot(DATASET, f"t{next(self._numbers)}")["snapshot"])

    def expire_snapshots(self):
        keep = self.random.choice([1, 2, 4])
        self.client.vacuum_dataset(DATASET, keep)
        kept = self.tagged.union(list(self.snapshots)[-keep:])
        self.snapshots = {key: files for key, files in self.snapshots.items() if key in kept}

    def vacuum_blocks(self):
        for directory in filter(lambda x: x.exists(), map(self.get_directory, self.list_workers())):
            self.counts["vacuumed"] += len(
                vacuum_directory(directory, DATASET, self.client).deleted
            )

    def erase_policy(self):
        month = self.random.choice(MONTHS)
        self.policies[month].remove(policy := min(self.policies[month]))
        self.commit_deliveries([self.write_delivery(month)])
        outcome = self.client.vacuum_dataset(DATASET, erase=f"month={month}/*")
        content = self.versions[month][2]
        self.snapshots = {key: x for key, x in self.snapshots.items() if x[month] == content}
        for file in outcome["remaining_files"]:
            (self.get_directory(file["worker"]) / file["path"]).unlink()
            self.counts["erased"] += 1
        unknown = {*outcome["silent_workers"], *outcome["former_workers"]}
        for output in outcome["remaining_outputs"]:
            directory = get_output_root(self.cluster) / output["worker"] / output["path"]
            shutil.rmtree(directory, ignore_errors=True)  # a silent worker's may be gone
            self.scored = None
        assert unknown <= self.stopped and not outcome["kept_files"], outcome
        for worker in self.list_workers(unknown):
            for root in (self.get_directory(worker), get_output_root(self.cluster) / worker):
                for path in glob(f"{root}/**/*.parquet*", recursive=True, include_hidden=True):  # noqa: PTH207
                    with suppress(FileNotFoundError):  # a worker deletes its staged files
                        assert policy not in read_policies(path), (path, outcome)

    def copy_planned_files(self, plan=None):
        plan = plan or self.random.choice(
            [self.client.plan_repair] * 3 + [self.client.plan_rebalance]
        )
        for copy in plan(DATASET)["copies"]:
            target = self.get_directory(copy["target"]) / (copy["target_path"] or copy["path"])
            assert not target.exists() and copy["target"] not in self.draining | self.retired
            write_file(target, (self.get_directory(copy["source"]) / copy["path"]).read_bytes())
            self.counts["copied"] += 1

    def copy_missing_files(self):
        """Each list is made before any copy, as when several machines are restored at once."""
        workers = self.list_workers(self.stopped, self.draining, self.retired)
        lists = {x: self.client.find_missing_files(DATASET, x)["files"] for x in workers}
        for worker, files in lists.items():
            for file in filter(lambda file: file["holder"], files):
                content = (self.get_directory(file["holder"]) / file["path"]).read_bytes()
                write_file(self.get_directory(worker) / file["path"], content)
                self.counts["copied"] += 1

    def score_rows(self):
        options = {"overwrite": True, "delay_timeout": 0, "snapshot": "latest"}
        job = self.client.submit(create_scoring(self.fit.result, OUTPUT, **options))
        if wait_for_result(self.cluster, job["job_id"])["status"] == "complete":
            self.scored = sorted(set().union(*self.policies.values()))
        wait_until(lambda: not find_paths(self.cluster, f"*/.replaced/{OUTPUT}"))

    def choose_leaving_worker(self):
        """Return None if no other worker would remain for deliveries."""
        staying = self.list_workers(self.stopped, self.draining, self.retired)
        worker = self.random.choice(self.list_workers())
        return worker if set(staying) - {worker} else None

    def drain_worker(self):
        if worker := self.choose_leaving_worker():
            self.draining.add(worker)
            with suppress(LastCopiesError):
                self.client.drain_worker(worker)
                self.erase_disk(worker)

    def retire_worker(self):
        if worker := self.choose_leaving_worker():
            try:
                self.client.retire_worker(DATASET, worker)
            except ClientError as error:
                assert error.code in ("last_copies", "not_found")
            else:
                self.retired.add(worker)
                self.counts["retired"] += 1
                if self.random.random() < 0.5:
                    self.erase_disk(worker)

    def erase_disk(self, worker):
        for directory in (self.get_directory(worker), get_output_root(self.cluster) / worker):
            shutil.rmtree(directory, ignore_errors=True)
        self.counts["stopped"] += 1

    def undo_drains(self):
        for worker in sorted(self.draining | self.retired):
            self.client.undo_drain(worker)
        self.draining, self.retired = set(), set()

    def stop_worker(self):
        if not self.stopped and (worker := self.choose_leaving_worker()):
            self.kill_worker(worker)

    def kill_worker(self, worker):
        """It may be the only holder so far, without which the store confirms no write."""

        def is_connected():
            states = {x["name"]: x["state"] for x in self.client.get_status()["workers"]}
            return states.get(worker, "missing") != "missing"

        self.cluster.kill(worker)
        self.stopped.add(worker)
        wait_until(lambda: not is_connected())
        self.client.confirm_store()

    def restart_nodes(self):
        self.cluster.kill("coordinator-1")
        self.cluster.recover()
        self.stopped.clear()

    def run_command(self):
        weights = {
            self.deliver_months: 6,
            self.tag_snapshot: 2,
            self.expire_snapshots: 2,
            self.vacuum_blocks: 2,
            self.erase_policy: 2,
            self.copy_planned_files: 4,
            self.copy_missing_files: 3,
            self.score_rows: 2,
            self.drain_worker: 4,
            self.retire_worker: 3,
            self.undo_drains: 3,
            self.stop_worker: 1,
            self.restart_nodes: 1,
        }
        [command] = self.random.choices(list(weights), list(weights.values()))
        print(command.__name__, self.stopped, self.draining, self.retired)
        command()

    def check_disks(self):
        """A retired worker may go at any time, so its blocks do not count."""
        entries = self.client.get_history(DATASET)["snapshots"]
        assert {x["snapshot"] for x in entries if not x["is_expired"]} == self.snapshots.keys()
        directories = map(self.get_directory, self.list_workers(self.retired))
        contents = {file.read_bytes() for x in directories for file in x.rglob("*.parquet")}
        for snapshot, files in self.snapshots.items():
            assert [x for x in MONTHS if files[x] not in contents] == [], snapshot
        if self.scored:
            files = get_output_root(self.cluster).glob(f"*/{OUTPUT}/*.parquet")
            assert sorted(x for file in files for x in read_policies(file)) == self.scored

    def fit_snapshots(self):
        for snapshot, files in self.snapshots.items():
            row_count = sum(pq.read_metadata(pa.BufferReader(x)).num_rows for x in files.values())
            fit = self.client.fit(DATASET, FORMULA, snapshot=snapshot, delay_timeout=20)
            assert fit.nobs == row_count


def write_file(path, content):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.unlink(missing_ok=True)
    path.write_bytes(content)


def read_policies(path):
    return pq.ParquetFile(path).read(["policy"])["policy"].to_pylist()
