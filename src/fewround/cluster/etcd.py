"""Settings of etcd members, and the replacement of a local member that has lost its disk."""

import json
import time
from collections.abc import Sequence
from contextlib import closing
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any

from msgspec import Struct

REPLACEMENT_TIMEOUT_SECONDS = 60


class EtcdMember(Struct, frozen=True):
    name: str
    client_url: str
    peer_url: str
    data_directory: str


def create_etcd_settings(
    member: EtcdMember, members: Sequence[EtcdMember], is_joining: bool = False
) -> dict[str, Any]:
    """Return the content of the file for `etcd --config-file`, which accepts JSON."""
    return {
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
        "logger": "zap",
        "log-level": "warn",
    }


def has_data(member: EtcdMember) -> bool:
    return (Path(member.data_directory) / "member" / "wal").is_dir()


def replace_member(member: EtcdMember, survivor: EtcdMember) -> None:
    """Give `member` a new identity, so that it joins as a member that has never voted."""
    deadline = time.monotonic() + REPLACEMENT_TIMEOUT_SECONDS
    while True:
        try:
            for listed in call_membership(survivor, "list", {})["members"]:
                if member.peer_url in listed["peerURLs"]:
                    call_membership(survivor, "remove", {"ID": listed["ID"]})
            call_membership(survivor, "add", {"peerURLs": [member.peer_url]})
            return
        except (OSError, HTTPException) as error:
            # etcd rejects a change until the other members have been connected for 5 seconds.
            if time.monotonic() > deadline:
                raise OSError(f"cannot replace the etcd member {member.name}: {error}") from error
            time.sleep(0.5)


def call_membership(member: EtcdMember, operation: str, request: dict[str, Any]) -> Any:
    with closing(
        HTTPConnection(member.client_url.removeprefix("http://"), timeout=5)
    ) as connection:
        connection.request("POST", f"/v3/cluster/member/{operation}", json.dumps(request))
        response = connection.getresponse()
        if response.status != 200:
            raise OSError(response.read().decode(errors="replace"))
        return json.load(response)
