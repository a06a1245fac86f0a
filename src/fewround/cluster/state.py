"""The state directory of a local cluster: its layout, and which of its nodes are running."""

import fcntl
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from fewround.cluster.etcd import EtcdMember
from fewround.configuration import ClientConfiguration, Node
from fewround.files import write_atomically

Role = Literal["coordinator", "worker", "etcd"]
HOST = "127.0.0.1"
LOG_LINE_COUNT = 15


class ClusterError(OSError):
    """A local cluster cannot be started or stopped."""


class Layout(Struct, frozen=True, kw_only=True):
    """The content of layout.json: what stays the same when nodes are started again."""

    data_root: str
    client_token: str
    worker_token: str
    coordinator_ports: dict[str, int]
    etcd_ports: dict[str, tuple[int, int]]  # the client port and the peer port
    worker_names: list[str]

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
    layout: Layout

    @property
    def configuration_path(self) -> Path:
        return self.root / "cluster.json"

    def list_nodes(self, *roles: Role) -> list[LocalNode]:
        """Return the nodes that have one of `roles`, by default all, in the order of starting."""
        names: dict[Role, list[str]] = {
            "etcd": list(self.layout.etcd_ports),
            "coordinator": list(self.layout.coordinator_ports),
            "worker": self.layout.worker_names,
        }
        return [LocalNode(self.root, role, name) for role in roles or names for name in names[role]]

    def list_etcd_members(self) -> list[EtcdMember]:
        return [
            EtcdMember(
                name,
                f"http://{HOST}:{client_port}",
                f"http://{HOST}:{peer_port}",
                str(LocalNode(self.root, "etcd", name).state_directory),
            )
            for name, (client_port, peer_port) in self.layout.etcd_ports.items()
        ]

    def save_layout(self) -> None:
        write_private_json(self.root / "layout.json", self.layout)

    def save_client_configuration(self) -> None:
        configuration = ClientConfiguration(
            coordinators=self.layout.coordinator_urls,
            token=self.layout.client_token,
            nodes=[
                Node(node.name, node.role, pid)
                for node in self.list_nodes()
                if (pid := node.read_pid())
            ],
        )
        write_private_json(self.configuration_path, configuration)


def load_cluster(root: Path) -> LocalCluster | None:
    path = root / "layout.json"
    try:
        return LocalCluster(root, msgspec.json.decode(path.read_bytes(), type=Layout))
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise ClusterError(f"{path} is not a valid layout: {error}") from error


def write_private_json(path: Path, value: object) -> None:
    write_atomically(path, msgspec.json.format(msgspec.json.encode(value)) + b"\n", 0o600)
