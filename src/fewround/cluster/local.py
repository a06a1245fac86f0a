"""A cluster on one machine, with one worker process per subdirectory of a data root."""

import secrets
import shutil
import signal
from collections import Counter
from collections.abc import Callable
from contextlib import nullcontext
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from fewround.client.client import Client
from fewround.client.errors import ClientError, CommitRefusedError
from fewround.cluster.etcd import TlsFiles
from fewround.cluster.formats import write_private_file
from fewround.cluster.ports import reserve_ports
from fewround.cluster.processes import is_paused, send_signal, stop_nodes
from fewround.cluster.readiness import start_stopped_nodes
from fewround.cluster.state import (
    HOST,
    ClusterError,
    LocalCluster,
    Topology,
    load_cluster,
    lock_directory,
)
from fewround.protocol.schema import DatasetName
from fewround.uris import parse_location


@dataclass(frozen=True)
class StartReport:
    configuration_path: Path
    started: list[str]  # node names
    paused: list[str]
    commits: dict[str, dict[str, Any]]  # the outcome for each new dataset


def start_cluster(
    data_root: str | Path,
    state_directory: str | Path,
    replica_count: int = 1,
    coordinator_count: int | None = None,
    worker_local_paths: bool = False,
    on_notice: Callable[[str], None] = lambda _: None,
    zone_count: int | None = None,
    allowed_locations: list[str] | None = None,
) -> StartReport:
    """Start the nodes that are not running, and create and commit each new dataset.

    `coordinator_count` defaults to that of the existing cluster, or to 1. A new `zone_count`
    restarts the workers whose zone it changes, and new `allowed_locations` restart all of them.
    """
    try:
        for uri in allowed_locations or ():
            parse_location(uri)
    except ValueError as error:
        raise ClusterError(f"--allow-location: {error}") from None
    data_root, root = Path(data_root).resolve(), Path(state_directory).resolve()
    worker_names = list_worker_names(data_root, root)
    root.mkdir(mode=0o700, parents=True, exist_ok=True)
    with lock_directory(root), reserve_ports(9) as ports:
        existing = load_cluster(root)
        topology = existing.topology if existing else create_topology(coordinator_count or 1, ports)
        zones = assign_zones(topology, worker_names, zone_count)
        if existing is not None:
            check_compatibility(existing, data_root, coordinator_count)
            kept = {x for x in worker_names if zones.get(x) == topology.worker_zones.get(x)}
            kept = kept if allowed_locations in (None, topology.allowed_locations) else set()
            stop_nodes([node for node in existing.list_nodes("worker") if node.name not in kept])
        topology = replace(
            topology, zone_count=zone_count or topology.zone_count, worker_zones=zones
        )
        if allowed_locations is not None:
            topology = replace(topology, allowed_locations=allowed_locations)
        if topology.etcd_ports and shutil.which("etcd") is None:
            raise ClusterError("3 coordinators require the program `etcd` (3.4 or later) on PATH")
        cluster = LocalCluster(
            root, replace(topology, data_root=str(data_root), worker_names=worker_names)
        )
        if existing is None and cluster.etcd_tls_files is not None:
            write_etcd_certificate(cluster.etcd_tls_files)
        cluster.save_topology()
        started = start_stopped_nodes(cluster, on_notice)
        confirm_store(cluster)
        commits = commit_new_datasets(cluster, replica_count, worker_local_paths, on_notice)
    paused = [node.name for node in cluster.list_nodes() if is_paused(node)]
    return StartReport(cluster.configuration_path, [node.name for node in started], paused, commits)


def assign_zones(
    topology: Topology, worker_names: list[str], zone_count: int | None
) -> dict[str, str]:
    """Return each worker's zone. With the same count, only new workers get one: the smallest."""
    is_kept = zone_count in (None, topology.zone_count)
    zones = {x: zone for x, zone in topology.worker_zones.items() if is_kept and x in worker_names}
    count = min(zone_count or topology.zone_count or 0, len(worker_names))
    sizes = Counter({f"zone-{number + 1}": 0 for number in range(count)})
    sizes.update(zones.values())
    for name in worker_names if sizes else ():
        if name not in zones:
            zones[name] = min(sizes, key=sizes.__getitem__)
            sizes[zones[name]] += 1
    return zones


def confirm_store(cluster: LocalCluster) -> None:
    """Waive the quorum once every worker that still exists has reported, or has no later state."""
    paused = list(filter(is_paused, cluster.list_nodes("worker")))
    client = Client(cluster.configuration_path, on_notice=lambda _: None)
    if not client.get_status()["is_store_confirmed"]:
        if paused:
            from fewround.cluster.paused_workers import has_saved_revisions  # a slow import

            if not has_saved_revisions(cluster, paused):
                return
        client.confirm_store()


def stop_cluster(state_directory: str | Path) -> list[str]:
    """Stop all nodes, and return the names of those that were running. The state stays."""
    root = Path(state_directory).resolve()
    with lock_directory(root) if root.is_dir() else nullcontext():
        cluster = load_cluster(root)
        if cluster is None:
            raise ClusterError(f"{root} is not the state directory of a local cluster")
        running = [node.name for node in cluster.list_nodes() if node.is_running()]
        for node in cluster.list_nodes("etcd"):
            send_signal(node, signal.SIGCONT)  # so that the leader can release its lease
        stop_nodes(cluster.list_nodes("coordinator", "worker"))
        for node in cluster.list_nodes("etcd"):
            # Its log is durable. After SIGTERM it would wait to hand over to a stopping peer.
            send_signal(node, signal.SIGKILL)
        stop_nodes(cluster.list_nodes("etcd"))
    return running


def list_subdirectories(directory: Path) -> list[Path]:
    """Include each broken link, which may lead to a volume that is not mounted."""
    paths = (path for path in directory.iterdir() if path.name[0] not in "._")
    return sorted(path for path in paths if path.is_dir() or not path.exists())


def list_worker_names(data_root: Path, root: Path) -> list[str]:
    if not data_root.is_dir():
        raise ClusterError(f"the data root {data_root} is not a directory")
    directories = [path for path in list_subdirectories(data_root) if path != root]
    if root == data_root or any(root.is_relative_to(path) for path in directories):
        raise ClusterError(f"the state directory {root} must be outside the data root {data_root}")
    if not directories:
        raise ClusterError(
            f"the data root {data_root} has no subdirectory: expected files at "
            "DATA_ROOT/WORKER/DATASET/. `fewround partition` writes that layout."
        )
    return [path.name for path in directories]


def create_topology(coordinator_count: int, ports: list[int]) -> Topology:
    numbers = range(1, coordinator_count + 1)
    return Topology(
        data_root="",
        client_token=secrets.token_hex(32),
        worker_token=secrets.token_hex(32),
        coordinator_ports={f"coordinator-{number}": ports.pop() for number in numbers},
        etcd_ports={
            f"etcd-{number}": (ports.pop(), ports.pop())
            for number in numbers
            if coordinator_count > 1
        },
        worker_names=[],
        etcd_scheme="https" if coordinator_count > 1 else "http",
    )


def write_etcd_certificate(files: TlsFiles) -> None:
    """The authority's key is discarded, so the certificate lasts as long as the authority."""
    from fewround.cluster import certificates

    authority_key, key = certificates.create_key(), certificates.create_key()
    certificate = certificates.create_node_certificate(
        "etcd", HOST, key, authority_key, certificates.AUTHORITY_LIFETIME
    )
    write_private_file(
        Path(files.ca_file), certificates.create_authority_certificate(authority_key)
    )
    write_private_file(Path(files.certificate_file), certificate)
    write_private_file(Path(files.key_file), key)


def check_compatibility(
    cluster: LocalCluster, data_root: Path, coordinator_count: int | None
) -> None:
    existing_count = len(cluster.topology.coordinator_ports)
    if coordinator_count not in (None, existing_count):
        raise ClusterError(
            f"{cluster.root} was created with --coordinators {existing_count}, which selects its "
            f"store. Use another state directory for --coordinators {coordinator_count}."
        )
    if cluster.topology.etcd_ports and cluster.etcd_tls_files is None:
        raise ClusterError(
            f"{cluster.root} was created by release 0.1.0, so any user could read and write its "
            "etcd. Run `cluster up` and `store backup` with release 0.4.0. Then start this release "
            "in a new state directory, stop its coordinators, and run `store restore --overwrite`."
        )
    is_running = any(node.is_running() for node in cluster.list_nodes("worker"))
    if is_running and cluster.topology.data_root != str(data_root):
        raise ClusterError(
            f"the workers of {cluster.root} are serving {cluster.topology.data_root}. Run "
            f"`fewround cluster down` first, or use another state directory for {data_root}."
        )


def count_dataset_workers(cluster: LocalCluster, on_notice: Callable[[str], None]) -> Counter[str]:
    """Return, for each dataset, the number of workers that have or may have files of it."""
    counts, unknown_count = Counter[str](), 0
    for name in cluster.topology.worker_names:
        root = Path(cluster.topology.data_root) / name
        for directory in list_subdirectories(root) if root.exists() else [root]:
            if not directory.exists():
                on_notice(f"{directory} is a broken link, so its files are unknown")
            elif all(x.name[0] in "._" and not x.match("_*=*") for x in directory.iterdir()):
                continue
            if directory == root:
                unknown_count += 1
            else:
                counts[directory.name] += 1
    return Counter({name: count + unknown_count for name, count in counts.items()})


def commit_new_datasets(
    cluster: LocalCluster,
    replica_count: int,
    worker_local_paths: bool,
    on_notice: Callable[[str], None],
) -> dict[str, dict[str, Any]]:
    """Create and commit each dataset that has no snapshot, unless a user has declared it."""
    client = Client(cluster.configuration_path, on_notice=on_notice)
    existing = client.list_datasets()
    outcomes = {}
    created = dict(cluster.topology.dataset_settings)
    for name, worker_count in sorted(count_dataset_workers(cluster, on_notice).items()):
        if name in existing:
            description = client.get_dataset(name)
            if description["snapshot"] is not None:
                continue
            keys = ("worker_count", "replica_count", "worker_local_paths")
            if created.get(name) != tuple(description[key] for key in keys):
                on_notice(f"{name} has no snapshot; `fewround dataset commit {name}` makes one")
                continue
        try:
            msgspec.convert(name, DatasetName)
            # With too few holders, the commit is refused and names them.
            created[name] = max(worker_count, replica_count), replica_count, worker_local_paths
            topology = replace(cluster.topology, dataset_settings=created)
            LocalCluster(cluster.root, topology).save_topology()
            client.create_dataset(name, *created[name])
            outcomes[name] = client.commit_dataset(name)
        except msgspec.ValidationError:
            on_notice(
                f"Skipped {name!r}: a dataset's name has only A-Z, a-z, 0-9, '_', '.' and '-'"
            )
        except CommitRefusedError as error:
            outcomes[name] = error.outcome
        except ClientError as error:
            error.add_note(f"The cluster is running, but the dataset {name!r} is not committed.")
            raise
    if not (existing or outcomes or cluster.topology.allowed_locations):
        on_notice(
            f"Found no dataset: expected files in {cluster.topology.data_root}/WORKER/DATASET/"
        )
    return outcomes
