"""A fit as rating tables: one per term, with a row for every cell, reference levels included."""

import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass
from statistics import NormalDist
from typing import Any

import msgspec

from fewround.expressions.nodes import Expression
from fewround.model.design import Design, Factor, Term, Variable, has_orthogonal_polynomial
from fewround.model.saved import load_model
from fewround.protocol.aggregate import Label
from fewround.protocol.results import FitResult

Document = dict[str, Any]

NORMAL_QUANTILE = NormalDist().inv_cdf(0.975)  # of the results' 95% intervals
OTHER_LEVELS_NOTE = "also for unlisted levels"
_SCALED_KEYS = ("estimate", "standard_error", "lower", "upper")
_LARGEST_UNSCALED_ESTIMATE = 5.0  # a relativity of 148 per unit


@dataclass(frozen=True)
class Cell:
    levels: tuple[Label, ...]
    estimate: float
    coefficient: Document | None  # None if the estimate is fixed
    note: str = ""


@dataclass(frozen=True)
class RatingTable:
    """A row adds the estimate of its cell, times the variable if there is one, to its predictor."""

    name: str
    factor_names: tuple[str, ...]
    variable_name: str | None
    cells: list[Cell]
    is_polynomial: bool = False  # orthogonal, so the variable has no natural unit


def list_rating_tables(fit: FitResult | Document) -> list[RatingTable]:
    fit = msgspec.convert(fit, FitResult)
    design, _ = load_model(fit)
    tables = []
    for term in design.terms:
        factors = [design.factors[index] for index in term.factor_indices]
        variable = None if term.variable_index is None else design.variables[term.variable_index]
        definitions = list(_define_polynomials(variable))
        is_polynomial = has_orthogonal_polynomial(design, term)
        cells = []
        unit = _choose_unit(fit, term) if variable and not is_polynomial else 1.0
        indices = itertools.product(*(range(len(factor.levels)) for factor in factors))
        for level_indices, index in zip(indices, term.parameter_indices, strict=True):
            pairs = list(zip(factors, level_indices, strict=True))
            coefficient = None
            if index >= 0:
                coefficient = {
                    key: getattr(fit.coefficients[index], key) * unit for key in _SCALED_KEYS
                }
            notes = [] if coefficient else ["reference"]
            notes += [note for pair in pairs for note in _describe_level(*pair, len(pairs) > 1)]
            levels = tuple(factor.levels[level_index] for factor, level_index in pairs)
            estimate = coefficient["estimate"] if coefficient else 0.0
            cells.append(Cell(levels, estimate, coefficient, "; ".join(notes + definitions)))
        names = tuple(factor.name for factor in factors)
        name = ":".join([*names, *([variable.name] if variable else [])]) or "Intercept"
        divisor = "" if unit == 1 else f" / {unit:g}"
        variable_name = variable.name + divisor if variable else None
        tables.append(RatingTable(name, names, variable_name, cells, is_polynomial))
    return tables + _list_offset_tables(design)


def list_rating_rows(fit: FitResult) -> list[Document]:
    """Return every table in one long form. Intervals are of the relativity, if there is one."""
    tables = list_rating_tables(fit)
    factor_count = max(1, *(len(table.factor_names) for table in tables))
    has_relativities = fit.model.link != "identity"
    rows = []
    for table in tables:
        for cell in table.cells:
            row: Document = {"table": table.name}
            pairs = itertools.zip_longest(range(factor_count), table.factor_names, cell.levels)
            for index, factor_name, level in pairs:
                row[f"factor_{index + 1}"] = factor_name
                row[f"level_{index + 1}"] = None if level is None else str(level)
            coefficient = cell.coefficient or {}
            row["variable"] = table.variable_name
            row["estimate"] = cell.estimate
            row["standard_error"] = coefficient.get("standard_error")
            interval = {key: coefficient.get(key) for key in ("lower", "upper")}
            if has_relativities and table.is_polynomial:
                row["relativity"], interval = None, dict.fromkeys(interval)
            elif has_relativities:
                row["relativity"] = exponentiate(cell.estimate)
                interval = {k: None if v is None else exponentiate(v) for k, v in interval.items()}
            rows.append(row | interval | {"note": cell.note or None})
    return rows


def exponentiate(value: float) -> float:
    """Return exp(`value`), or infinity instead of an overflow."""
    return math.exp(value) if value < 709 else math.inf


def _choose_unit(fit: FitResult, term: Term) -> float:
    """Return a power of ten of the term's variable for which the relativities are representable."""
    largest = max(abs(fit.coefficients[i].estimate) for i in term.parameter_indices if i >= 0)
    return 1.0 if largest <= _LARGEST_UNSCALED_ESTIMATE else 10.0 ** -math.ceil(math.log10(largest))


def _describe_level(factor: Factor, level_index: int, is_interaction: bool) -> Iterator[str]:
    suffix = f" of {factor.name}" if is_interaction else ""
    if level_index == factor.fallback_index:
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


def _list_offset_tables(design: Design) -> list[RatingTable]:
    """Return a table per `log(lookup(column, ...))` of the offset, or one for all of it."""
    offset = design.roles.offset
    if offset is None:
        return []
    tables = [_tabulate_lookup(summand) for summand in _list_summands(offset.expression)]
    if None in tables:
        return [RatingTable("offset", (), offset.name, [Cell((), 1.0, None, "fixed")])]
    return [table for table in tables if table]


def _list_summands(expression: Expression) -> list[Expression]:
    if expression.operator != "add":
        return [expression]
    return [summand for argument in expression.arguments for summand in _list_summands(argument)]


def _tabulate_lookup(summand: Expression) -> RatingTable | None:
    match summand:
        case Expression(
            "log", [Expression("lookup", [Expression("column", _, [name])], [default, *pairs])]
        ):
            entries = [(x, y, "fixed") for x, y in zip(pairs[::2], pairs[1::2], strict=True)]
            entries += [] if default is None else [(None, default, f"fixed; {OTHER_LEVELS_NOTE}")]
            cells = [
                Cell((level,), math.log(value), None, note)
                for level, value, note in entries
                if isinstance(value, int | float) and value > 0  # others cannot be scored
            ]
            return RatingTable(f"offset({name})", (str(name),), None, cells)
    return None
