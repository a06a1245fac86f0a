"""The passes over the rows that bind a formula to the data."""

import itertools
import math
from collections.abc import Callable, Container, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Literal

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from fewround.columns.float32_labels import may_be_rounded
from fewround.columns.operations import (
    RowIndices,
    convert_to_labels,
    count_rows,
    find_finite_range,
    find_nonzero_rows,
    get_entries,
    get_float_values,
    get_range,
    get_used_entries,
    index_column,
    is_entirely_null,
)
from fewround.errors import abbreviate_names
from fewround.expressions.nodes import list_columns, resolve_alternatives
from fewround.limits import (
    MAXIMUM_LABEL_BYTES,
    MAXIMUM_LABEL_LENGTH,
    MAXIMUM_LEVEL_COUNT,
    MAXIMUM_WIDE_LEVEL_COUNT,
)
from fewround.model.design.design import EncodedBatch, Input, Roles
from fewround.model.design.selection import ColumnPlan, Selection
from fewround.model.families.families import Family, get_family
from fewround.passes.contract import ColumnRequest
from fewround.passes.magnitudes import Magnitudes, sample_logarithms
from fewround.passes.sparse_rows import select_counts
from fewround.passes.zone_rules import list_zone_rules
from fewround.protocol.aggregate import (
    EXCESS_LABELS,
    DataError,
    FloatArray,
    Label,
    Range,
    limit_labels,
    measure_labels,
)
from fewround.protocol.rows import Batch, Column
from fewround.protocol.specification import ModelSpecification

_SAMPLE_ROW_COUNT = 256  # per batch, for `total` and `square_total`, which only centre and scale
_MERGED_SAMPLE_ROW_COUNT = 2**16  # the same for merged rows, whose batches are few
_NAMED_LABEL_COUNT = 10
_INFINITIES = (math.inf, -math.inf)
_LEVEL_LIMIT = limit_labels(MAXIMUM_WIDE_LEVEL_COUNT + 1)  # null is no level


class InputQuery(Struct, frozen=True):
    """An input to summarize. With `kind` "inferred", text is a factor and all else a number.

    The input of a "magnitude" is a column that the roles or the other queries read, if it exists.
    """

    input: Input
    kind: Literal["inferred", "factor", "number", "magnitude"]
    allows_nulls: bool = False
    unknown_labels: tuple[Label, ...] = ()  # of a factor; their rows are errors
    unknown_label_hint: str = ""  # a sentence for their message
    level_limit: int | None = None  # a task stops evaluating the input once it has more levels
    has_fallback: bool = False  # labels beyond a limit are then no error; see `InputSummary`


def resolve_roles(roles: Roles, column_names: Container[str]) -> Roles:
    def resolve_input(item: Input) -> Input:
        return Input(item.name, resolve_alternatives(item.expression, column_names))

    items = {name: getattr(roles, name) for name in ("exposure", "offset", "weights")}
    resolved = {name: resolve_input(item) for name, item in items.items() if item is not None}
    return replace(roles, multipliers=tuple(map(resolve_input, roles.multipliers)), **resolved)


@dataclass(slots=True)
class InputSummary:
    levels: set[Label] = field(default_factory=set, metadata=_LEVEL_LIMIT)  # with None for null
    kinds: set[Label] = field(default_factory=set)
    extremes: Range = field(default_factory=Range)  # of a number
    total: float = 0.0  # this and `square_total` are estimates
    square_total: float = 0.0
    float32_labels: set[Label] = field(default_factory=set, metadata=_LEVEL_LIMIT)  # see `Factor`
    truncation_count: int = 0  # positive if `levels` omits some labels, which a fallback allows
    magnitudes: Magnitudes = field(default_factory=Magnitudes)  # only for the kind "magnitude"


@dataclass(slots=True)
class RowTotals:
    """Exact sums over the selected rows that have a positive exposure and weight."""

    row_count: int = 0
    weight_total: float = 0.0  # of the prior weights
    saturated_log_likelihood: float = 0.0  # 0 for a family with a dispersion parameter
    response_total: float = 0.0  # weighted; likewise

    def add_batch(self, batch: EncodedBatch, family: Family) -> None:
        # A recomputation imports this module, and must not import the kernels.
        from fewround.passes.encoded_rows import count_informative_rows, sum_informative_weights

        self.row_count += count_informative_rows(batch)
        self.weight_total += sum_informative_weights(batch)
        if not family.has_dispersion_parameter:
            self._add_responses(batch, family, find_nonzero_rows(batch.response))

    def add_merged_batch(self, batch: EncodedBatch, family: Family, counts: FloatArray) -> None:
        """Add each row of `batch` as many times as `counts` says."""
        from fewround.passes.encoded_rows import find_informative_rows

        counts = counts * find_informative_rows(batch)
        self.row_count += int(counts.sum())
        weights = get_float_values(batch.weights) if batch.weights else None
        self.weight_total += float(counts.sum() if weights is None else counts @ weights)
        if not family.has_dispersion_parameter:
            indices = find_nonzero_rows(batch.response)
            self._add_responses(batch, family, indices[counts[indices] > 0], counts)

    def _add_responses(
        self,
        batch: EncodedBatch,
        family: Family,
        indices: RowIndices,
        counts: FloatArray | None = None,
    ) -> None:
        """`indices` has each row whose response is not zero. No other row adds to these sums."""
        from fewround.kernels.likelihood import sum_saturated_terms
        from fewround.kernels.selection import select_rows

        if len(indices):
            rows = select_rows(batch, indices)
            counts = None if counts is None else counts[indices]
            self.saturated_log_likelihood += sum_saturated_terms(family, 1.0, rows, counts)
            weights = get_float_values(rows.weights) if rows.weights else 1.0
            weights = weights if counts is None else weights * counts
            self.response_total += float((weights * get_float_values(rows.response)).sum())


@dataclass(slots=True)
class LevelsResult:
    summaries: tuple[InputSummary, ...]  # of each query
    selected_row_count: int = 0
    excluded_row_count: int = 0
    observation_count: int = 0  # the selected rows without a zero multiplier
    totals: RowTotals = field(default_factory=RowTotals)  # zero without a response
    # Of the columns that the selected rows need: those that some batch has, or lacks.
    present_columns: set[Label] = field(default_factory=set)
    absent_columns: set[Label] = field(default_factory=set)
    errors: list[DataError] = field(default_factory=list)
    zone_rules: set[Label] = field(default_factory=set)  # with which the rows were read


class LevelsRequest(ColumnRequest[LevelsResult], frozen=True):
    """Validates the selected rows against `specification` and summarizes each of `queries`.

    If `specification` is None, it reports no errors, and summarizes only kinds and finite extremes.
    An input that cannot be evaluated then has the kind "invalid".
    """

    specification: ModelSpecification | None
    roles: Roles
    queries: tuple[InputQuery, ...]

    @property
    def is_divisible(self) -> bool:
        return True

    @property
    def is_warming(self) -> bool:
        return self.specification is not None

    def create_result(self) -> LevelsResult:
        return LevelsResult(tuple(InputSummary() for _ in self.queries))

    def list_columns(self) -> list[str]:
        return ColumnPlan(self.roles, [query.input.expression for query in self.queries]).names

    def summarize_batches(self, batches: Iterable[Batch]) -> LevelsResult:
        result = self.create_result()
        with self.accumulate(result, 0) as add_batch:
            for batch in batches:
                add_batch(batch)
        return result

    def summarize_merged_batches(self, batches: Iterable[tuple[Batch, FloatArray]]) -> LevelsResult:
        """Each batch comes with the number of rows that each of its rows stands for."""
        profiler = _Profiler(self, result := self.create_result())
        for batch, counts in batches:
            profiler.add_batch(batch, counts)
        result.zone_rules.update(list_zone_rules(self.roles))
        return result

    @contextmanager
    def accumulate(self, result: LevelsResult, row_count: int) -> Iterator[Callable[[Batch], None]]:
        yield _Profiler(self, result).add_batch
        result.zone_rules.update(list_zone_rules(self.roles))
        row_counts: dict[DataError, int] = {}  # summed over the batches of each block
        for error in result.errors:
            key = replace(error, row_count=0)
            row_counts[key] = row_counts.get(key, 0) + error.row_count
        result.errors = [replace(key, row_count=count) for key, count in row_counts.items()]


class _Profiler:
    def __init__(self, request: LevelsRequest, result: LevelsResult) -> None:
        self._request = request
        self._result = result
        self._family = get_family(request.specification) if request.specification else None
        self._plans: dict[frozenset[str], tuple[ColumnPlan, list[Input]]] = {}
        self._oversized: set[int] = set()
        self._label_bytes = 0
        self._column_names = request.list_columns()

    def _get_plan(self, batch: Batch) -> tuple[ColumnPlan, list[Input]]:
        key = frozenset(batch.columns)
        if key not in self._plans:
            inputs = [
                Input(query.input.name, resolve_alternatives(query.input.expression, key))
                for query in self._request.queries
            ]
            roles = resolve_roles(self._request.roles, batch.columns)
            pairs = zip(inputs, self._request.queries, strict=True)
            expressions = [item.expression for item, query in pairs if query.kind != "magnitude"]
            self._plans[key] = ColumnPlan(roles, expressions), inputs
        return self._plans[key]

    def add_batch(self, batch: Batch, counts: FloatArray | None = None) -> None:
        plan, inputs = self._get_plan(batch)
        selection = Selection(batch, plan)
        for query, summary in zip(self._request.queries, self._result.summaries, strict=True):
            if query.kind == "magnitude":
                arguments = batch, query.input.name, plan, selection, counts
                summary.magnitudes.add_sample(*sample_logarithms(*arguments))
        row_counts = batch.row_count, selection.selected_row_count, selection.row_count
        if counts is not None:
            conditions = Roles(where=plan.roles.where, column_types=plan.roles.column_types)
            selected = select_counts(counts, Selection(batch, ColumnPlan(conditions, ())))
            total, counts = counts.sum(), select_counts(counts, selection)
            row_counts = int(total), int(selected.sum()), int(counts.sum())
        self._result.selected_row_count += row_counts[1]
        self._result.excluded_row_count += row_counts[0] - row_counts[1]
        self._result.observation_count += row_counts[2]
        if selection.row_count:
            if self._family:
                response, *roles = selection.evaluate_roles(plan.roles, self._family)
                if response and not selection.errors:
                    rows = EncodedBatch(selection.row_count, (), (), response, *roles)
                    if counts is None:
                        self._result.totals.add_batch(rows, self._family)
                    else:
                        self._result.totals.add_merged_batch(rows, self._family, counts)
            for index, item in enumerate(inputs):
                self._add_input(selection, index, item, counts)
        names = self._column_names if selection.selected_row_count else plan.condition_names
        self._result.present_columns.update(name for name in names if name in batch.columns)
        self._result.absent_columns.update(name for name in names if name not in batch.columns)
        if self._family:
            self._result.errors += selection.errors

    def _add_input(
        self, selection: Selection, index: int, item: Input, counts: FloatArray | None
    ) -> None:
        query, summary = self._request.queries[index], self._result.summaries[index]
        if query.kind == "magnitude":
            return
        if query.level_limit is not None and len(summary.levels) > query.level_limit:
            return
        column = selection.evaluate_input(item, query.allows_nulls)
        if column is None:
            summary.kinds.add("invalid")
            return
        if column.nulls is not None:
            summary.levels.add(None)
            if is_entirely_null(column):
                return
        summary.kinds.add(column.kind)
        if self._family is None:
            if column.kind in ("integer", "float"):
                summary.extremes.extend(*find_finite_range(column))
        elif query.kind == "factor" or (query.kind == "inferred" and column.kind == "string"):
            self._add_levels(selection, index, item, column)
            if query.unknown_labels:
                _report_unknown_labels(selection, query, index_column(column))
        elif (column := selection.check_number(item, column)) and not selection.errors:
            self._add_statistics(index, column, counts)

    def _add_levels(self, selection: Selection, index: int, item: Input, column: Column) -> None:
        if index in self._oversized or self._label_bytes > MAXIMUM_LABEL_BYTES:
            return
        selection.check_labels(item, column)
        column = index_column(column)
        entries = get_used_entries(column)
        has_fallback = self._request.queries[index].has_fallback
        limit = MAXIMUM_LEVEL_COUNT if has_fallback else MAXIMUM_WIDE_LEVEL_COUNT
        if len(entries) > limit:  # entries may repeat, so count the distinct ones
            distinct = itertools.islice(set(entries.tolist()), limit + 1)
            entries = np.array(list(distinct), entries.dtype)
        summary = self._result.summaries[index]
        levels, labels = summary.levels, set(convert_to_labels(column.kind, entries))
        if selection.has_float32_labels(item, column):
            new_labels = labels - summary.float32_labels
            summary.float32_labels.update(x for x in new_labels if may_be_rounded(x, True))
        if not (added := labels - levels):
            return
        if not added.isdisjoint(_INFINITIES):
            is_infinite = np.array([entry in _INFINITIES for entry in get_entries(column).tolist()])
            selection.report_infinite(item, count_rows(column, is_infinite))
        elif len(levels) - (None in levels) + len(added) > limit:
            self._stop_levels(index, item, added, describe_level_limit(item.name))
        elif max(len(str(label)) for label in added) > MAXIMUM_LABEL_LENGTH:
            problem = f"A label of {item.name} is longer than {MAXIMUM_LABEL_LENGTH} characters."
            self._stop_levels(index, item, added, f"{problem} Use a column of shorter codes.")
        else:
            levels |= added
            self._label_bytes += measure_labels(added)
            if self._label_bytes > MAXIMUM_LABEL_BYTES:
                self._result.errors.append(EXCESS_LABELS)

    def _stop_levels(self, index: int, item: Input, labels: set[Label], problem: str) -> None:
        """Refuse the input or, with a fallback, keep one of `labels` to show their type."""
        self._oversized.add(index)
        if self._request.queries[index].has_fallback:
            label, summary = labels.pop(), self._result.summaries[index]
            summary.levels.add(label[:MAXIMUM_LABEL_LENGTH] if isinstance(label, str) else label)
            summary.truncation_count += 1
            return
        names = ", ".join(list_columns(item.expression))
        self._result.errors.append(DataError("limit_exceeded", names, problem))

    def _add_statistics(self, index: int, column: Column, counts: FloatArray | None) -> None:
        summary = self._result.summaries[index]
        summary.extremes.extend(*get_range(column))
        row_count = len(column.values)
        stride = compute_moment_stride(row_count)
        stride = stride if counts is None else row_count // _MERGED_SAMPLE_ROW_COUNT | 1
        sample = column.values[::stride]
        sample = (sample if column.dictionary is None else column.dictionary[sample]).astype(float)
        if counts is None:
            weight = row_count / len(sample)
            summary.total += sample.sum() * weight
            summary.square_total += sample.dot(sample) * weight
        elif sample_count := counts[::stride].sum():
            products = sample * counts[::stride] * (counts.sum() / sample_count)
            summary.total += products.sum()
            summary.square_total += products.dot(sample)


def compute_moment_stride(row_count: int) -> int:
    return row_count // _SAMPLE_ROW_COUNT | 1


def _report_unknown_labels(selection: Selection, query: InputQuery, column: Column) -> None:
    name, unknown = query.input.name, query.unknown_labels
    labels, problem = (
        convert_to_labels(column.kind, get_entries(column)),
        describe_unknown_labels(query),
    )
    # The first `_NAMED_LABEL_COUNT` labels are reported as `name[label]`, the others as `name`.
    terms = dict.fromkeys(unknown[_NAMED_LABEL_COUNT:], name)
    terms |= {label: f"{name}[{label}]" for label in unknown[:_NAMED_LABEL_COUNT]}
    for term in dict.fromkeys(terms.values()):
        if row_count := count_rows(column, np.array([terms.get(x) == term for x in labels])):
            selection.add_error("invalid_value", term, problem, row_count)


def describe_unknown_labels(query: InputQuery) -> str:
    return (
        f"{query.input.name} has no level {abbreviate_names(map(repr, query.unknown_labels))},"
        f" which the data has.{query.unknown_label_hint} Name a level for new labels with"
        " C(..., fallback='label'), exclude the rows with `where`, or fit without fixed levels."
    )


def describe_level_limit(name: str) -> str:
    return (
        f"{name} has more than {MAXIMUM_WIDE_LEVEL_COUNT:,} levels."
        " List the levels to keep, as in C(..., levels=[...], fallback='label'), combine them with"
        " group() or cut(), or use the column as a number."
    )
