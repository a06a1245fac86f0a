"""An error in work that no client awaits ends neither the leadership nor that work."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from structlog.testing import capture_logs

from fewround import node
from fewround.coordinator import background
from fewround.coordinator.access.tokens import UNNAMED_SUBMITTER
from fewround.coordinator.errors import ApiError
from fewround.coordinator.leadership import service
from fewround.coordinator.models import records
from fewround.protocol.api import CommitRequest
from fewround.protocol.models import RunRequest
from fewround.store.interface import LeadershipLostError, StoreFormatError, StoreUnavailableError
from fewround.store.sqlite import SqliteStore
from tests.support.leaders import run_leader, set_files, wait_until
from tests.support.model_records import MODEL
from tests.support.stores import run_in_event_loop


@pytest.fixture(autouse=True)
def shorten_backoff(monkeypatch):
    monkeypatch.setattr(node, "_MINIMUM_RETRY_SECONDS", 0.001)


@pytest.mark.parametrize("error", [KeyError("a"), ApiError("not_found", "no model")])
@run_in_event_loop
async def test_run_ends_after_an_error_in_its_publication(tmp_path, monkeypatch, error):
    errors, save_results = [error] * 2, records.save_results

    async def save_after_errors(*arguments, **options):
        if errors:
            raise errors.pop()
        await save_results(*arguments, **options)

    monkeypatch.setattr(records, "save_results", save_after_errors)
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        await records.save_model(leader.repository, MODEL)
        set_files(leader, worker="ab")
        request = RunRequest(dataset="claims", commit=CommitRequest(name="night"))
        await leader.runs.submit_run(request, UNNAMED_SUBMITTER)
        await wait_until(lambda: records.list_runs(leader.repository)[0].results)
        assert leader.is_serving and not errors


@pytest.mark.parametrize("work", ["plan", "members"])
@run_in_event_loop
async def test_leader_serves_after_the_dataset_of_pending_work_is_deleted(tmp_path, work):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        with capture_logs() as lines:
            if work == "plan":
                leader.prepare_snapshot("deleted", "1")
            else:
                leader.driver.core.get_locations("claims").inventories["new"] = Mock()
                leader.members = Mock(record_inventory=AsyncMock(side_effect=KeyError("claims")))
                leader._record_member("claims", "new")
            await wait_until(lambda: not leader.is_serving or any("work" in x for x in lines))
        assert leader.is_serving


@pytest.mark.parametrize(
    "error",
    [
        LeadershipLostError("expired"),
        StoreFormatError("damaged"),
        ApiError("not_leader", "ended"),
        ExceptionGroup("", [ValueError(), StoreUnavailableError("timeout")]),
    ],
)
@run_in_event_loop
async def test_error_of_the_store_is_not_retried(error):
    run_work = AsyncMock(side_effect=[ValueError(), error])
    with pytest.raises(type(error)):
        await background.repeat_after_errors("work", run_work)


@pytest.mark.parametrize("name", ["write_checkpoints", "check_replicas", "expire_jobs"])
@run_in_event_loop
async def test_periodic_work_starts_again_after_an_error(tmp_path, monkeypatch, name):
    async def fail_once(*_):
        if run_loop.await_count == 1:
            raise ValueError
        await asyncio.Event().wait()

    monkeypatch.setattr(service, name, run_loop := AsyncMock(side_effect=fail_once))
    configuration = Mock(state_directory=str(tmp_path), etcd_endpoints=(), retention_days=1)
    configuration.name, store = "leader", SqliteStore(tmp_path)
    task = asyncio.create_task(service.Coordinator(configuration, store).run())
    await wait_until(lambda: task.done() or run_loop.await_count == 2)
    assert task.cancel()
    await asyncio.wait([task])
    await store.close()
