"""Splitting a block into pieces: partial copies that other workers can serve."""

import os
from collections.abc import Iterator
from itertools import pairwise, takewhile
from pathlib import Path

import msgspec
import pyarrow as pa
from msgspec import Struct

from fewround.blocks.checksums import FileChangedError, VerifiedFile, open_regular_file
from fewround.blocks.decoding.decoder import ArrowCursor
from fewround.blocks.metadata.categoricals import list_categorical_indices
from fewround.blocks.metadata.int128_fields import open_parquet_writer
from fewround.blocks.metadata.table_restorer import TableRestorer
from fewround.blocks.path_encoding import decode_path
from fewround.blocks.pieces import LABEL_KEY, PIECE_VERSION, PieceLabel, write_checksum
from fewround.blocks.records import BlockFile, inspect_file, open_checked_reader, read_footer
from fewround.blocks.scanning.file_partitions import (
    find_table_directory,
    make_absolute,
    read_file_partitions,
)
from fewround.files import sync_directory
from fewround.protocol.datasets import Piece


class WrittenPiece(Struct, frozen=True):
    """A file with rows `start` to `stop` of block `block_id`."""

    path: str
    block_id: str
    start: int
    stop: int


def split_block(
    file: Path,
    piece_count: int = 2,
    output_directory: Path | None = None,
    dataset_directory: Path | None = None,
) -> list[WrittenPiece]:
    """Write `piece_count` pieces of a block or of a piece, by default beside it. `file` stays.

    The partition values in the path below `dataset_directory` are part of the block's identity;
    the argument is needed only if the path is ambiguous. A failure raises `ValueError`.
    """
    file = make_absolute(file)
    root = make_absolute(dataset_directory) if dataset_directory else _find_partition_root(file)
    try:
        if not file.is_relative_to(root):
            raise ValueError(f"it is not in the dataset directory {root}")
        partitions, path = read_file_partitions(file, root), file.relative_to(root).as_posix()
        source = inspect_file(root, decode_path(path), get_partitions=lambda _: partitions)
        row_count = source.stop - source.start
        if not 1 <= piece_count <= row_count:
            raise ValueError(f"it has {row_count} rows, which cannot fill {piece_count} pieces")
        return _write_pieces(file, source, piece_count, output_directory or file.parent)
    except FileChangedError as error:
        raise ValueError(f"Cannot split {file}: it changed while it was being read.") from error
    except (ValueError, OSError, pa.ArrowException) as error:
        raise ValueError(f"Cannot split {file}: {str(error).strip().rstrip('.')}.") from error


def _find_partition_root(file: Path) -> Path:
    """Return the directory above the partition directories. No dataset's name contains "="."""
    if table_directory := find_table_directory(file):
        return table_directory
    root = file.parents[len(list(takewhile(lambda parent: "=" in parent.name, file.parents)))]
    for name in root.parts:
        if "=" in name:
            raise ValueError(
                f"Cannot split {file}: {name!r} may be a partition directory or may be above the "
                "dataset. Give the dataset directory."
            )
    return root


def _write_pieces(
    file: Path, source: BlockFile, piece_count: int, output_directory: Path
) -> list[WrittenPiece]:
    """Write under names that workers skip, and rename once every piece is complete."""
    output_directory.mkdir(parents=True, exist_ok=True)
    parent_row_count = source.piece.parent_row_count if source.piece else source.stop
    row_count = source.stop - source.start
    boundaries = [source.start + row_count * n // piece_count for n in range(piece_count + 1)]
    pieces: dict[Path, WrittenPiece] = {}  # by temporary path
    try:
        with open_regular_file(file) as descriptor:
            verified_file = VerifiedFile(descriptor, source.size, source.checksums)
            metadata = read_footer(verified_file)
            reader = open_checked_reader(
                verified_file, metadata, list_categorical_indices(metadata)
            )
            restorer = TableRestorer(reader.arrow_reader)
            cursor = ArrowCursor(reader, 0, source.start, None)
            for start, stop in pairwise(boundaries):
                path = output_directory / f"piece-{source.block_id}-{start}-{stop}.parquet"
                temporary_path = path.with_name(f".{path.name}.{os.getpid()}")
                pieces[temporary_path] = WrittenPiece(str(path), source.block_id, start, stop)
                piece = Piece(parent_row_count, start, stop)
                label = PieceLabel(source.block_id, source.partitions, piece, PIECE_VERSION)
                tables = map(restorer.restore_table, _iterate_tables(cursor, source, piece))
                _write_piece(temporary_path, restorer.schema, tables, label)
        for temporary_path, written in pieces.items():
            temporary_path.replace(written.path)
        sync_directory(output_directory)
    finally:
        for temporary_path in pieces:
            temporary_path.unlink(missing_ok=True)
    return list(pieces.values())


def _iterate_tables(cursor: ArrowCursor, source: BlockFile, piece: Piece) -> Iterator[pa.Table]:
    inner = [row for row in source.segment_boundaries if piece.start < row < piece.stop]
    for start, stop in pairwise([piece.start, *inner, piece.stop]):
        yield cursor.read_rows(start, stop)


def _write_piece(
    path: Path, schema: pa.Schema, tables: Iterator[pa.Table], label: PieceLabel
) -> None:
    with open_parquet_writer(decode_path(path), schema) as writer:
        for table in tables:
            writer.write_table(table)
        writer.add_key_value_metadata({LABEL_KEY: msgspec.json.encode(label)})
    write_checksum(path, label)
