"""The columns that a delivery has in another unit than the previous fit (docs/refit.md)."""

import math
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from fewround.expressions.nodes import Expression, create_constant, find_innermost_argument
from fewround.model.design.design import Design, Variable
from fewround.passes.magnitudes import MINIMUM_SCALE_VALUE_COUNT, Magnitudes
from fewround.passes.refit.deliveries import BlockTotals
from fewround.passes.refit.file_scales import (
    MINIMUM_UNIT_ROW_COUNT,
    SCALE_FACTOR,
    FileScales,
)
from fewround.programs.binding.column_scales import create_column_scale
from fewround.protocol.aggregate import Range
from fewround.protocol.results import ColumnScale, DeliveryStatistics

_COUNTER_VALUES = frozenset(range(4))  # such as the first days of a year
_CLIPS = ("minimum", "maximum")  # their result has the unit of their argument
_UNIT_FACTOR = 100.0
_MAXIMUM_VARIATION = 5.0  # deviation over mean; beyond it, a few rows set the root mean square
_ROUNDING_TOLERANCE = 1e-4  # relative, of a `ColumnScale`


def select_unit_columns(design: Design) -> tuple[Design, dict[int, str]]:
    """Return the column name of each variable that has the unit of a column, by its index.

    The indices refer to the returned design, which has further variables without a term.
    """
    indices = {variable.expression: index for index, variable in enumerate(design.variables)}
    variables, columns = list(design.variables), {}
    for expression, index in indices.items():  # the last one, which has the latest scale
        if (argument := find_innermost_argument(expression, _CLIPS)).operator != "column":
            continue
        if unclipped := _remove_lower_bound(variables[index]):
            variables.append(unclipped)
        columns[len(variables) - 1 if unclipped else index] = str(argument.constants[0])
    return replace(design, variables=tuple(variables)), columns


def _remove_lower_bound(variable: Variable) -> Variable | None:
    """Return `variable` clipped at 0, if it has a positive bound that would hide small values."""
    bounds = []

    def replace_bounds(expression: Expression, operator: str = "") -> Expression:
        if (operator, expression.operator) == ("maximum", "constant"):
            bounds.append(bound := float(expression.constants[0] or 0))
            return create_constant(min(bound, 0))
        arguments = (replace_bounds(x, expression.operator) for x in expression.arguments)
        return replace(expression, arguments=tuple(arguments))

    expression = replace_bounds(variable.expression)
    if max(bounds, default=0) <= 0 or variable.minimum == variable.maximum:
        return None
    if max(bounds) < variable.minimum:
        return replace(variable, expression=expression)
    # The bound has raised no value by more than itself.
    center, scale = variable.center, variable.scale
    if center:
        center -= variable.minimum
    elif scale > variable.minimum:  # the root mean square
        scale -= variable.minimum
    return replace(variable, expression=expression, minimum=0.0, center=center, scale=scale)


def find_rescaled_columns(
    design: Design,
    columns: Mapping[int, str],
    sums: BlockTotals,
    first_file_index: int,
    recent: Sequence[DeliveryStatistics],
) -> tuple[list[str], dict[str, float]]:
    """Return `rescaled_columns` and `file_magnitudes`. `sums` has the variables of `columns`.

    Its totals from `first_file_index` on are each of one file.
    """
    magnitudes = _compute_file_magnitudes(sums, first_file_index, list(columns.values()))
    names = set()
    shares = sums.nonzero_counts.sum(axis=0) / max(sums.row_count, 1)
    for (index, name), extremes, share in zip(columns.items(), sums.ranges, shares, strict=True):
        variable = design.variables[index]
        usual = [x.file_magnitudes[name] for x in recent if name in x.file_magnitudes]
        if sums.row_count >= MINIMUM_UNIT_ROW_COUNT and _has_other_unit(
            variable, extremes, _has_outliers(variable, share), usual
        ):
            names.add(name)
        if name in magnitudes and _has_rescaled_file(variable, magnitudes[name], usual):
            names.add(name)
    return sorted(names), magnitudes


def _has_other_unit(
    variable: Variable, extremes: Range, has_outliers: bool, usual: Sequence[float]
) -> bool:
    """Return whether all of `extremes` is far below the fitted values, or part of it far above."""
    largest, fitted = (max(-x.minimum, x.maximum) for x in (extremes, variable))
    is_ordinary = extremes.minimum == extremes.maximum or largest <= max(_COUNTER_VALUES)
    is_counter = extremes.minimum >= 1 and largest in _COUNTER_VALUES
    if is_counter or (is_ordinary and variable.minimum <= extremes.maximum <= variable.maximum):
        return False
    is_accepted = bool(usual) and usual[-1] <= largest
    is_small = largest * _UNIT_FACTOR <= _compute_typical_magnitude(variable)
    return (is_small and not (has_outliers or is_accepted)) or largest >= fitted * _UNIT_FACTOR


def _has_outliers(variable: Variable, nonzero_share: float) -> bool:
    """Return whether a few fitted rows set the root mean square. Zeros also raise the variation."""
    if variable.minimum < 0 or not 0 < _MAXIMUM_VARIATION * variable.center < variable.scale:
        return False
    # It equals the maximum only if rows with that value, such as a placeholder, make up the total.
    weighted_mean = variable.center + variable.scale / variable.center * variable.scale
    return (
        math.isclose(weighted_mean, variable.maximum, rel_tol=1 / _UNIT_FACTOR)
        or variable.scale * math.sqrt(nonzero_share) > _MAXIMUM_VARIATION * variable.center
    )


def _compute_file_magnitudes(
    sums: BlockTotals, first_index: int, names: Sequence[str]
) -> dict[str, float]:
    """Return, for each column, the smallest mean magnitude of the nonzero values of a file."""
    magnitudes: dict[str, float] = {}
    arrays = sums.magnitudes[first_index:], sums.nonzero_counts[first_index:]
    for name, totals, counts in zip(names, *(x.T for x in arrays), strict=True):
        if (is_large := counts >= MINIMUM_UNIT_ROW_COUNT).any():
            means = totals[is_large] / counts[is_large]
            magnitudes[name] = float(means.min(initial=magnitudes.get(name, math.inf)))
    return magnitudes


def _has_rescaled_file(variable: Variable, magnitude: float, usual: Sequence[float]) -> bool:
    """Files that are sorted or partitioned by the column have a small `magnitude` every night."""
    is_counter = 1 <= magnitude <= max(_COUNTER_VALUES)
    reference = min(*(usual or [variable.minimum]), _compute_typical_magnitude(variable))
    return not is_counter and magnitude * _UNIT_FACTOR <= reference


def _compute_typical_magnitude(variable: Variable) -> float:
    largest = max(-variable.minimum, variable.maximum)
    return min(math.hypot(variable.center, variable.scale), largest)


def compute_delivered_scale(
    sums: FileScales, first_file_index: int, outliers: FileScales, fitted: ColumnScale
) -> ColumnScale | None:
    """Return None if the column has too few new values. `outliers` has further single files.

    Each extreme is a mean that files with `MINIMUM_UNIT_ROW_COUNT` values in all have reached.
    """
    magnitudes = Magnitudes(float(sums.value_counts.sum()), float(sums.logarithm_totals.sum()))
    if magnitudes.value_count < MINIMUM_UNIT_ROW_COUNT:
        return None
    totals = np.append(sums.logarithm_totals[first_file_index:], outliers.logarithm_totals)
    counts = np.append(sums.value_counts[first_file_index:], outliers.value_counts)
    is_counted = counts >= MINIMUM_SCALE_VALUE_COUNT
    # Chance puts a few values far from their mean, but not beyond the range of the fitted ones.
    pooled_totals, pooled_counts = sums.pooled_sums.T
    limits = np.log([fitted.smallest, fitted.largest]) * pooled_counts
    is_counted = np.append(is_counted, (pooled_totals - limits) * (-1, 1) > 0)
    totals, counts = np.append(totals, pooled_totals), np.append(counts, pooled_counts)
    means, counts = totals[is_counted] / counts[is_counted], counts[is_counted]
    extremes = Range(sums.part_logarithms.minimum, sums.part_logarithms.maximum)
    if counts.sum() >= MINIMUM_UNIT_ROW_COUNT:
        orders = np.argsort(means), np.argsort(-means)
        extremes.extend(
            *(means[x[np.argmax(counts[x].cumsum() >= MINIMUM_UNIT_ROW_COUNT)]] for x in orders)
        )
    return create_column_scale(magnitudes, extremes)


def has_other_scale(
    name: str,
    delivered: ColumnScale,
    logarithms: Range,
    fitted: ColumnScale,
    recent: Sequence[DeliveryStatistics],
) -> bool:
    """Compare all new rows with those of each recent night, and each file with their files.

    Files may be sorted by the column, so before any night a file is compared with single values.
    `logarithms` are those of the new values.
    """
    # A counter may have a step below 1, as days / 365 has. It then has no value below that step.
    is_in_steps = logarithms.minimum >= math.log(fitted.smallest) - _ROUNDING_TOLERANCE
    steps = (1.0, fitted.smallest) if is_in_steps and fitted.smallest < 1 else (1.0,)
    nights = [night.column_scales[name] for night in recent if name in night.column_scales]

    def is_unusual(magnitude: float, usual: Sequence[float]) -> bool:
        is_counter = any(step <= magnitude <= step * max(_COUNTER_VALUES) for step in steps)
        is_small = not is_counter and magnitude * SCALE_FACTOR <= min(fitted.typical, *usual)
        return is_small or magnitude >= SCALE_FACTOR * max(fitted.typical, *usual)

    file_means = [x for item in nights or [fitted] for x in (item.smallest, item.largest)]
    return is_unusual(delivered.typical, [x.typical for x in (fitted, *nights)]) or any(
        is_unusual(magnitude, file_means) for magnitude in (delivered.smallest, delivered.largest)
    )
