"""The balance of a plan, and its moves from slow workers."""

import random

from fewround.protocol.messages import count_rows
from tests.support.planners import ROW_COUNT, Cluster, assign_candidates


def assign_ranges(cluster, speeds, candidates=()):
    cluster.registry.speeds = speeds
    return assign_candidates(cluster, candidates)


def create_candidates(worker_count, files_per_worker):
    candidates = [
        (
            (f"{worker:016x}{index:016x}", 0, ROW_COUNT),
            [f"w{worker}", f"w{(worker + 1 + index % 8) % worker_count}"],
        )
        for worker in range(worker_count)
        for index in range(files_per_worker)
    ]
    random.Random(0).shuffle(candidates)
    return candidates


def test_rows_are_balanced_and_the_assignment_is_repeated():
    candidates, cluster = create_candidates(100, 50), Cluster()
    assigned = assign_ranges(cluster, {}, candidates)
    assert max(map(count_rows, assigned.values())) <= 53 * ROW_COUNT
    cluster.planner._schedules.clear()
    repeated = assign_ranges(cluster, {"w3": 1.1})
    assert {name: set(ranges) for name, ranges in repeated.items()} == {
        name: set(ranges) for name, ranges in assigned.items()
    }


def test_slow_worker_gives_up_rows():
    candidates, cluster = create_candidates(20, 50), Cluster()
    assign_ranges(cluster, {}, candidates)
    assert count_rows(assign_ranges(cluster, {"w0": 0.25})["w0"]) < 20 * ROW_COUNT


def test_moderate_differences_in_speed_move_few_cached_rows():
    candidates, cluster = create_candidates(20, 50), Cluster()
    before = assign_ranges(cluster, {}, candidates)
    speeds = {f"w{index}": 1.8 for index in range(0, 20, 4)}
    after = assign_ranges(cluster, speeds)
    assert max(len(set(after[name]) - set(before[name])) for name in after) == 1


def test_large_block_is_divided_among_its_holders():
    assigned = assign_ranges(Cluster(), {}, [(("a", 0, 3 * ROW_COUNT), ["x", "y", "z"])])
    assert sorted(rows for ranges in assigned.values() for rows in ranges) == [
        ("a", index * ROW_COUNT, (index + 1) * ROW_COUNT) for index in range(3)
    ]
    assert len(assigned) == 3


def test_rebalancing_keeps_every_range_and_the_parts_of_unaffected_workers():
    candidates, cluster = create_candidates(100, 50), Cluster()
    before = assign_ranges(cluster, {}, candidates)
    after = assign_ranges(cluster, {"w0": 0.5})
    assert after["w0"].row_count < 0.8 * before["w0"].row_count
    assert sum(after[name] is before[name] for name in after) > 80
    assert sorted(rows for part in after.values() for rows in part) == sorted(dict(candidates))


def test_rebalancing_leaves_room_in_each_cache():
    candidates, cluster = create_candidates(20, 50), Cluster()
    assign_ranges(cluster, {}, candidates)
    cluster.registry.row_limits = {f"w{index}": 53 * ROW_COUNT for index in range(20)}
    for _ in range(30):
        parts = assign_ranges(cluster, {f"w{index}": 2.0 for index in range(0, 20, 4)})
    assert max(part.row_count for part in parts.values()) == 53 * ROW_COUNT
