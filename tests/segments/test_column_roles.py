"""The roles that columns get, and the rows that need another segment."""

import itertools
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pytest

from fewround.blocks.partitions import create_partition_column
from fewround.segments.format import SegmentHints, SegmentMismatchError
from fewround.synthetic.generator import generate_table
from tests.support.segments import MemoryBuilder, build_segment, check_subsets, create_batches

ROW_COUNT = 70_000


def create_table(seed, row_count=ROW_COUNT, **columns):
    generator = np.random.default_rng(seed)
    defaults = {
        "value": generator.random(row_count, np.float32),
        "area": generator.integers(0, 9, row_count),
        "claims": generator.poisson(0.01, row_count),
    }
    return pa.table(defaults | columns)


def test_policy_months_in_one_file_merge_without_hints():
    table = generate_table(ROW_COUNT, layout="policy-months")
    segment = build_segment(create_batches(table, "block"))
    expected = {"exposure": "entry", "month": "entry", "claim_count": "sparse", "region": "key"}
    assert {name: segment.roles[name] for name in expected} == expected
    assert "policy_id" not in segment.roles
    assert segment.merged_row_count < 0.12 * ROW_COUNT


def test_hints_decide_between_a_predictor_and_a_response():
    batches = create_batches(create_table(0), "block")
    assert build_segment(batches).roles["claims"] == "sparse"
    hints = SegmentHints(key_names=frozenset(["claims"]), omits_other_columns=True)
    assert build_segment(batches, hints).roles == {"claims": "key"}


def test_a_rare_flag_is_a_key_and_a_capped_discount_is_no_exposure():
    draws = np.random.default_rng(0).random(ROW_COUNT)
    columns = {
        "is_imported": draws < 0.03,
        "theft_count": (draws < 0.03).astype(int),
        "discount": np.minimum(np.round(draws * 2, 1), 0.6),
        "earned": np.minimum(np.ceil(draws * 200), 31) / 365,
    }
    roles = build_segment(create_batches(create_table(0, **columns), "block")).roles
    assert [roles[name] for name in columns] == ["key", "sparse", "key", "entry"]


def test_a_year_within_a_file_does_not_divide_the_cells():
    table = create_table(0, year=2023 + np.arange(ROW_COUNT) % 2)
    segment = build_segment(create_batches(table, "block"))
    assert segment.roles["year"] == "entry"
    assert not segment.parts[0].has_column("year")


def test_a_partition_that_is_no_period_joins_the_cells():
    batches = []
    for index, (state, month) in enumerate(itertools.product(["CA", "NY"], ["2023-01", "2023-02"])):
        (batch,) = create_batches(create_table(index // 2), str(index))
        texts = {"state": state, "month": month}
        columns = {name: create_partition_column(text, ROW_COUNT) for name, text in texts.items()}
        batches.append(replace(batch, columns=batch.columns | columns))
    segment = build_segment(batches)
    assert (segment.roles["state"], segment.roles["month"]) == ("key", "entry")
    assert "state" not in segment.parts[0].columns
    assert segment.merged_row_count < 2.02 * ROW_COUNT


@pytest.mark.parametrize("first_row_count", [100, ROW_COUNT])
@pytest.mark.parametrize(
    "change",
    [
        lambda table: table.set_column(0, "value", table["value"].cast(pa.float64())),
        lambda table: table.set_column(1, "area", table["area"].cast(pa.string())),
        lambda table: table.set_column(2, "claims", pa.array([[1]] * len(table))),
        lambda table: table.drop_columns("area"),
        lambda table: table.append_column("other", table["area"]),
    ],
)
def test_other_columns_are_refused_and_leave_the_builder_unchanged(change, first_row_count):
    sources = [create_batches(create_table(seed, first_row_count), str(seed)) for seed in (0, 1)]
    builder = MemoryBuilder()
    builder.add_batch(sources[0][0])
    with pytest.raises(SegmentMismatchError):
        builder.add_batch(create_batches(change(create_table(2, 100)), "other")[0])
    builder.add_batch(sources[1][0])
    segment = builder.finish_segment()
    assert [source[0] for source in segment.sources] == ["0", "1"]
    assert segment.row_count == 2 * first_row_count


@pytest.mark.parametrize("name", ["value", "area", "claims"])
@pytest.mark.parametrize("has_plan", [False, True])
@pytest.mark.parametrize("null_index", [0, 1])
def test_a_column_may_be_entirely_null_in_any_source(name, has_plan, null_index):
    tables = [create_table(seed, 2000) for seed in range(3)]
    plan = build_segment(create_batches(tables[0], "0")).plan if has_plan else None
    tables[null_index] = create_table(0, 2000, **{name: pa.nulls(2000)})
    sources = [create_batches(table, str(index)) for index, table in enumerate(tables)]
    segment = build_segment([item[0] for item in sources], plan=plan)
    check_subsets(np.random.default_rng(0), segment, sources)


def test_a_plan_for_numbers_is_dropped_for_text():
    plan = build_segment(create_batches(create_table(0, 2000), "0")).plan
    batches = create_batches(create_table(0, 2000, value=["a", "b"] * 1000), "1")
    check_subsets(np.random.default_rng(0), build_segment(batches, plan=plan), [batches])


@pytest.mark.parametrize("name", ["area", "claims"])
def test_first_rows_that_are_not_typical_end_the_segment(name):
    builder = MemoryBuilder()
    builder.add_batch(create_batches(create_table(0), "0")[0])
    later = create_table(1, 300_000, **{name: np.arange(300_000)})
    builder.add_batch(create_batches(later, "1")[0])
    with pytest.raises(SegmentMismatchError):
        builder.add_batch(create_batches(later, "2")[0])
    assert builder.finish_segment().row_count == ROW_COUNT + 300_000


@pytest.mark.parametrize(
    "values",
    [
        np.array([0, 2**63, 2**64 - 1], np.uint64),
        np.array([-(2**63), -1, 2**63 - 1]),
        np.array([np.inf, -np.inf, 5e-324]),
        np.array([0.5, 3, 65504], np.float16),
        np.array(["", "\0", "é\n😀"], object),
    ],
    ids=lambda values: str(values.dtype),
)
@pytest.mark.parametrize("has_many_values", [False, True])
def test_extreme_values_are_kept(values, has_many_values):
    others = np.arange(1500 if has_many_values else 0).astype(
        str if values.dtype == object else int
    )
    values = np.concatenate([others.astype(values.dtype), np.tile(values, 20)])
    batches = create_batches(pa.table({"value": values}), "block")
    hints = SegmentHints(key_names=frozenset(["value"]))
    check_subsets(np.random.default_rng(0), build_segment(batches, hints), [batches])
