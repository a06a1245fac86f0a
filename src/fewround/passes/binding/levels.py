"""The passes over the rows that bind a formula to the data."""

import itertools
import math
from collections.abc import Callable, Container, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Literal

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from fewround.columns.operations import (
    convert_to_labels,
    count_rows,
    get_entries,
    get_range,
    get_used_entries,
    get_values,
    index_column,
    is_entirely_null,
)
from fewround.errors import abbreviate_names
from fewround.expressions.nodes import list_columns, resolve_alternatives
from fewround.limits import MAXIMUM_LABEL_LENGTH, MAXIMUM_LEVEL_COUNT
from fewround.model.design.design import EncodedBatch, Input, Roles
from fewround.model.design.selection import ColumnPlan, Selection
from fewround.model.families.families import get_family
from fewround.passes.contract import ColumnRequest, DesignRequest
from fewround.protocol.aggregate import DataError, FloatArray, Label, Range
from fewround.protocol.rows import Batch, Column
from fewround.protocol.specification import ModelSpecification

_SAMPLE_ROW_COUNT = 256  # per batch; only centres and scales, which no result depends on, use it
_NAMED_LABEL_COUNT = 10
_INFINITIES = (math.inf, -math.inf)


class Probe(Struct, frozen=True):
    """An input to validate and summarize. The kind "inferred" is a factor if it is text."""

    input: Input
    kind: Literal["inferred", "factor", "number"]
    allows_nulls: bool = False
    unknown_labels: tuple[Label, ...] = ()  # of a factor; their rows are errors


def resolve_roles(roles: Roles, column_names: Container[str]) -> Roles:
    def resolve_input(item: Input) -> Input:
        return Input(item.name, resolve_alternatives(item.expression, column_names))

    items = {name: getattr(roles, name) for name in ("exposure", "offset", "weights")}
    resolved = {name: resolve_input(item) for name, item in items.items() if item is not None}
    return replace(roles, multipliers=tuple(map(resolve_input, roles.multipliers)), **resolved)


@dataclass(slots=True)
class ProbeSummary:
    levels: set[Label] = field(default_factory=set)  # of a factor, with None for null
    kinds: set[Label] = field(default_factory=set)
    extremes: Range = field(default_factory=Range)  # of a number
    total: float = 0.0  # this and `square_total` are estimates
    square_total: float = 0.0


@dataclass(slots=True)
class LevelsResult:
    probes: tuple[ProbeSummary, ...]
    selected_row_count: int = 0
    excluded_row_count: int = 0
    observation_count: int = 0  # the selected rows without a zero multiplier
    # Of the columns that the selected rows need: those that some batch has, or lacks.
    present_columns: set[Label] = field(default_factory=set)
    absent_columns: set[Label] = field(default_factory=set)
    errors: list[DataError] = field(default_factory=list)


class LevelsRequest(ColumnRequest[LevelsResult], frozen=True):
    """Validates the selected rows and summarizes each probe."""

    specification: ModelSpecification
    roles: Roles
    probes: tuple[Probe, ...]

    @property
    def is_divisible(self) -> bool:
        return True

    @property
    def is_warming(self) -> bool:
        return True

    def create_result(self) -> LevelsResult:
        return LevelsResult(tuple(ProbeSummary() for _ in self.probes))

    def list_columns(self) -> list[str]:
        return ColumnPlan(self.roles, [probe.input.expression for probe in self.probes]).names

    @contextmanager
    def accumulate(self, result: LevelsResult, row_count: int) -> Iterator[Callable[[Batch], None]]:
        yield _Validator(self, result).add_batch
        row_counts: dict[DataError, int] = {}  # each block's batches are added up
        for error in result.errors:
            key = replace(error, row_count=0)
            row_counts[key] = row_counts.get(key, 0) + error.row_count
        result.errors = [replace(key, row_count=count) for key, count in row_counts.items()]


class _Validator:
    def __init__(self, request: LevelsRequest, result: LevelsResult) -> None:
        self._request = request
        self._result = result
        self._family = get_family(request.specification)
        self._plans: dict[frozenset[str], tuple[ColumnPlan, list[Input]]] = {}
        self._oversized: set[int] = set()
        self._column_names = request.list_columns()

    def _get_plan(self, batch: Batch) -> tuple[ColumnPlan, list[Input]]:
        key = frozenset(batch.columns)
        if key not in self._plans:
            inputs = [
                Input(probe.input.name, resolve_alternatives(probe.input.expression, key))
                for probe in self._request.probes
            ]
            roles = resolve_roles(self._request.roles, batch.columns)
            self._plans[key] = ColumnPlan(roles, [item.expression for item in inputs]), inputs
        return self._plans[key]

    def add_batch(self, batch: Batch) -> None:
        plan, inputs = self._get_plan(batch)
        selection = Selection(batch, plan)
        self._result.selected_row_count += selection.selected_row_count
        self._result.excluded_row_count += batch.row_count - selection.selected_row_count
        self._result.observation_count += selection.row_count
        if selection.row_count:
            selection.evaluate_roles(plan.roles, self._family)
            for index, item in enumerate(inputs):
                self._add_probe(selection, index, item)
        names = self._column_names if selection.selected_row_count else plan.condition_names
        self._result.present_columns.update(name for name in names if name in batch.columns)
        self._result.absent_columns.update(name for name in names if name not in batch.columns)
        self._result.errors += selection.errors

    def _add_probe(self, selection: Selection, index: int, item: Input) -> None:
        probe = self._request.probes[index]
        column = selection.evaluate_input(item, probe.allows_nulls)
        if column is None:
            return
        if column.nulls is not None:
            self._result.probes[index].levels.add(None)
            if is_entirely_null(column):
                return
        self._result.probes[index].kinds.add(column.kind)
        if probe.kind == "factor" or (probe.kind == "inferred" and column.kind == "string"):
            self._add_levels(selection, index, item, column)
            if probe.unknown_labels:
                _report_unknown_labels(selection, probe, index_column(column))
        elif (column := selection.check_number(item, column)) and not selection.errors:
            self._add_statistics(index, column)

    def _add_levels(self, selection: Selection, index: int, item: Input, column: Column) -> None:
        if index in self._oversized:
            return
        column = index_column(column)
        entries = get_used_entries(column)
        if len(entries) > MAXIMUM_LEVEL_COUNT:  # many entries can have the same label
            distinct = itertools.islice(set(entries.tolist()), MAXIMUM_LEVEL_COUNT + 1)
            entries = np.array(list(distinct), entries.dtype)
        levels = self._result.probes[index].levels
        added = set(convert_to_labels(column.kind, entries)) - levels
        if not added:
            return
        if not added.isdisjoint(_INFINITIES):
            is_infinite = np.array([entry in _INFINITIES for entry in get_entries(column).tolist()])
            selection.report_infinite(item, count_rows(column, is_infinite))
        elif len(levels) - (None in levels) + len(added) > MAXIMUM_LEVEL_COUNT:
            self._refuse_levels(index, item, describe_level_limit(item.name))
        elif max(len(str(label)) for label in added) > MAXIMUM_LABEL_LENGTH:
            problem = f"A label of {item.name} is longer than {MAXIMUM_LABEL_LENGTH} characters."
            self._refuse_levels(index, item, f"{problem} Use a column of shorter codes.")
        else:
            levels |= added

    def _refuse_levels(self, index: int, item: Input, problem: str) -> None:
        self._oversized.add(index)
        names = ", ".join(list_columns(item.expression))
        self._result.errors.append(DataError("limit_exceeded", names, problem))

    def _add_statistics(self, index: int, column: Column) -> None:
        summary = self._result.probes[index]
        summary.extremes.extend(*get_range(column))
        row_count = len(column.values)
        stride = (row_count // _SAMPLE_ROW_COUNT) | 1
        sample = column.values[::stride]
        sample = (sample if column.dictionary is None else column.dictionary[sample]).astype(float)
        weight = row_count / len(sample)
        summary.total += sample.sum() * weight
        summary.square_total += sample.dot(sample) * weight


def _report_unknown_labels(selection: Selection, probe: Probe, column: Column) -> None:
    name, unknown = probe.input.name, probe.unknown_labels
    labels, problem = (
        convert_to_labels(column.kind, get_entries(column)),
        describe_unknown_labels(probe),
    )
    # The first labels are named as coefficients are, and the others count under the factor.
    terms = dict.fromkeys(unknown[_NAMED_LABEL_COUNT:], name)
    terms |= {label: f"{name}[{label}]" for label in unknown[:_NAMED_LABEL_COUNT]}
    for term in dict.fromkeys(terms.values()):
        if row_count := count_rows(column, np.array([terms.get(x) == term for x in labels])):
            selection.add_error("invalid_value", term, problem, row_count)


def describe_unknown_labels(probe: Probe) -> str:
    return (
        f"{probe.input.name} has no level {abbreviate_names(map(repr, probe.unknown_labels))},"
        " which the data has. Name a level for new labels with C(..., fallback='label'), exclude"
        " the rows with `where`, or fit without fixed levels."
    )


def describe_level_limit(name: str) -> str:
    return (
        f"{name} has more than {MAXIMUM_LEVEL_COUNT} levels."
        " Combine them with group() or cut(), or use the column as a number."
    )


class LevelTotalsRequest(DesignRequest[tuple[FloatArray, ...]], frozen=True):
    """Sums, per level of each factor, the rows, the exposure and the rows with a claim.

    Exposure is multiplied by the weights, and is one per row if the model has neither.
    """

    def create_result(self) -> tuple[FloatArray, ...]:
        return tuple(np.zeros((3, len(factor.levels))) for factor in self.design.factors)

    def add_batch(self, result: tuple[FloatArray, ...], batch: EncodedBatch) -> None:
        exposure = np.ones(batch.row_count)
        for column in filter(None, (batch.exposure, batch.weights)):
            exposure *= get_values(column)
        claim_rows = np.flatnonzero(get_values(batch.response))
        for totals, column in zip(result, batch.factors, strict=True):
            levels, size = get_values(column).astype(np.intp), totals.shape[1]
            totals += (
                np.bincount(levels, minlength=size),
                np.bincount(levels, exposure, size),
                np.bincount(levels[claim_rows], minlength=size),
            )


class MomentsRequest(DesignRequest[FloatArray], frozen=True):
    """Sums the powers 0 to `maximum_power` of each centred and scaled variable over all rows."""

    maximum_power: int

    def create_result(self) -> FloatArray:
        return np.zeros((len(self.design.variables), self.maximum_power + 1))

    def add_batch(self, result: FloatArray, batch: EncodedBatch) -> None:
        for sums, variable, column in zip(
            result, self.design.variables, batch.variables, strict=True
        ):
            entries = get_entries(column).astype(np.float64)
            powers = np.ones(len(entries))
            if column.dictionary is not None:
                powers *= np.bincount(column.values, minlength=len(entries))
                entries, powers = entries[powers > 0], powers[powers > 0]
            entries = (entries - variable.center) / variable.scale
            for exponent in range(len(sums)):
                sums[exponent] += powers.sum()
                powers *= entries
