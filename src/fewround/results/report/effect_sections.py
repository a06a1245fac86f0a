"""The report's charts of relativities: one per factor, numeric column and interaction."""

import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import product, zip_longest
from typing import Any

import numpy as np

from fewround.model.design.design import Term
from fewround.protocol.results import FitResult, exponentiate
from fewround.results.effects import NULL, Axis, Effect, FittedModel, Point
from fewround.results.inference_text import get_interval_name
from fewround.results.rating_tables import RatingTable, list_rating_tables
from fewround.results.report.charts import (
    Series,
    create_level_chart,
    create_line_chart,
    create_value_scale,
    format_number,
    format_value,
)
from fewround.results.report.elements import Card, Section, Table
from fewround.results.report.level_section import describe_levels, describe_spread
from fewround.results.report.maps import describe_maps

MAXIMUM_SERIES_COUNT = 4  # per chart; the stylesheet has as many colours
MAXIMUM_CHART_COUNT = 4  # per interaction
MAXIMUM_UNSORTED_LEVEL_COUNT = 40  # more levels than this are readable only in order of size
MAXIMUM_POINT_COUNT = 30  # a numeric column with more values is a curve
_MAXIMUM_GAP = 20  # between levels on a number line, in median steps
# By link: how a row's entries combine, before its exposure and offset.
_RULES = {
    "log": "The base times a row's relativity in each chart is its predicted rate.",
    "logit": "The base times a row's odds ratio in each chart is its predicted odds.",
    "cloglog": "The base times a row's hazard ratio in each chart is its predicted hazard.",
}
_ADDITIVE_RULE = "The base plus a row's effect in each chart is its linear predictor."


def describe_relativities(fit: FitResult, model: FittedModel) -> list[Section]:
    """Return the section of the charts, and that of the levels of any wide factors."""
    exposure_name = get_exposure_name(fit)
    tables = model.list_tables(model.design.terms)
    axes = [axis for axis in model.axes.values() if (axis.name,) in tables]
    cards = [_describe_main_effect(model, axis, exposure_name) for axis in axes if not axis.is_wide]
    wide = [
        (axis, create_series(model, get_effect_name(model), _compute_main_effects(model, axis)))
        for axis in axes
        if axis.is_wide
    ]
    for axis, series in wide:
        conditions = _describe_conditions(model, axis)
        cards.append(describe_spread(model, axis, series, conditions, exposure_name))
    cards.sort(key=lambda card: card.line_chart is None)
    for names in tables:
        cards += _describe_interaction(model, [model.axes[x] for x in names]) if names[1:] else []
    unit_tables = list_rating_tables(fit)
    cards = [
        _describe_base(model, unit_tables),
        *describe_maps(model, get_effect_name(model)),
        *cards,
        *_describe_unit_tables(model, unit_tables),
    ]
    note = _RULES.get(str(fit.model.link), _ADDITIVE_RULE)
    if any(len(names) > 1 for names in tables):
        note += " An interaction's chart includes the charts of its inputs: count those only once."
    if fit.covariance is not None:
        note += f" Lines and bands are {get_interval_name(fit)}."
    if any(axis.exposures for axis in model.axes.values()):
        note += f" Grey bars show the {exposure_name.lower()} that the model was fitted to."
    name = get_effect_name(model)
    section = Section("relativities", name.replace("ity", "itie") + "s", note, cards)
    return [section, *describe_levels(wide, exposure_name)]


def get_effect_name(model: FittedModel) -> str:
    return model.ratio_name or "Effect"


def get_exposure_name(fit: FitResult) -> str:
    model = fit.model
    return "Exposure" if model.exposure else "Weight" if model.weights else "Rows"


def is_ordered(labels: Sequence[Any]) -> bool:
    """Numbers and the bands of `cut` lie on a scale; other labels do not."""
    return all(type(x) in (int, float) or str(x).startswith(("(", "[")) for x in labels)


def is_numeric(labels: Sequence[Any]) -> bool:
    """Return whether `labels` are ascending numbers without a wide gap, as 202612, 202701 has."""
    if len(labels) <= 2 or not all(type(x) in (int, float) and math.isfinite(x) for x in labels):
        return False
    steps = np.sort(np.diff(np.array(labels, float)))
    return bool(steps[0] > 0 and steps[-1] <= _MAXIMUM_GAP * steps[(len(steps) - 1) // 2])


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
    digit_count: int = 4,
) -> Card:
    """Chart and tabulate `series`, which have a value for each of `axis.list_table_values()`."""
    baseline = float(bool(model.ratio_name))
    scale = create_value_scale(get_effect_name(model), series, baseline, bool(model.ratio_name))
    header = [axis.name, *(item.name for item in series)]
    columns = [item.values for item in series]
    if len(series) == 1 and any(series[0].intervals):
        header += ["Lower", "Upper"]
        columns += [[x[index] if x else None for x in series[0].intervals] for index in (0, 1)]
    exposures = axis.exposures if exposure_name else None
    if exposures:
        header.append(exposure_name + ("" if axis.is_discrete else " up to the next value"))
        columns.append([*exposures, *[None] * axis.accepts_null])
    rows = [
        [format_value(value), *(format_number(x, digit_count) for x in numbers)]
        for value, *numbers in zip(axis.list_table_values(), *columns, strict=True)
    ]
    if axis.accepts_null:  # it has no position on the number line
        figures = ", ".join(f"{x.name} {format_number(x.values[-1])}" for x in series)
        note += f"; for null values: {figures}"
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
    return f"relative to {_format_point(base)}" + (f", at {_format_point(held)}" if held else "")


def _format_point(point: Mapping[str, Any]) -> str:
    return ", ".join(
        f"the average level of {name}" if value is None else f"{name} = {format_value(value)}"
        for name, value in point.items()
    )


def _describe_conditions(model: FittedModel, axis: Axis) -> str:
    note = describe_conditions({axis.name: axis.base}, model.list_held_values([axis.name]))
    if axis.is_open:
        note += "; an unseen level is scored at the average"
    if omitted := model.list_omitted_inputs(axis):
        note += f"; without {', '.join(omitted)}, shown separately"
    return note


def _compute_main_effects(model: FittedModel, axis: Axis) -> list[Effect]:
    keys = [(value,) for value in axis.list_table_values()]
    return model.compute_relativities([axis.name], keys, model.design.terms)


def _describe_main_effect(model: FittedModel, axis: Axis, exposure_name: str) -> Card:
    name, note = get_effect_name(model), _describe_conditions(model, axis)
    effects = _compute_main_effects(model, axis)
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
    names = [axis.name for axis in others]
    cells = [dict(zip(names, x, strict=True)) for x in product(*map(_list_series_values, others))]
    conditions = describe_conditions(base, model.list_held_values(list(base)))
    note = f"a series per {' and '.join(names)}; {conditions}"
    if len(cells) > (limit := MAXIMUM_CHART_COUNT * MAXIMUM_SERIES_COUNT):
        cells, criterion = _rank_cells(model, main, cells, base)
        note += f"; {limit} of {len(cells):,} series, {criterion}; fewround tables has all"
    starts = range(0, min(len(cells), limit), MAXIMUM_SERIES_COUNT)
    for number, start in enumerate(starts, 1):
        series = []
        for cell in cells[start : start + MAXIMUM_SERIES_COUNT]:
            points = [cell | {main.name: value} for value in main.list_table_values()]
            name = ", ".join(map(format_value, cell.values()))
            series.append(create_series(model, name, model.compute_effects(points, base)))
        title = " × ".join(base) + (f" ({number} of {len(starts)})" if len(starts) > 1 else "")
        yield replace(create_effect_card(model, main, series, note), title=title)


def _rank_cells(
    model: FittedModel, main: Axis, cells: list[dict[str, Any]], base: Point
) -> tuple[list[dict[str, Any]], str]:
    """Return `cells` with the best supported first, and the criterion of that order."""
    factors = [model.axes[name] for name in cells[0] if not model.axes[name].is_numeric]
    if factors and all(axis.exposures for axis in factors):
        sizes = {x.name: dict(zip(x.values, x.exposures or (), strict=True)) for x in factors}
        keys = [-math.prod(sizes[name][cell[name]] for name in sizes) for cell in cells]
        criterion = "by exposure"
    else:
        effects = model.compute_effects([x | {main.name: main.values[-1]} for x in cells], base)
        keys = [effect.standard_error or 0.0 for effect in effects]
        criterion = "by precision" if any(keys) else "in order"
    return [cells[index] for index in np.argsort(keys, kind="stable")], criterion


def _list_series_values(axis: Axis) -> Sequence[Any]:
    """Return a factor's levels, or a low, the base and a high value of a numeric column."""
    if not axis.is_numeric or len(axis.values) <= MAXIMUM_SERIES_COUNT:
        return axis.list_table_values()
    if axis.exposures:
        cumulative = np.cumsum(axis.exposures)
        indices = np.searchsorted(cumulative, [0.1 * cumulative[-1], 0.9 * cumulative[-1]])
    else:  # halfway to the nearer end, since the farther one may be an outlier
        middle, last = axis.values.index(axis.base), len(axis.values) - 1
        step = max(min(middle, last - middle) // 2, 1)
        indices = np.clip([middle - step, middle + step], 0, last)
    values = {axis.base, *(axis.values[index] for index in indices)}
    if len(values) == 1:  # most rows have the base value
        values |= {axis.values[0], axis.values[-1]}
    return [*sorted(values), *[NULL] * axis.accepts_null]


def _count_digits(effects: Iterable[Effect]) -> int:
    """Return the digits that a ratio per unit needs, since rows raise it to a large power."""
    smallest = min((abs(x.estimate) for x in effects if 0 < abs(x.estimate) < 1), default=1.0)
    return min(5 + int(-math.log10(smallest)), 16)


def _describe_base(model: FittedModel, unit_tables: Sequence[RatingTable]) -> Card:
    """Return the base, and per unit the terms that have neither a curve nor a factor."""
    effects = {"Base": model.compute_relativities((), [()], model.design.terms)[0]}
    for table, term in zip_longest(unit_tables, model.design.terms):
        if not table.factor_names and (term is None or model.get_fixed_variable(term)):
            effects[_describe_unit(model, table, term)] = table.cells[0].effect
    series = create_series(model, "", list(effects.values()))
    rows = [
        [
            name,
            *(
                format_number(x, 5 if name == "Base" else _count_digits([effects[name]]))
                for x in (value, *(ends or (None, None)))
            ),
        ]
        for name, value, ends in zip(effects, series.values, series.intervals, strict=True)
    ]
    point = {name: axis.base for name, axis in model.axes.items()} | model.base_values
    fields = {x: "the average level" if y is None else format_value(y) for x, y in point.items()}
    table = Table(["Term", get_effect_name(model), "Lower", "Upper"], rows)
    return Card("Base and numeric terms" if rows[1:] else "Base", table, fields=fields)


def _describe_unit(model: FittedModel, table: RatingTable, term: Term | None) -> str:
    text = f"per unit of {table.variable_name}"
    if variable := term and model.get_fixed_variable(term):
        text += f", from {variable.name} = {format_value(model.base_values[variable.name])}"
    return text


def _describe_unit_tables(model: FittedModel, unit_tables: Sequence[RatingTable]) -> Iterator[Card]:
    """Yield the tables of the offset, and those of a factor times a variable without a curve."""
    for table, term in zip_longest(unit_tables, model.design.terms):
        if table.factor_names and term is None:
            yield _describe_unit_table(model, table, "fixed")
        elif table.factor_names and model.get_fixed_variable(term):
            yield _describe_unit_table(model, table, _describe_unit(model, table, term))


def _describe_unit_table(model: FittedModel, table: RatingTable, note: str) -> Card:
    labels = [" × ".join(map(format_value, cell.levels)) for cell in table.cells]
    series = create_series(model, get_effect_name(model), [cell.effect for cell in table.cells])
    digit_count = _count_digits(cell.effect for cell in table.cells) if table.variable_name else 4
    axis = Axis(table.name, labels, 0, None, False)
    return create_effect_card(model, axis, [series], note, digit_count=digit_count)
