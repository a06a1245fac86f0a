"""Settings of etcd members, and the health and replacement of a local member."""

import json
import time
from collections.abc import Sequence
from contextlib import closing
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any

from msgspec import Struct
from msgspec.structs import astuple

from fewround.addresses import parse_url
from fewround.tls import create_client_context

REPLACEMENT_TIMEOUT_SECONDS = 60

# Five years of 50 models on 800 workers take 9 GiB. etcd allocates only what it uses.
QUOTA_BYTES = 16 * 2**30


class TlsFiles(Struct, frozen=True):
    ca_file: str
    certificate_file: str
    key_file: str


class EtcdMember(Struct, frozen=True):
    name: str
    client_url: str
    peer_url: str
    data_directory: str
    tls_files: TlsFiles | None = None  # required with https URLs


def create_etcd_settings(
    member: EtcdMember, members: Sequence[EtcdMember], is_joining: bool = False
) -> dict[str, Any]:
    """Return the content of the file for `etcd --config-file`, which accepts JSON."""
    settings: dict[str, Any] = {
        "name": member.name,
        "data-dir": member.data_directory,
        "listen-client-urls": member.client_url,
        "advertise-client-urls": member.client_url,
        "listen-peer-urls": member.peer_url,
        "initial-advertise-peer-urls": member.peer_url,
        "initial-cluster": ",".join(f"{other.name}={other.peer_url}" for other in members),
        "initial-cluster-state": "existing" if is_joining else "new",
        "enable-grpc-gateway": True,  # the default of the command line, but not of a file
        "pre-vote": True,  # a member that returns from a pause does not force an election
        # etcd keeps this many writes in memory, deleted ones included. The default is 100,000.
        "snapshot-count": 1000,
        "quota-backend-bytes": QUOTA_BYTES,
        "logger": "zap",
        "log-level": "error",  # with TLS, etcd logs a warning for each request to its gateway
    }
    if member.tls_files is not None:
        settings["client-transport-security"] = settings["peer-transport-security"] = {
            "trusted-ca-file": member.tls_files.ca_file,
            "cert-file": member.tls_files.certificate_file,
            "key-file": member.tls_files.key_file,
            "client-cert-auth": True,
        }
    return settings


def has_data(member: EtcdMember) -> bool:
    return (Path(member.data_directory) / "member" / "wal").is_dir()


def replace_member(member: EtcdMember, intact_member: EtcdMember) -> None:
    """Give `member` a new identity, so that it joins as a member that has never voted."""
    deadline = time.monotonic() + REPLACEMENT_TIMEOUT_SECONDS
    while True:
        try:
            for listed in send_membership_request(intact_member, "list", {})["members"]:
                if member.peer_url in listed["peerURLs"]:
                    send_membership_request(intact_member, "remove", {"ID": listed["ID"]})
            send_membership_request(intact_member, "add", {"peerURLs": [member.peer_url]})
            return
        except (OSError, HTTPException) as error:
            # etcd rejects a change until the other members have been connected for 5 seconds.
            if time.monotonic() > deadline:
                raise OSError(f"cannot replace the etcd member {member.name}: {error}") from error
            time.sleep(0.5)


def is_member_healthy(member: EtcdMember) -> bool:
    try:
        send_request(member, "GET", "/health", timeout=1)
    except (OSError, HTTPException):
        return False
    return True


def send_membership_request(member: EtcdMember, operation: str, request: dict[str, Any]) -> Any:
    return send_request(member, "POST", f"/v3/cluster/member/{operation}", json.dumps(request))


def send_request(
    member: EtcdMember, method: str, path: str, body: str | None = None, timeout: float = 5
) -> Any:
    host, port, _ = parse_url(member.client_url)
    if member.tls_files is None:
        connection = HTTPConnection(host, port, timeout=timeout)
    else:
        context = create_client_context(*astuple(member.tls_files))
        connection = HTTPSConnection(host, port, timeout=timeout, context=context)
    with closing(connection):
        connection.request(method, path, body)
        response = connection.getresponse()
        if response.status != 200:
            raise OSError(response.read().decode(errors="replace"))
        return json.load(response)
