"""The decoding of a request's query and body, as its row of the route table states them."""

from collections.abc import Hashable
from typing import Any

import msgspec
from aiohttp import web
from msgspec.structs import replace

from fewround.coordinator.errors import ApiError
from fewround.coordinator.http.dataset_limits import DatasetLimit
from fewround.coordinator.http.middleware import get_route, get_submitter
from fewround.coordinator.http.route_table import REPEATABLE_PARAMETERS, Query
from fewround.coordinator.leadership.leader import Leader


def read_query(request: web.Request) -> Query:
    values = {
        key: request.query.getall(key) if key in REPEATABLE_PARAMETERS else request.query[key]
        for key in request.query
    }
    try:
        return msgspec.convert(values, Query, strict=False)
    except msgspec.ValidationError as error:
        raise ApiError("invalid_request", f"Invalid query: {error}") from None


async def read_body(request: web.Request, leader: Leader, **defaults: str) -> Any:
    """Return the body, after a check against the token's datasets and highest priority."""
    try:
        # Untyped, a body of nested lists would take 40 times its size before it is rejected.
        fields = msgspec.json.decode(await request.read() or b"{}", type=dict[str, msgspec.Raw])
        content = msgspec.json.encode(defaults | fields)
        body = msgspec.json.decode(content, type=get_route(request).body)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise ApiError("invalid_request", f"Invalid request body: {error}") from None
    submitter = get_submitter(request)
    if submitter.datasets is not None:
        DatasetLimit(leader.repository, submitter).check_body(body)
    if submitter.max_priority is not None and hasattr(body, "priority"):
        priority = submitter.resolve_priority(body.priority, is_stated="priority" in fields)
        body = replace(body, priority=priority)
    return body


async def identify_request(request: web.Request) -> Hashable:
    """Return a key that a request with a `request_id` shares only with its retransmissions."""
    return request.path, get_submitter(request), await request.read()
