from concurrent.futures import ThreadPoolExecutor

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fewround.protocol.messages import count_rows
from fewround.worker.priority import CoreQueue, TaskCancelledError
from fewround.worker.runner import divide_ranges


def list_rows(ranges):
    return [(block_id, row) for block_id, start, stop in ranges for row in range(start, stop)]


@settings(derandomize=True, deadline=None)
@given(st.lists(st.integers(1, 500), min_size=1, max_size=20), st.integers(1, 32))
def test_parts_have_every_row_once_and_are_balanced(row_counts, part_count):
    ranges = [(str(index), 7, 7 + count) for index, count in enumerate(row_counts)]
    parts = divide_ranges(ranges, part_count)
    assert [row for part in parts for row in list_rows(part)] == list_rows(ranges)
    assert max(map(count_rows, parts)) <= 1.13 * sum(row_counts) / part_count + 2


def test_higher_priority_pauses_a_running_task_until_it_ends():
    queue = CoreQueue(1)
    ordinary = queue.create_ticket((0, 1.0))
    queue.wait_for_core(ordinary)
    urgent = queue.create_ticket((-1, 2.0))
    with ThreadPoolExecutor(1) as executor:
        waiting = executor.submit(queue.wait_for_core, ordinary)
        queue.wait_for_core(urgent)
        with pytest.raises(TimeoutError):
            waiting.result(timeout=0.05)
        queue.release_ticket(urgent)
        waiting.result()
    queue.release_ticket(ordinary)
    with pytest.raises(TaskCancelledError):
        queue.wait_for_core(ordinary)
