"""Refuses rows that look like totals, which would enter a fit as huge observations."""

import shlex
from collections.abc import Iterable, Mapping

import pyarrow as pa
import pyarrow.compute as pc

from fewround.errors import abbreviate_names
from fewround.tabular.csv_cells import Cells, CsvFormat, match_values

# As spreadsheets write it in English, French and German.
TOTAL_WORD = (
    r"(?:(?:grand |sub-?|sub |sous-)?totals?|total général|sum|somme"
    r"|(?:gesamt|zwischen|teil)?(?:summe|ergebnis)|(?:ins)?gesamt)"
)
TOTAL_LABEL = rf"(?i)(?:{TOTAL_WORD}|all):?"  # `All` is the margin of a pandas pivot table
# Such as `East Total`. The group is another label of the column, so `Total loss` does not match.
GROUP_TOTAL_LABELS = (
    rf"(?is)^(?P<group>.+?)[ :-]+{TOTAL_WORD}:?$",
    rf"(?is)^{TOTAL_WORD}(?: for)?[ :-]+(?P<group>.+?):?$",
)
ROUNDING_TOLERANCE = 1e-3  # relative: a spreadsheet adds the values before it rounds them
CONCLUSIVE_TERM_COUNT = 10  # so many nonzero values do not add up to the next one by chance


def check_last_row(columns: Mapping[str, pa.Array]) -> None:
    """Raise ValueError if the last row is the sum of the others."""
    hint = "Delete that row, or pass --keep-last-row if it is an observation."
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


def check_total_labels(cells: Cells, csv_format: CsvFormat) -> None:
    """Raise ValueError if a cell has the label of a total, unless `csv_format` keeps it."""
    texts = cells.values.filter(pc.not_equal(pc.ascii_ltrim(cells.values, "0123456789.,-+eE"), ""))
    labels = [texts.filter(match_values(texts, TOTAL_LABEL))]
    candidates = texts.filter(pc.match_substring_regex(texts, f"(?i){TOTAL_WORD}"))
    for pattern in GROUP_TOTAL_LABELS if len(candidates) else ():
        groups = pc.struct_field(pc.extract_regex(candidates, pattern), "group")
        known_groups = cells.values.filter(pc.is_in(cells.values, groups))
        labels.append(candidates.filter(pc.is_in(groups, known_groups)))
    is_total = pc.is_in(cells.values, pa.concat_arrays(labels))
    kept_labels = pa.array(list(csv_format.kept_labels) if is_total.true_count else [], pa.string())
    is_total = pc.and_not(is_total, pc.is_in(cells.values, kept_labels))
    checked = cells.indices[:-1] if csv_format.keeps_last_row else cells.indices
    if is_total.true_count and is_total.take(checked).true_count:
        label = cells.values[checked.filter(is_total.take(checked))[0].as_py()].as_py()
        raise ValueError(
            f"{cells.describe_first(is_total)} is the label of a total. Delete every row of totals,"
            f" or pass --keep-label {shlex.quote(label)} if its rows are observations."
        )
