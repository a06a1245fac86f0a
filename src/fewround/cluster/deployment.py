"""The files of a deployment on many machines: one directory to copy to each kind of node."""

import re
import secrets
from functools import partial
from pathlib import Path

import msgspec
from msgspec import Struct

from fewround.addresses import format_authority, is_loopback
from fewround.cluster import certificates
from fewround.cluster.etcd import EtcdMember, TlsFiles, create_etcd_settings
from fewround.cluster.formats import (
    format_json,
    format_toml,
    write_missing_file,
    write_private_file,
    write_sketch_key,
)
from fewround.cluster.state import ClusterError
from fewround.configuration import NamedToken

STATE_ROOT = "/var/lib/fewround"
DATA_DIRECTORY = "/srv/fewround"
AUTHORITY_KEY = "authority/ca.key"
RECORD = "authority/deployment.json"
SKETCH_KEY = "authority/sketch.key"
EMPTY_START_NAME = "allow-empty-start"  # deploy/fewround-etcd.service deletes it at each start


class Server(Struct, frozen=True):
    name: str
    host: str
    ports: tuple[int, ...]  # an etcd member has a client port and a peer port

    @property
    def listen_host(self) -> str:
        if is_loopback(self.host):
            return "127.0.0.1" if self.host == "localhost" else self.host
        return "::" if ":" in self.host else "0.0.0.0"

    def list_urls(self, host: str | None = None) -> list[str]:
        return [f"https://{format_authority(host or self.host, port)}" for port in self.ports]


class Deployment(Struct, frozen=True):
    """What `init` records for later renewals. The first token of each list is the current one."""

    coordinators: list[Server]
    etcd_members: list[Server]
    client_tokens: list[str]
    worker_tokens: list[str]
    named_tokens: list[NamedToken] = []

    @property
    def current_named_tokens(self) -> dict[str, NamedToken]:
        """The first token of each name, by the directory of its client files."""
        return {format_client_directory(x.name): x for x in reversed(self.named_tokens)}

    @property
    def servers(self) -> list[Server]:
        return self.coordinators + self.etcd_members

    @property
    def coordinator_urls(self) -> list[str]:
        return [server.list_urls()[0] for server in self.coordinators]


def format_client_directory(token_name: str) -> str:
    return f"client-{token_name}"


def create_deployment(root: Path, coordinators: list[Server], etcd_members: list[Server]) -> None:
    """Write the files that are missing from `root`, and `sketch_key_file` if it is not set."""
    if not (root / RECORD).exists():
        files = {path for path in root.rglob("*") if path.is_file()}
        if files - {root / AUTHORITY_KEY, root / SKETCH_KEY}:
            raise ClusterError(f"{root} has other files; choose a new or empty directory")
        write_missing_file(root / AUTHORITY_KEY, certificates.create_key)
        write_sketch_key((root / SKETCH_KEY).parent)
        tokens = [secrets.token_hex(32)], [secrets.token_hex(32)]
        record = Deployment(coordinators, etcd_members, *tokens)
        write_missing_file(root / RECORD, partial(format_json, record))
        for member in etcd_members:
            write_missing_file(root / member.name / EMPTY_START_NAME, bytes)
    deployment = load_deployment(root)
    if (deployment.coordinators, deployment.etcd_members) != (coordinators, etcd_members):
        raise ClusterError(
            f"{root} already describes a deployment with other addresses "
            f"({', '.join(deployment.coordinator_urls)}); choose a new directory"
        )
    sketch_key = write_missing_file(root / SKETCH_KEY, partial(read_earlier_sketch_key, root))
    write_certificates(root, deployment)
    for path, content in create_configuration_files(deployment).items():
        write_missing_file(root / path, partial(bytes, content))
    write_missing_file(root / "worker/sketch.key", partial(bytes, sketch_key))
    if lacks_sketch_key_setting(worker_path := root / "worker/worker.toml"):
        setting = format_toml({"sketch_key_file": "sketch.key"})
        write_private_file(worker_path, setting + worker_path.read_bytes())


def lacks_sketch_key_setting(path: Path) -> bool:
    return path.exists() and not re.search(rb"(?m)^[^#\n]*sketch_key_file", path.read_bytes())


def read_earlier_sketch_key(root: Path) -> bytes:
    """Return the key of a deployment of release 0.4.0. Earlier releases had none, and get one."""
    directory = root / "worker"
    if (directory / "sketch.key").exists() or lacks_sketch_key_setting(directory / "worker.toml"):
        return write_sketch_key(directory).read_bytes()
    raise ClusterError(f"{root / SKETCH_KEY} is missing; copy a worker's sketch.key there")


def load_deployment(root: Path) -> Deployment:
    try:
        return msgspec.json.decode((root / RECORD).read_bytes(), type=Deployment)
    except (FileNotFoundError, msgspec.DecodeError) as error:
        raise ClusterError(f"{root} is not a directory that `init` wrote: {error}") from error


def write_certificates(root: Path, deployment: Deployment) -> None:
    names = [
        "worker",
        *(server.name for server in deployment.servers),
        *deployment.current_named_tokens,
    ]
    paths = [root / name / "ca.pem" for name in ("", *names)]
    if existing := next(filter(Path.exists, paths), None):
        authority = existing.read_bytes()
    else:
        authority = certificates.create_authority_certificate((root / AUTHORITY_KEY).read_bytes())
    for path in paths:
        write_missing_file(path, partial(bytes, authority))
    for server in deployment.servers:
        if not all((root / server.name / name).exists() for name in ("key.pem", "certificate.pem")):
            issue_certificate(root, server)


def issue_certificate(root: Path, server: Server) -> None:
    authority_key, directory = (root / AUTHORITY_KEY).read_bytes(), root / server.name
    if not (directory / "key.pem").exists():  # a certificate is valid only with its own key
        (directory / "certificate.pem").unlink(missing_ok=True)
    key = write_missing_file(directory / "key.pem", certificates.create_key)
    certificate = certificates.create_node_certificate(server.name, server.host, key, authority_key)
    write_private_file(directory / "certificate.pem", certificate)


def create_configuration_files(deployment: Deployment) -> dict[str, bytes]:
    connection = {"coordinators": deployment.coordinator_urls, "ca_file": "ca.pem"}
    client = connection | {"token": deployment.client_tokens[0]}
    worker = connection | {
        "token": deployment.worker_tokens[0],
        "data_directory": DATA_DIRECTORY,
        "state_directory": f"{STATE_ROOT}/worker",
    }
    files = {"cluster.json": format_json(client), "worker/worker.toml": format_toml(worker)}
    for directory, named in deployment.current_named_tokens.items():
        files[f"{directory}/cluster.json"] = format_json(connection | {"token": named.token})
    for server in deployment.coordinators:
        files[f"{server.name}/coordinator.toml"] = format_coordinator_file(deployment, server)
    for server in deployment.etcd_members:
        files[f"{server.name}/etcd.json"] = format_etcd_file(deployment, server)
    return files


def format_coordinator_file(deployment: Deployment, server: Server) -> bytes:
    return format_toml(
        {
            "name": server.name,
            "host": server.listen_host,
            "port": server.ports[0],
            "state_directory": f"{STATE_ROOT}/coordinator",
            "client_tokens": deployment.client_tokens,
            "worker_tokens": deployment.worker_tokens,
            "named_tokens": deployment.named_tokens or None,
            "coordinators": deployment.coordinator_urls,
            "etcd_endpoints": [member.list_urls()[0] for member in deployment.etcd_members],
            "ca_file": "ca.pem",
            "certificate_file": "certificate.pem",
            "key_file": "key.pem",
        }
    )


def format_etcd_file(deployment: Deployment, server: Server) -> bytes:
    """etcd resolves the relative paths against its working directory."""
    tls_files = TlsFiles("ca.pem", "certificate.pem", "key.pem")
    members = {
        other.name: EtcdMember(other.name, client_url, peer_url, f"{STATE_ROOT}/etcd", tls_files)
        for other in deployment.etcd_members
        for client_url, peer_url in [other.list_urls()]
    }
    client_url, peer_url = server.list_urls(server.listen_host)
    return format_json(
        create_etcd_settings(members[server.name], list(members.values()))
        | {"listen-client-urls": client_url, "listen-peer-urls": peer_url}
    )


def renew_certificates(root: Path) -> None:
    """The authority and the keys stay, so old and new certificates are valid together."""
    for server in load_deployment(root).servers:
        issue_certificate(root, server)
