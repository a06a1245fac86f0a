"""Conversion of batches to the columns that kernels read. Plain columns are not copied."""

import dataclasses
import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterator, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fewround.columns.construction import slice_column
from fewround.columns.float32_labels import (
    describe_rounding,
    may_be_rounded,
    round_to_float32,
)
from fewround.columns.operations import (
    NUMERIC_KINDS,
    TIME_KINDS,
    can_be_zero,
    convert_to_labels,
    count_rows,
    get_entries,
    get_used_entries,
    index_column,
    is_entirely_null,
)
from fewround.columns.row_loops import find_used_entries
from fewround.columns.text import match_unicode_forms
from fewround.errors import RefusalError, abbreviate_names, describe_lookalike
from fewround.expressions.nodes import list_columns
from fewround.limits import MAXIMUM_LEVEL_COUNT
from fewround.model.design.column_types import find_declared_scale
from fewround.model.design.deferred_columns import DeferredColumns, find_spline_products
from fewround.model.design.design import Design, EncodedBatch, Factor, Input, Roles
from fewround.model.design.periods import (
    check_unseen_periods,
    has_declared_fallback,
    map_later_periods,
    suggest_period_declaration,
)
from fewround.model.design.selection import ColumnPlan, Selection
from fewround.model.design.text_labels import is_time_label
from fewround.model.families.families import get_family
from fewround.properties import cached_property
from fewround.protocol.aggregate import DataError, Label
from fewround.protocol.rows import Batch, Column

_NO_ROWS = Column("integer", np.zeros(0, np.uint8))
_MINIMUM_DEFERRED_ROW_COUNT = 2**14  # for fewer, lowering a spline costs more than its columns
# A design with more computed variables is encoded in slices of at most `_SLICE_VALUE_COUNT` values.
_MAXIMUM_UNSLICED_VARIABLE_COUNT = 32
_SLICE_VALUE_COUNT = 2**22


class Encoder:
    """Encodes many batches for one design. `checks_values` is needless on rows that were bound.

    A label without a level is an error in either case.
    With `fallback_row_counts`, a later period counts as the latest one. It receives, by factor, the
    rows whose label that period or the fallback level replaces. A factor of `open_indices` gives
    any other label the index that follows its levels.
    """

    def __init__(
        self,
        design: Design,
        checks_values: bool = True,
        fallback_row_counts: Counter[str] | None = None,
        open_indices: Container[int] = (),
    ) -> None:
        self._design = design
        self._checks_values = checks_values
        self._family = get_family(design.specification)
        self._factors = [
            _FactorEncoder(factor, design.roles, fallback_row_counts, index in open_indices)
            for index, factor in enumerate(design.factors)
        ]
        self._variables = [Input(item.name, item.expression) for item in design.variables]
        self._splines = {
            index: item.expression
            for index, item in enumerate(design.variables)
            if item.expression.operator == "spline" and not checks_values
        }
        self._products = {} if checks_values else find_spline_products(design.variables)
        expressions = [factor.expression for factor in design.factors]
        expressions += [variable.expression for variable in design.variables]
        self._plan = ColumnPlan(design.roles, expressions)
        self.column_names = self._plan.names
        self.row_limit = compute_row_limit(design, checks_values)
        roles = design.roles
        if set(roles.multipliers) <= {roles.exposure, roles.weights}:
            roles = replace(roles, multipliers=())
        self._unfiltered_plan = ColumnPlan(roles, expressions)

    def encode_batch(
        self, batch: Batch, keeps_zero_rows: bool = False
    ) -> tuple[EncodedBatch, list[DataError]]:
        """Return the selected rows, or no rows and every error.

        `keeps_zero_rows` saves the copy that removes the rows with a zero exposure or weight, if
        their variables are within the design's ranges. Their other values may be invalid.
        """
        if keeps_zero_rows:
            rows, errors = self._encode_rows(batch, self._unfiltered_plan)
            has_zeros = rows.row_count and (can_be_zero(rows.exposure) or can_be_zero(rows.weights))
            if not errors and (not has_zeros or self._are_within_ranges(rows.variables)):
                return rows, errors
        return self._encode_rows(batch, self._plan)

    def encode_valid_batch(self, batch: Batch, keeps_zero_rows: bool = False) -> EncodedBatch:
        """Like `encode_batch`, but raise the first error as a `RefusalError`."""
        rows, errors = self.encode_batch(batch, keeps_zero_rows)
        check_data_errors(errors)
        return rows

    def _are_within_ranges(self, columns: Sequence[Column]) -> bool:
        """The argument of a deferred spline is a variable too."""
        is_deferred = isinstance(columns, DeferredColumns)
        deferred = {*self._splines, *self._products} if is_deferred else set()
        for index, variable in enumerate(self._design.variables):
            if index not in deferred:
                entries = get_entries(column := columns[index])
                low, high = column.bounds or (entries.min(), entries.max())
                if not variable.minimum <= low <= high <= variable.maximum:
                    return False
        return True

    def _encode_rows(self, batch: Batch, plan: ColumnPlan) -> tuple[EncodedBatch, list[DataError]]:
        selection = Selection(batch, plan, self._checks_values)
        if selection.row_count:
            factors = [factor.encode_levels(selection) for factor in self._factors]
            variables = self._evaluate_variables(selection)
            response, exposure, offset, weights = selection.evaluate_roles(
                self._design.roles, self._family
            )
            if not selection.errors:
                return EncodedBatch(
                    selection.row_count,
                    tuple(filter(None, factors)),
                    variables,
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

    def _evaluate_variables(self, selection: Selection) -> Sequence[Column]:
        has_splines = self._splines or self._products
        if not has_splines or selection.row_count < _MINIMUM_DEFERRED_ROW_COUNT:
            return tuple(filter(None, map(selection.evaluate_number, self._variables)))
        expressions = [item.expression for item in self._variables]
        for index, spline in self._splines.items():
            expressions[index] = spline.arguments[0]
        for index, product in self._products.items():
            expressions[index] = expressions[product[0][0]]
        names = dict(zip(expressions, (item.name for item in self._variables), strict=True))
        columns = {key: selection.evaluate_number(Input(name, key)) for key, name in names.items()}
        materialized = tuple(filter(None, map(columns.get, expressions)))
        return DeferredColumns(materialized, self._splines, self._products)


class _FactorEncoder:
    def __init__(
        self, factor: Factor, roles: Roles, fallback_row_counts: Counter[str] | None, is_open: bool
    ) -> None:
        self._is_open = is_open
        self._factor = factor
        self._scale = find_declared_scale(roles, factor.expression)
        self._fallback_row_counts = fallback_row_counts
        self._input = Input(factor.name, factor.expression)
        self._unknown_index = -1 if factor.fallback_index is None else factor.fallback_index
        if fallback_row_counts is not None and not has_declared_fallback(factor):
            self._unknown_index = -1
        self._index_type = np.min_scalar_type(len(factor.levels))

    def encode_levels(self, selection: Selection) -> Column | None:
        missing_label = self._factor.missing_label
        column = selection.evaluate_input(self._input, allows_nulls=missing_label is not None)
        if column is None:
            return None
        if selection.checks_values:
            selection.check_labels(self._input, column)
        column = index_column(column)
        if len(self._factor.levels) > MAXIMUM_LEVEL_COUNT and (known := self._encode_known(column)):
            return known
        labels = convert_to_labels(column.kind, get_entries(column))
        if not self._indices.keys() >= set(labels):
            labels = self._match_labels(selection, column, labels)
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
            later = map_later_periods(self._factor, labels) if -1 in indices else {}
            indices = list(map(later.get, labels, indices))
            is_unknown = np.array([label not in self._indices for label in labels], bool)
            if row_count := count_rows(column, is_unknown):
                self._fallback_row_counts[self._factor.name] += row_count
        if self._is_open and -1 in indices:
            rows = Column("integer", values, np.arange(len(labels)), column.nulls)
            unseen = [labels[index] for index in get_used_entries(rows) if indices[index] < 0]
            check_unseen_periods(self._factor, unseen)
            indices = [len(self._factor.levels) if index < 0 else index for index in indices]
        if -1 in indices:
            if -1 in indices[int(values.min()) : int(values.max()) + 1]:
                self._report_unknown(
                    selection,
                    Column("string", values, np.array(labels, object), column.nulls),
                    indices,
                )
            indices = [max(index, 0) for index in indices]  # entries that no row uses
        if indices == list(range(len(indices))):
            return Column("integer", values)
        return Column("integer", values, np.array(indices, self._index_type))

    def _encode_known(self, column: Column) -> Column | None:
        """Look labels up in bulk. Return None unless each row's integer or text is a level."""
        if column.nulls is not None or column.kind not in ("integer", "string"):
            return None
        entries = get_entries(column)
        if entries.dtype.kind in "iu" and (numbers := self._integer_levels) is not None:
            positions = numbers[0].searchsorted(entries).clip(max=numbers.shape[1] - 1)
            indices = np.where(numbers[0, positions] == entries, numbers[1, positions], -1)
        else:
            found = map(self._indices.get, entries.tolist(), itertools.repeat(-1))
            indices = np.fromiter(found, np.intp, len(entries))
        is_unknown = indices < 0
        if is_unknown.any() and is_unknown[find_used_entries(column.values, len(entries))].any():
            return None
        return Column("integer", column.values, np.maximum(indices, 0).astype(self._index_type))

    @cached_property
    def _integer_levels(self) -> NDArray[np.int64] | None:
        """The ascending levels above their indices, if all are integers that float64 holds."""
        levels = np.array(self._factor.levels)
        if levels.dtype != np.int64 or not -(2**53) < levels.min() <= levels.max() < 2**53:
            return None
        order = np.argsort(levels)
        return np.array([levels[order], order])

    @cached_property
    def _indices(self) -> dict[Label, int]:
        return dict(zip(self._factor.levels, itertools.count()))

    def _match_labels(
        self, selection: Selection, column: Column, labels: list[Label]
    ) -> list[Label]:
        """Return `labels` in the forms of the levels. Report one that may be another level."""
        float32_labels = set(self._factor.float32_labels)
        if selection.has_float32_labels(self._input, column):
            float32_labels.update(label for label in labels if may_be_rounded(label, True))
        if not (float32_labels or column.kind in ("string", "float")):
            return labels
        matched = match_unicode_forms(labels, self._factor.levels, float32_labels)
        for label, level in zip(labels, matched, strict=True):
            if label in self._indices or (rounded := round_to_float32(label)) is None:
                continue
            is_stored = label == rounded or rounded in self._indices  # on one side, as a float32
            if not (rounded in float32_labels or (is_stored and may_be_rounded(rounded))):
                continue
            others = [x for x in self._levels_by_float32[rounded] if x != level]
            if self._scale is not None:  # it tells all of its own values apart
                others = [x for x in others if round(float(str(x)), self._scale) != x]
            if others and (row_count := count_rows(column, np.array(labels, object) == label)):
                name = self._factor.name
                subject = (
                    f"The value {label!r} of {name} has the float32 of its level {others[0]!r}."
                )
                problem = describe_rounding(subject, list_columns(self._factor.expression))
                selection.add_error("invalid_value", name, problem, row_count)
                break
        return matched

    @cached_property
    def _levels_by_float32(self) -> dict[Label, list[Label]]:
        levels: dict[Label, list[Label]] = defaultdict(list)
        for level in self._factor.levels:
            levels[round_to_float32(level)].append(level)
        return levels

    def _check_kind(self, selection: Selection, column: Column) -> None:
        """Keep the fallback from absorbing a whole column that was stored with another type."""
        factor = self._factor
        levels = [level for level in factor.levels if level != factor.missing_label]
        is_numeric = column.kind in NUMERIC_KINDS
        is_mixed = factor.expression.operator in ("group", "cut", "where", "fillna")
        has_other_kind = all(isinstance(level, str) == is_numeric for level in levels)
        if column.kind in TIME_KINDS:  # it stands for text only in the spelling of its own labels
            has_other_kind |= not any(map(is_time_label, levels))
        if levels and not is_mixed and has_other_kind:
            kind = "text" if isinstance(levels[0], str) else "numbers"
            problem = (
                f"The levels of {factor.name} are {kind}, but the"
                f" column has the type {column.kind}. Use the type that it had in the fit."
            )
            selection.add_error("invalid_value", factor.name, problem, selection.row_count)

    def _report_unknown(self, selection: Selection, column: Column, indices: Sequence[int]) -> None:
        if row_count := count_rows(column, np.array(indices) < 0):
            is_known = dict(zip(get_entries(column), np.array(indices) >= 0, strict=True))
            unknown = [label for label in get_used_entries(column) if not is_known[label]]
            problem = (
                f"{self._factor.name} has no level {abbreviate_names(map(repr, unknown))}."
                f"{describe_lookalike(unknown, self._factor.levels)}"
                " Correct the data,"
                " or fit a model that names a fallback level with C(..., fallback='label')."
                f"{suggest_period_declaration(self._factor, unknown)}"
            )
            selection.add_error("invalid_value", self._factor.name, problem, row_count)


def compute_row_limit(design: Design, checks_values: bool = False) -> int | None:
    """Return the most rows that may be encoded at once, or None for those of any batch."""
    materialized_operators = ("column",) if checks_values else ("column", "spline")
    count = sum(item.expression.operator not in materialized_operators for item in design.variables)
    return (
        _SLICE_VALUE_COUNT >> count.bit_length()
        if count > _MAXIMUM_UNSLICED_VARIABLE_COUNT
        else None
    )


def has_large_slices(design: Design) -> bool:
    """Return whether an encoded slice stores many computed columns, instead of deferring them."""
    if (row_limit := compute_row_limit(design)) is None:
        return False
    products = find_spline_products(design.variables)
    others = tuple(item for index, item in enumerate(design.variables) if index not in products)
    is_deferred = row_limit >= _MINIMUM_DEFERRED_ROW_COUNT
    return not is_deferred or compute_row_limit(replace(design, variables=others)) is not None


def slice_batch(batch: Batch, row_limit: int | None) -> Iterator[Batch]:
    if row_limit is None or batch.row_count <= row_limit:
        yield batch
        return
    for start in range(0, batch.row_count, row_limit):
        stop = min(start + row_limit, batch.row_count)
        columns = {name: slice_column(x, start, stop) for name, x in batch.columns.items()}
        yield dataclasses.replace(
            batch, start=batch.start + start, row_count=stop - start, columns=columns, masks={}
        )


def limit_batch_rows(
    add_batch: Callable[[Batch], None], *encoders: Encoder
) -> Callable[[Batch], None]:
    """Return a function that gives `add_batch` slices within the `row_limit` of `encoders`."""
    row_limit = min(filter(None, (encoder.row_limit for encoder in encoders)), default=None)

    def add_slices(batch: Batch) -> None:
        for part in slice_batch(batch, row_limit):
            add_batch(part)

    return add_slices


def create_scoring_design(design: Design) -> Design:
    """Return `design` for rows to be scored: all are selected, and their response is zero."""
    roles = replace(design.roles, response=None, weights=None, where=None, multipliers=())
    return replace(design, roles=roles)


def check_data_errors(errors: Sequence[DataError]) -> None:
    if errors:
        raise RefusalError(errors[0].code, errors[0].problem, [errors[0].column])
