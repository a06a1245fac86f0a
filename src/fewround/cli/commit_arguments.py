"""The options of a commit, which `dataset commit`, `refit --commit` and `run` share."""

from __future__ import annotations

import re
from argparse import ArgumentTypeError, Namespace, _ActionsContainer

from fewround import TYPE_CHECKING
from fewround.cli.arguments import UsageError, parse_finite_number, parse_row_count

if TYPE_CHECKING:
    from typing import Any, TypeVar

    Value = TypeVar("Value")

# Each has the name of its argument of `create_commit_request`.
_PLAIN_OPTIONS = (
    *("delivery", "delivery_name", "previous", "expect_rows", "files", "remove", "reinstate"),
    *("allow_repeats", "remove_tables", "parent", "base", "availability_timeout"),
)


def add_commit_options(parser: _ActionsContainer) -> None:
    parser.add_argument(
        "--delivery",
        nargs="+",
        action="extend",
        metavar="FILE",
        help="the producer's delivery file; several for a backlog or for parts",
    )
    parser.add_argument(
        "--availability-timeout",
        type=parse_finite_number,
        metavar="SECONDS",
        help="the wait for a holder of each added file (default: 10)",
    )
    parser.add_argument("--dry-run", action="store_true", help="only print the changes")
    parser.add_argument(
        "--name", dest="delivery_name", metavar="NAME", help="without --delivery: its name"
    )
    parser.add_argument(
        "--previous", metavar="NAME", help="without --delivery: the delivery that precedes it"
    )
    parser.add_argument(
        "--expect-rows", type=parse_row_count, metavar="N", help="the snapshot's total rows"
    )
    parser.add_argument(
        "--files", metavar="LIST", help="a text file with every path of the snapshot, one per line"
    )
    parser.add_argument(
        "--incremental",
        action="store_true",
        help="--files lists only new and replaced files; others stay unless --remove matches them",
    )
    add_statement_options(parser)
    parser.add_argument(
        "--table-version",
        action="append",
        type=_parse_table_version,
        metavar="[TABLE=]N",
        help="a Delta version, or an Iceberg snapshot id, tag or branch (default: the latest)",
    )
    parser.add_argument(
        "--allow-rollback",
        action="store_true",
        help="in shared storage: accept a version that does not continue the committed one",
    )
    parser.add_argument(
        "--table",
        action="append",
        type=lambda text: text.rpartition("=")[::2],
        metavar="[NAME=]WORKER",
        help="the worker with the authoritative copy of a Delta table",
    )
    parser.add_argument(
        "--remove-table",
        action="append",
        dest="remove_tables",
        metavar="NAME",
        help="remove a Delta table's blocks from the dataset",
    )
    parser.add_argument(
        "--base",
        action="append",
        metavar="SNAPSHOT",
        help="ignored; use --previous",
    )


def add_statement_options(parser: _ActionsContainer) -> None:
    """Add the options that `delivery create` has too."""
    for option, description in (
        ("--remove", "remove every committed block whose path matches"),
        ("--reinstate", "accept these paths' blocks, which an earlier commit has removed"),
    ):
        parser.add_argument(option, action="append", default=[], metavar="GLOB", help=description)
    parser.add_argument(
        "--parent",
        metavar="SNAPSHOT",
        help="refuse if another snapshot is the latest; 'none' before the first commit",
    )
    add_content_options(parser)


def add_content_options(parser: _ActionsContainer) -> None:
    """Add the options that answer the checks of the rows and of the schema."""
    parser.add_argument(
        "--allow-repeats",
        action="append",
        default=[],
        metavar="GLOB",
        help="confirm that these new files' rows are distinct records",
    )
    add_column_type_option(parser)


def add_column_type_option(parser: _ActionsContainer) -> None:
    parser.add_argument(
        "--column-type",
        action="append",
        default=[],
        type=_parse_column_type,
        metavar="NAME=TYPE",
        help="declare a column's type, such as text, number,scale=2, timestamp:ZONE or 'low<high'",
    )


def collect_commit_options(arguments: Namespace) -> dict[str, Any]:
    """Return the arguments of `create_commit_request` that the command line sets."""
    values = {key: getattr(arguments, key) for key in _PLAIN_OPTIONS}
    options = {key: value for key, value in values.items() if value not in (None, [])}
    if "files" in options:
        from fewround.cli.input_files import read_file_list

        options["files"] = read_file_list(arguments.files, arguments.incremental)
    if arguments.allow_rollback:
        options["allow_rollback"] = True
    if arguments.incremental:
        if "files" not in options:
            raise UsageError("--incremental requires --files LIST, with the new and replaced paths")
        options["incremental"] = True
    for key, option, pairs in (
        ("column_types", "--column-type", arguments.column_type),
        ("table_versions", "--table-version", arguments.table_version),
        ("tables", "--table", arguments.table),
    ):
        if pairs:
            options[key] = collect_assignments(option, pairs)
    return options


def collect_assignments(option: str, pairs: list[tuple[str, Value]]) -> dict[str, Value]:
    """Return the values of a repeated `option` by name. Refuse two values for one name."""
    values: dict[str, Value] = {}
    for name, value in pairs:
        if values.setdefault(name, value) != value:
            subject = f" for {name!r}" if name else ""
            raise UsageError(f"{option} is given twice{subject} with different values. Pass one.")
    return values


def _parse_column_type(text: str) -> tuple[str, str]:
    name, separator, value = text.partition("=")
    if not (name and separator):
        raise ArgumentTypeError(f"{text!r} does not have the form NAME=TYPE, such as zip=text")
    return name, value


def _parse_table_version(text: str) -> tuple[str, int | str]:
    table, _, version = text.rpartition("=")
    if version in ("", "latest") or version.startswith("-"):  # the default is the latest
        raise ArgumentTypeError(f"{text!r} does not have the form [TABLE=]N, such as 12")
    is_number = re.fullmatch("0|[1-9][0-9]{0,18}", version) and int(version) < 2**63
    return table, int(version) if is_number else version  # a tag may be named 01
