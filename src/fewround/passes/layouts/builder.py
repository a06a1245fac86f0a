"""Builds the parts of a `RowLayout`: merges equal rows, and groups the rows by cell."""

import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import pairwise

import numpy as np

from fewround.columns.construction import concatenate_columns, slice_column
from fewround.columns.duplicates import merge_duplicates
from fewround.columns.hashing import hash_rows
from fewround.columns.memory import allocate_array, fault_in_pages
from fewround.columns.operations import (
    RowIndices,
    find_nonzero_rows,
    get_float_values,
    get_values,
    index_column,
    mark_other_rows,
)
from fewround.columns.row_loops import find_true_indices, gather_entries
from fewround.model.design.design import Design
from fewround.model.design.selection import ColumnPlan, Selection
from fewround.model.families.families import get_family
from fewround.passes.layouts.cells import PART_ROW_COUNT, CellOrder, order_cells
from fewround.passes.layouts.parts import (
    EXPOSURE,
    OFFSET,
    RESPONSE,
    SOURCE,
    WEIGHTS,
    Columns,
    LayoutPart,
    NameSets,
    create_part,
)
from fewround.passes.layouts.row_layout import is_linear_in_exposure
from fewround.passes.pilot.stored_rows import list_rare_rows
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.datasets import RowRange
from fewround.protocol.rows import Batch, Column

_MAXIMUM_MERGED_OFFSET = 50.0  # in magnitude; its exponential becomes a factor of the weight
_MAXIMUM_DICTIONARY_SIZE = 1024  # a numeric column with a larger dictionary is stored plain
_MINIMUM_CELL_ROW_COUNT = 2**17  # the fixed costs of cells exceed their gain on fewer rows
_SHARED_SOURCE = 255  # the value of `SOURCE` in all later batches
_SAMPLING_INTERVAL = 64  # of the rows' hashes


class UnsupportedRowsError(Exception):
    """The rows have no layout, as when files store one column with different types."""


# Returns all rows of a column, by its key in `Columns`. It is called once for each.
_ColumnSource = Callable[[str | int], Column]
_Selected = tuple[Column, RowIndices | None]  # a column, and its rows unless those are all


@dataclass(slots=True)
class _Rows:
    columns: dict[str | int, Column]
    weights: FloatArray

    def count_bytes(self) -> int:
        return self.weights.nbytes + sum(item.values.nbytes for item in self.columns.values())


@dataclass(slots=True)
class _Merger:
    """Collects rows that have the same columns."""

    check_interrupt: Callable[[], None]
    batches: list[_Rows] = field(default_factory=list)
    is_merged: bool = True  # whether `batches` has nothing but the result of `merge_batches`
    has_local_duplicates: bool = True  # merging each batch alone is faster, as long as it gains

    def add_rows(self, rows: _Rows) -> None:
        if self.has_local_duplicates:
            row_count, rows = len(rows.weights), self._merge_rows(rows)
            self.has_local_duplicates = 2 * len(rows.weights) <= row_count
        if len(rows.weights):
            self.batches.append(rows)
            self.is_merged = False

    def merge_batches(self) -> None:
        if self.is_merged:
            return
        columns = {}
        for key in list(self.batches[0].columns):
            byte_count = sum(rows.columns[key].values.nbytes for rows in self.batches)
            fault_in_pages(byte_count, self.check_interrupt)
            columns[key] = _join_columns([rows.columns.pop(key) for rows in self.batches])
        parts = [rows.weights for rows in self.batches]
        fault_in_pages(sum(part.nbytes for part in parts), self.check_interrupt)
        weights = np.concatenate(parts, out=allocate_array(sum(map(len, parts)), np.float64))
        del parts
        self.batches = [_Rows(columns, weights)]
        self.batches, self.is_merged = [self._merge_rows(self.batches[0])], True

    def _merge_rows(self, rows: _Rows) -> _Rows:
        arrays = [x for c in rows.columns.values() for x in (c.values, c.nulls) if x is not None]
        indices = merge_duplicates(arrays, rows.weights, self.check_interrupt)
        arrays.clear()  # so that each column is freed as soon as it is replaced
        for key, column in rows.columns.items():
            self.check_interrupt()
            rows.columns[key] = _select_column(column, indices)
        return _Rows(rows.columns, gather_entries(rows.weights, indices, allocate_array))


class LayoutBuilder:
    """Rows with a zero response are kept apart, since the Poisson family merges their exposures.

    Between two calls of `add_batch`, the rows occupy less than twice `maximum_byte_count`.
    """

    def __init__(
        self,
        design: Design,
        names: Iterable[str],
        name_sets: NameSets,
        merges_rows: bool,
        maximum_byte_count: int,
        check_interrupt: Callable[[], None],
    ) -> None:
        self._design, self._names = design, sorted(names)
        self._name_sets, self._merges_rows = name_sets, merges_rows
        self._plan = ColumnPlan(design.roles, ())
        self.column_names = list(dict.fromkeys([*self._plan.names, *self._names]))
        self.selected_row_count = 0
        self.sources: list[RowRange] = []  # see `RowLayout`
        self._maximum_byte_count = maximum_byte_count
        self._check_interrupt = check_interrupt
        self._mergers = _Merger(check_interrupt), _Merger(check_interrupt)  # zeros, then events
        self._unmerged: tuple[dict[str | int, list[_Selected]], ...] = ({}, {})  # likewise
        self._merged_byte_count = self._unmerged_byte_count = 0

    def add_batch(self, batch: Batch) -> bool:
        """Return whether the rows are full, so that `take_parts` should follow."""
        selection = Selection(batch, self._plan, checks_values=False)
        if selection.errors:
            raise UnsupportedRowsError
        if selection.row_count:
            self._add_selection(batch, selection)
        if not self._merges_rows and len(self.sources) < _SHARED_SOURCE:
            self.sources.append((batch.block_id, batch.start, batch.start + batch.row_count))
        self.selected_row_count += selection.row_count
        if not self._merges_rows:
            return self._unmerged_byte_count > 1.5 * self._maximum_byte_count
        if self._count_bytes() < max(self._maximum_byte_count, 2 * self._merged_byte_count):
            return False
        for merger in self._mergers:
            merger.merge_batches()
        self._merged_byte_count = self._count_bytes()
        return self._merged_byte_count > 0.9 * self._maximum_byte_count

    def take_parts(self) -> list[LayoutPart]:
        """Return the rows since the last call."""
        parts = []
        for merger in self._mergers:
            merger.merge_batches()
            if merger.batches and len((rows := merger.batches.pop()).weights):
                columns, row_count = rows.columns, len(rows.weights)
                columns[WEIGHTS] = Column("float", rows.weights)
                del rows
                parts += self._create_parts(row_count, list(columns), columns.pop)
        for unmerged in self._unmerged:
            if row_count := sum(map(_count_selected, next(iter(unmerged.values()), ()))):
                source = partial(_pop_joined_column, unmerged)
                parts += self._create_parts(row_count, list(unmerged), source)
        self._merged_byte_count = self._unmerged_byte_count = 0
        return parts

    def _create_parts(
        self, row_count: int, keys: list[str | int], pop_column: _ColumnSource
    ) -> list[LayoutPart]:
        names = (
            sorted(set().union(*self._name_sets)) if row_count >= _MINIMUM_CELL_ROW_COUNT else []
        )
        columns: dict[str | int, Column] = {}
        for name in names:
            self._check_interrupt()
            columns[name] = pop_column(name)

        def load_column(key: str | int) -> Column:
            self._check_interrupt()
            return columns.pop(key, None) or pop_column(key)

        if names and all(column.dictionary is not None for column in columns.values()):
            digits = {name: columns[name] for name in names}
            order = order_cells(digits, self._name_sets, row_count, self._check_interrupt)
            del digits
            if order:
                return _arrange_columns(order, names, keys, load_column, self._check_interrupt)
        columns = {key: load_column(key) for key in keys}
        bounds = pairwise([*range(0, row_count, PART_ROW_COUNT), row_count])
        return [
            create_part(stop - start, {x: slice_column(y, start, stop) for x, y in columns.items()})
            for start, stop in bounds
        ]

    def _count_bytes(self) -> int:
        return sum(rows.count_bytes() for merger in self._mergers for rows in merger.batches)

    def _add_selection(self, batch: Batch, selection: Selection) -> None:
        roles = selection.evaluate_roles(self._design.roles, get_family(self._design.specification))
        response = roles[RESPONSE]
        if response is None or selection.errors or not batch.columns.keys() >= set(self._names):
            raise UnsupportedRowsError
        columns: dict[str | int, Column] = {name: batch.columns[name] for name in self._names}
        if selection.row_indices is not None:
            columns = _select_columns(columns, selection.row_indices)
        columns |= {role: column for role, column in enumerate(roles) if column is not None}
        if self._merges_rows:
            self._merge_columns(columns, selection.row_count)
            return
        source, is_whole = min(len(self.sources), _SHARED_SOURCE), mark_other_rows(response, 0)
        factors = {name: columns[name] for names in self._name_sets for name in names}
        for rows in list_rare_rows(factors, selection.row_count):
            is_whole[rows] = True  # a part with a response is never thinned
        for has_response, unmerged in enumerate(self._unmerged):
            if len(indices := find_true_indices(is_whole if has_response else ~is_whole)):
                selected = indices if len(indices) < selection.row_count else None
                unmerged.setdefault(SOURCE, []).append(
                    (_create_constant(source, len(indices)), None)
                )
                for key, column in columns.items():
                    if has_response or key != RESPONSE:
                        unmerged.setdefault(key, []).append((column, selected))
        self._unmerged_byte_count += sum(column.values.nbytes for column in columns.values())

    def _merge_columns(self, columns: dict[str | int, Column], row_count: int) -> None:
        response, prior_weights = columns.pop(RESPONSE), columns.pop(WEIGHTS, None)
        weights = allocate_array(row_count, np.float64)
        weights[:] = 1.0 if prior_weights is None else get_values(prior_weights)
        events = find_nonzero_rows(response)
        if len(events):
            event_columns = _select_columns(columns | {RESPONSE: response}, events)
            self._mergers[1].add_rows(_Rows(event_columns, weights[events]))
        if len(events) < row_count:
            weights[events] = 0.0
            if is_linear_in_exposure(self._design):
                _multiply_weights(weights, columns.pop(EXPOSURE, None), columns.pop(OFFSET, None))
            self._mergers[0].add_rows(_Rows(columns, weights))


def _arrange_columns(
    order: CellOrder,
    cell_names: Sequence[str],
    keys: list[str | int],
    load_column: _ColumnSource,
    check_interrupt: Callable[[], None],
) -> list[LayoutPart]:
    """Only one column at a time is in memory twice."""
    others: dict[str | int, Column] = {}
    columns: list[dict[str | int, Column]] = [{} for _ in order.parts]
    for key in dict.fromkeys([*cell_names, *keys]):
        column = load_column(key)
        others[key] = _select_column(column, order.other_rows)
        for (rows, _), part_columns in zip(order.parts, columns, strict=True):
            check_interrupt()
            if key not in cell_names:
                part_columns[key] = _select_column(column, rows, is_shuffled=True)
        del column
    parts = [
        create_part(len(rows), x, cells)
        for (rows, cells), x in zip(order.parts, columns, strict=True)
    ]
    return [*parts, create_part(len(order.other_rows), others)] if len(order.other_rows) else parts


def _create_constant(value: int, row_count: int) -> Column:
    return Column("integer", np.broadcast_to(np.uint8(value), row_count))


def _count_selected(item: _Selected) -> int:
    return len(item[0].values if item[1] is None else item[1])


def _pop_joined_column(unmerged: dict[str | int, list[_Selected]], key: str | int) -> Column:
    items = unmerged.pop(key)
    if key == SOURCE:
        values = allocate_array(sum(map(_count_selected, items)), np.uint8)
        return Column("integer", np.concatenate([x.values for x, _ in items], out=values))
    return _join_columns([x if rows is None else _select_column(x, rows) for x, rows in items])


def _select_column(column: Column, indices: RowIndices, is_shuffled: bool = False) -> Column:
    """Unlike `select_rows`, it allocates from the pool, whose pages need no fault."""
    values = gather_entries(column.values, indices, allocate_array, is_shuffled)
    nulls = None if column.nulls is None else gather_entries(column.nulls, indices)
    return replace(column, values=values, nulls=nulls, is_dictionary_exact=False, bounds=None)


def _select_columns(columns: Columns, indices: RowIndices) -> dict[str | int, Column]:
    return {key: _select_column(column, indices) for key, column in columns.items()}


def _multiply_weights(weights: FloatArray, exposure: Column | None, offset: Column | None) -> None:
    if exposure is not None:
        weights *= get_values(exposure)
    if offset is not None:
        values = get_float_values(offset)
        if not np.abs(values).max() <= _MAXIMUM_MERGED_OFFSET:
            raise UnsupportedRowsError
        weights *= np.exp(values)


def _join_columns(parts: Sequence[Column]) -> Column:
    column = concatenate_columns([replace(part, nulls=None) for part in parts])
    if column is None:
        raise UnsupportedRowsError
    sizes = [math.inf if part.dictionary is None else len(part.dictionary) for part in parts]
    if max(sizes) <= _MAXIMUM_DICTIONARY_SIZE:
        column = index_column(column)
    if all(part.nulls is None for part in parts):
        return column
    nulls = [np.zeros(len(x.values), np.bool_) if x.nulls is None else x.nulls for x in parts]
    is_null = np.concatenate(nulls)  # each file fills these rows with another value
    values = np.where(is_null, column.values[0], column.values)
    return replace(column, values=values, nulls=is_null)


def estimate_distinct_share(batches: Iterable[Batch], maximum_row_count: int) -> float:
    """Return the distinct rows per row of the first batches, from a sample that needs no copy."""
    samples, row_count = [], 0
    for batch in batches:
        hashes = hash_rows(batch.columns, batch.row_count, 0)
        samples.append(hashes[hashes < 2**63 // _SAMPLING_INTERVAL])
        if (row_count := row_count + batch.row_count) >= maximum_row_count:
            break
    distinct_count = 1 + np.count_nonzero(np.diff(np.sort(np.concatenate(samples))))
    return float(_SAMPLING_INTERVAL * distinct_count / row_count)
