"""The renewal, issue and revocation of a deployment's tokens, which keep the operator's edits."""

import secrets
import tomllib
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import asdict, replace

from fewround.cluster.deployment import (
    RECORD,
    Deployment,
    create_configuration_files,
    format_client_directory,
    load_deployment,
)
from fewround.cluster.formats import format_json, update_toml, write_private_file
from fewround.cluster.state import ClusterError
from fewround.configuration import NamedToken, Role


class _AcceptedTokens(Struct, frozen=True):
    """The lists of one coordinator.toml."""

    client_tokens: list[str] = []
    worker_tokens: list[str] = []
    named_tokens: list[NamedToken] = []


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


def issue_token(
    root: Path,
    name: str,
    role: Role,
    datasets: tuple[str, ...] | None = None,
    max_priority: int | None = None,
) -> None:
    """Raise `ValueError` if `name` or a limit is invalid."""
    issued = NamedToken(name, role, secrets.token_hex(32), datasets, max_priority)
    msgspec.convert(asdict(issued), NamedToken)
    tokens = load_deployment(root).named_tokens
    if any(named.name == name for named in tokens):
        raise ClusterError(f"token {name!r} exists; to replace it, use --revoke-token first")
    authority = (root / "ca.pem").read_bytes()
    update_tokens(root, named_tokens=[*tokens, issued])
    authority_path = root / format_client_directory(name) / "ca.pem"
    write_private_file(authority_path, authority)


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
    """Set the lists of `Deployment` in `tokens`, and apply only that change to every file.

    The record gains a token first and loses it last, so an interruption leaves none unrecorded.
    """
    previous = load_deployment(root)
    deployment = replace(previous, **tokens)
    contents: dict[str, str] = {}
    for server in deployment.coordinators:
        path = f"{server.name}/coordinator.toml"
        contents[path] = _edit_coordinator_file(root / path, previous, deployment)
    defaults, previous_tokens = create_configuration_files(deployment), _index_tokens(previous)
    added = dict(_index_tokens(deployment).items() - previous_tokens.items())
    for path, token in added.items():
        is_new = path.startswith(format_client_directory("")) and not (root / path).exists()
        text = defaults[path].decode() if is_new else (root / path).read_text()
        contents[path] = _replace_token(root / path, text, token)
    record = {RECORD: format_json(deployment).decode()}
    for path, text in (record | contents if added else contents | record).items():
        (root / path).parent.mkdir(mode=0o700, exist_ok=True)
        write_private_file(root / path, text.encode())


def _index_tokens(deployment: Deployment) -> dict[str, str]:
    """Return the current token of each worker's or client's file, by its path."""
    named = deployment.current_named_tokens
    return {f"{directory}/cluster.json": named[directory].token for directory in named} | {
        "worker/worker.toml": deployment.worker_tokens[0],
        "cluster.json": deployment.client_tokens[0],
    }


def _edit_coordinator_file(path: Path, previous: Deployment, deployment: Deployment) -> str:
    text = path.read_text()
    try:
        accepted = msgspec.convert(tomllib.loads(text), _AcceptedTokens)
    except ValueError:  # its message may quote a token
        raise ClusterError(f"{path} has invalid TOML or tokens; no file was changed") from None
    edited = _AcceptedTokens(
        _merge_tokens(accepted.client_tokens, previous.client_tokens, deployment.client_tokens),
        _merge_tokens(accepted.worker_tokens, previous.worker_tokens, deployment.worker_tokens),
        _merge_named_tokens(accepted.named_tokens, previous.named_tokens, deployment.named_tokens),
    )
    changes = {
        key: value for key, value in asdict(edited).items() if value != getattr(accepted, key)
    }
    return update_toml(text, changes)


def _merge_tokens(accepted: list[str], previous: list[str], recorded: list[str]) -> list[str]:
    """Apply the change from `previous` to `recorded`. A list that was emptied stays empty."""
    if not accepted or previous == recorded:
        return accepted
    kept = (token for token in accepted if token in recorded or token not in previous)
    return list(dict.fromkeys([recorded[0], *kept])) if recorded else []


def _merge_named_tokens(
    accepted: list[NamedToken], previous: list[NamedToken], recorded: list[NamedToken]
) -> list[NamedToken]:
    """Each name keeps the role and the limits that it has in `accepted`."""
    entries, known_names = {x.name: x for x in accepted}, {x.name for x in previous}
    issued = [named for named in recorded if named.name not in known_names]
    if names := [named.name for named in issued if named.name in entries]:
        raise ClusterError(f"a coordinator.toml has a token {names[0]!r}; choose another name")
    merged = []
    for name, entry in entries.items():
        lists = ([x.token for x in y if x.name == name] for y in (accepted, previous, recorded))
        merged += [replace(entry, token=token) for token in _merge_tokens(*lists)]
    revoked = {x.token for x in previous} - {x.token for x in recorded}  # under any name
    return [named for named in merged if named.token not in revoked] + issued


def _replace_token(path: Path, text: str, token: str) -> str:
    """Return `text`, of the TOML or JSON file `path`, with the setting `token`."""
    try:
        if path.suffix == ".json":
            return format_json(msgspec.json.decode(text, type=dict) | {"token": token}).decode()
        return update_toml(text, {"token": token})
    except ValueError:  # its message may quote a token
        raise ClusterError(
            f"{path} is invalid, so token cannot be set; no file was changed"
        ) from None
