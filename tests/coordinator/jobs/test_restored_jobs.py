"""A job from a backup commits only the result that it states."""

import pytest
from msgspec.structs import replace

from fewround.protocol.api import CommitRequest
from fewround.store.backup import accept_current_content
from fewround.store.fenced_store import read_head
from fewround.store.sqlite import SqliteStore
from tests.support.leaders import REFIT, run_leader, set_files, wait_until
from tests.support.stores import run_in_event_loop

PATH_LIST = dict.fromkeys(["a", "b"])


@pytest.mark.parametrize(
    ("is_restored", "statement", "is_committed"),
    [
        (True, {}, False),
        (True, {"expect_rows": 200}, True),
        (False, {}, True),
        (True, {"files": PATH_LIST}, False),
        (False, {"files": PATH_LIST}, True),
    ],
)
@run_in_event_loop
async def test_restored_job_needs_a_stated_result(tmp_path, is_restored, statement, is_committed):
    submission = replace(REFIT, commit=CommitRequest(**statement))
    async with run_leader(store := SqliteStore(tmp_path)) as (leader, _):
        job_id = (await leader.jobs.submit_job(submission)).job_id
        leader.jobs.active[job_id].task.cancel()
        await wait_until(lambda: not leader.jobs.active)
        if is_restored:
            async with leader.repository._write_lock:
                await accept_current_content(store)
                leader.repository._store.head = await read_head(store)
        set_files(leader, worker="ab")
        leader.jobs.resume_jobs()
        status = await leader.jobs.wait_for_job(job_id, 60)
        assert bool(status.snapshot) == is_committed
        assert len(leader.repository.datasets["claims"].snapshots) == 1 + is_committed
