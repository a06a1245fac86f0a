"""The definition of a column: from its Arrow type or partition value, and across files."""

import re
from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress
from datetime import datetime
from itertools import pairwise
from typing import Any

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from fewround.columns.logical_types import (
    INT96_KEY,
    ISO_TIME,
    UTC_KEY,
    get_column_kind,
    get_time_zone,
    get_unknown_extension,
)
from fewround.columns.operations import convert_to_labels
from fewround.protocol.rows import UTC_ZONE, ColumnKind
from fewround.protocol.schema import ColumnDefinition, ColumnType, Int96Writer, LogicalKind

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
# Periods that begin with the year, such as 2024-01 and 2024Q1, which code points sort. Other digits
# may have any order, as the months of a fiscal year do.
SORTABLE_LABEL = re.compile(r"(19|20)\d\d(\d{4}|[-/ ]?([QH]\d|[WM]?\d\d))?")
_KIND_PRECEDENCE: tuple[LogicalKind, ...] = ("timestamp", "date", "number", "boolean", "text")
_INT96_WRITERS: dict[bytes, Int96Writer] = {INT96_KEY: "arrow", UTC_KEY: "spark"}


def describe_field(field: pa.Field) -> ColumnDefinition | None:
    """Return None for a pandas index and for a type that no model can use."""
    kind = LOGICAL_KINDS.get(get_column_kind(field.type))
    if kind is None or get_unknown_extension(field) or field.name.startswith(PANDAS_INDEX_PREFIX):
        return None
    keys = (field.metadata or {}) if kind == "timestamp" else {}
    writer = next((x for key, x in _INT96_WRITERS.items() if key in keys), None)
    return ColumnDefinition(ColumnType(kind, get_time_zone(field.type)), int96_writer=writer)


def add_int96_writers(column_type: ColumnType, files: Iterable[ColumnDefinition]) -> ColumnType:
    writers = {x.int96_writer for x in files if x.int96_writer and not x.has_only_nulls}
    return replace(column_type, int96_writers=tuple(sorted({*writers, *column_type.int96_writers})))


def describe_partition(text: str, written_kind: LogicalKind | None = None) -> ColumnDefinition:
    """Return the kind that the writer recorded, or else the one in which `text` is written."""
    if written_kind:
        return replace(
            describe_partition(text), type=ColumnType(written_kind), has_only_nulls=False
        )
    if text in PARTITION_NULLS:
        return ColumnDefinition(ColumnType("text"), is_partition=True, has_only_nulls=True)
    is_long_integer = re.fullmatch("-?[1-9][0-9]{18}", text) and -(2**63) <= int(text) < 2**63
    is_integer = is_long_integer or PARTITION_INTEGER.fullmatch(text)
    if is_integer or _PARTITION_FLOAT.fullmatch(text):
        fraction = text.partition(".")[2]
        return ColumnDefinition(
            ColumnType("number"),
            fraction_lengths=(len(fraction),) if fraction else (),
            has_padded_fraction=bool(re.fullmatch("[0-9]+0", fraction)),
            is_partition=True,
            has_noncanonical_text=not is_integer and text != _format_entry("float", float(text)),
        )
    kind: LogicalKind = "text"
    canonical_text = text.lower() if text.lower() in ("true", "false") else text
    if ISO_TIME.fullmatch(text):
        with suppress(ValueError):
            canonical_text = _format_time(text)
            kind = "timestamp" if ":" in text else "date"
    return ColumnDefinition(
        ColumnType(kind),
        has_padded_integer=bool(re.fullmatch("0[0-9]+", text)),
        is_partition=True,
        has_noncanonical_text=text != canonical_text,
    )


def get_canonical_text(text: str) -> str:
    """Return the text to which the value of the partition directory `text` converts."""
    definition = describe_partition(text)
    if not definition.has_noncanonical_text:
        return text
    if definition.type.kind == "text":
        return text.lower()
    if definition.type.kind == "number":
        return _format_entry("float", float(text))
    return _format_time(text)


def _format_time(text: str) -> str:
    time = np.datetime64(datetime.fromisoformat(text).replace(tzinfo=None), "us")
    return _format_entry("timestamp", time)


def _format_entry(kind: ColumnKind, entry: object) -> str:
    return str(convert_to_labels(kind, np.array([entry]))[0])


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
    inferred = extend_definition(ColumnDefinition(column_type, is_partition=True), definitions)
    has_common_kind = len(kinds) == 1 or kinds == {"date", "timestamp"}
    if not stored and (has_ambiguous_fractions(inferred) or not has_common_kind):
        return replace(inferred, type=ColumnType("text"))
    if len({zone or UTC_ZONE for zone in zones}) > 1 and not inferred.has_only_nulls:
        return replace(inferred, type=ColumnType("mixed"))
    return inferred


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
        any(item.has_noncanonical_text for item in items),
        all(item.has_only_nulls for item in items),
        any(item.has_unstored_order for item in items),
        any(item.is_zone_checked for item in items),
    )


def restore_zone(
    definition: ColumnDefinition, files: Iterable[ColumnDefinition]
) -> ColumnDefinition:
    """Return a `definition` that `may_lack_zone` with the zone, if all `files` name the same."""
    zones = {item.type.time_zone for item in files if not item.has_only_nulls}
    zone = zones.pop() if len(zones) == 1 else None
    return replace(
        definition, type=replace(definition.type, time_zone=zone), is_zone_checked=zone is None
    )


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
