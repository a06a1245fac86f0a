"""A fit as rating tables: one per term, with a row for every cell, reference levels included."""

import itertools
import math
import shlex
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from decimal import ROUND_CEILING, ROUND_FLOOR, Context
from functools import lru_cache
from typing import Any

import numpy as np

from fewround.errors import RefusalError
from fewround.expressions.label_operators import convert_keys
from fewround.expressions.lookups import LOOKUP_OPERATORS, list_lookup_pairs
from fewround.expressions.nodes import Expression, create_column, list_summands
from fewround.expressions.source_text import find_source_text
from fewround.model.design.design import (
    Design,
    Factor,
    Term,
    Variable,
    add_single_level_terms,
    has_basis_column,
    restore_cells,
)
from fewround.model.design.design_matrix import tabulate_term
from fewround.model.design.periods import find_latest_period
from fewround.model.design.saved import load_model
from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.results import EvaluationResult, FitResult, exponentiate
from fewround.protocol.rows import Column
from fewround.protocol.schema import LogicalKind
from fewround.results.curves import find_price_limits
from fewround.results.effects import NULL, Effect, FittedModel, has_fitted_rows

Document = dict[str, Any]

OTHER_LEVELS_NOTE = "also for unlisted levels"
_LARGEST_UNSCALED_ESTIMATE = 5.0  # a relativity of 148 per unit
_MAXIMUM_PRODUCT_CELL_COUNT = 100_000
_NEGLIGIBLE_SHARE = 1e-4  # of a curve's range; a note omits so short a continuation
_find_latest_period = lru_cache(8)(find_latest_period)  # every cell of a table asks


@dataclass(frozen=True)
class Cell:
    levels: tuple[Label, ...]
    effect: Effect
    note: str = ""


@dataclass(frozen=True)
class RatingTable:
    """A row adds the estimate of its cell, times the variable if there is one, to its predictor."""

    name: str
    factor_names: tuple[str, ...]
    variable_name: str | None
    cells: list[Cell]
    is_polynomial: bool = False  # a column of `poly` or of a spline, which has no natural unit


def list_rating_tables(fit: FitResult) -> list[RatingTable]:
    """Return a table for each of the design's terms, in order, and then those of the offset."""
    design, coefficients = load_model(fit)
    design = add_single_level_terms(restore_cells(design))
    errors = np.array([entry.standard_error or 0.0 for entry in fit.coefficients])
    tables = []
    for term in design.terms:
        factors = [design.factors[index] for index in term.factor_indices]
        variable = None if term.variable_index is None else design.variables[term.variable_index]
        definitions = [*_define_polynomials(variable), *_define_splines(design, variable)]
        is_polynomial = has_basis_column(design, term)
        cells = []
        rows = tabulate_term(design, term)
        unit = _choose_unit(rows @ coefficients) if variable and not is_polynomial else 1.0
        effects = np.column_stack([rows @ coefficients, rows @ errors]) * unit
        indices = itertools.product(*(range(len(factor.levels)) for factor in factors))
        for level_indices, index, (estimate, error) in zip(
            indices, term.parameter_indices, effects.tolist(), strict=True
        ):
            pairs = list(zip(factors, level_indices, strict=True))
            effect, notes = Effect(estimate, error or None), ["reference"] * (index < 0)
            notes += [note for pair in pairs for note in _describe_level(*pair, len(pairs) > 1)]
            levels = tuple(factor.levels[level_index] for factor, level_index in pairs)
            cells.append(Cell(levels, effect, "; ".join(notes + definitions)))
        names = tuple(factor.name for factor in factors)
        name = ":".join([*names, *([variable.name] if variable else [])]) or "Intercept"
        divisor = "" if unit == 1 else f" / {unit:g}"
        variable_name = variable.name + divisor if variable else None
        tables.append(RatingTable(name, names, variable_name, cells, is_polynomial))
    return tables + list_offset_tables(design)


def list_rating_rows(
    fit: FitResult,
    evaluation: EvaluationResult | None = None,
    per_value: bool = False,
    severity: FitResult | None = None,
) -> list[Document]:
    """Return every table in one long form. Intervals are of the relativity, if there is one.

    `evaluation` adds exposures. With `per_value`, a numeric column has a row per value.
    With `severity`, the tables are those of the product of both fits, always per value.
    """
    if severity:
        if evaluation:
            message = "The tables of two fits have no exposures, so omit the evaluation."
            raise RefusalError("invalid_model", message)
        from fewround.results.products import multiply_fits  # a slow import

        fit, per_value = multiply_fits(fit, severity), True
    if evaluation and not has_fitted_rows(fit, evaluation):
        hint = "without a selection"
        if fit.model.holdout is not None:  # which is the default selection
            hint = f"with --where {shlex.quote(fit.model.fitted_condition or '')}"
        message = (
            f"Job {evaluation.job_id} did not evaluate the fitted rows, so it lacks their"
            f" exposure. Run `fewround evaluate {fit.job_id}` {hint}."
        )
        raise RefusalError("invalid_model", message)
    model = FittedModel(fit, [evaluation] if evaluation else [])
    tables = list_rating_tables(fit)
    if per_value:
        tables = _tabulate_values(model, tables)
    factor_count = max(1, *(len(table.factor_names) for table in tables))
    axes = model.factor_axes | model.axes if per_value else model.factor_axes
    exposures: dict[object, float] = {
        ((axis.name,), (value,)): exposure
        for axis in axes.values()
        for value, exposure in zip(axis.values, axis.exposures or (), strict=False)
    }
    rows = []
    for table in tables:
        definitions = _define_names(model, table)
        definitions += [
            f"an unlisted level of {name} has the estimate 0"
            for name in table.factor_names
            if name in axes and axes[name].is_open
        ]
        for cell in table.cells:
            row: Document = {"table": table.name}
            pairs = itertools.zip_longest(range(factor_count), table.factor_names, cell.levels)
            for index, factor_name, level in pairs:
                row[f"factor_{index + 1}"] = factor_name
                row[f"level_{index + 1}"] = None if level is None else str(level)
            row["variable"] = table.variable_name
            row["estimate"] = None if math.isnan(cell.effect.estimate) else cell.effect.estimate
            row["standard_error"] = cell.effect.standard_error
            ends = cell.effect.get_interval()
            if model.ratio_name and (table.is_polynomial or row["estimate"] is None):
                row["relativity"], ends = None, None
            elif model.ratio_name:
                row["relativity"] = exponentiate(cell.effect.estimate)
                ends = ends and (exponentiate(ends[0]), exponentiate(ends[1]))
            row["lower"], row["upper"] = ends or (None, None)
            row["note"] = "; ".join(filter(None, [cell.note, *definitions])) or None
            if evaluation:
                row["exposure"] = exposures.get((table.factor_names, cell.levels))
            rows.append(row)
    return rows


def _define_names(model: FittedModel, table: RatingTable) -> list[str]:
    """Return the definition of each named term among the inputs of `table`."""
    axes = [
        x
        for x in table.factor_names
        if x in model.axes and model.get_expression(x) != create_column(x)
    ]
    operands = [*axes, *(table.name.split(":") if table.variable_name else ())]
    names = {operand.partition("[")[0] for operand in operands}
    return [
        f"{name} stands for {text}"
        for name, text in (model.design.specification.terms or {}).items()
        if name in names
    ]


def _tabulate_values(model: FittedModel, tables: Sequence[RatingTable]) -> list[RatingTable]:
    """Replace each term that a table can represent by the report's base and relativities."""
    terms, kept = [], []
    for table, term in itertools.zip_longest(tables, model.design.terms):
        if term and has_value_table(model, term):
            terms.append(term)
        else:
            kept.append(table)
    tabulated = [_tabulate_axes(model, names, terms) for names in [(), *model.list_tables(terms)]]
    return tabulated + kept


def has_value_table(model: FittedModel, term: Term) -> bool:
    """Return whether a table with a row for each value of its inputs can represent `term`."""
    names = model.list_axis_names(term)
    sizes = [len(model.table_values.get(x, model.axes[x].values)) for x in names]
    is_product = len(model.table_values.keys() & names) > 1
    is_too_large = is_product and math.prod(sizes) > _MAXIMUM_PRODUCT_CELL_COUNT
    return not is_too_large and model.can_tabulate(term)


def list_value_notes(model: FittedModel, names: Sequence[str]) -> list[dict[Any, list[str]]]:
    """Return, for each of the axes `names` of one table, the notes of each value with a row."""
    axes, factors = [model.axes[x] for x in names], {x.name: x for x in model.design.factors}
    notes: list[dict[Any, list[str]]] = []
    for axis in axes:
        if axis.is_numeric:
            note = [] if axis.is_discrete else ["interpolate the estimate between values"]
            notes.append({int(x) if x % 1 == 0 else x: note for x in model.table_values[axis.name]})
            for left, right in itertools.pairwise(list(notes[-1])):
                if not axis.is_discrete and math.nextafter(left, math.inf) == right:
                    notes[-1] |= _describe_step(left, right)
            for key, text in _describe_limits(model, axis.name):
                notes[-1][key] = [*notes[-1][key], text]
            notes[-1] |= {NULL: [f"for null values of {axis.name}"]} if axis.accepts_null else {}
        else:
            factor, indices = factors[axis.name], enumerate(axis.values)
            notes.append({x: list(_describe_level(factor, i, len(axes) > 1)) for i, x in indices})
    return notes


def _tabulate_axes(model: FittedModel, names: tuple[str, ...], terms: list[Term]) -> RatingTable:
    axes, notes = [model.axes[x] for x in names], list_value_notes(model, names)
    keys, cells = list(itertools.product(*notes)), []
    for key, effect in zip(keys, model.compute_relativities(names, keys, terms), strict=True):
        is_reference = any(value == axis.base for axis, value in zip(axes, key, strict=True))
        texts = [text for by_value, x in zip(notes, key, strict=True) for text in by_value[x]]
        levels = tuple(None if value is NULL else value for value in key)
        if math.isfinite(effect.estimate):
            cells.append(Cell(levels, effect, "; ".join(["reference"] * is_reference + texts)))
    name = "Q('Intercept')" if names == ("Intercept",) else ":".join(names) or "Intercept"
    return RatingTable(name, names, None, cells)


def _describe_limits(model: FittedModel, name: str) -> Iterator[tuple[float, str]]:
    """Yield each end of the curve `name`, and a note that says which other values it prices."""
    values = model.table_values[name]
    limits = find_price_limits(model.design, name, values)
    ends = zip((values[0], values[-1]), limits, ("below", "above"), strict=True)
    for end, limit, side in ends:
        if math.isinf(limit):
            yield end, f"also for any {name} {side} this value"
        elif abs(limit - end) < _NEGLIGIBLE_SHARE * (values[-1] - values[0]):
            yield end, f"no price for {name} {side} this value"
        else:
            context = Context(12, ROUND_CEILING if side == "below" else ROUND_FLOOR)
            text = f"{float(context.create_decimal(limit)):.12g}"
            yield end, f"also for {name} as far as {text}, and no price {side} that"


def _describe_step(left: float, right: float) -> dict[float, list[str]]:
    """Return the note of the longer of two adjacent floats, which a spreadsheet would round."""
    if len(repr(left)) > len(repr(right)):
        return {left: [f"the last value below {right!r}"]}
    return {right: [f"the first value above {left!r}"]}


def _choose_unit(estimates: FloatArray) -> float:
    """Return a power of ten of the term's variable for which the relativities are representable."""
    largest = np.abs(estimates).max()
    return 1.0 if largest <= _LARGEST_UNSCALED_ESTIMATE else 10.0 ** -math.ceil(math.log10(largest))


def _describe_level(factor: Factor, level_index: int, is_interaction: bool) -> Iterator[str]:
    suffix = f" of {factor.name}" if is_interaction else ""
    if factor.periods and factor.period_formats and level_index == _find_latest_period(factor):
        yield f"also for later periods{suffix}"
        earlier = factor.periods[: factor.periods.index(factor.levels[level_index])]
        if merged := sorted(set(earlier).difference(factor.levels), key=earlier.index):
            yield f"also for {', '.join(map(str, merged))}{suffix}"
    elif level_index == factor.fallback_index:
        yield OTHER_LEVELS_NOTE + suffix
    if factor.levels[level_index] == factor.missing_label:
        yield f"for null values{suffix}"


def _define_polynomials(variable: Variable | None) -> Iterator[str]:
    """Spell out each orthogonal polynomial, which the formula alone does not determine."""
    for power in variable.powers if variable else ():
        if power.expression.operator == "polynomial":
            center, scale, *coefficients = power.expression.constants
            parts = [f"{value!r} * z**{k}" for k, value in enumerate(reversed(coefficients))]
            yield f"poly(x) is {' + '.join(parts)} with z = (x - {center!r}) / {scale!r}"


def _define_splines(design: Design, variable: Variable | None) -> Iterator[str]:
    expressions = {power.expression for power in variable.powers} if variable else set()
    for name, spline in design.splines.items():
        if not expressions.isdisjoint(spline.columns):
            yield f"{name} has the knots {', '.join(map(repr, spline.knots))}"


def list_offset_tables(design: Design) -> list[RatingTable]:
    """Return a table per `lookup` of the offset or its logarithm, and one for any other part."""
    offset = design.roles.offset
    if offset is None:
        return []
    definitions = design.specification.terms or {}
    texts = [offset.name, *definitions.values()]

    def find_text(expression: Expression) -> str | None:
        return next(filter(None, (find_source_text(text, expression) for text in texts)), None)

    tables: dict[str, RatingTable] = {}
    others = []
    for summand in _list_offset_summands(offset.expression):
        table = _tabulate_lookup(design, summand, find_text)
        if table and table.name not in tables:
            tables[table.name] = table
        else:
            others.append(find_text(summand))
    if None in others or not tables:
        tables, others = {}, [offset.name]
    if others:
        variable_name = " + ".join(map(str, others))
        tables["offset"] = RatingTable(
            "offset", (), variable_name, [Cell((), Effect(1.0, None), "fixed")]
        )
    return list(tables.values())


def _list_offset_summands(offset: Expression) -> Iterator[Expression]:
    """Yield the summands of `offset`, with the logarithm of a product of lookups as a sum."""
    for summand in list_summands(offset):
        operands = _list_operands(summand.arguments[0]) if summand.operator == "log" else []
        if operands and all(item.operator in LOOKUP_OPERATORS for item in operands):
            yield from (Expression("log", (item,)) for item in operands)
        else:
            yield summand


def _list_operands(product: Expression) -> list[Expression]:
    if product.operator != "multiply":
        return [product]
    return [operand for argument in product.arguments for operand in _list_operands(argument)]


def list_typed_pairs(design: Design, lookup: Expression) -> tuple[list[Any], list[Any]]:
    """Return the keys with the type that the rows have, such as 900 for `00900`, and the values."""
    kind = _find_kind(design, lookup.arguments[0])
    is_numeric = None if kind in ("stored", "mixed") else kind in ("number", "boolean")
    keys, values = list_lookup_pairs(lookup, is_numeric)
    if kind == "date":
        keys = convert_keys(lookup, Column("date", np.zeros(0, np.int32)), keys)
    return keys, values


def _find_kind(design: Design, key: Expression) -> LogicalKind:
    if key.operator == "column":
        types = dict(design.roles.column_types)
        return types[name].kind if (name := str(key.constants[0])) in types else "stored"
    if key.operator in ("where", "fillna", "legacy"):
        return _find_kind(design, key.arguments[-1])
    if key.operator in ("constant", *LOOKUP_OPERATORS):
        values = key.constants if key.operator == "constant" else list_lookup_pairs(key)[1]
        return "text" if isinstance(values[0], str) else "number"
    return (
        "date"
        if key.operator == "date"
        else "text"
        if key.operator in ("cut", "group")
        else "number"
    )


def _tabulate_lookup(
    design: Design, summand: Expression, find_text: Callable[[Expression], str | None]
) -> RatingTable | None:
    """Return the table of `log(lookup(KEY, ...))` or `lookup(KEY, ...)`, for any expression KEY."""
    is_logarithm = summand.operator == "log"
    lookup = summand.arguments[0] if is_logarithm else summand
    if lookup.operator not in LOOKUP_OPERATORS or not (name := find_text(lookup.arguments[0])):
        return None
    default, pairs = lookup.constants[0], zip(*list_typed_pairs(design, lookup), strict=True)
    entries = [(key, value, "fixed") for key, value in pairs]
    entries += [] if default is None else [(None, default, f"fixed; {OTHER_LEVELS_NOTE}")]
    cells = [
        Cell((level,), Effect(math.log(value) if is_logarithm else value, None), note)
        if isinstance(value, int | float) and (value > 0 or not is_logarithm)
        else Cell((level,), Effect(math.nan, None), f"{note}; cannot be scored")
        for level, value, note in entries
    ]
    return RatingTable(f"offset({name})", (name,), None, cells)
