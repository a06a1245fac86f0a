"""The queue of idle work: its order, replacement, failures and priority."""

import asyncio
from functools import partial
from unittest.mock import AsyncMock

from fewround.protocol.messages import Task, Token
from fewround.worker.idle import IdleQueue
from tests.support.stores import run_in_event_loop


async def record_work(events, name):
    events.append(f"start {name}")
    await asyncio.sleep(0)
    events.append(f"end {name}")


@run_in_event_loop
async def test_work_runs_serially_after_its_delay_and_despite_a_failure():
    queue, events = IdleQueue(AsyncMock()), []
    await asyncio.gather(
        queue.submit_work("c", partial(record_work, events, "c"), delay_seconds=0.2),
        queue.submit_work("a", partial(record_work, events, "a")),
        queue.submit_work("failing", AsyncMock(side_effect=OSError)),
        queue.submit_work("b", partial(record_work, events, "b")),
    )
    assert events == ["start a", "end a", "start b", "end b", "start c", "end c"]


@run_in_event_loop
async def test_key_replaces_running_and_waiting_work():
    queue, old, new = IdleQueue(AsyncMock()), AsyncMock(), AsyncMock()
    async with asyncio.timeout(30):
        running = queue.submit_work("a", asyncio.Event().wait)
        waiting = queue.submit_work("b", old)
        await queue.submit_work("concurrent", new, is_concurrent=True)
        assert not running.done()
        queue.submit_work("b", new)
        replaced = queue.submit_work("a", asyncio.Event().wait)
        await asyncio.wait([running, waiting])
        await queue.submit_work("a", new)
    assert (running.cancelled(), waiting.cancelled(), replaced.cancelled()) == (True,) * 3
    assert (old.await_count, new.await_count) == (0, 3)


@run_in_event_loop
async def test_task_ranks_below_the_job_that_it_was_copied_from():
    queue = IdleQueue(AsyncMock())
    task = Task(Token(1, "job", 0, ""), 0, (2**20, 1e12), "claims", (), b"")
    await queue.run_task(task)
    assert queue.engine.run_task.await_args.args[0].rank > task.rank
