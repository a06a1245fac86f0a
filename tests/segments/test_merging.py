"""Which rows merge, and how large the tables beside them become."""

import numpy as np
import pyarrow as pa
import pytest

from fewround.segments import merging
from fewround.segments.format import MAXIMUM_NODE_DEPTH, SegmentHints
from tests.support.segments import MemoryBuilder, build_segment, check_subsets, create_batches

POLICY_COUNT = 60_000
MONTH_COUNT = 8
HINTS = SegmentHints(measure_names=frozenset(["exposure"]))


def draw_months(generator, policy_count=POLICY_COUNT, turnover=0.08):
    """Return tables in which policies leave and join anywhere, and the number of policies."""
    values, tables = generator.random(policy_count), []
    for month in range(MONTH_COUNT):
        days = np.where(generator.random(len(values)) < 0.05, 10, 28 + month % 4)
        columns = {"value": values, "area": (values * 1e6).astype(int) % 7, "exposure": days / 365}
        tables.append(pa.table(columns | {"month": np.full(len(values), 202301 + month)}))
        values = values[generator.random(len(values)) >= turnover]
        count = policy_count - len(values)
        values = np.insert(
            values, generator.integers(0, len(values), count), generator.random(count)
        )
    return tables, len(np.unique(pa.concat_tables(tables)["value"]))


def create_sources(tables):
    return [create_batches(table, f"block-{index}") for index, table in enumerate(tables)]


def build_from_tables(tables, **options):
    return build_segment([item[0] for item in create_sources(tables)], HINTS, **options)


def arrange_files(generator, table, order):
    if order in ("shuffled", "repartitioned"):
        table = table.take(generator.permutation(len(table)))
    if order in ("stable", "shuffled"):
        return [table]
    size = 900 if order == "small-files" else len(table) // 3
    files = [table.slice(start, size) for start in range(0, len(table), size)]
    return files if order == "small-files" else files[::-1]


@pytest.mark.parametrize(
    "order", ["stable", "shuffled", "reversed-files", "small-files", "repartitioned"]
)
def test_months_of_a_policy_merge_in_any_order(order):
    generator = np.random.default_rng(0)
    tables, policy_count = draw_months(generator)
    segment = build_from_tables([f for t in tables for f in arrange_files(generator, t, order)])
    assert policy_count <= segment.merged_row_count < 1.1 * policy_count


@pytest.mark.parametrize("has_period", [False, True])
def test_months_merge_in_less_memory_than_their_segment_needs(has_period):
    tables, policy_count = draw_months(np.random.default_rng(0), 150_000, 0.4)
    tables = tables if has_period else [table.drop_columns("month") for table in tables]
    segment = build_from_tables(tables, memory_bytes=15 * 2**20)
    assert len(segment.parts) > 2
    assert segment.merged_row_count < 1.05 * policy_count


def test_a_period_that_exceeds_the_memory_merges_in_part():
    tables, _ = draw_months(np.random.default_rng(0), 300_000, 0.02)
    segment = build_from_tables(tables, memory_bytes=14 * 2**20)
    assert segment.merged_row_count < 0.65 * segment.row_count


def test_rows_that_do_not_repeat_have_one_node_and_their_periods_by_slot():
    tables, _ = draw_months(np.random.default_rng(0), 20_000, turnover=0.9)
    (part,) = build_from_tables(tables).parts
    assert len(part.histories.codes) == 1
    assert {"month", "exposure"} <= part.columns.keys()


def test_few_distinct_keys_keep_the_histories_small():
    generator = np.random.default_rng(0)
    tables = [
        pa.table(
            {
                "area": generator.integers(0, 300, 50_000) ** 2 // 300,
                "exposure": generator.choice(np.arange(1, 366) / 365, 50_000),
            }
        )
        for _ in range(MONTH_COUNT)
    ]
    segment = build_from_tables(tables)
    (part,) = segment.parts
    assert len(part.histories.parents) < 2**16 + segment.row_count / 8
    check_subsets(generator, segment, create_sources(tables))


def test_a_node_has_a_bounded_number_of_rows():
    (part,) = build_from_tables([pa.table({"exposure": np.ones(5000), "area": [1] * 5000})]).parts
    assert part.histories.sum_by_node(np.ones(1)).max() == MAXIMUM_NODE_DEPTH
    assert part.merged_row_count == 5


@pytest.mark.parametrize("hash_value", [0, 1])
def test_rows_with_equal_hashes_merge_only_if_they_are_equal(monkeypatch, hash_value):
    """Every row with a hash of 0 is an anchor, so its predecessor is predicted."""
    monkeypatch.setattr(merging, "_hash_keys", lambda _, hashes: hashes.fill(hash_value))
    generator = np.random.default_rng(0)
    tables, _ = draw_months(generator, 300)
    builder = MemoryBuilder(HINTS)
    for (batch,) in create_sources(tables):
        builder.add_batch(batch)
    check_subsets(generator, builder.finish_segment(), create_sources(tables))
