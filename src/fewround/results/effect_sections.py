"""The report's charts of relativities: one per factor, numeric column and interaction."""

import itertools
import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from fewround.expressions.nodes import list_columns
from fewround.protocol.results import FitResult
from fewround.results.charts import (
    Scale,
    Series,
    create_level_chart,
    create_line_chart,
    create_value_scale,
    format_number,
    format_value,
)
from fewround.results.effects import Axis, Effect, FittedModel
from fewround.results.layout import Card, Section, Table
from fewround.results.rating_tables import RatingTable, exponentiate, list_rating_tables

MAXIMUM_SERIES_COUNT = 4  # per chart; the stylesheet has as many colours
MAXIMUM_UNSORTED_LEVEL_COUNT = 40  # more levels than this are readable only in order of size
MAXIMUM_POINT_COUNT = 30  # a numeric column with more values is a curve


def describe_relativities(fit: FitResult, model: FittedModel) -> Section:
    exposure_name = get_exposure_name(fit)
    cards = [_describe_main_effect(model, axis, exposure_name) for axis in model.axes.values()]
    cards.sort(key=lambda card: card.line_chart is None)
    names_by_term = [model.list_axis_names(term) for term in model.design.terms]
    for names in {frozenset(names): names for names in names_by_term if len(names) > 1}.values():
        cards += _describe_interaction(model, [model.axes[name] for name in names])
    cards += _describe_unit_tables(fit, model)
    note = (
        "Each level against its factor's reference, and each value of a numeric column against a"
        " typical one, over the fitted range."
    )
    if fit.covariance is not None:
        note += " Lines and bands are 95% confidence intervals."
    if any(axis.exposures for axis in model.axes.values()):
        note += f" Grey bars show the {exposure_name.lower()} that the model was fitted to."
    name = get_effect_name(model)
    return Section("relativities", name.replace("ity", "itie") + "s", note, cards)


def get_effect_name(model: FittedModel) -> str:
    return model.ratio_name or "Effect"


def get_exposure_name(fit: FitResult) -> str:
    model = fit.model
    return "Exposure" if model.exposure else "Weight" if model.weights else "Rows"


def is_ordered(labels: Sequence[Any]) -> bool:
    """Numbers and the bands of `cut` lie on a scale; other labels do not."""
    return all(type(x) in (int, float) or str(x).startswith(("(", "[")) for x in labels)


def is_numeric(labels: Sequence[Any]) -> bool:
    """Return whether `labels` are ascending numbers, which a line chart can join."""
    are_numbers = all(type(x) in (int, float) and math.isfinite(x) for x in labels)
    return len(labels) > 2 and are_numbers and list(labels) == sorted(labels)


def create_series(model: FittedModel, name: str, effects: Sequence[Effect | None]) -> Series:
    """Return `effects` as ratios if the link has them."""

    def convert(value: float) -> float:
        return min(exponentiate(value), 1e300) if model.ratio_name else value

    defined = [effect if effect and math.isfinite(effect.estimate) else None for effect in effects]
    intervals = [effect.get_interval() if effect else None for effect in defined]
    return Series(
        name,
        [convert(effect.estimate) if effect else None for effect in defined],
        [(convert(ends[0]), convert(ends[1])) if ends else None for ends in intervals],
    )


def create_effect_card(
    model: FittedModel,
    axis: Axis,
    series: Sequence[Series],
    note: str,
    exposure_name: str = "",
    scale: Scale | None = None,
) -> Card:
    """Chart and tabulate `series`, which have a value for each of `axis.values`."""
    scale, baseline = scale or _create_effect_scale(model, series), float(bool(model.ratio_name))
    header = [axis.name, *(item.name for item in series)]
    columns = [item.values for item in series]
    if len(series) == 1 and any(series[0].intervals):
        header += ["Lower", "Upper"]
        columns += [[x[index] if x else None for x in series[0].intervals] for index in (0, 1)]
    exposures = axis.exposures if exposure_name else None
    if exposures:
        header.append(exposure_name + ("" if axis.is_discrete else " up to the next value"))
        columns.append(exposures)
    rows = [
        [format_value(value), *map(format_number, numbers)]
        for value, *numbers in zip(axis.values, *columns, strict=True)
    ]
    card = Card(axis.name, Table(header, rows), note=note)
    if not axis.is_numeric and not is_numeric(axis.values):
        return replace(card, level_chart=create_level_chart(scale, series, baseline, exposures))
    is_short = axis.is_discrete and len(axis.values) <= MAXIMUM_POINT_COUNT
    chart = create_line_chart(
        axis.name,
        axis.values,
        scale,
        series,
        baseline=baseline,
        has_points=is_short or not axis.is_numeric,
        bars=Series(exposure_name, exposures) if exposures else None,
        is_histogram=not axis.is_discrete,
    )
    return replace(card, line_chart=chart)


def describe_conditions(base: Mapping[str, Any], held: Mapping[str, Any]) -> str:
    def format_point(point: Mapping[str, Any]) -> str:
        return ", ".join(f"{name} = {format_value(value)}" for name, value in point.items())

    return f"relative to {format_point(base)}" + (f", at {format_point(held)}" if held else "")


def _create_effect_scale(model: FittedModel, series: Sequence[Series]) -> Scale:
    has_ratios = bool(model.ratio_name)
    return create_value_scale(get_effect_name(model), series, float(has_ratios), has_ratios)


def _describe_main_effect(model: FittedModel, axis: Axis, exposure_name: str) -> Card:
    base, name = {axis.name: axis.base}, get_effect_name(model)
    note = describe_conditions(base, model.list_held_values([axis.name]))
    factors = [x.name for x in model.design.factors if axis.name in list_columns(x.expression)]
    if axis.is_numeric and factors:
        note += f"; without {', '.join(factors)}, charted separately"
    effects = model.compute_effects([{axis.name: value} for value in axis.values], base)
    if len(effects) > MAXIMUM_UNSORTED_LEVEL_COUNT and not is_ordered(axis.values):
        order = np.argsort([-effect.estimate for effect in effects], kind="stable")
        effects = [effects[index] for index in order]
        exposures = axis.exposures and [axis.exposures[index] for index in order]
        axis = replace(axis, values=[axis.values[index] for index in order], exposures=exposures)
        note += f"; {len(effects):,} levels, sorted by {name.lower()}"
    series = [create_series(model, name, effects)]
    return create_effect_card(model, axis, series, note, exposure_name)


def _describe_interaction(model: FittedModel, axes: Sequence[Axis]) -> Iterator[Card]:
    """Yield the joint effect along the longest axis, with a series per cell of the others."""
    main, *others = sorted(axes, key=lambda axis: (not axis.is_numeric, -len(axis.values)))
    base = {axis.name: axis.base for axis in (main, *others)}
    series = []
    for cell in itertools.product(*map(_list_series_values, others)):
        point = {axis.name: value for axis, value in zip(others, cell, strict=True)}
        effects = model.compute_effects([point | {main.name: x} for x in main.values], base)
        series.append(create_series(model, ", ".join(map(format_value, cell)), effects))
    scale = _create_effect_scale(model, series)
    conditions = describe_conditions(base, model.list_held_values(list(base)))
    note = f"a series per {' and '.join(axis.name for axis in others)}; {conditions}"
    starts = range(0, len(series), MAXIMUM_SERIES_COUNT)
    for number, start in enumerate(starts, 1):
        part = series[start : start + MAXIMUM_SERIES_COUNT]
        title = " × ".join(base) + (f" ({number} of {len(starts)})" if len(starts) > 1 else "")
        yield replace(create_effect_card(model, main, part, note, scale=scale), title=title)


def _list_series_values(axis: Axis) -> Sequence[Any]:
    """Return a factor's levels, or a low, the typical and a high value of a numeric column."""
    if not axis.is_numeric:
        return axis.values
    if axis.exposures:
        cumulative = np.cumsum(axis.exposures)
        indices = np.searchsorted(cumulative, [0.1 * cumulative[-1], 0.9 * cumulative[-1]])
    else:  # halfway to the nearer end, since the farther one may be an outlier
        middle, last = axis.values.index(axis.typical), len(axis.values) - 1
        step = max(min(middle, last - middle) // 2, 1)
        indices = np.clip([middle - step, middle + step], 0, last)
    return sorted({axis.typical, *(axis.values[index] for index in indices)})


def _describe_unit_tables(fit: FitResult, model: FittedModel) -> Iterator[Card]:
    """Yield the intercept and the numeric terms per unit, and the tables of the offset."""
    tables, terms = list_rating_tables(fit), model.design.terms
    rows = []
    for table, term in itertools.zip_longest(tables, terms):
        if term is None and table.factor_names:
            yield _describe_unit_table(model, table, "fixed")
        elif table.factor_names and model.get_fixed_variable(term):
            yield _describe_unit_table(model, table, f"per unit of {table.variable_name}")
        elif not table.factor_names and (not table.is_polynomial or model.get_fixed_variable(term)):
            item = create_series(model, "", [table.cells[0].effect])
            numbers = [item.values[0], *(item.intervals[0] or (None, None))]
            rows.append(
                [table.variable_name or table.name, *(format_number(x, 5) for x in numbers)]
            )
    if rows:
        header = ["Term", get_effect_name(model), "Lower", "Upper"]
        note = "per unit of the term, with references and zero for all other inputs"
        yield Card("Base and numeric terms", Table(header, rows), note=note)


def _describe_unit_table(model: FittedModel, table: RatingTable, note: str) -> Card:
    labels = [" × ".join(map(format_value, cell.levels)) for cell in table.cells]
    series = create_series(model, get_effect_name(model), [cell.effect for cell in table.cells])
    return create_effect_card(model, Axis(table.name, labels, 0, 0, None, False), [series], note)
