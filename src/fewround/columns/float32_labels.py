"""The labels that a float32 column may have rounded, and the numbers for which they may stand."""

from collections.abc import Iterable
from dataclasses import replace

import numpy as np

from fewround.columns.operations import get_entries, get_used_entries, shorten_float32
from fewround.protocol.aggregate import Label
from fewround.protocol.rows import Column

EXACT_INTEGER_LIMIT = 2**24  # a float32 of this magnitude may be a rounded integer


def round_to_float32(label: Label) -> float | None:
    """Return None for text, and for a number beyond the range of an int64."""
    is_number = isinstance(label, int | float) and abs(label) < 2**63
    return float(np.float32(label)) if is_number else None


def is_float32(column: Column) -> bool:
    return column.has_float32_labels or get_entries(column).dtype == np.float32


def may_be_rounded(label: Label) -> bool:
    """Return whether `label` is a float32 of more than seven digits, such as 1048576.25."""
    value = round_to_float32(label)
    if value is None or value != label:
        return False
    return abs(value) >= EXACT_INTEGER_LIMIT or value not in (round(value), float(f"{value:.7g}"))


def map_shortest_decimals(float32_labels: Iterable[Label]) -> dict[Label, Label]:
    return {label: float(str(np.float32(label))) for label in float32_labels}


def describe_rounding(name: str, float32_label: Label, other_label: Label) -> str:
    return (
        f"The float32 {float32_label!r} of {name} may be {other_label!r} or another value, since a"
        " float32 keeps only seven digits. Store the original values in one type, or fit a factor"
        " of rounded values, as in C(round(100 * x))."
    )


def shorten_column(column: Column) -> Column:
    """Replace each float32 of ten digits or more, also a widened one, with its shortest decimal."""
    entries = get_entries(column)
    if entries.dtype.kind != "f":
        return column
    with np.errstate(over="ignore"):
        is_fraction = (entries.astype(np.float32) == entries) & (np.floor(entries) != entries)
    if not is_fraction.any():
        return column
    values, indices = np.unique(entries[is_fraction], return_inverse=True)
    entries = entries.astype(np.float64)
    entries[is_fraction] = np.array([shorten_float32(x, False) for x in values.tolist()])[indices]
    if column.dictionary is None:
        return replace(column, values=entries, bounds=None)
    return replace(column, dictionary=entries)


def has_rounded_values(column: Column) -> bool:
    """Return whether a float32 column may have rounded a value that `shorten_column` keeps."""
    if get_entries(column).dtype != np.float32:
        return False
    values = get_used_entries(column)
    values = values[np.isfinite(values)]
    return bool((np.abs(values) >= EXACT_INTEGER_LIMIT).any()) or any(
        shorten_float32(float(x), False) != float(str(x))
        for x in np.unique(values[np.floor(values) != values])
    )


def has_wide_values(column: Column) -> bool:
    """Return whether a column of numbers has one that no float32 equals."""
    if column.kind not in ("integer", "float"):
        return False
    values = get_used_entries(column)
    with np.errstate(over="ignore"):
        return bool((values.astype(np.float32) != values).any())


def has_float32_values(column: Column) -> bool:
    return get_entries(column).dtype == np.float32 and len(get_used_entries(column)) > 0


def has_long_fractions(column: Column) -> bool:
    """Return whether `shorten_column` would not restore some float64 fraction from its float32."""
    if get_entries(column).dtype != np.float64:
        return False
    values = get_used_entries(column)
    values = values[np.floor(values) < values]
    return any(
        shorten_float32(float(np.float32(value)), False) != value
        for value in np.unique(values[values.astype(np.float32) != values]).tolist()
    )
