"""The one conversion of a stored column to its logical type.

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
from fewround.columns.operations import (
    MICROSECONDS_PER_DAY,
    NUMERIC_KINDS,
    TIME_KINDS,
    convert_to_labels,
    count_rows,
    expand_entries,
    get_entries,
    index_column,
    is_entirely_null,
    mark_nan_as_null,
)
from fewround.columns.text import compose_column
from fewround.expressions.nodes import Expression, create_column, list_columns
from fewround.expressions.operands import KIND_NAMES, Array, EvaluationError, apply_function
from fewround.expressions.times import (
    convert_to_local_times,
    convert_to_timestamps,
    depends_on_session_zone,
    has_text_without_offset,
)
from fewround.model.design.design import Roles
from fewround.protocol.rows import UTC_ZONE, Column
from fewround.protocol.schema import ColumnType, format_type

PERIOD_LABEL = re.compile(r"(19|20|21)\d\d([-/ ]?[QHWM]?\d\d?(\D|$)|$)")
_COLUMN = create_column("")
_INTEGER = re.compile(r"[-+]?0*[0-9]{1,19}(\.0*)?")
# A float64 tells apart no more than 17 significant digits.
_FLOAT = re.compile(
    r"[-+]?(?=\.?[0-9])[0.]*+(\.?[0-9]){0,17}\.?0*([eE][-+]?[0-9]{1,3})?|NaN|nan|-?(inf|Infinity)"
)
_MAXIMUM_NUMBER_LENGTH = 400  # the longest float64 without an exponent has 327 characters
_BOOLEANS = {"false": 0, "true": 1, "0": 0, "1": 1}


class ConversionError(Exception):
    """A conversion would lose information, or is ambiguous."""


def convert_to_type(column: Column, column_type: ColumnType) -> Column:
    """Return `column` with `column_type`, or raise `ConversionError`."""
    column = parse_decimals(column)
    kind = LOGICAL_KINDS.get(column.kind)
    if kind is None or (kind, column.time_zone) == (column_type.kind, column_type.time_zone):
        return column
    column = _mark_partition_nulls(mark_nan_as_null(column))
    if is_entirely_null(column):
        return column
    try:
        return _CONVERSIONS[column_type.kind](column, column_type)
    except EvaluationError:
        raise ConversionError from None


def _mark_partition_nulls(column: Column) -> Column:
    if not (column.is_partition and column.kind == "string"):
        return column
    is_null = np.array([text in PARTITION_NULLS for text in get_entries(column)])
    if not count_rows(column, is_null):
        return column
    nulls = expand_entries(column, is_null)
    nulls = nulls if column.nulls is None else nulls | column.nulls
    if nulls.all():
        return create_null_column(len(nulls))
    return dataclasses.replace(column, nulls=nulls, is_dictionary_exact=False)


def interpret_column(name: str, column: Column, roles: Roles, is_legacy: bool = False) -> Column:
    """Return the stored `column` with the type that it has in the model.

    Rows that no commit has checked raise `ConversionError` unless they convert to the type, or
    expressions treat their own type alike. `is_legacy` selects the operator `legacy`.
    """
    column_type = next((item for key, item in roles.column_types if key == name), None)
    if is_legacy:
        return _apply_type(name, _restore_legacy_values(column), column_type, roles)
    column = compose_column(_apply_type(name, parse_decimals(column), column_type, roles))
    if column_type and column_type.order:
        return dataclasses.replace(column, order=column_type.order)
    return column


def _restore_legacy_values(column: Column) -> Column:
    """Return a stored column with the numbers and the zone that release 0.4.0 gave it."""
    if column.is_int96:
        return dataclasses.replace(column, time_zone=None)
    column = dataclasses.replace(parse_decimals(column), exact_texts=None)
    if column.kind == "float" and get_entries(column).dtype != np.float64:
        return apply_function("float", lambda entries: entries.astype(np.float64), [column])
    return column


def _apply_type(name: str, column: Column, column_type: ColumnType | None, roles: Roles) -> Column:
    if roles.ignores_logical_types:
        if column_type and column_type.kind in ("number", "text"):
            column = _convert_related(name, column, column_type)
        time_zone = UTC_ZONE if column.kind in ("string", "timestamp") else None
        return dataclasses.replace(column, time_zone=time_zone, extension_name=None)
    if column_type is None and column.is_partition and column.kind == "string":
        # The fit is from release 0.3.0, which saved only time zones and text partitions.
        column_type = infer_definition(list(map(describe_partition, get_entries(column)))).type
    if column_type is None or column.extension_name:
        return column
    return _convert_related(name, column, column_type)


def _convert_related(name: str, column: Column, column_type: ColumnType) -> Column:
    if column_type.time_zone:
        column = mark_nan_as_null(column)
    if is_entirely_null(column):  # `fillna` and `where` read other operands in its zone
        return dataclasses.replace(column, time_zone=column_type.time_zone)
    lacks_zone = column.kind == "timestamp" and not (column.time_zone or column.stores_utc)
    assumes_local = not (column_type.stores_utc or column_type.ignored_int96_writers)
    if lacks_zone and column.is_legacy_piece and column_type.has_local_zone and assumes_local:
        raise ConversionError(
            f"Column {name!r} has no time zone in a piece that an earlier release wrote, so it may"
            f" be in UTC or in {column_type.time_zone}. Run `block split` on the original file"
            " again, and replace the block's piece-*.parquet files with the new ones."
        )
    needs_zone = column_type.requires_file_zones or (column_type.stores_utc and column.is_external)
    if needs_zone and (lacks_zone or has_text_without_offset(column)):
        raise ConversionError(
            f"Column {name!r} has no time zone, so it may be in UTC, as the dataset's INT96 is,"
            f" or in {column_type.time_zone}. Give it its zone or an offset."
        )
    if column.is_int96 and "arrow" in column_type.ignored_int96_writers:
        column = dataclasses.replace(column, time_zone=None)
    if "spark" in column_type.ignored_int96_writers:
        column = dataclasses.replace(column, stores_utc=False)
    elif depends_on_session_zone(column, column_type.time_zone):
        raise ConversionError(
            f"Column {name!r} has timestamps before 1900 in Spark's legacy calendar without a known"
            f" session zone, so their times in {column_type.time_zone} are ambiguous. Make them"
            " null, or rewrite the file with a current Spark in the zone that wrote it."
        )
    try:
        return convert_to_type(column, column_type)
    except ConversionError:
        pass
    if column_type.kind == "mixed":
        raise ConversionError(
            f"Column {name!r} has different types or time zones in different files. Choose one"
            f" with `fewround dataset commit --column-type {name}=TYPE`."
        )
    if column_type.time_zone and column.kind in TIME_KINDS:
        return convert_to_timestamps(create_column(name), column, column_type.time_zone)
    if column.stores_utc:
        column = dataclasses.replace(column, time_zone=UTC_ZONE)
    # Like an offset in text, a zone states the local time. Many writers store any instant in UTC.
    if column.kind in TIME_KINDS and column_type.kind == "text" and column.time_zone != UTC_ZONE:
        return column
    if column.time_zone and column_type.kind in ("timestamp", "text"):
        raise ConversionError(
            f"Column {name!r} has the time zone {column.time_zone}, but none in the model, whose"
            " times may be local or UTC. Convert it to those times without a zone, or declare the"
            f" zone with `--column-type {name}=timestamp:{column.time_zone}` and fit a new model."
        )
    raise ConversionError(
        f"Column {name!r} has the type {format_type(column_type)} in the model, but holds"
        f" {KIND_NAMES[column.kind]} that does not convert to it without loss or ambiguity."
        " Use one type for both, or fit a new model."
    )


def copy_column_types(roles: Roles, source: Roles, names: Container[str] | None = None) -> Roles:
    """Return `roles` with the column types of `source`, or with those of `names` among them."""
    types = tuple(item for item in source.column_types if names is None or item[0] in names)
    return replace(
        roles,
        column_types=types,
        ignores_logical_types=source.ignores_logical_types,
        untyped_columns=source.untyped_columns,
    )


def list_column_types(roles: Roles, expression: Expression) -> list[ColumnType]:
    """Return the types on which the value of `expression` depends, for a cache key."""
    names = list_columns(expression)
    return [column_type for name, column_type in roles.column_types if name in names]


def add_column_types(roles: Roles, types: Mapping[str, ColumnType]) -> Roles:
    """A column that has a type in `roles` keeps it. It may gain only labels and facts on INT96."""
    kept = {name: _extend_order(item, types.get(name, item)) for name, item in roles.column_types}
    for name, item in kept.items():
        if item.time_zone and (other := types.get(name)) and not item.ignored_int96_writers:
            kept[name] = replace(
                item,
                stores_utc=item.stores_utc or other.stores_utc,
                int96_writers=tuple(sorted({*item.int96_writers, *other.int96_writers})),
            )
    untyped = tuple(name for name in roles.untyped_columns if name not in types)
    return replace(
        roles, untyped_columns=untyped, column_types=tuple(sorted({**types, **kept}.items()))
    )


def copy_int96_fields(roles: Roles, types: Mapping[str, ColumnType]) -> Roles:
    """Replace `stores_utc` and `int96_writers` of each column that has its zone in `types`."""
    kept = dict(roles.column_types)
    for name in kept.keys() & types.keys():
        item, other = kept[name], types[name]
        if item.has_same_values(other) and not item.ignored_int96_writers:
            kept[name] = replace(
                item, stores_utc=other.stores_utc, int96_writers=other.int96_writers
            )
    return replace(roles, column_types=tuple(kept.items()))


def _extend_order(kept: ColumnType, other: ColumnType) -> ColumnType:
    labels = set(kept.order or ())
    if labels:
        is_extension = tuple(x for x in other.order or () if x in labels) == kept.order
    else:  # periods save no order while code points sort them, as until 2024M10 follows 2024M9
        is_extension = other.order is not None and all(map(PERIOD_LABEL.match, other.order))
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
        raise ConversionError
    if column.exact_texts is not None:
        return format_decimals(column)
    ambiguous = set(() if column.is_partition else column_type.ambiguous_texts)
    column = index_column(convert_to_local_times(_COLUMN, column))
    labels: list[Any] = convert_to_labels(column.kind, get_entries(column))
    if column.kind == "boolean":
        labels = ["true" if label else "false" for label in labels]
    texts = [None if text in ambiguous else text for text in map(str, labels)]
    return _replace_entries(column, "string", texts, object)


def _convert_to_date(column: Column, _: ColumnType) -> Column:
    column = convert_to_local_times(_COLUMN, convert_to_timestamps(_COLUMN, column))
    times = get_entries(column)
    _check_entries(column, (times % MICROSECONDS_PER_DAY != 0) & ~mark_infinite_times(times))
    return apply_function("date", convert_to_days, [column])


def _convert_to_timestamp(column: Column, column_type: ColumnType) -> Column:
    """A timestamp without a zone may be a local time or UTC, unless those are the same."""
    if column_type.requires_file_zones and has_text_without_offset(column):
        raise ConversionError
    stores_utc = column_type.stores_utc or column.stores_utc
    if stores_utc and column.kind == "timestamp" and column.time_zone is None:
        column = dataclasses.replace(column, time_zone=UTC_ZONE)
    zones = {column.time_zone, column_type.time_zone}
    is_ambiguous = column.kind == "timestamp" and None in zones and UTC_ZONE not in zones
    if is_ambiguous and not column_type.is_declared:
        raise ConversionError
    if column_type.time_zone is None:
        column = convert_to_local_times(_COLUMN, column)
    return convert_to_timestamps(_COLUMN, column, column_type.time_zone)


def _refuse_conversion(column: Column, _: ColumnType) -> Column:
    raise ConversionError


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
    "mixed": _refuse_conversion,
}
