"""Segments in memory, and the comparison of their rows with their sources'."""

import io
from collections import Counter

import numpy as np

from fewround.columns.construction import convert_column
from fewround.columns.operations import get_values
from fewround.protocol.rows import Batch
from fewround.segments.buffers import open_segment
from fewround.segments.builder import SegmentBuilder
from fewround.segments.format import LANE_COUNT, MAXIMUM_HEIGHT, SPARSE_ROLES, SegmentHints
from fewround.segments.reader import iterate_merged_batches, iterate_sparse_batches


class MemoryBuilder(SegmentBuilder):
    def __init__(self, hints=None, **options):
        self.file, self.sparse_file = io.BytesIO(), io.BytesIO()
        super().__init__(self.file, self.sparse_file, hints or SegmentHints(), **options)

    def finish_segment(self):
        self.finish()
        return open_segment(self.file.getvalue(), self.sparse_file.getvalue())


def build_segment(batches, hints=None, **options):
    builder = MemoryBuilder(hints, **options)
    for batch in batches:
        builder.add_batch(batch)
    return builder.finish_segment()


def build_source_segment(sources, hints=None, **options):
    """Return the segment of the `TableSource`s `sources`."""
    batches = (batch for item in sources for batch in item.iterate_batches(item.column_names))
    return build_segment(batches, hints, **options)


def create_batches(table, block_id, batch_row_count=2**20):
    return [
        Batch(
            block_id,
            start,
            len(rows := table.slice(start, batch_row_count)),
            {name: convert_column(rows[name]) for name in table.column_names},
            table.column_names,
        )
        for start in range(0, len(table), batch_row_count)
    ]


def list_rows(batch, names):
    """Return tuples in which a float is its bits, and a null is None."""
    lists = []
    for name in names:
        column = batch.columns[name]
        values = get_values(column)
        values = values.view(f"u{values.itemsize}") if values.dtype.kind == "f" else values
        assert len(values) == batch.row_count
        nulls = False if column.nulls is None else column.nulls
        lists.append(np.where(nulls, None, values.astype(object)).tolist())
    return list(zip(*lists, strict=True)) if names else [()] * batch.row_count


def count_batch_rows(batches, names):
    return Counter(row for batch in batches for row in list_rows(batch, names))


def count_segment_rows(segment, is_selected, names):
    """Return the multiset of the selected sources' rows."""
    counts = Counter()
    for batch, multiplicities in iterate_merged_batches(segment, is_selected, names):
        for row, count in zip(list_rows(batch, names), multiplicities.tolist(), strict=True):
            assert count > 0
            counts[row] += int(count)
    sparse_names = [name for name in names if segment.roles[name] in SPARSE_ROLES]
    (fill,) = list_rows(Batch("", 0, 1, segment.fill_columns, ()), sparse_names)
    fills = dict(zip(sparse_names, fill, strict=True))
    for batch in iterate_sparse_batches(segment, is_selected, names, sparse_names):
        for row in list_rows(batch, names):
            counts[tuple(map(fills.get, names, row))] -= 1
            counts[row] += 1
    assert min(counts.values(), default=0) >= 0
    return +counts


def check_format(segment):
    """Assert what `segments.format` promises to the kernels."""
    source_counts = np.bincount(segment.entries.source_indices, segment.entries.row_counts)
    assert source_counts.tolist() == [stop - start for _, start, stop in segment.sources]
    for part in segment.parts:
        assert all(part.has_column(name) for name, role in segment.roles.items() if role == "key")
        assert part.lane_codes.shape == (len(part.heights), len(part.inner_groups), LANE_COUNT)
        assert 1 <= part.heights.min() <= part.heights.max() <= MAXIMUM_HEIGHT
        heights = np.split(part.heights.astype(int), part.slice_starts[1:-1])
        assert [item.sum() for item in heights] == np.diff(part.step_starts).tolist()
        assert all(len(item) and (np.diff(item) <= 0).all() for item in heights)
        assert all(len(column.values) == part.slot_count for column in part.columns.values())
        histories = part.histories
        assert (histories.parents[1:] < np.arange(1, len(histories.parents))).all()
        assert np.count_nonzero(histories.codes[0]) == part.merged_row_count
    for chunk in segment.sparse_chunks:
        for item in chunk.sparse_columns.values():
            assert (np.diff(item.row_indices.astype(int)) > 0).all()


def check_subsets(generator, segment, batches_by_source):
    check_format(segment)
    names = list(segment.roles)
    for share in (1, 0.5, 0.2):
        is_selected = generator.random(len(segment.sources)) < share
        batches = [
            batch for index in np.flatnonzero(is_selected) for batch in batches_by_source[index]
        ]
        assert count_segment_rows(segment, is_selected, names) == count_batch_rows(batches, names)
        names = [name for name in names if generator.random() < 0.5]
