"""Times the leader in a night, in a fit and under concurrent clients.

Three real coordinators use etcd and TLS, and the workers are emulated. Each night's delivery has
one part for each worker, which adds files and removes earlier ones by their paths. Row counts are
checked, and estimates are not.

It prints the parts of a request in which no worker has a task, and the CPU time of the leader and
its relays. Times are in seconds. The parts need a trace, which adds to the leader's CPU time.
"""

import argparse
import json
import multiprocessing
import random
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from emulated_cluster import EmulatedCluster
from emulated_workers import EmulatedDataset
from jobs.book_cases import create_model
from nights.emulated import run_commands, wait_for_idle_coordinators
from support import DATASET, create_unseen_formula

from fewround import Client, ClientError
from fewround.protocol.deliveries import Addition, Delivery
from fewround.protocol.delivery_files import encode_delivery

CASES = ("night", "run-command", "fit", "fit-command", "clients")
_MAXIMUM_CLIENT_PROCESS_COUNT = 20


class TracedCluster(EmulatedCluster):
    trace_module = "machines.traced_node"

    def start_coordinator(self, name):
        launcher = "env", f"PYTHONPATH={':'.join(sys.path)}", sys.executable, "-m"
        words = "coordinator", "--state-dir", "state", "--config", "coordinator.toml"
        self.coordinators[name] = self._start_process(
            name, *launcher, self.trace_module, "trace.jsonl", *words
        )

    def read_events(self, start_time, end_time):
        """Return the time, the kind and the key of the leader's messages in that interval."""
        lines = (self.directory / self.leader_name / "trace.jsonl").read_text().split("\n")[:-1]
        events = (event for event in map(json.loads, lines) if event[1] in ("sent", "reply"))
        return [event[:3] for event in events if start_time <= event[0] <= end_time]


def get_cpu_seconds(processes):
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def run_client(config, truth, row_count, deadline):
    """Return the seconds of each of one client's fits, or None for one that has failed."""
    generator, latencies = random.Random(), []
    while (start_time := time.time()) < deadline:
        client = Client(config, on_notice=lambda _: None)
        try:
            fit = client.fit(DATASET, create_unseen_formula(truth, generator), exposure="exposure")
        except ClientError as error:
            print(error, file=sys.stderr)
            latencies.append(None)
            continue
        latencies.append(time.time() - start_time)
        if fit.document["manifest"]["snapshot_row_count"] != row_count:
            raise AssertionError(f"expected {row_count} rows in job {fit.job_id}")
    return latencies


def run_client_threads(thread_count, *arguments):
    with ThreadPoolExecutor(thread_count) as executor:
        futures = [executor.submit(run_client, *arguments) for _ in range(thread_count)]
        return [seconds for future in futures for seconds in future.result()]


class Cases:
    def __init__(self, cluster, directory, arguments):
        self.cluster, self.dataset, self.directory = cluster, cluster.dataset, directory
        self.added_count = max(arguments.changed_files // arguments.workers, 1)  # by each worker
        self.night_index = self.removed_count = 0
        self.model_count, self.generator = arguments.models, random.Random(0)

    @property
    def row_count(self):
        dataset = self.dataset
        removed = self.removed_count * dataset.worker_count * dataset.initial_file_rows
        return dataset.row_count - removed

    def create_client(self):
        return Client(self.cluster.config, on_notice=lambda _: None)

    def create_formula(self):
        return create_unseen_formula(self.cluster.truth, self.generator)

    def register_models(self, families=("poisson",)):
        client = self.create_client()
        client.create_dataset(DATASET, self.dataset.worker_count, 2)
        client.commit_dataset(DATASET, idempotency_key="night-0")
        client.alter_dataset(DATASET, require_deliveries=True)
        for index in range(self.model_count):
            model = create_model(self.create_formula(), families[index % len(families)])
            limits = {"max_rate_change": None, "max_delivery_ratio": 1e6}
            client.create_model(f"model-{index}", DATASET, **model["options"], **limits)
        client.run_models(DATASET, snapshot="latest")

    def write_delivery(self):
        """Return the paths of the parts. All but one of a worker's new files replace others."""
        dataset, paths = self.dataset, []
        first = dataset.initial_count + dataset.night.value
        removed = range(self.removed_count, self.removed_count + self.added_count - 1)
        self.night_index, self.removed_count = self.night_index + 1, removed.stop
        dataset.night.value += self.added_count
        for owner in range(dataset.worker_count):
            files = (dataset.create_file(owner, first + x) for x in range(self.added_count))
            delivery = Delivery(
                dataset=DATASET,
                name=f"night-{self.night_index}",
                previous=f"night-{self.night_index - 1}",
                additions=tuple(Addition(file.block_id, file.path) for file in files),
                remove_globs=tuple(dataset.create_file(owner, x).path for x in removed),
                part_index=owner,
                part_count=dataset.worker_count,
            )
            paths.append(self.directory / f"part-{owner}.jsonl")
            paths[-1].write_bytes(b"".join(encode_delivery(delivery)))
        return paths

    def read_cpu_seconds(self):
        leader = self.cluster.leader
        return np.array([get_cpu_seconds([leader]), get_cpu_seconds(leader.children())])

    def time_clients(self, client_count, seconds):
        """Return the figures of clients that each fit one new formula after another."""
        process_count = min(client_count, _MAXIMUM_CLIENT_PROCESS_COUNT)
        with multiprocessing.Pool(process_count) as pool:
            before, start_time = self.read_cpu_seconds(), time.time()
            options = self.cluster.config, self.cluster.truth, self.row_count, start_time + seconds
            counts = (len(range(x, client_count, process_count)) for x in range(process_count))
            groups = pool.starmap(run_client_threads, [(count, *options) for count in counts])
        outcomes = [outcome for group in groups for outcome in group]
        latencies = [outcome for outcome in outcomes if outcome is not None]
        leader_seconds, relay_seconds = (self.read_cpu_seconds() - before) / len(latencies)
        return {
            "fits per second": len(latencies) / (time.time() - start_time),
            "failed fits": len(outcomes) - len(latencies),
            "slowest fit": max(latencies),
            "leader's CPU per fit": leader_seconds,
            "relays' CPU per fit": relay_seconds,
        }

    def time_case(self, case):
        """Return the Unix times of the request's start and end, and `read_cpu_seconds` for it."""
        output, results = self.directory / "result.json", self.directory / "results"
        paths = self.write_delivery() if case in ("night", "run-command") else []
        start_cpu_seconds = self.read_cpu_seconds()
        formula, start_time = self.create_formula(), time.time()
        if case == "night":
            self.create_client().run_models(DATASET, delivery=paths)
        elif case == "run-command":
            options = (f"--delivery={path}" for path in paths)
            run_commands(self.cluster, [("run", DATASET, *options, "--output-dir", results)])
        elif case == "fit":
            fit = self.create_client().fit(DATASET, formula, exposure="exposure")
        else:
            words = (
                "fit",
                DATASET,
                "--formula",
                formula,
                "--exposure",
                "exposure",
                "--output",
                output,
            )
            run_commands(self.cluster, [words])
        end_time, cpu_seconds = time.time(), self.read_cpu_seconds()
        if paths:
            names = (f"model-{index}" for index in range(self.model_count))
            documents = [x.document for x in map(self.create_client().get_model_fit, names)]
        else:
            documents = [fit.document if case == "fit" else json.loads(output.read_bytes())]
        if {item["manifest"]["snapshot_row_count"] for item in documents} != {self.row_count}:
            raise AssertionError(f"expected {self.row_count} rows in each result")
        return start_time, end_time, cpu_seconds - start_cpu_seconds


def divide_time(events, start_time, end_time):
    """Return the seconds before the first message, without an open one, and after the last."""
    open_keys, between, previous = defaultdict(int), 0.0, events[0][0]
    for event_time, kind, key in events:
        between += 0 if any(open_keys.values()) else event_time - previous
        exchange = key.rpartition("/")[0]
        open_keys[exchange] = max(open_keys[exchange] + (1 if kind == "sent" else -1), 0)
        previous = event_time
    before, after = events[0][0] - start_time, end_time - previous
    return {"total": end_time - start_time, "before": before, "between": between, "after": after}


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=100)
    parser.add_argument("--files", type=int, default=40_000)
    parser.add_argument("--changed-files", type=int, default=800, help="added in each night")
    parser.add_argument("--models", type=int, default=1)
    parser.add_argument("--families", nargs="+", default=["poisson"], help="of the models, in turn")
    parser.add_argument("--clients", type=int, default=20)
    parser.add_argument("--client-seconds", type=float, default=15, help="in which fits start")
    parser.add_argument("--task-seconds", type=float, default=0.0, help="of each reply")
    parser.add_argument("--emulators", type=int, default=1, help="processes")
    parser.add_argument("--no-trace", action="store_true", help="omits the parts")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--repeats", type=int, default=3, help="after one that is not counted")
    return parser.parse_args()


def measure_case(cases, case, arguments):
    if case == "clients":
        return cases.time_clients(arguments.clients, arguments.client_seconds)
    start_time, end_time, (leader_seconds, relay_seconds) = cases.time_case(case)
    figures = {"total": end_time - start_time}
    if not arguments.no_trace:
        time.sleep(0.3)  # the leader writes its trace periodically
        figures = divide_time(cases.cluster.read_events(start_time, end_time), start_time, end_time)
    return figures | {"leader's CPU": leader_seconds, "relays' CPU": relay_seconds}


def main():
    arguments = parse_arguments()
    initial_count = arguments.files // arguments.workers
    dataset = EmulatedDataset(arguments.workers, initial_count, 10**6, 10**6, scales_sums=True)
    cluster_type = EmulatedCluster if arguments.no_trace else TracedCluster
    with (
        tempfile.TemporaryDirectory() as name,
        cluster_type(Path(name), dataset, uses_etcd=True) as cluster,
    ):
        cluster.start_nodes(arguments.emulators, arguments.task_seconds)
        cases = Cases(cluster, Path(name), arguments)
        cases.register_models(arguments.families)
        for case in arguments.cases:
            rows = []
            for _ in range(arguments.repeats + 1):
                wait_for_idle_coordinators(cluster)
                rows.append(measure_case(cases, case, arguments))
            columns = {key: [row[key] for row in rows[1:]] for key in rows[0]}
            figures = (
                f"{key} {statistics.median(values):.3f} ({min(values):.3f} to {max(values):.3f})"
                for key, values in columns.items()
            )
            print(f"{case}: {', '.join(figures)}", flush=True)


if __name__ == "__main__":
    main()
