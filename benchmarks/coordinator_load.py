"""Times a coordinator with TLS against emulated workers, which have 40 files each on two replicas.

It reports the wall time through HTTP and the CPU time of the busiest process and of all of them.
No answer is checked: `coordinator.py` does that with real workers.
"""

import contextlib
import multiprocessing
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import psutil
from emulated_workers import FILE_COUNT, FILE_ROWS, run_workers
from support import DATASET, create_parser, describe_exchanges, generate_data

from fewround import Client
from fewround.cluster.deployment import Server, create_deployment, load_deployment
from fewround.cluster.ports import reserve_ports

PROCESS_COUNT = 4
COMMAND_START_SECONDS = 0.15  # between a night's two commands, and part of neither time


@contextlib.contextmanager
def start_coordinator(directory, port, arguments):
    create_deployment(directory, [Server("coordinator", "127.0.0.1", (port,))], [])
    if arguments.relays is not None:
        with (directory / "coordinator/coordinator.toml").open("a") as file:
            print(f"\nrelay_count = {arguments.relays}", file=file)
    command = [sys.executable, "-m", "fewround", "coordinator", "--state-dir", directory / "state"]
    command += ["--config", directory / "coordinator/coordinator.toml"]
    with (directory / "log").open("w") as log:
        process = psutil.Popen(command, stderr=log, stdin=subprocess.DEVNULL)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()
        lines = (directory / "log").read_text().splitlines()
        print(*[line for line in lines if '"level": "info"' not in line][:20], sep="\n", end="")


@contextlib.contextmanager
def start_workers(directory, data_directory, night, arguments):
    deployment, count = load_deployment(directory), arguments.workers
    address = deployment.coordinator_urls[0], deployment.worker_tokens[0], directory / "ca.pem"
    with contextlib.ExitStack() as stack:
        for first in range(PROCESS_COUNT):
            state = data_directory, directory / f"state-{first}", night, arguments
            indices = range(first, count, PROCESS_COUNT)
            process = multiprocessing.Process(target=run_workers, args=(*address, indices, *state))
            process.start()
            stack.callback(process.kill)
        yield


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
def report_longest_stall(client):
    """Ask for the list of datasets throughout, which needs only the event loop and the store."""
    finished, durations = threading.Event(), []

    def send_requests():
        while not finished.wait(0.1):
            start_time = time.perf_counter()
            client.list_datasets()
            durations.append(time.perf_counter() - start_time)

    thread = threading.Thread(target=send_requests)
    thread.start()
    try:
        yield
    finally:
        finished.set()
        thread.join()
    print(f"  slowest concurrent request {max(durations, default=0):.2f} s")


def print_times(label, rows):
    columns = zip(("wall", "busiest", "all"), zip(*rows, strict=True), strict=True)
    texts = [f"{name} {statistics.median(row):.2f} (worst {max(row):.2f})" for name, row in columns]
    print(f"{label:<15}", ", ".join(texts), flush=True)


def get_job_seconds(document):
    return document["manifest"]["finished_at"] - document["manifest"]["started_at"]


def measure_cases(client, probe_client, coordinator, formula, night, arguments):
    documents = []

    def run_fit():
        model = {"formula": formula, "family": "poisson", "exposure": "exposure"}
        if arguments.cluster:
            model["cluster"] = arguments.cluster
        documents.append(client.run({"dataset": DATASET, "model": model}))

    def run_commit():
        if (outcome := client.commit_dataset(DATASET))["status"] != "committed":
            raise RuntimeError(outcome)

    client.create_dataset(DATASET, arguments.workers, 2)
    with report_longest_stall(probe_client):
        print_times("first commit", [measure_call(coordinator, run_commit)])
    with report_longest_stall(probe_client):
        print_times("first fit", [measure_call(coordinator, run_fit)])
    print(f"coordinator pid {coordinator.pid}", flush=True)
    print_times(
        "loaded fit", [measure_call(coordinator, run_fit) for _ in range(arguments.repeats)]
    )
    megabytes = documents[-1]["manifest"]["diagnostics"]["network_bytes"] / 1e6
    print(f"  {describe_exchanges(documents[-1])}; {megabytes:.0f} MB")
    commits, fits = [], []
    for _ in range(arguments.nights):
        night.value += 1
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
    parser = create_parser(__doc__, FILE_COUNT * FILE_ROWS)
    parser.set_defaults(workers=1000, repeats=8)
    parser.add_argument("--nights", type=int, default=4)
    parser.add_argument("--task-seconds", type=float, default=0.0, help="with heartbeats")
    parser.add_argument("--file-rows", type=int, default=FILE_ROWS, help="as workers report them")
    parser.add_argument("--cluster", help="a column, for clustered errors")
    parser.add_argument("--relays", type=int, help="the coordinator's relay_count")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as name:
        directory, night = Path(name, "deployment"), multiprocessing.Value("i", 0, lock=False)
        data_root, truth = generate_data(
            Path(name), rows=FILE_COUNT * FILE_ROWS, workers=1, file_rows=FILE_ROWS, claim_rate=0.5
        )
        with (
            reserve_ports(1) as ports,
            start_coordinator(directory, ports[0], arguments) as coordinator,
            start_workers(directory, data_root / "worker-000", night, arguments),
        ):
            client = Client(directory / "cluster.json", timeout=60)
            while len(client.get_status()["workers"]) < arguments.workers:
                time.sleep(0.2)
            measure_cases(
                client,
                Client(directory / "cluster.json"),
                coordinator,
                truth["formula"],
                night,
                arguments,
            )


if __name__ == "__main__":
    main()
