"""Segments are joined, and their claims are replaced, without their other sources' files."""

import io

import numpy as np
import pyarrow as pa
import pytest

from fewround.segments.buffers import open_segment
from fewround.segments.format import SegmentHints, SegmentMismatchError
from fewround.segments.sparse import SparseTableWriter
from tests.support.policy_tables import draw_claims, draw_monthly_tables
from tests.support.segments import MemoryBuilder, build_segment, check_subsets, create_batches

HINTS = SegmentHints(measure_names=frozenset(["exposure"]), key_names=frozenset(["power"]))


def create_sources(tables):
    return [create_batches(table, f"month-{index}") for index, table in enumerate(tables)]


def replace_claims(generator, table):
    columns = {name: table[name] for name in table.column_names}
    return pa.table(columns | draw_claims(generator, len(table)))


@pytest.mark.parametrize("policy_count", [200, 12_000])
def test_a_rolling_window_merges_as_well_as_a_new_segment(policy_count):
    sources = create_sources(draw_monthly_tables(0, policy_count, 11))
    segment = build_segment([item[0] for item in sources[:8]], HINTS)
    for month in range(8, 11):
        builder = MemoryBuilder()
        builder.add_segment(segment, np.arange(8) > 0)
        builder.add_segment(build_segment(sources[month], plan=segment.plan), np.ones(1, bool))
        segment = builder.finish_segment()
    assert [source[0] for source in segment.sources] == [f"month-{i}" for i in range(3, 11)]
    rebuilt = build_segment([item[0] for item in sources[3:]], plan=segment.plan)
    assert segment.merged_row_count <= 1.05 * rebuilt.merged_row_count < 0.3 * segment.row_count
    check_subsets(np.random.default_rng(0), segment, sources[3:])


@pytest.mark.parametrize("seed", range(4))
def test_any_sequence_of_segments_and_batches_keeps_its_rows(seed):
    generator = np.random.default_rng(seed)
    sources = create_sources(draw_monthly_tables(seed, 1000, 16))
    plan = build_segment(sources[0], HINTS).plan
    builder, expected = MemoryBuilder(plan=plan), []
    for group in np.split(np.arange(16), np.unique(generator.integers(1, 16, 5))):
        batches = [sources[index][0] for index in group]
        is_selected = generator.random(len(group)) < 0.7
        if is_selected.any() and generator.random() < 0.7:
            builder.add_segment(build_segment(batches, plan=plan), is_selected)
        else:
            is_selected[:] = True
            for batch in batches:
                builder.add_batch(batch)
        expected += [sources[index] for index in group[is_selected]]
    check_subsets(generator, builder.finish_segment(), expected)


def test_no_value_of_a_dropped_source_remains():
    generator, label, amount = np.random.default_rng(0), "erased-label", 1234.56789
    tables = []
    for index in range(3):
        has_claim = np.arange(3000) % 100 == 0
        names = generator.choice(["a", "b"], 3000).astype(object)
        amounts = np.where(has_claim, 7.0, 0.0)
        if not index:
            names[:201], amounts[0] = label, amount
        notes = pa.array(names, mask=~has_claim)
        tables.append(pa.table({"name": names, "note": notes, "amount": amounts}))
    sources = create_sources(tables)
    first, second = MemoryBuilder(), MemoryBuilder()
    for (batch,) in sources:
        first.add_batch(batch)
    second.add_segment(first.finish_segment(), np.arange(3) > 0)
    check_subsets(generator, second.finish_segment(), sources[1:])
    for value in (label.encode(), np.float64(amount).tobytes()):
        assert value in first.sparse_file.getvalue()
        assert value not in second.file.getvalue() + second.sparse_file.getvalue()


def test_late_claims_replace_only_the_sparse_buffer():
    generator, tables = np.random.default_rng(0), draw_monthly_tables(0, 3000, 6)
    sources, builder = create_sources(tables), MemoryBuilder(HINTS)
    for (batch,) in sources:
        builder.add_batch(batch)
    segment, file = builder.finish_segment(), io.BytesIO()
    writer = SparseTableWriter(segment, file)
    for index in (4, 1):
        sources[index] = create_batches(replace_claims(generator, tables[index]), "late", 700)
        writer.replace_source(index, (f"late-{index}", 0, 3000), sources[index])
    with pytest.raises(SegmentMismatchError, match="2999 rows"):
        writer.replace_source(2, ("short", 0, 2999), create_batches(tables[2][1:], "short"))
    writer.finish()
    segment = open_segment(builder.file.getvalue(), file.getvalue())
    expected = ["month-0", "late-1", "month-2", "month-3", "late-4", "month-5"]
    assert [source[0] for source in segment.sources] == expected
    check_subsets(generator, segment, sources)
