"""Times each feature through the CLI, the Python client and HTTP, and checks every answer.

Times are seconds, as median (worst). Each timed fit has its terms in a new order.
"""

import contextlib
import json
import math
import random
import re
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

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

from fewround.client.client import create_evaluation, create_recomputation
from fewround.cluster.formats import format_toml
from fewround.cluster.state import load_cluster
from fewround.synthetic.pooled import fit_pooled, read_pooled_rows

CONCURRENT_CASES = ("poisson", "gaussian", "binomial", "tweedie", "where")
DECODED_ROW_BYTES = 32  # 11 factor codes, 5 float32 columns and a count


class FeatureBenchmark:
    """The features at one input size."""

    def __init__(self, arguments, directory, row_count):
        self.repeat_count = arguments.repeats
        self.row_count = row_count
        self.generator = random.Random(arguments.seed)
        self.prepare_data = lambda case, worker_count=arguments.workers, row_count=row_count: (
            case.prepare_data(directory, row_count, worker_count, arguments.seed)
        )

    def run_fit(self, cluster, case, interface=fit_with_client, **options):
        return interface(cluster, shuffle_terms(case.formula, self.generator), case.model | options)

    def measure_fits(self, name):
        case = CASES[name]
        data_root = self.prepare_data(case)
        with start_cluster(data_root) as cluster:
            cold, cold_seconds = self.run_fit(cluster, case, FIT_INTERFACES["CLI"])
            runs = {interface: [] for interface in FIT_INTERFACES}
            for _ in range(self.repeat_count):
                for interface, function in FIT_INTERFACES.items():
                    runs[interface].append(self.run_fit(cluster, case, function))
        documents = [cold, *(document for results in runs.values() for document, _ in results)]
        drift = check_case(case, data_root, documents)
        manifest = documents[-1]["manifest"]
        workers = {worker for block in manifest["blocks"] for worker in block["workers"]}
        print(
            f"{name}: commit {cluster.commit_seconds:.3f}, cold {cold_seconds:.3f}, "
            f"{describe_runs(runs)}; {len(manifest['rounds'])} rounds, "
            f"{manifest['diagnostics']['network_bytes'] / len(workers) / 1000:,.0f} KB per worker, "
            f"drift {drift:.0e}\n    cold:   {describe_exchanges(cold)}"
            f"\n    loaded: {describe_exchanges(documents[-1])}"
        )

    def measure_review(self):
        case = CASES["poisson"]
        data_root = self.prepare_data(case)
        claim_count = pc.sum(read_pooled_rows(data_root, DATASET)["claim_count"]).as_py()
        with start_cluster(data_root) as cluster:
            fit, _ = self.run_fit(cluster, case)
            evaluation = create_evaluation(fit, None, (), None, None)
            runs = self.repeat_job(cluster, evaluation, "evaluate", fit["job_id"])
            for document, _ in (run for results in runs.values() for run in results):
                is_right = math.isclose(document["deviance"], fit["deviance"], rel_tol=1e-5)
                if not is_right or document["actual"] != claim_count:
                    raise AssertionError(f"evaluation {document['job_id']} differs from its fit")
            print(f"evaluate: {describe_runs(runs)}\n    {describe_exchanges(document)}")
            words = ("verify", fit["job_id"], "--recompute")  # exits with 1 for a wrong fit
            runs = self.repeat_job(cluster, create_recomputation(fit), *words)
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
        data_root = self.prepare_data(cases[0])
        seconds = {"serial": [], "concurrent": [], "alone": [], "at high priority": []}
        with start_cluster(data_root) as cluster, ThreadPoolExecutor(len(cases)) as executor:
            batches = [[self.run_fit(cluster, case) for case in cases]]  # loads the columns
            for _ in range(self.repeat_count):
                for name, map_function in (("serial", map), ("concurrent", executor.map)):
                    started_at = time.perf_counter()
                    batches.append(list(map_function(self.run_fit, [cluster] * len(cases), cases)))
                    seconds[name].append(time.perf_counter() - started_at)
                seconds["alone"].append(batches[-2][0][1])
                others = [executor.submit(self.run_fit, cluster, case) for case in cases[1:]]
                time.sleep(seconds["alone"][-1])  # the others are now in their passes
                urgent = self.run_fit(cluster, cases[0], priority=100)
                seconds["at high priority"].append(urgent[1])
                batches.append([urgent, *(future.result() for future in others)])
        for index, case in enumerate(cases):
            check_case(case, data_root, [batch[index][0] for batch in batches])
        serial, concurrent, alone, urgent = map(statistics.median, seconds.values())
        times = ", ".join(f"{name} {describe_times(values)}" for name, values in seconds.items())
        print(
            f"concurrency: {times}; throughput {serial / concurrent:.0%} of serial, "
            f"high priority {urgent / alone:.2f} times alone"
        )

    def measure_streaming(self):
        """Fit five and ten times the cache on one worker, which has all the cores."""
        case = CASES["poisson"]
        cache_bytes = self.row_count * DECODED_ROW_BYTES // 10
        for row_count in (self.row_count // 2, self.row_count):
            data_root = self.prepare_data(case, 1, row_count)
            with start_limited_worker(data_root, cache_bytes) as (cluster, pid):
                runs = [self.run_fit(cluster, case) for _ in range(1 + self.repeat_count)]
                peak = int(
                    re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]
                )
            check_case(case, data_root, [document for document, _ in runs])
            times = [seconds for _, seconds in runs[1:]]
            print(
                f"streaming {row_count:,} rows, cache {cache_bytes / 2**20:.0f} MiB: "
                f"cold {runs[0][1]:.3f}, then {describe_times(times)}, "
                f"{statistics.median(times) / row_count * 1e9:.0f} ns per row, "
                f"peak memory {peak / 1024:.0f} MiB\n    {describe_exchanges(runs[-1][0])}"
            )


@contextlib.contextmanager
def start_limited_worker(data_root, cache_bytes):
    """Yield a cluster whose only worker with data has this cache size, and that worker's pid."""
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
                "cache_bytes": cache_bytes,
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


def check_case(case, data_root, documents):
    """Return the largest drift of `documents`, which are fits of `case`."""
    table = read_pooled_rows(data_root, DATASET)
    has_claim = pc.greater(table["claim_count"], 0).cast(pa.int8())
    table = table.append_column("has_claim", has_claim)
    if case.row_filter is not None:
        table = table.filter(case.row_filter)
    pooled = fit_pooled(table, get_estimates(documents[0]), **case.pooled)
    return max(compare_fit(document, pooled, case.parameter_count) for document in documents)


def describe_times(values):
    return f"{statistics.median(values):.3f} ({max(values):.3f})"


def describe_runs(runs):
    return ", ".join(
        f"{interface} {describe_times([seconds for _, seconds in results])}"
        for interface, results in runs.items()
    )


def main():
    features = [*CASES, "review", "concurrency", "streaming"]
    parser = create_parser(__doc__, 8_000_000)
    parser.add_argument("--small-rows", type=int, default=100_000, help="0 omits the small inputs")
    parser.add_argument("--features", nargs="+", choices=features, default=features, metavar="NAME")
    parser.set_defaults(repeats=3)
    arguments = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)
    with prepare_machine(arguments) as directory:
        for row_count in filter(None, (arguments.small_rows, arguments.rows)):
            print(f"\n{row_count:,} rows on {arguments.workers} workers")
            benchmark = FeatureBenchmark(arguments, directory, row_count)
            for name in arguments.features:
                if name in CASES:
                    benchmark.measure_fits(name)
                else:
                    getattr(benchmark, f"measure_{name}")()


if __name__ == "__main__":
    main()
