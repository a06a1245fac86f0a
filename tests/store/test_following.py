"""A standby's block tables, against those that a new process reads from the store."""

import random
import shutil

import pytest

from fewround.coordinator.commits.transaction import commit_dataset
from fewround.protocol.api import CommitRequest, DatasetCreation
from fewround.protocol.datasets import Inventory
from fewround.store import snapshot_repository
from fewround.store.changelog import replay_entries
from fewround.store.repository import Repository
from fewround.store.sqlite import SqliteStore
from tests.support.stores import create_file, open_repository, run_in_event_loop


async def commit_paths(repository, paths):
    if "claims" not in repository.datasets:
        await repository.create_dataset(DatasetCreation(name="claims", worker_count=1))
    inventories = {"worker": Inventory(tuple(map(create_file, sorted(paths))))}
    files = {file.path: file.block_id for file in inventories["worker"].files}
    outcome = await commit_dataset(repository, "claims", CommitRequest(files=files), inventories)
    assert outcome.status == "committed", outcome


async def load_state(repository):
    dataset = repository.datasets["claims"]
    blocks = await repository.load_blocks(dataset)
    return dataset, dict(blocks), sorted(await repository.load_committed_ids("claims"))


@pytest.mark.parametrize("seed", range(4))
@run_in_event_loop
async def test_tables_of_any_earlier_state_give_those_of_the_store(tmp_path, seed):
    """Some steps return to a copy of the store, which then reaches the same sequences again."""
    generator, paths, previous = random.Random(seed), {f"first-{n}" for n in range(60)}, None
    directory, copies = tmp_path / "store", []
    directory.mkdir()
    for step in range(25):
        if copies and generator.random() < 0.3:
            copy, paths = generator.choice(copies)
            shutil.rmtree(directory)
            shutil.copytree(copy, directory)
        store = SqliteStore(directory)
        async with open_repository(store) as leader:
            for number in range(generator.randrange(1, 4)):
                removed = generator.sample(sorted(paths), generator.randrange(2))
                paths = paths - set(removed) | {f"{step}-{number}"}
                await commit_paths(leader, paths)
            expected = await load_state(await Repository.read(store))
            successor = await generator.choice([Repository.read, Repository.open])(store, previous)
            assert await load_state(successor) == expected
            previous = generator.choice([previous, successor, successor, leader])
        copies.append((shutil.copytree(directory, tmp_path / str(step)), paths))


@run_in_event_loop
async def test_new_leader_replays_only_what_it_has_not_followed(tmp_path, monkeypatch):
    entry_counts, store, paths = [], SqliteStore(tmp_path), set(map(str, range(100)))

    def count_entries(dataset, entries, blocks):
        entry_counts.append(len(entries))
        return replay_entries(dataset, entries, blocks)

    async with open_repository(store) as leader:
        await commit_paths(leader, paths)
        standby = await Repository.read(store)
        await commit_paths(leader, paths | {"new"})
        monkeypatch.setattr(snapshot_repository, "replay_entries", count_entries)
        assert len((await load_state(await Repository.open(store, standby)))[1]) == 101
    assert entry_counts == [1]
