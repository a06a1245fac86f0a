"""Any subset of a segment's sources and columns has exactly the rows of those sources."""

import itertools
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pytest

from fewround.segments.format import SegmentHints
from tests.support.policy_tables import draw_monthly_tables
from tests.support.segments import (
    build_segment,
    check_subsets,
    create_batches,
)

HINTS = SegmentHints(
    key_names=frozenset(["postcode", "power", "policy_id"]),
    measure_names=frozenset(["exposure"]),
    response_names=frozenset(["count_0", "amount_0"]),
)


def divide_tables(generator, tables, file_count):
    """Return the files of each month, whose boundaries move."""
    files = []
    for table in tables:
        cuts = np.unique([0, len(table), *generator.integers(0, len(table), file_count - 1)])
        files += [table[start:stop] for start, stop in itertools.pairwise(cuts)]
    return files


@pytest.mark.parametrize("seed", range(12))
def test_any_subset_has_the_rows_of_its_sources(seed):
    generator = np.random.default_rng(seed)
    policy_count = int(generator.choice([1, 7, 300, 5000]))
    tables = draw_monthly_tables(seed, policy_count, 14, is_shuffled=seed % 3 == 0)
    files = divide_tables(generator, tables, int(generator.choice([1, 4])))
    batch_row_count = int(generator.choice([1500, 2**20]))
    sources = [create_batches(file, f"block-{i}", batch_row_count) for i, file in enumerate(files)]
    segment = build_segment(
        [batch for item in sources for batch in item], HINTS if seed % 2 else None
    )
    assert segment.sources == tuple((f"block-{i}", 0, len(file)) for i, file in enumerate(files))
    assert segment.roles.keys() >= set(tables[0].column_names) - {"policy_id", "postcode", "power"}
    check_subsets(generator, segment, sources)


@pytest.mark.parametrize("memory_bytes", [2**20, 2**23])
def test_columns_that_grow_after_parts_are_written_keep_their_rows(memory_bytes):
    tables = draw_monthly_tables(0, 33_000, 6, turnover=0.4)
    sources = [create_batches(table, f"block-{i}") for i, table in enumerate(tables)]
    segment = build_segment([item[0] for item in sources], HINTS, memory_bytes=memory_bytes)
    assert len(segment.parts) > 1
    check_subsets(np.random.default_rng(0), segment, sources)


def test_batches_of_several_small_files_keep_their_sources():
    generator = np.random.default_rng(0)
    files = divide_tables(generator, draw_monthly_tables(0, 400, 12), 10)
    batches = []
    for start in range(0, len(files), 25):
        group = files[start : start + 25]
        ranges = [(f"block-{start + i}", 0, len(file)) for i, file in enumerate(group)]
        (batch,) = create_batches(pa.concat_tables(group), "merged:")
        batches.append(replace(batch, merged_ranges=ranges))
    segment = build_segment(batches, HINTS)
    assert segment.merged_row_count < 0.3 * segment.row_count
    check_subsets(generator, segment, [create_batches(file, "") for file in files])
