"""The memory of the block tables that a leader keeps after it has committed large moves."""

import gc
from itertools import chain

from fewround.coordinator.datasets import commit_dataset
from fewround.coordinator.replica_cache import ReplicaCache
from fewround.packed_map import PackedMap
from fewround.protocol.api import CommitRequest, DatasetCreation
from fewround.store import repository as repository_module
from fewround.store.repository import Repository
from fewround.store.sqlite import SqliteStore
from tests.support.commits import create_inventories
from tests.support.stores import create_file, run_in_event_loop

FILE_COUNT = 500
NAME = "moved-part"


def count_bucket_bytes(tables):
    branches = chain.from_iterable(table._root for table in tables)
    pages = {id(page): page for page in chain.from_iterable(branches)}.values()
    buckets = chain.from_iterable(pages)
    return sum({id(x): len(x) for x in buckets if NAME.encode() in x}.values())


@run_in_event_loop
async def test_moves_leave_one_copy_of_the_block_table(tmp_path, monkeypatch):
    monkeypatch.setattr(repository_module, "_LARGE_CHANGE_COUNT", FILE_COUNT // 2)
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
    byte_count = count_bucket_bytes(x for x in gc.get_objects() if type(x) is PackedMap)
    latest = repository.get_latest_blocks("claims")
    assert len(latest) == len(files)
    assert 1 <= byte_count / count_bucket_bytes([latest.entries]) <= 1.1
