"""Jobs expire only after a retention period that the operator has set."""

import asyncio
import json
import time

from msgspec.structs import replace

from fewround.coordinator.leadership import retention
from fewround.store.sqlite import SqliteStore
from tests.support.cluster import wait_until
from tests.support.leaders import run_leader
from tests.support.refit_clusters import TERMS, create_dataset, start_cluster
from tests.support.stores import SUBMISSION, create_status, run_in_event_loop


@run_in_event_loop
async def test_only_jobs_that_finished_before_the_period_expire(tmp_path, monkeypatch):
    monkeypatch.setattr(retention, "_MAXIMUM_INTERVAL_SECONDS", 0.01)
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        repository = leader.repository
        await repository.save_job(create_status("unfinished", "queued"), SUBMISSION)
        for job_id, days in (("recent", 29), ("old", 31)):
            status = replace(create_status(job_id), finished_at=time.time() - days * 86_400)
            await repository.finish_job(status, b"{}")
        task = asyncio.create_task(retention.expire_jobs(leader, 30))
        async with asyncio.timeout(20):
            while "old" in repository.jobs:
                await asyncio.sleep(0.01)
        task.cancel()
        assert list(repository.jobs) == ["unfinished", "recent"]


@run_in_event_loop
async def test_jump_of_the_wall_clock_expires_no_job(tmp_path, monkeypatch):
    monkeypatch.setattr(retention, "_MAXIMUM_INTERVAL_SECONDS", 0.01)
    async with run_leader(SqliteStore(tmp_path)) as (leader, _):
        repository, now = leader.repository, time.time()
        for job_id, days in (("recent", 1), ("old", 31)):
            status = replace(create_status(job_id), finished_at=now - days * 86_400)
            await repository.finish_job(status, b"{}")
        monkeypatch.setattr(time, "time", lambda: now + 60 * 86_400)
        task = asyncio.create_task(retention.expire_jobs(leader, 30))
        async with asyncio.timeout(20):
            while "old" in repository.jobs:
                await asyncio.sleep(0.01)
        task.cancel()
        assert list(repository.jobs) == ["recent"]


def test_expired_job_leaves_its_snapshot_and_a_usable_result(tmp_path):
    with start_cluster(tmp_path) as cluster:
        create_dataset(cluster, "claims")
        fit = cluster.client.fit("claims", f"claims ~ {TERMS}", exposure="exposure")
        path = cluster.state_directory / "coordinator.toml"
        path.write_text(f"retention_days = {5 / 86_400}\n{path.read_text()}")
        cluster.kill(cluster.get_leader())
        with cluster.start_command("coordinator", "--config", path) as coordinator:
            try:
                wait_until(lambda: not cluster.client.list_jobs(), 30)
                refit = cluster.client.refit(fit)
            finally:
                coordinator.terminate()
            lines = map(json.loads, coordinator.stderr)
            expired = [x["job_id"] for x in lines if x["event"] == "job_expired" and x["audit"]]
        assert fit.job_id in expired
        assert refit.result.manifest.snapshot == fit.result.manifest.snapshot
        assert refit.verify() == []
