"""The state directory of a local cluster: its topology, and which of its nodes are running."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from fewround.cluster.etcd import EtcdMember, TlsFiles
from fewround.cluster.formats import format_json, format_toml, write_private_file
from fewround.configuration import ClientConfiguration, CoordinatorConfiguration, Node

Role = Literal["coordinator", "worker", "etcd"]
HOST = "127.0.0.1"
LOG_LINE_COUNT = 15


class ClusterError(OSError):
    """A local cluster cannot be started or stopped."""


class Topology(Struct, frozen=True, kw_only=True):
    """The content of layout.json: what stays the same when nodes are started again."""

    data_root: str
    client_token: str
    worker_token: str
    coordinator_ports: dict[str, int]
    etcd_ports: dict[str, tuple[int, int]]  # the client port and the peer port
    worker_names: list[str]
    etcd_scheme: Literal["http", "https"] = "http"  # as in release 0.1.0, which is refused
    # By dataset that `cluster up` created: its worker count, replica count and worker-local paths.
    dataset_settings: dict[str, tuple[int, int, bool]] = {}
    zone_count: int | None = None
    worker_zones: dict[str, str] = {}
    allowed_locations: list[str] = []

    @property
    def coordinator_urls(self) -> list[str]:
        return [f"http://{HOST}:{port}" for port in self.coordinator_ports.values()]


@dataclass(frozen=True)
class LocalNode:
    """A node's files. It runs exactly while its pid file is locked, whatever pids are reused."""

    root: Path
    role: Role
    name: str

    @property
    def state_directory(self) -> Path:
        return self.root / self.role / self.name

    @property
    def log_path(self) -> Path:
        return self.root / "logs" / self.role / f"{self.name}.log"

    @property
    def pid_path(self) -> Path:
        return self.root / "pids" / self.role / f"{self.name}.pid"

    def read_pid(self) -> int:
        """Return the id of the node's last process, or 0 if it never started."""
        try:
            return int(self.pid_path.read_text() or 0)
        except FileNotFoundError:
            return 0

    def is_running(self) -> bool:
        try:
            with self.pid_path.open() as file:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except FileNotFoundError:
            return False
        except BlockingIOError:
            return True
        return False

    def describe_log(self) -> str:
        lines = self.log_path.read_text(errors="replace").splitlines()[-LOG_LINE_COUNT:]
        return "\n".join([f"The last lines of {self.log_path}:", *lines])


@dataclass(frozen=True)
class LocalCluster:
    root: Path
    topology: Topology

    @property
    def configuration_path(self) -> Path:
        return self.root / "cluster.json"

    @property
    def etcd_tls_files(self) -> TlsFiles | None:
        """One certificate serves all members and their clients, and excludes other users."""
        if self.topology.etcd_scheme == "http":
            return None
        names = ("ca.pem", "certificate.pem", "key.pem")
        return TlsFiles(*(str(self.root / f"etcd-{name}") for name in names))

    def list_nodes(self, *roles: Role) -> list[LocalNode]:
        """Return the nodes that have one of `roles`, by default all, in the order of starting."""
        names: dict[Role, list[str]] = {
            "etcd": list(self.topology.etcd_ports),
            "coordinator": list(self.topology.coordinator_ports),
            "worker": self.topology.worker_names,
        }
        return [LocalNode(self.root, role, name) for role in roles or names for name in names[role]]

    def list_etcd_members(self) -> list[EtcdMember]:
        return [
            EtcdMember(
                name,
                f"{self.topology.etcd_scheme}://{HOST}:{client_port}",
                f"{self.topology.etcd_scheme}://{HOST}:{peer_port}",
                str(LocalNode(self.root, "etcd", name).state_directory),
                self.etcd_tls_files,
            )
            for name, (client_port, peer_port) in self.topology.etcd_ports.items()
        ]

    def get_etcd_member(self, name: str) -> EtcdMember:
        return next(member for member in self.list_etcd_members() if member.name == name)

    def create_coordinator_configuration(self, node: LocalNode) -> CoordinatorConfiguration:
        tls_files = self.etcd_tls_files
        return CoordinatorConfiguration(
            name=node.name,
            host=HOST,
            port=self.topology.coordinator_ports[node.name],
            state_directory=str(node.state_directory),
            client_tokens=[self.topology.client_token],
            worker_tokens=[self.topology.worker_token],
            coordinators=self.topology.coordinator_urls,
            etcd_endpoints=[member.client_url for member in self.list_etcd_members()],
            ca_file=tls_files.ca_file if tls_files else None,
            etcd_certificate_file=tls_files.certificate_file if tls_files else None,
            etcd_key_file=tls_files.key_file if tls_files else None,
        )

    def save_topology(self) -> None:
        """Also write coordinator.toml, which `store backup` and `store restore` read."""
        write_private_file(self.root / "layout.json", format_json(self.topology))
        configuration = self.create_coordinator_configuration(self.list_nodes("coordinator")[0])
        settings = {  # with relative paths, the file in a copy of `root` names the copy's store
            key: os.path.relpath(value, self.root)
            if value and key.endswith(("_file", "_directory"))
            else value
            for key, value in msgspec.structs.asdict(configuration).items()
        }
        write_private_file(self.root / "coordinator.toml", format_toml(settings))

    def save_client_configuration(self) -> None:
        configuration = ClientConfiguration(
            coordinators=self.topology.coordinator_urls,
            token=self.topology.client_token,
            nodes=[
                Node(node.name, node.role, pid)
                for node in self.list_nodes()
                if (pid := node.read_pid())
            ],
        )
        write_private_file(self.configuration_path, format_json(configuration))


def load_cluster(root: Path) -> LocalCluster | None:
    path = root / "layout.json"
    try:
        return LocalCluster(root, msgspec.json.decode(path.read_bytes(), type=Topology))
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise ClusterError(f"{path} is invalid: {error}") from error


@contextmanager
def lock_directory(root: Path) -> Iterator[None]:
    """Serialize concurrent commands on one directory."""
    descriptor = os.open(root, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)
