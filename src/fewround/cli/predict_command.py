"""`fewround predict`: score a local file with a saved fit."""

import itertools
from argparse import ArgumentParser, Namespace
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from fewround.cli.arguments import UsageError
from fewround.cli.csv_arguments import add_csv_arguments, create_csv_format
from fewround.cli.output import check_output_path, print_document
from fewround.cli.result_arguments import add_result_arguments, load_verified_fit
from fewround.errors import RefusalError
from fewround.files import stream_atomically
from fewround.results.csv_output import format_csv
from fewround.results.scoring import Scorer
from fewround.storage.file_partitions import read_file_partitions
from fewround.tabular.parquet_tables import iterate_parquet_tables
from fewround.tabular.table_files import check_names, read_table

BATCH_ROW_COUNT = 2**18


def add_predict_arguments(parser: ArgumentParser) -> None:
    add_result_arguments(parser)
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
    scorer = Scorer(load_verified_fit(arguments.fit, arguments))
    path = Path(arguments.input)
    if not path.is_file():
        raise UsageError(f"{path} is not a file. Pass one Parquet or CSV file.")
    writes_csv = arguments.output.lower().endswith(".csv")
    row_counts: list[int] = []

    def score_tables() -> Iterator[pa.Table]:
        is_parquet = has_parquet_footer(path)
        partitions = read_file_partitions(path) if is_parquet else ()
        for table in read_parquet(path) if is_parquet else read_csv(scorer, arguments, writes_csv):
            if arguments.column in table.column_names:
                message = f"{path} already has a column {arguments.column!r}. Pass --column NAME."
                raise UsageError(message)
            try:
                predictions = scorer.predict_table(table, partitions)
            except RefusalError as error:
                first = sum(row_counts) + 1
                error.add_note(f"In rows {first:,} to {first + len(table) - 1:,} of {path}.")
                raise
            row_counts.append(len(table))
            yield table.append_column(arguments.column, [predictions])

    write_tables = write_csv if writes_csv else write_parquet
    try:
        stream_atomically(arguments.output, lambda file: write_tables(file, score_tables()))
    except ValueError as error:  # of the input's path, column names or encoding
        raise RefusalError("invalid_value", f"Cannot read {path}: {error}", [str(path)]) from error
    print_summary(arguments, sum(row_counts), scorer)
    return 0


def print_summary(arguments: Namespace, row_count: int, scorer: Scorer) -> None:
    fallback_row_counts, extrapolation = dict(scorer.fallback_row_counts), scorer.extrapolation
    path = arguments.output
    lines = [f"Wrote {row_count:,} rows with the column {arguments.column!r} to {path}."]
    lines += scorer.list_notices()
    document = {
        "path": path,
        "row_count": row_count,
        "fallback_row_counts": fallback_row_counts,
        "extrapolated_row_count": extrapolation.row_count,
        "extrapolated_row_counts": dict(extrapolation.row_counts),
    }
    print_document(document, "\n".join(lines), arguments.json)


def has_parquet_footer(path: Path) -> bool:
    with path.open("rb") as file:
        first_bytes = file.read(4)
        file.seek(max(path.stat().st_size - 4, 0))
        return first_bytes == file.read() == b"PAR1"


def read_parquet(path: Path) -> Iterator[pa.Table]:
    """Yield at least one table, so that an empty file keeps its columns."""
    try:
        for table in iterate_parquet_tables(path, BATCH_ROW_COUNT):
            check_names(table.column_names)
            yield table
    except (OSError, pa.ArrowException) as error:  # Arrow reports a damaged page as either
        raise ValueError(str(error)) from error


def read_csv(scorer: Scorer, arguments: Namespace, keeps_text: bool) -> Iterator[pa.Table]:
    """A column that was text in the fit stays text, even if it has only digits.

    With `keeps_text`, so does every column that the model does not read.
    """
    csv_format = replace(
        create_csv_format(arguments),
        text_columns={*arguments.text, *scorer.list_text_columns()},
        typed_columns=scorer.column_names if keeps_text else None,
    )
    yield scorer.restore_padding(read_table(arguments.input, csv_format))


def write_csv(file: BinaryIO, tables: Iterator[pa.Table]) -> None:
    for index, table in enumerate(tables):
        file.write(format_csv(table, has_header=index == 0))


def write_parquet(file: BinaryIO, tables: Iterator[pa.Table]) -> None:
    first = next(tables)
    with pq.ParquetWriter(file, first.schema, compression="zstd") as writer:
        for table in itertools.chain([first], tables):
            writer.write_table(table)
