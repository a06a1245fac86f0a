"""Starting and stopping the processes of a local cluster."""

import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress

import psutil

from fewround.cluster.etcd import has_data, replace_member
from fewround.cluster.state import ClusterError, LocalCluster, LocalNode

TERMINATION_TIMEOUT_SECONDS = 10.0
REAPING_TIMEOUT_SECONDS = 1.0
# Threads do not survive a fork, and each worker starts its own share of them.
LAUNCHER_ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",
    "OMP_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    "JE_ARROW_MALLOC_CONF": "background_thread:false",
}


def start_nodes(
    cluster: LocalCluster, nodes: list[LocalNode], on_notice: Callable[[str], None] = print
) -> None:
    """Start `nodes` without waiting for them to be ready, and record their pids."""
    members = {member.name: member for member in cluster.list_etcd_members()}
    intact_members = [member for member in members.values() if has_data(member)]
    emptied = [
        node
        for node in nodes
        if intact_members and node.role == "etcd" and members[node.name] not in intact_members
    ]
    if len(emptied) > len(members) // 2:
        raise ClusterError(
            f"the etcd members {', '.join(node.name for node in emptied)} have lost their data, "
            "so the other has no quorum. To restore a backup:\n"
            f"  1. Run `cluster down`, and move all three members' {cluster.root}/etcd away.\n"
            "  2. Run `cluster up`, which starts the nodes and reports that the store is old.\n"
            f"  3. Stop the coordinators, whose pids are in {cluster.root / 'pids/coordinator'}.\n"
            f"  4. Run `store restore FILE --overwrite --config {cluster.root}/coordinator.toml`.\n"
            "  5. Run `cluster up`."
        )
    try:
        run_launcher(cluster, [node for node in nodes if node not in emptied], on_notice)
        for node in emptied:
            replace_member(members[node.name], intact_members[0])
            run_launcher(cluster, [node], on_notice)
    finally:
        cluster.save_client_configuration()


def run_launcher(
    cluster: LocalCluster, nodes: list[LocalNode], on_notice: Callable[[str], None]
) -> None:
    if not nodes:
        return
    with subprocess.Popen(
        [sys.executable, "-P", "-m", "fewround.cluster.launcher", str(cluster.root)],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        env=os.environ | LAUNCHER_ENVIRONMENT,
        umask=0o077,
        process_group=0,  # with its compilers; each node leaves the group
    ) as launcher:
        assert launcher.stdin and launcher.stdout
        try:
            with launcher.stdin:
                json.dump([(node.role, node.name) for node in nodes], launcher.stdin)
            for line in launcher.stdout:
                on_notice(line.rstrip())
        except BaseException:  # it must start no node after the caller has stopped the cluster
            os.killpg(launcher.pid, signal.SIGKILL)
            launcher.wait()
            raise
    if launcher.returncode != 0:
        raise ClusterError(f"the launcher of the nodes exited with code {launcher.returncode}")


def stop_nodes(nodes: list[LocalNode]) -> None:
    """Terminate `nodes`, paused ones included, and kill those that run beyond the timeout."""
    pids = [node.read_pid() for node in nodes if node.is_running()]
    for signal_numbers in ((signal.SIGTERM, signal.SIGCONT), (signal.SIGKILL,)):
        for node in nodes:
            for signal_number in signal_numbers:
                send_signal(node, signal_number)
        if wait_until(
            lambda: not any(map(LocalNode.is_running, nodes)), TERMINATION_TIMEOUT_SECONDS
        ):
            wait_until(lambda: not any(map(psutil.pid_exists, pids)), REAPING_TIMEOUT_SECONDS)
            return
    names = ", ".join(node.name for node in nodes if node.is_running())
    raise ClusterError(f"these nodes are still running after SIGKILL: {names}")


def send_signal(node: LocalNode, signal_number: int) -> None:
    if node.is_running() and (pid := node.read_pid()):
        with suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def is_paused(node: LocalNode) -> bool:
    with suppress(psutil.NoSuchProcess):
        return node.is_running() and psutil.Process(node.read_pid()).status() == "stopped"
    return False


def wait_until(condition: Callable[[], bool], timeout: float) -> bool:
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True
