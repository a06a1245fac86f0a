"""Times fits with wide replies on a real coordinator, its relays and 800 emulated workers.

Each fit prints one line of JSON. Row counts are checked, and estimates are not. `--real-rows` sets
how many entries of a reply are nonzero, so compare `worker_kilobytes` with that of more rows.
`territory` has rows of its own, so it must be the only model, and needs 10 million real rows.
"""

import argparse
import contextlib
import json
import tempfile
import threading
import time
from pathlib import Path

import psutil
from emulated_cluster import EmulatedCluster
from emulated_workers import EmulatedDataset
from nights.emulated import load_result, run_commands, wait_for_idle_coordinators
from support import DATASET
from wide.book import Book, list_dense_terms

from fewround.synthetic.portfolio import MAIN_FORMULA, TERRITORY_FORMULA

FORMULAS = {
    "60": MAIN_FORMULA,
    "500": TERRITORY_FORMULA,
    "2000": f"{MAIN_FORMULA} + C(hash(policy_id) % 1941)",
    # The cross table of two factors is dense.
    "2000-crossed": f"{MAIN_FORMULA} + C(territory) + C(hash(policy_id) % 1542)",
    "wide": f"{MAIN_FORMULA} + C(hash(policy_id) % 30000, credibility=50)",
    "territory": f"claims ~ {' + '.join(list_dense_terms())} + C(postcode, credibility=auto)"
    " + C(vehicle, credibility=auto)",
}
_FILES_PER_WORKER = 50
_MEMORY_POLL_SECONDS = 0.05


def get_cpu_seconds(processes):
    return sum(sum(process.cpu_times()[:2]) for process in processes)


@contextlib.contextmanager
def measure_memory(processes):
    """Yield a list of samples of the total resident bytes of `processes`."""
    finished, samples = threading.Event(), []

    def record_samples():
        while not finished.wait(_MEMORY_POLL_SECONDS):
            samples.append(sum(process.memory_info().rss for process in processes))

    thread = threading.Thread(target=record_samples)
    thread.start()
    try:
        yield samples
    finally:
        finished.set()
        thread.join()


def write_territory_rows(root, row_count, worker_count):
    """Write 40,000 x 10,000 levels, whose sums times `worker_count` have the claims of the book."""
    (directory := root / "worker-000" / DATASET).mkdir(parents=True)
    for index, rows in enumerate(Book(row_count, 200, 10_000).iterate_chunks()):
        rows[["claims", "exposure"]] /= worker_count
        rows.to_parquet(directory / f"{index}.parquet", index=False)
    return root


def time_fit(cluster, formula, result_path):
    leader, relays = cluster.leader, cluster.leader.children()
    emulators = [child for child in psutil.Process().children() if child.pid != leader.pid]
    groups = {"leader_cpu": [leader], "relay_cpu": relays, "emulator_cpu": emulators}
    words = "fit", DATASET, "--formula", formula, "--exposure", "exposure", "--manifest=compact"
    wait_for_idle_coordinators(cluster)
    before = {name: get_cpu_seconds(processes) for name, processes in groups.items()}
    with measure_memory([leader, *relays]) as samples:
        start_time = time.perf_counter()
        run_commands(cluster, [(*words, "--output", result_path)])
        figures = {"seconds": time.perf_counter() - start_time, "peak_gib": max(samples) / 2**30}
    figures |= {name: get_cpu_seconds(items) - before[name] for name, items in groups.items()}
    manifest = load_result(result_path, cluster.dataset.row_count)["manifest"]
    exchanges, worker_count = (
        manifest["exchanges"] + manifest["rounds"],
        cluster.dataset.worker_count,
    )
    return {name: round(value, 2) for name, value in figures.items()} | {
        "megabytes": round(manifest["diagnostics"]["network_bytes"] / 1e6),
        "exchanges": " ".join(f"{e.get('name', 'round')}:{e['seconds']:.2f}" for e in exchanges),
        "worker_kilobytes": [round(entry["bytes"] / worker_count / 1e3) for entry in exchanges],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("models", nargs="+", choices=FORMULAS, help="fitted in this order")
    parser.add_argument("--workers", type=int, default=800)
    parser.add_argument("--rows", type=float, default=4e10)
    parser.add_argument("--real-rows", type=int, default=400_000)
    parser.add_argument("--relays", type=int)
    parser.add_argument("--task-seconds", type=float, default=0.0)
    arguments = parser.parse_args()
    file_rows = int(arguments.rows) // (_FILES_PER_WORKER * arguments.workers)
    dataset = EmulatedDataset(arguments.workers, _FILES_PER_WORKER, file_rows, 0)
    data = {"rows": arguments.real_rows, "file_rows": arguments.real_rows, "territory": True}
    with contextlib.ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        if arguments.models == ["territory"]:
            counts = arguments.real_rows, arguments.workers
            data = {"data": (write_territory_rows(root / "rows", *counts), None)}
        cluster = EmulatedCluster(root, dataset, False, arguments.relays, **data)
        stack.enter_context(cluster)
        cluster.start_nodes(2, arguments.task_seconds)
        creation = "dataset", "create", DATASET, "--workers", arguments.workers, "--replicas", 2
        run_commands(cluster, [creation, ("dataset", "commit", DATASET)])
        for model in arguments.models:
            figures = time_fit(cluster, FORMULAS[model], root / "result.json")
            print(json.dumps({"model": model, **figures}), flush=True)


if __name__ == "__main__":
    main()
