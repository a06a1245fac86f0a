"""`fewround block list`, `split` and `vacuum`."""

import re
from argparse import ArgumentParser, Namespace
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

import msgspec

from fewround.blocks.scanning.file_partitions import make_absolute
from fewround.blocks.scanning.scanner import scan_directory
from fewround.blocks.split import split_block
from fewround.cli.arguments import UsageError, add_client_arguments, create_client, parse_count
from fewround.cli.dataset_text import format_section
from fewround.cli.output import print_csv, print_document, print_json
from fewround.client.text import escape_text, format_count, format_table
from fewround.errors import RefusalError
from fewround.producer.vacuum import vacuum_directory
from fewround.protocol.datasets import FileEntry


def add_block_list_arguments(parser: ArgumentParser) -> None:
    parser.add_argument(
        "directory", type=Path, metavar="DIRECTORY", help="the root of the producer's output"
    )


def run_block_list(arguments: Namespace) -> int:
    directory = arguments.directory
    if not directory.is_dir():
        raise UsageError(f"{directory} is not a directory")
    inventory = scan_directory(directory)
    problems = [f"{problem.path}: {problem.message}" for problem in inventory.problems]
    problems += [
        f"{path}: It is a writer's temporary file. Wait until the delivery is complete."
        for path in inventory.temporary_paths
    ]
    if not (problems or inventory.files):
        problems = ["It has no Parquet file."]
    if not arguments.json:
        problems += [
            f"{file.path}: A line of a list cannot hold this name. Rename it."
            for file in inventory.files
            if re.search(r'[\n\r]|^[\s,;"]|[\s,;"]$', file.path)
        ]
    if problems:
        lines = (f"  {escape_text(problem)}" for problem in problems)
        message = "\n".join([f"Cannot list {directory}:", *lines])
        raise RefusalError("invalid_value", message, [str(directory)])
    document = {
        "files": {file.path: file.block_id for file in inventory.files},
        "row_count": count_distinct_rows(inventory.files),
    }
    if arguments.json:
        print_json(document)
    else:
        print_csv("".join(f"{file.block_id}  {file.path}\n" for file in inventory.files).encode())
    return 0


def count_distinct_rows(files: Iterable[FileEntry]) -> int:
    """A row counts once, however many copies and pieces of its block have it."""
    row_count, stops = 0, Counter[str]()
    ranges = ((x.block_id, x.piece.start if x.piece else 0, x.row_count) for x in files)
    for block_id, start, length in sorted(ranges):
        row_count += max(start + length - max(start, stops[block_id]), 0)
        stops[block_id] = max(stops[block_id], start + length)
    return row_count


def add_block_split_arguments(parser: ArgumentParser) -> None:
    parser.add_argument("file", type=Path, metavar="FILE", help="a block, or a piece of one")
    parser.add_argument("--pieces", type=parse_count, default=2, metavar="N", help="default: 2")
    parser.add_argument("--output-dir", type=Path, metavar="DIR", help="default: that of FILE")
    parser.add_argument(
        "--dataset-dir",
        type=Path,
        metavar="DIR",
        help="the dataset's directory; needed only if the path's partitions are ambiguous",
    )


def run_block_split(arguments: Namespace) -> int:
    try:
        pieces = split_block(
            arguments.file, arguments.pieces, arguments.output_dir, arguments.dataset_dir
        )
    except ValueError as error:
        raise UsageError(str(error)) from error
    rows = ([piece.path, f"{piece.start:,}", f"{piece.stop:,}"] for piece in pieces)
    text = (
        f"{format_table(['Piece', 'Start row', 'Stop row'], rows)}\n"
        f"Wrote {format_count(len(pieces), 'piece')} of block {pieces[0].block_id}. Any worker can "
        "hold them in the dataset's directory; no commit is needed."
    )
    print_document({"pieces": msgspec.to_builtins(pieces)}, text, arguments.json)
    return 0


def add_block_vacuum_arguments(parser: ArgumentParser) -> None:
    parser.add_argument(
        "directory", type=Path, metavar="DIRECTORY", help="a copy of the dataset, with _retained/"
    )
    parser.add_argument("--dataset", metavar="NAME", help="default: the name of DIRECTORY")
    parser.add_argument("--dry-run", action="store_true", help="only print what would be deleted")
    add_client_arguments(parser)


def run_block_vacuum(arguments: Namespace) -> int:
    if not (directory := arguments.directory).is_dir():
        raise UsageError(f"{directory} is not a directory")
    dataset = make_absolute(directory).name if arguments.dataset is None else arguments.dataset
    report = vacuum_directory(
        directory,
        dataset,
        create_client(arguments),
        dry_run=arguments.dry_run,
        may_start_processes=True,
    )
    verb = "Dry run: would delete" if arguments.dry_run else "Deleted"
    lines = [
        *format_section(verb, report.deleted),
        *format_section(f"Kept, because no snapshot of {dataset} has had them", report.unknown),
        f"{verb} {format_count(len(report.deleted), 'file')} ({report.byte_count / 2**20:,.1f} MiB)"
        f", and left {report.needed_count:,} that kept snapshots need",
    ]
    print_document(msgspec.to_builtins(report), "\n".join(lines), arguments.json)
    return 0
