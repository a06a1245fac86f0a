"""`fewround block split`."""

from argparse import ArgumentParser, Namespace
from pathlib import Path

import msgspec

from fewround.cli.arguments import UsageError, parse_count
from fewround.cli.output import print_document
from fewround.client.text import format_count, format_table
from fewround.storage.split import split_block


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
