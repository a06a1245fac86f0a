"""Which columns a dataset's first segment gets, apart from those that jobs have used."""

from collections.abc import Mapping, Sequence, Set
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.blocks.records import MAXIMUM_KEPT_ROW_BYTES
from fewround.columns.construction import slice_column
from fewround.columns.hashing import is_model_input
from fewround.columns.logical_types import PIECE_TIMESTAMP
from fewround.columns.operations import get_entries, get_values
from fewround.columns.rare_rows import CompactColumns
from fewround.protocol.rows import Batch, Column
from fewround.segments.roles import is_flag

COMPARED_ROW_COUNT = 2**16  # of each of two periods
_EXAMINED_ROW_COUNT = 2**12
_MAXIMUM_SPARSE_SHARE = 0.06
_ROW_INDEX_BYTES = 4  # of each value in the sparse table
_MINIMUM_MATCH_COUNT = 64
_MINIMUM_STABLE_COUNT = 2  # of the columns that confirm that matched rows are one policy's
_MAXIMUM_EXPOSURE_COUNT = 2**9  # of distinct fractions of a year


def is_packable(column: Column) -> bool:
    """Return whether `column` has the values that every file with its block's id has."""
    is_exact = not column.is_digest and column.stored_type != PIECE_TIMESTAMP
    return is_exact and column.kind != "unsupported"


def choose_columns(
    first: Batch, hinted_names: Set[str], periods: Sequence[Batch]
) -> frozenset[str]:
    """Return `hinted_names` and, unless the table is wide, all that do not prevent merging.

    `periods` has the first rows of two successive periods of a series, or is empty.
    """
    shares = {name: _compute_nonzero_share(column) for name, column in first.columns.items()}
    dense = {name: x for name, x in first.columns.items() if shares[name] > _MAXIMUM_SPARSE_SHARE}
    row_bytes = sum(column.values.itemsize for column in dense.values() if is_model_input(column))
    sparse_bytes = sum(
        1 if is_flag(name, column) else shares[name] * (column.values.itemsize + _ROW_INDEX_BYTES)
        for name, column in first.columns.items()
        if name not in dense
    )
    if max(row_bytes, sparse_bytes) > MAXIMUM_KEPT_ROW_BYTES:
        return frozenset(hinted_names)
    names = [name for name in dense if all(name in item.columns for item in periods)]
    columns = [{name: item.columns[name] for name in names} for item in periods]
    varying_names = _list_varying_columns(*columns) if periods else set()
    return frozenset(first.columns.keys() - varying_names | hinted_names)


def _list_varying_columns(first: Mapping[str, Column], second: Mapping[str, Column]) -> set[str]:
    """Return the columns that most policies change between two periods, such as an earned premium.

    Rows are matched by an identifier, or by any other column with mostly distinct values.
    """
    pairs = {
        name: (_list_values(column), _list_values(second[name]))
        for name, column in first.items()
        if second[name].kind == column.kind != "unsupported"
    }
    for name in sorted(pairs, key=lambda name: is_model_input(first[name])):
        if 2 * len(np.unique(head := pairs[name][0][:_EXAMINED_ROW_COUNT])) < len(head):
            continue
        _, left, right = np.intersect1d(*pairs[name], return_indices=True)
        if len(left) < _MINIMUM_MATCH_COUNT:
            continue
        varying_names, stable_count = set(), -1  # without `name` itself
        for other, (before, after) in pairs.items():
            equal_share = np.mean(before[left] == after[right])
            chance_share = np.mean(before[left] == np.roll(after[right], len(right) // 2))
            stable_count += equal_share > 0.8 and chance_share < 0.6
            if equal_share < 0.5 and not _is_period_or_exposure(before[left]):
                varying_names.add(other)
        if stable_count >= _MINIMUM_STABLE_COUNT:
            return varying_names
    return set()


def _is_period_or_exposure(values: NDArray[Any]) -> bool:
    """A segment keeps such a column beside the merged rows."""
    distinct = np.unique(values)
    is_fraction = values.dtype.kind == "f" and 0 <= distinct[0] <= distinct[-1] <= 1
    return len(distinct) <= (_MAXIMUM_EXPOSURE_COUNT if is_fraction else 1)


def _list_values(column: Column) -> NDArray[Any]:
    """Return numbers that are equal for equal values, and zero for a null or a NaN."""
    column = slice_column(column, 0, min(len(column.values), COMPARED_ROW_COUNT))
    if column.dictionary is not None and column.dictionary.dtype == object:
        values = np.array(list(map(hash, column.dictionary)), np.int64)[column.values]
    else:
        values = np.nan_to_num(get_values(column))
    return values if column.nulls is None else np.where(column.nulls, 0, values)


def is_dense(columns: CompactColumns, name: str, share: float) -> bool:
    """Return whether more than `share` of the first rows are neither zero nor null."""
    column = columns.compact[name]
    if (rows := columns.rare_rows.get(name)) is None:
        return _compute_nonzero_share(column) > share
    return len(rows) > share * columns.row_count or get_entries(column)[column.values[-1]] != 0


def _compute_nonzero_share(column: Column) -> float:
    head = slice_column(column, 0, min(len(column.values), _EXAMINED_ROW_COUNT))
    is_set = (get_values(head) != 0) & (True if head.nulls is None else ~head.nulls)
    return float(is_set.mean())
