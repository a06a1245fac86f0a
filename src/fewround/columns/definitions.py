"""The definition of a column: from its Arrow type or partition value, and across files."""

import re
from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from datetime import datetime
from itertools import pairwise
from typing import Any

import pyarrow as pa
from msgspec.structs import replace

from fewround.columns.logical_types import (
    CHAR,
    ISO_TIME,
    JULIAN_INT96,
    SPARK_INT96,
    get_column_kind,
    get_field_zone,
    get_stored_type,
)
from fewround.errors import RefusalError, suggest_match
from fewround.protocol.rows import UTC_ZONE, ColumnKind
from fewround.protocol.schema import (
    ColumnDefinition,
    ColumnType,
    LogicalKind,
    Schema,
    parse_definition,
)

LOGICAL_KINDS: dict[ColumnKind, LogicalKind] = {
    "integer": "number",
    "float": "number",
    "boolean": "boolean",
    "string": "text",
    "date": "date",
    "timestamp": "timestamp",
}
PANDAS_INDEX_PREFIX = "__index_level_"  # a rewrite adds such a column, or renumbers it
PARTITION_INTEGER = re.compile(r"0|-?[1-9][0-9]{0,17}")  # the text of an int64, as `str` writes it
_PARTITION_FLOAT = re.compile(
    r"-?(0|[1-9][0-9]*)(\.[0-9]+([eE][-+]?[0-9]{1,3})?|[eE][-+][0-9]{1,3})|-0|-?(inf|Infinity)"
)
# What writers put in a directory's name for a null. In a column of text, each is a label.
PARTITION_NULLS = frozenset({"", "NULL", "null", "None", "nan", "-nan", "NaN", "NaT", "<NA>"})
_KIND_PRECEDENCE: tuple[LogicalKind, ...] = ("timestamp", "date", "number", "boolean", "text")
TABLE_INSTANTS = "timestamp"  # a `ColumnDefinition.table_type`


def describe_field(field: pa.Field) -> ColumnDefinition | None:
    """Return None for a pandas index and for a type that no model can use."""
    kind = get_column_kind(field.type)
    if kind == "unsupported" and isinstance(field.type, pa.BaseExtensionType):
        kind = get_column_kind(field.type.storage_type)
    if kind == "unsupported" or field.name.startswith(PANDAS_INDEX_PREFIX):
        return None
    column_type = ColumnType(LOGICAL_KINDS[kind], get_field_zone(field))
    return ColumnDefinition(column_type, stored_type=get_stored_type(field))


def describe_partition(text: str, written_kind: LogicalKind | None = None) -> ColumnDefinition:
    """Return the kind that the writer recorded, or else the one in which `text` is written."""
    if written_kind:
        spelled = describe_partition(text)
        return replace(spelled, type=ColumnType(written_kind), has_only_nulls=False)
    if text in PARTITION_NULLS:
        return ColumnDefinition(ColumnType("text"), is_partition=True, has_only_nulls=True)
    is_long_integer = re.fullmatch("-?[1-9][0-9]{18}", text) and -(2**63) <= int(text) < 2**63
    if is_long_integer or PARTITION_INTEGER.fullmatch(text) or _PARTITION_FLOAT.fullmatch(text):
        fraction = text.partition(".")[2]
        return ColumnDefinition(
            ColumnType("number"),
            fraction_lengths=(len(fraction),) if fraction else (),
            has_padded_fraction=bool(re.fullmatch("[0-9]+0", fraction)),
            is_partition=True,
        )
    kind: LogicalKind = "text"
    if ISO_TIME.fullmatch(text):
        with suppress(ValueError):
            datetime.fromisoformat(text)
            kind = "timestamp" if ":" in text else "date"
    is_padded = bool(re.fullmatch("0[0-9]+", text))
    return ColumnDefinition(ColumnType(kind), has_padded_integer=is_padded, is_partition=True)


def infer_definition(definitions: Collection[ColumnDefinition]) -> ColumnDefinition:
    """Return the definition to which the files' `definitions` most likely convert.

    A stored type takes precedence over a partition value, and any type over stored text.
    Files with only nulls count only if no file has a value.
    """
    definitions = [item for item in definitions if not item.has_only_nulls] or definitions
    stored = [item for item in definitions if not item.is_partition]
    types = [item.type for item in stored or definitions]
    kinds = {item.kind for item in types}
    kind = next(kind for kind in _KIND_PRECEDENCE if kind in kinds)
    zones = {item.time_zone for item in types if item.kind == kind}
    is_factor = all(item.is_factor for item in types if item.kind == kind)
    column_type = ColumnType(kind, max(zones, key=bool), is_factor=is_factor)
    empty = ColumnDefinition(column_type, is_partition=True, has_only_nulls=True, is_complete=True)
    inferred = extend_definition(empty, definitions)
    has_common_kind = len(kinds) == 1 or kinds == {"date", "timestamp"}
    if not stored and (has_ambiguous_fractions(inferred) or not has_common_kind):
        return replace(inferred, type=ColumnType("text"))
    if len({zone or UTC_ZONE for zone in zones}) > 1 and not inferred.has_only_nulls:
        return replace(inferred, type=ColumnType("mixed"))
    return apply_writer_types(inferred, definitions)


def extend_definition(
    definition: ColumnDefinition, others: Collection[ColumnDefinition]
) -> ColumnDefinition:
    """Return `definition` with the categories and partition values of `others`. Its type stays."""
    items = [definition, *others]
    # The categories of an unordered categorical count only while the column has no order.
    is_unordered = all(item.is_unordered for item in items if item.categories)
    orders = {x.categories for x in others if x.categories and x.is_unordered == is_unordered}
    categories = definition.categories if definition.is_unordered == is_unordered else ()
    return ColumnDefinition(
        definition.type,
        merge_orders(categories, orders),
        tuple(sorted({length for item in items for length in item.fraction_lengths})),
        any(item.has_padded_fraction for item in items),
        any(item.has_padded_integer for item in items),
        all(item.is_partition for item in items),
        is_unordered and bool(categories or orders),
        all(item.has_only_nulls for item in items),
        any(item.has_unstored_order for item in items),
        table_type=definition.table_type,
        is_complete=definition.is_complete,
    )


def parse_declarations(column_types: Mapping[str, str], column_names: Collection[str]) -> Schema:
    """Return the declared definitions of a frame's or a file's columns, or raise `RefusalError`."""
    for name in sorted(column_types.keys() - set(column_names)):
        message = f"A type is declared for {name!r}, which is not a column."
        raise RefusalError("invalid_model", message + suggest_match(name, column_names), [name])
    try:
        return {name: parse_definition(text) for name, text in column_types.items()}
    except ValueError as error:
        raise RefusalError("invalid_model", f"{error}.", ["column_types"]) from None


def apply_declaration(
    definition: ColumnDefinition, declared: ColumnDefinition, files: Collection[ColumnDefinition]
) -> ColumnDefinition:
    """Return `definition` with the `declared` type and order, which override those of `files`."""
    column_type, kept = declared.type, definition.type
    if declared.categories:
        column_type = replace(column_type, is_padded=kept.is_padded, is_raw=kept.is_raw)
    if column_type.has_local_zone and not column_type.source_zone:
        source_zone = kept.source_zone if kept.has_same_values(column_type) else None
        source_zone = source_zone or _choose_source_zone(column_type, files)
        column_type = replace(column_type, source_zone=source_zone)
    keeps_order = column_type.kind == "text" and not declared.categories
    definition = replace(
        definition,
        type=column_type,
        categories=definition.categories if keeps_order else declared.categories,
        is_unordered=keeps_order and definition.is_unordered,
    )
    return apply_writer_types(definition, files)


def _choose_source_zone(declared: ColumnType, files: Collection[ColumnDefinition]) -> str | None:
    """Return the declared zone if `files` have times without one, and none has Spark's INT96.

    That is UTC, and loses its zone in any copy.
    """
    files = [item for item in files if not (item.has_only_nulls or item.is_partition)]
    if declared.is_raw:
        return declared.time_zone
    if any(item.stored_type in (SPARK_INT96, JULIAN_INT96) for item in files):
        return None
    lacks_zone = any(item.type.kind != "date" and not item.type.time_zone for item in files)
    return declared.time_zone if lacks_zone else None


def apply_writer_types(
    definition: ColumnDefinition, files: Collection[ColumnDefinition]
) -> ColumnDefinition:
    """Return `definition` with what the footers and table logs of `files` say about the values."""
    column_type = definition.type
    if column_type.is_raw:
        return definition
    if any(CHAR in (item.stored_type, item.table_type) for item in files):
        is_inferred = not column_type.is_declared and column_type.kind == "text"
        column_type = replace(column_type, is_padded=column_type.is_padded or is_inferred)
    unzoned = (item for item in files if not (item.type.time_zone or item.is_partition))
    if column_type.has_local_zone and any(item.table_type == TABLE_INSTANTS for item in unzoned):
        column_type = replace(column_type, source_zone=UTC_ZONE)
    table_types = {definition.table_type, *(item.table_type for item in files)}
    return replace(definition, type=column_type, table_type=max(table_types - {TABLE_INSTANTS}))


def complete_definition(
    definition: ColumnDefinition, files: Collection[ColumnDefinition]
) -> ColumnDefinition:
    """Return a `definition` of format 4 or earlier with what it lacks from all of its `files`."""
    column_type, found = definition.type, infer_definition(files) if files else definition
    zones = {item.type.time_zone for item in files if not item.has_only_nulls}
    if column_type.is_declared:
        definition = apply_declaration(definition, ColumnDefinition(column_type), files)
    elif column_type.has_same_values(ColumnType("timestamp")) and len(zones) == 1:
        definition = replace(definition, type=replace(column_type, time_zone=zones.pop()))
    has_order = definition.categories and not definition.is_unordered
    if column_type.kind == "text" and not (has_order or found.is_unordered):
        is_consistent = not any(
            contradicts_order(found.categories, x.categories) for x in files if not x.is_unordered
        )
        if found.categories and is_consistent:
            definition = replace(definition, categories=found.categories, is_unordered=False)
        has_unstored_order = found.has_unstored_order or not is_consistent
        definition = replace(definition, has_unstored_order=has_unstored_order)
    definition = replace(definition, has_only_nulls=found.has_only_nulls, is_complete=True)
    return apply_writer_types(definition, files)


def has_ambiguous_fractions(definition: ColumnDefinition) -> bool:
    """`1.10` is a decimal beside `1.25`, but a version beside `1.1`."""
    return definition.has_padded_fraction and len(definition.fraction_lengths) > 1


def contradicts_order(order: Sequence[Any], other: Iterable[Any]) -> bool:
    ranks = {label: rank for rank, label in enumerate(order)}
    return any(a > b for a, b in pairwise(ranks[label] for label in other if label in ranks))


def merge_orders(order: tuple[Any, ...], others: Iterable[tuple[Any, ...]]) -> tuple[Any, ...]:
    """Insert each run of new labels whose position the known labels around it determine."""
    for other in sorted(others, key=lambda x: (-len(x), x)):
        if contradicts_order(order, other):
            continue
        ranks = {label: rank for rank, label in enumerate(order)}
        known = [(index, ranks[label]) for index, label in enumerate(other) if label in ranks]
        gaps = list(pairwise([(-1, -1), *known, (len(other), len(order))]))
        for (start, lower_rank), (stop, upper_rank) in reversed(gaps):
            if upper_rank == lower_rank + 1 and stop > start + 1:
                order = (*order[:upper_rank], *other[start + 1 : stop], *order[upper_rank:])
    return order
