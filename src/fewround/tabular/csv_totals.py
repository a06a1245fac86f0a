"""Recognizes a last row of totals, which would enter a fit as one huge observation."""

from collections.abc import Iterable, Mapping

import pyarrow as pa
import pyarrow.compute as pc

from fewround.errors import abbreviate_names

TOTAL_LABELS = ("total", "totals", "grand total", "sum")  # also found without a matching sum
ROUNDING_TOLERANCE = 1e-3  # relative: a spreadsheet adds the values before it rounds them
CONCLUSIVE_TERM_COUNT = 10  # so many nonzero values do not add up to the next one by chance


def check_last_row(columns: Mapping[str, pa.Array]) -> None:
    """Raise ValueError if the last row is the sum of the others, whatever its label."""
    hint = "Delete that row, or pass --keep-last-row if it is an observation."
    label = str(next(iter(columns.values()))[-1].as_py())
    if label.lower().rstrip(":") in TOTAL_LABELS:
        raise ValueError(f"the last row is labelled {label!r}. {hint}")
    term_counts = {
        name: count_summed_terms(column)
        for name, column in columns.items()
        if column.type in (pa.int64(), pa.float64()) and column[-1].as_py()
    }
    names = [repr(name) for name, count in term_counts.items() if count >= 2]
    if names and (
        max(term_counts.values()) >= CONCLUSIVE_TERM_COUNT
        or (2 * len(names) >= len(term_counts) and has_label(columns.values()))
    ):
        raise ValueError(
            f"the last row is the sum of the other rows in {abbreviate_names(names)}. {hint}"
        )


def count_summed_terms(column: pa.Array) -> int:
    """Return the number of nonzero values above the last one, or 0 if it is not their sum."""
    terms, last = column[:-1], column[-1].as_py()
    if len(column) == 3 and column.to_pylist() == [1, 2, 3]:  # row numbers
        return 0
    total = pc.sum(terms.cast(pa.float64(), safe=False), min_count=0).as_py()
    if not abs(total / last - 1) <= ROUNDING_TOLERANCE:
        return 0
    return int(pc.not_equal(terms, pa.scalar(0, terms.type)).true_count)


def has_label(columns: Iterable[pa.Array]) -> bool:
    """Return whether the last row has an empty cell, or text that no other row has."""
    return any(
        not column[-1].is_valid
        or (column.type == pa.string() and pc.index(column, column[-1]).as_py() == len(column) - 1)
        for column in columns
    )
