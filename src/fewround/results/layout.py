"""The parts of a page, as `templates/report.html` reads them. All text is escaped there."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from fewround.results.charts import LevelChart, LineChart

MAXIMUM_LABEL_WIDTH = 160  # in pixels; a longer label wraps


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
class Card:
    title: str
    table: Table | None = None  # on a screen, collapsed if there is a line chart
    line_chart: LineChart | None = None
    level_chart: LevelChart | None = None
    fields: dict[str, str] = field(default_factory=dict)
    note: str = ""
    is_wide: bool = False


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
