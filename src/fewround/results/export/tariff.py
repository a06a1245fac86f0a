"""A fit as a base and dense tables, which may be rebased and rounded."""

import itertools
import math
import unicodedata
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from fewround.errors import RefusalError, abbreviate_names
from fewround.expressions.nodes import list_columns
from fewround.model.average_levels import AVERAGE_LEVEL
from fewround.model.design.design import Design, Term, Variable, has_basis_column, restore_cells
from fewround.model.design.design_matrix import tabulate_term
from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.results import FitResult
from fewround.results.curves import is_linear
from fewround.results.effects import Axis, FittedModel
from fewround.results.export.sql_values import format_label
from fewround.results.rating_tables import has_value_table, list_value_notes

MAXIMUM_DECIMAL_COUNT = 15


@dataclass(frozen=True)
class TariffTable:
    """A row adds the effect of its cell to its predictor, times `variable` if there is one."""

    axes: tuple[Axis, ...]
    notes: list[dict[Any, list[str]]]  # of each axis: its keys in order, with their notes
    entries: FloatArray  # by key: the effect, or with `has_ratios` its exponential
    has_ratios: bool
    variable: Variable | None = None

    @property
    def name(self) -> str:
        names = [axis.name for axis in self.axes]
        return ":".join([*names, self.variable.name] if self.variable else names)

    def get_effects(self) -> FloatArray:
        with np.errstate(divide="ignore"):
            return np.log(self.entries) if self.has_ratios else self.entries


@dataclass(frozen=True)
class Tariff:
    fit: FitResult
    design: Design  # with the roles by which rows are scored
    model: FittedModel
    base: float  # on the scale of the link
    tables: list[TariffTable]
    error_bound: float  # of the predictor, in the fitted range of each curve


def create_tariffs(
    models: Sequence[tuple[FitResult, Design]], bases: Mapping[str, Label], decimals: int | None
) -> list[Tariff]:
    """`bases` has the new base of some inputs, by their name or by that of their one column."""
    if decimals is not None and not 0 <= decimals <= MAXIMUM_DECIMAL_COUNT:
        message = f"Round to between 0 and {MAXIMUM_DECIMAL_COUNT} decimal places, not {decimals}."
        raise RefusalError("invalid_model", message)
    fitted = [FittedModel(fit) for fit, _ in models]
    for name, label in bases.items():
        _move_base(fitted, name, label)
    return [
        _create_tariff(fit, design, model, decimals)
        for (fit, design), model in zip(models, fitted, strict=True)
    ]


def _move_base(models: Sequence[FittedModel], name: str, label: Label) -> None:
    inputs = [
        (model, axis)
        for model in models
        for axis in model.axes.values()
        if name == axis.name or list_columns(model.get_expression(axis.name)) == [name]
    ]
    if not inputs:
        names = abbreviate_names(dict.fromkeys(x for model in models for x in model.axes))
        message = f"No table has the input {name!r}, so it has no base. The inputs are {names}."
        raise RefusalError("invalid_model", message, [name])
    values = [_find_value(axis, label) for _, axis in inputs]
    if all(value is None for value in values):
        axis = inputs[0][1]
        choices = f"one of {abbreviate_names(map(repr, axis.values))}"
        choices = f"from {axis.values[0]} to {axis.values[-1]}" if axis.is_numeric else choices
        message = f"The base of {axis.name} must be {choices}, not {label!r}."
        raise RefusalError("invalid_model", message, [name])
    for (model, axis), value in zip(inputs, values, strict=True):
        if value is not None:
            model.set_base(axis.name, value)


def _find_value(axis: Axis, label: Label) -> Label:
    """Return the level or the number that `label` spells, or None."""
    if not axis.is_numeric:
        return next((x for x in axis.values if str(label) in _list_spellings(x)), None)
    try:
        number = float({"false": 0, "true": 1}.get(str(label).lower(), str(label)))
    except ValueError:
        return None
    is_inside = axis.values[0] <= number <= axis.values[-1]
    return number if is_inside and (number in axis.values or not axis.is_discrete) else None


def _list_spellings(level: Label) -> set[str]:
    flags = {str(bool(level)), str(bool(level)).lower()} if level in (0, 1) else set()
    return {str(level), format_label(level), unicodedata.normalize("NFD", str(level)), *flags}


def _create_tariff(
    fit: FitResult, design: Design, model: FittedModel, decimals: int | None
) -> Tariff:
    terms = [term for term in model.design.terms if has_value_table(model, term)]
    others = [term for term in model.design.terms if not has_value_table(model, term)]
    slopes = [_tabulate_slopes(model, restore_cells(design), term) for term in others]
    tables = [_tabulate_axes(model, names, terms) for names in model.list_tables(terms)]
    error_bound = sum(
        model.tolerances.get(axis.name, 0.0)
        for table in tables
        for axis in table.axes
        if axis.is_numeric and not is_linear(model.design, axis.name)
    )
    for index, table in enumerate(tables if decimals is not None else ()):
        tables[index] = rounded = replace(table, entries=table.entries.round(decimals or 0) + 0.0)
        if table.has_ratios and (rounded.entries == 0).any():
            message = (
                f"The relativity {np.nanmin(table.entries):.2g} of {table.name} is 0 with"
                f" {decimals} decimal places. Round to more places, or move its base."
            )
            raise RefusalError("invalid_model", message, [table.name])
        error_bound += float(np.nanmax(np.abs(rounded.get_effects() - table.get_effects())))
    (base,) = model.compute_relativities((), [()], terms)
    return Tariff(fit, design, model, base.estimate, tables + slopes, error_bound)


def _list_notes(model: FittedModel, names: Sequence[str]) -> list[dict[Any, list[str]]]:
    notes = list_value_notes(model, names)
    for name, by_key in zip(names, notes, strict=True):
        by_key |= (
            {AVERAGE_LEVEL: [f"for unlisted levels of {name}"]} if model.axes[name].is_open else {}
        )
    return notes


def _tabulate_axes(model: FittedModel, names: Sequence[str], terms: list[Term]) -> TariffTable:
    notes = _list_notes(model, names)
    effects = model.compute_relativities(names, list(itertools.product(*notes)), terms)
    entries = np.reshape([effect.estimate for effect in effects], list(map(len, notes)))
    with np.errstate(over="ignore"):
        entries = np.exp(entries) if model.ratio_name else entries
    entries[~np.isfinite(entries)] = math.nan
    axes = tuple(model.axes[name] for name in names)
    return TariffTable(axes, notes, entries, bool(model.ratio_name))


def _tabulate_slopes(model: FittedModel, design: Design, term: Term) -> TariffTable:
    """Return the coefficients of a variable that is no product of curves, such as `a / b`."""
    if has_basis_column(model.design, term):
        message = (
            f"Cannot tabulate {term.name}: its curve is no function of columns that a table of"
            " limited size can hold. Export it as SQL without rounding, or store its argument"
            " as a column and fit again."
        )
        raise RefusalError("invalid_model", message, [term.name])
    assert term.variable_index is not None
    names = [model.design.factors[index].name for index in term.factor_indices]
    axes, notes = tuple(model.axes[name] for name in names), _list_notes(model, names)
    entries = np.zeros(list(map(len, notes)))
    levels = tuple(slice(len(axis.values)) for axis in axes)
    slopes = tabulate_term(model.design, term) @ model.coefficients
    entries[levels] = slopes.reshape([len(axis.values) for axis in axes])
    return TariffTable(axes, notes, entries, False, design.variables[term.variable_index])
