"""The pooled summary of inputs: one exchange, and the checks that need every block's reply."""

import json
import math
from collections.abc import Sequence
from dataclasses import dataclass

from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression, resolve_alternatives
from fewround.model.column_types import add_text_columns, add_time_zones, check_column_kinds
from fewround.model.design import Input, Roles, Variable
from fewround.model.selection import MAXIMUM_MAGNITUDE
from fewround.passes.levels import LevelsRequest, Probe, ProbeSummary, resolve_roles
from fewround.protocol.aggregate import Label
from fewround.protocol.exchange import Steps, run_exchange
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


@dataclass(frozen=True, slots=True)
class ColumnStatistics:
    roles: Roles
    selected_row_count: int
    excluded_row_count: int
    observation_count: int
    numbers: dict[Expression, NumberSummary]
    factors: dict[str, LabelSummary]  # by the probe's name


def summarize_inputs(
    specification: ModelSpecification, roles: Roles, probes: Sequence[Probe], name: str = "levels"
) -> Steps[ColumnStatistics]:
    """Validate the selected rows and summarize `probes`."""
    defers_type_errors = True
    while True:
        request = LevelsRequest(specification, roles, tuple(probes), defers_type_errors)
        result = yield from run_exchange(name, request)
        kinds = result.column_kinds
        if (typed_roles := add_text_columns(roles, kinds)) != roles:
            roles = typed_roles
        elif result.deferred_columns:
            defers_type_errors = False
        else:
            break
    check_column_kinds(roles, kinds)
    roles = add_time_zones(roles, kinds)
    selected_row_count, excluded_row_count = result.selected_row_count, result.excluded_row_count
    if not selected_row_count:
        raise _refuse_empty_selection(roles, excluded_row_count)
    if not (count := result.observation_count):
        message = (
            "Every selected row has zero exposure or zero weight, so there is no observation."
            " Check the exposure and weights columns and the row filter."
        )
        raise RefusalError("invalid_value", message)
    column_names = {key for key in kinds if "absent" not in kinds[key]}
    statistics = ColumnStatistics(
        resolve_roles(roles, column_names), selected_row_count, excluded_row_count, count, {}, {}
    )
    for probe, summary in zip(probes, result.probes, strict=True):
        expression = resolve_alternatives(probe.input.expression, column_names)
        if summary.extremes:
            statistics.numbers[expression] = _summarize_number(summary, count)
            _check_spread(probe.input, statistics.numbers[expression])
        else:
            order = json.loads(str(next(iter(summary.category_orders), None) or "[]"))
            statistics.factors[probe.input.name] = LabelSummary(
                expression, summary.levels, summary.kinds, order
            )
    return statistics


def _check_spread(item: Input, summary: NumberSummary) -> None:
    """The variance of a coefficient would overflow."""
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


def _summarize_number(summary: ProbeSummary, row_count: int) -> NumberSummary:
    minimum, maximum = summary.extremes.minimum, summary.extremes.maximum
    mean, mean_square = summary.total / row_count, summary.square_total / row_count
    variance, spread = mean_square - mean * mean, maximum - minimum
    # The variance is lost to rounding if the values are far from zero or the sample is constant.
    deviation = math.sqrt(variance) if variance > 1e-12 * mean_square else spread / 4
    deviation = min(max(deviation, spread / math.sqrt(2 * row_count)), spread / 2)
    mean = min(max(mean, minimum), maximum)
    return NumberSummary(minimum, maximum, mean, deviation, "float" not in summary.kinds)
