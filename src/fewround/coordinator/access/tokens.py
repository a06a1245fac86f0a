"""The submitter that a token identifies, and the role that a request needs."""

import hmac
from collections.abc import Iterable
from typing import NamedTuple, TypeVar

from fewround.configuration import ROLES, CoordinatorConfiguration, Role
from fewround.coordinator.errors import ApiError
from fewround.protocol.messages import CONNECT_PATH

_ROUTES_WITHOUT_CLIENT_TOKEN = {"/healthz", "/readyz", CONNECT_PATH}
_SUBMIT_ROUTES = {("POST", "/v1/jobs"), ("POST", "/v1/jobs/{job_id}/cancel")}
_QUERY_ROUTES = {("POST", "/v1/datasets/{name}/block-states")}  # they read, with a body
READ_METHODS = ("GET", "HEAD")

_Owner = TypeVar("_Owner")


class Submitter(NamedTuple):
    name: str | None  # None for a token of `client_tokens`
    role: Role

    def check_role(self, required_role: Role, action: str) -> None:
        if ROLES.index(self.role) < ROLES.index(required_role):
            raise ApiError(
                "forbidden",
                f"{action} needs the role {required_role!r}, and token {self.name!r} has the "
                f"role {self.role!r}.",
            )


UNNAMED_SUBMITTER = Submitter(None, "administer")


def get_required_role(method: str, route: str) -> Role | None:
    """`route` is a path pattern. A new route that writes needs "administer" by default."""
    if method in READ_METHODS or (method, route) in _QUERY_ROUTES:
        return None if route in _ROUTES_WITHOUT_CLIENT_TOKEN else "read"
    return "submit" if (method, route) in _SUBMIT_ROUTES else "administer"


def list_tokens(configuration: CoordinatorConfiguration) -> list[str]:
    named_tokens = [named.token for named in configuration.named_tokens]
    return [*configuration.client_tokens, *configuration.worker_tokens, *named_tokens]


def authenticate_client(authorization: bytes, configuration: CoordinatorConfiguration) -> Submitter:
    submitters = [(token, UNNAMED_SUBMITTER) for token in configuration.client_tokens]
    submitters += [(x.token, Submitter(x.name, x.role)) for x in configuration.named_tokens]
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
