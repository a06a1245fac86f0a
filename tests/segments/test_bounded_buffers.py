"""Rows are kept when every buffer of the builder overflows, in random schemas and orders."""

import zlib

import numpy as np
import pyarrow as pa
import pytest

from fewround.columns.operations import expand_entries, get_entries
from fewround.columns.row_loops import mix_words
from fewround.segments import cells, entries, packer, reader, record_flow, row_order, sparse
from fewround.segments.format import SegmentHints, SegmentMismatchError
from fewround.segments.reader import iterate_merged_batches, iterate_sparse_batches
from fewround.segments.scratch import Scratch
from tests.support.segments import MemoryBuilder, check_format, create_batches

SEED_COUNT = 20
LIMITS = [
    (cells, "_RUN_LENGTH", 5003),
    (cells, "_MAXIMUM_BUCKET_SIZE", 300),
    (cells, "_MINIMUM_PARTITION_SIZE", 10),
    (cells, "_CUT_COUNT", 1000),
    (entries, "_MAXIMUM_DENSE_COUNT", 16),
    (packer, "_MAXIMUM_NODE_COUNT", 2000),
    (reader, "_BATCH_SLOT_COUNT", 3000),
    (reader, "_MAXIMUM_EXPANDED_COUNT", 5000),
    (record_flow, "_INITIAL_TABLE_SIZE", 1000),
    (row_order, "_INITIAL_LOG_SIZE", 1000),
    (sparse, "_CHUNK_ROW_COUNT", 1000),
]


def draw_column(generator, kind, policies, month):
    """Return a function of `policies`, whose range may grow with the `month`."""
    bits = mix_words(policies.astype(np.uint64), int(generator.integers(2**62)))
    count = int(generator.choice([1, 3, 40, 3000, 2**40])) * int(generator.choice([1, 9])) ** (
        month // 3
    )
    is_null = (bits >> np.uint64(50) < 500) & (month >= generator.integers(0, 16))
    codes = (bits % np.uint64(count)).astype(np.int64)
    if kind == "text":
        labels = pa.array(map(str, range(min(count, 5000))))
        indices = pa.array((codes % len(labels)).astype(np.int32), mask=is_null)
        return pa.DictionaryArray.from_arrays(indices, labels)
    return pa.array(codes - 2 if kind == "int64" else (codes / 3).astype(kind), mask=is_null)


def draw_tables(generator):
    kinds = generator.choice(["text", "int64", "float32", "float64"], generator.integers(1, 9))
    size, seed = int(generator.choice([40_000, 110_000, 290_000])), generator.integers(2**32)
    turnover, shuffled_share = generator.choice([0.02, 0.3, 1]), generator.choice([0, 0.3, 1])
    partial_share, policies = generator.choice([0, 0.1, 0.9]), np.arange(size)
    for month in range(max(600_000 // size, 3)):
        is_new = generator.random(size) < turnover
        policies = np.where(is_new, np.arange(size) + month * size, policies)
        if generator.random() < shuffled_share:
            policies = generator.permutation(policies)
        columns = {
            f"key_{index}": draw_column(np.random.default_rng([seed, index]), kind, policies, month)
            for index, kind in enumerate(kinds)
        }
        days = np.where(generator.random(size) < partial_share, generator.integers(0, 30, size), 30)
        columns |= {"exposure": days / 360, "claims": generator.poisson(0.01, size)}
        table = pa.table(columns | {"month": np.full(size, 202301 + month)})
        yield from (table[: size // 3], table[size // 3 :])


def hash_rows(batch, names):
    hashes = np.zeros(batch.row_count, np.uint64)
    for index, name in enumerate(names):
        values = get_entries(column := batch.columns[name])
        if column.kind == "string":
            values = np.array([zlib.crc32(label.encode()) for label in values])
        bits = expand_entries(column, values.astype(np.float64).view(np.uint64))
        hashes = mix_words(
            hashes + (bits if column.nulls is None else np.where(column.nulls, 1, bits)), index
        )
    return hashes


def sum_hashes(counted_batches, names):
    sums = [(hash_rows(b, names) * np.uint64(counts)).sum() for b, counts in counted_batches]
    return np.sum(sums, dtype=np.uint64)


def check_rows(generator, segment, batches):
    check_format(segment)
    is_selected = generator.random(len(segment.sources)) < 0.7
    expected = [batches[rows[0]] for rows in np.array(segment.sources, object)[is_selected]]
    names = [name for name in segment.roles if name != "claims"]
    merged = iterate_merged_batches(segment, is_selected, names)
    assert sum_hashes(merged, names) == sum_hashes(((batch, 1) for batch in expected), names)
    names.append("claims")
    events = ((batch, 1) for batch in iterate_sparse_batches(segment, is_selected, names, names))
    claims = (batch.columns["claims"] for batch in expected)
    is_event = (expand_entries(column, get_entries(column) != 0) for column in claims)
    assert sum_hashes(events, names) == sum_hashes(zip(expected, is_event, strict=True), names)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_rows_are_kept_within_small_limits(monkeypatch, seed):
    generator, scratch = np.random.default_rng(seed), Scratch()
    for module, name, value in LIMITS:
        if generator.random() < 0.5:
            monkeypatch.setattr(module, name, value)
    tables = enumerate(draw_tables(generator))
    batches = {str(index): create_batches(table, str(index))[0] for index, table in tables}
    keys = frozenset(name for name in batches["0"].columns if name.startswith("key"))
    hints = SegmentHints(keys, frozenset(["exposure"]), frozenset(["claims"]))

    def create_builder(plan=None):
        memory_bytes = int(generator.choice([2**20, 2**24, 2**30]))
        return MemoryBuilder(hints, memory_bytes=memory_bytes, scratch=scratch, plan=plan)

    builder, segments = create_builder(), []
    for batch in batches.values():
        try:
            builder.add_batch(batch)
        except SegmentMismatchError:  # a dictionary has grown too much
            segments.append(builder.finish_segment())
            (builder := create_builder(segments[0].plan)).add_batch(batch)
        if generator.random() < 0.1 and batch.block_id != str(len(batches) - 1):
            segments.append(builder.finish_segment())
            builder = create_builder(segments[0].plan)
    segments.append(builder.finish_segment())
    assert sum(len(segment.sources) for segment in segments) == len(batches)
    builder = create_builder()
    for segment in segments:
        check_rows(generator, segment, batches)
        is_selected = generator.random(len(segment.sources)) < 0.8
        is_selected[-1] = True
        builder.add_segment(segment, is_selected)
    check_rows(generator, builder.finish_segment(), batches)
