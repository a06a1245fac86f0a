"""A table's view of a data file: without its deleted rows, and with the table's columns."""

from bisect import bisect_right
from collections.abc import Iterable, Mapping
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import xxhash
import zstandard
from msgspec.structs import replace
from numpy.typing import NDArray

from fewround.blocks.checksums import FileChangedError, VerifiedFile
from fewround.blocks.decoding.decoder import FileDecoder
from fewround.blocks.delta.deletion_vectors import ReadRange, read_local_range, read_vector
from fewround.blocks.partitions import Partitions
from fewround.blocks.records import (
    BlockFile,
    FileView,
    VectorReference,
    open_arrow_reader,
    read_footer,
)
from fewround.columns.operations import select_rows
from fewround.columns.rare_rows import RareColumn, expand_column
from fewround.protocol.rows import Column
from fewround.protocol.schema import ColumnDefinition, decode_schema, encode_schema
from fewround.protocol.sources import Deletion, TableColumn, TableSchema

_FIELD_ID_KEY = b"PARQUET:field_id"


def read_field_ids(file: VerifiedFile) -> dict[int, str]:
    """Return the names of the file's top-level columns by field id."""
    schema = open_arrow_reader(file, read_footer(file, uses_arrow_schema=False)).schema_arrow
    pairs = [(int((field.metadata or {}).get(_FIELD_ID_KEY, -1)), field.name) for field in schema]
    names = {field_id: name for field_id, name in pairs if field_id >= 0}
    if len(names) < sum(field_id >= 0 for field_id, _ in pairs):
        raise ValueError("two of its columns have the same field id")
    return names


def select_columns(
    file: BlockFile, schema: TableSchema, field_ids: Mapping[int, str], partitions: Partitions
) -> BlockFile:
    """Return `file` with exactly the columns of `schema`. One that it lacks has a constant value.

    That is the value in `partitions`, or else the column's default. `partitions` also override a
    stored column, unless Iceberg finds it by its id. `field_ids` is the result of `read_field_ids`.
    """
    if not (field_ids or any(column.stored_names for column in schema.columns)):
        raise ValueError("it has no field ids, and the table has no name mapping")
    definitions, values = decode_schema(file.schema), dict(partitions)
    stored_names, constants, selected = dict[str, str](), dict[str, str | None](), {}
    for column in schema.columns:
        name, stored_name = column.name, find_stored_name(column, schema, file, field_ids)
        has_id = schema.format == "iceberg" and column.field_id in field_ids
        if stored_name is not None and (has_id or name not in values):
            stored_names[name] = stored_name
            definition = definitions.get(stored_name)
        else:
            constants[name] = values.get(name, column.default)
            value_type = None if constants[name] is None else column.type
            definition = ColumnDefinition(value_type, is_partition=True) if value_type else None
        if definition:
            selected[name] = replace(definition, table_type=column.table_type)
    names, partitions = tuple(stored_names), tuple(sorted(constants.items()))
    renamed = tuple(sorted((name, old) for name, old in stored_names.items() if name != old))
    result = replace(
        file, column_names=names, partitions=partitions, schema=encode_schema(selected)
    )
    table_types = sorted((x.name, x.table_type) for x in schema.columns if x.table_type)
    is_same = set(names) == set(file.column_names) and partitions == file.partitions
    if is_same and not (renamed or table_types):
        return result
    block_id = _derive_block_id(file, [sorted(stored_names.items()), partitions, table_types])
    view = replace(file.view or FileView(), stored_names=renamed) if renamed else file.view
    return replace(result, block_id=block_id, view=view)


def delete_rows(file: BlockFile, positions: NDArray[np.integer[Any]]) -> BlockFile:
    """Return a whole `file` without the rows at `positions`, which may repeat."""
    if not len(positions):
        return file
    if positions.min() < 0 or positions.max() >= file.stop:
        raise ValueError(f"its deleted rows include a position outside its {file.stop:,} rows")
    is_kept = _mark_kept_rows(file.stop, positions)
    boundaries, stored_segments = [0], []
    for start, stop in pairwise(file.segment_boundaries):
        if row_count := int(np.count_nonzero(is_kept[start:stop])):
            boundaries.append(boundaries[-1] + row_count)
            stored_segments.append((start, stop))
    bits = np.packbits(is_kept).tobytes()
    view = replace(
        file.view or FileView(),
        kept_rows=bytes(memoryview(zstandard.compress(bits))),  # the copy has no spare capacity
        stored_segments=tuple(stored_segments),
    )
    block_id = _derive_block_id(file, xxhash.xxh3_128_hexdigest(bits))
    return replace(file, block_id=block_id, segment_boundaries=tuple(boundaries), view=view)


def release_bitmap(file: BlockFile, deletion: Deletion, row_count: int) -> BlockFile:
    """Replace the bitmap that `delete_rows` has made from `deletion` by a reference to it."""
    if not (file.view and file.view.kept_rows):
        return file
    digest = xxhash.xxh3_128_digest(zstandard.decompress(file.view.kept_rows))
    vector = VectorReference(deletion, row_count, digest)
    return replace(file, view=replace(file.view, kept_rows=b"", vector=vector))


def _mark_kept_rows(row_count: int, positions: NDArray[np.integer[Any]]) -> NDArray[np.bool_]:
    is_kept = np.ones(row_count, np.bool_)
    is_kept[positions] = False
    return is_kept


def _load_bits(view: FileView, read_range: ReadRange) -> bytes:
    if not (vector := view.vector):
        return zstandard.decompress(view.kept_rows) if view.kept_rows else b""
    try:
        positions = read_vector(vector.deletion, vector.row_count, read_range)
    except ValueError as error:
        raise FileChangedError(str(error)) from error
    bits = np.packbits(_mark_kept_rows(vector.row_count, positions)).tobytes()
    if xxhash.xxh3_128_digest(bits) != vector.digest:
        raise FileChangedError(f"its deletion vector in {vector.deletion.uri} has changed")
    return bits


def map_common_names(files: Iterable[BlockFile], names: Iterable[str]) -> dict[str, str]:
    """Return by stored name the `names` that all `files` store alike, unless a row is deleted."""
    views = {file.view or FileView() for file in files}
    if any(view.kept_rows or view.vector for view in views):
        return {}
    mappings = [dict(view.stored_names) for view in views]
    stored = {name: {mapping.get(name, name) for mapping in mappings} for name in names}
    return {found.pop(): name for name, found in stored.items() if len(found) == 1}


class ViewDecoder:
    """A `FileDecoder` in the names and row numbers of a block."""

    def __init__(
        self, content: VerifiedFile, file: BlockFile, digested_names: Iterable[str], directory: Path
    ) -> None:
        """`directory` is that of the file's table."""
        self._boundaries, self._view = file.segment_boundaries, file.view or FileView()
        self._stored_names = dict(self._view.stored_names)
        digested = {self._stored_names.get(name, name) for name in digested_names}
        self._decoder = FileDecoder(content, digested)
        bits = _load_bits(self._view, partial(read_local_range, directory))
        self._bits = np.frombuffer(bits, np.uint8)
        self._kept: tuple[int, NDArray[np.intp]] | None = None  # of the last segment, by index

    def decode_column(self, name: str, start: int, stop: int) -> Column | RareColumn:
        """Return the block's rows `start` to `stop`, which lie in one segment."""
        name, first_row = self._stored_names.get(name, name), self._boundaries[0]
        if not len(self._bits):
            return self._decoder.decode_column(name, start - first_row, stop - first_row)
        index = bisect_right(self._boundaries, start) - 1
        offset = self._boundaries[index]
        rows = self._list_kept_rows(index)[start - offset : stop - offset]
        stored_start, stored_stop = int(rows[0]), int(rows[-1]) + 1
        column = self._decoder.decode_column(name, stored_start, stored_stop)
        is_contiguous = stored_stop - stored_start == len(rows)
        return column if is_contiguous else select_rows(expand_column(column), rows - stored_start)

    def _list_kept_rows(self, index: int) -> NDArray[np.intp]:
        """Return the positions in the file of the rows of segment `index`."""
        if self._kept is None or self._kept[0] != index:
            start, stop = self._view.stored_segments[index]
            is_kept = np.unpackbits(self._bits[start // 8 : -(-stop // 8)])[start % 8 :]
            self._kept = index, np.flatnonzero(is_kept[: stop - start]) + start
        return self._kept[1]


def find_stored_name(
    column: TableColumn, schema: TableSchema, file: BlockFile, field_ids: Mapping[int, str]
) -> str | None:
    if column.field_id is not None and column.field_id in field_ids:
        return field_ids[column.field_id]
    for name in column.stored_names:  # Iceberg's name mapping applies to a column without an id
        if name in file.column_names and (
            column.field_id is None or name not in field_ids.values()
        ):
            return name
    if schema.format != "delta":
        return None
    folded = {name.lower() for name in column.stored_names}  # Delta ignores the case of names
    return next((name for name in file.column_names if name.lower() in folded), None)


def _derive_block_id(file: BlockFile, difference: object) -> str:
    return xxhash.xxh3_128_hexdigest(msgspec.json.encode([file.block_id, difference]))
