"""An urgent job passes the jobs that queue at a lock of the leader."""

import asyncio

from fewround.coordinator.job_lock import JobLock
from tests.support.stores import run_in_event_loop


@run_in_event_loop
async def test_fit_waits_behind_one_job_of_each_other_priority():
    lock, order = JobLock(), []

    async def hold_lock(priority):
        async with lock.acquire("fit", priority):
            order.append(priority)
            await asyncio.sleep(0)

    await asyncio.gather(*map(hold_lock, [-10] * 200 + [-20] * 10 + [100]))
    assert order[:3] == [-10, -20, 100]
