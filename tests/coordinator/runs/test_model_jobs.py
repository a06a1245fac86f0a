"""How the models of runs wait, with a real store and no network."""

import asyncio
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from fewround.coordinator.access.tokens import UNNAMED_SUBMITTER
from fewround.coordinator.errors import ApiError
from fewround.coordinator.jobs import job_submissions
from fewround.coordinator.models import records
from fewround.coordinator.runs import model_jobs, service
from fewround.coordinator.runs.active_run import VerifiedFit
from fewround.errors import RefusalError
from fewround.protocol.api import CommitRequest
from fewround.protocol.models import RunRequest
from fewround.store.sqlite import SqliteStore
from tests.support.leaders import commit_files, run_leader, set_files, wait_until
from tests.support.model_records import MODEL
from tests.support.stores import SUBMISSION, run_in_event_loop

MODEL_COUNT = 5


async def prepare_models(leader, code="null_value"):
    """Return the event at which every job ends in a refusal."""
    may_end = asyncio.Event()

    async def refuse_job(*_):
        await may_end.wait()
        raise RefusalError(code, "The job is refused.")

    leader.jobs._execute_job = refuse_job
    for index in range(MODEL_COUNT):
        await records.save_model(leader.repository, replace(MODEL, name=f"m{index}", id=str(index)))
    return may_end


def get_latest_snapshot(leader):
    return leader.repository.datasets["claims"].latest_snapshot


def submit_run(leader, snapshot="latest", **settings):
    request = RunRequest(dataset="claims", snapshot=snapshot, **settings)
    return leader.runs.submit_run(request, UNNAMED_SUBMITTER)


async def list_statuses(leader, run):
    return [item.status for item in (await leader.runs.wait_for_run(run.run_id, 60)).results]


@run_in_event_loop
async def test_run_waits_for_the_quota_that_its_jobs_fill(tmp_path, monkeypatch):
    monkeypatch.setattr(job_submissions, "MAXIMUM_UNFINISHED_JOB_COUNT", 2)
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        may_end = await prepare_models(leader)
        run = await submit_run(leader)
        await wait_until(lambda: len(leader.jobs.active) == 2)
        may_end.set()
        assert await list_statuses(leader, run) == ["refused"] * MODEL_COUNT


@run_in_event_loop
async def test_backfill_leaves_half_of_the_quota_to_other_jobs_and_its_night(tmp_path, monkeypatch):
    monkeypatch.setattr(job_submissions, "MAXIMUM_UNFINISHED_JOB_COUNT", MODEL_COUNT)
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        may_end, earlier = await prepare_models(leader), get_latest_snapshot(leader)
        await commit_files(leader.repository, "a", "b")
        leader.jobs.is_delayed = lambda *_: True
        runs = [await submit_run(leader, snapshot=earlier)]
        await wait_until(lambda: len(leader.jobs.active) >= 3)
        await asyncio.sleep(0.1)
        await leader.jobs.submit_job(SUBMISSION)
        runs.append(await submit_run(leader))
        await wait_until(lambda: len(leader.jobs.active) == MODEL_COUNT)
        may_end.set()
        for run in runs:
            assert await list_statuses(leader, run) == ["refused"] * MODEL_COUNT


@run_in_event_loop
async def test_end_of_any_job_frees_the_quota_for_a_run(tmp_path, monkeypatch):
    monkeypatch.setattr(job_submissions, "MAXIMUM_UNFINISHED_JOB_COUNT", 2)
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        may_end, job = await prepare_models(leader), await leader.jobs.submit_job(SUBMISSION)
        run = await submit_run(leader)
        await wait_until(lambda: len(leader.jobs.active) == 2)
        await asyncio.sleep(0.1)
        await leader.jobs.cancel_job(job.job_id)
        await wait_until(lambda: len(leader.jobs.list_run_tasks()) == 2)
        may_end.set()
        assert await list_statuses(leader, run) == ["refused"] * MODEL_COUNT


@run_in_event_loop
async def test_waiting_models_do_not_poll(tmp_path, monkeypatch):
    monkeypatch.setattr(model_jobs, "_DELAY_CHECK_SECONDS", 0.001)
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        may_end = await prepare_models(leader)
        await submit_run(leader)
        await commit_files(leader.repository, "a", "b")
        run = await submit_run(leader)
        waiting = leader.runs._active[run.run_id].awaited_runs
        await wait_until(lambda: len(leader.jobs.active) == len(waiting) == MODEL_COUNT)
        monkeypatch.setattr(records, "list_results", spy := Mock(wraps=records.list_results))
        await asyncio.sleep(0.3)
        assert spy.call_count == 0
        may_end.set()
        assert await list_statuses(leader, run) == ["refused"] * MODEL_COUNT


@run_in_event_loop
async def test_model_waits_for_a_delayed_run_that_has_its_unsaved_hold(tmp_path, monkeypatch):
    monkeypatch.setattr(model_jobs.ModelJobs, "_is_delayed", lambda *_: True)
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        may_end = await prepare_models(leader)
        earlier = leader.runs._active[(await submit_run(leader, atomic=True)).run_id]
        earlier.fits["m0"] = VerifiedFit(None, "", Mock(exceeds_max_rate_change=True), set(), 0)
        await commit_files(leader.repository, "a", "b")
        run = await submit_run(leader)
        await wait_until(lambda: len(leader.jobs.active) >= 2 * MODEL_COUNT - 1)
        assert leader.runs._active[run.run_id].awaited_runs == {"m0": earlier}
        del earlier.fits["m0"]
        may_end.set()
        assert await list_statuses(leader, run) == ["refused"] * MODEL_COUNT


@run_in_event_loop
async def test_later_night_does_not_wait_for_the_repetition_of_a_delayed_one(tmp_path):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        may_end = await prepare_models(leader)
        leader.jobs.is_delayed = lambda *_: True
        runs = [await submit_run(leader) for _ in range(3)]
        await commit_files(leader.repository, "a", "b")
        runs.append(await submit_run(leader))
        await wait_until(lambda: len(leader.jobs.active) == 2 * MODEL_COUNT)
        may_end.set()
        for run in runs:
            assert await list_statuses(leader, run) == ["refused"] * MODEL_COUNT


@pytest.mark.parametrize(("delay_timeout", "round_count"), [(10, 1), (20, 2)])
@run_in_event_loop
async def test_repetitions_share_a_transient_refusal(tmp_path, delay_timeout, round_count):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        may_end = await prepare_models(leader, "unreachable_blocks")
        runs = [await submit_run(leader, delay_timeout=x) for x in (10, *[delay_timeout] * 3)]
        await wait_until(lambda: len(leader.jobs.active) == MODEL_COUNT)
        may_end.set()
        for run in runs:
            assert await list_statuses(leader, run) == ["refused"] * MODEL_COUNT
        assert len(leader.repository.jobs) == round_count * MODEL_COUNT


@run_in_event_loop
async def test_repetitions_do_not_keep_out_a_new_delivery(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "MAXIMUM_UNFINISHED_RUN_COUNT", 3)
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        may_end = await prepare_models(leader)
        for _ in range(3):
            await submit_run(leader)
        with pytest.raises(ApiError, match="3 runs"):
            await submit_run(leader)
        set_files(leader, worker="ab")
        request = RunRequest(dataset="claims", commit=CommitRequest(name="correction"))
        run = await leader.runs.submit_run(request, UNNAMED_SUBMITTER)
        may_end.set()
        assert await list_statuses(leader, run) == ["refused"] * MODEL_COUNT
