"""The measurements of features.py that need several clients or a worker's own settings."""

import functools
import itertools
import random
import re
import threading
import time
from argparse import Namespace
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
from jobs.cases import CASES, LARGE_DATA
from jobs.fit_cases import DECODED_ROW_BYTES
from jobs.interfaces import run_with_client
from jobs.workers import start_workers
from support import describe_seconds, start_cluster

CONCURRENT_CASES = ("poisson", "gaussian", "binomial", "tweedie", "where")
MEMORY_CASES = ("poisson", "tweedie", "where")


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


def measure_memory(arguments):
    """Measure one worker's peak beside a full cache, while three models are fitted at once."""
    fits, row_count = Fits(arguments, workers=1), arguments.rows or LARGE_DATA.row_count
    for thread_count, share in itertools.product((8, 64), (0.1, 1)):
        cache_bytes = int(row_count * (DECODED_ROW_BYTES + 8) * share)
        settings = {"cache_bytes": cache_bytes, "thread_count": thread_count}
        with (
            start_workers(fits.data_root, **settings) as workers,
            ThreadPoolExecutor(len(MEMORY_CASES)) as executor,
        ):
            workers.commit_dataset(fits.data_root)
            time_fit = functools.partial(fits.time_fit, workers.cluster)
            seconds = max(executor.map(time_fit, MEMORY_CASES))
            peak_bytes = measure_peak_bytes(workers.processes[0].pid)
        print(
            f"memory, {thread_count} threads: {(peak_bytes - cache_bytes) / 2**20:,.0f} MiB beside "
            f"a cache of {cache_bytes / 2**20:,.0f} MiB, {seconds:.2f} s"
        )
    fits.check_results()


def measure_peak_bytes(pid):
    """Return the sum of the peaks of a worker and its children, with shared pages counted once."""
    worker, byte_count = psutil.Process(pid), 0
    for process in (worker, *worker.children()):
        status, memory = Path(f"/proc/{process.pid}/status").read_text(), process.memory_full_info()
        byte_count += 1024 * int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) - memory.rss + memory.pss
    return byte_count


WORKLOADS = {
    "concurrency": measure_concurrency,
    "memory": measure_memory,
}
