"""`fewround predict` of a local Parquet or CSV file."""

import itertools
from argparse import Namespace
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO

import pyarrow as pa

from fewround.blocks.metadata.int128_fields import open_parquet_writer
from fewround.blocks.partitions import Partitions
from fewround.blocks.scanning.file_partitions import read_file_partitions
from fewround.cli.arguments import UsageError
from fewround.cli.commit_arguments import collect_assignments
from fewround.cli.csv_arguments import create_csv_format, describe_blank_rows
from fewround.cli.output import check_output_path, print_document
from fewround.cli.result_arguments import load_verified_fit
from fewround.client.text import format_count
from fewround.errors import RefusalError
from fewround.files import stream_atomically
from fewround.results.csv_output import format_csv
from fewround.results.scoring import Scorer
from fewround.tabular.csv_scoring import ScoredCsv
from fewround.tabular.parquet_tables import add_range_indexes, iterate_parquet_tables
from fewround.tabular.table_files import (
    check_names,
    is_parquet_file,
    read_table,
    refuse_unreadable_file,
)

BATCH_ROW_COUNT = 2**18


def score_file(arguments: Namespace) -> int:
    check_output_path(arguments.output)
    column_types = collect_assignments("--column-type", arguments.column_type)
    scorer = Scorer(load_verified_fit(arguments.fit, arguments), column_types)
    path = Path(arguments.input)
    if not path.is_file():
        raise UsageError(f"{path} is not a file. Pass one Parquet or CSV file.")
    writes_csv = arguments.output.lower().endswith(".csv")
    row_counts: list[int] = []

    def score_tables(tables: Iterable[pa.Table], partitions: Partitions = ()) -> Iterator[pa.Table]:
        for table in tables:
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

    source = None
    with refuse_unreadable_file(path):
        if is_parquet_file(path):
            tables = read_parquet(path, stores_indexes=writes_csv)
            scored = score_tables(tables, read_file_partitions(path))
        else:
            source = ScoredCsv(path, create_csv_format(arguments), scorer, writes_csv)
            scored = score_tables([source.table])
    write_text = source.write_cells if source else write_csv
    write_tables = write_text if writes_csv else write_parquet
    try:
        stream_atomically(arguments.output, lambda file: write_tables(file, scored))
    except ValueError as error:  # of the input's values
        raise RefusalError("invalid_value", f"Cannot read {path}: {error}", [str(path)]) from error
    blank_row_count = source.file.blank_row_count if source else 0
    print_summary(arguments, sum(row_counts), blank_row_count, scorer)
    return 0


def print_summary(
    arguments: Namespace, row_count: int, blank_row_count: int, scorer: Scorer
) -> None:
    path, coverage = arguments.output, scorer.coverage
    lines = [
        f"Wrote {format_count(row_count, 'row')} with the column {arguments.column!r} to {path}."
    ]
    lines += [*describe_blank_rows(blank_row_count), *scorer.list_notices()]
    document = {
        "path": path,
        "row_count": row_count,
        "blank_row_count": blank_row_count,
        "fallback_row_counts": dict(coverage.count_rows("fallback")),
        "default_row_counts": dict(coverage.count_rows("default")),
        "extrapolated_row_count": coverage.extrapolated_row_count,
        "extrapolated_row_counts": dict(+coverage.count_rows("extrapolation")),
    }
    print_document(document, "\n".join(lines), arguments.json)


def has_parquet_footer(path: Path) -> bool:
    with path.open("rb") as file:
        first_bytes = file.read(4)
        file.seek(max(path.stat().st_size - 4, 0))
        return first_bytes == file.read() == b"PAR1"


def read_parquet(path: Path, stores_indexes: bool = False) -> Iterator[pa.Table]:
    """Yield at least one table, so that an empty file keeps its columns."""
    with refuse_unreadable_file(path):
        if not has_parquet_footer(path):  # it is compressed or truncated
            yield read_table(path)
            return
        tables = iterate_parquet_tables(path, BATCH_ROW_COUNT)
        for table in add_range_indexes(tables, path) if stores_indexes else tables:
            check_names(table.column_names)
            yield table


def write_csv(file: BinaryIO, tables: Iterator[pa.Table]) -> None:
    for index, table in enumerate(tables):
        file.write(format_csv(table, has_header=index == 0))


def write_parquet(file: BinaryIO, tables: Iterator[pa.Table]) -> None:
    first = next(tables)
    with open_parquet_writer(file, first.schema) as writer:
        for table in itertools.chain([first], tables):
            writer.write_table(table)
