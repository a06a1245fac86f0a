"""Times one worker with several cores against as many one-core workers, on the same files.

Fits go through the Python client. Streaming workers have no cache. Every fit must agree with the
first one on its files. The layouts other than `synth` are those of `writers/layouts.py`.
"""

import contextlib
import os
import random
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

import psutil
from support import (
    DATASET,
    DRIFT_LIMIT,
    create_parser,
    describe_exchanges,
    fit_with_client,
    generate_data,
    get_estimates,
    prepare_machine,
    shuffle_terms,
    start_cluster,
)
from writers.layouts import LAYOUTS

from fewround.cluster.formats import format_toml
from fewround.cluster.state import load_cluster

CASES = ("commit", "cold", "loaded", "streaming")
FIT_COUNT = 3  # loaded or streaming, on each cluster


def divide_files(files, data_root, worker_count):
    """Link `files` into one data directory for each worker."""
    directories = [data_root / f"w{index}" for index in range(worker_count)]
    for index, file in enumerate(files):
        path = directories[index % worker_count] / f"_{DATASET}" / file.name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.hardlink_to(file)
    return directories


@contextlib.contextmanager
def start_workers(files, directory, worker_count, cache_bytes):
    """Yield a cluster with a committed dataset, and its workers, which share the cores equally."""
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory(dir=directory) as root, contextlib.ExitStack() as stack:
        Path(root, "local", "idle").mkdir(parents=True)
        cluster = stack.enter_context(start_cluster(Path(root, "local")))
        topology, workers = load_cluster(cluster.config.parent).topology, []
        directories = divide_files(files, Path(root), worker_count)
        for index, data_directory in enumerate(directories):
            settings = {
                "name": data_directory.name,
                "coordinators": topology.coordinator_urls,
                "token": topology.worker_token,
                "data_directory": str(data_directory),
                "state_directory": f"state-{index}",
                "cache_bytes": cache_bytes // worker_count,
            }
            path = Path(root, f"{index}.toml")
            path.write_bytes(format_toml(settings))
            core_list = ",".join(map(str, cores[index::worker_count]))
            command = ["taskset", "-c", core_list, sys.executable, "-m", "fewround", "worker"]
            worker = psutil.Popen([*command, "--config", path], stderr=subprocess.DEVNULL)
            stack.enter_context(worker)
            workers.append(worker)
        stack.callback(lambda: [worker.kill() for worker in workers])
        while len(cluster.run_command("status")[0]["workers"]) <= worker_count:
            if any(worker.poll() is not None for worker in workers):
                raise RuntimeError("a worker has exited")
        for data_directory in directories:
            (data_directory / f"_{DATASET}").rename(data_directory / DATASET)
        cluster.commit_dataset(worker_count)
        yield cluster, workers


def measure_memory(workers):
    """Return the bytes of the workers and their children, with shared pages counted once."""
    processes = [process for worker in workers for process in (worker, *worker.children())]
    return sum(process.memory_full_info().pss for process in processes)


def check_documents(documents, row_count):
    expected = get_estimates(documents[0])
    for document in documents:
        drift = max(
            abs(row["estimate"] - expected[row["name"]]) / row["standard_error"]
            for row in document["coefficients"]
        )
        if document["row_count"] != row_count or not drift <= DRIFT_LIMIT:
            raise AssertionError(f"wrong answer: {document['row_count']} rows, drift {drift}")


def measure_layout(files, directory, formula, arguments):
    """Return the seconds of each run, by case and worker count."""
    seconds, documents, generator = defaultdict(list), [], random.Random(0)
    variants = [(["cold", *["loaded"] * FIT_COUNT], 100 * arguments.rows)]
    variants += [(["streaming"] * FIT_COUNT, 0)] * arguments.streaming
    for cases, cache_bytes in variants * arguments.repeats:
        for worker_count in arguments.worker_counts:
            with start_workers(files, directory, worker_count, cache_bytes) as (cluster, workers):
                seconds["commit", worker_count].append(cluster.commit_seconds)
                for case in cases:
                    terms = shuffle_terms(formula, generator)
                    document, duration = fit_with_client(cluster, terms)
                    seconds[case, worker_count].append(duration)
                    documents.append(document)
                    if arguments.verbose:
                        exchanges = describe_exchanges(document)
                        print(f"  {worker_count} {case} {duration:.3f} s ({exchanges})", flush=True)
                if arguments.verbose:
                    print(f"  {worker_count} memory {measure_memory(workers) / 2**20:,.0f} MiB")
    check_documents(documents, arguments.rows)
    return seconds


def describe_case(runs):
    medians = list(map(statistics.median, runs))
    times = " / ".join(f"{m:.2f} ({max(run):.2f})" for m, run in zip(medians, runs, strict=True))
    return f"{times} = {medians[0] / medians[-1]:.2f}" if len(runs) > 1 else times


def main():
    parser = create_parser(__doc__, 40_000_000)
    parser.set_defaults(repeats=3)
    parser.add_argument("--layouts", nargs="+", choices=LAYOUTS, default=LAYOUTS)
    parser.add_argument("--python", default=sys.executable, help="has DuckDB, Polars and Spark")
    parser.add_argument("--worker-counts", nargs="+", type=int, help="default: 1 and --cores")
    parser.add_argument("--no-streaming", dest="streaming", action="store_false")
    parser.add_argument("--verbose", action="store_true", help="print exchanges and memory")
    arguments = parser.parse_args()
    arguments.worker_counts = arguments.worker_counts or [1, arguments.cores]
    with prepare_machine(arguments) as directory:
        source, truth = generate_data(directory, rows=arguments.rows, workers=arguments.cores)
        print(f"{arguments.rows:,} rows, {arguments.worker_counts} workers; median (worst) seconds")
        for layout in arguments.layouts:
            output = source.with_name(f"{source.name}-{layout}")
            if not output.exists():
                script = Path(__file__).parent / "writers" / "layouts.py"
                subprocess.run([arguments.python, "-P", script, layout, source, output], check=True)
                os.sync()
            files = sorted(output.glob("*.parquet"))
            seconds = measure_layout(files, directory, truth["formula"], arguments)
            results = [
                f"{case} {describe_case([seconds[case, n] for n in arguments.worker_counts])}"
                for case in CASES
                if (case, arguments.worker_counts[0]) in seconds
            ]
            print(f"{layout}: {'; '.join(results)}", flush=True)
            if not arguments.directory:
                shutil.rmtree(output)


if __name__ == "__main__":
    main()
