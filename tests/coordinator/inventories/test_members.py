"""A scan makes a worker with files a member of their dataset."""

from unittest.mock import Mock

from fewround.coordinator.inventories import members
from fewround.protocol.api import DatasetCreation
from fewround.protocol.datasets import FileEntry, Inventory
from fewround.store.sqlite import SqliteStore
from tests.support.stores import open_repository, run_in_event_loop


@run_in_event_loop
async def test_first_scan_examines_one_file_of_a_worker(tmp_path, monkeypatch):
    monkeypatch.setattr(members, "get_file_identity", spy := Mock(wraps=members.get_file_identity))
    files = tuple(FileEntry(f"{index}.parquet", f"{index:032x}", 1) for index in range(100))
    async with open_repository(SqliteStore(tmp_path)) as repository:
        await repository.create_dataset(DatasetCreation(name="claims", worker_count=1))
        await members.MemberRecorder(repository).record_inventory("claims", "w", Inventory(files))
        assert (repository.datasets["claims"].members, spy.call_count) == (("w",), 1)
