"""Text and rare flags take no memory beyond the limits of a builder and of the cache."""

from contextlib import nullcontext
from unittest.mock import Mock

import numpy as np
import pyarrow as pa
import pytest

from fewround.columns.construction import count_column_bytes
from fewround.segments import builder as builder_module
from fewround.segments import packer, sparse
from fewround.segments.buffers import CHECKSUM_BYTES
from fewround.segments.format import SegmentHints, SegmentMismatchError
from fewround.worker.segments.columns import choose_columns
from fewround.worker.segments.files import BufferFile
from fewround.worker.segments.records import BufferRecord
from fewround.worker.segments.task_memory import TaskMemory
from tests.support.allocations import measure_allocations
from tests.support.segments import (
    MemoryBuilder,
    build_segment,
    count_batch_rows,
    count_segment_rows,
    create_batches,
)

ROW_COUNT, NOTE_LENGTH = 2**17, 600
NOTE_HINTS = SegmentHints(response_names=frozenset({"note"}))


def create_claims():
    rows = np.arange(ROW_COUNT)
    has_claim = rows % 50 == 0
    notes = [str(row).ljust(NOTE_LENGTH, ".") if row % 50 == 0 else None for row in rows.tolist()]
    causes = pa.array(np.array(["fire", "theft", "storm"])[rows % 3], mask=~has_claim)
    columns = {"region": rows % 7, "claims": has_claim.astype(int), "note": notes, "cause": causes}
    return create_batches(pa.table(columns), "block", 2**13)


def draw_flags(count, share, row_count=2**12):
    generator = np.random.default_rng(0)
    return {f"diagnosis_{index}": generator.random(row_count) < share for index in range(count)}


def test_notes_that_no_model_reads_are_not_packed():
    assert build_segment(create_claims()).roles.keys() == {"region", "claims", "cause"}


def test_chunks_of_the_sparse_table_are_limited_in_bytes(monkeypatch):
    monkeypatch.setattr(sparse, "_CHUNK_BYTES", 2**18)
    segment = build_segment(batches := create_claims(), NOTE_HINTS)
    for chunk in segment.sparse_chunks:
        assert count_column_bytes(chunk.sparse_columns["note"].column) < 2**19
    rows = count_segment_rows(segment, np.ones(1, np.bool_), ["note", "cause"])
    assert rows == count_batch_rows(batches, ["note", "cause"])


def test_text_is_charged_as_strings_and_can_be_evicted():
    builder = MemoryBuilder(NOTE_HINTS)
    for batch in create_claims():
        builder.add_batch(batch)
    builder.finish()
    content = memoryview(builder.sparse_file.getvalue())
    record = BufferRecord(len(content), bytes(content[-CHECKSUM_BYTES:]))
    file = BufferFile(content, record, False, Mock())
    text_bytes = ROW_COUNT // 50 * NOTE_LENGTH

    def read_items(limit_bytes):
        file.limit_arrays(limit_bytes)
        with TaskMemory(None, Mock(), nullcontext).activate(nullcontext):
            assert sum(len(chunk.row_offsets) for chunk in file) == ROW_COUNT // 50 + 1

    assert measure_allocations(read_items, 0).retained_bytes < text_bytes / 20
    assert file.resident_bytes < text_bytes / 20
    assert text_bytes < measure_allocations(read_items, 2**30).retained_bytes < file.resident_bytes


def test_segment_ends_once_its_labels_are_too_long(monkeypatch):
    monkeypatch.setattr(packer, "_MAXIMUM_CHARACTER_COUNT", 2**20)
    with pytest.raises(SegmentMismatchError, match="characters"):
        build_segment(create_claims(), SegmentHints(key_names=frozenset({"note"})))


@pytest.mark.parametrize(
    ("dtype", "count", "share", "is_packed"),
    [
        (bool, 500, 0.01, False),
        (bool, 30, 0.01, True),
        (float, 500, 0.04, False),
        (float, 120, 0.005, True),
    ],
)
def test_rare_values_count_towards_the_width_of_a_table(dtype, count, share, is_packed):
    columns = {name: flags.astype(dtype) for name, flags in draw_flags(count, share).items()}
    (batch,) = create_batches(pa.table(columns), "block")
    assert choose_columns(batch, {"age"}, []) == {"age", *(columns if is_packed else ())}


def test_part_with_many_flags_fits_the_memory_of_its_builder():
    columns, memory_bytes = draw_flags(128, 0.1, 2**18), 2**23
    hints = SegmentHints(key_names=frozenset(columns))
    batches = create_batches(pa.table(columns), "block", 2**16)
    segment = build_segment(batches, hints, memory_bytes=memory_bytes)
    assert segment.merged_row_count > 0.99 * 2**18
    for part in segment.parts:
        assert sum(map(count_column_bytes, part.columns.values())) < 1.5 * memory_bytes


def test_rows_that_exceed_the_smallest_tables_are_refused_after_a_small_sample(monkeypatch):
    monkeypatch.setattr(builder_module, "_MAXIMUM_SAMPLE_BYTES", 2**20)
    columns = {f"x{n}": np.random.default_rng(n).random(2**9) for n in range(400)}
    builder = MemoryBuilder(SegmentHints(key_names=frozenset(columns)))
    (batch,) = create_batches(pa.table(columns), "block")

    def add_batch():
        with pytest.raises(MemoryError, match="key columns exceed"):
            builder.add_batch(batch)

    build_segment(create_batches(pa.table({"x0": columns["x0"]}), "block"))
    assert measure_allocations(add_batch).peak_bytes < 2**25
