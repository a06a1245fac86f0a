"""Times each feature through the CLI, the Python client and HTTP, and checks every answer.

Times are seconds, as median (worst). Each timed fit has its terms in a new order.
"""

import contextlib
import itertools
import json
import math
import random
import re
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pyarrow as pa
import pyarrow.compute as pc
from feature_cases import CASES
from feature_interfaces import FIT_INTERFACES, fit_with_client, run_with_client, run_with_http
from support import (
    DATASET,
    DRIFT_LIMIT,
    compare_fit,
    create_parser,
    describe_exchanges,
    get_estimates,
    prepare_machine,
    shuffle_terms,
    start_cluster,
)

from fewround import Fit
from fewround.client.client import create_evaluation, create_recomputation
from fewround.cluster.formats import format_toml
from fewround.cluster.state import load_cluster
from fewround.synthetic.pooled import fit_pooled, read_pooled_rows

CONCURRENT_CASES = ("poisson", "gaussian", "binomial", "tweedie", "where")
MEMORY_CASES = ("poisson", "tweedie", "where")
SMALL_FEATURES = ("poisson", "tweedie", "500_parameters", "4000_files", "review")
LARGE_FEATURES = ("concurrency", "streaming", "memory")
COLD_CASES = ("poisson", "4000_files", "small_row_groups", "no_dictionaries", "gzip")
DECODED_ROW_BYTES = 32  # 11 factor codes, 5 float32 columns and a count


class FeatureBenchmark:
    """The features at one input size."""

    def __init__(self, arguments, directory, row_count, cluster_count):
        self.repeat_count = arguments.repeats
        self.cluster_count = cluster_count  # for each of COLD_CASES
        self.large_row_count = arguments.large_rows
        self.targets = []
        self.round_seconds = {}  # by case
        self.row_count = row_count
        self.generator = random.Random(arguments.seed)
        self.prepare_data = lambda case, worker_count=arguments.workers, row_count=row_count: (
            case.prepare_data(directory, row_count, worker_count, arguments.seed)
        )

    def run_fit(self, cluster, case, interface=fit_with_client, **options):
        return interface(cluster, shuffle_terms(case.formula, self.generator), case.model | options)

    def record_target(self, name, values, unit=""):
        """Lower values are better, except for percentages."""
        worst = min(values) if unit == "%" else max(values)
        self.targets.append(f"{name}: {statistics.median(values):,.2f} ({worst:,.2f}) {unit}")

    def measure_fits(self, name):
        case = CASES[name]
        data_root = self.prepare_data(case)
        commits, runs = [], {"cold": [], **{interface: [] for interface in FIT_INTERFACES}}
        cluster_count = self.cluster_count if name in COLD_CASES else 1
        for _ in range(cluster_count):
            with start_cluster(data_root) as cluster:
                commits.append(cluster.commit_seconds)
                runs["cold"].append(self.run_fit(cluster, case, FIT_INTERFACES["CLI"]))
                for interface in [*FIT_INTERFACES] * math.ceil(self.repeat_count / cluster_count):
                    runs[interface].append(self.run_fit(cluster, case, FIT_INTERFACES[interface]))
        documents = [document for results in runs.values() for document, _ in results]
        drift = check_case(case, data_root, documents)
        kilobytes = list(map(compute_worker_kilobytes, documents))
        print(
            f"{name}: commit {describe_times(commits)}, {describe_runs(runs)}; "
            f"{len(documents[-1]['manifest']['rounds'])} rounds, {max(kilobytes):,.0f} KB per "
            f"worker, drift {drift:.0e}\n    cold:   {describe_exchanges(documents[0])}"
            f"\n    loaded: {describe_exchanges(documents[-1])}"
        )
        if name in COLD_CASES:
            self.record_target(f"cold fit, {name}", [seconds for _, seconds in runs["cold"]], "s")
        self.round_seconds[name] = list(map(compute_round_seconds, documents))
        if name == "poisson":
            self.record_target("network per worker and fit, at most 200 KB", kilobytes, "KB")
        if name == "500_parameters" and "poisson" in self.round_seconds:
            reference = statistics.median(self.round_seconds["poisson"])
            ratios = [seconds / reference for seconds in self.round_seconds[name]]
            self.record_target("a round with 500 parameters, at most 3 times 60", ratios, "times")

    def measure_review(self):
        case = CASES["poisson"]
        data_root = self.prepare_data(case)
        claim_count = pc.sum(read_pooled_rows(data_root, DATASET)["claim_count"]).as_py()
        with start_cluster(data_root) as cluster:
            fit, _ = self.run_fit(cluster, case)
            evaluation = create_evaluation(Fit(fit).result, None, (), None, None)
            runs = self.repeat_job(cluster, evaluation, "evaluate", fit["job_id"])
            for document, _ in (run for results in runs.values() for run in results):
                is_right = math.isclose(document["deviance"], fit["deviance"], rel_tol=1e-5)
                if not is_right or document["actual"] != claim_count:
                    raise AssertionError(f"evaluation {document['job_id']} differs from its fit")
            print(f"evaluate: {describe_runs(runs)}\n    {describe_exchanges(document)}")
            words = ("verify", fit["job_id"], "--recompute")  # exits with 1 for a wrong fit
            runs = self.repeat_job(cluster, create_recomputation(Fit(fit).result), *words)
            for document, _ in runs["Python"] + runs["HTTP"]:
                if not document["drift"] <= DRIFT_LIMIT:
                    raise AssertionError(f"the recomputed drift is {document['drift']}")
            print(f"verify --recompute: {describe_runs(runs)}")
        check_case(case, data_root, [fit])

    def repeat_job(self, cluster, submission, *words):
        runs = {"CLI": [], "Python": [], "HTTP": []}
        for _ in range(self.repeat_count):
            runs["CLI"].append(cluster.run_command(*words))
            runs["Python"].append(run_with_client(cluster, submission))
            runs["HTTP"].append(run_with_http(cluster, submission))
        return runs

    def measure_concurrency(self):
        """Run five models serially, at once, and with the first at high priority among the rest."""
        cases = [CASES[name] for name in CONCURRENT_CASES]
        data_root = self.prepare_data(cases[0], row_count=self.large_row_count)
        documents = [[] for _ in cases]
        seconds = {"serial": [], "concurrent": [], "alone": [], "at high priority": []}

        def time_fit(index, **options):
            document, fit_seconds = self.run_fit(cluster, cases[index], **options)
            documents[index].append(document)
            return fit_seconds

        def repeat_fit(index, is_finished):
            while not is_finished.is_set():
                time_fit(index)

        with start_cluster(data_root) as cluster, ThreadPoolExecutor(len(cases)) as executor:
            list(map(time_fit, range(len(cases))))  # loads the columns
            for _ in range(2 * self.repeat_count):
                for name, map_function in (("serial", map), ("concurrent", executor.map)):
                    started_at = time.perf_counter()
                    list(map_function(time_fit, range(len(cases))))
                    seconds[name].append(time.perf_counter() - started_at)
                seconds["alone"].append(time_fit(0))
                is_finished = threading.Event()
                others = [executor.submit(repeat_fit, n, is_finished) for n in range(1, len(cases))]
                try:  # the urgent job arrives in any phase of the others
                    time.sleep(self.generator.uniform(0.2, 1) * seconds["serial"][-1])
                    seconds["at high priority"].append(time_fit(0, priority=100))
                finally:
                    is_finished.set()
                for future in others:
                    future.result()
        for case, case_documents in zip(cases, documents, strict=True):
            check_case(case, data_root, case_documents)
        times = ", ".join(f"{name} {describe_times(values)}" for name, values in seconds.items())
        print(f"concurrency, {self.large_row_count:,} rows: {times}")
        serial, _, alone, _ = map(statistics.median, seconds.values())
        shares = [100 * serial / value for value in seconds["concurrent"]]
        self.record_target("five clients, at least 90% of the serial throughput", shares, "%")
        ratios = [value / alone for value in seconds["at high priority"]]
        self.record_target("high priority, at most 1.3 times its time alone", ratios, "times")

    def measure_streaming(self):
        """Fit five and ten times the cache on one worker, which has all the cores."""
        case = CASES["poisson"]
        cache_bytes = self.large_row_count * DECODED_ROW_BYTES // 10
        row_seconds = []
        for row_count in (self.large_row_count // 2, self.large_row_count):
            data_root = self.prepare_data(case, 1, row_count)
            with start_limited_worker(data_root, cache_bytes=cache_bytes) as (cluster, _):
                runs = [self.run_fit(cluster, case) for _ in range(1 + self.repeat_count)]
            check_case(case, data_root, [document for document, _ in runs])
            times = [seconds for _, seconds in runs[1:]]
            row_seconds.append([seconds / row_count for seconds in times])
            print(
                f"streaming {row_count:,} rows, cache {cache_bytes / 2**20:.0f} MiB: "
                f"cold {runs[0][1]:.3f}, then {describe_times(times)}, "
                f"{statistics.median(row_seconds[-1]) * 1e9:.0f} ns per row"
                f"\n    {describe_exchanges(runs[-1][0])}"
            )
        # The cached share halves, so linear time gives at most 0.9 / 0.8 times the time per row.
        ratios = [value / statistics.median(row_seconds[0]) for value in row_seconds[1]]
        self.record_target("time per row at ten times the cache against five", ratios, "times")

    def measure_memory(self):
        """Measure one worker's peak beside a full cache, while three models are fitted at once."""
        cases = [CASES[name] for name in MEMORY_CASES]
        data_root = self.prepare_data(cases[0], 1, self.large_row_count)
        batches, peaks = [], []
        for thread_count, share in itertools.product((8, 64), (0.1, 1)):
            cache_bytes = int(self.large_row_count * (DECODED_ROW_BYTES + 8) * share)
            settings = {"cache_bytes": cache_bytes, "thread_count": thread_count}
            with (
                start_limited_worker(data_root, **settings) as (cluster, pid),
                ThreadPoolExecutor(len(cases)) as executor,
            ):
                batches.append(list(executor.map(self.run_fit, [cluster] * len(cases), cases)))
                peak_bytes = measure_peak_bytes(pid)
            peaks.append((peak_bytes - cache_bytes) / 2**20)
            print(
                f"memory, {thread_count} threads: {peaks[-1]:,.0f} MiB beside a cache of "
                f"{cache_bytes / 2**20:,.0f} MiB, {max(run[1] for run in batches[-1]):.2f} s"
            )
        for index, case in enumerate(cases):
            check_case(case, data_root, [batch[index][0] for batch in batches])
        self.record_target("worker memory beside the cache, at most 1,024 MiB", peaks, "MiB")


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


def check_case(case, data_root, documents):
    """Return the largest drift of `documents`, which are fits of `case`."""
    table = read_pooled_rows(data_root, DATASET)
    has_claim = pc.greater(table["claim_count"], 0).cast(pa.int8())
    table = table.append_column("has_claim", has_claim)
    if case.row_filter is not None:
        table = table.filter(case.row_filter)
    pooled = fit_pooled(table, get_estimates(documents[0]), **case.pooled)
    return max(compare_fit(document, pooled, case.parameter_count) for document in documents)


def compute_worker_kilobytes(document):
    manifest = document["manifest"]
    workers = {worker for block in manifest["blocks"] for worker in block["workers"]}
    return manifest["diagnostics"]["network_bytes"] / len(workers) / 1000


def compute_round_seconds(document):
    return statistics.mean(step["seconds"] for step in document["manifest"]["rounds"])


def describe_times(values):
    return f"{statistics.median(values):.3f} ({max(values):.3f})"


def describe_runs(runs):
    return ", ".join(
        f"{interface} {describe_times([seconds for _, seconds in results])}"
        for interface, results in runs.items()
    )


def main():
    features = [*CASES, "review", *LARGE_FEATURES]
    parser = create_parser(__doc__, 8_000_000)
    parser.add_argument("--small-rows", type=int, default=100_000, help="0 omits the small inputs")
    parser.add_argument(
        "--large-rows", type=int, default=20_000_000, help=f"for {', '.join(LARGE_FEATURES)}"
    )
    parser.add_argument("--features", nargs="+", choices=features, default=features, metavar="NAME")
    parser.set_defaults(repeats=3)
    arguments = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)
    small_features = [name for name in arguments.features if name in SMALL_FEATURES]
    sizes = [(arguments.small_rows, 1, small_features)] if arguments.small_rows else []
    sizes.append((arguments.rows, arguments.repeats, arguments.features))
    with prepare_machine(arguments) as directory:
        for row_count, cluster_count, names in sizes:
            print(f"\n{row_count:,} rows on {arguments.workers} workers")
            benchmark = FeatureBenchmark(arguments, directory, row_count, cluster_count)
            for name in names:
                if name in CASES:
                    benchmark.measure_fits(name)
                else:
                    getattr(benchmark, f"measure_{name}")()
    print("\nTargets, as median (worst)", *benchmark.targets, sep="\n")


if __name__ == "__main__":
    main()
