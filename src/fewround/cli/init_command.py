"""`fewround init`."""

import re
from argparse import ArgumentParser, Namespace
from pathlib import Path

import msgspec

from fewround.cli.arguments import UsageError
from fewround.cli.output import print_document
from fewround.client.validation import reword_validation_error
from fewround.cluster import deployment, tokens
from fewround.cluster.certificates import get_expiry
from fewround.cluster.deployment import Server
from fewround.cluster.state import lock_directory
from fewround.configuration import ROLES, NamedToken
from fewround.protocol.schema import DatasetName

COORDINATOR_PORTS = (7420,)
ETCD_PORTS = (2379, 2380)
_ADDRESS_PATTERN = r"(?:\[([0-9a-f]*:[0-9a-f:]+)\]|([\w-]+(?:\.[\w-]+)*))((?::[0-9]{1,5})*)"
_COPY_TOKENS = "Copy each coordinator.toml to its machine. It takes effect without a restart."

# Each option that changes an existing deployment, with its function, its help and the next step.
RENEWALS = {
    "--renew-certificates": (
        deployment.renew_certificates,
        "issue new certificates from the same authority",
        "Copy each server's directory to its machine, and restart the servers one at a time.",
    ),
    "--renew-tokens": (
        tokens.renew_tokens,
        "add new tokens; the old ones stay valid",
        f"{_COPY_TOKENS} Then update the workers and clients, and finish with --revoke-old-tokens.",
    ),
    "--revoke-old-tokens": (
        tokens.revoke_old_tokens,
        "keep only the newest tokens",
        _COPY_TOKENS,
    ),
}


def add_init_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("directory", type=Path, metavar="DIR")
    action = parser.add_mutually_exclusive_group(required=True)
    action.add_argument(
        "--coordinator",
        action="append",
        metavar="HOST[:PORT]",
        help=f"once, or 3 times for failover (default port: {COORDINATOR_PORTS[0]})",
    )
    for option, (_, description, _) in RENEWALS.items():
        action.add_argument(
            option, dest="renewal", action="store_const", const=option, help=description
        )
    action.add_argument("--issue-token", metavar="NAME", help="write DIR/client-NAME; needs --role")
    action.add_argument("--revoke-token", metavar="NAME", help="remove a named token")
    parser.add_argument("--role", choices=ROLES, help="each includes the earlier ones")
    parser.add_argument(
        "--datasets",
        nargs="+",
        action="extend",
        metavar="NAME",
        help="limit the token to these datasets",
    )
    parser.add_argument(
        "--max-priority",
        type=int,
        metavar="NUMBER",
        help="the highest priority of the token's jobs",
    )
    parser.add_argument(
        "--etcd",
        action="append",
        metavar="HOST[:CLIENT_PORT:PEER_PORT]",
        help="3 times (default with 3 coordinators: their hosts, with ports 2379 and 2380)",
    )


def run_init(arguments: Namespace) -> int:
    if (arguments.issue_token is None) != (arguments.role is None):
        raise UsageError("--issue-token and --role must be used together")
    if arguments.role is None and (arguments.datasets, arguments.max_priority) != (None, None):
        raise UsageError("--datasets and --max-priority need --issue-token")
    if arguments.coordinator:
        parse_servers(arguments.coordinator, arguments.etcd)  # a usage error creates nothing
        arguments.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    elif arguments.etcd is not None:
        raise UsageError("--etcd can be combined only with --coordinator")
    with lock_directory(arguments.directory):
        return update_deployment(arguments)


def update_deployment(arguments: Namespace) -> int:
    root, next_step = arguments.directory, _COPY_TOKENS
    if arguments.coordinator:
        deployment.create_deployment(root, *parse_servers(arguments.coordinator, arguments.etcd))
        next_step = "Copy each directory to its machines, and keep `authority` on this one."
        if any(root.glob(pattern := f"etcd-*/{deployment.EMPTY_START_NAME}")):
            next_step += f" Then delete {root / pattern}."
    elif arguments.issue_token is not None:
        datasets = parse_dataset_names(arguments.datasets) if arguments.datasets else None
        try:
            tokens.issue_token(
                root, arguments.issue_token, arguments.role, datasets, arguments.max_priority
            )
        except ValueError as error:
            raise UsageError(f"--issue-token: {reword_validation_error(str(error))}") from error
    elif arguments.revoke_token is not None:
        tokens.revoke_token(root, arguments.revoke_token)
    else:
        renew, _, next_step = RENEWALS[arguments.renewal]
        renew(root)
    record = deployment.load_deployment(root)
    servers, named_tokens = record.servers, dict(sorted(record.current_named_tokens.items()))
    expiry = min(get_expiry((root / s.name / "certificate.pem").read_bytes()) for s in servers)
    targets = {server.name: server.host for server in servers}
    targets |= {"worker": "every worker", "cluster.json": "administrators", "ca.pem": "clients"}
    targets |= {directory: describe_token(x) for directory, x in named_tokens.items()}
    lines = [f"{root / name}  for {target}" for name, target in targets.items()]
    lines += [f"The certificates expire on {expiry:%Y-%m-%d}.", next_step]
    document = {
        "config": str(root / "cluster.json"),
        "servers": {server.name: server.list_urls()[0] for server in servers},
        "certificates_expire_at": expiry.timestamp(),
        "token_roles": {named.name: named.role for named in named_tokens.values()},
    }
    print_document(document, "\n".join(lines), arguments.json)
    return 0


def parse_dataset_names(names: list[str]) -> tuple[str, ...]:
    for name in names:
        try:
            msgspec.convert(name, DatasetName)
        except msgspec.ValidationError:
            message = f"--datasets: {name!r} is not a dataset's name. Separate names by spaces."
            raise UsageError(message) from None
    return tuple(dict.fromkeys(names))


def describe_token(named: NamedToken) -> str:
    rights = [f"role {named.role}"]
    if named.datasets:
        rights.append(f"datasets {' '.join(named.datasets)}")
    if named.max_priority is not None:
        rights.append(f"priority at most {named.max_priority}")
    return f"{named.name} ({', '.join(rights)})"


def parse_servers(
    coordinator_addresses: list[str], etcd_addresses: list[str] | None
) -> tuple[list[Server], list[Server]]:
    coordinators = parse_addresses("coordinator", coordinator_addresses, COORDINATOR_PORTS)
    members = parse_addresses("etcd", etcd_addresses or [], ETCD_PORTS)
    if len(coordinators) > 1 and not members:
        members = [Server(f"etcd-{n}", s.host, ETCD_PORTS) for n, s in enumerate(coordinators, 1)]
    if (len(coordinators), len(members)) not in ((1, 0), (3, 3)):
        raise UsageError("expected 1 --coordinator, or 3 with either no --etcd or 3 of them")
    addresses = [(server.host, port) for server in coordinators + members for port in server.ports]
    for host, port in addresses:
        if addresses.count((host, port)) > 1:
            raise UsageError(f"two servers would use port {port} of {host}; give each its own")
    return coordinators, members


def parse_addresses(
    role: str, addresses: list[str], default_ports: tuple[int, ...]
) -> list[Server]:
    servers = []
    for number, address in enumerate(addresses, 1):
        match = re.fullmatch(_ADDRESS_PATTERN, address.lower(), re.ASCII)
        ports = (tuple(map(int, match[3].split(":")[1:])) or default_ports) if match else ()
        if (
            match is None
            or len(ports) != len(default_ports)
            or not all(0 < p < 2**16 for p in ports)
        ):
            example = ":".join(["host.example.com", *map(str, default_ports)])
            raise UsageError(
                f"--{role} expects a host or an address such as {example}: {address!r}"
            )
        servers.append(Server(f"{role}-{number}", match[1] or match[2], ports))
    return servers
