"""A new leader gets a former one's reply only for an equal task, and other tasks end."""

import asyncio

import numpy as np
import pytest
from msgspec import Raw
from msgspec.structs import replace

from fewround.protocol.aggregate import Aggregate
from fewround.protocol.messages import Contribution, Task, TaskFailure, TaskProgress, Token
from fewround.worker import retained_tasks
from fewround.worker.retained_tasks import RetainedTasks
from tests.support.stores import run_in_event_loop

RANGES = ("a", 0, 10), ("b", 0, 10)
FIRST = Task(Token(1, "job", 5, "digest"), 3, (0, 1e12), "claims", RANGES, Raw(b"request"))
SECOND = replace(FIRST, token=Token(2, "job", 4, "digest"), index=7, ranges=RANGES[::-1])


class Worker:
    """Its computations end when `may_finish` is set. Each reply has the computation's number."""

    def __init__(self):
        self.retained = RetainedTasks()
        self.may_finish, self.started, self.cancelled = asyncio.Event(), [], []

    async def compute_reply(self, task):
        self.started.append(task)
        number = len(self.started)
        try:
            await self.may_finish.wait()
        except asyncio.CancelledError:
            self.cancelled.append(task)
            raise
        if task.dataset == "unreadable":
            return TaskFailure(task.token, task.index, None, "no such file")
        return Contribution(task.token, task.index, 20, 1.0, Aggregate(np.full(1000, number)))

    async def send_task(self, task):
        """Each epoch has its own session."""
        call = self.retained.run_task(task, task.token.epoch, self.compute_reply)
        request = asyncio.create_task(call)
        await settle_tasks()
        return request

    async def leave_task(self, task, is_finished=False):
        (self.may_finish.set if is_finished else self.may_finish.clear)()
        (await self.send_task(task)).cancel()
        await settle_tasks()


async def settle_tasks():
    for _ in range(10):
        await asyncio.sleep(0)


@pytest.mark.parametrize("is_finished", [False, True])
@run_in_event_loop
async def test_equal_task_of_a_new_leader_is_not_computed_again(is_finished):
    await (worker := Worker()).leave_task(FIRST, is_finished)
    request = await worker.send_task(SECOND)
    worker.may_finish.set()
    reply = await request
    assert (reply.token, reply.index, reply.aggregate.sums[0]) == (SECOND.token, 7, 1)
    assert worker.started == [FIRST]


@pytest.mark.parametrize("is_finished", [False, True])
@pytest.mark.parametrize(
    "fields",
    [
        {"token": Token(2, "job", 5, "other")},
        {"request": Raw(b"other")},
        {"dataset": "other"},
        {"ranges": RANGES[:1]},
        {"ranges": (RANGES[0], ("b", 0, 9))},
        {"new_block_ids": ("a",)},
    ],
)
@run_in_event_loop
async def test_any_other_task_is_computed_and_ends_the_earlier_one(fields, is_finished):
    await (worker := Worker()).leave_task(FIRST, is_finished)
    request = await worker.send_task(replace(SECOND, **fields))
    assert worker.cancelled == ([] if is_finished else [FIRST])
    worker.may_finish.set()
    assert (await request).aggregate.sums[0] == 2


@pytest.mark.parametrize("token", [Token(1, "job", 6, "digest"), Token(2, "other", 5, "digest")])
@run_in_event_loop
async def test_neither_the_same_leader_nor_another_job_gets_a_retained_reply(token):
    await (worker := Worker()).leave_task(FIRST, is_finished=True)
    assert (await (await worker.send_task(replace(FIRST, token=token)))).aggregate.sums[0] == 2


@run_in_event_loop
async def test_failure_is_not_retained():
    await (worker := Worker()).leave_task(replace(FIRST, dataset="unreadable"), is_finished=True)
    await (await worker.send_task(replace(SECOND, dataset="unreadable")))
    assert len(worker.started) == 2


@run_in_event_loop
async def test_adopted_task_reports_progress_precedes_new_ones_and_can_be_cancelled():
    await (worker := Worker()).leave_task(FIRST)
    progress = TaskProgress("job", 5, 3, 1.0, 10)
    assert worker.retained.translate_progress([progress]) == ()
    await worker.send_task(replace(FIRST, token=Token(2, "new", 0, ""), rank=(0, -4e12)))
    await worker.send_task(SECOND)
    assert worker.started[0].rank < worker.started[1].rank < (1, 0.0)
    assert worker.retained.translate_progress([progress]) == (TaskProgress("job", 4, 7, 1.0, 10),)
    worker.retained.cancel_task(SECOND.token, 7)
    await settle_tasks()
    assert worker.cancelled == [FIRST]


@run_in_event_loop
async def test_end_of_a_job_ends_its_task():
    await (worker := Worker()).leave_task(FIRST)
    worker.retained.retain_jobs({"job"})
    await settle_tasks()
    assert worker.cancelled == []
    worker.retained.retain_jobs({"other"})
    await settle_tasks()
    assert worker.cancelled == [FIRST]


@run_in_event_loop
async def test_oldest_replies_are_dropped_beyond_the_limit(monkeypatch):
    monkeypatch.setattr(retained_tasks, "MAXIMUM_REPLY_BYTES", 20_000)
    worker, requests = Worker(), [Raw(b"%d" % index) for index in range(3)]
    for request in requests:
        await worker.leave_task(replace(FIRST, request=request), is_finished=True)
    replies = [await (await worker.send_task(replace(SECOND, request=x))) for x in requests[::-1]]
    assert [reply.aggregate.sums[0] for reply in replies] == [3, 2, 4]
