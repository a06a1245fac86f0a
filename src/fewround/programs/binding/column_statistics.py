"""The pooled summary of inputs: one exchange, and the checks that need every block's reply."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from fewround.errors import RefusalError, abbreviate_names
from fewround.expressions.nodes import Expression, create_column, resolve_alternatives
from fewround.limits import MAXIMUM_LEVEL_COUNT
from fewround.model.design.design import Input, Roles, Variable
from fewround.model.design.selection import MAXIMUM_MAGNITUDE, ColumnPlan
from fewround.passes.binding.levels import (
    InputQuery,
    InputSummary,
    LevelsRequest,
    LevelsResult,
    RowTotals,
    resolve_roles,
)
from fewround.passes.binding.segment_levels import SegmentLevelsRequest
from fewround.passes.magnitudes import MINIMUM_SCALE_VALUE_COUNT
from fewround.passes.zone_rules import check_zone_rules
from fewround.programs.binding.column_scales import create_column_scale
from fewround.programs.binding.column_types import bind_plan_types
from fewround.protocol.aggregate import Label
from fewround.protocol.exchange import ExchangeRunner, Steps, run_exchange
from fewround.protocol.results import ColumnScale
from fewround.protocol.schema import Schema
from fewround.protocol.specification import ModelSpecification


@dataclass(frozen=True, slots=True)
class NumberSummary:
    """The extremes are exact; the mean and the standard deviation come from a sample."""

    minimum: float
    maximum: float
    mean: float
    deviation: float
    is_integer: bool = False

    def create_variable(self, item: Input, is_centered: bool) -> Variable:
        scale = self.deviation if is_centered else math.hypot(self.mean, self.deviation)
        return Variable(
            name=item.name,
            minimum=self.minimum,
            maximum=self.maximum,
            center=self.mean if is_centered else 0.0,
            scale=scale or 1.0,
            expression=item.expression,
        )


@dataclass(frozen=True, slots=True)
class LabelSummary:
    expression: Expression
    labels: set[Label]  # None stands for null rows
    kinds: set[Label]
    category_order: Sequence[Label] = ()
    is_unordered: bool = False  # see `ColumnDefinition`
    has_unstored_order: bool = False
    float32_labels: frozenset[Label] = frozenset()  # see `Factor`
    is_truncated: bool = False  # a factor with a fallback has too many labels, so these are a few


@dataclass(frozen=True, slots=True)
class ColumnStatistics:
    roles: Roles
    selected_row_count: int
    excluded_row_count: int
    totals: RowTotals
    numbers: dict[Expression, NumberSummary]
    factors: dict[str, LabelSummary]  # by `InputQuery.input.name`
    column_scales: dict[str, ColumnScale]


def create_levels_request(
    specification: ModelSpecification, roles: Roles, queries: Sequence[InputQuery]
) -> Steps[tuple[SegmentLevelsRequest, Schema]]:
    """Return the request with the types of its columns, and the definitions of those columns."""
    plan = ColumnPlan(roles, [x.input.expression for x in queries if x.kind != "magnitude"])
    factors = [query.input.expression for query in queries if query.kind == "factor"]
    roles, schema = yield from bind_plan_types(plan, factors)
    return create_typed_request(specification, roles, queries), schema


def create_typed_request(
    specification: ModelSpecification, roles: Roles, queries: Sequence[InputQuery]
) -> SegmentLevelsRequest:
    """`roles` must have the type of each column of `queries`."""
    factor_columns = {create_column(key) for key, item in roles.column_types if item.is_factor}
    queries = [
        replace(x, kind="factor")
        if x.kind == "inferred" and x.input.expression in factor_columns
        else x
        for x in queries
    ]
    return SegmentLevelsRequest(specification, roles, tuple(queries))


def summarize_inputs(
    specification: ModelSpecification,
    roles: Roles,
    queries: Sequence[InputQuery],
    name: str = "levels",
    run: ExchangeRunner = run_exchange,
) -> Steps[ColumnStatistics]:
    """Validate the selected rows and summarize `queries`."""
    request, schema = yield from create_levels_request(specification, roles, queries)
    roles, queries = request.roles, request.queries
    result = yield from run(name, request)
    check_zone_rules(result.zone_rules)
    if partial_names := sorted(map(str, result.present_columns & result.absent_columns)):
        message = (
            f"Column {abbreviate_names(map(repr, partial_names))} is in some blocks but not in"
            " others. Rewrite the files that lack it, or exclude their rows with `where`."
        )
        raise RefusalError("invalid_value", message, partial_names)
    selected_row_count, excluded_row_count = result.selected_row_count, result.excluded_row_count
    if not selected_row_count:
        raise _refuse_empty_selection(roles, excluded_row_count)
    if not (count := result.observation_count):
        message = (
            "Every selected row has zero exposure or zero weight, so there is no observation."
            " Check the exposure and weights columns and the row filter."
        )
        raise RefusalError("invalid_value", message)
    column_names = set(map(str, result.present_columns))
    orders = {  # the levels of a partition column are sorted, since no writer stores their order
        create_column(key): (
            x.categories,
            x.is_unordered,
            x.has_unstored_order and not x.is_partition,
        )
        for key, x in schema.items()
    }
    counts = selected_row_count, excluded_row_count, result.totals
    statistics = ColumnStatistics(resolve_roles(roles, column_names), *counts, {}, {}, {})
    for query, summary in zip(queries, result.summaries, strict=True):
        expression = resolve_alternatives(query.input.expression, column_names)
        if query.kind == "magnitude":
            if summary.magnitudes.value_count >= MINIMUM_SCALE_VALUE_COUNT:
                scale = create_column_scale(summary.magnitudes, summary.magnitudes.logarithms)
                statistics.column_scales[query.input.name] = scale
        elif summary.extremes:
            statistics.numbers[expression] = _summarize_number(summary, count)
            _check_spread(query.input, statistics.numbers[expression])
        else:
            labels, nulls = summary.levels - {None}, summary.levels & {None}
            is_truncated = query.has_fallback and (
                summary.truncation_count > 0 or len(labels) > MAXIMUM_LEVEL_COUNT
            )
            statistics.factors[query.input.name] = LabelSummary(
                expression,
                {min(labels, key=str), *nulls} if is_truncated else summary.levels,
                summary.kinds,
                *orders.get(expression, ((), False, False)),
                frozenset(summary.float32_labels),
                is_truncated,
            )
    return statistics


def profile_inputs(roles: Roles, inputs: Sequence[Input]) -> Steps[LevelsResult]:
    """Return the kinds and finite extremes of `inputs` in the selected rows, without validation."""
    plan = ColumnPlan(roles, [item.expression for item in inputs])
    roles, _ = yield from bind_plan_types(plan)
    queries = tuple(InputQuery(item, "inferred", allows_nulls=True) for item in inputs)
    return (yield from run_exchange("columns", LevelsRequest(None, roles, queries)))


def _check_spread(item: Input, summary: NumberSummary) -> None:
    """Refuse a spread below 1 / `MAXIMUM_MAGNITUDE`: the coefficient's variance would overflow."""
    if 0 < summary.maximum - summary.minimum < 1 / MAXIMUM_MAGNITUDE:
        message = (
            f"The values of {item.name} differ by less than {1 / MAXIMUM_MAGNITUDE:g}."
            " Multiply them by a power of ten."
        )
        raise RefusalError("invalid_value", message, [item.name])


def _refuse_empty_selection(roles: Roles, excluded_row_count: int) -> RefusalError:
    if roles.where is None or not excluded_row_count:
        return RefusalError("invalid_value", "The snapshot has no rows. Commit files with rows.")
    message = f"`where` selects none of the {excluded_row_count} rows. Change {roles.where.name!r}."
    return RefusalError("invalid_model", message, ["where"])


def _summarize_number(summary: InputSummary, row_count: int) -> NumberSummary:
    minimum, maximum = summary.extremes.minimum, summary.extremes.maximum
    mean, mean_square = summary.total / row_count, summary.square_total / row_count
    variance, spread = mean_square - mean * mean, maximum - minimum
    # The variance is lost to rounding if the values are far from zero or the sample is constant.
    deviation = math.sqrt(variance) if variance > 1e-12 * mean_square else spread / 4
    deviation = min(max(deviation, spread / math.sqrt(2 * row_count)), spread / 2)
    mean = min(max(mean, minimum), maximum)
    return NumberSummary(minimum, maximum, mean, deviation, "float" not in summary.kinds)
