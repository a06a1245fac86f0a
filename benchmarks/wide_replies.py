"""Times fits with wide replies on a real coordinator, its relays and 800 emulated workers.

Each fit prints one line of JSON. Row counts are checked, and estimates are not. `--real-rows` sets
how many entries of a reply are nonzero, so compare `worker_kilobytes` with that of more rows.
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
from jobs.book import WIDE_FORMULA, Book
from nights.emulated import load_result, run_commands, wait_for_idle_coordinators
from support import DATASET

from fewround.synthetic.portfolio import MAIN_FORMULA, TERRITORY_FORMULA

FORMULAS = {
    "60": MAIN_FORMULA,
    "500": TERRITORY_FORMULA,
    "2000": f"{MAIN_FORMULA} + C(hash(policy_id) % 1941)",
    # The cross table of two factors is dense.
    "2000-crossed": f"{MAIN_FORMULA} + C(territory) + C(hash(policy_id) % 1542)",
    "wide": f"{MAIN_FORMULA} + C(hash(policy_id) % 30000, credibility=50)",
    "40000x10000": WIDE_FORMULA,  # needs --book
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
    parser.add_argument("--book", type=Path, help="keeps --real-rows of jobs/book.py for the sums")
    arguments = parser.parse_args()
    file_rows = int(arguments.rows) // (_FILES_PER_WORKER * arguments.workers)
    dataset = EmulatedDataset(arguments.workers, _FILES_PER_WORKER, file_rows, 0)
    data = {"rows": arguments.real_rows, "file_rows": arguments.real_rows, "territory": True}
    if arguments.book:
        book = Book(
            arguments.book, "monthly", arguments.real_rows, peril_count=0, has_wide_factors=True
        )
        book.write_stages("base")
        data = {"data": (book.root / "base", None)}
    with (
        tempfile.TemporaryDirectory() as name,
        EmulatedCluster(Path(name), dataset, False, arguments.relays, **data) as cluster,
    ):
        cluster.start_nodes(2)
        creation = "dataset", "create", DATASET, "--workers", arguments.workers, "--replicas", 2
        run_commands(cluster, [creation, ("dataset", "commit", DATASET)])
        for model in arguments.models:
            figures = time_fit(cluster, FORMULAS[model], Path(name, "result.json"))
            print(json.dumps({"model": model, **figures}), flush=True)


if __name__ == "__main__":
    main()
