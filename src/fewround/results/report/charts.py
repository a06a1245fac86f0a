"""Geometry of the report's charts, in percent of the plot area, so that text keeps its size.

`templates/chart.html` draws a `LineChart` as inline SVG, and a `LevelChart` as a table column.
"""

import itertools
import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np

from fewround.results.curves import choose_step, is_skewed

BAR_HEIGHT = 30  # of the largest bar
HISTOGRAM_BAR_COUNT = 50
NARROWEST_PLOT_WIDTH = 200  # in pixels, as is the next
CHARACTER_WIDTH = 7


@dataclass(frozen=True)
class Series:
    """A value per position. None leaves a gap."""

    name: str
    values: Sequence[float | None]
    intervals: Sequence[tuple[float, float] | None] = ()

    def list_numbers(self) -> list[float]:
        ends = (end for interval in self.intervals if interval for end in interval)
        return [value for value in (*self.values, *ends) if value is not None]


@dataclass(frozen=True)
class Scale:
    title: str
    low: float  # with `high`, a logarithm if `is_logarithmic`
    high: float
    is_logarithmic: bool

    def get_position(self, value: float) -> float:
        transformed = _transform_value(value, self.is_logarithmic)
        return round(100 * (transformed - self.low) / (self.high - self.low), 2)

    def list_ticks(self, is_horizontal: bool = True) -> list[tuple[float, str]]:
        """Return positions and labels. Horizontal labels do not overlap in the narrowest plot."""
        for count in range(7, 0, -1):
            ticks = [(self.get_position(x), format_value(x)) for x in self._list_values(count)]
            if not is_horizontal or all(
                (right - left) / 100 * NARROWEST_PLOT_WIDTH
                >= CHARACTER_WIDTH * (len(first + second) / 2 + 0.5)
                for (left, first), (right, second) in itertools.pairwise(ticks)
            ):
                break
        return ticks

    def _list_values(self, count: int) -> list[float]:
        low, high = self.low, self.high
        if self.is_logarithmic and high - low >= 0.7:
            density = count / (high - low)
            mantissas = (1, 2, 5) if density >= 3 else (1, 3) if density >= 2 else (1,)
            exponents = range(math.floor(low), min(math.ceil(high), 308), math.ceil(1 / density))
            values = [mantissa * 10.0**exponent for exponent in exponents for mantissa in mantissas]
            return [value for value in values if low <= math.log10(value or 1e-320) <= high]
        if self.is_logarithmic:
            low, high = 10**low, 10**high
        step = choose_step((high - low) / count)
        return [index * step for index in range(math.ceil(low / step), math.floor(high / step) + 1)]


@dataclass(frozen=True)
class LineChart:
    x_scale: Scale
    y_scale: Scale
    positions: Sequence[float]
    series: Sequence[Series]
    baseline: float | None
    has_points: bool  # False draws curves with interval bands
    bar_name: str
    bars: Sequence[tuple[float, float, float]]  # left edge, width and height


@dataclass(frozen=True)
class LevelChart:
    """One row per row of its card's table."""

    scale: Scale
    series: Sequence[Series]
    baseline: float | None
    bar_widths: Sequence[float]  # behind the table's last column
    has_bars: bool = False  # from `baseline` to each value, instead of points


@dataclass(frozen=True)
class MapChart:
    """A grid of shades, from -1 for the lowest values to 1 for the highest."""

    x_scale: Scale
    y_scale: Scale
    cell_count: int  # along each axis
    cells: Sequence[tuple[int, int, float, str]]  # column, row from the bottom, shade and value
    legend: Sequence[tuple[float, str]]
    aspect_ratio: float


def create_scale(title: str, values: Iterable[float], is_logarithmic: bool = False) -> Scale:
    transformed = [_transform_value(value, is_logarithmic) for value in values]
    low, high = min(transformed, default=0.0), max(transformed, default=0.0)
    margin = 0.05 * (high - low) if high - low > 1e-12 * abs(high) else 0.1 * abs(high) or 0.1
    return Scale(title, low - margin, high + margin, is_logarithmic)


def create_value_scale(
    title: str, series: Iterable[Series], baseline: float | None, is_logarithmic: bool = False
) -> Scale:
    """Return a scale that includes every value and interval of `series`, and `baseline`."""
    values = [value for item in series for value in item.list_numbers()]
    return create_scale(title, values + ([] if baseline is None else [baseline]), is_logarithmic)


def create_level_chart(
    scale: Scale,
    series: Sequence[Series],
    baseline: float | None = None,
    sizes: Sequence[float] | None = None,
) -> LevelChart:
    largest = max(sizes or [0.0]) or 1.0
    return LevelChart(scale, series, baseline, [round(100 * x / largest, 1) for x in sizes or ()])


def create_line_chart(
    x_title: str,
    x_values: Sequence[float],
    y_scale: Scale,
    series: Sequence[Series],
    *,
    baseline: float | None = None,
    has_points: bool = True,
    bars: Series | None = None,
    is_histogram: bool = False,
) -> LineChart:
    """With `is_histogram`, each of `bars` covers the interval up to the next of `x_values`."""
    x_scale = create_scale(x_title, x_values, is_skewed(min(x_values), max(x_values)))
    positions = [x_scale.get_position(value) for value in x_values]
    rectangles = []
    if bars is not None:
        centers, sizes = np.array(positions), np.array(bars.values, float)
        if is_histogram:  # bars of equal width, so that heights are comparable
            ends = [*positions, min(2 * positions[-1] - positions[-2], 100)]  # of the last bin too
            edges = np.linspace(ends[0], ends[-1], HISTOGRAM_BAR_COUNT + 1)
            sizes = np.diff(np.interp(edges, ends, [0.0, *sizes.cumsum()]))
            centers = (edges[1:] + edges[:-1]) / 2
        width = round(float(np.clip(0.85 * np.diff(centers).min(initial=100), 0.3, 7)), 2)
        heights = (BAR_HEIGHT * sizes / (sizes.max() or 1.0)).round(2).tolist()
        lefts = (centers - width / 2).round(2).tolist()
        rectangles = [(left, width, y) for left, y in zip(lefts, heights, strict=True) if y > 0]
    bar_name = bars.name if bars else ""
    return LineChart(
        x_scale, y_scale, positions, series, baseline, has_points, bar_name, rectangles
    )


def format_number(value: float | None, digit_count: int = 4) -> str:
    """Return `value` with `digit_count` significant digits, and large values as whole numbers."""
    if value is None:
        return "–"
    if 1000 <= abs(value) < 1e15 and (abs(value) >= 10 ** (digit_count - 1) or value % 1 == 0):
        return f"{value:,.0f}"
    return f"{value:,.{digit_count}g}"


def format_value(value: object) -> str:
    """Return a level, or a number without rounding. A year has no thousands separator."""
    if not isinstance(value, float):
        return "other" if value is None else str(value)
    if math.isnan(value):
        return "(null)"
    return f"{value:,.13g}" if abs(value) >= 10_000 else f"{value:.12g}"


def _transform_value(value: float, is_logarithmic: bool) -> float:
    value = min(max(value, -1e300), 1e300)
    return math.log10(max(value, 1e-300)) if is_logarithmic else value
