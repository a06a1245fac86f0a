import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fewround.passes.stored_results import ENTRY_ROW_COUNT, split_ranges
from fewround.protocol.messages import count_rows
from fewround.worker.assignment import RowAssignment, divide_stored_ranges

MILLION = 10**6


def create_assignment(child_count, boundaries=()):
    return RowAssignment(child_count, lambda _: boundaries)


def create_ranges(names, row_count=MILLION):
    return tuple((str(name), 0, row_count) for name in names)


def run_task(assignment, ranges):
    assignment.balance_ranges(ranges)
    return assignment.divide_ranges(ranges)


def join_ranges(ranges):
    joined = []
    for block_id, start, stop in sorted(ranges):
        assert start < stop
        if joined and (joined[-1][0], joined[-1][2]) == (block_id, start):
            start = joined.pop()[1]
        joined.append((block_id, start, stop))
    return joined


def count_moved_rows(before, after):
    """Return the number of rows that are in both divisions, but with different children."""
    return sum(
        max(min(old[2], new[2]) - max(old[1], new[1]), 0)
        for old_child, old_part in enumerate(before)
        for new_child, new_part in enumerate(after)
        if old_child != new_child
        for old in old_part
        for new in new_part
        if old[0] == new[0]
    )


INTERVALS = st.tuples(st.integers(0, 3 * MILLION), st.integers(1, 9 * MILLION))
TASKS = st.dictionaries(st.sampled_from("abcdefgh"), INTERVALS, min_size=1).map(
    lambda items: tuple((name, start, start + count) for name, (start, count) in items.items())
)


@settings(derandomize=True, deadline=None)
@given(st.lists(TASKS, min_size=1, max_size=6), st.integers(2, 32))
def test_parts_have_every_row_once_and_become_balanced(tasks, child_count):
    assignment = create_assignment(child_count, range(0, 12 * MILLION, 122_880))
    for ranges in tasks:
        for _ in range(40):
            parts = run_task(assignment, ranges)
            assert join_ranges(rows for part in parts for rows in part) == sorted(ranges)
        share = max(count_rows(ranges) / child_count, 500_000)
        assert max(map(count_rows, parts)) <= 1.15 * share
        assignment.retain_blocks(set("abcdef"))


def test_rows_stay_with_their_child_through_a_night_and_a_takeover():
    assignment = create_assignment(8)
    first = assignment.divide_ranges(create_ranges(range(80)))
    assert set(map(count_rows, first)) == {10 * MILLION}
    for names in (range(80, 82), range(82), range(100, 120), range(82)):
        parts = assignment.divide_ranges(create_ranges(names))
        assert count_moved_rows(first, parts) == 0
        assert set(map(count_rows, parts)) == {len(names) * MILLION // 8}


def test_small_imbalance_moves_rows_only_after_it_has_cost_as_much_as_decoding():
    assignment = create_assignment(4)
    first = assignment.divide_ranges(create_ranges(range(40)))
    kept_names = [name for name in range(40) if name not in (0, 4, 8, 12)]
    divisions = [run_task(assignment, create_ranges(kept_names)) for _ in range(30)]
    assert count_moved_rows(first, divisions[10]) == 0
    assert count_moved_rows(first, divisions[-1]) == 3 * MILLION
    assert set(map(count_rows, divisions[-1])) == {9 * MILLION}


@pytest.mark.parametrize("file_row_count", [2000, 300_000, MILLION, 2**20 + 5, 10 * MILLION])
def test_consecutive_ranges_of_a_task_occupy_every_child(file_row_count):
    assignment = create_assignment(8, range(0, file_row_count, 2**17))
    ranges = create_ranges(range(100 * MILLION // file_row_count), file_row_count)
    assignment.balance_ranges(ranges)
    step = ranges[len(ranges) // 3 :][: len(ranges) // 3]
    assert max(map(count_rows, assignment.divide_ranges(step))) <= 1.3 * count_rows(step) / 8


def test_large_file_is_cut_at_row_groups():
    boundaries = range(0, 50 * MILLION, 122_880)
    parts = create_assignment(8, boundaries).divide_ranges(create_ranges("a", 50 * MILLION))
    assert all(start in boundaries for part in parts for _, start, _ in part)


def test_small_tasks_use_one_child_each_and_fill_the_caches_evenly():
    assignment = create_assignment(4)
    divisions = [assignment.divide_ranges(create_ranges(name, 1000)) for name in "abcd"]
    assert [list(map(len, parts)).index(1) for parts in divisions] == [0, 1, 2, 3]


def test_entries_of_stored_results_are_never_cut():
    ranges = (("large", 5, 2 * ENTRY_ROW_COUNT + 9), ("small", 0, 3_000_000))
    entries = list(split_ranges(ranges))
    assert [start for _, start, _ in entries] == [5, ENTRY_ROW_COUNT, 2 * ENTRY_ROW_COUNT, 0]
    for child_count in (2, 3, 8):
        parts = divide_stored_ranges(create_assignment(child_count), ranges)
        assert sorted(rows for part in parts for rows in part) == entries
        assert sum(map(bool, parts)) > 1


def test_small_stored_ranges_keep_their_children_after_a_restart():
    ranges, assignment = create_ranges(range(200), 1000), create_assignment(4)
    divide_stored_ranges(assignment, ranges[50:])
    parts = divide_stored_ranges(assignment, ranges)
    assert parts == divide_stored_ranges(create_assignment(4), ranges)
    assert min(map(len, parts)) > 25
