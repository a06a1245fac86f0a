"""The submitter that a token identifies, with its role and its limits."""

import hmac
import re
import tomllib
from collections.abc import Iterable
from contextlib import suppress
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from fewround.configuration import ROLES, CoordinatorConfiguration, Role
from fewround.coordinator.errors import ApiError

_STRING_OR_COMMENT = re.compile(r""""(?:[^"\\\n]|\\.)*"|'[^'\n]*'|#.*""")

_Owner = TypeVar("_Owner")


class Submitter(NamedTuple):
    name: str | None  # None for a token of `client_tokens`
    role: Role
    datasets: tuple[str, ...] | None = None  # None allows all
    max_priority: int | None = None

    def has_role(self, required_role: Role) -> bool:
        return ROLES.index(self.role) >= ROLES.index(required_role)

    def check_role(self, required_role: Role, action: str) -> None:
        if not self.has_role(required_role):
            raise ApiError(
                "forbidden",
                f"{action} needs the role {required_role!r}, and token {self.name!r} has the "
                f"role {self.role!r}.",
            )

    @property
    def key_owner(self) -> str | None:
        return find_key_owner(self.name, self.role, self.datasets is not None)

    def can_access(self, dataset: str) -> bool:
        return self.datasets is None or dataset in self.datasets

    def resolve_priority(self, priority: int, *, is_stated: bool) -> int:
        """Lower a default `priority` to `max_priority`, and refuse a stated one above it."""
        if self.max_priority is None or priority <= self.max_priority:
            return priority
        if is_stated:
            raise ApiError(
                "forbidden",
                f"The priority is {priority}, and token {self.name!r} allows at most "
                f"{self.max_priority}. Lower it, or omit it.",
            )
        return self.max_priority


UNNAMED_SUBMITTER = Submitter(None, "administer")


def find_key_owner(name: str | None, role: str, is_limited: bool) -> str | None:
    """Return who owns a token's idempotency keys. The cluster's administrators share theirs."""
    return None if role == "administer" and not is_limited else name


def list_tokens(configuration: CoordinatorConfiguration) -> list[str]:
    named_tokens = [named.token for named in configuration.named_tokens]
    return [*configuration.client_tokens, *configuration.worker_tokens, *named_tokens]


def select_listed_tokens(
    configuration: CoordinatorConfiguration, text: str
) -> CoordinatorConfiguration:
    """Return `configuration` with only the tokens that the invalid TOML `text` has as strings."""
    strings = set()
    for literal in _STRING_OR_COMMENT.findall(text):
        with suppress(tomllib.TOMLDecodeError):  # as for a comment
            strings.add(tomllib.loads(f"token = {literal}")["token"])
    return replace(
        configuration,
        client_tokens=[token for token in configuration.client_tokens if token in strings],
        worker_tokens=[token for token in configuration.worker_tokens if token in strings],
        named_tokens=[named for named in configuration.named_tokens if named.token in strings],
    )


def authenticate_client(authorization: bytes, configuration: CoordinatorConfiguration) -> Submitter:
    submitters = [(token, UNNAMED_SUBMITTER) for token in configuration.client_tokens]
    submitters += [
        (x.token, Submitter(x.name, x.role, x.datasets, x.max_priority))
        for x in configuration.named_tokens
    ]
    return _find_owner(authorization, submitters, "client")


def authenticate_worker(authorization: bytes, configuration: CoordinatorConfiguration) -> None:
    _find_owner(authorization, [(token, None) for token in configuration.worker_tokens], "worker")


def _find_owner(authorization: bytes, owners: Iterable[tuple[str, _Owner]], kind: str) -> _Owner:
    """Compare every token in constant time, so that the duration reveals none of them."""
    matches = [
        owner
        for token, owner in owners
        if hmac.compare_digest(authorization, f"Bearer {token}".encode())
    ]
    if not matches:
        raise ApiError("unauthorized", f"The request does not have a valid {kind} token.")
    return matches[0]
