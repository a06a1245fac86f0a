"""The nights of `faults.py --nights`: a registered model, two replicas, and one absent worker.

The book of dense_workers.py is dealt out by series. Three quarters of them form the first commit,
and the others supply each night's new files. As a program, it makes one run with the release on the
import path. It reads its options as JSON, and prints each case's seconds as JSON.
"""

import itertools
import json
import random
import signal
import statistics
import sys
import tempfile
import threading
import time
from argparse import Namespace
from collections import defaultdict
from pathlib import Path

import pyarrow.parquet as pq
from jobs.book_cases import create_model
from jobs.workers import start_workers
from support import DATASET, DRIFT_LIMIT

from fewround import Client, DeliveryWriter
from fewround.synthetic.layout import get_worker_name

FAULT_FREE = "fault-free"
EARLY_SECONDS = 8.0  # exceeds the silence after which a worker counts as absent
# The signal, and its time as a share of a night without a fault. None is long before the night.
CASES = {
    "killed-earlier": (signal.SIGKILL, None),
    "paused-earlier": (signal.SIGSTOP, None),
    "killed-just-before": (signal.SIGKILL, 0.0),
    "paused-just-before": (signal.SIGSTOP, 0.0),
    "killed-during": (signal.SIGKILL, 0.4),
    "paused-during": (signal.SIGSTOP, 0.4),
}


def list_stage_files(root, stage):
    directory = Path(root, stage, get_worker_name(0), DATASET)
    return {str(path.relative_to(directory)): path for path in sorted(directory.rglob("*.parquet"))}


def get_series_index(path):
    return int(Path(path).stem.rpartition("-")[2])


class Producer:
    """Links the book's files into the workers' directories, and writes the deliveries."""

    def __init__(self, options, directory):
        self.data_root, self.row_counts = directory / "data", {}  # the latter by path
        self._options, self._directory, self._nights = options, directory, itertools.count()
        self._files, self._generator = list_stage_files(options.root, "base"), random.Random(0)
        self._late_files = list_stage_files(options.root, "late-claims")
        self._series_count = 3 * (max(map(get_series_index, self._files)) + 1) // 4
        self._first = [x for x in self._files if get_series_index(x) < self._series_count]
        self._restated = sorted(self._late_files.keys() & self._first)
        self._unused = sorted(self._files.keys() - self._first)
        for paths in (self._restated, self._unused):
            self._generator.shuffle(paths)

    def deliver_night(self):
        """Return the options of its commit. Night 0 is the whole book."""
        night, root = next(self._nights), self._directory
        name, previous = f"night-{night}", f"night-{night - 1}" if night else None
        output = root / f"{name}.jsonl"
        with DeliveryWriter(root / name, DATASET, name, previous=previous, output=output) as writer:
            for path, source, series in self._plan_night(night):
                count = self._options.worker_count
                holders = series % count, (series + 1 + series // count % (count - 1)) % count
                directories = [self.data_root / get_worker_name(x) / DATASET for x in holders]
                for target in (directory / path for directory in (root / name, *directories)):
                    target.parent.mkdir(parents=True, exist_ok=True)
                    target.unlink(missing_ok=True)
                    target.symlink_to(source)
                writer.add_file(path)
                if path in self.row_counts:
                    writer.remove_files(path, missing_ok=True)
                self.row_counts[path] = pq.read_metadata(source).num_rows
        return {"delivery": [output]}

    def _plan_night(self, night):
        """Yield each file's path, its source, and the series whose holders it has."""
        for path in () if night else self._first:
            yield path, self._files[path], get_series_index(path)
        for _ in range(self._options.file_count // 2 if night else 0):
            restated, new = self._restated.pop(), self._unused.pop()
            yield restated, self._late_files[restated], get_series_index(restated)
            series = self._generator.randrange(self._series_count)
            yield new.replace("part-", f"night-{night:03}-"), self._files[new], series


class Nights:
    def __init__(self, producer, workers):
        self.seconds, self.job_id = defaultdict(list), None  # the latter of the last night
        self._producer, self._workers = producer, workers
        self.client = Client(workers.cluster.config, on_notice=lambda _: None)

    def run_night(self, case, fault=None):
        """`fault` is a timer that starts with the night."""
        options = self._producer.deliver_night()
        started_at = time.perf_counter()
        if fault:
            fault.start()
        [result] = self.client.run_models(DATASET, **options)["results"]
        self.seconds[case].append(seconds := time.perf_counter() - started_at)
        if fault:
            fault.join()
        fit, self.job_id = self.client.get_fit(result["job_id"]), result["job_id"]
        row_count = fit.document["manifest"]["snapshot_row_count"]
        if fit.verify() or row_count != sum(self._producer.row_counts.values()):
            raise AssertionError(f"wrong answer in {case}")
        idle_seconds = self._workers.wait_for_idle_work()
        print(f"  {case}: {seconds:.2f} s, {idle_seconds:.1f} idle core-s", file=sys.stderr)

    def run_case(self, case, worker_index):
        (number, share), process = CASES[case], self._workers.processes[worker_index]
        self.run_night(FAULT_FREE)
        if share is None:
            process.send_signal(number)
            time.sleep(EARLY_SECONDS)
            self.run_night(case)
            self.run_night("second-night-without-it")
        else:
            delay = share * statistics.median(self.seconds[FAULT_FREE])
            self.run_night(case, threading.Timer(delay, process.send_signal, [number]))
        if number == signal.SIGSTOP:
            process.send_signal(signal.SIGCONT)
        else:
            self._workers.replace_process(worker_index)
        time.sleep(EARLY_SECONDS / 2)
        self._workers.wait_for_idle_work()
        self.run_night("after-its-return")


def main():
    options = Namespace(**json.loads(sys.argv[1]))
    with tempfile.TemporaryDirectory() as directory:
        producer = Producer(options, Path(directory))
        first_commit = producer.deliver_night()
        with start_workers(producer.data_root, 1, **options.worker) as workers:
            client = (nights := Nights(producer, workers)).client
            workers.link_dataset(producer.data_root)
            client.create_dataset(DATASET, options.worker_count, 2, require_deliveries=True)
            client.create_model("frequency", DATASET, **create_model(options.formula)["options"])
            client.run_models(DATASET, **first_commit)
            workers.wait_for_idle_work()
            nights.run_night("first-night")
            for index, case in enumerate(options.cases):
                nights.run_case(case, index % options.worker_count)
            if not (drift := client.recompute(nights.job_id)["drift"]) <= DRIFT_LIMIT:
                raise AssertionError(f"wrong answer: drift {drift}")
    json.dump(nights.seconds, sys.stdout)


if __name__ == "__main__":
    main()
