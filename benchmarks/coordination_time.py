"""Times the parts of a night and of a fit in which no worker has a task.

Three real coordinators use etcd and TLS, and the workers are emulated. Each night's delivery has
one part for each worker, which adds files and removes earlier ones by their paths. Row counts are
checked, and estimates are not.
"""

import argparse
import json
import random
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from emulated_cluster import EmulatedCluster
from emulated_workers import EmulatedDataset
from nights.emulated import run_commands, wait_for_idle_coordinators
from support import DATASET, create_unseen_formula

from fewround import Client
from fewround.protocol.deliveries import Addition, Delivery
from fewround.protocol.delivery_files import encode_delivery

CASES = ("night", "run-command", "fit", "fit-command")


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

    def register_models(self):
        client = self.create_client()
        client.create_dataset(DATASET, self.dataset.worker_count, 2)
        client.commit_dataset(DATASET, idempotency_key="night-0")
        for index in range(self.model_count):
            settings = {"exposure": "exposure", "max_rate_change": None, "max_delivery_ratio": 1e6}
            client.create_model(f"model-{index}", DATASET, self.create_formula(), **settings)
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

    def time_case(self, case):
        """Return the Unix times of the request's start and end, and the leader's CPU seconds."""
        output, results = self.directory / "result.json", self.directory / "results"
        paths = self.write_delivery() if case in ("night", "run-command") else []
        start_cpu_seconds = sum(self.cluster.leader.cpu_times()[:2])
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
        end_time, cpu_seconds = time.time(), sum(self.cluster.leader.cpu_times()[:2])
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
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--repeats", type=int, default=3, help="after one that is not counted")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    initial_count = arguments.files // arguments.workers
    dataset = EmulatedDataset(arguments.workers, initial_count, 10**6, 10**6, scales_sums=True)
    with (
        tempfile.TemporaryDirectory() as name,
        TracedCluster(Path(name), dataset, uses_etcd=True) as cluster,
    ):
        cluster.start_nodes(1)
        cases = Cases(cluster, Path(name), arguments)
        cases.register_models()
        for case in arguments.cases:
            rows = []
            for _ in range(arguments.repeats + 1):
                wait_for_idle_coordinators(cluster)
                *interval, cpu_seconds = cases.time_case(case)
                time.sleep(0.3)  # the leader writes its trace periodically
                rows.append(divide_time(cluster.read_events(*interval), *interval))
                rows[-1]["leader's CPU"] = cpu_seconds
            columns = {key: [row[key] for row in rows[1:]] for key in rows[0]}
            figures = (
                f"{key} {statistics.median(values):.3f} s (worst {max(values):.3f})"
                for key, values in columns.items()
            )
            print(f"{case}: {', '.join(figures)}", flush=True)


if __name__ == "__main__":
    main()
