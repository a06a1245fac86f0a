"""The options of commands that read a user's CSV file."""

import argparse

from fewround.cli.arguments import parse_count
from fewround.tabular.table_files import CsvFormat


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
        "--skip-lines", type=parse_count, default=0, metavar="N", help="the lines before the header"
    )
    group.add_argument(
        "--text",
        action="append",
        default=[],
        metavar="COLUMN",
        help="keep a column as text even if it looks numeric (repeatable)",
    )


def parse_delimiter(text: str) -> str:
    delimiter = "\t" if text in ("tab", r"\t") else text
    if len(delimiter) != 1 or not delimiter.isascii():
        raise argparse.ArgumentTypeError(f"expected one ASCII character or 'tab', got {text!r}")
    return delimiter


def create_csv_format(arguments: argparse.Namespace) -> CsvFormat:
    return CsvFormat(
        encoding=arguments.encoding,
        delimiter=arguments.delimiter,
        decimal_mark=arguments.decimal,
        skipped_line_count=arguments.skip_lines,
        text_columns=arguments.text,
    )
