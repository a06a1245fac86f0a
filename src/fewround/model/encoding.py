"""Conversion of batches to the columns that kernels read. Plain columns are not copied."""

import threading
import weakref
from collections import Counter
from collections.abc import Iterator, Sequence
from typing import Any, ClassVar

import numpy as np
from msgspec.structs import replace

from fewround.columns.operations import (
    NUMERIC_KINDS,
    convert_to_labels,
    count_rows,
    get_entries,
    get_used_entries,
    index_column,
    is_entirely_null,
)
from fewround.errors import RefusalError, abbreviate_names
from fewround.model.design import Design, EncodedBatch, Factor, Input
from fewround.model.families import get_family
from fewround.model.selection import ColumnPlan, Selection
from fewround.protocol.aggregate import DataError
from fewround.protocol.rows import Batch, Column, RowSource

_MEMO_BYTES = 128 * 2**20  # for the process
_SMALL_BATCH_ROW_COUNT = 2**14  # fixed costs exceed the kernel's time for fewer rows
_COLUMN_OVERHEAD_BYTES = 400
_NO_ROWS = Column("integer", np.zeros(0, np.uint8))


class Encoder:
    """Encodes many batches for one design. `checks_values` is needless on rows that were bound.

    `fallback_row_counts` receives, by factor, the rows whose label the fallback level replaces.
    """

    def __init__(
        self,
        design: Design,
        checks_values: bool = True,
        fallback_row_counts: Counter[str] | None = None,
    ) -> None:
        self._design = design
        self._checks_values = checks_values
        self._family = get_family(design.specification)
        self._factors = [_FactorEncoder(factor, fallback_row_counts) for factor in design.factors]
        self._variables = [Input(item.name, item.expression) for item in design.variables]
        expressions = [factor.expression for factor in design.factors]
        expressions += [variable.expression for variable in design.variables]
        self._plan = ColumnPlan(design.roles, expressions)
        self.column_names = self._plan.names

    def encode(
        self, batch: Batch, memo: dict[Any, Any] | None = None
    ) -> tuple[EncodedBatch, list[DataError]]:
        """Return the selected rows, or no rows and every error."""
        selection = Selection(batch, self._plan, self._checks_values, memo)
        if selection.row_count:
            factors = [factor.encode(selection) for factor in self._factors]
            variables = [selection.evaluate_number(item) for item in self._variables]
            response, exposure, offset, weights = selection.evaluate_roles(
                self._design.roles, self._family
            )
            if not selection.errors:
                return EncodedBatch(
                    selection.row_count,
                    tuple(filter(None, factors)),
                    tuple(filter(None, variables)),
                    response or Column("integer", np.zeros(selection.row_count, np.uint8)),
                    exposure,
                    offset,
                    weights,
                ), []
        factor_columns = (_NO_ROWS,) * len(self._factors)
        variable_columns = (_NO_ROWS,) * len(self._variables)
        return EncodedBatch(
            0, factor_columns, variable_columns, _NO_ROWS, None, None, None
        ), selection.errors


class _FactorEncoder:
    def __init__(self, factor: Factor, fallback_row_counts: Counter[str] | None) -> None:
        self._factor = factor
        self._fallback_row_counts = None if factor.fallback_index is None else fallback_row_counts
        self._input = Input(factor.name, factor.expression)
        self._indices = {label: index for index, label in enumerate(factor.levels)}
        self._unknown_index = -1 if factor.fallback_index is None else factor.fallback_index
        self._index_type = np.min_scalar_type(len(factor.levels))

    def encode(self, selection: Selection) -> Column | None:
        missing_label = self._factor.missing_label
        column = selection.evaluate_input(self._input, allows_nulls=missing_label is not None)
        if column is None:
            return None
        column = index_column(column)
        labels = convert_to_labels(column.kind, get_entries(column))
        if selection.checks_values and not is_entirely_null(column):
            self._check_kind(selection, column)
        values = column.values
        if column.nulls is not None and missing_label is not None:
            values = values.astype(np.min_scalar_type(len(labels)))
            values[column.nulls] = len(labels)
            labels.append(missing_label)
            column = Column(column.kind, values, np.array(labels, object))
        indices = [self._indices.get(label, self._unknown_index) for label in labels]
        if self._fallback_row_counts is not None:
            is_unknown = np.array([label not in self._indices for label in labels])
            self._fallback_row_counts[self._factor.name] += count_rows(column, is_unknown)
        if -1 in indices:
            if selection.checks_values:
                self._report_unknown(
                    selection,
                    Column("string", values, np.array(labels, object), column.nulls),
                    indices,
                )
            indices = [max(index, 0) for index in indices]  # entries that no row uses
        if indices == list(range(len(indices))):
            return Column("integer", values)
        return Column("integer", values, np.array(indices, self._index_type))

    def _check_kind(self, selection: Selection, column: Column) -> None:
        """Keep the fallback from absorbing a whole column that was stored with another type."""
        factor = self._factor
        levels = [level for level in factor.levels if level != factor.missing_label]
        is_numeric = column.kind in NUMERIC_KINDS
        is_mixed = factor.expression.operator in ("group", "cut", "where", "fillna")
        if (
            levels
            and not is_mixed
            and all(isinstance(level, str) == is_numeric for level in levels)
        ):
            problem = (
                f"The levels of {factor.name} are {'text' if is_numeric else 'numbers'}, but the"
                f" column has the type {column.kind}. Use the type that it had in the fit."
            )
            selection.add_error("invalid_value", factor.name, problem, selection.row_count)

    def _report_unknown(self, selection: Selection, column: Column, indices: Sequence[int]) -> None:
        if row_count := count_rows(column, np.array(indices) < 0):
            unknown = [
                repr(label) for label in get_used_entries(column) if label not in self._indices
            ]
            problem = (
                f"{self._factor.name} has no level {abbreviate_names(unknown)}. Correct the data,"
                " or fit a model that names a fallback level with C(..., fallback='label')."
            )
            selection.add_error("invalid_value", self._factor.name, problem, row_count)


def create_scoring_design(design: Design) -> Design:
    """Return `design` for rows to be scored: all are selected, and their response is zero."""
    return replace(design, roles=replace(design.roles, response=None, weights=None, where=None))


def iterate_encoded_batches(design: Design, source: RowSource) -> Iterator[EncodedBatch]:
    """Yield the selected rows of the snapshot to which `design` was bound, in non-empty batches.

    Blocks are immutable and binding has validated them, so their values are not checked again.
    """
    key = (_BatchMemo, design.factors, design.variables, design.roles)
    if key in source.memo:
        for encoded in source.memo[key].batches:
            source.check_interrupt()
            yield encoded
        return
    encoder = Encoder(design, checks_values=False)
    memo: _BatchMemo | None = _BatchMemo()
    for batch in source.iterate_batches(encoder.column_names):
        encoded, errors = encoder.encode(batch, source.memo)
        if errors:
            raise RefusalError(errors[0].code, errors[0].problem, [errors[0].column])
        if not encoded.row_count:
            continue
        is_costly = design.roles.where or batch.row_count < _SMALL_BATCH_ROW_COUNT
        if not (memo and is_costly and memo.add_batch(encoded)):
            memo = None
        yield encoded
    if memo:
        source.memo[key] = memo


class _BatchMemo:
    """The encoded rows of a source that is costly to encode: filtered, or in small batches."""

    _instances: ClassVar["weakref.WeakSet[_BatchMemo]"] = weakref.WeakSet()
    _lock = threading.Lock()

    def __init__(self) -> None:
        self.batches: list[EncodedBatch] = []
        self._byte_count = 0

    def add_batch(self, batch: EncodedBatch) -> bool:
        """Return whether the memos of all threads and jobs are still within their limit."""
        self.batches.append(batch)
        self._byte_count += _count_bytes(batch)
        with self._lock:
            self._instances.add(self)
            return sum(memo._byte_count for memo in self._instances) <= _MEMO_BYTES


def _count_bytes(batch: EncodedBatch) -> int:
    roles = filter(None, (batch.response, batch.exposure, batch.offset, batch.weights))
    return sum(
        column.values.nbytes
        + (0 if column.dictionary is None else column.dictionary.nbytes)
        + _COLUMN_OVERHEAD_BYTES
        for column in (*batch.factors, *batch.variables, *roles)
    )
