"""The OpenAPI document of the route table, with the JSON schemas of its message types."""

import re
from collections.abc import Iterator, Sequence
from typing import Any

import msgspec

from fewround import __version__
from fewround.addresses import REQUEST_ID_HEADER
from fewround.coordinator.errors import STATUS_CODES
from fewround.coordinator.http.route_table import Query, Route
from fewround.protocol.api import DEFAULT_JOB_KIND
from fewround.protocol.job_kinds import JOB_KINDS
from fewround.protocol.responses import ErrorResponse

_Schema = dict[str, Any]
_REFERENCE_TEMPLATE = "#/components/schemas/{name}"


def create_openapi_document(routes: Sequence[Route]) -> dict[str, Any]:
    types = list(dict.fromkeys([Query, ErrorResponse, *_iterate_types(routes)]))
    references, components = msgspec.json.schema_components(types, ref_template=_REFERENCE_TEMPLATE)
    schemas = dict(zip(types, references, strict=True))
    parameters = components.pop(Query.__name__)["properties"]
    components[JOB_KINDS[DEFAULT_JOB_KIND].submission_type.__name__]["required"].remove("kind")
    components["ErrorDetails"]["properties"]["code"]["enum"] = list(STATUS_CODES)
    paths: dict[str, dict[str, Any]] = {}
    for route in routes:
        operation = _describe_operation(route, schemas, parameters)
        paths.setdefault(route.pattern, {})[route.method.lower()] = operation
    error = {"description": "An error", "content": _describe_content(ErrorResponse, schemas)}
    document = {
        "openapi": "3.1.0",
        "info": {"title": "fewround", "version": __version__},
        "paths": paths,
        "components": {
            "schemas": components,
            "responses": {"Error": error},
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }
    converted: dict[str, Any] = _convert_patterns(msgspec.to_builtins(document))
    return converted


def _list_alternatives(content: Any) -> tuple[Any, ...]:
    return content if isinstance(content, tuple) else (content,)


def _iterate_types(routes: Sequence[Route]) -> Iterator[Any]:
    for route in routes:
        for content in (route.body_types, route.response, *route.other_responses.values()):
            yield from (x for x in _list_alternatives(content) if x and not isinstance(x, str))


def _describe_operation(
    route: Route, schemas: dict[Any, _Schema], parameters: dict[str, _Schema]
) -> dict[str, Any]:
    responses = {
        str(status_code): {"description": "Success", "content": _describe_content(content, schemas)}
        for status_code, content in {200: route.response, **route.other_responses}.items()
    }
    operation = {
        "operationId": route.handler.__name__.lstrip("_"),
        "summary": route.summary,
        "parameters": [
            *(
                {"name": name, "in": "path", "required": True, "schema": {"type": "string"}}
                for name in re.findall(r"\{(\w+)\}", route.pattern)
            ),
            *({"name": name, "in": "query", "schema": parameters[name]} for name in route.query),
            *[{"name": REQUEST_ID_HEADER, "in": "header", "schema": {"type": "string"}}]
            * route.has_receipt,
        ],
        "responses": responses | {"default": {"$ref": "#/components/responses/Error"}},
        "security": [{"token": [route.required_role]}] if route.required_role else [],
    }
    if route.body:
        content = _describe_content(route.body_types, schemas)
        operation["requestBody"] = {"required": True, "content": content}
    return operation


def _describe_content(content: Any, schemas: dict[Any, _Schema]) -> dict[str, Any]:
    """Return the media types of `content`, which has the form of `Route.response`."""
    alternatives = dict.fromkeys(_list_alternatives(content))
    media_types: dict[str, Any] = {x: {} for x in alternatives if isinstance(x, str)}
    if options := [schemas[x] for x in alternatives if x and not isinstance(x, str)]:
        schema = {"anyOf": options} if len(options) > 1 else options[0]
        media_types["application/json"] = {"schema": schema}
    return media_types


def _convert_patterns(value: Any) -> Any:
    """JSON Schema has the regular expressions of ECMAScript, which lack Python's anchors."""
    if isinstance(value, list | tuple):
        return list(map(_convert_patterns, value))
    if not isinstance(value, dict):
        return value
    return {
        key: item.replace(r"\A", "^").replace(r"\Z", "$")
        if key == "pattern" and isinstance(item, str)
        else _convert_patterns(item)
        for key, item in value.items()
    }
