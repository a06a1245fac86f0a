"""`synth` and `partition`: commands that write a local data root."""

import argparse
import contextlib
import re
import shlex
import typing
from collections.abc import Iterable, Iterator
from decimal import Decimal
from pathlib import Path

import msgspec

from fewround.cli.arguments import UsageError, parse_count
from fewround.cli.csv_arguments import add_csv_arguments, create_csv_format, describe_blank_rows
from fewround.cli.output import print_json, print_text
from fewround.client.text import format_count, format_table
from fewround.client.validation import reword_expectation
from fewround.synthetic.partition import partition_table
from fewround.synthetic.settings import Layout, Settings
from fewround.synthetic.writer import get_list_path, get_model_path, get_truth_path, write_dataset
from fewround.tabular.control_totals import check_control_total
from fewround.tabular.table_files import read_table

# Each field of Settings with its option, metavariable and help.
OPTIONS = {
    "dataset": ("--dataset", "NAME", "the dataset's name"),
    "worker_count": ("--workers", "N", "the number of workers"),
    "replica_count": ("--replicas", "R", "the number of workers that hold each file"),
    "file_row_count": ("--file-rows", "N", "the most rows in one file"),
    "seed": ("--seed", "N", "the random seed"),
    "row_count": ("--rows", "N", "the rows of all workers together, without replicas"),
    "claim_rate": ("--claim-rate", "RATE", "the mean number of claims per row"),
    "rare_share": ("--rare-share", "SHARE", "the share of rows in each of the two rare levels"),
    "size_skew": ("--size-skew", "0..3", "worker k gets rows in proportion to 1 / k ** skew"),
    "layout": ("--layout", "LAYOUT", ", ".join(typing.get_args(Layout))),
    "worker_effect": ("--worker-effect", "SD", "the spread of the workers' log claim rates"),
}
FLOAT_FIELDS = ("claim_rate", "rare_share", "worker_effect")
PARTITION_FIELDS = ("worker_count", "replica_count", "file_row_count", "seed")


def add_setting_arguments(
    parser: argparse.ArgumentParser, fields: Iterable[str], defaults: Settings
) -> None:
    for field in fields:
        option, metavar, text = OPTIONS[field]
        default = getattr(defaults, field)
        shown = "one that can be fitted" if default is None else default
        parser.add_argument(
            option,
            dest=field,
            type=float if field in FLOAT_FIELDS else str,
            default=default,
            metavar=metavar,
            help=f"{text} (default: {shown})",
        )


def create_settings(arguments: argparse.Namespace, **fields: object) -> Settings:
    """Convert and validate the options. Numbers such as 4e10 are valid counts."""
    try:
        return msgspec.convert(vars(arguments) | fields, Settings, strict=False)
    except msgspec.ValidationError as error:
        message, _, field = str(error).rstrip("`").partition(" - at `$.")
        value = (vars(arguments) | fields)[field]
        expected = message.partition(", got")[0]
        if expected.startswith("Expected "):
            expected = f"expected {reword_expectation(expected)}"
        raise UsageError(f"invalid {OPTIONS[field][0]} {value!r}: {expected}") from error


@contextlib.contextmanager
def report_as_usage_error() -> Iterator[None]:
    try:
        yield
    except ValueError as error:
        raise UsageError(str(error)) from error


def format_cluster_command(data_root: Path, settings: Settings) -> str:
    replicas = f" --replicas {settings.replica_count}" if settings.replica_count > 1 else ""
    return f"fewround cluster up {shlex.quote(str(data_root))} --state-dir STATE{replicas}"


def add_synth_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("data_root", type=Path, metavar="DATA_ROOT")
    add_setting_arguments(parser, OPTIONS, Settings())
    parser.add_argument(
        "--territory",
        action="store_true",
        dest="has_territory",
        help="add a factor with 400 levels, for a model with 500 parameters",
    )
    parser.add_argument(
        "--worker-index",
        type=int,
        metavar="INDEX",
        help="write only the files of this worker, counted from 0",
    )
    parser.add_argument(
        "--night",
        type=parse_count,
        default=0,
        metavar="N",
        help="write the delivery of night N over existing data: 2%% of files, new or restated",
    )


def run_synth(arguments: argparse.Namespace) -> int:
    settings = create_settings(arguments)
    data_root = arguments.data_root
    with report_as_usage_error():
        summary = write_dataset(data_root, settings, arguments.worker_index, arguments.night)
    model_path = get_model_path(data_root, settings.dataset)
    truth_path = get_truth_path(data_root, settings.dataset)
    if arguments.json:
        paths = {"model_path": str(model_path), "truth_path": str(truth_path)}
        print_json({"dataset": settings.dataset} | msgspec.structs.asdict(summary) | paths)
        return 0
    list_path = shlex.quote(str(get_list_path(data_root, settings.dataset, arguments.night)))
    commit_command = f"fewround dataset commit {settings.dataset} --files {list_path} --incremental"
    print_text(
        f"Wrote {format_count(summary.file_count, 'file')} to {data_root}: "
        f"{format_count(summary.row_count, 'row')} and {summary.byte_count / 1e6:,.1f} MB, "
        f"replicas included.\nThe true coefficients are in {truth_path}. Next:\n"
        f"  {commit_command if arguments.night else format_cluster_command(data_root, settings)}\n"
        f"  fewround fit {settings.dataset} --model {shlex.quote(str(model_path))} "
        "--config STATE/cluster.json"
    )
    return 0


def add_partition_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("file", type=Path, metavar="FILE", help="a CSV or Parquet file")
    parser.add_argument("data_root", type=Path, metavar="DATA_ROOT")
    parser.add_argument(
        "--dataset", metavar="NAME", help="the dataset's name (default: the file's name)"
    )
    add_setting_arguments(parser, PARTITION_FIELDS, Settings())
    order = parser.add_mutually_exclusive_group()
    order.add_argument("--shuffle", action="store_true", help="assign rows at random")
    order.add_argument("--by", metavar="COLUMN", help="keep rows with equal values on one worker")
    parser.add_argument(
        "--expect-total",
        type=parse_control_total,
        action="append",
        default=[],
        metavar="COLUMN=VALUE",
        help="refuse the file unless COLUMN sums to VALUE, to its last digit (repeatable)",
    )
    add_csv_arguments(parser)


def parse_control_total(argument: str) -> tuple[str, Decimal]:
    name, _, text = argument.rpartition("=")
    if not (name and re.fullmatch(r"-?[0-9]{1,30}(\.[0-9]{1,30})?", text)):
        message = f"expected COLUMN=VALUE with a plain number such as 1234.5, got {argument!r}"
        raise argparse.ArgumentTypeError(message)
    return name, Decimal(text)


def run_partition(arguments: argparse.Namespace) -> int:
    blank_row_counts: list[int] = []
    table = read_table(arguments.file, create_csv_format(arguments), blank_row_counts.append)
    if not len(table):
        raise UsageError(f"{arguments.file} has no rows.")
    for column_name, total in arguments.expect_total:
        check_control_total(table, column_name, total)
    stem = arguments.file.name.removesuffix(".gz").rsplit(".", 1)[0]
    name = arguments.dataset or re.sub(r"[^A-Za-z0-9_.-]+", "_", stem).strip("_.-") or "data"
    settings = create_settings(arguments, dataset=name, row_count=len(table))
    with report_as_usage_error():
        row_counts = partition_table(
            table, arguments.data_root, settings, shuffle=arguments.shuffle, column=arguments.by
        )
    columns = [
        {"name": field.name, "type": str(field.type), "null_count": column.null_count}
        for field, column in zip(table.schema, table.columns, strict=True)
    ]
    if arguments.json:
        counts = {
            "row_count": len(table),
            "blank_row_count": sum(blank_row_counts),
            "worker_row_counts": row_counts,
        }
        print_json({"dataset": name} | counts | {"columns": columns})
        return 0
    for line in describe_blank_rows(sum(blank_row_counts)):
        print_text(line)
    rows = ([str(value) for value in column.values()] for column in columns)
    print_text(
        f"{format_table(('Column', 'Type', 'Nulls'), rows, 2)}\n\n"
        f"Wrote {format_count(len(table), 'row')} as dataset {name!r} on "
        f"{format_count(settings.worker_count, 'worker')}. Next:\n"
        f"  {format_cluster_command(arguments.data_root, settings)}\n"
        f"  fewround fit {name} --formula FORMULA --config STATE/cluster.json"
    )
    return 0
