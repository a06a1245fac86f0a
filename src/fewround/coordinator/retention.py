"""The deletion of finished jobs after the operator's retention period."""

import asyncio
import time
from contextlib import suppress
from typing import NoReturn

import structlog

from fewround.coordinator.errors import ApiError
from fewround.coordinator.leader import Leader

_SECONDS_PER_DAY = 86_400
_MINIMUM_INTERVAL_SECONDS, _MAXIMUM_INTERVAL_SECONDS = 0.1, 60.0

logger = structlog.get_logger()


async def expire_jobs(leader: Leader, retention_days: float) -> NoReturn:
    """Delete jobs as `fewround delete` does, while `leader` serves. Snapshots are never deleted."""
    period = retention_days * _SECONDS_PER_DAY
    interval = min(max(period / 4, _MINIMUM_INTERVAL_SECONDS), _MAXIMUM_INTERVAL_SECONDS)
    while True:
        await asyncio.sleep(interval)
        cutoff, jobs = time.time() - period, leader.repository.jobs.values()
        for job_id in [job.job_id for job in jobs if job.finished_at and job.finished_at < cutoff]:
            with suppress(ApiError):  # the store is not confirmed, or a client deleted the job
                leader.check_serving()
                await leader.jobs.delete_job(job_id)
                logger.info("job_expired", job_id=job_id)
