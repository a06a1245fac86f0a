"""The receipt of a request outlasts its leader, and expires after a week."""

import time

import pytest

from fewround.protocol.api import DatasetCreation
from fewround.store import client_requests
from fewround.store.audit_lines import audit_write
from fewround.store.interface import ConflictError
from fewround.store.sqlite import SqliteStore
from tests.support.stores import open_repository, run_in_event_loop


async def create_dataset(repository, name, receipt_id):
    request = client_requests.ClientRequest(lambda line: None, receipt_id)
    with client_requests.attribute_writes(request), audit_write("dataset_created"):
        await repository.create_dataset(DatasetCreation(name=name, worker_count=1))


@run_in_event_loop
async def test_receipt_stops_a_second_effect_under_a_later_leader(tmp_path, monkeypatch):
    async with open_repository(SqliteStore(tmp_path)) as repository:
        await create_dataset(repository, "first", "a/")
    async with open_repository(SqliteStore(tmp_path)) as repository:
        with pytest.raises(ConflictError):
            await create_dataset(repository, "second", "a/")
        assert list(repository.datasets) == ["first"]
        later = time.time() + client_requests.RECEIPT_SECONDS + 1
        monkeypatch.setattr(time, "time", lambda: later)
        await create_dataset(repository, "third", "b/")
    async with open_repository(SqliteStore(tmp_path)) as repository:
        assert [repository.has_receipt(key) for key in ("a/", "b/")] == [False, True]
