"""A *component*: a saved fit that another model has as an attachment, and names in `predict()`.

The arguments of a bound `predict` are the columns that it reads. Its constants are the component's
name, whether its exposure is 1, its digest, and the digests of the attachments that it needs.
"""

from collections.abc import Iterable
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression, iterate_nodes, list_columns
from fewround.lru import LruCache
from fewround.model.design.design import Design, Roles
from fewround.model.design.saved import load_model
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.attachments import list_digests, unpack_attachment
from fewround.protocol.saved_fits import SavedCoefficient
from fewround.protocol.schema import ColumnType, format_type
from fewround.protocol.specification import Graph, ModelSpecification


class ComponentSource(msgspec.Struct):
    """The fields that a result and a `SavedFit` share."""

    job_id: str
    model: ModelSpecification
    design: dict[str, Any]
    coefficients: list[SavedCoefficient]


class Component(NamedTuple):
    job_id: str
    design: Design
    coefficients: FloatArray
    digests: tuple[str, ...]  # of the attachments that it needs, also through its own components


_COMPONENTS = LruCache[str, Component](2**19, lambda item: len(item.coefficients) + 2**12)


def create_component_content(source: ComponentSource) -> dict[str, Any]:
    """Return the content of the attachment. Predictions need only the name of each graph."""
    design = load_model(msgspec.structs.asdict(source))[0]
    graphs: dict[str, str | Graph] = dict.fromkeys(design.specification.graphs or (), (("", ""),))
    design = replace(design, specification=replace(design.specification, graphs=graphs or None))
    return {"job_id": source.job_id, "design": design, "coefficients": source.coefficients}


def read_component(digest: str) -> Component:
    """Refuse a component that is damaged, or that needs an attachment which is missing."""
    if (component := _COMPONENTS.get_value(digest)) is None:
        try:
            document = msgspec.json.decode(unpack_attachment(digest), type=dict[str, Any])
        except (ValueError, msgspec.DecodeError, RecursionError) as error:
            raise RefusalError("invalid_model", f"A fit in `models` is damaged: {error}.") from None
        design, coefficients = load_model(document)
        model = design.specification
        digests = list_digests(msgspec.json.encode([model.tables, model.models]))
        for inner in (model.models or {}).values():
            digests += read_component(str(inner)).digests
        job_id = str(document.get("job_id"))
        component = Component(job_id, design, coefficients, tuple(dict.fromkeys(digests)))
        _COMPONENTS.put_value(digest, component)
    return component


def load_component(node: Expression) -> tuple[Design, FloatArray]:
    """Return the design and the coefficients whose mean is the value of the `predict` `node`."""
    _, design, coefficients, _ = read_component(str(node.constants[2]))
    if node.constants[1]:
        design = replace(design, roles=replace(design.roles, exposure=None))
    return design, coefficients


def check_component_types(expressions: Iterable[Expression], roles: Roles) -> None:
    """Refuse a component that would get other values through the types of `roles` than alone."""
    outer_types = dict(roles.column_types)
    for node in (x for x in iterate_nodes(expressions) if x.operator == "predict"):
        for name, inner in load_component(node)[0].roles.column_types:
            if name in list_columns(node) and _converts_twice(inner, outer_types.get(name, inner)):
                message = (
                    f"The model {node.constants[0]} reads column {name!r} as {format_type(inner)},"
                    f" and the model that names it as {format_type(outer_types[name])}, so its"
                    " values would be converted twice. Fit both with one type."
                )
                raise RefusalError("invalid_model", message, [name])


def _converts_twice(inner: ColumnType, outer: ColumnType) -> bool:
    """1.46 becomes 1.5 and then 2. A time becomes local, and then loses its zone."""
    if inner.declared_scale is not None and outer.declared_scale is not None:
        return outer.declared_scale > inner.declared_scale
    is_zoneless = inner.kind == "timestamp" and inner.is_declared and not inner.time_zone
    return is_zoneless and outer.is_declared and outer.has_local_zone
