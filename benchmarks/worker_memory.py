"""Not a timing: the peak memory of workers with the settings of a machine with 4 GiB.

The book has policy-months with churn, an exposure in hours, lapses, claim notes and rare flags.
Each of two workers owns --rows of them, and has the other's as replicas. A worker that exceeds
--cap-gib is killed, which ends the run. Only row counts are checked.
"""

import contextlib
import functools
import random
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
from jobs.workers import start_workers
from support import DATASET, create_parser, prepare_machine

from fewround import Client, RefusalError

MONTH_COUNT, LATE_MONTH_COUNT, POLICY_COUNT = 36, 12, 100_000  # policies in each file
HOURS_PER_MONTH, LAPSE_RATE, NOTE_LENGTH = 730, 0.03, 600
LOAD_SECONDS = 30
TERMS = "C(region) + age + value"
MODELS = {
    "frequency": (f"claims ~ {TERMS}", {"exposure": "exposure"}),
    "retention": (f"I(1 - lapsed) ~ {TERMS}", {"family": "binomial", "weights": "exposure"}),
    "months": (f"claims ~ C(month) + {TERMS}", {"exposure": "exposure"}),
    "months and regions": ("claims ~ C(month) + C(region)", {"exposure": "exposure"}),
    "months and ages": ("claims ~ C(month) + age", {"exposure": "exposure"}),
    "negative binomial": (
        f"claims ~ {TERMS}",
        {"family": "negative_binomial", "shape": 1.5, "exposure": "exposure"},
    ),
    "rate": (f"I(claims / exposure) ~ C(month) + {TERMS}", {"weights": "exposure"}),
}


def get_path(part, month):
    return f"month={2023 + month // 12}-{month % 12 + 1:02d}/part-{part}.parquet"


def write_series(directory, flag_count, part):
    """Write each month to `base`, and the last ones with further claims to `late` too."""
    generator = np.random.default_rng(part)
    policies = {
        "region": generator.integers(0, 12, POLICY_COUNT, np.int8),
        "age": generator.integers(18, 85, POLICY_COUNT, np.int8),
        "value": generator.integers(100, 6000, POLICY_COUNT, np.int16),
    }
    flags = {
        f"flag_{n}": pa.array(generator.random(POLICY_COUNT) < 0.01) for n in range(flag_count)
    }
    is_new = np.zeros(POLICY_COUNT, np.bool_)
    for month in range(MONTH_COUNT):
        is_lapsed = generator.random(POLICY_COUNT) < LAPSE_RATE
        hours = generator.integers(1, HOURS_PER_MONTH, POLICY_COUNT)
        exposures = np.where(is_new | is_lapsed, hours, HOURS_PER_MONTH) / HOURS_PER_MONTH / 12
        draws = generator.random(POLICY_COUNT) / exposures
        stages = {"base": 0.18} | (
            {"late": 0.183} if month >= MONTH_COUNT - LATE_MONTH_COUNT else {}
        )
        for stage, rate in stages.items():
            rows = np.flatnonzero(has_claim := draws < rate).tolist()
            notes = pa.array([f"{part} {month} {row}".ljust(NOTE_LENGTH, ".") for row in rows])
            columns = {
                "exposure": exposures,
                "lapsed": is_lapsed.astype(np.int8),
                "claims": has_claim.astype(np.int8),
                "note": notes.take(pa.array(has_claim.cumsum() - 1, mask=~has_claim)),
            }
            path = directory / stage / get_path(part, month)
            path.parent.mkdir(parents=True, exist_ok=True)
            pq.write_table(pa.table(policies | columns | flags), path, compression="zstd")
        is_new = is_lapsed
        policies["value"][is_new] = generator.integers(100, 6000, is_new.sum())


def link_stage(directory, data_root, worker_count, pattern="*/*"):
    for source in directory.glob(pattern):
        for index in range(worker_count):
            target = data_root / f"worker-{index}" / DATASET / source.relative_to(directory)
            target.parent.mkdir(parents=True, exist_ok=True)
            target.unlink(missing_ok=True)
            target.symlink_to(source)


def measure_private_bytes(process):
    """Return the memory of a worker and its children, without the pages of files."""
    byte_count = 0
    for item in (process, *process.children()):
        lines = Path(f"/proc/{item.pid}/status").read_text().splitlines()
        fields = (line.split() for line in lines if line.startswith(("RssAnon", "RssShmem")))
        byte_count += 1024 * sum(int(field[1]) for field in fields)
    return byte_count


class Monitor:
    def __init__(self, workers, cap_bytes):
        self._workers, self._cap_bytes, self._peak_bytes = workers, cap_bytes, 0
        self.is_stopped = threading.Event()
        threading.Thread(target=self._sample_memory, daemon=True).start()

    def _sample_memory(self):
        while not self.is_stopped.wait(0.02):
            for process in list(self._workers.processes):
                with contextlib.suppress(OSError, psutil.Error):
                    byte_count = measure_private_bytes(process)  # a case may begin meanwhile
                    self._peak_bytes = max(self._peak_bytes, byte_count)
                    if self._peak_bytes > self._cap_bytes:
                        process.kill()
                        self.is_stopped.set()

    def run_case(self, case, function):
        started_at, self._peak_bytes, results = time.perf_counter(), 0, []
        thread = threading.Thread(target=lambda: results.append(function()), daemon=True)
        thread.start()
        while thread.is_alive() and not self.is_stopped.is_set():
            thread.join(0.1)
        seconds = time.perf_counter() - started_at
        print(f"{case:28} {seconds:7.1f} s {self._peak_bytes / 2**30:6.2f} GiB", flush=True)
        if not results or self.is_stopped.is_set():
            sys.exit(f"The case {case!r} has failed, or has exceeded the cap.")
        return results[0]


@contextlib.contextmanager
def run_clients(config, client_count, row_count):
    """Each client fits new formulas until the context ends. The last fits are then awaited."""
    is_stopped = threading.Event()

    def fit_models(seed):
        generator, client = random.Random(seed), Client(config, on_notice=lambda _: None)
        fit_count = 0
        while not is_stopped.is_set():
            formula = f"claims ~ {TERMS} + I(age > {generator.uniform(25, 75)})"
            try:
                fit = client.fit(DATASET, formula, exposure="exposure", delay_timeout=10)
            except RefusalError as error:  # the night has overwritten files of its snapshot
                assert error.reason.code in ("unreachable_blocks", "uncommitted_changes"), error
                time.sleep(1)
            else:
                assert fit.document["row_count"] == row_count, fit.document["row_count"]
                fit_count += 1
        return fit_count

    with ThreadPoolExecutor(client_count) as executor:
        fit_counts = executor.map(fit_models, range(client_count))
        try:
            yield
        finally:
            is_stopped.set()
        print(f"{client_count} clients have completed {sum(fit_counts)} fits", flush=True)


def run_cases(workers, monitor, directory, row_count, client_count):
    client, worker_count = Client(workers.cluster.config), len(workers.processes)

    def run_fit(case, function):
        fit = monitor.run_case(case, function)
        assert fit.document["row_count"] == row_count, fit.document["row_count"]
        return fit

    def fit_model(name):
        formula, options = MODELS[name]
        return client.fit(DATASET, formula, **options)

    def deliver_late_claims(pattern):
        link_stage(directory / "late", directory / "data", worker_count, pattern)
        client.commit_dataset(DATASET, remove=[pattern], expect_rows=row_count)

    workers.link_dataset(directory / "data")
    client.create_dataset(DATASET, worker_count, worker_count, row_identity="none")
    monitor.run_case("commit", lambda: client.commit_dataset(DATASET))
    fits = {name: run_fit(name, functools.partial(fit_model, name)) for name in MODELS}
    monitor.run_case("idle work", workers.wait_for_idle_work)
    monitor.run_case("commit of late claims", lambda: deliver_late_claims("month=2025-0*/*"))
    for name in ("rate", "frequency"):
        run_fit(f"refit: {name}", functools.partial(client.refit, fits[name], max_rate_change=0.05))

    def run_busy_night():
        """After the night, the last worker is paused for two minutes."""
        with run_clients(workers.cluster.config, client_count, row_count):
            time.sleep(LOAD_SECONDS)
            deliver_late_claims("month=2025-1*/*")
            time.sleep(LOAD_SECONDS)
            workers.processes[-1].suspend()
            time.sleep(4 * LOAD_SECONDS)
            workers.processes[-1].resume()

    monitor.run_case("many clients, night, pause", run_busy_night)
    if worker_count > 1:
        workers.processes.pop().terminate()
        for name in ("frequency", "retention", "months"):
            run_fit(f"one worker: {name}", functools.partial(fit_model, name))


def main():
    parser = create_parser(__doc__, 400_000_000)
    parser.add_argument("--flags", type=int, default=0, help="each is true for 1%% of the policies")
    parser.add_argument("--clients", type=int, default=20, help="that fit models during a night")
    parser.add_argument("--cap-gib", type=float, default=3.5)
    parser.add_argument("--disk-cache-bytes", type=int, help="replicas lack segments if it is low")
    parser.set_defaults(workers=2, cores=3)
    arguments = parser.parse_args()
    part_count = round(arguments.workers * arguments.rows / MONTH_COUNT / POLICY_COUNT)
    with prepare_machine(arguments) as root:
        directory = root / f"memory-parts={part_count}-flags={arguments.flags}"
        if not (directory / "base" / get_path(part_count - 1, MONTH_COUNT - 1)).exists():
            write = functools.partial(write_series, directory, arguments.flags)
            with ProcessPoolExecutor(pa.cpu_count(), get_context("spawn")) as executor:
                list(executor.map(write, range(part_count)))
        link_stage(directory / "base", directory / "data", arguments.workers)
        caches = {"cache_bytes": 2**31, "disk_cache_bytes": arguments.disk_cache_bytes}
        settings = {name: value for name, value in caches.items() if value is not None}
        with start_workers(directory / "data", 1, **settings) as workers:
            monitor = Monitor(workers, arguments.cap_gib * 2**30)
            row_count = part_count * MONTH_COUNT * POLICY_COUNT
            run_cases(workers, monitor, directory, row_count, arguments.clients)


if __name__ == "__main__":
    main()
