"""Runs `dataset commit` and `refit` after each delivery of a producer in nights/deliveries.py."""

import json
import os
import signal
import time
from collections import Counter
from contextlib import suppress

import psutil
from nights.records import Night, Timing, compute_read_share
from support import DATASET, run_command, start_cluster

IDLE_SECONDS = 3.0  # workers start to prepare their sums within this time


def list_versions(data_root):
    """Return each copy's path in its dataset with its worker and time."""
    return {
        (path.relative_to(directory).as_posix(), directory, path.stat().st_mtime_ns)
        for directory in data_root.glob(f"*/{DATASET}")
        for path in directory.rglob("*.parquet")
    }


def measure_cpu_seconds(cluster):
    """Return the CPU time of the nodes and their children, by role."""
    roles = {node["pid"]: node["role"] for node in json.loads(cluster.config.read_text())["nodes"]}
    seconds = Counter()
    for process in psutil.process_iter(["ppid", "cpu_times"]):
        if role := roles.get(process.pid) or roles.get(process.info["ppid"]):
            seconds[role] += sum(process.info["cpu_times"][:4])
    return seconds


def time_command(cluster, *words):
    before = measure_cpu_seconds(cluster)
    document, seconds = cluster.run_command(*words)
    cpu_seconds = measure_cpu_seconds(cluster) - before
    return document, Timing(seconds, cpu_seconds["coordinator"], cpu_seconds["worker"])


def wait_for_idle_workers(cluster, worker_count):
    """Return the `Timing` of the workers' preparation, and a description of their stored sums."""
    start_time, initial = time.perf_counter(), measure_cpu_seconds(cluster)
    time.sleep(IDLE_SECONDS)
    before = 0.0
    while (after := measure_cpu_seconds(cluster)["worker"]) - before > 0.02 + 0.003 * worker_count:
        before = after
        time.sleep(0.3)
    seconds = measure_cpu_seconds(cluster) - initial
    timing = Timing(time.perf_counter() - start_time, seconds["coordinator"], seconds["worker"])
    byte_count = 0
    for path in cluster.config.parent.glob("**/sums/*/*"):
        with suppress(FileNotFoundError):
            byte_count += path.stat().st_size
    return timing, [f"{byte_count / 2**20:.0f} MiB of stored sums"]


def restart_cluster(cluster, data_root):
    """Restart all nodes, with their stored sums evicted from the page cache."""
    state = cluster.config.parent
    run_command("cluster", "down", "--state-dir", state)
    os.sync()  # dirty pages cannot be evicted
    for path in state.glob("**/sums/*/*"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    run_command("cluster", "up", data_root, "--state-dir", state)


def iterate_nights(arguments, directory, producer_class, incidents=(), refit_words=()):
    """`incidents` has functions that run before the last nights, one for each.

    With `arguments.etcd`, the leader is killed in each of the two nights before those.
    """
    data_root = directory / "data"
    producer = producer_class(arguments, data_root)
    producer.deliver_files(0)
    fit_words = "fit", DATASET, "--formula", producer.formula, "--exposure", "exposure"
    refit_words = [*refit_words, *(("--manifest", "compact") if arguments.compact else ())]
    previous_path, result_path = directory / "previous.json", directory / "result.json"
    incidents = dict(enumerate(incidents, arguments.nights + 1 - len(incidents)))
    first_failover = min(incidents, default=arguments.nights + 1) - 2
    failover_nights = (first_failover, first_failover + 1) if arguments.etcd else ()
    with start_cluster(data_root, 3 if arguments.etcd else 1) as cluster:
        document, timing = time_command(cluster, *fit_words, "--output", result_path)
        timings = {"first commit": Timing(cluster.commit_seconds), "cold fit": timing}
        timings["idle time"], events = wait_for_idle_workers(cluster, arguments.workers)
        read_share = compute_read_share(document)
        yield Night(0, document, producer.check_fit(document), read_share, timings, events)
        for night in range(1, arguments.nights + 1):
            if incident := incidents.get(night):
                incident(cluster, data_root)
            suffix = f", after {incident.__name__}" if incident else ""
            before = list_versions(data_root)
            row_count = producer.deliver_files(night)
            removed = sorted({path for path, *_ in before - list_versions(data_root)})
            statement = "--expect-rows", row_count, *(f"--remove={path}" for path in removed)
            if night in failover_nights:
                cluster.signal_leader(signal.SIGKILL)
                suffix = ", right after a failover"
            result_path.replace(previous_path)
            _, commit_timing = time_command(cluster, "dataset", "commit", DATASET, *statement)
            document, timing = time_command(
                cluster, "refit", previous_path, *refit_words, "--output", result_path
            )
            read_share = compute_read_share(document)
            label = "refit, full pass" if read_share >= 1 else "refit, stored sums"
            timings = {f"commit{suffix}": commit_timing, label + suffix: timing}
            events, manifest = [], document["manifest"]
            if (
                arguments.etcd
                or read_share >= 1
                or manifest.keys() & {"next_basis", "expected_jump"}
            ):
                timings["idle time"], events = wait_for_idle_workers(cluster, arguments.workers)
            if arguments.fit_interval and night % arguments.fit_interval == 0:
                cluster.run_command("verify", result_path, "--recompute")
                fit, timings["loaded fit"] = time_command(cluster, *fit_words)
                producer.check_fit(fit)
            yield Night(night, document, producer.check_fit(document), read_share, timings, events)
