"""The labels that a float32 may have rounded, and the numbers for which they may stand."""

from collections.abc import Iterable, Sequence

import numpy as np

from fewround.columns.operations import get_used_entries
from fewround.columns.row_loops import restore_decimals
from fewround.protocol.aggregate import Label
from fewround.protocol.rows import Column
from fewround.protocol.schema import describe_declaration

EXACT_INTEGER_LIMIT = 2**24  # a float32 of this magnitude may be a rounded integer


def round_to_float32(label: Label) -> float | None:
    """Return None for text, and for a number beyond the range of an int64."""
    is_number = isinstance(label, int | float) and abs(label) < 2**63
    return float(np.float32(label)) if is_number else None


def may_be_rounded(label: Label, is_float32: bool = False) -> bool:
    """Return whether `label` is a float32 of more than seven digits, such as 1048576.25.

    A whole number counts only if `is_float32`, since identifiers are often stored as float64.
    """
    value = round_to_float32(label)
    if value is None or value != label:
        return False
    if abs(value) >= EXACT_INTEGER_LIMIT:
        return is_float32
    return value not in (round(value), float(f"{value:.7g}"))


def has_rounded_values(column: Column) -> bool:
    """Return whether a row of `column` is a float32 that six digits do not identify."""
    if column.kind != "float" or (values := get_used_entries(column)).dtype.kind != "f":
        return False
    values = values[np.isfinite(values)]
    if values.dtype == np.float32 and (np.abs(values) >= EXACT_INTEGER_LIMIT).any():
        return True
    return bool((restore_decimals(values, 6) != restore_decimals(values, 9)).any())


def map_shortest_decimals(float32_labels: Iterable[Label]) -> dict[Label, Label]:
    return {label: float(str(np.float32(label))) for label in float32_labels}


def describe_rounding(problem: str, column_names: Sequence[str]) -> str:
    """Return the refusal of a level or a cluster of `column_names` that `may_be_rounded`."""
    declaration = describe_declaration(next(iter(column_names), "NAME"), "number,scale=N")
    return (
        f"{problem} A float32 keeps only seven digits, so it may stand for several values. With the"
        f" number of their decimal places as N, declare {declaration} before the fit."
    )
