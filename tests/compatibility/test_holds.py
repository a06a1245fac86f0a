"""A hold that release 0.6.0 left open stays open, and one that it ended stays ended."""

import pytest

from fewround.coordinator.models import records
from fewround.coordinator.models.lineage import Lineage
from fewround.store.backup import read_backup, restore_backup
from fewround.store.records import HeldBlock
from fewround.store.repository import Repository
from fewround.store.sqlite import SqliteStore
from tests.fixtures.record_holds import CASES
from tests.support.fixtures import FORMAT_5
from tests.support.stores import open_repository, run_in_event_loop

OPEN_CASES = {"open", "diluted", "compacted", "restored"}


async def restore_store(directory):
    store = SqliteStore(directory)
    await store.acquire_leadership("restore")
    await restore_backup(store, read_backup(FORMAT_5.with_name("holds-0.6.0.zip")), False)
    return store


async def list_held_datasets(repository):
    lineage, datasets = Lineage(repository), repository.datasets.values()
    assert {item.name for item in datasets} == set(CASES)
    return {x.name for x in datasets if await lineage.list_holds(x.name, x.latest_snapshot)}


async def replace_last_delivery(repository, dataset):
    """Commit one block in place of those of the last delivery."""
    blocks = await repository.load_blocks(dataset)
    last = max(blocks.iterate_blocks(), key=lambda block: block.path)
    changes = [(last.id, None), ("f" * 32, HeldBlock("f" * 32, "new.parquet", 1, ("worker",)))]
    await repository.commit_snapshot(dataset, blocks.apply_changes(changes), ["worker"])


@pytest.mark.parametrize("change", ["none", "replaced files", "deleted model"])
@run_in_event_loop
async def test_holds_keep_their_state(tmp_path, change):
    async with open_repository(store := await restore_store(tmp_path)) as repository:
        for dataset in list(repository.datasets.values()):
            if change == "replaced files":  # 0.6.0 would take it for a correction
                await replace_last_delivery(repository, dataset)
            if change == "deleted model":
                await records.delete_model(repository, f"{dataset.name}.a")
        assert await list_held_datasets(repository) == OPEN_CASES
        await store.acquire_leadership("next")
        assert await list_held_datasets(await Repository.open(store)) == OPEN_CASES
