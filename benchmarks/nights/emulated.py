"""Nights of a real coordinator and command with emulated workers, for any number of files.

Each night adds one file to each worker. Row counts are checked, and estimates are not.
"""

import json
import shutil
import subprocess
import sys
import time

from emulated_cluster import EmulatedCluster
from emulated_workers import EmulatedDataset
from nights.records import Night, Timing
from support import DATASET

from fewround import Client

# A night of five years that reach 40 billion rows, whatever the number of committed files.
DELIVERED_FILE_ROWS = 27_000
_IDLE_CPU_SHARE = 0.3
_IDLE_TIMEOUT_SECONDS = 600
_STANDBY_DELAY_SECONDS = 3  # a standby follows the store once that is quiet


def wait_for_idle_coordinators(cluster):
    deadline, before = time.monotonic() + _IDLE_TIMEOUT_SECONDS, None
    idle_seconds = 0
    while time.monotonic() < deadline:
        after = [sum(process.cpu_times()[:2]) for process in cluster.coordinators.values()]
        shares = [x - y for x, y in zip(after, before or after, strict=True)]
        idle_seconds = idle_seconds + 1 if before and max(shares) < _IDLE_CPU_SHARE else 0
        if idle_seconds >= (_STANDBY_DELAY_SECONDS if len(after) > 1 else 1):
            return
        before = after
        time.sleep(1)


def run_commands(cluster, commands, exit_code=0):
    for words in commands:
        command = [sys.executable, "-m", "fewround", *map(str, words)]
        process = subprocess.run(
            [*command, "--config", cluster.config], capture_output=True, text=True, check=False
        )
        if process.returncode != exit_code:
            raise RuntimeError(f"{words}: {process.stdout[-2000:]}{process.stderr}")


def disconnect_workers(cluster, absent_count):
    """Return once the leader's background scan has counted their copies."""
    dataset, client = cluster.dataset, Client(cluster.config)
    dataset.absent_count.value = absent_count
    expected = 2 * absent_count * (dataset.initial_count + dataset.night.value)
    deadline = time.monotonic() + _IDLE_TIMEOUT_SECONDS
    while (count := client.get_status()["under_replicated_counts"][DATASET]) != expected:
        if time.monotonic() > deadline:
            raise AssertionError(f"expected {expected} under-replicated blocks: {count}")
        time.sleep(0.5)


def time_operation(cluster, run_operation, *arguments):
    """The stall includes the work that the operation leaves to the leader's idle time."""
    with cluster.measure_stalls() as latencies:
        start_cpu_seconds, start_time = sum(cluster.leader.cpu_times()[:2]), time.perf_counter()
        run_operation(cluster, *arguments)
        seconds = time.perf_counter() - start_time
        cpu_seconds = sum(cluster.leader.cpu_times()[:2]) - start_cpu_seconds
        wait_for_idle_coordinators(cluster)
    peak_bytes = cluster.get_peak_bytes()
    return Timing(seconds, cpu_seconds, stall_seconds=max(latencies), peak_bytes=peak_bytes)


def load_result(path, expected):
    document = json.loads(path.read_bytes())
    manifest = document["manifest"]
    row_counts = {manifest["snapshot_row_count"], *(x["row_count"] for x in manifest["rounds"])}
    if row_counts != {expected}:
        raise AssertionError(f"expected {expected} rows in every round: {row_counts}")
    return document


def iterate_nights(arguments, directory):
    initial_count = max(arguments.files // arguments.workers, 1)
    file_rows = arguments.rows // (initial_count * arguments.workers)
    dataset = EmulatedDataset(arguments.workers, initial_count, file_rows, DELIVERED_FILE_ROWS)
    previous_path, result_path = directory / "previous.json", directory / "result.json"
    with EmulatedCluster(directory, dataset, arguments.etcd) as cluster:
        cluster.start_nodes(max(arguments.cores // 4, 2))
        print(f"Leader: process {cluster.leader.pid}")
        commit = "dataset", "commit", DATASET
        output = "--manifest", "compact", "--output", result_path
        fit = "fit", DATASET, "--model", cluster.data_root / f"{DATASET}.toml", *output
        refit = "refit", previous_path, *output

        removed_row_count = 0

        def run_step(label, *commands):
            if result_path.exists():
                result_path.replace(previous_path)
            timing = time_operation(cluster, run_commands, commands)
            document = load_result(result_path, dataset.row_count - removed_row_count)
            return Night(dataset.night.value, document, None, None, {label: timing})

        def run_night(label, *options):
            dataset.night.value += 1
            row_count = dataset.row_count - removed_row_count
            return run_step(label, (*refit, "--commit", "--expect-rows", row_count, *options))

        def run_operation(label, *operation):
            timings = {label: time_operation(cluster, *operation)}
            return Night(dataset.night.value, None, None, None, timings)

        def run_command(label, *words, exit_code=0):
            return run_operation(label, run_commands, [words], exit_code)

        options = "--workers", arguments.workers, "--replicas", 2
        yield run_command("dataset create", "dataset", "create", DATASET, *options)
        yield run_command("first commit", *commit)
        yield run_step("first fit", fit)
        yield run_step("first refit", refit)
        for _ in range(arguments.nights):
            yield run_night("night")
        list_path, index = directory / "files.txt", initial_count + dataset.night.value
        files = (dataset.create_file(owner, index) for owner in range(arguments.workers))
        list_path.write_text("".join(f"{file.path}\n" for file in files))
        yield run_night("night with --files", "--files", list_path, "--incremental")
        yield run_command("--files without the others", *commit, "--files", list_path, exit_code=3)
        job_id = json.loads(result_path.read_bytes())["job_id"]
        yield run_command("full manifest", "show", job_id, "--output", previous_path)
        yield run_command("dataset show", "dataset", "show", DATASET)
        yield run_command("status", "status")
        absent_count = max(arguments.workers // 27, 1)
        yield run_operation("replica scan with absent workers", disconnect_workers, absent_count)
        yield run_command("dataset missing", "dataset", "missing", DATASET, "worker-0000")
        yield run_operation("replica scan after their return", disconnect_workers, 0)
        shutil.copy(result_path, directory / "refit.json")
        for _ in range(3):
            yield run_step("loaded fit", fit)
        (directory / "refit.json").replace(result_path)
        for _ in range(len(cluster.coordinators) - 1):
            print(f"Failover: {cluster.replace_leader():.1f} s")
            yield run_night("night right after a failover")
        print(f"Restart of all coordinators: {cluster.restart_coordinators():.1f} s")
        yield run_night("night right after a restart")
        if arguments.etcd:
            print(f"Failover: {cluster.replace_leader():.1f} s")
            wait_for_idle_coordinators(cluster)
            yield run_night("night after a failover and idle time")
        # A rolling window, whose files stay on the workers.
        for label, start, stop in (("night", 0, 1), ("month", 1, min(31, initial_count))):
            removed_row_count = stop * arguments.workers * file_rows
            globs = (f"--remove=night-{index:05}/*" for index in range(start, stop))
            yield run_night(f"night that removes a {label}", *globs)
        for _ in range(2):
            yield run_night("night with tombstoned copies")
        for label, count in (("a fifth of the", initial_count // 5), ("all other", initial_count)):
            dataset.moved_count.value = count
            yield run_night(f"night that moves {label} files")
            yield run_night("night after a move")
