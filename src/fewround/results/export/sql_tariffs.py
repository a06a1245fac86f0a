"""The mean of a tariff in SQL: what an engine computes from the tables of its workbook."""

import itertools
import math
from collections.abc import Sequence
from typing import NamedTuple

from fewround.expressions.nodes import Expression, create_constant
from fewround.model.design.design import Variable
from fewround.results.curves import find_price_limits
from fewround.results.effects import Axis
from fewround.results.export.sql_models import ModelTranslator
from fewround.results.export.sql_text import (
    Query,
    format_array_entry,
    format_case,
    format_number,
)
from fewround.results.export.sql_values import prepare_comparison
from fewround.results.export.tariff import Tariff, TariffTable


class _Corner(NamedTuple):
    """A row of an axis, and its weight in the interpolation."""

    row_index: str
    weight: str | None = None


def translate_tariff(query: Query, tariff: Tariff) -> str:
    """Return a reference to each row's mean."""
    model = ModelTranslator(query, tariff.design)
    corners = {
        name: _locate_number(model, tariff, axis)
        if axis.is_numeric
        else _locate_level(model, tariff, axis)
        for name, axis in tariff.model.axes.items()
        if any(name == other.name for table in tariff.tables for other in table.axes)
    }
    for item in tariff.design.variables:  # a table may lack a term that is not finite
        for power in item.powers:
            is_basis = power.expression.operator in ("spline", "polynomial")
            operand = power.expression.arguments[0] if is_basis else power.expression
            model.require_number(model.translate_input(item.name, operand).sql)
    summands = [format_number(tariff.base)]
    for table in tariff.tables:
        summand = _interpolate_table(table, [corners[axis.name] for axis in table.axes])
        if variable := table.variable:
            summand += f" * {model.translate_variable(variable.name, _multiply_powers(variable))}"
        summands.append(query.bind_value(summand, table.name))
    return model.translate_mean(summands)


def _multiply_powers(variable: Variable) -> Expression:
    """Return the design column of the user's coefficient, as `evaluate_variable` computes it."""
    product = create_constant(variable.multiplier)
    for power in variable.powers:
        factor = Expression("power", (power.expression, create_constant(power.exponent)))
        product = Expression(
            "multiply", (product, power.expression if power.exponent == 1 else factor)
        )
    return product


def _locate_level(model: ModelTranslator, tariff: Tariff, axis: Axis) -> list[_Corner]:
    factor = next(item for item in tariff.model.design.factors if item.name == axis.name)
    indices = list(map(str, range(len(axis.values) + axis.is_open)))
    return [_Corner(model.translate_levels(factor, indices, "INTEGER"))]


def _locate_number(model: ModelTranslator, tariff: Tariff, axis: Axis) -> list[_Corner]:
    """A null takes the row after the last. Beyond the ends, only a constant curve has a price."""
    query, values = model.query, tariff.model.table_values[axis.name]
    value = model.translate_input(axis.name, tariff.model.get_expression(axis.name))
    x = prepare_comparison(query, value, values)
    minimum, maximum = map(format_number, find_price_limits(tariff.model.design, axis.name, values))
    query.reject_rows(f"{x} NOT BETWEEN {minimum} AND {maximum}")
    null_index = str(len(values)) if axis.accepts_null else "NULL"
    index = format_case([(f"{x} IS NULL", null_index)], _search_values(x, values, 0, len(values)))
    index = query.bind_value(index, f"row of {axis.name}")
    lower = query.bind_value(format_array_entry(values, index), "lower")
    upper = format_array_entry(values, f"{index} + 1")
    # A smaller weight could underflow in a product.
    is_between = f"{x} > {lower} + ({upper} - {lower}) * 1e-20 AND {index} < {len(values) - 1}"
    share = f"({x} - {lower}) / ({upper} - {lower})"
    weight = query.bind_value(format_case([(is_between, share)], "0"), "weight")
    following = query.bind_value(f"{index} + CAST({weight} > 0 AS INTEGER)", "next_row")
    return [_Corner(index, f"(1 - {weight})"), _Corner(following, weight)]


def _search_values(x: str, values: Sequence[float], start: int, stop: int) -> str:
    """Return the index of the last of `values[start:stop]` that is at most `x`, or `start`."""
    if stop - start == 1:
        return str(start)
    middle = (start + stop) // 2
    lower, upper = _search_values(x, values, start, middle), _search_values(x, values, middle, stop)
    return f"CASE WHEN {x} < {format_number(values[middle])} THEN {lower} ELSE {upper} END"


def _interpolate_table(table: TariffTable, axes: Sequence[list[_Corner]]) -> str:
    parts, shape = [], table.entries.shape
    for corners in itertools.product(*axes):
        strides = (math.prod(shape[axis + 1 :]) for axis in range(len(shape)))
        cell = " + ".join(
            f"{x.row_index} * {stride}" for x, stride in zip(corners, strides, strict=True)
        )
        entry = format_array_entry(table.entries.ravel().tolist(), cell or "0")
        effect = f"ln({entry})" if table.has_ratios else entry
        parts.append(" * ".join([*filter(None, (corner.weight for corner in corners)), effect]))
    return "(" + "\n  + ".join(parts) + ")"
