"""Starting the stopped nodes of a local cluster, and waiting until every node is ready."""

import time
from collections import Counter
from collections.abc import Callable

from fewround.client.client import Client
from fewround.client.endpoint import Endpoint
from fewround.client.errors import ClientError
from fewround.client.text import format_count
from fewround.cluster.etcd import is_member_healthy
from fewround.cluster.processes import is_paused, start_nodes
from fewround.cluster.state import HOST, ClusterError, LocalCluster, LocalNode
from fewround.errors import abbreviate_names

START_TIMEOUT_SECONDS = 600.0
NOTICE_SECONDS = 10.0
POLL_SECONDS = 0.05


def start_stopped_nodes(cluster: LocalCluster, on_notice: Callable[[str], None]) -> list[LocalNode]:
    """Return the nodes that were started, once every node that is not paused is ready."""
    check_paused_servers(cluster)
    cluster.save_client_configuration()
    started: list[LocalNode] = []
    pending = cluster.list_nodes()
    started_at = noticed_at = time.monotonic()
    while True:
        # Repeated, because a node that was killed just before this call may still be exiting.
        stopped = [node for node in cluster.list_nodes() if not node.is_running()]
        check_started_nodes(cluster, [node for node in stopped if node in started])
        if stopped:
            counts = Counter(node.role.replace("etcd", "etcd member") for node in stopped)
            groups = (format_count(count, role) for role, count in counts.items())
            on_notice(f"Starting nodes: {', '.join(groups)}")
            start_nodes(cluster, stopped, on_notice)
            started += stopped
        pending = list_unready_nodes(cluster, list(dict.fromkeys(pending + stopped)))
        if not pending:
            return started
        names = abbreviate_names(node.name for node in pending)
        if time.monotonic() > started_at + START_TIMEOUT_SECONDS:
            raise ClusterError(
                f"these nodes are not ready after {START_TIMEOUT_SECONDS:.0f} s: {names}. "
                f"{pending[0].describe_log()}"
            )
        if time.monotonic() > noticed_at + NOTICE_SECONDS:
            noticed_at = time.monotonic()
            on_notice(f"Waiting for {names}; see {pending[0].log_path}")
        time.sleep(POLL_SECONDS)


def check_paused_servers(cluster: LocalCluster) -> None:
    """Raise if pauses leave no coordinator, or no quorum of etcd."""
    for nodes, required_count in (
        (cluster.list_nodes("coordinator"), 1),
        (cluster.list_nodes("etcd"), 2),
    ):
        paused = [node.name for node in nodes if is_paused(node)]
        if paused and len(nodes) - len(paused) < required_count:
            raise ClusterError(
                f"the cluster cannot serve while these nodes are paused: {', '.join(paused)}. "
                "Send them SIGCONT, or run `fewround cluster down` first."
            )


def check_started_nodes(cluster: LocalCluster, exited: list[LocalNode]) -> None:
    if exited:
        remedy = (
            f"If its data is old or damaged, move {exited[0].state_directory} away and run "
            "`cluster up` again, which replaces the member.\n"
        )
        raise ClusterError(
            f"{exited[0].role} {exited[0].name} exited. {exited[0].describe_log()}\n"
            f"{remedy if exited[0].role == 'etcd' else ''}"
            f"`fewround cluster down --state-dir {cluster.root}` stops the other nodes."
        )


def list_unready_nodes(cluster: LocalCluster, nodes: list[LocalNode]) -> list[LocalNode]:
    """Return those of `nodes` that are neither ready nor paused. None is ready without a leader."""
    try:
        client = Client(cluster.configuration_path, timeout=0, on_notice=lambda _: None)
        workers = client.get_status()["workers"]
    except ClientError as error:
        if error.code != "unreachable":
            raise
        return nodes
    ready = {worker["name"] for worker in workers if worker["state"] == "ready"}
    return [
        node
        for node in nodes
        if not (node.name in ready if node.role == "worker" else is_healthy(cluster, node))
        and not is_paused(node)
    ]


def is_healthy(cluster: LocalCluster, server: LocalNode) -> bool:
    def raise_timeout() -> None:
        raise TimeoutError

    if server.role == "etcd":
        return is_member_healthy(cluster.get_etcd_member(server.name))
    try:
        endpoint = Endpoint(
            f"http://{HOST}:{cluster.topology.coordinator_ports[server.name]}", None
        )
        return endpoint.send_request("GET", "/healthz", "", b"", raise_timeout)[0] == 200
    except OSError:
        return False
