"""The parts of a column's type that a model applies, and that a commit does not check.

So a stored type that no model can use, or too few digits, refuse nothing in an unused column.
"""

import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from fewround.columns.definitions import LOGICAL_KINDS
from fewround.columns.infinite_times import mark_infinite_times
from fewround.columns.logical_types import CHAR, JULIAN_TYPES, PIECE_TIMESTAMP, is_honoured
from fewround.columns.operations import MICROSECONDS_PER_DAY, count_rows, get_entries
from fewround.columns.row_loops import restore_decimals
from fewround.expressions.julian_calendar import change_session_zone
from fewround.expressions.time_zones import FIRST_ZONED_DAY, load_time_zone
from fewround.model.design.design import Roles
from fewround.protocol.rows import UTC_ZONE, Column
from fewround.protocol.schema import ColumnType, Scale, describe_declaration, format_type

_FLOAT32_BIT_COUNT = 24


@dataclass(eq=False)
class ConversionError(Exception):
    """A conversion would lose information, or is ambiguous.

    A `problem` follows the column's name, and precedes the advice to declare `declaration`.
    """

    problem: str = ""
    declaration: str = ""

    def describe(self, name: str) -> str:
        remedy = self.declaration and f" declare {describe_declaration(name, self.declaration)}."
        return f"Column {name!r} {self.problem}{remedy}"


def refuse_stored_type(stored_type: str, kind: str) -> ConversionError:
    """Return the error for a `stored_type` whose storage has the logical `kind`."""
    if stored_type == CHAR:
        problem = "has the type CHAR, which is padded with spaces, but the model reads plain text."
        return ConversionError(f"{problem} To ignore the padding,", "char")
    return ConversionError(
        f"has the type {stored_type!r}, whose values or comparisons are not those of the {kind}"
        f" that stores it. To use that {kind} as it is,",
        f"{kind},raw",
    )


def apply_stored_type(column: Column, column_type: ColumnType) -> Column:
    """Return `column` with the values that its writer meant, or raise `ConversionError`."""
    stored_type = column.stored_type
    if stored_type in JULIAN_TYPES:
        return _apply_session_zone(column, column_type)
    if column_type.is_raw or not stored_type:
        return column
    if stored_type == PIECE_TIMESTAMP:
        needs_zone = column_type.has_local_zone and column_type.source_zone != UTC_ZONE
        if needs_zone or count_rows(column, _mark_early_times(column)):
            raise ConversionError(
                "is in a piece of an earlier release, which lacks the time zone and the calendar of"
                " its writer. Run `block split` on the original file again, and replace the"
                " block's piece-*.parquet files with the new ones."
            )
    elif stored_type == CHAR and column_type.kind == "text" and not column_type.is_padded:
        if count_rows(column, get_entries(trim_padding(column)) != get_entries(column)):
            raise refuse_stored_type(stored_type, "text")
    elif not is_honoured(stored_type):
        raise refuse_stored_type(stored_type, LOGICAL_KINDS[column.kind])
    return column


def _mark_early_times(column: Column) -> NDArray[np.bool_]:
    """Return which entries are finite and before 1900."""
    times = get_entries(column).astype(np.int64, copy=False)
    is_early = times < FIRST_ZONED_DAY * MICROSECONDS_PER_DAY
    return is_early & ~mark_infinite_times(times) if is_early.any() else is_early


def _apply_session_zone(column: Column, column_type: ColumnType) -> Column:
    is_early = _mark_early_times(column)
    is_final = column_type.source_zone == UTC_ZONE or column_type.is_raw
    if is_final or not count_rows(column, is_early):
        return column
    if not (zone := column_type.source_zone and load_time_zone(column_type.source_zone)):
        kind = "timestamp" if column_type.kind == "stored" else column_type.kind
        raise ConversionError(
            "has timestamps before 1900 in Spark's legacy calendar, which depend on the session"
            " zone, but the file does not record it. With that zone as ZONE,",
            format_type(structs.replace(column_type, kind=kind, source_zone="ZONE")),
        )
    times = get_entries(column).astype(np.int64)
    times[is_early] = change_session_zone(times[is_early], zone)
    return _replace_entries(column, times)


def assume_session_zones(
    columns: Mapping[str, Column], roles: Roles, names: Iterable[str]
) -> dict[str, Column]:
    """Return each column of `names` that lacks a session zone, as if that was UTC."""
    return {
        name: replace(columns[name], stored_type="")
        for name in names
        if name in columns and columns[name].stored_type in JULIAN_TYPES
        if not any(key == name and (x.source_zone or x.is_raw) for key, x in roles.column_types)
    }


def trim_padding(column: Column) -> Column:
    if column.kind != "string":
        return column
    return _replace_entries(column, np.array([x.rstrip(" ") for x in get_entries(column)], object))


def apply_scale(column: Column, scale: Scale | None) -> Column:
    """Return the numbers of `column` with `ColumnType.scale`, or raise `ConversionError`."""
    entries = get_entries(column)
    if scale is None or scale == "stored" or column.kind not in ("integer", "float"):
        return column
    is_float, is_float32 = entries.dtype.kind == "f", entries.dtype == np.float32
    if not is_float and (scale == "shortest" or scale >= 0):
        return column
    if scale == "shortest":
        digit_count = 9 if is_float32 else 6  # a longer float64 may be a value of its own
        return _replace_entries(column, restore_decimals(entries, digit_count))
    numbers = entries.astype(np.float64)
    limit = 2.0 ** (_FLOAT32_BIT_COUNT + math.floor(math.log2(10.0**-scale)))
    if is_float32 and count_rows(column, np.isfinite(numbers) & (np.abs(numbers) > limit)):
        raise ConversionError(
            f"is a float32, which does not keep {scale} decimal places beyond {limit:,.0f}."
            " With fewer places as N,",
            "number,scale=N",
        )
    if is_float:  # a tie such as 2.675 rounds alike as a float32, also widened, and as a float64
        numbers = np.where(np.abs(numbers) > limit, numbers, restore_decimals(numbers, 9))
    with np.errstate(over="ignore", invalid="ignore"):
        has_digits = np.abs(numbers) < 2**52 * 10.0**-scale
        return _replace_entries(column, np.where(has_digits, numbers.round(scale), numbers))


def _replace_entries(column: Column, entries: NDArray[Any]) -> Column:
    if column.dictionary is None:
        return replace(column, values=entries, bounds=None)
    return replace(column, dictionary=entries)
