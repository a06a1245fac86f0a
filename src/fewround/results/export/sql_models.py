"""The mean of a fitted model in SQL, from its exact terms."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import reduce

import numpy as np
from msgspec.structs import replace
from numpy.polynomial import Polynomial

from fewround.errors import RefusalError
from fewround.expressions.nodes import Expression, create_column, iterate_nodes, list_constants
from fewround.expressions.operands import EvaluationError
from fewround.expressions.splines import create_spline_expression, get_pieces
from fewround.model.design.column_types import adapt_column_types
from fewround.model.design.design import Design, Factor, Input, add_single_level_terms
from fewround.model.design.predictions import check_component_types, load_component
from fewround.model.design.selection import MAXIMUM_MAGNITUDE
from fewround.model.design.text_labels import is_time_label
from fewround.model.families.binomial_links import MILLS_SCALE, fit_mills_ratio
from fewround.model.families.families import get_family
from fewround.model.scoring import tabulate_effects
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.schema import ColumnType
from fewround.results.export.sql_arithmetic import format_function, format_product, limit_magnitude
from fewround.results.export.sql_expressions import Translator
from fewround.results.export.sql_factors import translate_factor
from fewround.results.export.sql_text import (
    DOUBLE,
    Query,
    format_array_entry,
    format_case,
    format_number,
    format_polynomial,
)
from fewround.results.export.sql_values import (
    UnsupportedExpressionError,
    Value,
    bind_number,
    convert_to_number,
)
from fewround.results.input_labels import collect_input_labels

# The effects of each cell, by the indices of the factors and of the variable that they multiply.
_Effects = dict[tuple[tuple[int, ...], int | None], FloatArray]
# By the number of a product's operands: the magnitudes below which one is 0, and beyond which it
# rejects its row. An operand that becomes 0 changes the product by less than 1e-20.
_OPERAND_RANGES = {1: (1e-200, 1e200), 2: (1e-140, 1e120), 3: (1e-92, 1e36)}


class ModelTranslator:
    """Translates the inputs of `design`, and refuses one that SQL cannot reproduce by its name."""

    def __init__(self, query: Query, design: Design) -> None:
        self.query, self._design = query, design
        types, known = _complete_column_types(design), collect_input_labels(design, ())
        missing = {factor.missing_label for factor in design.factors}
        labels = {name: known[name].labels - missing for name in types}
        names = {name for name, x in labels.items() if not x or any(map(is_time_label, x))}
        self._translator = Translator(query, types, names, self._translate_prediction)

    def translate_input(self, name: str, expression: Expression) -> Value:
        with _refuse_input(name):
            return bind_number(self.query, self._translator.translate_expression(expression))

    def translate_variable(self, name: str, expression: Expression) -> str:
        """Return a number that a coefficient can multiply without an overflow or an underflow."""
        # A short product is not bound, since PostgreSQL limits the columns of a join.
        operands = _list_multiplicands(expression)
        operands = operands if len(operands) in _OPERAND_RANGES else [expression]
        with _refuse_input(name):
            values = map(self._translator.translate_expression, operands)
            numbers = [self.query.bind_value(convert_to_number(x).sql, "number") for x in values]
        limits = _OPERAND_RANGES[len(numbers)]
        return f"({' * '.join(limit_magnitude(self.query, x, *limits) for x in numbers)})"

    def translate_levels(self, factor: Factor, results: Sequence[str], sql_type: str) -> str:
        with _refuse_input(factor.name):
            value = self._translator.translate_expression(factor.expression)
            return translate_factor(self.query, factor, value, results, sql_type)

    def translate_mean(self, summands: Sequence[str]) -> str:
        """Return the mean whose predictor is the offset plus `summands`."""
        query, roles = self.query, self._design.roles
        if offset := roles.offset:
            summands = [*summands, self.translate_input(offset.name, offset.expression).sql]
        total = query.bind_sum(summands, "predictor")
        self.require_number(total)
        exposure = None
        if roles.exposure:
            exposure = self.translate_input(roles.exposure.name, roles.exposure.expression).sql
            query.reject_rows(f"({exposure} BETWEEN 0 AND {MAXIMUM_MAGNITUDE}) IS NOT TRUE")
        link = get_family(self._design.specification).link
        return _bind_mean(query, _invert_link(query, link, total, exposure))

    def _translate_prediction(self, node: Expression) -> str:
        """The other fit gets its columns as this design has converted them."""
        check_component_types([node], self._design.roles)
        design, coefficients = load_component(node)
        roles = adapt_column_types(design.roles, dict(self._design.roles.column_types))
        return translate_model(self.query, replace(design, roles=roles), coefficients)

    def require_number(self, number: str) -> None:
        """NaN exceeds every number in both databases."""
        self.query.reject_rows(f"(abs({number}) <= {MAXIMUM_MAGNITUDE}) IS NOT TRUE")


def translate_model(query: Query, design: Design, coefficients: FloatArray) -> str:
    """Return a reference to each row's mean, as `Scorer` computes it."""
    model = ModelTranslator(query, design)
    extended, tables = tabulate_effects(add_single_level_terms(design), coefficients)
    effects: _Effects = {}
    for term, table in zip(extended.terms, tables, strict=True):
        key = term.factor_indices, term.variable_index
        effects[key] = effects.get(key, 0) + table
    summands = list(_merge_splines(model, design, effects))
    use_counts = Counter(index for indices, _ in effects for index in indices)
    sizes = [len(factor.levels) for factor in extended.factors]
    for (indices, variable_index), table in effects.items():
        variable = None if variable_index is None else design.variables[variable_index]
        numbers = (table / variable.scale if variable else table).tolist()
        if not indices:
            summand = format_number(numbers[0])
        elif len(indices) == use_counts[indices[0]] == 1:
            results = list(map(format_number, numbers))
            summand = model.translate_levels(design.factors[indices[0]], results, DOUBLE)
        else:
            cell = ""
            for index in indices:
                results = list(map(str, range(sizes[index])))
                level = model.translate_levels(design.factors[index], results, "INTEGER")
                cell = f"({cell} * {sizes[index]} + {level})" if cell else level
            name = ":".join(design.factors[index].name for index in indices)
            summand = query.bind_value(format_array_entry(numbers, cell), name)
        if variable:
            x = model.translate_variable(variable.name, variable.expression)
            summand += (
                f" * ({x} - {format_number(variable.center)})" if variable.center else f" * {x}"
            )
        summands.append(summand)
    for name, spline in design.splines.items():
        model.require_number(model.translate_input(name, spline.argument).sql)
    return model.translate_mean(summands)


def _list_multiplicands(expression: Expression) -> list[Expression]:
    if expression.operator != "multiply":
        return [expression]
    return [item for argument in expression.arguments for item in _list_multiplicands(argument)]


def multiply_means(query: Query, means: Sequence[str]) -> str:
    return reduce(lambda x, y: _bind_mean(query, format_product(x, y)), means)


def _bind_mean(query: Query, sql: str) -> str:
    mean = query.bind_value(sql, "mean")
    query.reject_rows(f"abs({mean}) > 1.7e308")
    return mean


def _merge_splines(model: ModelTranslator, design: Design, effects: _Effects) -> Iterator[str]:
    """Remove the columns of each spline without factors from `effects`, and yield their sum."""
    groups: dict[Expression, list[int]] = defaultdict(list)
    for factor_indices, index in effects:
        if index is not None and not factor_indices:
            expression = design.variables[index].expression
            if expression.operator == "spline":
                groups[expression.arguments[0]].append(index)
    for argument, indices in groups.items():
        variables = [design.variables[index] for index in indices]
        columns = [get_pieces(variable.expression) for variable in variables]
        bounds = np.unique(np.concatenate([pieces[1:, 0] for pieces in columns]))
        origin = bounds[0] if len(bounds) else columns[0][0, 0]
        merged = np.zeros((len(bounds) + 1, max(pieces.shape[1] for pieces in columns)))
        merged[:, 0] = [origin, *bounds]
        for index, variable, pieces in zip(indices, variables, columns, strict=True):
            weight = effects.pop(((), index))[0] / variable.scale
            sources = pieces[[0, *pieces[1:, 0].searchsorted(bounds, "right")]]
            for row, (start, *coefficients) in zip(merged, sources, strict=True):
                shifted = Polynomial(coefficients)(Polynomial([row[0] - start, 1]))
                shifted = weight * (shifted - variable.center)
                row[1 : 1 + len(shifted.coef)] += shifted.coef
        spline = create_spline_expression(argument, merged)
        yield model.translate_input(variables[0].name.rpartition("[")[0], spline).sql


def _invert_link(query: Query, link: str, predictor: str, exposure: str | None) -> str:
    if link == "identity":
        return predictor
    if link == "log":
        rate = format_function(query, "exp", predictor)
        return format_product(query.bind_value(rate, "rate"), exposure) if exposure else rate
    if exposure:
        predictor = f"{predictor} + {format_function(query, 'log', exposure)}"
    limits = {"probit": (-37, 37), "logit": (-690, 40), "cloglog": (-690, 4)}[link]
    x = query.bind_value(f"GREATEST(LEAST({predictor}, {limits[1]}), {limits[0]})", "predictor")
    if link == "logit":
        mean = f"1 / (1 + exp(-{x}))"
    elif link == "cloglog":  # the series avoids the cancellation of 1 - exp(-hazard)
        hazard = query.bind_value(f"exp({x})", "hazard")
        series = f"{hazard} * {format_polynomial([1, -1 / 2, 1 / 6, -1 / 24], hazard)}"
        mean = format_case([(f"{hazard} < 1e-3", series)], f"1 - exp(-{hazard})")
    else:  # PostgreSQL has erf() only from release 16, and DuckDB lacks it
        reciprocal = query.bind_value(f"1 / (abs({x}) + {format_number(MILLS_SCALE)})")
        position = query.bind_value(f"1 - {format_number(2 * MILLS_SCALE)} * {reciprocal}")
        ratio = f"{reciprocal} * {format_polynomial(fit_mills_ratio(), position)}"
        square = f"power({limit_magnitude(query, x, 1e-100, 100)}, 2)"
        tail = query.bind_value(f"{ratio} * exp(-{square} / 2) / sqrt(2 * pi())", "tail")
        mean = format_case([(f"{x} < 0", tail)], f"1 - {tail}")
    return format_case([(f"{x} = {limits[0]}", "0")], mean)


@contextmanager
def _refuse_input(name: str) -> Iterator[None]:
    try:
        yield
    except (UnsupportedExpressionError, EvaluationError) as error:
        message = f"Cannot export {name} as SQL: {error}."
        raise RefusalError("invalid_model", message, [name]) from None


def list_scoring_inputs(design: Design) -> list[Input]:
    inputs = [Input(factor.name, factor.expression) for factor in design.factors]
    inputs += [Input(variable.name, variable.expression) for variable in design.variables]
    return [*inputs, *filter(None, (design.roles.exposure, design.roles.offset))]


def _complete_column_types(design: Design) -> dict[str, ColumnType]:
    """A fit before release 0.4.0 saved no type for most columns, so their use determines it.

    A date is then read through its text.
    """
    texts = [
        factor.expression
        for factor in design.factors
        if any(isinstance(x, str) and x != factor.missing_label for x in factor.levels)
    ]
    for node in iterate_nodes(item.expression for item in list_scoring_inputs(design)):
        keys = node.constants[:2][-1:] if node.operator in ("group", "lookup", "in") else ()
        has_text = any(isinstance(label, str) for label in (*keys, *list_constants(node)))
        if has_text or node.operator in ("date", "year", "month"):
            texts += node.arguments
    texts += [x.arguments[0] for x in texts if x.operator in ("legacy", "code_points")]
    return {
        name: item
        if item.kind not in ("stored", "mixed")
        else ColumnType("text" if create_column(name) in texts else "number")
        for name, item in design.roles.column_types
    }
