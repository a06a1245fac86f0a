"""No job or submitter can end every leader or use up the queue, and no audit line is lost."""

import asyncio
import secrets
from contextlib import asynccontextmanager
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace
from structlog.testing import capture_logs

from fewround.coordinator.access.quotas import JobUsage, check_quotas, check_submission_size
from fewround.coordinator.access.tokens import UNNAMED_SUBMITTER, Submitter
from fewround.coordinator.core.admission import MAXIMUM_RUNNING_JOB_COUNT
from fewround.coordinator.core.inventory_scan import InventoryScan
from fewround.coordinator.core.worker_registry import WorkerRegistry
from fewround.coordinator.driver import Driver
from fewround.coordinator.errors import ApiError
from fewround.coordinator.jobs import attempts, job_submissions, service
from fewround.protocol.api import FINAL_STATES, CommitRequest
from fewround.protocol.messages import Heartbeat, TaskProgress
from fewround.store import audit_lines
from fewround.store.sqlite import SqliteStore
from tests.support.leaders import answer_scan, run_leader, wait_until
from tests.support.stores import SUBMISSION, run_in_event_loop


@asynccontextmanager
async def run_new_process(directory, monkeypatch, process_key=None):
    """Yield a leader whose jobs wait for their scans. It ends as a killed process does."""
    monkeypatch.setattr(attempts, "_IMPORT_KEY", process_key or secrets.token_hex(8))
    async with asyncio.timeout(60), run_leader(SqliteStore(directory)) as (leader, _):
        yield leader


async def wait_for_open_jobs(leader, count):
    while len(leader.driver.core.jobs) < count:
        await asyncio.sleep(0.01)
    await asyncio.sleep(0.05)  # any further job would open now
    return list(leader.driver.core.jobs)


def check_crash_refusal(status):
    assert (status.status, status.reason.retryable) == ("refused", True)
    assert "ended 3 times" in status.reason.message


async def create_suspects(directory, monkeypatch):
    async with run_new_process(directory, monkeypatch) as leader:
        job_ids = [(await leader.jobs.submit_job(SUBMISSION)).job_id for _ in range(2)]
    async with run_new_process(directory, monkeypatch) as leader:
        assert set(await wait_for_open_jobs(leader, 2)) == set(job_ids)
    return job_ids


@run_in_event_loop
async def test_only_the_job_that_ran_alone_at_three_ends_is_refused(tmp_path, monkeypatch):
    first, second = await create_suspects(tmp_path, monkeypatch)
    for _ in range(3):
        async with run_new_process(tmp_path, monkeypatch) as leader:
            assert await wait_for_open_jobs(leader, 1) == [first]
    async with run_new_process(tmp_path, monkeypatch) as leader:
        check_crash_refusal(await leader.jobs.wait_for_job(first, 60))
        assert await wait_for_open_jobs(leader, 1) == [second]
        third = (await leader.jobs.submit_job(SUBMISSION)).job_id
        await leader.jobs.cancel_job(second)
        await leader.jobs.wait_for_job(second, 60)
        assert await wait_for_open_jobs(leader, 1) == [third]


@run_in_event_loop
async def test_delayed_suspect_blocks_no_job_and_is_not_charged(tmp_path, monkeypatch):
    job_ids = await create_suspects(tmp_path, monkeypatch)
    monkeypatch.setattr(service.JobService, "_is_waiting", lambda *_: True)
    for _ in range(5):
        async with run_new_process(tmp_path, monkeypatch) as leader:
            assert set(await wait_for_open_jobs(leader, 2)) == set(job_ids)
            while leader.repository.attempts.isolated_job_id:
                await asyncio.sleep(0.01)


@run_in_event_loop
async def test_job_counts_as_running_until_its_result_is_saved(tmp_path, monkeypatch):
    manifest = msgspec.defstruct("Manifest", ["submitter"])(None)
    result = msgspec.defstruct("Result", ["manifest", "commit", "held_deliveries"])(
        manifest, None, None
    )
    unsaved_ids, may_save = [], asyncio.Event()

    async def run_program(execution, *_):
        await execution._driver.wait_for_start(execution._job.job_id)
        return result

    async def save_result(_service, status, *_):
        unsaved_ids.append(status.job_id)
        await may_save.wait()

    monkeypatch.setattr(InventoryScan, "is_waiting_for", lambda *_: False)
    monkeypatch.setattr(service.Execution, "_run_program", run_program)
    monkeypatch.setattr(service.JobResults, "save_result", save_result)
    async with run_new_process(tmp_path, monkeypatch) as leader:
        for index in range(2 * MAXIMUM_RUNNING_JOB_COUNT):  # equal ones would share a result
            model = replace(SUBMISSION.model, where=f"age > {index}")
            await leader.jobs.submit_job(replace(SUBMISSION, model=model))
        while len({*unsaved_ids, *leader.driver.core.jobs}) < 2 * MAXIMUM_RUNNING_JOB_COUNT:
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.05)  # any further job would finish now
        assert len(unsaved_ids) == MAXIMUM_RUNNING_JOB_COUNT
        assert leader.jobs.get_status(unsaved_ids[0]).status == "running"
        may_save.set()
        while leader.driver.core.jobs:
            await asyncio.sleep(0.01)
        assert len(unsaved_ids) == 2 * MAXIMUM_RUNNING_JOB_COUNT


@pytest.mark.parametrize("process_count", [2, 3, 4])
@run_in_event_loop
async def test_leaders_that_lead_again_fail_no_job(tmp_path, monkeypatch, process_count):
    async with run_new_process(tmp_path, monkeypatch, "0") as leader:
        job = await leader.jobs.submit_job(SUBMISSION)
    for index in range(1, 10):
        async with run_new_process(tmp_path, monkeypatch, str(index % process_count)) as leader:
            await leader.jobs.attempts.wait_for_turn(job)
            assert await wait_for_open_jobs(leader, 1) == [job.job_id]


@run_in_event_loop
async def test_commit_that_awaits_a_member_is_not_charged(tmp_path, monkeypatch):
    await create_suspects(tmp_path, monkeypatch)
    scan_dataset = Driver.scan_dataset

    def await_absent_member(driver, dataset, _awaited_workers=None, *arguments, **options):
        return scan_dataset(driver, dataset, frozenset({"absent"}), *arguments, **options)

    monkeypatch.setattr(Driver, "scan_dataset", await_absent_member)
    monkeypatch.setattr(service, "get_commit", lambda _: CommitRequest())
    monkeypatch.setattr(InventoryScan, "request_all_scans", lambda _: [])  # no reply is pending
    monkeypatch.setattr(WorkerRegistry, "is_recently_heard", lambda *_: True)
    for _ in range(5):
        async with run_new_process(tmp_path, monkeypatch) as leader:
            active = leader.jobs.active.values()
            while leader.repository.attempts.isolated_job_id or not all(
                job.is_committing for job in active
            ):
                await asyncio.sleep(0.01)
            assert len(active) == 2


@run_in_event_loop
async def test_clean_ends_do_not_count(tmp_path, monkeypatch):
    for job_count in range(1, 7):
        async with run_new_process(tmp_path, monkeypatch) as leader:
            await leader.jobs.submit_job(SUBMISSION)
            assert len(await wait_for_open_jobs(leader, job_count)) == job_count
            await leader.jobs.attempts.record_clean_end()


@run_in_event_loop
async def test_submitters_leave_jobs_for_others_and_for_administrators(tmp_path, monkeypatch):
    monkeypatch.setattr(job_submissions, "MAXIMUM_UNFINISHED_JOB_COUNT", 10)
    counts = {Submitter("alice", "submit"): 5, Submitter("bob", "submit"): 4, UNNAMED_SUBMITTER: 1}
    async with run_new_process(tmp_path, monkeypatch) as leader:
        for submitter, count in counts.items():
            for _ in range(count):
                await leader.jobs.submit_job(SUBMISSION, submitter)
            with pytest.raises(ApiError, match="limit"):
                await leader.jobs.submit_job(SUBMISSION, submitter)


def test_decoded_size_of_submissions_is_limited():
    check_submission_size(b'"%s"' % (b"x" * 30_000_000))
    with pytest.raises(ApiError, match="when decoded"):
        check_submission_size(b"[%s[]]" % (b"[]," * 2_700_000))
    usage = JobUsage(UNNAMED_SUBMITTER, 2**28)
    check_quotas(usage, [usage] * 3, 1000)
    with pytest.raises(ApiError, match="1024 MiB"):
        check_quotas(usage, [usage] * 4, 1000)


@run_in_event_loop
async def test_next_leader_logs_the_line_of_the_last_write_once(tmp_path, monkeypatch):
    async with run_new_process(tmp_path, monkeypatch) as leader:
        job_id = (await leader.jobs.submit_job(SUBMISSION)).job_id
        await leader.jobs.cancel_job(job_id)
        monkeypatch.setattr(audit_lines, "audit_logger", Mock())  # the process ends before its line
        await leader.jobs.delete_job(job_id, Submitter("operator", "administer"))
    with capture_logs() as lines:
        for _ in range(2):
            async with run_new_process(tmp_path, monkeypatch):
                pass
    [line] = [line for line in lines if line["event"] == "job_deleted"]
    assert (line["job_id"], line["submitter"], line["audit"]) == (job_id, "operator", True)


@run_in_event_loop
async def test_write_of_a_cancelled_caller_logs_its_line_once(tmp_path, monkeypatch):
    async with run_new_process(tmp_path, monkeypatch) as leader:
        job_ids = [(await leader.jobs.submit_job(SUBMISSION)).job_id for _ in range(2)]
        monkeypatch.setattr(audit_lines, "audit_logger", logger := Mock())
        call = asyncio.create_task(leader.jobs.cancel_job(job_ids[0]))
        await asyncio.sleep(0)
        call.cancel()
        await leader.jobs.cancel_job(job_ids[1])
        assert {leader.repository.jobs[x].status for x in job_ids} == {"cancelled"}
    assert [line.kwargs["job_id"] for line in logger.info.call_args_list] == job_ids


@run_in_event_loop
async def test_job_whose_worker_reads_rows_under_each_leader_does_not_fail(tmp_path, monkeypatch):
    job_id = None
    for index in range(1, 7):
        monkeypatch.setattr(attempts, "_IMPORT_KEY", f"process-{index}")
        async with asyncio.timeout(60), run_leader(SqliteStore(tmp_path)) as (leader, connection):
            job_id = job_id or (await leader.jobs.submit_job(SUBMISSION)).job_id
            await wait_until(lambda: connection.scans.qsize() or not leader.jobs.active)
            assert leader.jobs.get_status(job_id).status not in FINAL_STATES
            answer_scan(leader, connection, await connection.scans.get(), "a")
            await wait_until(lambda: leader.driver.core.jobs[job_id].exchange)  # noqa: B023
            progress = TaskProgress(job_id, 0, 0, seconds=index, row_count=10 * index)
            leader.handle_message(connection, Heartbeat((progress,)), 0)
            await wait_until(lambda: len(leader.repository.attempts.ended_keys.get(job_id, ())) < 2)  # noqa: B023


@run_in_event_loop
async def test_job_whose_task_starts_again_under_each_leader_is_refused(tmp_path, monkeypatch):
    """Only its first report as a suspect, under the third leader, counts as progress."""
    async with run_new_process(tmp_path, monkeypatch) as leader:
        job_id = (await leader.jobs.submit_job(SUBMISSION)).job_id
    for index in range(6):
        async with run_new_process(tmp_path, monkeypatch) as leader:
            await wait_for_open_jobs(leader, 1)
            progress = TaskProgress(job_id, 0, 0, seconds=5 + index / 10, row_count=0)
            leader.driver.core.jobs[job_id].record_progress("worker", progress)
            expected = {job_id: (0, 5.1)} if index else {}
            await wait_until(lambda: leader.repository.attempts.task_progress == expected)  # noqa: B023
    async with run_new_process(tmp_path, monkeypatch) as leader:
        check_crash_refusal(await leader.jobs.wait_for_job(job_id, 60))
