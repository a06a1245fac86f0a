"""A short-lived process that forks local nodes, so that workers share its imports and kernels.

It reads a JSON list of [role, name] from standard input. The state directory is its argument.
Each line of its output is a notice for the user.
"""

import fcntl
import gc
import json
import math
import os
import resource
import sys
import traceback
from collections.abc import Callable
from functools import partial
from pathlib import Path

from fewround.cluster.etcd import create_etcd_settings, has_data
from fewround.cluster.formats import format_json, write_private_file, write_sketch_key
from fewround.cluster.state import LocalCluster, LocalNode, load_cluster
from fewround.configuration import WorkerConfiguration

PROCESS_BYTES = 16 * 2**20  # the private memory of a forked worker, beside its cache


def launch_nodes(cluster: LocalCluster, nodes: list[LocalNode]) -> None:
    is_joining = any(map(has_data, cluster.list_etcd_members()))
    for node in nodes:
        if node.role == "etcd":
            fork_node(node, partial(run_local_etcd, cluster, node, is_joining))
        elif node.role == "coordinator":
            fork_node(node, partial(run_local_coordinator, cluster, node))
    if workers := [node for node in nodes if node.role == "worker"]:
        launch_workers(cluster, workers)


def launch_workers(cluster: LocalCluster, nodes: list[LocalNode]) -> None:
    gc.disable()  # a collection would leave gaps that the workers fill, copying their pages
    from fewround.blocks.caches.column_cache import compute_default_capacity
    from fewround.resources import count_usable_cores
    from fewround.worker.precompilation import compile_kernels
    from fewround.worker.service import run_worker

    compile_kernels(partial(print, flush=True))
    gc.freeze()
    gc.enable()
    worker_count = len(cluster.topology.worker_names)
    cache_share = compute_default_capacity() // worker_count
    cores = sorted(os.sched_getaffinity(0))
    thread_count = math.ceil(count_usable_cores() / worker_count)  # before the mask is narrowed
    key_path = write_sketch_key(cluster.root)
    for node in nodes:
        configuration = WorkerConfiguration(
            name=node.name,
            coordinators=cluster.topology.coordinator_urls,
            token=cluster.topology.worker_token,
            data_directory=str(Path(cluster.topology.data_root) / node.name),
            state_directory=str(node.state_directory),
            output_directory=str(cluster.root / "output" / node.name),
            sketch_key_file=str(key_path),
            cache_bytes=max(cache_share - PROCESS_BYTES, cache_share // 4),
            thread_count=thread_count,
            zone=cluster.topology.worker_zones.get(node.name),
            allowed_locations=cluster.topology.allowed_locations,
        )
        index = cluster.topology.worker_names.index(node.name)
        os.sched_setaffinity(0, select_worker_cores(cores, worker_count, index))  # inherited
        fork_node(node, partial(run_worker, configuration))


def select_worker_cores(cores: list[int], worker_count: int, index: int) -> list[int]:
    """Return a share of `cores` for one worker, or all of them if shares would be unequal.

    Otherwise the scheduler often wakes two workers on one core, and an exchange waits for both.
    """
    share, remainder = divmod(len(cores), worker_count)
    return cores if remainder else cores[index * share : (index + 1) * share]


def fork_node(node: LocalNode, run_node: Callable[[], None]) -> None:
    """Start a detached process that holds the lock on the node's pid file until it exits."""
    for path in (node.pid_path, node.log_path):
        path.parent.mkdir(parents=True, exist_ok=True)
    node.pid_path.touch()
    with node.pid_path.open("r+b") as pid_file, node.log_path.open("ab") as log:
        if node.is_running():
            return
        fcntl.flock(pid_file, fcntl.LOCK_EX)
        pid_file.truncate(0)
        child_pid = os.fork()
        # Both write it, because the launcher may be interrupted and the child may not have run yet.
        os.pwrite(pid_file.fileno(), b"%d" % (child_pid or os.getpid()), 0)
        if child_pid:
            return
        exit_code = 1
        try:
            os.setsid()
            os.set_inheritable(pid_file.fileno(), True)
            os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
            os.dup2(log.fileno(), 1)
            os.dup2(log.fileno(), 2)
            node.state_directory.mkdir(parents=True, exist_ok=True)
            run_node()
            exit_code = 0
        except BaseException:
            traceback.print_exc()
        finally:
            sys.stdout.flush()
            os._exit(exit_code)


def run_local_etcd(cluster: LocalCluster, node: LocalNode, is_joining: bool) -> None:
    member, members = cluster.get_etcd_member(node.name), cluster.list_etcd_members()
    path = node.state_directory.parent / f"{node.name}.json"
    write_private_file(path, format_json(create_etcd_settings(member, members, is_joining)))
    os.execvp("etcd", ["etcd", "--config-file", str(path)])


def run_local_coordinator(cluster: LocalCluster, node: LocalNode) -> None:
    from fewround.coordinator.server import run_coordinator

    run_coordinator(cluster.create_coordinator_configuration(node))


def main() -> None:
    root = Path(sys.argv[1])
    cluster = load_cluster(root)
    assert cluster is not None
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))  # a socket per worker
    launch_nodes(cluster, [LocalNode(root, role, name) for role, name in json.load(sys.stdin)])
    os._exit(0)  # finalization would write to the shared pages and delay the caller


if __name__ == "__main__":
    main()
