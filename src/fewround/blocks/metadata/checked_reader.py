"""Arrow's reader, corrected for two kinds of integer column.

Arrow discards the excess bits of an 8- or 16-bit integer, and rejects the deltas of 33 bits that
DuckDB writes for 32-bit integers. Both are read through a footer that states a wider type, and then
cast to their own type, which checks their range.
"""

from collections.abc import Callable, Iterator, Sequence

import pyarrow as pa
import pyarrow.parquet as pq

from fewround.parquet.footer import PHYSICAL_TYPES, replace_column_types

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
        widths = self._choose_narrow_widths(column_indices)
        groups, row_count = range(group_index, self._metadata.num_row_groups), 0
        try:
            for batch in self._read_groups(batch_size, groups, column_indices, widths):
                row_count += len(batch)
                yield batch
            return
        except OSError as error:
            indices = self._list_int32_columns(column_indices)
            if error.errno is not None or not indices:  # an error of decoding has no `errno`
                raise
        for group in groups:  # each may have another encoding; `row_count` rows are skipped
            if row_count >= (group_row_count := self._metadata.row_group(group).num_rows):
                row_count -= group_row_count
                continue
            wide = {index: 64 for index in indices if not self._is_decodable(group, index)}
            for batch in self._read_groups(batch_size, [group], column_indices, widths | wide):
                if row_count < len(batch):
                    yield batch[row_count:]
                row_count = max(row_count - len(batch), 0)

    def _choose_narrow_widths(self, column_indices: list[int] | None) -> dict[int, int]:
        """Return the width 32 for the index of each flat integer of 8 or 16 bits."""
        schema, paths, widths = self.arrow_reader.schema_arrow, self.arrow_reader.column_paths, {}
        for index in range(len(paths)) if column_indices is None else column_indices:
            if len(paths[index]) == 1 and schema.get_field_index(paths[index][0]) >= 0:
                arrow_type = schema.field(paths[index][0]).type
                if pa.types.is_integer(arrow_type) and arrow_type.bit_width < 32:
                    widths[index] = 32
        return widths

    def _list_int32_columns(
        self,
        column_indices: list[int] | None,
        logical_types: Sequence[str] = ("NONE", "INT", "DATE"),
    ) -> list[int]:
        """Return the leaves, flat or nested, that store one of `logical_types` as INT32."""
        schema = pq.ParquetSchema(self._metadata)
        indices = range(len(schema)) if column_indices is None else column_indices
        return [
            index
            for index in indices
            if schema[index].physical_type == "INT32"
            and schema[index].logical_type.type in logical_types
        ]

    def _is_decodable(self, group_index: int, column_index: int) -> bool:
        """A chunk that fails for another cause than wide deltas also fails as INT64."""
        try:
            for _ in self.arrow_reader.iter_batches(2**16, [group_index], [column_index], False):
                pass
        except OSError as error:
            if error.errno is not None:
                raise
            return False
        return True

    def _read_groups(
        self,
        batch_size: int,
        groups: Sequence[int],
        column_indices: list[int] | None,
        bit_widths: dict[int, int],
    ) -> Iterator[pa.RecordBatch]:
        """Read each column of `bit_widths` with that width, and cast it to its own type."""
        reader, schemas = self.arrow_reader, []
        if bit_widths:
            schemas.append(reader.schema_arrow)
            reader = self._open_reader(self._get_footer(bit_widths))
        if dates := self._list_int32_columns(list(bit_widths), ["DATE"]):
            footer = self._get_footer(bit_widths | dict.fromkeys(dates, 32))
            schemas.insert(0, self._open_reader(footer).schema_arrow)  # int64 has no cast to a date
        for batch in reader.iter_batches(batch_size, groups, column_indices, self._uses_threads):
            for schema in schemas:
                fields = schema if column_indices is None else map(schema.field, batch.schema.names)
                batch = _narrow_batch(batch, pa.schema(fields, schema.metadata))
            yield batch

    def _get_footer(self, bit_widths: dict[int, int]) -> pq.FileMetaData:
        """Return a footer with `bit_widths`. One serves all 8- and 16-bit columns of the file."""
        for key, footer in self._footer_cache.items():
            if key.issuperset(bit_widths.items()):
                return footer
        narrow_widths = self._choose_narrow_widths(None)
        widths = narrow_widths | bit_widths
        footer = _widen_integers(self._metadata, widths)
        if widths == narrow_widths:
            self._footer_cache[frozenset(widths.items())] = footer
        return footer


def _widen_integers(metadata: pq.FileMetaData, bit_widths: dict[int, int]) -> pq.FileMetaData:
    """Return `metadata` with `bit_widths` for INT32 columns. Arrow cannot edit it."""
    stream = pa.BufferOutputStream()
    metadata.write_metadata_file(stream)
    footer = replace_column_types(
        stream.getvalue().to_pybytes()[4:-8],  # without the magic numbers and the size
        metadata.num_row_groups,
        metadata.num_columns,
        {index: PHYSICAL_TYPES[f"INT{width}"] for index, width in bit_widths.items()},
    )
    reader = pq.ParquetReader()
    reader.open(pa.BufferReader(footer + len(footer).to_bytes(4, "little") + b"PAR1"))
    return reader.metadata


def _narrow_batch(batch: pa.RecordBatch, schema: pa.Schema) -> pa.RecordBatch:
    arrays = []
    for array, field in zip(batch.columns, schema, strict=True):
        try:
            arrays.append(array if array.type == field.type else array.cast(field.type))
        except pa.ArrowInvalid as error:
            message = f"column {field.name!r} has a value outside the range of {field.type}"
            raise ValueError(message) from error
    return pa.RecordBatch.from_arrays(arrays, schema=schema)
