"""The column types of a design of release 0.5.0 or earlier."""

from collections.abc import Mapping
from typing import Any

import msgspec
from msgspec.structs import replace

from fewround.columns.definitions import describe_partition, get_canonical_text
from fewround.expressions.nodes import iterate_nodes, list_columns
from fewround.model.design.column_types import add_column_types
from fewround.model.design.design import Design, Roles
from fewround.model.design.upgrade.inputs import (
    MATCHING_OPERATORS,
    list_expressions,
    list_text_labels,
)
from fewround.protocol.schema import ColumnType, Int96Writer


class _EarlierRoles(msgspec.Struct):
    text_columns: tuple[str, ...] = ()
    time_zones: tuple[tuple[str, str], ...] = ()
    ignores_logical_types: bool = True


def upgrade_column_types(design: Design, saved_roles: Mapping[str, Any]) -> Design:
    """Return `design` with the types in which its release read the columns.

    Releases before 0.4.0 saved only some column types, and 0.2.0 no logical ones.
    """
    earlier = msgspec.convert(saved_roles, _EarlierRoles)
    types = {name: ColumnType("timestamp", zone) for name, zone in earlier.time_zones}
    types |= dict.fromkeys(earlier.text_columns, ColumnType("text", is_declared=True))
    roles = replace(design.roles, ignores_logical_types=earlier.ignores_logical_types)
    roles = add_column_types(roles, types)
    if "legacy_columns" not in saved_roles:  # release 0.4.0 or earlier
        roles = replace(
            roles, column_types=_restrict_text_conversions(replace(design, roles=roles))
        )
        untyped = set(list_columns(*list_expressions(design))) - dict(roles.column_types).keys()
        roles = replace(roles, untyped_columns=tuple(sorted(untyped)))
        roles = _ignore_int96_writers(roles, ("arrow", "spark"))
    elif "untyped_columns" not in saved_roles:  # saved before Spark's footer was read
        roles = _ignore_int96_writers(roles, ("spark",))
    return replace(design, roles=roles)


def _ignore_int96_writers(roles: Roles, writers: tuple[Int96Writer, ...]) -> Roles:
    types = dict(roles.column_types)
    for name, item in types.items():
        if item.declares_local_zone and not item.stores_utc:
            types[name] = replace(item, ignored_int96_writers=writers)
    return replace(roles, column_types=tuple(types.items()))


def _restrict_text_conversions(design: Design) -> tuple[tuple[str, ColumnType], ...]:
    """Return `column_types`, without `is_declared` where a value's text could match no label.

    Those releases set it for directories such as `x=True`, although a boolean converts to `true`.
    If only some labels are spelled so, their values become `ambiguous_texts`.
    """
    types = dict(design.roles.column_types)
    for name, column_type in types.items():
        if column_type.kind == "text" and column_type.is_declared:
            labels = list_text_labels(design, name)
            value_texts = [
                label
                for label in labels
                if label.lower() in ("true", "false")
                or describe_partition(label).type.kind != "text"
            ]
            if value_texts and all(
                describe_partition(x).has_noncanonical_text for x in value_texts
            ):
                types[name] = replace(column_type, is_declared=False)
            else:
                texts = _list_ambiguous_texts(design, name)
                types[name] = replace(column_type, ambiguous_texts=texts)
    return tuple(types.items())


def _list_ambiguous_texts(design: Design, name: str) -> tuple[str, ...]:
    """Return the texts such as `1` that the model has only in another spelling, such as `1.0`."""
    labels = {
        x for item in design.factors if name in list_columns(item.expression) for x in item.levels
    }
    for node in iterate_nodes(list_expressions(design)):
        if node.operator in MATCHING_OPERATORS and name in list_columns(node):
            labels.update(node.constants)
            labels.update(x.constants[0] for x in node.arguments if x.operator == "constant")
    texts = {get_canonical_text(label) for label in labels if isinstance(label, str)}
    return tuple(sorted(texts.difference(labels)))
