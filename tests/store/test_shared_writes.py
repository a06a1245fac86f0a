"""New jobs that wait for the store together share a write, and each keeps its own outcome."""

import asyncio

from structlog.testing import capture_logs

from fewround.store.audit_lines import audit_write
from fewround.store.interface import StoreFullError
from fewround.store.sqlite import SqliteStore
from tests.support.stores import SUBMISSION, create_status, open_repository, run_in_event_loop

JOB_IDS = [f"job-{index:02}" for index in range(40)]


async def save_jobs(repository, job_ids):
    async def save_job(job_id):
        with audit_write("job_accepted", job_id=job_id):
            await repository.save_job(create_status(job_id, "queued"), SUBMISSION)

    return await asyncio.gather(*map(save_job, job_ids), return_exceptions=True)


@run_in_event_loop
async def test_jobs_share_writes_and_the_next_leader_repeats_the_last_lines(create_store):
    store = create_store()
    with capture_logs() as lines:
        async with open_repository(store) as repository:
            revision = repository.store_revision.revision
            assert await save_jobs(repository, JOB_IDS) == [None] * len(JOB_IDS)
            assert repository.store_revision.revision == revision + 2
            assert list(repository.jobs) == JOB_IDS
        async with open_repository(store) as repository:
            assert sorted(repository.jobs) == JOB_IDS
            for job_id in JOB_IDS:
                assert await repository.load_submission(job_id) == SUBMISSION
    logged = [(line["job_id"], "is_replayed" in line) for line in lines if "job_id" in line]
    assert logged == [(x, False) for x in JOB_IDS] + [(x, True) for x in JOB_IDS[32:]]


@run_in_event_loop
async def test_full_store_accepts_the_jobs_that_fit(tmp_path, monkeypatch):
    store = SqliteStore(tmp_path)
    write = store.write

    async def write_unless_full(number, values, *arguments, **options):
        if any("job-01" in key for key in values):
            raise StoreFullError("full")
        await write(number, values, *arguments, **options)

    async with open_repository(store) as repository:
        monkeypatch.setattr(store, "write", write_unless_full)
        with capture_logs() as lines:
            outcomes = await save_jobs(repository, JOB_IDS[:4])
        assert [isinstance(x, StoreFullError) for x in outcomes] == [False, True, False, False]
        assert list(repository.jobs) == [x["job_id"] for x in lines] == ["job-00", *JOB_IDS[2:4]]
