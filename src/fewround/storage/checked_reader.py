"""Arrow's reader, corrected for two kinds of integer column.

Arrow discards the excess bits of an 8- or 16-bit integer, and rejects the deltas of 33 bits that
DuckDB writes for 32-bit integers. Both are read through a footer that states a wider type, and then
cast to their own type, which checks their range.
"""

import re
from collections.abc import Callable, Iterator, Sequence
from functools import partial

import pyarrow as pa
import pyarrow.parquet as pq

_WIDE_DELTA_ERROR = re.compile("delta bit width|Init(Block|Header) EOF")  # Arrow's messages
# In Thrift's compact protocol, as Arrow writes it. A SchemaElement of INT32 has its type, a type
# length, a repetition and a name; then integers such as a converted type, and a logical type.
_ELEMENT = (
    rb"\x15\x02(?P<fields>(?:\x25|\x15.\x15)[\x00\x02]\x18%b)"
    rb"(?:[\x15\x25\x35\x45\x55][\x80-\xff]{0,4}[\x00-\x7f]){0,5}(?:.\xac\x13..\x00\x00)?\x00"
)
# A ColumnMetaData begins with its type, its encodings and its path.
_CHUNK_START = rb"\x15\x02(?P<fields>\x19.[\x00-\x14]{0,14}\x19\x18%b)"
_TYPE_FIELDS = {32: b"\x15\x02", 64: b"\x15\x04"}  # by bit width
# With this unassigned logical type, Arrow reads the physical type, and decodes no statistics.
_ELEMENT_END = b"\x6c\x9c\x00\x00\x00"


class CheckedReader:
    def __init__(
        self,
        open_reader: Callable[[pq.FileMetaData], pq.ParquetReader],
        metadata: pq.FileMetaData,
        uses_threads: bool = False,
    ) -> None:
        self.arrow_reader = open_reader(metadata)
        self._open_reader, self._metadata, self._uses_threads = open_reader, metadata, uses_threads

    def iterate_batches(
        self, batch_size: int, group_index: int = 0, column_indices: list[int] | None = None
    ) -> Iterator[pa.RecordBatch]:
        """Yield the rows from row group `group_index` on, or raise `ValueError` for a value."""
        types = self._list_integer_types(column_indices)
        widths = {index: 32 for index, item in types.items() if item.bit_width < 32}
        groups, row_count = range(group_index, self._metadata.num_row_groups), 0
        try:
            for batch in self._read_groups(batch_size, groups, column_indices, widths):
                row_count += len(batch)
                yield batch
            return
        except OSError as error:
            if not _WIDE_DELTA_ERROR.search(str(error)):
                raise
        for group in groups:  # each may have another encoding; `row_count` rows are skipped
            if row_count >= (group_row_count := self._metadata.row_group(group).num_rows):
                row_count -= group_row_count
                continue
            wide = {index: 64 for index in types if self._has_wide_deltas(group, index)}
            for batch in self._read_groups(batch_size, [group], column_indices, widths | wide):
                if row_count < len(batch):
                    yield batch[row_count:]
                row_count = max(row_count - len(batch), 0)

    def _list_integer_types(self, column_indices: list[int] | None) -> dict[int, pa.DataType]:
        """Return, by index, the types of the flat integer columns of at most 32 bits."""
        schema, paths, types = self.arrow_reader.schema_arrow, self.arrow_reader.column_paths, {}
        for index in range(len(paths)) if column_indices is None else column_indices:
            if len(paths[index]) == 1 and schema.get_field_index(paths[index][0]) >= 0:
                arrow_type = schema.field(paths[index][0]).type
                if pa.types.is_integer(arrow_type) and arrow_type.bit_width <= 32:
                    types[index] = arrow_type
        return types

    def _has_wide_deltas(self, group_index: int, column_index: int) -> bool:
        try:
            for _ in self.arrow_reader.iter_batches(2**16, [group_index], [column_index], False):
                pass
        except OSError as error:
            if not _WIDE_DELTA_ERROR.search(str(error)):
                raise
            return True
        return False

    def _read_groups(
        self,
        batch_size: int,
        groups: Sequence[int],
        column_indices: list[int] | None,
        bit_widths: dict[int, int],
    ) -> Iterator[pa.RecordBatch]:
        """Read each column of `bit_widths` with that width, and cast it to its own type."""
        reader, schema = self.arrow_reader, self.arrow_reader.schema_arrow
        if bit_widths:
            paths = reader.column_paths
            widths = {paths[index][0]: width for index, width in bit_widths.items()}
            reader = self._open_reader(_widen_integers(self._metadata, widths))
        for batch in reader.iter_batches(batch_size, groups, column_indices, self._uses_threads):
            if bit_widths:
                fields = schema if column_indices is None else map(schema.field, batch.schema.names)
                batch = _narrow_batch(batch, pa.schema(fields, schema.metadata))
            yield batch


def _widen_integers(metadata: pq.FileMetaData, bit_widths: dict[str, int]) -> pq.FileMetaData:
    """Return `metadata` with `bit_widths` for the named INT32 columns. Arrow cannot edit it."""
    stream = pa.BufferOutputStream()
    metadata.write_metadata_file(stream)
    widths = {_encode_text(name): width for name, width in bit_widths.items()}
    names = b"(?P<text>%b)" % b"|".join(map(re.escape, widths))

    def widen_type(suffix: bytes, match: re.Match[bytes]) -> bytes:
        return _TYPE_FIELDS[widths[match["text"]]] + match["fields"] + suffix

    footer = stream.getvalue().to_pybytes()[4:-8]  # without the magic numbers and the size
    for pattern, suffix in ((_ELEMENT, _ELEMENT_END), (_CHUNK_START, b"")):
        footer = re.sub(pattern % names, partial(widen_type, suffix), footer, flags=re.DOTALL)
    reader = pq.ParquetReader()
    reader.open(pa.BufferReader(footer + len(footer).to_bytes(4, "little") + b"PAR1"))
    return reader.metadata


def _encode_text(text: str) -> bytes:
    """Return `text` in UTF-8, after its length as a varint."""
    content, prefix = text.encode(), bytearray()
    length = len(content)
    while length >= 128:
        length, remainder = divmod(length, 128)
        prefix.append(128 + remainder)
    return bytes([*prefix, length]) + content


def _narrow_batch(batch: pa.RecordBatch, schema: pa.Schema) -> pa.RecordBatch:
    arrays = []
    for array, field in zip(batch.columns, schema, strict=True):
        try:
            arrays.append(array if array.type == field.type else array.cast(field.type))
        except pa.ArrowInvalid as error:
            message = f"column {field.name!r} has a value outside the range of {field.type}"
            raise ValueError(message) from error
    return pa.RecordBatch.from_arrays(arrays, schema=schema)
