"""Invariants of `dataset commit` over seeded random deliveries."""

import random
from types import SimpleNamespace

import pytest
from fewround.datasets.replication import count_under_replicated, iterate_incomplete
from fewround.datasets.rules import find_obstacles
from fewround.datasets.settled import SettledBlocks
from msgspec.structs import replace

from fewround.datasets import changed_blocks, key_sets
from fewround.datasets import copies as copies_module
from fewround.datasets import difference as difference_module
from fewround.datasets.copies import HeldCopies
from fewround.datasets.outcome import compute_change_times, create_outcome, list_next_members
from fewround.datasets.replicas import ReplicaIndex
from fewround.protocol.api import CommitRequest
from fewround.protocol.file_table import FileTable, compare_files
from fewround.store.changelog import create_entry, pack_blocks
from fewround.store.identities import IdentitySet
from fewround.store.records import DatasetRecord
from tests.support.commits import create_inventories
from tests.support.full_index import FullCopies
from tests.support.stores import create_file, create_piece


def draw_disks(generator, disks, has_times=False):
    """Change a few files at random, on one worker or on all."""
    for _ in range(generator.randrange(3)):
        path, content = generator.choice("pqrst"), generator.randrange(12)
        file = create_file(path, f"content-{content}", row_count=content)
        if content and generator.random() < 0.15:
            file = create_piece(path, file, generator.choice([0, content // 2]), content)
        times = {name: float(generator.randrange(2)) for name in ("changed_at", "modified_at")}
        file = replace(file, **times) if has_times else file
        is_deletion = generator.random() < 0.25
        for worker in generator.choice(["a", "b", "ab", "ab"]):
            disks[worker] = [other for other in disks[worker] if other.path != path]
            disks[worker] += [] if is_deletion else [file]
    return {worker: disks[worker] for worker in generator.choice(["a", "ab", "ab", "ab"])}


def draw_inventories(generator, disks, tables, has_times):
    """Return inventories whose files were updated by deltas."""
    inventories = create_inventories(draw_disks(generator, disks, has_times))
    for worker, inventory in inventories.items():
        removed, added = compare_files(tables[worker], inventory.files)
        tables[worker] = tables[worker].apply_changes([file.path for file in removed], added)
        inventories[worker] = replace(inventory, files=tables[worker])
    return inventories


def plan_commit(record, blocks, committed_ids, request, inventories, copies=None, settled=None):
    replicas = ReplicaIndex(record, inventories, copies)
    difference = difference_module.compute_difference(
        replicas.dataset, blocks, committed_ids, request, replicas, settled
    )
    if settled:  # `FullCopies` has all blocks in `under_replicated`
        assert count_under_replicated(difference) == sum(
            replicas.count_replicas(key) < record.replica_count for key in difference.blocks
        )
    return SimpleNamespace(
        outcome=create_outcome(difference, find_obstacles(difference)),
        blocks=difference.blocks,
        members=list_next_members(difference),
        change_times=compute_change_times(difference),
    )


def list_all_identities(previous, request, replicas, settled):
    return {*previous, *replicas.blocks}


def assert_rows_are_held_or_replaced(previous, blocks):
    new = [block for key, block in blocks.items() if key not in previous]
    new_locations = {location for block in new for location in block.get_locations()}
    for key, block in previous.items():
        names = {*block.get_locations(), *block.former_locations}
        assert key in blocks or not block.row_count or names & new_locations


def draw_request(generator, disks, globs=("p",)):
    paths = sorted({file.path for files in disks.values() for file in files})
    return CommitRequest(
        files=generator.choice(
            [None, None, dict.fromkeys(paths[generator.randrange(2) :]) or None]
        ),
        remove=generator.choice([(), (), ("*",), globs]),
        reinstate=generator.choice([(), (), ("*",)]),
    )


def add_listed_hashes(generator, request, disks):
    """Most paths get the hash of one of their copies, and some that of another file."""
    files = [file for files in disks.values() for file in files]
    hashes = {file.path: file.block_id for file in generator.sample(files, len(files))}
    listed = {
        path: hashes[path] if generator.random() < 0.8 else generator.choice(files).block_id
        for path in request.files
    }
    return replace(request, files=listed)


@pytest.mark.parametrize("worker_local_paths", [False, True])
@pytest.mark.parametrize(
    ("globs", "has_hashes"), [(("p",), False), (("a:q*", "*r"), False), (("p",), True)]
)
def test_random_histories_keep_the_invariants(worker_local_paths, globs, has_hashes, monkeypatch):
    generator, accepted_count = random.Random(6), 0
    for index in range(400):
        monkeypatch.setattr(copies_module, "_BATCH_SIZE", 3 if index % 7 == 0 else 100)
        monkeypatch.setattr(changed_blocks, "_TEXT_SEARCH_SPEEDUP", -1 if index % 11 < 3 else 1)
        monkeypatch.setattr(key_sets, "_MAXIMUM_OBJECT_COUNT", (1, 2, 3, 100)[index // 2 % 4])
        record = DatasetRecord(
            name="claims",
            worker_count=1,
            replica_count=2 if index % 5 == 0 else 1,
            worker_local_paths=worker_local_paths,
        )
        blocks, committed_ids, disks = {}, set(), {"a": [], "b": []}
        tables, copies = dict.fromkeys(disks, FileTable()), None
        settled = None
        for _ in range(15):
            inventories = draw_inventories(generator, disks, tables, has_times=index % 3 == 0)
            request = draw_request(generator, disks, globs)
            if index % 2 and request.files is not None:
                paths = [path for path in request.files if generator.random() < 0.6]
                request = replace(request, files=dict.fromkeys(paths), incremental=True)
            if has_hashes and request.files:
                request = add_listed_hashes(generator, request, disks)
            copies = HeldCopies(record, inventories, copies)
            state = record, blocks, committed_ids, request, inventories
            silent = set(record.members) - inventories.keys()
            tables_to_settle = copies.whole, pack_blocks(blocks).entries, committed_ids, silent
            settled = SettledBlocks(*tables_to_settle, settled)
            rebuilt = SettledBlocks(*tables_to_settle)
            assert (settled.entries, settled.tombstones) == (rebuilt.entries, rebuilt.tombstones)
            replicas = ReplicaIndex(record, inventories, copies)
            assert sorted(iterate_incomplete(pack_blocks(blocks), replicas, settled)) == sorted(
                key for key in blocks if replicas.count_replicas(key) < record.replica_count
            )
            plan = plan_commit(*state, copies, settled)
            with monkeypatch.context() as patch:  # skipping unchanged blocks changes no decision
                patch.setattr(difference_module, "find_changed_identities", list_all_identities)
                patch.setattr(key_sets, "_MAXIMUM_OBJECT_COUNT", 100)  # only built-in sets
                full = FullCopies(record, inventories)
                assert full.whole == copies.whole
                assert copies.contested == HeldCopies(record, inventories).contested
                assert plan_commit(*state, full) == plan
            if plan.outcome.status == "refused":
                continue
            accepted_count += 1
            assert request.reinstate or committed_ids.isdisjoint(plan.blocks.keys() - blocks.keys())
            if request.files is None and not request.remove:
                assert_rows_are_held_or_replaced(blocks, plan.blocks)
            if request.incremental and not request.remove:
                dropped = [block for key, block in blocks.items() if key not in plan.blocks]
                assert all(block.path in request.files for block in dropped)
            entry = create_entry(record, blocks, plan.blocks, committed_ids, 0.0)
            assert (entry.snapshot is not None) == (plan.outcome.status == "committed")
            members, times = tuple(plan.members), plan.change_times
            record = replace(entry.dataset, members=members, change_times=times)
            blocks = plan.blocks
            committed_ids |= set(IdentitySet(entry.new_identities))
            retry = replace(request, reinstate=())
            repeated = plan_commit(record, blocks, committed_ids, retry, inventories, copies)
            # Only hashes tell an unchanged dataset from a replica that lags behind a silent one.
            is_ambiguous = repeated.outcome.silent_workers and not all(request.files.values())
            codes = [obstacle.code for obstacle in repeated.outcome.obstacles]
            assert codes == ["silent_members"] * bool(is_ambiguous), repeated.outcome
            assert repeated.outcome.status == ("refused" if is_ambiguous else "unchanged")
            assert not repeated.outcome.changes
    assert accepted_count > 1000
