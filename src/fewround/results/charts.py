"""Geometry of the report's charts. `templates/chart.html` draws it as inline SVG."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

NARROW_WIDTH, WIDE_WIDTH = 540, 1128
LEFT, RIGHT_MARGIN, TOP, BOTTOM = 52, 10, 12, 212
BAR_HEIGHT = 70  # of the largest bar
LABEL_ANGLE = math.radians(50)  # as in the template
MINIMUM_LABEL_SPACING = 15
MAXIMUM_LABEL_WIDTH = 125
MAXIMUM_NARROW_COLUMN_COUNT = 30


@dataclass(frozen=True)
class Series:
    """Values along the horizontal axis. None leaves a gap."""

    name: str
    values: Sequence[float | None]
    intervals: Sequence[tuple[float, float] | None] = ()


@dataclass(frozen=True)
class Marks:
    """A series in pixels."""

    name: str
    points: list[tuple[float, float]]
    intervals: list[tuple[float, float, float]]  # x, y of the lower end, y of the upper end


@dataclass
class Chart:
    title: str
    is_ordered: bool  # True joins the points with a line
    is_wide: bool
    width: int
    column_width: float
    height: int = BOTTOM + 26
    are_labels_rotated: bool = False
    x_ticks: list[tuple[float, str]] = field(default_factory=list)
    y_ticks: list[tuple[float, str]] = field(default_factory=list)
    baseline: float | None = None
    bar_name: str = ""
    bars: list[tuple[float, float]] = field(default_factory=list)  # x, height
    marks: list[Marks] = field(default_factory=list)
    tooltips: list[tuple[float, str]] = field(default_factory=list)


def create_chart(
    title: str,
    labels: Sequence[str],
    series: Sequence[Series],
    *,
    bars: Series | None = None,
    baseline: float | None = None,
    is_logarithmic: bool = False,
    is_ordered: bool = False,
) -> Chart:
    """Lay out one column per label. `baseline` is a value that the vertical axis includes."""
    is_wide = len(labels) > MAXIMUM_NARROW_COLUMN_COUNT
    width = WIDE_WIDTH if is_wide else NARROW_WIDTH
    column_width = (width - LEFT - RIGHT_MARGIN) / max(len(labels), 1)
    chart = Chart(title, is_ordered, is_wide, width, column_width)
    columns = [round(LEFT + (index + 0.5) * chart.column_width, 1) for index in range(len(labels))]
    values = [value for item in series for value in item.values if value is not None]
    values += [
        end for item in series for interval in item.intervals if interval for end in interval
    ]
    values += [] if baseline is None else [baseline]
    get_y, ticks = _create_axis(values, is_logarithmic)
    chart.y_ticks = [(get_y(tick), format_number(tick, 6)) for tick in ticks]
    chart.baseline = None if baseline is None else get_y(baseline)
    for item in series:
        points = zip(columns, item.values, strict=True)
        intervals = zip(columns, item.intervals, strict=False)
        chart.marks.append(
            Marks(
                item.name,
                [(x, get_y(value)) for x, value in points if value is not None],
                [(x, get_y(ends[0]), get_y(ends[1])) for x, ends in intervals if ends],
            )
        )
    if bars is not None:
        sizes = [value or 0.0 for value in bars.values]
        scale = BAR_HEIGHT / (max(sizes, default=0.0) or 1.0)
        chart.bar_name = bars.name
        chart.bars = [(x, round(size * scale, 1)) for x, size in zip(columns, sizes, strict=True)]
    described = [*series, *([bars] if bars else [])]
    for index, (x, label) in enumerate(zip(columns, labels, strict=True)):
        lines = [f"{item.name}: {format_number(item.values[index])}" for item in described]
        chart.tooltips.append((x, "\n".join([label, *lines])))
    _add_x_ticks(chart, columns, labels)
    return chart


def format_number(value: float | None, digit_count: int = 4) -> str:
    """Return `value` with `digit_count` significant digits, and large values as whole numbers."""
    if value is None:
        return "–"
    if 1000 <= abs(value) < 1e15 and (abs(value) >= 10 ** (digit_count - 1) or value % 1 == 0):
        return f"{value:,.0f}"
    return f"{value:,.{digit_count}g}"


def _add_x_ticks(chart: Chart, columns: Sequence[float], labels: Sequence[str]) -> None:
    chart.x_ticks = list(zip(columns, labels, strict=True))
    if all(_estimate_width(label) + 4 <= chart.column_width for label in labels):
        return
    stride = math.ceil(MINIMUM_LABEL_SPACING / chart.column_width)
    chart.are_labels_rotated = True
    chart.x_ticks = [
        (x, _shorten_label(label, min(MAXIMUM_LABEL_WIDTH, x / math.cos(LABEL_ANGLE) - 10)))
        for x, label in chart.x_ticks[::stride]
    ]
    width = max(_estimate_width(text) for _, text in chart.x_ticks)
    chart.height = BOTTOM + 22 + math.ceil(width * math.sin(LABEL_ANGLE))


def _estimate_width(text: str) -> float:
    """Return about the most pixels that `text` needs in a sans-serif font of 11 pixels."""
    return sum(
        11
        if character in "mwMW@%" or character > "\u1000"
        else 4
        if character in " .,-ijlft()[]"
        else 7.2
        for character in text
    )


def _shorten_label(label: str, width: float) -> str:
    text, length = label, min(len(label), int(width / 4))
    while _estimate_width(text) > width:
        length -= 1
        text = label[:length] + "…"
    return text


def _create_axis(
    values: Sequence[float], is_logarithmic: bool
) -> tuple[Callable[[float], float], list[float]]:
    """Return the map from a value to its pixel, and the values that get a grid line."""

    def transform(value: float) -> float:
        return math.log10(max(value, 1e-300)) if is_logarithmic else value

    low, high = transform(min(values, default=1.0)), transform(max(values, default=1.0))
    margin = 0.08 * (high - low) or 0.1 * abs(high) or 0.1
    low, high = low - margin, high + margin

    def get_y(value: float) -> float:
        return round(BOTTOM - (transform(value) - low) / (high - low) * (BOTTOM - TOP), 1)

    if not is_logarithmic:
        return get_y, _list_linear_ticks(low, high)
    if high - low < 0.8:
        return get_y, _list_linear_ticks(10**low, 10**high)
    mantissas = (1, 2, 5) if high - low < 3 else (1,)
    exponents = range(math.floor(low), min(math.ceil(high), 308), math.ceil((high - low) / 8))
    ticks = [mantissa * 10.0**exponent for exponent in exponents for mantissa in mantissas]
    return get_y, [tick for tick in ticks if low <= math.log10(tick or 1e-320) <= high]


def _list_linear_ticks(low: float, high: float) -> list[float]:
    smallest_step = (high - low) / 7
    unit = 10.0 ** math.floor(math.log10(smallest_step))
    step = next(unit * factor for factor in (1, 2, 5, 10) if unit * factor >= smallest_step)
    return [index * step for index in range(math.ceil(low / step), math.floor(high / step) + 1)]
