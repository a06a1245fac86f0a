"""Arrow's reader, corrected for two kinds of integer column.

Arrow discards the excess bits of an 8- or 16-bit integer, and rejects the deltas of 33 bits that
DuckDB writes for 32-bit integers. Both are read through a footer that states a wider type, and then
cast to their own type, which checks their range.
"""

import re
from collections.abc import Callable, Iterator, Sequence

import pyarrow as pa
import pyarrow.parquet as pq

_WIDE_DELTA_ERROR = re.compile("delta bit width|Init(Block|Header) EOF")  # Arrow's messages
# In Thrift's compact protocol, as Arrow writes it. A leaf SchemaElement has its type, a type
# length, a repetition and a name; then integers such as a converted type, and a logical type.
# The part after the name need match only for integers and dates.
_ELEMENT = (
    rb"\x15[\x00-\x0e](?P<fields>(?:\x25|\x15[\x80-\xff]{0,4}.\x15)[\x00\x02\x04]\x18%b)"
    rb"(?:(?:[\x15\x25\x35\x45\x55][\x80-\xff]{0,4}[\x00-\x7f]){0,5}"
    rb"(?:.(?:\xac\x13..|\x6c)\x00\x00)?\x00)?"
)
# A ColumnMetaData begins with its type, its encodings and its path.
_CHUNK_START = rb"\x15\x02(?P<fields>\x19.[\x00-\x14]{0,14}\x19\x18%b)"
_TYPE_FIELDS = {32: b"\x15\x02", 64: b"\x15\x04"}  # by bit width
# With this unassigned logical type, Arrow reads the physical type, and decodes no statistics.
_ELEMENT_END = b"\x6c\x9c\x00\x00\x00"

FooterCache = dict[frozenset[tuple[int, int]], pq.FileMetaData]  # by column indices and bit widths


class CheckedReader:
    def __init__(
        self,
        open_reader: Callable[[pq.FileMetaData], pq.ParquetReader],
        metadata: pq.FileMetaData,
        uses_threads: bool = False,
        footer_cache: FooterCache | None = None,
    ) -> None:
        """The readers of one file share `footer_cache`, since a parsed footer can be large."""
        self._footer_cache = {} if footer_cache is None else footer_cache
        self.arrow_reader = open_reader(metadata)
        self._open_reader, self._metadata, self._uses_threads = open_reader, metadata, uses_threads

    def iterate_batches(
        self, batch_size: int, group_index: int = 0, column_indices: list[int] | None = None
    ) -> Iterator[pa.RecordBatch]:
        """Yield the rows from row group `group_index` on, or raise `ValueError` for a value."""
        types = self._list_integer_types(column_indices)
        widths = _choose_narrow_widths(types)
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
        """Return, by index, the types of the flat dates and integers of at most 32 bits."""
        schema, paths, types = self.arrow_reader.schema_arrow, self.arrow_reader.column_paths, {}
        for index in range(len(paths)) if column_indices is None else column_indices:
            if len(paths[index]) == 1 and schema.get_field_index(paths[index][0]) >= 0:
                arrow_type = schema.field(paths[index][0]).type
                is_integer = pa.types.is_integer(arrow_type) and arrow_type.bit_width <= 32
                if is_integer or pa.types.is_date32(arrow_type):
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
            reader = self._open_reader(self._get_footer(bit_widths))
        for batch in reader.iter_batches(batch_size, groups, column_indices, self._uses_threads):
            if bit_widths:
                fields = schema if column_indices is None else map(schema.field, batch.schema.names)
                batch = _narrow_batch(batch, pa.schema(fields, schema.metadata))
            yield batch

    def _get_footer(self, bit_widths: dict[int, int]) -> pq.FileMetaData:
        """Return a footer with `bit_widths`. One serves all 8- and 16-bit columns of the file."""
        for key, footer in self._footer_cache.items():
            if key.issuperset(bit_widths.items()):
                return footer
        narrow_widths = _choose_narrow_widths(self._list_integer_types(None))
        widths = narrow_widths | bit_widths
        footer = _widen_integers(self._metadata, self.arrow_reader.column_paths, widths)
        if widths == narrow_widths:
            self._footer_cache[frozenset(widths.items())] = footer
        return footer


def _choose_narrow_widths(types: dict[int, pa.DataType]) -> dict[int, int]:
    return {index: 32 for index, item in types.items() if item.bit_width < 32}


def _widen_integers(
    metadata: pq.FileMetaData, paths: list[list[str]], bit_widths: dict[int, int]
) -> pq.FileMetaData:
    """Return `metadata` with `bit_widths` for flat INT32 columns. Arrow cannot edit it."""
    stream = pa.BufferOutputStream()
    metadata.write_metadata_file(stream)
    widths = {_encode_text(paths[index][0]): width for index, width in bit_widths.items()}
    names = b"(?P<text>%b)" % b"|".join(map(re.escape, widths))
    # A nested column may have the same name. Elements match in the order of `paths`.
    matched_indices = (i for i, path in enumerate(paths) if _encode_text(path[-1]) in widths)

    def widen_type(match: re.Match[bytes]) -> bytes:
        return _TYPE_FIELDS[widths[match["text"]]] + match["fields"]

    def widen_element(match: re.Match[bytes]) -> bytes:
        is_widened = next(matched_indices, None) in bit_widths
        return widen_type(match) + _ELEMENT_END if is_widened else match[0]

    footer = stream.getvalue().to_pybytes()[4:-8]  # without the magic numbers and the size
    for pattern, replacement in ((_ELEMENT, widen_element), (_CHUNK_START, widen_type)):
        footer = re.sub(pattern % names, replacement, footer, flags=re.DOTALL)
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
            is_wide_date = (array.type, field.type) == (pa.int64(), pa.date32())
            values = array.cast(pa.int32()) if is_wide_date else array
            arrays.append(values if values.type == field.type else values.cast(field.type))
        except pa.ArrowInvalid as error:
            message = f"column {field.name!r} has a value outside the range of {field.type}"
            raise ValueError(message) from error
    return pa.RecordBatch.from_arrays(arrays, schema=schema)
