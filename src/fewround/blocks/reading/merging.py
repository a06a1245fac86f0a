"""Merges small files into one batch, since the fixed cost of a batch exceeds that of their rows.

Most columns are decoded for all the files at once. The others are decoded and cached for each
file, and then concatenated.
"""

from collections.abc import Iterable, Iterator, Sequence

import msgspec
import xxhash

from fewround.blocks.reading.reader import BlockReader
from fewround.blocks.records import MAXIMUM_SEGMENT_BYTES, MINIMUM_SEGMENT_ROWS, BlockFile
from fewround.columns.construction import concatenate_columns
from fewround.protocol.messages import RowRange, count_rows
from fewround.protocol.rows import MERGED_ID_PREFIX, Batch

_MAXIMUM_ROW_COUNT = 2**18
_MAXIMUM_FILE_COUNT = 128  # a task cannot be interrupted while one batch is decoded


def iterate_block_batches(
    reader: BlockReader, dataset: str, ranges: Sequence[RowRange], column_names: Sequence[str]
) -> Iterator[Batch]:
    """Yield the rows of `ranges` in order, in batches that each belong to one block."""
    for block_id, start, stop in ranges:
        yield from reader.iterate_batches(dataset, block_id, start, stop, column_names)


def iterate_merged_batches(
    reader: BlockReader, dataset: str, ranges: Sequence[RowRange], column_names: Sequence[str]
) -> Iterator[Batch]:
    """Yield the same rows, with adjacent small files merged if their columns have one type."""
    group: list[BlockFile] = []
    row_count = byte_count = 0
    for index, (block_id, start, stop) in enumerate(ranges):
        is_small = len(ranges) > 1 and stop - start < MINIMUM_SEGMENT_ROWS
        file = reader.find_unchanged_file(dataset, block_id, start, stop) if is_small else None
        is_full = row_count >= _MAXIMUM_ROW_COUNT or len(group) == _MAXIMUM_FILE_COUNT
        file_bytes = file.estimate_decoded_bytes() if file else 0
        is_full |= byte_count + file_bytes > MAXIMUM_SEGMENT_BYTES
        if group and (file is None or is_full or file.all_names != group[0].all_names):
            yield from _merge_files(dataset, group, reader, column_names)
            group, row_count, byte_count = [], 0, 0
        if file is None:
            for next_range in ranges[index + 1 : index + 2]:
                reader.prefetch_rows(dataset, *next_range, column_names)
            yield from reader.iterate_batches(dataset, block_id, start, stop, column_names)
        else:
            group.append(file)
            row_count += stop - start
            byte_count += file_bytes
    if group:
        yield from _merge_files(dataset, group, reader, column_names)


def _merge_files(
    dataset: str, files: Sequence[BlockFile], reader: BlockReader, column_names: Sequence[str]
) -> Iterable[Batch]:
    """Return one batch, or those of the blocks if a column's type differs between them."""
    ranges = [(file.block_id, file.start, file.stop) for file in files]
    if len(files) == 1:
        return iterate_block_batches(reader, dataset, ranges, column_names)
    merged_id = MERGED_ID_PREFIX + xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode(ranges))
    all_names = files[0].all_names
    rows, row_count = (ranges[0][0], merged_id), count_rows(ranges)
    names = [name for name in all_names if name in column_names]
    columns = {name: item for name in names if (item := reader.find_column(rows, name))}
    missing_names = [name for name in names if name not in columns]
    columns |= reader.decode_files(dataset, files, missing_names) if missing_names else {}
    remaining_names = [name for name in names if name not in columns]
    if names and not reader.can_merge_files(files, remaining_names):
        return iterate_block_batches(reader, dataset, ranges, column_names)
    if remaining_names:
        batches = list(iterate_block_batches(reader, dataset, ranges, remaining_names))
        for name in remaining_names:
            if column := concatenate_columns([batch.columns[name] for batch in batches]):
                columns[name] = column
    for name in filter(columns.__contains__, missing_names):
        reader.add_decoded_column(rows, name, columns[name])
    if not columns.keys() >= set(names):
        return iterate_block_batches(reader, dataset, ranges, column_names)
    reader.record_columns(dataset, rows, columns)
    return [Batch(merged_id, 0, row_count, columns, all_names, merged_ranges=ranges)]
