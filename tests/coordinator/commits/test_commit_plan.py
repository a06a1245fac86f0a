"""The worker that hashes a new file also sums it, so that the file is decoded once."""

from collections import Counter

import pytest

from fewround.coordinator.core.planner import AssignmentPlanner
from fewround.protocol.datasets import Block, FileEntry, Snapshot
from tests.support.planners import ROW_COUNT, WORKERS, Cluster, create_file, run_steps


def list_workers_by_block(plan):
    return {block_id: worker for worker, part in plan.parts for block_id, _, _ in part}


def test_plan_keeps_each_block_with_the_worker_that_hashed_it():
    cluster, blocks, hashed = Cluster(), [], {}
    for worker in WORKERS:
        cluster.registry.add_worker(worker)
    for delivery_size in (50, 5, 3, 3, 4):
        first = len(blocks)
        blocks += [
            Block(f"{x:032x}", str(x), ROW_COUNT) for x in range(first, first + delivery_size)
        ]
        for index, worker in enumerate(WORKERS):
            held = [x for x in blocks if (int(x.path) - index) % len(WORKERS) < 2]
            cluster.report_files(worker, list(map(create_file, held)))
        for start in range(first, len(blocks), 7):  # the exchanges of one commit
            group = Snapshot("claims", "commit", tuple(blocks[start : start + 7]))
            work = cluster.planner.create_commit_plan(group, cluster.locations)
            hashed |= list_workers_by_block(run_steps(work))
        plan = cluster.create_plan(Snapshot("claims", str(first), tuple(blocks)))
        assert list_workers_by_block(plan) == hashed
        counts = [len(part) for _, part in plan.parts]
        assert max(counts) - min(counts) <= 2


def commit_months(cluster, months, cohort_count, peer_count=2):
    """Deliver a file for each month and cohort, and return the workers that hash each cohort."""
    files = {name: list(item.files) for name, item in cluster.locations.inventories.items()}
    blocks = [
        Block(
            f"{month:016x}{cohort:016x}", f"month=2026-{month:02}/part-{cohort}.parquet", ROW_COUNT
        )
        for month in months
        for cohort in range(cohort_count)
    ]
    for block in blocks:
        for offset in range(peer_count):
            name = WORKERS[(int(block.id[16:], 16) + offset) % len(WORKERS)]
            files.setdefault(name, []).append(FileEntry(block.path, block.id, ROW_COUNT))
    for name, held in files.items():
        cluster.registry.add_worker(name)
        cluster.report_files(name, held)
    work = cluster.planner.create_commit_plan(
        Snapshot("claims", "c", tuple(blocks)), cluster.locations
    )
    workers = [set() for _ in range(cohort_count)]
    for block_id, name in list_workers_by_block(run_steps(work)).items():
        workers[int(block_id[16:], 16)].add(name)
    return blocks, workers


def test_series_stays_on_one_worker_across_nights_and_leaders():
    cluster = Cluster()
    blocks, expected = commit_months(cluster, range(1, 9), 20)
    assert sorted(name for names in expected for name in names) == sorted(WORKERS * 4)
    for month in (9, 10, 11):
        if month == 10:
            cluster.planner = AssignmentPlanner(cluster.registry, cluster.budget)
        run_steps(
            cluster.planner.prepare_plan(Snapshot("claims", "1", tuple(blocks)), cluster.locations)
        )
        added, workers = commit_months(cluster, [month], 20)
        assert workers == expected
        blocks += added


def test_series_is_cut_if_the_balance_needs_it():
    assert commit_months(Cluster(), range(1, 13), 1, peer_count=3)[1] == [set(WORKERS[:3])]


def commit_paths(cluster, version, paths, scan_seconds=(0.0, 0.0)):
    """Deliver `paths` to two workers, and return the worker that hashes each."""
    blocks = [Block(f"{version:016x}{x:016x}", path, ROW_COUNT) for x, path in enumerate(paths)]
    for name in WORKERS[:2]:
        inventory = cluster.locations.inventories.get(name)
        kept = [x for x in inventory.files if x.path not in paths] if inventory else []
        cluster.registry.add_worker(name)
        cluster.report_files(name, kept + [FileEntry(x.path, x.id, ROW_COUNT) for x in blocks])
    cluster.locations.scan_seconds |= zip(WORKERS, scan_seconds, strict=False)
    snapshot = Snapshot("claims", "c", tuple(blocks))
    plan = run_steps(cluster.planner.create_commit_plan(snapshot, cluster.locations))
    return {block.path: list_workers_by_block(plan)[block.id] for block in blocks}


def test_restated_files_of_a_cut_series_go_to_the_owners_of_their_months():
    cluster, paths = Cluster(), [f"month=2026-{x:02}/part-0.parquet" for x in range(1, 13)]
    expected = commit_paths(cluster, 1, paths)
    restated = [path for path in paths if expected[path] == WORKERS[0]][:4]
    new = [f"new-{index}.parquet" for index in range(6)]
    workers = commit_paths(cluster, 2, restated + new)
    assert {workers[path] for path in restated} == {WORKERS[0]}
    assert Counter(workers.values()) == dict.fromkeys(WORKERS[:2], 5)


def test_slow_worker_hashes_fewer_new_files():
    cluster, paths = Cluster(), [f"new-{index}.parquet" for index in range(9)]
    commit_paths(cluster, 1, ["first.parquet"])
    cluster.registry.speeds[WORKERS[0]] = 0.5
    assert Counter(commit_paths(cluster, 2, paths).values()) == {WORKERS[0]: 3, WORKERS[1]: 6}


@pytest.mark.parametrize(
    ("scan_seconds", "file_count", "expected"),
    [((0.9, 0.1), 8, 3), ((0.009, 0.001), 8, 4), ((0.9, 0.1), 100, 50)],
)
def test_worker_with_a_slow_scan_hashes_fewer_files_of_a_night(scan_seconds, file_count, expected):
    """A short scan shows nothing, and a large delivery decides the owners for good."""
    cluster = Cluster()
    commit_paths(cluster, 1, [f"first-{index}.parquet" for index in range(100)])
    files = cluster.locations.inventories[WORKERS[0]].files
    cluster.create_plan(
        Snapshot("claims", "1", tuple(Block(x.block_id, x.path, x.row_count) for x in files))
    )
    paths = [f"new-{index}.parquet" for index in range(file_count)]
    assert Counter(commit_paths(cluster, 2, paths, scan_seconds).values())[WORKERS[0]] == expected
