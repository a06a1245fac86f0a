"""The pooled summary of inputs: one exchange, and the checks that need every block's reply."""

import math
from collections.abc import Generator, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from fewround.columns.operations import NUMERIC_KINDS
from fewround.errors import RefusalError, abbreviate_names
from fewround.expressions.nodes import Expression, resolve_alternatives
from fewround.model.design import Input, Roles, Variable
from fewround.model.selection import MAXIMUM_MAGNITUDE
from fewround.passes.levels import LevelsRequest, Probe, resolve_roles
from fewround.protocol.aggregate import Aggregate, Label
from fewround.protocol.exchange import Exchange
from fewround.protocol.specification import ModelSpecification


@dataclass(frozen=True, slots=True)
class NumberSummary:
    """The extremes are exact; the mean and the standard deviation come from a sample."""

    minimum: float
    maximum: float
    mean: float
    deviation: float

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


@dataclass(frozen=True, slots=True)
class ColumnStatistics:
    roles: Roles
    selected_row_count: int
    excluded_row_count: int
    numbers: dict[Expression, NumberSummary]
    factors: dict[str, LabelSummary]  # by the probe's name


def survey_inputs(
    specification: ModelSpecification, roles: Roles, probes: Sequence[Probe], name: str = "levels"
) -> Generator[Exchange, Aggregate, ColumnStatistics]:
    """Validate the selected rows and summarize `probes`."""
    defers_type_errors = True
    while True:
        request = LevelsRequest(specification, roles, tuple(probes), defers_type_errors)
        aggregate = yield Exchange(name, request)
        kinds = {
            key.removeprefix("column:"): labels
            for key, labels in aggregate.labels.items()
            if key.startswith("column:")
        }
        text_columns = {key for key in kinds if {"partition", "string"} <= kinds[key]}
        if not text_columns.issubset(roles.text_columns):
            roles = replace(roles, text_columns=tuple(sorted({*text_columns, *roles.text_columns})))
        elif any("deferred" in found for found in kinds.values()):
            defers_type_errors = False
        else:
            break
    _check_column_kinds(kinds)
    selected_row_count, excluded_row_count = map(int, aggregate.sums["rows"])
    if not selected_row_count:
        raise _refuse_empty_selection(roles, excluded_row_count)
    column_names = {key for key in kinds if "absent" not in kinds[key]}
    survey = ColumnStatistics(
        resolve_roles(roles, column_names), selected_row_count, excluded_row_count, {}, {}
    )
    for index, probe in enumerate(probes):
        expression = resolve_alternatives(probe.input.expression, column_names)
        if str(index) in aggregate.minima:
            survey.numbers[expression] = _summarize_number(aggregate, index, selected_row_count)
            _check_spread(probe.input, survey.numbers[expression])
        else:
            labels = aggregate.labels[f"levels:{index}"]
            label_kinds = aggregate.labels[f"kinds:{index}"]
            survey.factors[probe.input.name] = LabelSummary(expression, labels, label_kinds)
    return survey


def _check_column_kinds(kinds: dict[str, set[Label]]) -> None:
    problems = {}
    for name, found in sorted(kinds.items()):
        if "absent" in found and len(found) > 1:
            problems[name] = f"{name!r} is in some blocks but not in others"
        elif found & set(NUMERIC_KINDS) and found & {"string", "date", "timestamp"}:
            other = "text" if "string" in found else "dates"
            problems[name] = f"{name!r} has numbers in some blocks and {other} in others"
    if problems:
        message = (
            f"Column {abbreviate_names(problems.values())}."
            " Rewrite the files with one type for each column, and commit them."
        )
        raise RefusalError("invalid_value", message, problems)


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


def _summarize_number(aggregate: Aggregate, index: int, row_count: int) -> NumberSummary:
    minimum, maximum = aggregate.minima[str(index)], aggregate.maxima[str(index)]
    mean, mean_square = (aggregate.sums["moments"][index] / row_count).tolist()
    variance, spread = mean_square - mean * mean, maximum - minimum
    # The variance is lost to rounding if the values are far from zero or the sample is constant.
    deviation = math.sqrt(variance) if variance > 1e-12 * mean_square else spread / 4
    deviation = min(max(deviation, spread / math.sqrt(2 * row_count)), spread / 2)
    return NumberSummary(minimum, maximum, min(max(mean, minimum), maximum), deviation)
