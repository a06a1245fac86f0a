"""The report's view of a wide factor: the spread of its effects, and a table of all its levels."""

from collections.abc import Iterator, Sequence

import numpy as np

from fewround.results.effects import Axis, FittedModel
from fewround.results.report.charts import (
    Series,
    create_line_chart,
    create_value_scale,
    format_number,
    format_value,
)
from fewround.results.report.elements import Card, Section, Table

_PART_ROW_COUNT = 250
_PERCENTILES = (0, 1, 2.5, *range(5, 100, 5), 97.5, 99, 100)


def describe_spread(model: FittedModel, axis: Axis, series: Series, note: str, unit: str) -> Card:
    """Return the percentiles of the effects in `series`, by the exposure `unit` if it is known."""
    values = np.array([np.nan if value is None else value for value in series.values])
    quantiles = np.percentile(values, _PERCENTILES, method="inverted_cdf", weights=axis.exposures)
    title = f"Percentile of {unit.lower() if axis.exposures else 'levels'}"
    curve, baseline = [Series(series.name, quantiles.tolist())], float(bool(model.ratio_name))
    scale = create_value_scale(series.name, curve, baseline, bool(model.ratio_name))
    rows = [
        [f"{key:g}%", format_number(value)]
        for key, value in zip(_PERCENTILES, quantiles, strict=True)
    ]
    return Card(
        axis.name,
        Table([title, series.name], rows),
        create_line_chart(title, _PERCENTILES, scale, curve, baseline=baseline, has_points=False),
        note=f"{note}; all {len(axis.values):,} are under Levels",
    )


def describe_levels(entries: Sequence[tuple[Axis, Series]], unit: str) -> Iterator[Section]:
    """Yield the section with the effect of each level of each axis, unless there is none."""
    note = (
        "Levels are in the order of their labels. Open a range, or search for a label with the"
        " browser's Find, which also opens its range."
    )
    cards = [_tabulate_levels(axis, series, unit) for axis, series in entries]
    yield from [Section("levels", "Levels", note, cards)] if cards else []


def _tabulate_levels(axis: Axis, series: Series, unit: str) -> Card:
    header, columns = [axis.name, series.name], [series.values]
    if any(series.intervals):
        header += ["Lower", "Upper"]
        columns += [[ends and ends[side] for ends in series.intervals] for side in (0, 1)]
    if axis.exposures:
        header.append(unit)
        columns.append(axis.exposures)
    rows = list(
        zip(
            map(format_value, axis.values),
            *(map(format_number, item) for item in columns),
            strict=True,
        )
    )
    parts = [
        rows[start : start + _PART_ROW_COUNT] for start in range(0, len(rows), _PART_ROW_COUNT)
    ]
    ranges = [(f"{part[0][0]} to {part[-1][0]}", Table(header, part)) for part in parts]
    return Card(axis.name, note=f"{len(rows):,} levels", ranges=ranges, is_wide=True)
