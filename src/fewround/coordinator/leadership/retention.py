"""The leader's maintenance of the store: the deletion of expired jobs, and checkpoints."""

import asyncio
import time
from contextlib import suppress
from typing import NoReturn

import structlog

from fewround.coordinator.commits.keys import resolve_job_key
from fewround.coordinator.errors import ApiError
from fewround.coordinator.leadership.leader import Leader
from fewround.coordinator.models.records import index_retained_jobs
from fewround.protocol.api import JobStatus
from fewround.store.changelog import is_checkpoint_due
from fewround.store.interface import StoreFullError

_SECONDS_PER_DAY = 86_400
_MINIMUM_INTERVAL_SECONDS, _MAXIMUM_INTERVAL_SECONDS = 0.1, 60.0
_CLOCK_OFFSET = time.time() - time.monotonic()  # at the start of this process

logger = structlog.get_logger()


async def expire_jobs(leader: Leader, retention_days: float) -> NoReturn:
    """Delete jobs as `fewround delete` does, except the results that models keep.

    Ages advance with the monotonic clock, so a jump of the wall clock expires nothing.
    """
    period = retention_days * _SECONDS_PER_DAY
    interval = min(max(period / 4, _MINIMUM_INTERVAL_SECONDS), _MAXIMUM_INTERVAL_SECONDS)
    jobs = leader.repository.jobs
    # By job id, the monotonic time of its end.
    end_times = {key: x.finished_at - _CLOCK_OFFSET for key, x in jobs.items() if x.finished_at}
    while True:
        await asyncio.sleep(interval)
        now, jobs = time.monotonic(), leader.repository.jobs
        end_times = {key: end_times.get(key, now) for key, job in jobs.items() if job.finished_at}
        retained = index_retained_jobs(leader.repository)
        expired = (jobs[key] for key, at in end_times.items() if at < now - period)
        for job in [job for job in expired if job.job_id not in retained]:
            # The store may be unconfirmed or without a reserve, or a client has deleted the job.
            with suppress(ApiError, StoreFullError):
                leader.check_serving()
                await _expire_job(leader, job)


async def _expire_job(leader: Leader, job: JobStatus) -> None:
    """Also free the key of a refit's commit, unless a later job has that key. Its name stays."""
    repository = leader.repository
    async with leader.commit_locks[job.dataset]:
        await leader.jobs.delete_job(job.job_id, event="job_expired")
        if job.kind != "refit" or not job.idempotency_key or job.model:
            return
        dataset = repository.datasets[job.dataset]
        delivery = dataset.deliveries.get(resolve_job_key(dataset, job))
        if not delivery or delivery.snapshot != job.snapshot:
            return
        keyed = (x for x in repository.jobs.values() if x.idempotency_key == job.idempotency_key)
        if all(
            x.dataset != job.dataset or resolve_job_key(dataset, x) != delivery.name for x in keyed
        ):
            with suppress(StoreFullError):  # the key then keeps its snapshot
                await repository.expire_commit_key(job.dataset, delivery.name)


async def write_checkpoints(leader: Leader) -> NoReturn:
    """Write a dataset's checkpoint while no job runs, before a commit would have to."""
    while True:
        await asyncio.sleep(_MAXIMUM_INTERVAL_SECONDS)
        for name, dataset in list(leader.repository.datasets.items()):
            if is_checkpoint_due(dataset) and leader.is_serving and not leader.jobs.active:
                async with leader.commit_locks[name]:
                    with suppress(StoreFullError):
                        await leader.repository.write_checkpoint(name)
                        logger.info("checkpoint_written", dataset=name)
