import random

from fewround.coordinator.core.owners import Owners
from fewround.coordinator.core.scheduler import Schedule
from fewround.coordinator.core.work_budget import WorkBudget
from fewround.protocol.messages import count_rows

ROW_COUNT = 10**6


def rebalance_rows(schedule, candidates, speeds, owners):
    holders = {rows[0]: names for rows, names in candidates}
    schedule.rebalance_rows(lambda rows: holders[rows[0]], speeds, owners, WorkBudget())


def assign_ranges(candidates, speeds, owners):
    schedule = Schedule()
    schedule.add_rows(candidates, speeds, owners)
    rebalance_rows(schedule, candidates, speeds, owners)
    return dict(schedule.list_parts())


def create_candidates(worker_count, files_per_worker):
    candidates = [
        (
            (f"{worker}/{index}", 0, ROW_COUNT),
            [f"w{worker}", f"w{(worker + 1 + index % 8) % worker_count}"],
        )
        for worker in range(worker_count)
        for index in range(files_per_worker)
    ]
    random.Random(0).shuffle(candidates)
    return candidates


def test_rows_are_balanced_and_the_assignment_is_repeated():
    candidates, owners = create_candidates(100, 50), Owners()
    assigned = assign_ranges(candidates, {}, owners)
    assert max(map(count_rows, assigned.values())) <= 53 * ROW_COUNT
    repeated = assign_ranges(candidates[::-1], {"w3": 1.1}, owners)
    assert {name: set(ranges) for name, ranges in repeated.items()} == {
        name: set(ranges) for name, ranges in assigned.items()
    }


def test_slow_worker_gives_up_rows():
    candidates, owners = create_candidates(20, 50), Owners()
    assign_ranges(candidates, {}, owners)
    assert count_rows(assign_ranges(candidates, {"w0": 0.25}, owners)["w0"]) < 20 * ROW_COUNT


def test_moderate_differences_in_speed_move_few_cached_rows():
    candidates, owners = create_candidates(20, 50), Owners()
    before = assign_ranges(candidates, {}, owners)
    speeds = {f"w{index}": 1.8 for index in range(0, 20, 4)}
    after = assign_ranges(candidates, speeds, owners)
    assert max(len(set(after[name]) - set(before[name])) for name in after) == 1


def test_large_block_is_divided_among_its_holders():
    assigned = assign_ranges([(("a", 0, 3 * ROW_COUNT), ["x", "y", "z"])], {}, Owners())
    assert sorted(rows for ranges in assigned.values() for rows in ranges) == [
        ("a", index * ROW_COUNT, (index + 1) * ROW_COUNT) for index in range(3)
    ]
    assert len(assigned) == 3


def test_rebalancing_keeps_every_range_and_the_parts_of_unaffected_workers():
    candidates, owners = create_candidates(100, 50), Owners()
    schedule = Schedule()
    schedule.add_rows(candidates, {}, owners)
    before = dict(schedule.list_parts())
    rebalance_rows(schedule, candidates, {"w0": 0.5}, owners)
    after = dict(schedule.list_parts())
    assert after["w0"].row_count < 0.8 * before["w0"].row_count
    assert sum(after[name] is before[name] for name in after) > 80
    assert sorted(rows for part in after.values() for rows in part) == sorted(dict(candidates))


def test_rebalancing_leaves_room_in_each_cache():
    schedule, candidates, owners = Schedule(), create_candidates(20, 50), Owners()
    schedule.row_limits = {f"w{index}": 53 * ROW_COUNT for index in range(20)}
    schedule.add_rows(candidates, {}, owners)
    for _ in range(30):
        speeds = {f"w{index}": 2.0 for index in range(0, 20, 4)}
        rebalance_rows(schedule, candidates, speeds, owners)
    assert max(part.row_count for _, part in schedule.list_parts()) == 53 * ROW_COUNT
