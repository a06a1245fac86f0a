"""The files of a deployment on many machines: one directory to copy to each kind of node."""

import re
import secrets
from collections.abc import Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from fewround.addresses import format_authority, is_loopback
from fewround.cluster import certificates
from fewround.cluster.etcd import EtcdMember, TlsFiles, create_etcd_settings
from fewround.cluster.formats import (
    format_json,
    format_toml,
    format_toml_value,
    write_missing_file,
    write_private_file,
    write_sketch_key,
)
from fewround.cluster.state import ClusterError
from fewround.configuration import NamedToken, Role

STATE_ROOT = "/var/lib/fewround"
DATA_DIRECTORY = "/srv/fewround"
AUTHORITY_KEY = "authority/ca.key"
RECORD = "authority/deployment.json"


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
        if root.exists() and any(path.is_file() for path in root.rglob("*")):
            raise ClusterError(f"{root} has other files; choose a new or empty directory")
        root.mkdir(mode=0o700, parents=True, exist_ok=True)
        tokens = [secrets.token_hex(32)], [secrets.token_hex(32)]
        record = Deployment(coordinators, etcd_members, *tokens)
        write_missing_file(root / RECORD, partial(format_json, record))
    deployment = load_deployment(root)
    if (deployment.coordinators, deployment.etcd_members) != (coordinators, etcd_members):
        raise ClusterError(
            f"{root} already describes a deployment with other addresses "
            f"({', '.join(deployment.coordinator_urls)}); choose a new directory"
        )
    write_certificates(root, deployment)
    for path, content in create_configuration_files(deployment).items():
        write_missing_file(root / path, partial(bytes, content))
    key_name = write_sketch_key(root / "worker").name
    settings = (worker_path := root / "worker/worker.toml").read_bytes()
    if not re.search(rb"^[^#\n]*sketch_key_file", settings, re.MULTILINE):
        write_private_file(worker_path, format_toml({"sketch_key_file": key_name}) + settings)


def load_deployment(root: Path) -> Deployment:
    try:
        return msgspec.json.decode((root / RECORD).read_bytes(), type=Deployment)
    except (FileNotFoundError, msgspec.DecodeError) as error:
        raise ClusterError(f"{root} is not a directory that `init` wrote: {error}") from error


def write_certificates(root: Path, deployment: Deployment) -> None:
    if not (root / "ca.pem").exists():
        key = write_missing_file(root / AUTHORITY_KEY, certificates.create_key)
        write_missing_file(root / "ca.pem", partial(certificates.create_authority_certificate, key))
    server_names = [server.name for server in deployment.servers]
    for name in ["worker", *server_names, *deployment.current_named_tokens]:
        write_missing_file(root / name / "ca.pem", (root / "ca.pem").read_bytes)
    for server in deployment.servers:
        path = root / server.name / "certificate.pem"
        write_missing_file(path, partial(issue_certificate, root, server))


def issue_certificate(root: Path, server: Server) -> bytes:
    key = write_missing_file(root / server.name / "key.pem", certificates.create_key)
    authority_key = (root / AUTHORITY_KEY).read_bytes()
    return certificates.create_node_certificate(server.name, server.host, key, authority_key)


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
        certificate = issue_certificate(root, server)
        write_private_file(root / server.name / "certificate.pem", certificate)


def renew_tokens(root: Path) -> None:
    """Coordinators accept the earlier tokens too, until `revoke_old_tokens`."""
    previous = load_deployment(root)
    renewed = [
        replace(x, token=secrets.token_hex(32)) for x in previous.current_named_tokens.values()
    ]
    update_tokens(
        root,
        client_tokens=[secrets.token_hex(32), *previous.client_tokens],
        worker_tokens=[secrets.token_hex(32), *previous.worker_tokens],
        named_tokens=renewed + previous.named_tokens,
    )


def revoke_old_tokens(root: Path) -> None:
    previous = load_deployment(root)
    update_tokens(
        root,
        client_tokens=previous.client_tokens[:1],
        worker_tokens=previous.worker_tokens[:1],
        named_tokens=list(previous.current_named_tokens.values()),
    )


def issue_token(root: Path, name: str, role: Role) -> None:
    """Raise `ValueError` if `name` is invalid."""
    issued = NamedToken(name, role, secrets.token_hex(32))
    tokens = load_deployment(root).named_tokens
    if any(named.name == name for named in tokens):
        raise ClusterError(f"token {name!r} exists; to replace it, use --revoke-token first")
    update_tokens(root, named_tokens=[*tokens, issued])
    authority_path = root / format_client_directory(name) / "ca.pem"
    write_private_file(authority_path, (root / "ca.pem").read_bytes())


def revoke_token(root: Path, name: str) -> None:
    """Remove every token with `name`, and its client files."""
    tokens = load_deployment(root).named_tokens
    if not any(named.name == name for named in tokens):
        names = ", ".join(sorted({named.name for named in tokens})) or "none"
        raise ClusterError(f"no token has the name {name!r}; the names are: {names}")
    update_tokens(root, named_tokens=[named for named in tokens if named.name != name])
    directory = root / format_client_directory(name)
    for file_name in ("cluster.json", "ca.pem"):
        (directory / file_name).unlink(missing_ok=True)
    with suppress(OSError):  # it is missing, or has other files
        directory.rmdir()


def update_tokens(root: Path, **tokens: list[str] | list[NamedToken]) -> None:
    """Set the lists of `Deployment` in `tokens` in every file, and keep the operator's other edits.

    The record is written last, so an interrupted command can be repeated.
    """
    previous = load_deployment(root)
    deployment = replace(previous, **tokens)
    contents: dict[str, str] = {}
    if not (previous.named_tokens or deployment.named_tokens):
        del tokens["named_tokens"]
    for server in deployment.coordinators:
        path = f"{server.name}/coordinator.toml"
        text = (root / path).read_text()
        if "named_tokens" in tokens and not re.search(r"^[^#\n]*named_tokens", text, re.MULTILINE):
            text = f"named_tokens = []\n{text}"
        contents[path] = replace_values(root / path, text, tokens)
    current_tokens = {
        f"{directory}/cluster.json": named.token
        for directory, named in deployment.current_named_tokens.items()
    }
    current_tokens["worker/worker.toml"] = deployment.worker_tokens[0]
    current_tokens["cluster.json"] = deployment.client_tokens[0]
    defaults = create_configuration_files(deployment)
    for path, token in current_tokens.items():
        is_new = path.startswith(format_client_directory("")) and not (root / path).exists()
        text = defaults[path].decode() if is_new else (root / path).read_text()
        contents[path] = replace_values(root / path, text, {"token": token})
    for path, text in contents.items():
        (root / path).parent.mkdir(mode=0o700, exist_ok=True)
        write_private_file(root / path, text.encode())
    write_private_file(root / RECORD, format_json(deployment))


def replace_values(path: Path, text: str, values: Mapping[str, object]) -> str:
    """Return `text`, of the TOML or JSON file `path`, with new strings or lists at some keys."""
    for key, value in values.items():
        pattern = rf'(^{key}\s*=\s*|"{key}"\s*:\s*)(\[[^]]*]|"[^"]*")'
        text, count = re.subn(pattern, rf"\g<1>{format_toml_value(value)}", text, flags=re.M)
        if count != 1:
            raise ClusterError(f"{path} must set {key} exactly once; no file was changed")
    return text
