"""`fewround predict`: score a local file with a saved fit."""

from argparse import ArgumentParser, Namespace
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from fewround.cli.arguments import UsageError
from fewround.cli.csv_arguments import add_csv_arguments, create_csv_format
from fewround.cli.output import check_output_path, print_document, write_output
from fewround.cli.review_commands import add_fit_arguments, load_result
from fewround.client.fit import Fit
from fewround.report.csv_output import format_csv
from fewround.report.scoring import list_input_columns, list_text_columns, predict_table
from fewround.synthetic.table_files import read_table


def add_predict_arguments(parser: ArgumentParser) -> None:
    add_fit_arguments(parser)
    parser.add_argument("input", help="a Parquet or CSV file with the model's columns")
    parser.add_argument(
        "--output",
        metavar="FILE",
        required=True,
        help="the input with the predictions: CSV if the name ends in .csv, otherwise Parquet",
    )
    parser.add_argument(
        "--column", default="prediction", help="the new column's name (default: prediction)"
    )
    add_csv_arguments(parser)


def run_predict(arguments: Namespace) -> int:
    check_output_path(arguments.output)
    fit = Fit(load_result(arguments.fit, arguments)).document
    writes_csv = arguments.output.lower().endswith(".csv")
    table = read_input(fit, arguments, keeps_text=writes_csv)
    if arguments.column in table.column_names:
        raise UsageError(
            f"{arguments.input} already has a column {arguments.column!r}. Pass --column NAME."
        )
    scored = table.append_column(arguments.column, [predict_table(fit, table)])
    write_output(arguments.output, format_csv(scored) if writes_csv else format_parquet(scored))
    text = f"Wrote {len(scored):,} rows with the column {arguments.column!r} to {arguments.output}."
    print_document({"path": arguments.output, "row_count": len(scored)}, text, arguments.json)
    return 0


def read_input(fit: dict[str, Any], arguments: Namespace, keeps_text: bool) -> pa.Table:
    """In CSV, a column that was text in the fit stays text, even if it has only digits.

    With `keeps_text`, so does every column that the model does not read.
    """
    csv_format = replace(
        create_csv_format(arguments),
        text_columns={*arguments.text, *list_text_columns(fit)},
        typed_columns=list_input_columns(fit) if keeps_text else None,
    )
    return read_table(arguments.input, csv_format)


def format_parquet(table: pa.Table) -> bytes:
    stream = pa.BufferOutputStream()
    pq.write_table(table, stream, compression="zstd")
    return bytes(stream.getvalue())
