"""The report's map of a surface `s(x, z)`, such as that of a longitude and a latitude."""

from collections.abc import Iterator

import numpy as np

from fewround.expressions.nodes import list_columns
from fewround.protocol.results import exponentiate
from fewround.results.effects import Axis, FittedModel
from fewround.results.report.charts import MapChart, Scale, format_number
from fewround.results.report.elements import Card

_CELL_COUNT = 48  # along each axis
_COLOUR_COUNT = 5  # on each side of the median
_UNCERTAIN_ERROR = 3.0  # in median standard errors; a cell with a larger one is left blank


def describe_maps(model: FittedModel, effect_name: str) -> Iterator[Card]:
    """Yield a map for each surface with one strength whose two numbers are columns."""
    terms = model.design.terms
    for name in dict.fromkeys(
        term.name for term in terms if term.smoothing and len(term.smoothing.roughness) == 1
    ):
        margins = (item for key, item in model.design.splines.items() if key.startswith(f"{name}["))
        axes = [model.axes.get(key) for key in list_columns(*(item.argument for item in margins))]
        if len(axes) == 2 and axes[0] and axes[1] and axes[0].is_numeric and axes[1].is_numeric:
            yield _describe_map(model, name, axes[0], axes[1], effect_name)


def _describe_map(model: FittedModel, name: str, east: Axis, north: Axis, effect_name: str) -> Card:
    scales = [Scale(axis.name, axis.values[0], axis.values[-1], False) for axis in (east, north)]
    centers = (np.arange(_CELL_COUNT) + 0.5) / _CELL_COUNT
    xs, ys = (scale.low + centers * (scale.high - scale.low) for scale in scales)
    points = [{east.name: first, north.name: second} for second in ys for first in xs]
    effects = model.compute_effects(points, {east.name: east.base, north.name: north.base})
    estimates = np.array([effect.estimate for effect in effects])
    errors = np.array([effect.standard_error or 0.0 for effect in effects])
    is_drawn = np.isfinite(estimates) & (errors <= _UNCERTAIN_ERROR * np.median(errors))
    center = float(np.median(estimates[is_drawn]))
    width = float(np.quantile(np.abs(estimates[is_drawn] - center), 0.98)) / _COLOUR_COUNT or 1.0

    def format_effect(value: float) -> str:
        return format_number(exponentiate(value) if model.ratio_name else value, 3)

    cells = []
    for index in np.flatnonzero(is_drawn).tolist():
        row, column = divmod(index, _CELL_COUNT)
        shade = min(max(round((estimates[index] - center) / width), -_COLOUR_COUNT), _COLOUR_COUNT)
        cells.append((column, row, shade / _COLOUR_COUNT, format_effect(estimates[index])))
    shades = (-_COLOUR_COUNT, -2, 0, 2, _COLOUR_COUNT)
    legend = [(shade / _COLOUR_COUNT, format_effect(center + shade * width)) for shade in shades]
    ratio = (scales[0].high - scales[0].low) / (scales[1].high - scales[1].low)
    chart = MapChart(scales[0], scales[1], _CELL_COUNT, cells, legend, min(max(ratio, 0.75), 2))
    note = (
        f"{effect_name.lower()} against {east.name} = {format_number(east.base)}, {north.name} ="
        f" {format_number(north.base)}; blank where few rows determine it"
    )
    return Card(f"Map of {name}", map_chart=chart, note=note)
