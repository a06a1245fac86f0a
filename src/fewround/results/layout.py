"""The parts of the report, as `templates/report.html` reads them. All text is escaped there."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from fewround.results.charts import Chart


@dataclass(frozen=True)
class Table:
    header: Sequence[str]
    rows: Sequence[Sequence[str]]
    text_column_count: int = 1  # the other columns are numbers


@dataclass(frozen=True)
class Card:
    title: str
    table: Table | None = None  # collapsed if there is a chart
    chart: Chart | None = None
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
