"""Recognizes rows of totals, which would enter a fit as huge observations."""

import math
from collections.abc import Iterable, Mapping, Sequence
from fractions import Fraction
from functools import cache

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fewround.errors import abbreviate_names

TOTAL_LABELS = ("total", "totals", "grand total", "sum")  # also found without a matching sum
SUBTOTAL_LABEL = r"(?i)total|\bsum\b|summe|somme|gesamt|ergebnis|^all$"  # anywhere in a cell
ROUNDING_TOLERANCE = 1e-3  # relative: a spreadsheet adds the values before it rounds them
EXACT_TOLERANCE = 1e-9
MAXIMUM_TOTAL_SHARE = 0.45  # of a file's rows
CONCLUSIVE_TERM_COUNT = 10  # so many nonzero values do not add up to the next one by chance
SAMPLED_ROW_COUNT = 8
MAXIMUM_MATCH_PROBABILITY = 1e-5  # that random rows have the exact sums of totals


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


def check_subtotals(columns: Mapping[str, pa.Array]) -> None:
    """Raise ValueError if most rows with a label such as `Total`, or with a null, sum a group.

    Wherever they are in the file, such rows must not add up to all the others either, or each to
    the others with its key.
    """
    numbers = {
        name: np.nan_to_num(np.asarray(column, np.float64), posinf=0, neginf=0)
        for name, column in columns.items()
        if column.type in (pa.int64(), pa.float64())
    }

    @cache
    def encode_column(name: str) -> NDArray[np.int32]:
        """Return an index for each distinct value, which is negative for a null or a unique one."""
        codes = np.asarray(pc.dictionary_encode(columns[name], "encode").indices)
        return np.where(
            (np.bincount(codes)[codes] > 1) & np.asarray(columns[name].is_valid()), codes, ~codes
        )

    for label_name, column in columns.items():
        candidates = [(column.is_null(), CONCLUSIVE_TERM_COUNT)]
        if column.type == pa.string():
            labels = column.unique()
            labels = labels.filter(pc.match_substring_regex(labels, SUBTOTAL_LABEL))
            candidates.append((pc.is_in(column, labels), 0))
            exact = [x for x in labels.to_pylist() if x.lower().rstrip(":") in TOTAL_LABELS]
            if 0 < len(exact) < len(labels):  # the others may be data, such as `Total loss`
                candidates.append((pc.is_in(column, pa.array(exact)), 0))
        for is_candidate, minimum_term_count in candidates:
            rows = np.flatnonzero(is_candidate)
            for name, values in numbers.items() if len(rows) > 1 else ():
                row = find_subtotal(values, rows, minimum_term_count, numbers)
                if row is not None:
                    raise ValueError(
                        f"row {row + 2}, with {column[row].as_py() or ''!r} in column"
                        f" {label_name!r}, is the sum of a group of rows in {name!r}. Delete every"
                        " row of subtotals."
                    )
            names = list_totalled_columns(numbers, rows, len(column), minimum_term_count)
            if not names and 1 < len(rows) <= len(column) / 2:
                codes = {name: encode_column(name) for name in columns if name != label_name}
                with np.errstate(all="ignore"):
                    names = find_grouped_sums(numbers, rows, codes)
            if names:
                raise ValueError(
                    f"the rows with {column[int(rows[0])].as_py() or ''!r} in column"
                    f" {label_name!r}, first row {rows[0] + 2}, are totals of the other rows in"
                    f" {abbreviate_names(map(repr, names))}. Delete every row of totals and"
                    " subtotals."
                )


def list_totalled_columns(
    numbers: Mapping[str, NDArray[np.float64]],
    rows: NDArray[np.intp],
    row_count: int,
    minimum_term_count: int,
) -> list[str]:
    """Return the columns in which `rows` add up to the other rows, unless that may be chance."""
    # Two halves of the data have equal sums too. `check_last_row` has an override.
    if not 0 < len(rows) <= MAXIMUM_TOTAL_SHARE * row_count or rows[0] == row_count - 1:
        return []
    names, tested_count, probability = [], 0, 1.0
    for name, values in numbers.items():
        with np.errstate(all="ignore"):
            totals = values[rows]
            if not (total := totals.sum()):
                continue
            tested_count += 1
            remainder = values.sum() - total
            # Beside a grand total, each level of subtotals repeats the sum.
            has_grand_total = np.isclose(totals, remainder, ROUNDING_TOLERANCE, 0).any()
            level_count = np.clip(np.rint(total / remainder), 1, 8) if has_grand_total else 1
            error = abs(total / (level_count * remainder) - 1)
        if error <= ROUNDING_TOLERANCE:
            terms = np.delete(values, rows)
            distinct_count = np.count_nonzero(np.unique(terms))
            if error <= EXACT_TOLERANCE and distinct_count >= CONCLUSIVE_TERM_COUNT:
                probability *= estimate_sum_probability(values, rows)
                if has_grand_total or probability <= MAXIMUM_MATCH_PROBABILITY:
                    return [name]
            if np.count_nonzero(terms) >= max(
                int(np.count_nonzero(totals)) + 1, minimum_term_count
            ):
                names.append(name)
    is_conclusive = len(names) > 1 or (not minimum_term_count and len(rows) == 1)
    return names if is_conclusive and 2 * len(names) > tested_count else []


def find_grouped_sums(
    numbers: Mapping[str, NDArray[np.float64]],
    rows: NDArray[np.intp],
    codes: Mapping[str, NDArray[np.int32]],
) -> list[str]:
    """Return the result of `list_grouped_sums` for a key that is unique in `rows`.

    A key is one column of `codes`, or those that are not `numbers` and one more, or all of them.
    """
    sample = rows[:: -(-len(rows) // SAMPLED_ROW_COUNT)]
    names = frozenset(name for name in codes if (codes[name][sample] >= 0).mean() > 0.5)
    keys = [x | {name} for x in (frozenset(), names.difference(numbers)) for name in sorted(names)]
    for key in filter(None, dict.fromkeys([*keys, names])):
        arrays = [codes[name] for name in key]
        if (
            index_groups(arrays, rows[:1000]).max() + 1 == len(rows[:1000])
            and may_be_group_sums(numbers.values(), arrays, sample)
            and (found := list_grouped_sums(numbers, rows, arrays, codes))
        ):
            return found
    return []


def index_groups(
    key: Sequence[NDArray[np.int32]], rows: NDArray[np.intp] | slice
) -> NDArray[np.intp]:
    groups = np.zeros(1, np.intp)
    for codes in key:
        groups = np.unique(groups * 2**32 + codes[rows], return_inverse=True)[1]
    return groups


def may_be_group_sums(
    numbers: Iterable[NDArray[np.float64]], key: Sequence[NDArray[np.int32]], rows: NDArray[np.intp]
) -> bool:
    """Test a few `rows`, which is quicker than grouping the whole file."""
    tested_rows = []
    for row in rows:
        group = np.flatnonzero(key[0] == key[0][row])
        for codes in key[1:]:
            group = group[codes[group] == codes[row]]
        if len(group := group[group != row]):
            tested_rows.append(row)
            numbers = [
                x
                for x in numbers
                if math.isclose(x[group].sum(), x[row], rel_tol=ROUNDING_TOLERANCE)
            ]
            if not numbers:
                return False
    return any(values[tested_rows].any() for values in numbers)


def list_grouped_sums(
    numbers: Mapping[str, NDArray[np.float64]],
    rows: NDArray[np.intp],
    key: Sequence[NDArray[np.int32]],
    codes: Mapping[str, NDArray[np.int32]],
) -> list[str]:
    """Return the columns in which each of `rows` is the sum of the other rows with its `key`."""
    groups = index_groups(key, slice(None))
    is_term = np.isin(groups, groups[rows])
    is_term[rows] = False
    rows = rows[np.isin(groups[rows], groups[is_term])]  # a grand total has no group
    if len(rows) <= 1:
        return []

    def sum_groups(values: NDArray[np.float64 | np.bool_]) -> NDArray[np.float64]:
        return np.asarray(np.bincount(groups[is_term], values[is_term])[groups[rows]], np.float64)

    def is_outside_group(name: str) -> bool:
        """Test for a repeated value outside its group's range, which no mean or first value is."""
        values, by_group = numbers.get(name, codes[name]), np.zeros(len(groups))
        by_group[groups[rows]] = values[rows]
        counts = sum_groups(values <= by_group[groups]) * sum_groups(values >= by_group[groups])
        return not counts[codes[name][rows] >= 0].all()

    sums = {name: sum_groups(values) for name, values in numbers.items()}
    summed = [x for x in numbers if np.allclose(sums[x], numbers[x][rows], ROUNDING_TOLERANCE, 0)]
    term_counts = {}
    for name in summed:
        magnitudes, counts = sum_groups(abs(numbers[name])), sum_groups(numbers[name] != 0)
        is_tested = (counts > 1) & (abs(sums[name]) == magnitudes)  # mixed signs match by chance
        if is_tested.sum() > 1:
            term_counts[name] = counts[is_tested].sum()
    if sum(term_counts.values()) < CONCLUSIVE_TERM_COUNT:
        return []
    is_split = sum_groups(is_term) > 1
    if any(has_many_values(sums[name][is_split]) for name in term_counts):
        return list(term_counts)
    if any(contradicts_sums(numbers[name][rows], sums[name]) for name in numbers):
        return []
    # A constant, such as the exposure 1 of a policy year, is the sum of its parts in any year.
    # It needs a second summed column, or the absence of a column such as the year.
    is_conclusive = (
        any(np.ptp(numbers[name][rows]) for name in term_counts)
        or sum(np.count_nonzero(sums[name][is_split]) > 1 for name in summed) > 1
        or not any(is_outside_group(x) for x in codes if x not in summed)
    )
    return list(term_counts) if is_conclusive else []


def has_many_values(sums: NDArray[np.float64]) -> bool:
    """Return whether so many different `sums` match that no other column can outweigh them."""
    return len(np.unique(sums.astype(np.float32))) >= CONCLUSIVE_TERM_COUNT


def contradicts_sums(values: NDArray[np.float64], sums: NDArray[np.float64]) -> bool:
    """Return whether `values` cannot be aggregates of the groups that have `sums`.

    A rounded sum can be positive for a group of zeros, and a minimum or a rounded mean can be zero
    for a positive group. No aggregate does both, whereas the claims of another year do.
    """
    is_nonzero = (values != 0) | (sums != 0)
    return bool(
        (np.minimum(values, sums) >= 0).all()
        and values[sums == 0].any()
        and sums[values == 0].any()
        and np.isclose(sums, values, ROUNDING_TOLERANCE, 0)[is_nonzero].mean() < 0.5
    )


def estimate_sum_probability(values: NDArray[np.float64], rows: NDArray[np.intp]) -> float:
    """Return the normal approximation of the chance that as many random rows have the same sum."""
    # All sums are multiples of `step`, such as 1 for counts and 0.01 for amounts.
    millionths = (round(Fraction(x) * 10**6) for x in np.unique(values)[:1000].tolist())
    step = math.gcd(*millionths) / 10**6
    with np.errstate(all="ignore"):
        deviation = values.std() * np.sqrt(len(rows) * (1 - len(rows) / len(values)))
        score = (values[rows].sum() - len(rows) * values.mean()) / deviation
        return float(step * np.exp(-(score**2) / 2) / (deviation * np.sqrt(2 * np.pi)))


def find_subtotal(
    values: NDArray[np.float64],
    rows: NDArray[np.intp],
    minimum_term_count: int,
    numbers: Mapping[str, NDArray[np.float64]],
) -> int | None:
    """Return the first subtotal, if most of `rows` are the sum of the values between them.

    With a `minimum_term_count`, no column of `numbers` may contradict sums with few values.
    """

    def extract_terms(column: NDArray[np.float64]) -> NDArray[np.float64]:
        terms = np.append(column, 0)
        terms[rows] = 0
        return terms

    terms, starts = extract_terms(values), np.append(0, rows + 1)
    with np.errstate(over="ignore", invalid="ignore"):
        sums, counts = (np.add.reduceat(x, starts) for x in (terms, terms != 0))
        maxima = np.maximum.reduceat(np.abs(terms), starts)
        for groups in (slice(None, -1), slice(1, None)):  # those above the rows, and those below
            is_match = np.isclose(sums[groups], values[rows], ROUNDING_TOLERANCE, 0)
            # Among so many `rows`, few groups have two terms, so those with one must agree too.
            has_terms = counts[groups] > 0
            if 2 * len(rows) > len(values) and 2 * is_match[has_terms].sum() <= has_terms.sum():
                continue
            is_tested = counts[groups] >= 2
            is_sum = is_tested & is_match
            is_sum &= values[rows] != 0
            if is_sum.sum() > max(is_tested.sum() / 2, 1):
                matches = (array[groups][is_sum] for array in (sums, maxima, counts))
                pairs = (
                    (x[rows], np.add.reduceat(extract_terms(x), starts)[groups])
                    for x in numbers.values()
                )
                if not minimum_term_count or (
                    count_independent_terms(*matches) >= minimum_term_count
                    and (
                        has_many_values(sums[groups][is_sum])
                        or not any(contradicts_sums(x[is_match], y[is_match]) for x, y in pairs)
                    )
                ):
                    return int(rows[is_sum][0])
    return None


def count_independent_terms(
    sums: NDArray[np.float64], maxima: NDArray[np.float64], counts: NDArray[np.intp]
) -> int:
    """Count the terms of groups. Unequal parts of one constant, as of a year, count once."""
    is_repeated = np.allclose(sums, sums[0], ROUNDING_TOLERANCE, 0)
    has_equal_terms = np.allclose(abs(sums), counts * maxima)
    return int(counts.max() if is_repeated and not has_equal_terms else counts.sum())
