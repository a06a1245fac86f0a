"""Races between jobs, commits and terms, with a real store and no network."""

import asyncio
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from fewround.coordinator.errors import ApiError
from fewround.coordinator.job_lock import JobLock
from fewround.coordinator.jobs import execution, job_results, job_submissions, service
from fewround.coordinator.leadership.leader import Access
from fewround.errors import RefusalError
from fewround.protocol.messages import Registration
from fewround.store.etcd import EtcdStore
from fewround.store.sqlite import SqliteStore
from tests.support.etcd import run_etcd
from tests.support.leaders import answer_scan, commit_files, run_leader
from tests.support.stores import (
    SUBMISSION,
    create_status,
    run_in_event_loop,
)


@pytest.mark.parametrize("is_committed_first", [True, False])
@run_in_event_loop
async def test_concurrent_commit_never_yields_the_earlier_snapshots_answer(
    tmp_path, is_committed_first
):
    async with run_leader(SqliteStore(tmp_path), True) as (leader, connection):
        submission = asyncio.create_task(leader.jobs.submit_job(SUBMISSION))
        scan = await connection.scans.get()
        async with leader.repository._write_lock:
            commit = asyncio.create_task(commit_files(leader.repository, "a", "b"))
            await asyncio.sleep(0.05)
            if not is_committed_first:  # the check ends while the commit's write is pending
                answer_scan(leader, connection, scan, "a", "b")
                await asyncio.sleep(0.05)
        await commit
        answer_scan(leader, connection, scan, "a", "b")
        status = await submission
        if status.status == "refused":
            assert (is_committed_first, status.reason.terms) == (False, ("b",))
        else:
            assert status.snapshot == leader.repository.datasets["claims"].latest_snapshot


@run_in_event_loop
async def test_commit_between_the_check_and_the_acceptance_withdraws_the_refusal(tmp_path):
    async with run_leader(SqliteStore(tmp_path), True) as (leader, connection):
        async with leader.jobs._submissions._submission_lock.acquire("fit"):
            submission = asyncio.create_task(leader.jobs.submit_job(SUBMISSION))
            answer_scan(leader, connection, await connection.scans.get(), "a", "b")
            await asyncio.sleep(0.05)
            await commit_files(leader.repository, "a", "b")
        status = await submission
        latest_id = leader.repository.datasets["claims"].latest_snapshot
        assert (status.status, status.snapshot) == ("queued", latest_id)


@run_in_event_loop
async def test_refusal_that_names_40000_paths_fits_in_etcd(tmp_path):
    paths = [f"year=2026/part-{index:05d}-{'0' * 36}.parquet" for index in range(40_000)]
    with run_etcd(tmp_path) as etcd:
        async with run_leader(EtcdStore(etcd.endpoints), True) as (leader, connection):
            submission = asyncio.create_task(leader.jobs.submit_job(SUBMISSION))
            answer_scan(leader, connection, await connection.scans.get(), "a", *paths)
            status = await submission
            job_id = status.job_id
            assert status.reason.terms == tuple(paths[:100])
            document = msgspec.json.decode(await leader.jobs.load_result(job_id))
            assert document["reason"]["terms"] == paths


@run_in_event_loop
async def test_request_above_the_message_limit_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(execution, "_MAXIMUM_TASK_REQUEST_BYTES", 10)
    async with run_leader(SqliteStore(tmp_path)) as (leader, connection):
        job_id = (await leader.jobs.submit_job(SUBMISSION)).job_id
        answer_scan(leader, connection, await connection.scans.get(), "a")
        assert (await leader.jobs.wait_for_job(job_id, 60)).reason.code == "limit_exceeded"


@run_in_event_loop
async def test_result_that_cannot_be_encoded_fails_only_its_job(tmp_path, monkeypatch):
    async def return_document(self):
        return {"value": object()}

    monkeypatch.setattr(execution.Execution, "run_job", return_document)
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        job_id = (await leader.jobs.submit_job(SUBMISSION)).job_id
        assert (await leader.jobs.wait_for_job(job_id, 60)).status == "failed"
        leader.check_serving()


@run_in_event_loop
async def test_cancellation_does_not_undo_a_concurrent_deletion(tmp_path):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        await leader.repository.finish_job(create_status("job"), b"{}")
        await asyncio.gather(leader.jobs.delete_job("job"), leader.jobs.cancel_job("job"))
        assert not leader.repository.jobs


@run_in_event_loop
async def test_key_finds_its_job_although_the_leaders_clocks_disagree(tmp_path):
    submission = replace(SUBMISSION, idempotency_key="night")
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        earlier = replace(
            create_status("earlier", "refused"),
            idempotency_key="night",
            submitted_at=2.0**40,
            reason=RefusalError("unreachable_blocks", "").reason,
        )
        await leader.repository.finish_job(earlier, b"{}")
        job_id = (await leader.jobs.submit_job(submission)).job_id
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        assert (await leader.jobs.submit_job(submission)).job_id == job_id


@run_in_event_loop
async def test_fast_clock_of_a_new_leader_does_not_hide_an_uncommitted_file(tmp_path, monkeypatch):
    async with run_leader(SqliteStore(tmp_path), True) as (leader, connection):
        submission = asyncio.create_task(leader.jobs.submit_job(SUBMISSION))
        await connection.scans.get()
        leader.driver.abort_scans()
        with pytest.raises(ApiError, match="leadership has ended"):  # the client submits it again
            await submission
    for module in (job_results, job_submissions):
        monkeypatch.setattr(module, "time", Mock(time=lambda: 2.0**40))
    async with run_leader(SqliteStore(tmp_path), True) as (leader, connection):
        assert not leader.repository.jobs
        submission = asyncio.create_task(leader.jobs.submit_job(SUBMISSION))
        answer_scan(leader, connection, await connection.scans.get(), "a", "b")
        job_id = (await submission).job_id
        assert (await leader.jobs.wait_for_job(job_id, 10)).reason.terms == ("b",)


@run_in_event_loop
async def test_unfinished_jobs_are_limited(tmp_path, monkeypatch):
    monkeypatch.setattr(job_submissions, "MAXIMUM_UNFINISHED_JOB_COUNT", 1)
    submission = replace(SUBMISSION, idempotency_key="night")
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        job_id = (await leader.jobs.submit_job(submission)).job_id
        with pytest.raises(ApiError, match="limit"):
            await leader.jobs.submit_job(SUBMISSION)
        assert (await leader.jobs.submit_job(submission)).job_id == job_id
        await leader.jobs.cancel_job(job_id)
        await leader.jobs.wait_for_job(job_id, 60)
        await leader.jobs.submit_job(SUBMISSION)


@run_in_event_loop
async def test_nothing_is_served_after_a_later_revision_or_the_end_of_the_term(tmp_path):
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        pass
    with pytest.raises(ApiError, match="ended"):
        leader.check_serving()
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        leader.handle_message(
            Mock(), Registration(replace(leader.repository.store_revision, revision=999), ()), 0
        )
        with pytest.raises(ApiError, match="later state"):  # before the store has been asked
            leader.check_serving(Access.NONE)


@run_in_event_loop
async def test_resumed_jobs_open_in_the_order_of_submission(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "_RESUMPTION_POLL_COUNT", 30_000)
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        repository, job_ids = leader.repository, [f"job-{index}" for index in range(6)]
        snapshot = repository.datasets["claims"].latest_snapshot
        for job_id in job_ids:
            status = replace(create_status(job_id), status="queued", snapshot=snapshot)
            await repository.save_job(status, SUBMISSION)

        async def load_oldest_last(job_id):
            await asyncio.sleep(0.02 * job_ids[::-1].index(job_id))
            return SUBMISSION

        monkeypatch.setattr(repository, "load_submission", load_oldest_last)
        leader.jobs.resume_jobs()
        async with asyncio.timeout(60):
            while len(opened := leader.driver.core.jobs) < len(job_ids):
                await asyncio.sleep(0.01)
        assert list(opened) == job_ids
        assert [run.job.age for run in opened.values()] == [x / 6 for x in range(6, 0, -1)]


@run_in_event_loop
async def test_refits_precede_waiting_jobs_at_a_lock_without_starving_them():
    lock, order, holder_count = JobLock(), [], 0

    async def hold_lock(kind, index):
        nonlocal holder_count
        async with lock.acquire(kind):
            holder_count += 1
            await asyncio.sleep(0)
            assert holder_count == 1
            holder_count -= 1
            order.append((kind, index))

    async def repeat_refits():
        for index in range(8):
            await hold_lock("refit", index)

    await asyncio.gather(*(hold_lock("fit", index) for index in range(4)), repeat_refits())
    assert order[:2] == [("fit", 0), ("refit", 0)]
    assert [index for kind, index in order if kind == "fit"] == [0, 1, 2, 3]
    assert order[-1] == ("refit", 7)
