"""The options of commands that read a user's CSV file."""

from __future__ import annotations

import argparse
import re
from datetime import UTC, datetime

from fewround import TYPE_CHECKING
from fewround.cli.arguments import parse_count
from fewround.client.text import format_count

if TYPE_CHECKING:
    from fewround.tabular.csv_cells import CsvFormat

SAMPLE_TIME = datetime(2024, 11, 23, 13, 45, 56, tzinfo=UTC)


def add_csv_arguments(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("CSV input")
    group.add_argument("--encoding", default="utf-8", help="the text encoding (default: utf-8)")
    group.add_argument(
        "--delimiter",
        type=parse_delimiter,
        metavar="CHARACTER",
        help="the field delimiter (default: comma, semicolon, tab or |, as in the header)",
    )
    group.add_argument(
        "--decimal",
        choices=(".", ","),
        metavar="MARK",
        help="the decimal mark, . or , (default: as in the numeric columns)",
    )
    group.add_argument(
        "--date-format",
        type=parse_date_format,
        action="append",
        default=[],
        metavar="[COLUMN=]FORMAT",
        help="a date format such as %%d/%%m/%%Y, for COLUMN or any that has it (repeatable)",
    )
    group.add_argument(
        "--keep-last-row", action="store_true", help="read a last row that looks like totals"
    )
    group.add_argument(
        "--keep-label",
        action="append",
        default=[],
        metavar="LABEL",
        help="read rows with a label such as Total as observations (repeatable)",
    )
    group.add_argument(
        "--skip-lines", type=parse_count, default=0, metavar="N", help="the lines before the header"
    )
    group.add_argument(
        "--text",
        action="append",
        default=[],
        metavar="COLUMN",
        help="keep a column as text even if it looks numeric (repeatable)",
    )
    group.add_argument(
        "--number",
        action="append",
        default=[],
        metavar="COLUMN",
        help="read cells such as 4.1 and 4.10 as one number (repeatable)",
    )


def parse_delimiter(text: str) -> str:
    delimiter = "\t" if text in ("tab", r"\t") else text
    if len(delimiter) != 1 or not delimiter.isascii():
        raise argparse.ArgumentTypeError(f"expected one ASCII character or 'tab', got {text!r}")
    return delimiter


def parse_date_format(argument: str) -> tuple[str, str]:
    """Return the column's name, which may be empty, and the format."""
    name, _, text = argument.rpartition("=")
    try:
        time = datetime.strptime(sample := SAMPLE_TIME.strftime(text), text).replace(tzinfo=UTC)
        is_valid = time.year == SAMPLE_TIME.year and time.strftime(text) == sample
    except (ValueError, re.error):
        is_valid = False
    if not is_valid or ("%p" in text and "%I" not in text):
        message = (
            f"expected a strptime format with a year, such as %d/%m/%Y, got {text!r}. A week needs"
            " a weekday, and %p needs %I"
        )
        raise argparse.ArgumentTypeError(message)
    return name, text


def create_csv_format(arguments: argparse.Namespace) -> CsvFormat:
    from fewround.tabular.csv_cells import CsvFormat  # imports Arrow

    return CsvFormat(
        encoding=arguments.encoding,
        delimiter=arguments.delimiter,
        decimal_mark=arguments.decimal,
        date_formats=[text for name, text in arguments.date_format if not name],
        column_date_formats={name: text for name, text in arguments.date_format if name},
        keeps_last_row=arguments.keep_last_row,
        kept_labels=arguments.keep_label,
        skipped_line_count=arguments.skip_lines,
        text_columns=arguments.text,
        number_columns=arguments.number,
    )


def describe_blank_rows(row_count: int) -> list[str]:
    """Return the summary's line about the rows that were left out, if there are any."""
    return [f"Skipped {format_count(row_count, 'row')} of empty cells."] if row_count else []
