"""A refused commit offers no option that it has already tried, and each of its remedies works."""

import random
from collections import Counter

import pytest
from fewround.datasets.remedies import Option
from msgspec.structs import replace

from fewround.datasets import remedies
from fewround.datasets.copies import get_file_identity
from fewround.store.changelog import create_entry
from fewround.store.identities import IdentitySet
from fewround.store.records import DatasetRecord
from tests.coordinator.test_commit_histories import draw_disks, draw_request, plan_commit
from tests.support.commits import (
    COPY_OF_X,
    RESTATED_X,
    STALLED,
    TRUNCATED,
    X,
    Y,
    Z,
    create_inventories,
)
from tests.support.stores import create_file, create_piece


def draw_inventories(generator, disks, time):
    """Add times, problems and stalls to the files of `draw_disks`."""
    before = {file for files in disks.values() for file in files}
    answering = draw_disks(generator, disks)
    times = {"changed_at": time, "modified_at": generator.choice([time, time, time, 0.5])}
    for files in disks.values():
        files[:] = [file if file in before else replace(file, **times) for file in files]
    extras = [[], [], [], [], [], [], [], [TRUNCATED], ["_temporary"]]
    return create_inventories(
        {
            name: STALLED if generator.random() < 0.03 else disks[name] + generator.choice(extras)
            for name in answering
        }
    )


def list_files(plan, inventories, worker_local_paths):
    return {
        f"{worker}:{file.path}" if worker_local_paths else file.path: file.block_id
        for is_whole in (False, True)  # a piece can have the path of another block
        for worker, inventory in inventories.items()
        for file in inventory.files
        if is_whole == (file.piece is None) and get_file_identity(file) in plan.blocks
    }


def pass_option(option, request, obstacle, row_count, files):
    """Return `request` with `option`, as from a producer that means the files on the workers."""
    committed_paths = obstacle.message.rstrip(".").partition("committed paths: ")[2]
    removed = (*obstacle.paths, *committed_paths.split(", "))
    return replace(
        request,
        **{
            Option.ROW_COUNT: lambda: {"expect_rows": row_count},
            Option.FILES: lambda: {"files": dict.fromkeys(files) or None},
            Option.HASHES: lambda: {"files": files or None},
            Option.REMOVE: lambda: {"remove": request.remove + removed},
            Option.REINSTATE: lambda: {"reinstate": request.reinstate + obstacle.paths},
        }[option](),
    )


@pytest.mark.parametrize("worker_local_paths", [False, True])
def test_each_offered_option_is_new_and_overcomes_its_obstacle(worker_local_paths):
    generator, offers = random.Random(8), Counter()
    for _ in range(300):
        record = DatasetRecord(
            name="claims",
            worker_count=2,
            replica_count=generator.randint(1, 2),
            worker_local_paths=worker_local_paths,
        )
        blocks, committed_ids, disks = {}, set(), {"a": [], "b": []}
        for time in range(1, 16):
            inventories = draw_inventories(generator, disks, time)
            request = draw_request(generator, disks)
            counted = replace(request, expect_rows=0)  # any count removes all that --remove matches
            draft = plan_commit(record, blocks, committed_ids, counted, inventories).outcome
            totals = [None, None, draft.row_count, draft.row_count + 1]
            request = replace(request, expect_rows=generator.choice(totals))
            plan = plan_commit(record, blocks, committed_ids, request, inventories)
            files = list_files(plan, inventories, worker_local_paths)
            for obstacle in plan.outcome.obstacles:
                for option in (each for each in Option if each.value in obstacle.message):
                    retry = pass_option(option, request, obstacle, draft.row_count, files)
                    if option in (Option.FILES, Option.HASHES) and not plan.blocks:
                        continue  # a producer has at least one file
                    assert retry != request, obstacle
                    assert option is not Option.ROW_COUNT or request.expect_rows is None, obstacle
                    outcome = plan_commit(record, blocks, committed_ids, retry, inventories).outcome
                    for remaining in outcome.obstacles:
                        assert remaining.code != obstacle.code or (
                            obstacle.paths and set(obstacle.paths).isdisjoint(remaining.paths)
                        ), (option, request, retry, obstacle, remaining)
                    offers[obstacle.code, option] += 1
            if plan.outcome.status != "refused":
                entry = create_entry(record, blocks, plan.blocks, committed_ids, 0.0)
                members, times = tuple(plan.members), plan.change_times
                record = replace(entry.dataset, members=members, change_times=times)
                blocks, committed_ids = (
                    plan.blocks,
                    {*committed_ids, *IdentitySet(entry.new_identities)},
                )
    expected = {
        (code, each) for code, (_, options) in remedies._REMEDIES.items() for each in options
    }
    if not worker_local_paths:
        expected.remove(("ambiguous_replicas", Option.ROW_COUNT))
    # These need equal row counts. test_commit_evidence.py follows their remedies.
    assert expected - offers.keys() <= {
        (x, Option.HASHES) for x in ("damaged_files", "empty_members")
    }


SHORT_Y = create_file("y", "short", row_count=5)
OLD_Y = replace(create_file("y", "old", row_count=10), modified_at=-1.0)
HALF_OF_Z = create_piece("z.0", Z, 0, 50)
BOTH = {"a": [X, Y], "b": [X, Y]}
# The disks after a commit of BOTH, the remedy in the message, and the disks once it is followed.
DISK_REMEDIES = {
    "silent_members": ({"a": [X, Y]}, "Start them", BOTH),
    "stalled_scans": ({"a": [X, Y], "b": STALLED}, "hung mount", BOTH),
    "unreadable_files": ({"a": [X, Y, TRUNCATED], "b": [X, Y]}, "delete them", BOTH),
    "temporary_files": ({"a": [X, Y, "_temporary"], "b": [X, Y]}, "delete what remains", BOTH),
    "missing_blocks": ({"a": [X], "b": [X]}, "Restore them on any", {"a": [X], "b": [X, Y]}),
    "conflicting_versions": (
        {"a": [RESTATED_X, Y], "b": [X, Y]},
        "Finish the delivery",
        {"a": [RESTATED_X, Y], "b": [RESTATED_X, Y]},
    ),
    "duplicate_files": (
        {"a": [X, Y, Z, create_file("z2", "z")], "b": [X, Y, Z]},
        "Delete all copies but one",
        {"a": [X, Y, Z], "b": [X, Y, Z]},
    ),
    "under_replicated": (
        {"a": [X, Y, Z], "b": [X, Y]},
        "Finish the delivery",
        {"a": [X, Y, Z], "b": [X, Y, Z]},
    ),
    "superseded_copies": (
        {"a": [RESTATED_X, COPY_OF_X, Y], "b": [RESTATED_X, COPY_OF_X, Y]},
        "Delete the old copies",
        {"a": [RESTATED_X, Y], "b": [RESTATED_X, Y]},
    ),
    "incomplete_rewrite": (
        {"a": [X, Z], "b": [X, Y, Z]},
        "restore them",
        {"a": [X, Y, Z], "b": [X, Y, Z]},
    ),
    "incomplete_pieces": ({"a": [X, Y, HALF_OF_Z], "b": [X, Y]}, "delete these", BOTH),
    "fewer_rows": ({"a": [X, SHORT_Y], "b": [X, SHORT_Y]}, "Deliver them again", BOTH),
    "older_versions": ({"a": [X, OLD_Y], "b": [X, OLD_Y]}, "Restore the current", BOTH),
    "omitted_files": ({"a": [X, COPY_OF_X, Y], "b": [X, Y]}, "Delete the extra copies", BOTH),
}


@pytest.mark.parametrize("code", DISK_REMEDIES)
def test_remedy_on_the_disks_works(dataset, code):
    disks, remedy, repaired = DISK_REMEDIES[code]
    dataset.create_and_commit(BOTH, replica_count=2)
    obstacles = {each.code: each for each in dataset.commit(disks, "refused").obstacles}
    assert remedy in obstacles[code].message
    dataset.commit(repaired, "dry_run", dry_run=True)


@pytest.mark.parametrize("disks", [{"a": [X, Y]}, {"a": [X, Y], "b": STALLED}])
def test_retiring_a_member_works(dataset, disks):
    dataset.create_and_commit(BOTH)
    assert "dataset retire" in dataset.commit(disks, "refused").obstacles[0].message
    dataset.retire("b")
    dataset.commit(disks, "unchanged")


def test_named_parent_overcomes_a_stale_one(dataset):
    latest = dataset.create_and_commit({"a": [X]}).snapshot
    obstacle = dataset.expect_refusal("stale_parent", {"a": [X, Y]}, parent="none")
    assert f"--parent {latest}" in obstacle.message
    dataset.commit({"a": [X, Y]}, parent=latest)


def test_wrong_row_count_is_not_answered_with_another_statement(dataset):
    dataset.create_and_commit({"a": [X, Y], "b": [Y]})
    outcome = dataset.commit({"a": [X, Z], "b": [Y]}, "refused", expect_rows=101)
    (obstacle,) = outcome.obstacles
    assert "--files" not in obstacle.message and "--expect-rows N" not in obstacle.message
    assert "--remove" in obstacle.message
    dataset.commit({"a": [X, Z], "b": [Y]}, expect_rows=101, remove=obstacle.paths)
