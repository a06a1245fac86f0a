"""A dataset may be deleted while other work waits."""

import asyncio
from unittest.mock import Mock

import pytest

from fewround.coordinator.access.tokens import UNNAMED_SUBMITTER
from fewround.coordinator.errors import ApiError
from fewround.coordinator.leadership import service
from fewround.protocol.models import ModelCreation
from fewround.store.sqlite import SqliteStore
from tests.support.leaders import run_leader, set_files
from tests.support.saved_fits import SAVED_FIT
from tests.support.stores import run_in_event_loop


@run_in_event_loop
async def test_model_that_waits_for_the_deletion_of_its_dataset_is_refused(tmp_path):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        creation = ModelCreation(name="frequency", dataset="claims", model=SAVED_FIT.model)
        deletion = asyncio.create_task(leader.repository.delete_dataset("claims", lambda _: None))
        with pytest.raises(ApiError, match="no dataset"):
            await leader.runs.models.create_model(creation, UNNAMED_SUBMITTER)
        await deletion


@run_in_event_loop
async def test_preparation_skips_a_dataset_that_is_deleted_meanwhile(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "_SUBMISSION_SECONDS", 0)
    store = SqliteStore(tmp_path)
    async with run_leader(store) as (leader, _):
        set_files(leader, worker="a")
        coordinator = service.Coordinator(Mock(state_directory=str(tmp_path)), store)

        async def delete_dataset(*_):
            await leader.repository.delete_dataset("claims", lambda _: None)
            return asyncio.create_task(asyncio.sleep(0))

        coordinator._caches.prepare_commit = delete_dataset
        await coordinator._prepare_datasets(leader)
        assert not leader.repository.datasets
