"""The memory of the block tables that a leader keeps after it has committed large moves."""

import gc

from fewround.coordinator.commits.transaction import commit_dataset
from fewround.coordinator.inventories.replica_cache import ReplicaCache
from fewround.protocol import block_map
from fewround.protocol.api import CommitRequest, DatasetCreation
from fewround.protocol.block_columns import BlockColumns
from fewround.store.repository import Repository
from fewround.store.sqlite import SqliteStore
from tests.support.commits import create_inventories
from tests.support.stores import create_file, run_in_event_loop

FILE_COUNT = 500
NAME = "moved-part"


def count_merged_blocks():
    columns = [item for item in gc.get_objects() if type(item) is BlockColumns]
    return sum(len(item.search_texts([NAME], "")) for item in columns)


@run_in_event_loop
async def test_moves_leave_one_copy_of_the_block_table(tmp_path, monkeypatch):
    monkeypatch.setattr(block_map, "_MINIMUM_RECENT_COUNT", 16)
    store, cache = SqliteStore(tmp_path), ReplicaCache()
    await store.acquire_leadership("test")
    repository = await Repository.open(store)
    await repository.create_dataset(DatasetCreation(name="claims", worker_count=1))
    for night, directory in enumerate("abcdd"):
        indices = range(FILE_COUNT + night)
        files = [create_file(f"{directory}/{NAME}-{index:04}", str(index)) for index in indices]
        inventories = create_inventories({"w0": files})
        await commit_dataset(repository, "claims", CommitRequest(), inventories, cache=cache)
    await store.close()
    gc.collect()
    assert len(repository.get_latest_blocks("claims")) == len(files)
    assert 0.9 <= count_merged_blocks() / len(files) <= 1.1
