"""The tables cover every group and every pair of groups exactly once."""

import itertools
import math

from hypothesis import given, settings
from hypothesis import strategies as st

from fewround.kernels.grouping import Group, choose_lane_tables, choose_pair_tables
from fewround.kernels.pass_plan import TABLE_COUNT, get_pass_plan
from tests.support.batches import create_design


@settings(max_examples=200, deadline=None, derandomize=True)
@given(st.lists(st.tuples(st.integers(1, 3), st.integers(1, 60)), max_size=25), st.integers(2, 28))
def test_each_group_and_pair_is_in_one_table_of_its_lanes(lanes_and_sizes, limit):
    lanes_and_sizes.sort()
    groups = [Group(lane, {index: size}) for index, (lane, size) in enumerate(lanes_and_sizes)]
    lane_tables = list(choose_lane_tables(groups, limit**2))
    pair_tables = choose_pair_tables(groups, lane_tables, limit**3)

    members = [index for table in lane_tables for index in table.members]
    assert sorted(members) == list(range(len(groups)))
    pairs = [pair[::-1] for table in lane_tables + pair_tables for pair in table.pairs]
    assert sorted(pairs) == list(itertools.combinations(range(len(groups)), 2))
    for table in pair_tables:
        assert {(groups[a].lane, groups[b].lane) for a, b in table.pairs} == {table.lanes}
        cell_count = math.prod(groups[index].count_cells() for index in table.members)
        assert len(table.members) == 2 or cell_count <= limit**3


def test_the_main_model_needs_three_vector_and_four_scalar_updates_per_row():
    plan = get_pass_plan(create_design([12, 6, 7, 5, 5, 10, 8, 4, 4, 3, 2], 4), None).kernel
    assert plan.lane_run_count == 1
    assert plan.runs[:, TABLE_COUNT].tolist() == [3, 4]
