"""The parts of a page, as `templates/report.html` reads them. All text is escaped there."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from fewround.results.report.charts import LevelChart, LineChart, MapChart, format_number
from fewround.results.summary_tables import Column, Columns

MAXIMUM_LABEL_WIDTH = 160  # in pixels; a longer label wraps
# The following widths, in pixels, repeat those of `templates/report.css`.
LEVEL_CHART_WIDTH = 212
_HALF_CARD_WIDTHS = {"wide": 539, "medium": 426}  # of its content on the widest and narrowest page
_SCROLLBAR_WIDTH = 17
_LONG_ROW_COUNT = 25


@dataclass(frozen=True)
class Table:
    header: Sequence[str]
    rows: Sequence[Sequence[str]]
    text_column_count: int = 1  # the other columns are numbers

    def get_label_length(self) -> int:
        return max((len(row[0]) for row in self.rows), default=0)

    def list_number_widths(self) -> list[int]:
        """Return about the pixels that each numeric column needs, with its padding."""
        return [max(58, width) for width in self._list_widths()[self.text_column_count :]]

    def compute_width(self) -> int:
        """Return about the pixels below which the columns are illegible side by side."""
        widths = self._list_widths()[: self.text_column_count]
        text_width = sum(min(max(70, width), MAXIMUM_LABEL_WIDTH) for width in widths)
        return text_width + sum(self.list_number_widths())

    def _list_widths(self) -> list[int]:
        words = [max(title.split(), key=len, default="")[:9] for title in self.header]
        columns = zip(words, *self.rows, strict=True)
        return [round(7.3 * max(map(len, cells))) + 12 for cells in columns]


@dataclass(frozen=True)
class MatrixCell:
    text: str
    detail: str  # a second line
    title: str
    shade: float  # from -1 to 1, as in a `MapChart`; 0 is none


@dataclass(frozen=True)
class Matrix:
    corner: str
    column_labels: Sequence[str]
    rows: Sequence[tuple[str, Sequence[MatrixCell | None]]]  # each with its label


@dataclass(frozen=True)
class Card:
    title: str
    table: Table | None = None  # on a screen, collapsed if there is a line chart
    line_chart: LineChart | None = None
    level_chart: LevelChart | None = None
    fields: dict[str, str] = field(default_factory=dict)
    note: str = ""
    is_wide: bool = False
    map_chart: MapChart | None = None
    matrix: Matrix | None = None
    ranges: Sequence[tuple[str, Table]] = ()  # the collapsed parts of a long table, with titles

    @property
    def is_long(self) -> bool:
        content = self.table or self.matrix
        return content is not None and len(content.rows) > _LONG_ROW_COUNT

    def choose_width(self) -> str:
        """Return the CSS class that keeps the table's columns side by side on a desktop, if any.

        A "wide" card always has a row to itself, and a "medium" one unless the page is widest.
        """
        if self.is_wide or (self.level_chart and self.table and self.table.get_label_length() > 16):
            return "wide"
        width = self.table.compute_width() if self.table else 0
        width += LEVEL_CHART_WIDTH * bool(self.level_chart) + _SCROLLBAR_WIDTH * self.is_long
        return next((name for name, limit in _HALF_CARD_WIDTHS.items() if width >= limit), "")


@dataclass(frozen=True)
class Section:
    anchor: str
    title: str
    note: str
    cards: Sequence[Card]
    figures: dict[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class Verdict:
    """The first statement of a page."""

    title: str
    statements: Sequence[str]
    is_failure: bool = False


@dataclass(frozen=True)
class Page:
    title: str
    subtitle: str
    verdict: Verdict
    formulas: Sequence[str]
    figures: dict[str, str]
    sections: Sequence[Section]


def create_table(columns: Columns) -> Table:
    cells = [[_format_cell(key, x, value) for value in x.values] for key, x in columns.items()]
    text_count = sum(not column.style for column in columns.values())
    return Table([x.title for x in columns.values()], list(zip(*cells, strict=True)), text_count)


def quote_label(label: str) -> str:
    """Quote a label that would be invisible, or look like the same label without its padding."""
    return label if label and label == label.strip() else f'"{label}"'


def format_p_value(value: float | None) -> str:
    return "–" if value is None else "< 0.0001" if value < 1e-4 else f"{value:.4f}"


def _format_cell(key: str, column: Column, value: str | float | None) -> str:
    if isinstance(value, str):
        return value
    if column.has_fixed_style and value is not None:
        return format(value, column.style)
    return format_p_value(value) if key == "p_value" else format_number(value)
