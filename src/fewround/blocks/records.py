"""What a worker remembers of a file between scans: its identity, checksums and row groups."""

import os
import sys
import time
from collections import Counter
from collections.abc import Callable
from functools import lru_cache, partial
from itertools import accumulate, pairwise
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec import Struct
from msgspec.structs import replace

from fewround.blocks.checksums import (
    FileChangedError,
    Signature,
    VerifiedFile,
    get_signature,
    hash_file,
    open_regular_file,
)
from fewround.blocks.metadata.categoricals import (
    UNSTORED_ORDER_KEY,
    list_categorical_indices,
    list_categoricals,
    list_unstored_orders,
    read_dictionaries,
)
from fewround.blocks.metadata.checked_reader import CheckedReader, FooterCache
from fewround.blocks.metadata.int128_fields import parse_footer
from fewround.blocks.metadata.null_columns import list_null_columns
from fewround.blocks.metadata.time_types import restore_writer_types
from fewround.blocks.metadata.writer_metadata import (
    ARROW_SCHEMA_KEY,
    PandasColumn,
    read_pandas_columns,
)
from fewround.blocks.partitions import Partitions, parse_partitions
from fewround.blocks.path_encoding import join_path
from fewround.blocks.pieces import read_piece_label
from fewround.columns.definitions import describe_field, describe_partition
from fewround.limits import MAXIMUM_LEVEL_COUNT
from fewround.parquet.footer import SNAPPY, UNCOMPRESSED, ZSTD, ChunkLocation, locate_chunks
from fewround.protocol.datasets import Piece
from fewround.protocol.schema import ColumnDefinition, decode_schema, encode_schema
from fewround.protocol.sources import Deletion

MAXIMUM_SEGMENT_ROWS = 2**20
MAXIMUM_SEGMENT_BYTES = 2**28  # of all the columns of a file, decoded
MINIMUM_SEGMENT_ROWS = 2**15  # smaller row groups share a segment
MAXIMUM_KEPT_ROW_BYTES = 64  # of all columns that a commit keeps before any model has used some

_PARQUET_MAGIC = b"PAR1"
_RUN_TYPES = {pa.int8(), pa.int16(), pa.int32(), pa.int64(), pa.float32(), pa.float64()}
_RUN_VALUE_BYTES = 2
_ARROW_BUFFER_BYTES = 2**20
_MEASURED_BATCH_ROWS = 2**10
_TEXT_COPY_COUNT = 4  # in memory at once, while Arrow decodes text without a dictionary
# More categories of an unordered column are likely identifiers, which must stay on the worker.
_MAXIMUM_UNORDERED_CATEGORY_COUNT = 256


class VectorReference(Struct, frozen=True, array_like=True, gc=False):
    """Stands for `FileView.kept_rows` until the block is read."""

    deletion: Deletion
    row_count: int  # of the file
    digest: bytes  # of the uncompressed bits


class FileView(Struct, frozen=True, array_like=True, gc=False):
    """How a table's block differs from its file. See `blocks.decoding.views`."""

    stored_names: tuple[tuple[str, str], ...] = ()  # each renamed column, and its name in the file
    kept_rows: bytes = b""  # a compressed bit for each stored row; empty if none is deleted
    stored_segments: tuple[tuple[int, int], ...] = ()  # with deleted rows, those of each segment
    vector: VectorReference | None = None


class RemoteObject(Struct, frozen=True, array_like=True, gc=False):
    """A file in shared storage."""

    uri: str
    etag: str
    version_id: str
    copy_path: str  # of the worker's copy, which exists only if its disk has room
    allowed_locations: tuple[str, ...]  # the worker's, for its child processes


class BlockFile(Struct, frozen=True, array_like=True, gc=False):
    """A readable file. For a piece, `block_id` and `partitions` are those of the parent."""

    path: str
    signature: Signature
    checksums: bytes
    block_id: str
    partitions: Partitions
    column_names: tuple[str, ...]  # without the partition columns
    # The rows of the block at which the file's segments begin, and the row at which it ends.
    segment_boundaries: tuple[int, ...]
    piece: Piece | None
    schema: bytes  # an encoded `Schema`, with the partition columns
    view: FileView | None = None  # the other fields, except for the checksums, describe its result
    remote: RemoteObject | None = None  # `path` is then only a label
    uncompressed_bytes: int = 0  # of its pages; 0 if release 0.6.0 has scanned it

    @property
    def all_names(self) -> tuple[str, ...]:
        """The stored columns, and then the partition columns that are not stored."""
        if not self.partitions:
            return self.column_names
        return tuple(dict.fromkeys((*self.column_names, *dict(self.partitions))))

    @property
    def start(self) -> int:
        return self.segment_boundaries[0]

    @property
    def stop(self) -> int:
        return self.segment_boundaries[-1]

    @property
    def size(self) -> int:
        return self.signature[2]

    def estimate_decoded_bytes(self) -> int:
        value_count = len(self.column_names) * (self.stop - self.start)
        return max(8 * value_count, self.uncompressed_bytes)


def is_timestamp_recent(status: os.stat_result) -> bool:
    """Return whether another write could still leave the file with the same timestamps."""
    has_fractions = status.st_ctime_ns % 10**9 != 0
    resolution_ns = 20_000_000 if has_fractions else 2 * 10**9
    return abs(time.time_ns() - status.st_ctime_ns) < resolution_ns


def inspect_file(
    directory: Path,
    path: str,
    on_progress: Callable[[], None] = lambda: None,
    get_partitions: Callable[[str], Partitions] = parse_partitions,
) -> BlockFile:
    """Hash the file at `directory / path` and read its footer.

    Raises `ValueError` if the content is at fault, and `OSError` or `FileChangedError` if the
    same file may be readable later.
    """
    partitions = get_partitions(path)
    with open_regular_file(join_path(directory, path)) as descriptor:
        status = os.fstat(descriptor)
        check_magic(descriptor, status.st_size)
        block_id, checksums = hash_file(descriptor, status.st_size, partitions, on_progress)
        signature = get_signature(status)
        if get_signature(os.fstat(descriptor)) != signature:
            raise FileChangedError
        file = VerifiedFile(descriptor, status.st_size, checksums)
        metadata = read_footer(file)
        piece = None
        if (label := read_piece_label(file, metadata)) is not None:
            label.check_partitions(partitions)
            block_id, partitions, piece = label.block_id, label.partitions, label.piece
        reader = open_arrow_reader(file, metadata)
        arrow_schema = restore_writer_types(reader.schema_arrow, metadata)
        schema = _encode_file_schema(file, reader, arrow_schema, partitions)
        start = piece.start if piece else 0
        group_sizes = _measure_prefixed_text(file, metadata, on_progress)
        for index in range(metadata.num_row_groups):
            group_sizes[index] += metadata.row_group(index).total_byte_size
        run_counts = _count_run_columns(file, metadata, arrow_schema)
    rows = _compute_segment_boundaries(metadata, group_sizes, run_counts)
    boundaries = tuple(start + row for row in rows)
    names = tuple(sys.intern(name) for name in arrow_schema.names)
    fields = path, signature, checksums, block_id, partitions, names, boundaries, piece, schema
    return BlockFile(*fields, uncompressed_bytes=min(max(group_sizes.total(), 0), sys.maxsize))


def update_description(directory: Path, file: BlockFile) -> BlockFile:
    """Add what release 0.6.0 did not record: the size of the pages, and each overlong order.

    It reads the footer and the dictionaries of categoricals, and raises as `inspect_file` does.
    """
    with open_regular_file(join_path(directory, file.path)) as descriptor:
        verified = VerifiedFile(descriptor, file.size, file.checksums)
        metadata = read_footer(verified)
        schema = decode_schema(file.schema) if file.schema else {}
        ordered = [name for name, is_ordered in list_categoricals(metadata).items() if is_ordered]
        names = [name for name in ordered if name in schema and schema[name].type.kind == "text"]
        names = _read_categories(verified, metadata, names)[1]
    marked = {name: replace(schema[name], has_unstored_order=True) for name in names}
    groups = map(metadata.row_group, range(metadata.num_row_groups))
    return replace(
        file,
        schema=encode_schema(schema | marked) if marked else file.schema,
        uncompressed_bytes=min(max(sum(x.total_byte_size for x in groups), 0), sys.maxsize),
    )


def read_footer(file: VerifiedFile, uses_arrow_schema: bool = True) -> pq.FileMetaData:
    footer = file.read_footer_bytes().tobytes()
    if not uses_arrow_schema:  # Arrow has no option to ignore the key
        footer = footer.replace(ARROW_SCHEMA_KEY, ARROW_SCHEMA_KEY.swapcase())
    try:
        return parse_footer(footer)
    except (pa.ArrowException, OSError) as error:
        raise ValueError(f"its Parquet footer is invalid ({str(error).strip()})") from error


def open_arrow_reader(
    file: VerifiedFile, metadata: pq.FileMetaData, dictionary_columns: list[int] | None = None
) -> pq.ParquetReader:
    """Open a reader that streams a row group of any size and starts no thread."""
    reader = pq.ParquetReader()
    reader.open(
        file,
        metadata=metadata,
        read_dictionary=dictionary_columns,
        buffer_size=_ARROW_BUFFER_BYTES,
        pre_buffer=False,
        coerce_int96_timestamp_unit="us",
        page_checksum_verification=True,
        arrow_extensions_enabled=True,  # Parquet's UUID type
    )
    return reader


def open_checked_reader(
    file: VerifiedFile,
    metadata: pq.FileMetaData,
    dictionary_columns: list[int] | None,
    footer_cache: FooterCache | None = None,
) -> CheckedReader:
    open_reader = partial(open_arrow_reader, file, dictionary_columns=dictionary_columns)
    return CheckedReader(open_reader, metadata, footer_cache=footer_cache)


def get_parquet_schema(metadata: pq.FileMetaData) -> pq.ParquetSchema:
    """Return `metadata.schema` without its reference cycle.

    The cycle would keep the parsed footer, about 1 KiB per column chunk, until a garbage
    collection. The collector counts objects, not their native memory, so one may be far off.
    """
    return pq.ParquetSchema(metadata)


def list_row_group_boundaries(metadata: pq.FileMetaData) -> list[int]:
    row_counts = [metadata.row_group(index).num_rows for index in range(metadata.num_row_groups)]
    if min(row_counts, default=0) < 0 or not sum(row_counts) == metadata.num_rows <= 2**40:
        raise ValueError("the row counts in its Parquet footer are inconsistent")
    return list(accumulate(row_counts, initial=0))


def check_magic(descriptor: int, size: int) -> None:
    if os.pread(descriptor, 4, 0) != _PARQUET_MAGIC:
        raise ValueError("it is not an unencrypted Parquet file")
    if size < 12 or os.pread(descriptor, 4, size - 4) != _PARQUET_MAGIC:
        raise ValueError("it has no Parquet footer, so it is truncated or still being written")


def _encode_file_schema(
    file: VerifiedFile, reader: pq.ParquetReader, arrow_schema: pa.Schema, partitions: Partitions
) -> bytes:
    metadata, names = reader.metadata, arrow_schema.names
    stored = _describe_fields(arrow_schema.remove_metadata().serialize().to_pybytes())
    pandas_columns = read_pandas_columns(metadata) if partitions else {}
    schema = {
        name: _describe_written_partition(text, pandas_columns.get(name, PandasColumn()))
        for name, text in partitions
        if text is not None and name not in names
    } | stored
    categoricals, text_names = list_categoricals(metadata) if metadata.num_rows else {}, []
    for name in categoricals:
        if (definition := schema.get(name)) is None:
            continue
        if definition.type.kind != "text":  # Parquet does not keep the order of such categories
            schema[name] = replace(definition, type=replace(definition.type, is_factor=True))
        elif name in stored:
            text_names.append(name)
    categories, unstored_names = _read_categories(file, metadata, text_names)
    unstored_names += [x.name for x in arrow_schema if UNSTORED_ORDER_KEY in (x.metadata or {})]
    for name in stored.keys() & unstored_names:
        schema[name] = replace(schema[name], has_unstored_order=True)
    for name, labels in categories.items():
        is_ordered, is_short = categoricals[name], len(labels) <= _MAXIMUM_UNORDERED_CATEGORY_COUNT
        if is_ordered or (is_short and list(labels) != sorted(labels)):
            schema[name] = replace(schema[name], categories=labels, is_unordered=not is_ordered)
    for name in list_null_columns(file.read_footer_bytes(), reader) if metadata.num_rows else ():
        if name in stored:
            schema[name] = replace(schema[name], has_only_nulls=True)
    return _intern_bytes(encode_schema(schema))


def _describe_written_partition(text: str, column: PandasColumn) -> ColumnDefinition:
    """Arrow writes an instant as UTC with the suffix Z, so only `column` has its zone."""
    definition = describe_partition(text, column.get_partition_kind(text))
    if definition.type.kind == "timestamp" and text.endswith("Z"):
        return replace(definition, type=replace(definition.type, time_zone=column.get_local_zone()))
    return definition


@lru_cache(64)
def _describe_fields(content: bytes) -> dict[str, ColumnDefinition]:
    """Return the definitions of a serialized Arrow schema."""
    fields = pa.ipc.read_schema(pa.py_buffer(content))
    return {
        field.name: definition
        for field in fields
        if fields.get_field_index(field.name) >= 0 and (definition := describe_field(field))
    }


@lru_cache(1024)
def _intern_bytes(content: bytes) -> bytes:
    return content


def _read_categories(
    file: VerifiedFile, metadata: pq.FileMetaData, names: list[str]
) -> tuple[dict[str, tuple[str, ...]], list[str]]:
    """Return the categories of the categoricals `names`, and those whose order is not stored."""
    if not names:
        return {}, []
    reader = open_arrow_reader(file, metadata, list_categorical_indices(metadata))
    try:
        dictionaries = read_dictionaries(reader, names)
        categories = {
            name: tuple(labels.cast(pa.large_string()).to_pylist())
            for name, labels in dictionaries.items()
            if 1 < len(labels) <= MAXIMUM_LEVEL_COUNT
        }
        return categories, list_unstored_orders(reader, dictionaries)
    except (pa.ArrowException, OSError) as error:
        if getattr(error, "errno", None):
            raise
        return {}, []  # whatever reads the columns reports invalid content


def _measure_prefixed_text(
    file: VerifiedFile, metadata: pq.FileMetaData, on_progress: Callable[[], None]
) -> Counter[int]:
    """Return, by row group, the bytes that decoding its DELTA_BYTE_ARRAY columns takes.

    The footer has only their size without the shared prefixes.
    """
    locations = locate_chunks(
        file.read_footer_bytes(), metadata.num_row_groups, metadata.num_columns
    )
    groups, indices = locations[:, :, ChunkLocation._fields.index("has_prefixed_text")].nonzero()
    sizes, reader = Counter[int](), None
    for group, index in zip(groups.tolist(), indices.tolist(), strict=True):
        try:
            reader = reader or open_arrow_reader(file, read_footer(file, uses_arrow_schema=False))
            for batch in reader.iter_batches(_MEASURED_BATCH_ROWS, [group], [index], False):
                sizes[group] += _TEXT_COPY_COUNT * batch.get_total_buffer_size()
                on_progress()
        except (pa.ArrowException, OSError) as error:  # whatever reads the column reports it
            if getattr(error, "errno", None):
                raise
    return sizes


def _count_run_columns(
    file: VerifiedFile, metadata: pq.FileMetaData, schema: pa.Schema
) -> Counter[int]:
    """Count, by row group, the chunks that are mostly runs of dictionary indices, such as claims.

    The page decoder keeps their indices. Only a file with many columns is examined.
    """
    counts, column_count = Counter[int](), metadata.num_columns
    is_narrow = (
        8 * column_count * min(metadata.num_rows, MAXIMUM_SEGMENT_ROWS) <= MAXIMUM_SEGMENT_BYTES
    )
    if is_narrow or len(schema) != column_count:
        return counts
    is_plain = np.array([field.type in _RUN_TYPES for field in schema])
    locations = locate_chunks(file.read_footer_bytes(), metadata.num_row_groups, column_count)
    for index, (start, stop) in enumerate(pairwise(list_row_group_boundaries(metadata))):
        chunks = ChunkLocation(*locations[index].T)
        is_small = 8 * (chunks.stop - chunks.start) < stop - start
        is_decoded = is_plain & np.isin(chunks.codec, (UNCOMPRESSED, SNAPPY, ZSTD))
        counts[index] = int(np.count_nonzero(is_small & is_decoded & chunks.has_dictionary))
    return counts


def _compute_segment_boundaries(
    metadata: pq.FileMetaData, group_sizes: Counter[int], run_counts: Counter[int]
) -> list[int]:
    """Divide a file into segments, the units of decoding and caching.

    A segment is part of a large row group, one row group, or several small ones.
    """
    boundaries = [0]
    for index, (start, stop) in enumerate(pairwise(list_row_group_boundaries(metadata))):
        row_count = stop - start
        if not row_count:
            continue
        value_bytes = 8 * metadata.num_columns - (8 - _RUN_VALUE_BYTES) * run_counts[index]
        row_bytes = max(value_bytes, group_sizes[index] // row_count, 1)
        row_limit = max(min(MAXIMUM_SEGMENT_ROWS, MAXIMUM_SEGMENT_BYTES // row_bytes), 256)
        is_shared = row_count < MINIMUM_SEGMENT_ROWS and len(boundaries) > 1
        if is_shared and stop - boundaries[-2] <= min(row_limit, 4 * MINIMUM_SEGMENT_ROWS):
            boundaries[-1] = stop
            continue
        segment_count = -(-row_count // row_limit)
        boundaries += (start + row_count * (n + 1) // segment_count for n in range(segment_count))
    return boundaries
