"""The one conversion of a stored column to its logical type. See docs/column-types.md.

A commit hashes rows through `convert_to_type`. A fit saves the types of its columns in `Roles`, so
its passes, a refit and `predict` read them through `interpret_column`, which calls the same code.
"""

import dataclasses
import re
from collections.abc import Callable, Container, Mapping
from typing import Any

import numpy as np
from msgspec.structs import replace

from fewround.columns.construction import create_null_column
from fewround.columns.decimals import format_decimals, parse_decimals
from fewround.columns.definitions import (
    LOGICAL_KINDS,
    PARTITION_NULLS,
    describe_partition,
    infer_definition,
)
from fewround.columns.infinite_times import convert_to_days, mark_infinite_times
from fewround.columns.logical_types import CHAR, INT96_TYPES, ZONED_INT96
from fewround.columns.operations import (
    MICROSECONDS_PER_DAY,
    NUMERIC_KINDS,
    TIME_KINDS,
    convert_to_labels,
    count_rows,
    get_entries,
    index_column,
    is_entirely_null,
    mark_nan_as_null,
    mark_nulls,
)
from fewround.columns.text import compose_column
from fewround.expressions.nodes import Expression, create_column, list_columns
from fewround.expressions.operands import KIND_NAMES, Array, EvaluationError, apply_function
from fewround.expressions.times import (
    convert_to_local_times,
    convert_to_timestamps,
    has_text_without_offset,
)
from fewround.model.design.design import Roles
from fewround.model.design.stored_types import (
    ConversionError,
    apply_scale,
    apply_stored_type,
    trim_padding,
)
from fewround.protocol.rows import UTC_ZONE, Column
from fewround.protocol.schema import ColumnType, format_type

_COLUMN = create_column("")
_STORED = ColumnType("stored")
_INTEGER = re.compile(r"[-+]?0*[0-9]{1,19}(\.0*)?")
# A float64 tells apart no more than 17 significant digits.
_FLOAT = re.compile(
    r"[-+]?(?=\.?[0-9])[0.]*+(\.?[0-9]){0,17}\.?0*([eE][-+]?[0-9]{1,3})?|NaN|nan|-?(inf|Infinity)"
)
_MAXIMUM_NUMBER_LENGTH = 400  # the longest float64 without an exponent has 327 characters
_BOOLEANS = {"false": 0, "true": 1, "0": 0, "1": 1}


def convert_to_type(column: Column, column_type: ColumnType) -> Column:
    """Return `column` with the kind and zone of `column_type`, or raise `ConversionError`."""
    column = parse_decimals(column)
    if column_type.is_raw and column.stored_type in INT96_TYPES:
        column = dataclasses.replace(column, time_zone=None)
    if column.stored_type == CHAR and column_type.kind not in ("text", "stored"):
        column = trim_padding(column)
    kind = LOGICAL_KINDS.get(column.kind)
    if kind is None or (kind, column.time_zone) == (column_type.kind, column_type.time_zone):
        return column
    if column_type.kind == "stored":
        return _convert_as_stored(column, column_type)
    column = _mark_partition_nulls(mark_nan_as_null(column))
    if is_entirely_null(column):
        return column
    if column_type.kind == "mixed":
        problem = "has different types or time zones in different files. With one of them as TYPE,"
        raise ConversionError(problem, "TYPE")
    try:
        return _CONVERSIONS[column_type.kind](column, column_type)
    except EvaluationError:
        raise ConversionError from None


def _mark_partition_nulls(column: Column) -> Column:
    if not (column.is_partition and column.kind == "string"):
        return column
    is_null = np.array([text in PARTITION_NULLS for text in get_entries(column)])
    column = mark_nulls(column, is_null) if count_rows(column, is_null) else column
    return create_null_column(len(column.values)) if is_entirely_null(column) else column


def interpret_column(name: str, column: Column, roles: Roles, is_legacy: bool = False) -> Column:
    """Return the stored `column` with its type in the model, or raise `ConversionError`.

    `is_legacy` selects the operator `legacy`.
    """
    column_type = next((item for key, item in roles.column_types if key == name), _STORED)
    if column.kind == "unsupported":
        return column
    scale = column_type.declared_scale if is_legacy else column_type.scale
    try:
        resolved = apply_stored_type(parse_decimals(column), column_type)
        resolved = _restore_legacy_values(resolved) if is_legacy else resolved
        column = apply_scale(_convert_operand(resolved, column_type), scale)
    except ConversionError as error:
        problem = (
            f"has the type {format_type(column_type)} in the model, but holds"
            f" {KIND_NAMES[column.kind]} that does not convert to it without loss or ambiguity."
            " Convert the values, or declare another type for the data and fit a new model."
        )
        error.problem = error.problem or problem
        raise ConversionError(error.describe(name)) from None
    column = dataclasses.replace(column, stored_type="") if column.stored_type else column
    if is_legacy:
        return column
    column = compose_column(trim_padding(column) if column_type.is_padded else column)
    return dataclasses.replace(column, order=column_type.order) if column_type.order else column


def _restore_legacy_values(column: Column) -> Column:
    """Return a stored column with the numbers and the zone that release 0.4.0 gave it."""
    if column.stored_type == ZONED_INT96:
        return dataclasses.replace(column, time_zone=None)
    column = dataclasses.replace(column, exact_texts=None)
    if column.kind == "float" and get_entries(column).dtype != np.float64:
        return apply_function("float", lambda entries: entries.astype(np.float64), [column])
    return column


def _convert_operand(column: Column, column_type: ColumnType) -> Column:
    """Expressions read text as a time, so a time in the writer's own clock can stand for text."""
    if column_type.time_zone:
        column = mark_nan_as_null(column)
    if is_entirely_null(column):  # `fillna` and `where` read other operands in its zone
        return dataclasses.replace(column, time_zone=column_type.time_zone)
    is_local_time = column.kind in TIME_KINDS and column.time_zone != UTC_ZONE
    if is_local_time and column_type.kind == "text" and not column_type.is_declared:
        return column
    return convert_to_type(column, column_type)


def adapt_type(saved: ColumnType, source: ColumnType | None) -> ColumnType:
    """Return the `saved` type of a model, for data that has the type `source` or an unknown one.

    The model keeps what its values mean. How the data stores them is declared with the data.
    """
    source = source or _STORED
    is_declared = source.is_declared and source.has_same_values(saved)
    has_local_source = saved.source_zone == (saved.time_zone or UTC_ZONE)
    has_local_source &= saved.is_raw or not source.time_zone
    scales = {saved.declared_scale, source.declared_scale if saved.kind == "number" else None}
    return replace(
        saved,
        is_declared=is_declared or (saved.is_declared and saved.kind != "text"),
        source_zone=source.source_zone or (saved.source_zone if has_local_source else None),
        scale=min((scale for scale in scales if scale is not None), default=saved.scale),
        is_padded=saved.is_padded or (is_declared and source.is_padded and not saved.is_raw),
        is_raw=saved.is_raw or source.is_raw,
    )


def copy_column_types(roles: Roles, source: Roles, names: Container[str] | None = None) -> Roles:
    """Return `roles` with the column types of `source`, or with those of `names` among them."""
    types = tuple(item for item in source.column_types if names is None or item[0] in names)
    return replace(roles, column_types=types)


def list_column_types(roles: Roles, expression: Expression) -> list[ColumnType]:
    """Return the types on which the value of `expression` depends, for a cache key."""
    names = list_columns(expression)
    return [column_type for name, column_type in roles.column_types if name in names]


def find_declared_scale(roles: Roles, expression: Expression) -> int | None:
    """Return the largest declared scale of the columns of `expression`."""
    scales = (item.declared_scale for item in list_column_types(roles, expression))
    return max((scale for scale in scales if scale is not None), default=None)


def add_column_types(roles: Roles, types: Mapping[str, ColumnType]) -> Roles:
    """Return `roles` with `types`. A column keeps its type, but gains what new inputs need."""
    kept = {name: _extend_type(item, types.get(name, item)) for name, item in roles.column_types}
    return replace(roles, column_types=tuple(sorted({**types, **kept}.items())))


def adapt_column_types(roles: Roles, sources: Mapping[str, ColumnType | None]) -> Roles:
    """Return `roles` with `adapt_type` applied to each column of `sources`."""
    types = (
        (name, adapt_type(item, sources[name]) if name in sources else item)
        for name, item in roles.column_types
    )
    return replace(roles, column_types=tuple(types))


def _extend_type(kept: ColumnType, other: ColumnType) -> ColumnType:
    if kept.scale is None and kept.kind == other.kind and other.declared_scale is None:
        kept = replace(kept, scale=other.scale)
    labels = set(kept.order or ())
    is_extension = labels and tuple(x for x in other.order or () if x in labels) == kept.order
    return replace(kept, order=other.order) if kept.order is None or is_extension else kept


def _convert_to_number(column: Column, _: ColumnType) -> Column:
    if column.kind == "boolean":
        return dataclasses.replace(column, kind="integer")
    if column.kind != "string":
        raise ConversionError
    labels = get_entries(column).tolist()
    integers = [_parse_integer(label) for label in labels]
    if None not in integers:
        return _replace_entries(column, "integer", integers, np.int64)
    return _replace_entries(column, "float", list(map(_parse_float, labels, integers)), np.float64)


def _parse_integer(label: str) -> int | None:
    if len(label) > _MAXIMUM_NUMBER_LENGTH or _INTEGER.fullmatch(label) is None:
        return None
    value = int(label.partition(".")[0])
    return value if -(2**63) <= value < 2**63 else None


def _parse_float(label: str, integer: int | None) -> float | None:
    if integer is not None:
        return float(integer) if float(integer) == integer else None
    is_number = len(label) <= _MAXIMUM_NUMBER_LENGTH and _FLOAT.fullmatch(label)
    return float(label) if is_number and label.count(".") <= 1 else None


def _convert_to_boolean(column: Column, _: ColumnType) -> Column:
    if column.kind == "string":
        entries = [_BOOLEANS.get(label.lower()) for label in get_entries(column).tolist()]
        return _replace_entries(column, "boolean", entries, np.uint8)
    if column.kind not in NUMERIC_KINDS:
        raise ConversionError
    _check_entries(column, np.isin(get_entries(column), (0, 1), invert=True))
    return apply_function("boolean", lambda entries: entries == 1, [column])


def _convert_to_text(column: Column, column_type: ColumnType) -> Column:
    """The number 1 may stand for '1', '01' or '1.0'. Only a directory's name tells which."""
    if not (column.is_partition or column_type.is_declared):
        holds = f"the time zone {column.time_zone}" if column.time_zone else KIND_NAMES[column.kind]
        raise ConversionError(
            f"has the type text in the model, but holds {holds}, which has several spellings, as 1"
            " and 01 are. If its plain spelling is the label,",
            "text",
        )
    if column.exact_texts is not None:
        return format_decimals(column)
    column = index_column(convert_to_local_times(_COLUMN, column))
    labels: list[Any] = convert_to_labels(column.kind, get_entries(column))
    if column.kind == "boolean":
        labels = ["true" if label else "false" for label in labels]
    return _replace_entries(column, "string", list(map(str, labels)), object)


def _convert_to_date(column: Column, _: ColumnType) -> Column:
    column = convert_to_local_times(_COLUMN, convert_to_timestamps(_COLUMN, column))
    times = get_entries(column)
    _check_entries(column, (times % MICROSECONDS_PER_DAY != 0) & ~mark_infinite_times(times))
    return apply_function("date", convert_to_days, [column])


def _convert_to_timestamp(column: Column, column_type: ColumnType) -> Column:
    """A time of day without a zone may be a local time or UTC, unless those are the same."""
    time_zone = column_type.time_zone
    if time_zone is None:
        if column.time_zone not in (None, UTC_ZONE) and not column_type.is_declared:
            problem = f"has the time zone {column.time_zone}, but none in the model."
            raise ConversionError(f"{problem} If the model has its local times,", "timestamp")
        return convert_to_timestamps(_COLUMN, convert_to_local_times(_COLUMN, column))
    if column.time_zone:
        return convert_to_timestamps(_COLUMN, column, time_zone)
    has_clock = column.kind == "timestamp" or has_text_without_offset(column)
    if has_clock and column_type.has_local_zone and not column_type.source_zone:
        raise ConversionError(
            f"has no time zone, so it may be in UTC or in {time_zone}. With that zone as ZONE,",
            format_type(replace(column_type, source_zone="ZONE")),
        )
    instants = convert_to_timestamps(_COLUMN, column, column_type.source_zone or time_zone)
    return dataclasses.replace(instants, time_zone=time_zone)


def _convert_as_stored(column: Column, column_type: ColumnType) -> Column:
    """Only a partition's spelling decides its type, or with a zone, nothing but that zone."""
    if column_type.time_zone:
        is_time = column.kind in ("string", "timestamp")
        return dataclasses.replace(column, time_zone=column_type.time_zone if is_time else None)
    if column.is_partition and column.kind == "string":
        definitions = list(map(describe_partition, get_entries(column)))
        return convert_to_type(column, infer_definition(definitions).type)
    return column


def _replace_entries(column: Column, kind: Any, entries: list[Any], dtype: Any) -> Column:
    """An entry of None has no equivalent, which is an error only if a row uses it."""
    if None in entries:
        _check_entries(column, np.array([entry is None for entry in entries]))
        valid_entry = next(entry for entry in entries if entry is not None)
        entries = [valid_entry if entry is None else entry for entry in entries]
    return dataclasses.replace(column, kind=kind, dictionary=np.array(entries, dtype))


def _check_entries(column: Column, is_invalid: Array) -> None:
    if count_rows(column, is_invalid):
        raise ConversionError


_CONVERSIONS: dict[str, Callable[[Column, ColumnType], Column]] = {
    "number": _convert_to_number,
    "boolean": _convert_to_boolean,
    "text": _convert_to_text,
    "date": _convert_to_date,
    "timestamp": _convert_to_timestamp,
}
