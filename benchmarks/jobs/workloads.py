"""The measurements of features.py that need several clients or a worker's own settings."""

import contextlib
import functools
import itertools
import json
import random
import re
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from argparse import Namespace
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
from jobs.cases import CASES, LARGE_DATA
from jobs.interfaces import run_with_client
from support import DATASET, describe_exchanges, describe_seconds, start_cluster

from fewround.cluster.formats import format_toml
from fewround.cluster.state import load_cluster

CONCURRENT_CASES = ("poisson", "gaussian", "binomial", "tweedie", "where")
MEMORY_CASES = ("poisson", "tweedie", "where")
DECODED_ROW_BYTES = 32  # 11 factor codes, 5 float32 columns and a count


class Fits:
    """Times fits of `CASES` to one dataset, and keeps their results for `check_results`."""

    def __init__(self, arguments, **overrides):
        self.data_root = LARGE_DATA.write_files(Namespace(**vars(arguments) | overrides))
        self.generator = random.Random(arguments.seed)
        self.documents = defaultdict(list)  # by case

    def time_fit(self, cluster, name, **options):
        options |= CASES[name].create_options(self.generator)
        document, seconds = run_with_client(cluster, "fit", options, None)
        self.documents[name].append(document)
        return seconds

    def check_results(self):
        for name, documents in self.documents.items():
            CASES[name].check_results(CASES[name], documents, None, self.data_root)


def measure_concurrency(arguments):
    """Run five models serially, at once, and with the first at high priority among the rest."""
    fits, seconds, (first, *others) = Fits(arguments), defaultdict(list), CONCURRENT_CASES

    def repeat_fit(name, is_finished):
        while not is_finished.is_set():
            time_fit(name)

    with start_cluster(fits.data_root) as cluster, ThreadPoolExecutor(1 + len(others)) as executor:
        time_fit = functools.partial(fits.time_fit, cluster)
        list(map(time_fit, CONCURRENT_CASES))  # loads the columns
        for _ in range(2 * arguments.repeats):
            for label, map_function in (("serial", map), ("concurrent", executor.map)):
                started_at = time.perf_counter()
                list(map_function(time_fit, CONCURRENT_CASES))
                seconds[label].append(time.perf_counter() - started_at)
            seconds["alone"].append(time_fit(first))
            is_finished = threading.Event()
            futures = [executor.submit(repeat_fit, name, is_finished) for name in others]
            try:  # the high-priority job arrives in any phase of the others
                time.sleep(fits.generator.uniform(0.2, 1) * seconds["serial"][-1])
                seconds["high priority"].append(time_fit(first, priority=100))
            finally:
                is_finished.set()
            for future in futures:
                future.result()
    fits.check_results()
    for label, values in seconds.items():
        print(f"concurrency, {label}: {describe_seconds(values)}")


def measure_streaming(arguments):
    """Fit five and ten times the cache on one worker, which has all the cores."""
    largest_row_count = arguments.rows or LARGE_DATA.row_count
    cache_bytes = largest_row_count * DECODED_ROW_BYTES // 10
    for row_count in (largest_row_count // 2, largest_row_count):
        fits = Fits(arguments, rows=row_count, workers=1)
        with start_limited_worker(fits.data_root, cache_bytes=cache_bytes) as (cluster, _):
            first, *later = [
                fits.time_fit(cluster, "poisson") for _ in range(1 + arguments.repeats)
            ]
        fits.check_results()
        print(
            f"streaming {row_count:,} rows, cache {cache_bytes / 2**20:.0f} MiB: "
            f"cold {first:.3f} s, then {describe_seconds(later)}, "
            f"{statistics.median(later) / row_count * 1e9:.0f} ns per row"
            f"\n  {describe_exchanges(fits.documents['poisson'][-1])}"
        )


def measure_memory(arguments):
    """Measure one worker's peak beside a full cache, while three models are fitted at once."""
    fits, row_count = Fits(arguments, workers=1), arguments.rows or LARGE_DATA.row_count
    for thread_count, share in itertools.product((8, 64), (0.1, 1)):
        cache_bytes = int(row_count * (DECODED_ROW_BYTES + 8) * share)
        settings = {"cache_bytes": cache_bytes, "thread_count": thread_count}
        with (
            start_limited_worker(fits.data_root, **settings) as (cluster, pid),
            ThreadPoolExecutor(len(MEMORY_CASES)) as executor,
        ):
            seconds = max(executor.map(functools.partial(fits.time_fit, cluster), MEMORY_CASES))
            peak_bytes = measure_peak_bytes(pid)
        print(
            f"memory, {thread_count} threads: {(peak_bytes - cache_bytes) / 2**20:,.0f} MiB beside "
            f"a cache of {cache_bytes / 2**20:,.0f} MiB, {seconds:.2f} s"
        )
    fits.check_results()


@contextlib.contextmanager
def start_limited_worker(data_root, **options):
    """Yield a cluster whose only worker with data has these settings, and that worker's pid."""
    with tempfile.TemporaryDirectory(dir=data_root.parent) as directory:
        Path(directory, "data", "idle").mkdir(parents=True)
        with start_cluster(Path(directory, "data")) as cluster:
            layout = load_cluster(cluster.config.parent).layout
            settings = {
                "name": "limited",
                "coordinators": layout.coordinator_urls,
                "token": layout.worker_token,
                "data_directory": str(next(data_root.glob(f"*/{DATASET}")).parent),
                "state_directory": "state",
                **options,
            }
            path = Path(directory, "worker.toml")
            path.write_bytes(format_toml(settings))
            command = [sys.executable, "-m", "fewround", "worker", "--config", path]
            with subprocess.Popen(
                command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            ) as worker:
                try:
                    while '"limited"' not in json.dumps(cluster.run_command("status")[0]):
                        if worker.poll() is not None:
                            raise RuntimeError(f"the worker exited with {worker.returncode}")
                    cluster.commit_dataset(1)
                    yield cluster, worker.pid
                finally:
                    worker.terminate()


def measure_peak_bytes(pid):
    """Return the sum of the peaks of a worker and its children, with shared pages counted once."""
    worker, byte_count = psutil.Process(pid), 0
    for process in (worker, *worker.children()):
        status, memory = Path(f"/proc/{process.pid}/status").read_text(), process.memory_full_info()
        byte_count += 1024 * int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) - memory.rss + memory.pss
    return byte_count


WORKLOADS = {
    "concurrency": measure_concurrency,
    "streaming": measure_streaming,
    "memory": measure_memory,
}
