"""Plain-text tables, in which labels from the data cannot control a terminal."""

import time
from collections.abc import Iterable, Sequence

from fewround import TYPE_CHECKING

if TYPE_CHECKING:  # it imports msgspec, which would delay every submission
    from fewround.results.summary_tables import Columns


def escape_text(text: str) -> str:
    """Replace each control character by its escape sequence, so that a terminal ignores it."""
    if text.isprintable():
        return text
    return "".join(
        character if character.isprintable() else repr(character)[1:-1] for character in text
    )


def format_table(
    header: Sequence[str], rows: Iterable[Sequence[str]], text_column_count: int = 1
) -> str:
    """Align the first `text_column_count` columns to the left, and the others to the right."""
    lines = [header, *([escape_text(cell) for cell in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    return "\n".join(
        "  ".join(
            cell.ljust(width) if index < text_column_count else cell.rjust(width)
            for index, (cell, width) in enumerate(zip(line, widths, strict=True))
        ).rstrip()
        for line in lines
    )


def format_columns(columns: "Columns") -> str:
    """Return a table of the printed `columns`, or an empty string if they have no rows."""
    from fewround.results.summary_tables import shorten_columns

    printed = [column for column in shorten_columns(columns).values() if column.is_printed]
    cells = [
        [x if isinstance(x, str) else format_value(x, column.style) for x in column.values]
        for column in printed
    ]
    header, text_count = [escape_text(x.title) for x in printed], sum(not x.style for x in printed)
    if not any(cells):
        return ""
    hidden_count = len(next(iter(columns.values())).values) - len(cells[0])
    footer = f"\n{hidden_count:,} more rows, which --json lists" if hidden_count else ""
    return format_table(header, zip(*cells, strict=True), text_count) + footer


def format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def format_time(unix_seconds: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(unix_seconds))


def format_submitter(submitter: str | None) -> str:
    """Return a suffix for the id of a job or a snapshot. An unnamed token has none."""
    return f" (submitted by {escape_text(submitter)})" if submitter else ""


def format_value(value: float | None, style: str) -> str:
    return "" if value is None else format(value, style)
