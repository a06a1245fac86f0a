"""Settings of the client, a coordinator and a worker."""

import re
from typing import Annotated, Literal, get_args

from msgspec import Meta, Struct

from fewround.addresses import is_loopback, parse_address, parse_url
from fewround.uris import parse_location

Name = Annotated[str, Meta(min_length=1, max_length=255)]
Zone = Annotated[str, Meta(pattern=r"\A[A-Za-z0-9][A-Za-z0-9_.-]{0,62}\Z")]
Token = Annotated[str, Meta(pattern=r"\A[!-~]+\Z")]  # printable ASCII, as in an HTTP header
Tokens = Annotated[list[Token], Meta(min_length=1)]
Role = Literal["read", "submit", "commit", "administer"]  # each includes the earlier ones
ROLES: tuple[Role, ...] = get_args(Role)


class NamedToken(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    name: str  # during a renewal, several tokens have one name
    role: Role
    token: Token
    datasets: Annotated[tuple[Name, ...], Meta(min_length=1)] | None = None  # None allows all
    max_priority: Annotated[int, Meta(ge=-1000, le=1000)] | None = None

    def __post_init__(self) -> None:
        if not re.fullmatch(r"[a-z0-9][a-z0-9_.@-]{0,63}", self.name):
            raise ValueError(
                "a token's name must be at most 64 lowercase letters, digits, '_', '.', '@' and "
                "'-', and begin with a letter or digit"
            )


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
    name: Name
    host: str
    port: Annotated[int, Meta(ge=0, le=65535)]
    state_directory: str
    client_tokens: Tokens  # several tokens are valid during a renewal
    worker_tokens: Tokens
    named_tokens: list[NamedToken] = []  # of clients; those of `client_tokens` may administer
    coordinators: list[str] = []  # the base URLs of all of them, among which a dashboard fails over
    etcd_endpoints: list[str] = []  # empty selects the SQLite store in `state_directory`
    ca_file: str | None = None
    certificate_file: str | None = None
    key_file: str | None = None
    etcd_certificate_file: str | None = None  # the client certificate; None: certificate_file
    etcd_key_file: str | None = None
    # Processes for all the workers' sockets. None starts some only for a large cluster.
    relay_count: Annotated[int, Meta(ge=0, le=64)] | None = None
    # Finished jobs older than this are deleted with their results. None keeps them.
    retention_days: Annotated[float, Meta(gt=0)] | None = None

    def __post_init__(self) -> None:
        if (self.certificate_file is None) != (self.key_file is None):
            raise ValueError("certificate_file and key_file must be set together")
        if (self.etcd_certificate_file is None) != (self.etcd_key_file is None):
            raise ValueError("etcd_certificate_file and etcd_key_file must be set together")
        if self.certificate_file is None and not is_loopback(self.host):
            raise ValueError(
                f"host {self.host!r} is not a loopback address, so it requires certificate_file "
                "and key_file; `fewround init` creates them"
            )
        if set(self.client_tokens) & set(self.worker_tokens):
            raise ValueError("client_tokens and worker_tokens must have no token in common")
        tokens = {*self.client_tokens, *self.worker_tokens}
        first_entries: dict[str, NamedToken] = {}
        for named in self.named_tokens:
            if named.token in tokens:
                raise ValueError(f"named_tokens: the token of {named.name!r} has another entry")
            first = first_entries.setdefault(named.name, named)
            if first.role != named.role:
                raise ValueError(f"named_tokens: {named.name!r} has two roles")
            if (first.datasets, first.max_priority) != (named.datasets, named.max_priority):
                raise ValueError(f"named_tokens: the entries of {named.name!r} differ in a limit")
            tokens.add(named.token)
        for url in self.coordinators + self.etcd_endpoints:
            parse_url(url)


class WorkerConfiguration(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    name: Name
    coordinators: Annotated[list[str], Meta(min_length=1)]  # base URLs
    token: Token
    data_directory: str
    state_directory: str
    ca_file: str | None = None
    sketch_key_file: str | None = None  # the same on all workers; None refuses clustered errors
    cache_bytes: Annotated[int, Meta(ge=0)] | None = None  # None selects a share of the memory
    disk_cache_bytes: Annotated[int, Meta(ge=0)] | None = None  # None: half of the free space
    thread_count: Annotated[int, Meta(ge=1)] | None = None  # None selects every available core
    zone: Zone | None = None  # the workers that can fail together have the same one
    allowed_locations: list[str] = []  # the URIs below which it may read shared storage
    # Of its copies of files in shared storage. None selects half of the free space.
    shared_copy_bytes: Annotated[int, Meta(ge=0)] | None = None
    output_directory: str | None = None  # of scoring jobs; None refuses them
    health_address: str | None = None  # HOST:PORT of /healthz and /readyz

    def __post_init__(self) -> None:
        if self.health_address is not None:
            parse_address(self.health_address)
        for uri in self.allowed_locations:
            parse_location(uri)
        for url in self.coordinators:
            parse_url(url)
