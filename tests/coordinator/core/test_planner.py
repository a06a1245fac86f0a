"""State that is updated through changes of files, snapshots and workers equals the full result."""

import random

import numpy as np
import pytest

from fewround.coordinator.core import block_index, block_locations, work_budget, worker_registry
from fewround.coordinator.core.work_budget import NEXT_TICK
from fewround.coordinator.core.worker_registry import BRIEF_SILENCE_SECONDS
from fewround.protocol.datasets import FileEntry, Snapshot
from fewround.protocol.file_table import FileTable
from fewround.protocol.messages import OwnRanges
from fewround.protocol.packing import RangeUnpacker
from tests.support.planners import (
    BLOCKS,
    EMPTY_BLOCK,
    PIECES,
    Cluster,
    check_plan,
    create_ring,
    list_owners,
    run_steps,
)


@pytest.mark.parametrize("keeps_absent_owners", [False, True])
@pytest.mark.parametrize("blocks_per_tick", [3, 1000])
@pytest.mark.parametrize("seed", range(8))
def test_updated_state_equals_the_full_computation(
    monkeypatch, seed, blocks_per_tick, keeps_absent_owners
):
    if keeps_absent_owners:  # one of five workers exceeds the default share
        monkeypatch.setattr(worker_registry, "_MAXIMUM_WARMING_SHARE", 0.5)
    monkeypatch.setattr(work_budget, "BLOCKS_PER_TICK", blocks_per_tick)
    monkeypatch.setattr(work_budget, "ARRAY_ITEMS_PER_BLOCK", 2)
    monkeypatch.setattr(block_locations, "_MINIMUM_DISCARDED_COUNT", 50)
    generator, cluster = random.Random(seed), Cluster()
    locations, snapshot = cluster.locations, Snapshot("claims", "first", tuple(BLOCKS))

    def change_sometimes():
        if generator.random() < 0.1:
            cluster.change_worker(generator, PIECES if seed % 2 else [None])

    absent_owner_count = 0
    for step in range(120):
        if keeps_absent_owners:
            cluster.registry.now += generator.uniform(0, 6)
        for _ in range(10):
            change_sometimes()
        if generator.random() < 0.3:
            blocks = generator.sample(BLOCKS, generator.randint(1, 12))
            snapshot = Snapshot("claims", str(step), (*blocks, *[EMPTY_BLOCK][: step % 3]))
        if generator.random() < 0.1:  # a first plan, with owners
            cluster.planner._schedules.clear()
        if generator.random() < 0.2:  # a job that is cancelled while it is planned
            other = Snapshot("claims", "other", tuple(generator.sample(BLOCKS, 6)))
            next(cluster.planner.create_plan(other, locations), None)
        plan = cluster.create_plan(snapshot, change_sometimes)
        files_by_worker = cluster.list_owner_files()
        absent_owner_count += sum(not cluster.registry.get_liveness(x) for x, _ in plan.parts)
        check_plan(plan, snapshot, files_by_worker)
        for worker, part in plan.parts:
            packed = part.pack_ranges(locations.get_files(worker).keys, locations.versions[worker])
            unpacker = RangeUnpacker(locations.inventories[worker])
            assert sorted(unpacker.unpack_ranges(packed)) == sorted(part)
        cluster.change_worker(generator, [None])  # a job keeps its plan when the holders change
        subset = Snapshot("claims", f"subset-{step}", snapshot.blocks[::3])
        block_ids = {block.id for block in subset.blocks}
        selected = run_steps(plan.select_blocks(block_ids, snapshot, locations))
        check_plan(selected, subset, files_by_worker)
    assert (absent_owner_count > 0) == keeps_absent_owners


@pytest.mark.parametrize("blocks_per_tick", [10, 100, 4096])
def test_first_plan_is_made_in_bounded_steps_and_is_balanced(monkeypatch, blocks_per_tick):
    monkeypatch.setattr(work_budget, "BLOCKS_PER_TICK", blocks_per_tick)
    cluster, blocks = create_ring(10, 2000)
    snapshot = Snapshot("claims", "1", tuple(blocks))
    costs = list(cluster.planner.create_plan(snapshot, cluster.locations))
    assert sum(costs) <= len(blocks)
    assert max(costs, default=0) <= 10 * blocks_per_tick
    assert max(len(part) for _, part in cluster.create_plan(snapshot).parts) <= 205


def test_unchanged_plan_keeps_its_parts():
    cluster, blocks = create_ring(4, 2000)
    snapshot = Snapshot("claims", "1", tuple(blocks))
    first, second = (dict(cluster.create_plan(snapshot).parts) for _ in range(2))
    assert all(second[name] is part for name, part in first.items())


def test_blocks_whose_ids_collide_have_their_own_holders(monkeypatch):
    monkeypatch.setattr(block_index, "_MULTIPLIER", np.uint64(0))
    cluster, blocks = create_ring(4, 40)
    owners = list_owners(cluster.create_plan(Snapshot("claims", "1", tuple(blocks))))
    assert all((index - int(owners[item.id][1])) % 4 < 2 for index, item in enumerate(blocks))


def test_file_with_another_row_count_holds_no_row_of_the_block():
    cluster, block = Cluster(), BLOCKS[0]
    for name, row_count in (("wrong", 7), ("right", block.row_count)):
        cluster.registry.add_worker(name)
        cluster.report_files(name, [FileEntry("a", block.id, row_count)])
    plan = cluster.create_plan(Snapshot("claims", "1", (block,)))
    assert [(name, list(part)) for name, part in plan.parts] == [
        ("right", [(block.id, 0, block.row_count)])
    ]


def test_night_and_lost_worker_visit_only_their_own_blocks():
    cluster, blocks = create_ring(10, 2000)
    first = list_owners(cluster.create_plan(Snapshot("claims", "1", tuple(blocks[:-10]))))
    snapshot = Snapshot("claims", "2", tuple(blocks))
    second = list_owners(cluster.create_plan(snapshot))
    assert work_budget.BLOCKS_PER_TICK - cluster.budget.block_count <= 11
    assert first.items() < second.items()
    assert len({second[block.id] for block in blocks[-10:]}) == 10

    cluster.registry.remove_worker("w3")
    assert list_owners(cluster.create_plan(snapshot)) == second
    cluster.registry.now += 2 * BRIEF_SILENCE_SECONDS
    cluster.registry.speeds.update(w2=1.5, w4=1.5)  # so that they keep the rows
    cluster.create_plan(snapshot)
    lost_count = list(second.values()).count("w3")
    assert work_budget.BLOCKS_PER_TICK - cluster.budget.block_count <= lost_count // 10
    cluster.registry.add_worker("w3")
    cluster.registry.speeds.clear()
    assert list_owners(cluster.create_plan(snapshot)) == second


def test_new_leader_keeps_the_owners_that_workers_report():
    cluster, blocks = create_ring(10, 2000)
    expected = {block.id: f"w{index % 10}" for index, block in enumerate(blocks)}
    for block_id, worker in expected.items():
        report = OwnRanges("claims", ((block_id, 0, 1000),), ())
        cluster.locations.record_own_ranges(worker, report, overrides=False)
    assert list_owners(cluster.create_plan(Snapshot("claims", "1", tuple(blocks)))) == expected


def test_preparation_waits_for_a_worker_that_may_return():
    cluster, blocks = create_ring(2, 20)
    cluster.registry.remove_worker("w1")
    work = cluster.planner.prepare_plan(Snapshot("claims", "1", tuple(blocks)), cluster.locations)
    assert (next(work), next(work)) == (NEXT_TICK, NEXT_TICK)
    assert not cluster.planner.prepared_plans
    cluster.registry.add_worker("w1")
    run_steps(work)
    assert set(list_owners(cluster.planner.prepared_plans["claims"][1]).values()) == {"w0", "w1"}


def test_plan_starts_again_when_most_workers_connect_after_it(monkeypatch):
    monkeypatch.setattr(work_budget, "BLOCKS_PER_TICK", 100)
    cluster, blocks = create_ring(10, 2000)
    snapshot, late = Snapshot("claims", "1", tuple(blocks)), [f"w{x}" for x in range(1, 10)]
    for name in late:
        cluster.registry.remove_worker(name)
    cluster.create_plan(snapshot)
    for name in late:
        cluster.registry.add_worker(name)
    assert sum(cluster.planner.create_plan(snapshot, cluster.locations)) <= 2 * len(blocks)
    assert len(list_owners(cluster.create_plan(snapshot))) == len(blocks)


@pytest.mark.parametrize(
    ("absence_seconds", "stays_owner"), [(None, False), (14, True), (16, False), (30, False)]
)
@pytest.mark.parametrize("worker", ["w0", "w4", "w9"])
def test_owner_is_lost_during_a_first_plan(monkeypatch, worker, absence_seconds, stays_owner):
    """Without `absence_seconds`, the worker stays connected and loses its files."""
    monkeypatch.setattr(work_budget, "BLOCKS_PER_TICK", 100)
    monkeypatch.setattr(work_budget, "ARRAY_ITEMS_PER_BLOCK", 4)
    cluster, blocks = create_ring(10, 2000)
    for index in range(10):
        cluster.planner.cached_block_ids[f"w{index}"] = [item.id for item in blocks[index::10]]
    snapshot = Snapshot("claims", "1", tuple(blocks))
    next(cluster.planner.create_plan(snapshot, cluster.locations))
    if absence_seconds is None:
        cluster.report_files(worker, FileTable())
    else:
        cluster.registry.remove_worker(worker)
        cluster.registry.now += absence_seconds
    owners = list_owners(cluster.create_plan(snapshot))
    assert len(owners) == len(blocks)
    assert (worker in owners.values()) == stays_owner


def test_new_ranges_are_cached_until_the_blocks_or_the_parts_change():
    cluster, blocks = create_ring(4, 40)
    snapshot = Snapshot("claims", "first", tuple(blocks))

    def find_new_ranges(new_blocks):
        plan, ids = cluster.create_plan(snapshot), frozenset(block.id for block in new_blocks)
        ranges = run_steps(cluster.planner.find_new_ranges(plan, ids, snapshot, cluster.locations))
        expected = [sorted(rows for rows in part if rows[0] in ids) for _, part in plan.parts]
        assert list(map(sorted, ranges)) == expected
        return ranges

    first = find_new_ranges(blocks[:10])
    find_new_ranges([])
    assert find_new_ranges(blocks[:10]) is first
    assert find_new_ranges(blocks[5:15]) != first
    cluster.registry.remove_worker("w0")
    assert len(find_new_ranges(blocks[5:15])) == 3
