"""The column types of a design of release 0.5.0 or earlier."""

from collections.abc import Mapping
from typing import Any

import msgspec
from msgspec.structs import replace

from fewround.expressions.nodes import create_column, list_columns
from fewround.model.design.decimal_columns import find_decimal_columns
from fewround.model.design.design import Design
from fewround.model.design.type_conflicts import find_hashed_columns
from fewround.model.design.upgrade.inputs import list_expressions, list_text_labels
from fewround.protocol.rows import UTC_ZONE
from fewround.protocol.schema import ColumnType


class _SavedType(msgspec.Struct):
    int96_writers: tuple[str, ...] = ()  # of the fitted files
    ignored_int96_writers: tuple[str, ...] = ()  # whose INT96 an earlier fit read as local times


class _SavedRoles(msgspec.Struct):
    text_columns: tuple[str, ...] = ()  # up to 0.3.0, which saved no other types than these two
    time_zones: tuple[tuple[str, str], ...] = ()
    ignores_logical_types: bool = True  # the model is from 0.2.0
    column_types: tuple[tuple[str, _SavedType], ...] = ()
    legacy_columns: tuple[str, ...] | None = None  # None up to 0.4.0


def upgrade_column_types(design: Design, saved_roles: Mapping[str, Any]) -> Design:
    """Return `design` with the saved types, and with declarations of what its release assumed."""
    saved = msgspec.convert(saved_roles, _SavedRoles)
    types = {name: ColumnType("timestamp", zone) for name, zone in saved.time_zones}
    types |= dict.fromkeys(saved.text_columns, ColumnType("text", is_raw=True))
    types |= design.roles.column_types
    hashed_names = find_hashed_columns(list_expressions(design))
    for name, item in types.items():
        writers = dict(saved.column_types).get(name, _SavedType())
        if item.kind == "text":  # it kept the padding of CHAR
            has_padding = any(label.endswith(" ") for label in list_text_labels(design, name))
            is_raw = has_padding or name in hashed_names or saved.ignores_logical_types
            types[name] = replace(item, is_raw=item.is_raw or is_raw)
        elif item.kind in ("date", "timestamp") and not item.source_zone:
            ignores_int96 = item.is_declared and saved.legacy_columns is None
            is_raw = item.has_local_zone and bool(ignores_int96 or writers.ignored_int96_writers)
            source_zone = None if "spark" in writers.int96_writers else item.time_zone or UTC_ZONE
            types[name] = replace(item, source_zone=source_zone, is_raw=is_raw)
    if saved.ignores_logical_types:
        types = {name: item for name, item in types.items() if item.kind in ("number", "text")}
    return replace(design, roles=replace(design.roles, column_types=tuple(sorted(types.items()))))


def add_missing_types(design: Design, saved_roles: Mapping[str, Any]) -> Design:
    """Return `design` with a type for each column. Releases before 0.4.0 read most as stored.

    Release 0.2.0 read all times in UTC, and an extension type as its storage. All releases
    computed steps from the stored value of a float32.
    """
    is_raw = msgspec.convert(saved_roles, _SavedRoles).ignores_logical_types
    stored = ColumnType("stored", UTC_ZONE if is_raw else None, source_zone=UTC_ZONE, is_raw=is_raw)
    slopes = {item.expression for item in design.variables}
    types = {
        name: ColumnType("number", is_raw=is_raw) if create_column(name) in slopes else stored
        for name in list_columns(*list_expressions(design))
    }
    types |= design.roles.column_types
    names = set[str]().union(*map(find_decimal_columns, list_expressions(design)))
    names.update(*(find_decimal_columns(item.expression, True) for item in design.factors))
    for name in names:
        if types[name].kind in ("number", "stored"):
            types[name] = replace(types[name], scale="stored")
    return replace(design, roles=replace(design.roles, column_types=tuple(sorted(types.items()))))
