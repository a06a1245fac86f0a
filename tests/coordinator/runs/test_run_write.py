"""What the writes of a run contain, with a real store and no network."""

import asyncio

import pytest
from msgspec.structs import replace
from structlog.testing import capture_logs

from fewround.coordinator.access.tokens import UNNAMED_SUBMITTER
from fewround.coordinator.errors import ApiError
from fewround.coordinator.models import decisions, records
from fewround.protocol.api import CommitRequest
from fewround.protocol.models import RunRequest
from fewround.store.interface import StoreFullError
from fewround.store.sqlite import SqliteStore
from tests.support.leaders import run_leader, set_files, wait_until
from tests.support.model_records import MODEL
from tests.support.stores import create_status, open_repository, run_in_event_loop

REQUEST = RunRequest(dataset="claims", commit=CommitRequest(name="night"), request_id="1" * 32)


async def prepare_night(leader):
    await records.save_model(leader.repository, MODEL)
    set_files(leader, worker="ab")


def has_run(values):
    return any(key.startswith("runs/") for key in values)


@run_in_event_loop
async def test_store_without_space_for_the_run_commits_nothing(tmp_path, monkeypatch):
    store = SqliteStore(tmp_path)
    write = store.write

    async def write_unless_run(number, values, *arguments, **options):
        if has_run(values):
            raise StoreFullError("full")
        await write(number, values, *arguments, **options)

    async with run_leader(store) as (leader, _):
        await prepare_night(leader)
        monkeypatch.setattr(store, "write", write_unless_run)
        with pytest.raises(StoreFullError):
            await leader.runs.submit_run(REQUEST, UNNAMED_SUBMITTER)
        assert len(leader.repository.datasets["claims"].snapshots) == 1


@run_in_event_loop
async def test_run_starts_although_its_client_leaves_during_the_write(tmp_path, monkeypatch):
    store = SqliteStore(tmp_path)
    write = store.write

    async def cancel_and_write(number, values, *arguments, **options):
        if has_run(values):
            request.cancel()
        await write(number, values, *arguments, **options)

    async with run_leader(store) as (leader, _):
        await prepare_night(leader)
        monkeypatch.setattr(store, "write", cancel_and_write)
        request = asyncio.create_task(leader.runs.submit_run(REQUEST, UNNAMED_SUBMITTER))
        await wait_until(lambda: records.list_results(leader.repository, MODEL.name))
        assert request.cancelled()
        repeated = await leader.runs.submit_run(REQUEST, UNNAMED_SUBMITTER)
        assert (repeated.commit.status, repeated.delivery) == ("committed", "night")
        assert len(records.list_runs(leader.repository)) == 1


@run_in_event_loop
async def test_next_leader_replays_the_audit_line_of_a_result(tmp_path):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        await prepare_night(leader)
        run = await leader.runs.submit_run(REQUEST, UNNAMED_SUBMITTER)
        await leader.runs.wait_for_run(run.run_id, 60)
    with capture_logs() as lines:
        async with open_repository(SqliteStore(tmp_path)):
            assert [line["event"] for line in lines if "is_replayed" in line] == ["result_refused"]


@run_in_event_loop
async def test_job_that_a_run_takes_during_its_deletion_stays(tmp_path):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        await prepare_night(leader)
        await leader.repository.finish_job(create_status("job"), b"{}")
        dataset = leader.repository.datasets["claims"]
        target = decisions.create_target(dataset, dataset.latest_snapshot, None)
        result = decisions.create_result(MODEL, target, status="published", job_id="job")
        async with leader.jobs._results._assignment_lock.acquire("fit"):
            deletion = asyncio.create_task(leader.jobs.delete_job("job"))
            await asyncio.sleep(0)
            await records.save_results(leader.repository, [replace(result, recorded_at=1.0)])
        with pytest.raises(ApiError, match="keeps"):
            await deletion
        assert "job" in leader.repository.jobs
