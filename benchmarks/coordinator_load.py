"""Times a coordinator with TLS against emulated workers, which have 40 files each on two replicas.

It reports the wall time through HTTP and the CPU time of the busiest process and of all of them.
No answer is checked: `coordinator.py` does that with real workers.
"""

import contextlib
import statistics
import tempfile
import time
from pathlib import Path

from emulated_cluster import EmulatedCluster
from emulated_workers import EmulatedDataset
from support import DATASET, create_parser, describe_exchanges

from fewround import Client

FILE_COUNT = 40  # of each worker
PROCESS_COUNT = 4
COMMAND_START_SECONDS = 0.15  # between a night's two commands, and part of neither time


def measure_call(coordinator, function):
    """Return the wall time, and the CPU time of the busiest process and of all."""
    processes = [coordinator, *coordinator.children()]
    before = [sum(process.cpu_times()[:2]) for process in processes]
    start_time = time.perf_counter()
    function()
    seconds = time.perf_counter() - start_time
    used = [sum(each.cpu_times()[:2]) - old for each, old in zip(processes, before, strict=True)]
    return seconds, max(used), sum(used)


@contextlib.contextmanager
def report_longest_stall(cluster):
    with cluster.measure_stalls() as latencies:
        yield
    print(f"  slowest concurrent request {max(latencies):.2f} s")


def print_times(label, rows):
    columns = zip(("wall", "busiest", "all"), zip(*rows, strict=True), strict=True)
    texts = [f"{name} {statistics.median(row):.2f} (worst {max(row):.2f})" for name, row in columns]
    print(f"{label:<15}", ", ".join(texts), flush=True)


def get_job_seconds(document):
    return document["manifest"]["finished_at"] - document["manifest"]["started_at"]


def measure_cases(cluster, arguments):
    client, coordinator, documents = Client(cluster.config, timeout=60), cluster.leader, []

    def run_fit():
        model = {"formula": cluster.truth["formula"], "family": "poisson", "exposure": "exposure"}
        if arguments.cluster:
            model["cluster"] = arguments.cluster
        documents.append(client.run({"dataset": DATASET, "model": model}))

    def run_commit():
        if (outcome := client.commit_dataset(DATASET))["status"] != "committed":
            raise RuntimeError(outcome)

    client.create_dataset(DATASET, arguments.workers, 2)
    with report_longest_stall(cluster):
        print_times("first commit", [measure_call(coordinator, run_commit)])
    with report_longest_stall(cluster):
        print_times("first fit", [measure_call(coordinator, run_fit)])
    print(f"coordinator pid {coordinator.pid}", flush=True)
    print_times(
        "loaded fit", [measure_call(coordinator, run_fit) for _ in range(arguments.repeats)]
    )
    megabytes = documents[-1]["manifest"]["diagnostics"]["network_bytes"] / 1e6
    print(f"  {describe_exchanges(documents[-1])}; {megabytes:.0f} MB")
    commits, fits = [], []
    for _ in range(arguments.nights):
        cluster.dataset.night.value += 1
        commits.append(measure_call(coordinator, run_commit))
        time.sleep(COMMAND_START_SECONDS)
        fits.append(measure_call(coordinator, run_fit))
    if commits:
        print_times("night's commit", commits)
        print_times("night's fit", fits)
    print(f"  slowest: {describe_exchanges(max(documents[1:], key=get_job_seconds))}")
    statuses = (
        Path(f"/proc/{each.pid}/status").read_text()
        for each in (coordinator, *coordinator.children())
    )
    print("peak MiB", *(int(text.partition("VmHWM:")[2].split()[0]) >> 10 for text in statuses))


def main():
    parser = create_parser(__doc__, None)
    parser.set_defaults(workers=1000, repeats=8)
    parser.add_argument("--nights", type=int, default=4)
    parser.add_argument("--task-seconds", type=float, default=0.0, help="with heartbeats")
    parser.add_argument("--file-rows", type=int, default=500, help="as workers report them")
    parser.add_argument("--cluster", help="a column, for clustered errors")
    parser.add_argument("--relays", type=int, help="the coordinator's relay_count")
    arguments = parser.parse_args()
    rows = arguments.file_rows
    dataset = EmulatedDataset(arguments.workers, FILE_COUNT, rows, rows)
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as name,
        EmulatedCluster(Path(name), dataset, relay_count=arguments.relays) as cluster,
    ):
        cluster.start_nodes(PROCESS_COUNT, arguments.task_seconds)
        measure_cases(cluster, arguments)


if __name__ == "__main__":
    main()
