"""`fewround delivery create`."""

import os
from argparse import ArgumentParser, Namespace
from pathlib import Path

from msgspec.structs import replace

from fewround.blocks.delta.delta_log import LOG_DIRECTORY
from fewround.blocks.path_encoding import decode_path
from fewround.cli.arguments import UsageError, parse_count, parse_row_count
from fewround.cli.commit_arguments import add_statement_options, collect_assignments
from fewround.cli.output import check_output_path, print_document
from fewround.cli.overwriting import check_distinct_output
from fewround.client.text import format_count
from fewround.producer.journal import check_delivery_path, check_journals, write_delivery_file
from fewround.producer.listing import (
    find_finished_files,
    hash_files,
    list_additions,
    resolve_path,
)
from fewround.protocol.deliveries import Delivery
from fewround.protocol.delivery_files import create_header, encode_delivery


def add_delivery_create_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("directory", metavar="DIRECTORY", help="the root of the producer's output")
    parser.add_argument(
        "paths", nargs="*", metavar="PATH", help="files or directories in it (default: all)"
    )
    parser.add_argument("--dataset", required=True, metavar="NAME")
    parser.add_argument("--name", required=True, help="the delivery's name, such as 2030-01-31")
    parser.add_argument("--previous", metavar="NAME", help="the delivery that precedes it")
    parser.add_argument("--full", action="store_true", help="the files are the whole snapshot")
    parser.add_argument(
        "--expect-rows", type=parse_row_count, metavar="N", help="the snapshot's total rows"
    )
    add_statement_options(parser)
    parser.add_argument(
        "--missing-ok", action="store_true", help="a glob of --remove may match no block"
    )
    parser.add_argument(
        "--part-index", type=int, metavar="I", help="this machine's part, from 0 to N - 1"
    )
    parser.add_argument(
        "--part-count", type=parse_count, metavar="N", help="the parts that the commit requires"
    )
    parser.add_argument("--output", required=True, metavar="FILE", help="the delivery file")


def run_delivery_create(arguments: Namespace) -> int:
    directory = Path(arguments.directory)
    if not (arguments.directory and directory.is_dir()):
        raise UsageError(f"{arguments.directory!r} is not a directory")
    if "=" in arguments.directory.rstrip("/").rpartition("/")[2]:
        raise UsageError(
            f"{directory} may be a partition, whose value is part of each block's id. If it is, "
            f"pass the dataset's directory first, as in `{directory.parent} {directory.name}`. "
            f"If it is the dataset's directory, write it as `{directory}/.`."
        )
    if (directory / LOG_DIRECTORY).exists():
        raise UsageError(
            f"{directory} is a Delta table, whose log states its files. Commit it with "
            f"`fewround dataset commit {arguments.dataset} --table-version N`."
        )
    try:
        header = _create_header(arguments)
        check_delivery_path(directory, Path(arguments.output))
        selection = [decode_path(_resolve_argument(directory, path)) for path in arguments.paths]
    except ValueError as error:
        raise UsageError(str(error)) from None
    check_output_path(arguments.output)
    check_journals(directory)
    paths = find_finished_files(directory, selection)
    check_distinct_output(arguments.output, (str(directory / path) for path in paths))
    check_journals(directory)  # a writer may have begun its renames during the listing
    files = hash_files(directory, paths, may_start_processes=True)
    if not (files or _may_be_empty(header)):
        hint = "" if header.is_full_list else " For a delivery without files, pass --expect-rows."
        raise UsageError(f"found no Parquet file to deliver in {directory}.{hint}")
    delivery = replace(header, additions=list_additions(directory, files))
    write_delivery_file(directory, Path(arguments.output), encode_delivery(delivery))
    whole_ids = {file.block_id for file in files if not file.is_piece}
    row_count = sum(f.row_count for f in files if not (f.is_piece and f.block_id in whole_ids))
    summary = {
        "dataset": delivery.dataset,
        "name": delivery.name,
        "output": arguments.output,
        "file_count": len(delivery.additions),
        "row_count": row_count,
    }
    part = f"part {header.part_index} of " if header.part_count > 1 else ""
    text = (
        f"Wrote {part}delivery {delivery.name} of {delivery.dataset} to {arguments.output}: "
        f"{format_count(row_count, 'row')} in {format_count(len(delivery.additions), 'file')}"
    )
    print_document(summary, text, arguments.json)
    return 0


def _create_header(arguments: Namespace) -> Delivery:
    if (arguments.part_index is None) != (arguments.part_count is None):
        raise ValueError("--part-index and --part-count must be given together")
    keys = ("dataset", "name", "previous", "parent", "reinstate", "allow_repeats")
    return create_header(
        {key: getattr(arguments, key) for key in keys}
        | {
            "row_count": arguments.expect_rows,
            "is_full_list": arguments.full,
            "remove_globs": arguments.remove,
            "optional_globs": arguments.remove if arguments.missing_ok else (),
            "column_types": collect_assignments("--column-type", arguments.column_type),
            "part_index": arguments.part_index or 0,
            "part_count": arguments.part_count or 1,
        }
    )


def _resolve_argument(directory: Path, path: str) -> str:
    """Return `path` relative to `directory`. It may begin with `directory`, as a shell's does."""
    if not path:
        raise ValueError("a PATH is empty")
    if os.path.lexists(directory / path):
        return resolve_path(directory, path)
    if not os.path.lexists(path):
        raise ValueError(f"{path} does not exist in {directory}")
    return resolve_path(directory, Path(path).absolute())


def _may_be_empty(header: Delivery) -> bool:
    """Return whether `header` shows that a delivery without files is intended."""
    has_statement = bool(header.remove_globs) or header.row_count is not None
    return header.part_count > 1 or (has_statement and not header.is_full_list)
