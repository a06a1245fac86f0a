"""Zones, last copies and plans, from inventories."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from fewround.coordinator.inventories.replica_cache import ReplicaCache
from fewround.placement import copy_planner
from fewround.placement.last_copies import find_last_copies
from fewround.placement.rebalancing import plan_rebalancing
from fewround.placement.repair import plan_repair
from fewround.placement.zones import SingleZoneBlocks, has_zones
from fewround.protocol.datasets import FileProblem
from tests.support.commits import RESTATED_X, TRUNCATED, X, Y, Z, create_inventories
from tests.support.stores import create_file, create_piece

ZONES = {"a": "1", "b": "1", "c": "2", "d": "2", "e": "3"}
FIRST_PIECE, SECOND_PIECE = create_piece("p0", Y, 0, 4), create_piece("p1", Y, 4, Y.row_count)


def compare_disks(dataset, disks, cache=None):
    arguments = dataset.open_repository(), "claims", create_inventories(disks)
    return dataset.run((cache or ReplicaCache()).compare_disks(*arguments))


def create_repair(dataset, disks, zones=ZONES, leaving=(), needed=()):
    changes = compare_disks(dataset, disks)
    has_any = has_zones(changes.replicas.dataset, zones)
    keys = SingleZoneBlocks(changes, zones).keys if has_any else set()
    return plan_repair(changes, zones, keys, set(leaving), {file.block_id for file in needed})


def list_last_copies(dataset, disks, worker, leaving=(), needed=()):
    needed_ids = {file.block_id for file in needed}
    found = find_last_copies(compare_disks(dataset, disks), worker, set(leaving), needed_ids)
    return [block.path for block in found.blocks]


def apply_plan(disks, plan):
    """Return the disks after the copies, none of which may overwrite a file."""
    result = {worker: list(files) for worker, files in disks.items()}
    for copy in plan.copies:
        [file] = (file for file in disks[copy.source] if file.path == copy.path)
        path = copy.target_path or copy.path
        assert path not in {file.path for file in result[copy.target]}
        is_live = False if path.startswith("_retained") else file.is_live
        result[copy.target].append(replace(file, path=path, is_live=is_live))
    return result


def list_causes(plan):
    return [(block.path, block.cause) for block in plan.unplanned]


def test_a_worker_without_a_zone_counts_for_none(dataset):
    disks = {"a": [X, Y], "unknown": [X], "c": [Y]}
    dataset.create_and_commit(disks, replica_count=2)
    assert SingleZoneBlocks(compare_disks(dataset, disks), ZONES).keys == {X.block_id}
    assert [(x.target, x.path) for x in create_repair(dataset, disks).copies] == [("c", X.path)]


def test_each_piece_needs_two_zones(dataset):
    dataset.create_and_commit({"a": [Y], "c": [Y]}, replica_count=2)
    disks = {"a": [FIRST_PIECE], "b": [FIRST_PIECE], "c": [SECOND_PIECE], "e": [SECOND_PIECE]}
    assert SingleZoneBlocks(compare_disks(dataset, disks), ZONES).keys == {Y.block_id}
    plan = create_repair(dataset, disks)
    assert [(copy.target, copy.path) for copy in plan.copies] == [("c", FIRST_PIECE.path)]
    assert list_last_copies(dataset, disks, "a") == []
    assert list_last_copies(dataset, disks, "a", leaving="b") == [Y.path]
    assert list_last_copies(dataset, disks, "c", leaving="a") == []


@pytest.mark.parametrize("obstacle", [RESTATED_X, replace(TRUNCATED, path=X.path)])
def test_an_occupied_path_is_reported_until_its_file_is_moved(dataset, obstacle):
    dataset.create_and_commit({"a": [X], "c": [X]}, replica_count=2)
    plan = create_repair(dataset, {"a": [X], "c": [obstacle]})
    assert (plan.copies, list_causes(plan)) == ([], [(X.path, "occupied_path")])
    retained = replace(RESTATED_X, path="_retained/old/x", is_live=False)
    assert len(create_repair(dataset, {"a": [X], "c": [retained]}).copies) == 1


def test_the_copy_of_an_earlier_snapshot_is_not_overwritten(dataset):
    dataset.create_and_commit({"a": [X], "c": [X]}, replica_count=2)
    dataset.commit({"a": [RESTATED_X]}, files={X.path: RESTATED_X.block_id})
    disks = {"a": [RESTATED_X], "c": [X], "d": []}
    assert [copy.target for copy in create_repair(dataset, disks).copies] == ["d"]
    assert list_last_copies(dataset, disks, "c") == []  # its snapshot has expired
    assert list_last_copies(dataset, disks, "c", needed=[X]) == [X.path]
    disks = apply_plan(disks, create_repair(dataset, disks, leaving="c", needed=[X]))
    assert list_last_copies(dataset, disks, "c", needed=[X]) == []


def test_retained_blocks_get_a_second_zone(dataset):
    dataset.create_and_commit({"a": [X], "b": [X]}, replica_count=2)
    dataset.commit({"a": [RESTATED_X]}, files={X.path: RESTATED_X.block_id})
    retained = replace(X, path="_retained/tue/x", is_live=False)
    disks = {"a": [RESTATED_X, retained], "b": [retained], "c": [RESTATED_X]}
    assert create_repair(dataset, disks).copies == []  # its snapshot has expired
    plan = create_repair(dataset, disks, needed=[X])
    assert [(copy.target, copy.path) for copy in plan.copies] == [("c", retained.path)]
    assert create_repair(dataset, apply_plan(disks, plan), needed=[X]).copies == []


def test_a_delivery_name_is_no_partition_of_a_planned_copy(dataset):
    dataset.create_and_commit({"a": [X]})
    dataset.commit({"a": [RESTATED_X]}, files={X.path: RESTATED_X.block_id})
    retained = replace(X, path="_retained/night=2/month=1/x", is_live=False)
    disks = {"a": [RESTATED_X, retained], "c": [RESTATED_X]}
    [copy] = create_repair(dataset, disks, {}, leaving="a", needed=[X]).copies
    assert copy.target_path == f"_retained/copies/month=1/{X.block_id}.parquet"


def test_an_unreadable_file_is_a_last_copy_unless_its_path_is_known(dataset):
    dataset.create_and_commit({"a": [X], "c": [X]}, replica_count=2)
    problems = [FileProblem(path, "It cannot be read.") for path in (X.path, "other")]
    found = find_last_copies(compare_disks(dataset, {"a": problems, "c": [X]}), "a", set(), ())
    assert (found.block_count, found.unknown_paths) == (0, ["other"])


def test_a_temporary_file_is_no_copy(dataset):
    dataset.create_and_commit({"a": [X], "c": [Y]})
    disks = {"a": [X], "c": [Y, replace(X, path=".tmp-copies/x", is_live=False), ".tmp-copies"]}
    assert list_last_copies(dataset, disks, "a") == [X.path]
    assert [copy.path for copy in create_repair(dataset, disks, {}, leaving="a").copies] == [X.path]


def test_an_uncommitted_file_is_a_last_copy(dataset):
    dataset.create_and_commit({"a": [X], "c": [X]}, replica_count=2)
    assert list_last_copies(dataset, {"a": [X, Z], "c": [X]}, "a") == [Z.path]


def test_a_silent_worker_may_have_any_block_without_a_holder_that_stays(dataset):
    dataset.create_and_commit({"a": [X, Y], "c": [X], "e": [Y]}, replica_count=2)
    assert list_last_copies(dataset, {"c": [X], "e": [Y]}, "a") == []
    assert list_last_copies(dataset, {"c": [X]}, "a") == [Y.path]
    assert list_last_copies(dataset, {"c": [X], "e": [Y]}, "a", leaving="c") == [X.path]


def test_a_worker_that_looks_empty_may_still_have_its_blocks(dataset):
    dataset.create_and_commit({"a": [X], "c": [Y], "e": [Z]})
    assert list_last_copies(dataset, {"a": [], "c": [Y]}, "a") == [X.path]


def test_blocks_that_no_copy_can_help_have_a_cause(dataset):
    dataset.create_and_commit({"a": [X], "b": [X], "c": [Y], "d": [Y]}, replica_count=2)
    plan = create_repair(dataset, {"a": [X], "b": [X]})
    assert list_causes(plan) == [(X.path, "no_target"), (Y.path, "no_holder")]


def test_one_replica_gets_no_second_zone(dataset):
    dataset.create_and_commit(disks := {"a": [X], "c": [Y]})
    plan = create_repair(dataset, disks)
    assert (plan.copies, {cause for _, cause in list_causes(plan)}) == ([], {"one_replica"})


def test_a_truncated_plan_is_continued_by_the_next(dataset, monkeypatch):
    monkeypatch.setattr(copy_planner, "MAXIMUM_LISTED_FILE_COUNT", 2)
    dataset.create_and_commit({"a": [X, Y, Z], "c": [X, Y, Z]}, replica_count=2)
    first = create_repair(dataset, disks := {"a": [X, Y, Z], "e": []})
    second = create_repair(dataset, apply_plan(disks, first))
    assert [(len(x.copies), x.is_truncated) for x in (first, second)] == [(2, True), (1, False)]


def draw_disks(generator, files, workers, replica_count):
    disks = {worker: [] for worker in workers}
    for file in files:
        for worker in generator.sample(workers, replica_count):
            disks[worker].append(file)
    return disks


def list_row_holders(disks, file):
    """Return the holders of each row: the oracle for blocks that may have pieces."""

    def has_row(copy, row):
        is_covered = not copy.piece or copy.piece.start <= row < copy.piece.stop
        return copy.block_id == file.block_id and is_covered

    return [
        {worker for worker in disks if any(has_row(copy, row) for copy in disks[worker])}
        for row in range(file.row_count)
    ]


@pytest.mark.parametrize("seed", range(24))
def test_random_losses_are_counted_and_repaired(dataset, seed):
    generator, replica_count, has_local_paths = random.Random(seed), 2 + seed % 2, seed % 3 == 0
    zones = {f"w{index}": str(index % 3) for index in range(9)}
    files = [create_file(f"f{index}", row_count=6) for index in range(30)]
    disks = draw_disks(generator, files, list(zones), replica_count)
    settings = {"replica_count": replica_count, "worker_local_paths": has_local_paths}
    dataset.create_and_commit({name: held for name, held in disks.items() if held}, **settings)
    cache, counted = ReplicaCache(), None
    for _ in range(12):
        worker = generator.choice(list(zones))
        whole = [file for file in disks[worker] if not file.piece and file.is_live is None]
        for file in generator.sample(whole, min(len(whole), 2)):
            disks[worker].remove(file)
            row, action = generator.randrange(1, 6), generator.choice(["lose", "split", "retain"])
            if action == "retain":
                disks[worker].append(replace(file, path=f"_retained/{file.path}", is_live=False))
            for rows in ((0, row), (row, 6)) if action == "split" else ():
                piece = create_piece(f"{file.path}-{worker}-{rows}", file, *rows)
                disks[generator.choice(list(zones))].append(piece)
        if generator.random() < 0.2:
            zones = zones | {"w8": str(generator.randrange(3))}
        changes = compare_disks(dataset, disks, cache)
        counted = SingleZoneBlocks(changes, zones, counted)
        assert counted.keys == SingleZoneBlocks(changes, zones).keys == {
            file.block_id
            for file in files
            if any(len({zones[x] for x in names}) < 2 for names in list_row_holders(disks, file))
        }  # fmt: skip
    plan = create_repair(dataset, disks, zones, leaving=["w0"])
    repaired = apply_plan(disks, plan)
    assert {cause for _, cause in list_causes(plan)} <= {"no_holder"}
    for file in files:
        for names in filter(None, list_row_holders(repaired, file)):
            assert len(names - {"w0"}) >= replica_count
            assert len({zones[name] for name in names - {"w0"}}) >= 2
    assert create_repair(dataset, repaired, zones, leaving=["w0"]).copies == []
    lost_paths = {block.path for block in plan.unplanned}
    assert set(list_last_copies(dataset, repaired, "w0")) <= lost_paths


@pytest.mark.parametrize(("replica_count", "new_count"), [(1, 1), (1, 4), (2, 2), (2, 8), (3, 1)])
def test_rebalancing_gives_each_worker_its_share_once(dataset, replica_count, new_count):
    generator = random.Random(new_count)
    files = [create_file(f"f{index}", row_count=generator.randrange(1, 99)) for index in range(600)]
    disks = draw_disks(generator, files, list("abcd"), replica_count)
    dataset.create_and_commit(disks, replica_count=replica_count)
    disks |= {f"new{index}": [] for index in range(new_count)} | {"draining": []}
    plan = plan_rebalancing(compare_disks(dataset, disks), {}, {"draining"})
    share = sum(file.row_count for file in files) * replica_count / (4 + new_count)
    received = Counter()
    for copy in plan.copies:
        received[copy.target] += copy.row_count
    assert received == {f"new{index}": pytest.approx(share, rel=0.05) for index in range(new_count)}
    changes = compare_disks(dataset, apply_plan(disks, plan))
    assert plan_rebalancing(changes, {}, {"draining"}).copies == []
