"""A row of the route table, from which the router, the access checks and OpenAPI derive."""

import re
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import KW_ONLY, dataclass, field
from typing import Annotated, Any, Literal, get_args

import msgspec
from aiohttp import web
from msgspec import Meta, Struct

from fewround.configuration import Role
from fewround.coordinator.leadership.leader import Access
from fewround.limits import MAXIMUM_REQUEST_BYTES
from fewround.protocol.dashboard import CoefficientOrder
from fewround.protocol.results import ManifestForm

READ_METHODS = ("GET", "HEAD")
# What keeps a second copy of a request from having a second effect:
# "receipt": the store saves the header `Request-Id` with the effect.
# "request_id": the handler recognizes that field of the body.
# "immutable_target": the path names content, or a job, whose id and final state never return.
Deduplication = Literal["receipt", "request_id", "immutable_target"]
SubjectKind = Literal["dataset", "model", "job", "run"]
_JobIds = Annotated[tuple[str, ...], Meta(description="Ids of jobs")]
_SUBJECT_PATTERNS: dict[SubjectKind, str] = {
    "dataset": r"/datasets/\{(\w+)\}",
    "model": r"/models/\{(\w+)\}",
    "job": r"\{(\w*job_id)\}",
    "run": r"\{(\w*run_id)\}",
}


class Query(Struct, forbid_unknown_fields=True):
    """The query parameters of all routes. One that names jobs must have the type `_JobIds`."""

    wait: Annotated[float, Meta(ge=0, le=3600)] = 0.0
    limit: Annotated[int, Meta(ge=0, le=10**9)] | None = None
    manifest: Literal[ManifestForm, "split"] = "full"
    known_digest: str = ""
    if_silent: bool = False
    allow_loss: bool = False
    per_value: bool = False
    snapshot: str | None = None
    parent: str | None = None
    from_snapshot: str | None = msgspec.field(default=None, name="from")
    to_snapshot: str | None = msgspec.field(default=None, name="to")
    known_revision: str = ""
    match: str = ""
    order: CoefficientOrder = "change"
    evaluation: _JobIds = ()
    recomputation: _JobIds = ()
    severity: _JobIds = ()
    times: _JobIds = ()
    format: Literal["sql", "xlsx"] = "sql"
    table: str | None = None
    column: str | None = None
    round: int | None = None
    base: tuple[str, ...] = ()


JOB_PARAMETERS = [x.encode_name for x in msgspec.structs.fields(Query) if x.type == _JobIds]
REPEATABLE_PARAMETERS = [x.encode_name for x in msgspec.structs.fields(Query) if x.default == ()]


@dataclass(frozen=True)
class Route:
    """`handler` takes the request, and the `Leader` unless `access` is None.

    `response` is the type of the JSON body, a tuple of alternatives, or media types as text.
    """

    method: str
    path: str
    handler: Callable[..., Awaitable[web.StreamResponse]]
    summary: str
    response: Any
    _: KW_ONLY
    body: Any = None  # the type of the JSON body, or a media type
    max_body_bytes: int = MAXIMUM_REQUEST_BYTES
    query: tuple[str, ...] = ()  # keys of `Query`
    other_responses: Mapping[int, Any] = field(default_factory=dict)  # successes, by status code
    # By default, "read" for GET and "administer" for other methods. None needs no client token.
    role: Role | Literal["default"] | None = "default"
    access: Access | None = Access.CURRENT
    # The handler omits the datasets that the token may not access, or its response has none.
    filters_datasets: bool = False
    deduplication: Deduplication = "receipt"  # only of a route that `may_write`
    needs_quorum: bool = True  # likewise; False if none of its writes `is_decision`

    @property
    def pattern(self) -> str:
        """The path without the regular expressions of its parameters."""
        return re.sub(r"\{(\w+):.*?\}", r"{\1}", self.path)

    @property
    def required_role(self) -> Role | None:
        if self.role == "default":
            return "read" if self.method in READ_METHODS else "administer"
        return self.role

    @property
    def may_write(self) -> bool:
        return self.method not in READ_METHODS and self.required_role != "read"

    @property
    def has_receipt(self) -> bool:
        return self.may_write and self.deduplication == "receipt"

    @property
    def router_path(self) -> str:
        """The path for aiohttp, whose default pattern of a parameter matches no brace."""
        return re.sub(r"\{(\w+)\}", r"{\1:[^/]+}", self.path)

    @property
    def subjects(self) -> dict[str, SubjectKind]:
        """The path's parameters that belong to a dataset."""
        return {
            name: kind
            for kind, pattern in _SUBJECT_PATTERNS.items()
            for name in re.findall(pattern, self.pattern)
        }

    @property
    def body_types(self) -> tuple[Any, ...]:
        return get_args(self.body) or (self.body,)

    @property
    def accepts_limited_tokens(self) -> bool:
        """Whether a token with a list of datasets may use it. A route of the cluster is closed."""
        has_dataset = all("dataset" in getattr(x, "__struct_fields__", ()) for x in self.body_types)
        return bool(self.subjects) or has_dataset or self.filters_datasets
