"""Settings of the client, a coordinator and a worker."""

from typing import Literal

from msgspec import Struct


class Node(Struct, frozen=True):
    """A process of a local cluster."""

    name: str
    role: Literal["coordinator", "worker", "etcd"]
    pid: int


class ClientConfiguration(Struct, frozen=True, kw_only=True):
    """The content of cluster.json."""

    coordinators: list[str]  # base URLs
    token: str
    ca_file: str | None = None
    nodes: list[Node] = []


class CoordinatorConfiguration(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    name: str
    host: str
    port: int
    state_directory: str
    client_tokens: list[str]  # several tokens are valid during a renewal
    worker_tokens: list[str]
    etcd_endpoints: list[str] = []  # empty selects the SQLite store in `state_directory`
    ca_file: str | None = None
    certificate_file: str | None = None  # also the client certificate for etcd
    key_file: str | None = None


class WorkerConfiguration(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    name: str
    coordinators: list[str]  # base URLs
    token: str
    data_directory: str
    state_directory: str
    ca_file: str | None = None
    cache_bytes: int | None = None  # None selects a share of the machine's memory
    thread_count: int | None = None  # None selects every core available to the process
