"""A few values of each column of a batch, from which most inputs are summarized exactly.

They depend on no model, so a commit can store them. See journal/one-decode.md.
"""

from dataclasses import replace
from typing import Any

import numpy as np
from msgspec import Struct, structs
from numpy.typing import NDArray

from fewround.columns.operations import (
    find_nonzero_rows,
    get_used_entries,
    get_values,
    index_column,
    is_entirely_null,
    mark_nan_as_null,
    select_rows,
)
from fewround.expressions.monotonicity import is_monotonic
from fewround.expressions.nodes import Expression, list_columns, resolve_alternatives
from fewround.model.design.column_types import copy_column_types
from fewround.model.design.design import Roles
from fewround.model.design.selection import list_role_inputs
from fewround.model.families.families import get_family
from fewround.passes.binding.levels import (
    InputQuery,
    LevelsRequest,
    LevelsResult,
    compute_moment_stride,
)
from fewround.passes.pilot.stored_rows import StoredHead, get_column_name
from fewround.protocol.rows import Batch, Column

_MAXIMUM_ENTRY_COUNT = 2**12  # of a column whose values are all listed


class BatchStatistics(Struct):
    """A column of `values` has every value of the batch's column, or its minimum and maximum.

    It has a null if that column has one. The values in one row of `values` are unrelated.
    """

    row_count: int
    column_names: list[str]  # of the block, with or without statistics
    values: dict[str, Column]
    complete_names: set[str]  # of the columns with every value
    samples: dict[str, Column]  # the rows that estimate a mean and a deviation
    thinned_names: set[str]  # the columns of the batch's stored rows
    sparse_names: list[str]  # see `StoredHead`
    events: dict[str, Column]  # the nonzero rows of each sparse column with few values

    def summarize_roles(self, request: LevelsRequest) -> LevelsResult | None:
        """Return the result without queries, or None if it needs the rows."""
        assert request.specification is not None
        family = get_family(request.specification)
        roles, request = request.roles, structs.replace(request, queries=())
        is_known = all(self._has_input(item.expression) for item in list_role_inputs(roles))
        if roles.where or roles.weights or not is_known:
            return None
        result = self._read_columns(request, self.values)
        if result.errors or result.observation_count < result.selected_row_count:
            return None
        totals = result.totals
        if not family.has_dispersion_parameter:
            # Only the nonzero responses add to the saturated log-likelihood.
            if (name := get_column_name(roles.response)) not in self.events:
                return None
            roles = copy_column_types(Roles(response=roles.response), roles)
            events = {name: self.events[name]}
            totals = self._read_columns(structs.replace(request, roles=roles), events).totals
        totals.row_count = totals.weight_total = self.row_count
        return replace(
            result,
            selected_row_count=self.row_count,
            observation_count=self.row_count,
            totals=totals,
        )

    def summarize_queries(self, request: LevelsRequest) -> LevelsResult | None:
        """Return the summaries of all rows, or None after an error. See `has_query`."""
        request = structs.replace(request, roles=copy_column_types(Roles(), request.roles))
        result = self._read_columns(request, self.values)
        pairs = list(zip(request.queries, result.summaries, strict=True))
        if result.errors or any(
            summary.levels and not self._has_input(query.input.expression, is_factor=True)
            for query, summary in pairs  # a number may have the logical type text
        ):
            return None
        numbers = [pair for pair in pairs if pair[1].extremes]
        queries = tuple(query for query, _ in numbers)
        sampled = self._read_columns(structs.replace(request, queries=queries), self.samples)
        weight = self.row_count / sampled.selected_row_count
        for (_, summary), item in zip(numbers, sampled.summaries, strict=True):
            summary.total, summary.square_total = weight * item.total, weight * item.square_total
        return result

    def has_query(self, query: InputQuery) -> bool:
        return self._has_input(query.input.expression, query.kind == "factor")

    def _has_input(self, expression: Expression, is_factor: bool = False) -> bool:
        """Return whether `values` gives the errors of `expression`, and its levels or its range."""
        if not self.values.keys() >= set(list_columns(expression)).intersection(self.column_names):
            return False
        expression = resolve_alternatives(expression, self.column_names)
        names = list_columns(expression)
        is_complete = self.complete_names.issuperset(names)
        return len(names) <= 1 and (is_complete or (not is_factor and is_monotonic(expression)))

    def _read_columns(self, request: LevelsRequest, columns: dict[str, Column]) -> LevelsResult:
        row_count = max((len(column.values) for column in columns.values()), default=1)
        return request.summarize_batches([Batch("", 0, row_count, columns, self.column_names)])


def compute_batch_statistics(batch: Batch, head: StoredHead) -> BatchStatistics:
    """Columns with NaN, without a value, or with many labels or times are left out."""
    columns = batch.columns
    entries = {name: x for name, column in columns.items() if (x := _list_entries(column))}
    rows = np.arange(1 + max((len(x) for x, _ in entries.values()), default=0), dtype=np.uint16)
    sampled_rows = np.arange(0, batch.row_count, compute_moment_stride(batch.row_count))
    statistics = BatchStatistics(
        batch.row_count, [*batch.column_names], {}, set(), {}, {*columns}, head.sparse_names, {}
    )
    for name in head.sparse_names:
        if (column := head.columns[name]).values.itemsize == 1:
            statistics.events[name] = select_rows(column, find_nonzero_rows(column))
    for name, (dictionary, is_complete) in entries.items():
        column = columns[name]
        statistics.values[name] = replace(
            column,
            values=rows % len(dictionary),
            dictionary=dictionary,
            nulls=None if column.nulls is None else rows == rows[-1],
            is_dictionary_exact=True,
            bounds=None,
        )
        sample = select_rows(column, sampled_rows)
        if is_complete:
            statistics.complete_names.add(name)
        else:
            sample = replace(sample, values=get_values(sample), dictionary=None)
        statistics.samples[name] = sample
    return statistics


def _list_entries(column: Column) -> tuple[NDArray[Any], bool] | None:
    """Return all values or the extremes of `column`, and whether they are all values."""
    if is_entirely_null(column) or mark_nan_as_null(column) is not column:
        return None
    if column.bounds:
        extremes = np.array(column.bounds, column.values.dtype)
        if column.kind == "float" or column.bounds[1] - column.bounds[0] >= _MAXIMUM_ENTRY_COUNT:
            return (extremes, False) if column.kind in ("integer", "float") else None
        column = index_column(column)
    entries = get_used_entries(column)
    if column.dictionary is not None and len(entries) <= _MAXIMUM_ENTRY_COUNT:
        return entries, True
    is_number = column.kind in ("integer", "float")
    return (np.array([entries.min(), entries.max()]), False) if is_number else None
