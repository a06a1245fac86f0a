"""Tasks and replies that outlive their connection, for the next leader (journal/resumption.md).

A reply is a function of the request and the rows. So when a new leader resumes a job and sends the
same task, it gets the reply that the worker has, or *adopts* the task that is still running.
"""

import asyncio
from collections.abc import Callable, Coroutine, Iterable, Set
from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace

from fewround.protocol.messages import Contribution, Task, TaskFailure, TaskProgress, Token

MAXIMUM_REPLY_BYTES = 2**25  # of all retained replies, with their tasks
_RANGE_BYTES = 128
# It exceeds the magnitude of any leader's ranks, and a float still resolves one row beside it.
_RANK_MARGIN = 2.0**46

_Reply = Contribution | TaskFailure
RunTask = Callable[[Task], Coroutine[Any, Any, _Reply]]


@dataclass(slots=True, eq=False)
class _Computation:
    task: Task  # as the engine has it
    session: object  # the last that has requested it
    result: asyncio.Task[_Reply]
    request: Task | None  # the task that awaits `result`; None while no session does
    byte_count: int = 0  # once it has a reply


class RetainedTasks:
    def __init__(self) -> None:
        self._computations: dict[str, list[_Computation]] = {}  # by job id, oldest first
        self._running: set[_Computation] = set()
        self._byte_count = 0
        # A new leader's ranks begin anew. With this offset, they follow the tasks that it adopts.
        self._rank_offset, self._rank_epoch = 0.0, 0

    async def run_task(self, task: Task, session: object, run_task: RunTask) -> _Reply:
        """Return the reply to `task`. Only `cancel_task` and the job's end stop its computation."""
        computation = self._adopt_computation(task, session) or self._start_computation(
            task, session, run_task
        )
        computation.request, computation.session = task, session
        try:
            reply = await asyncio.shield(computation.result)
        finally:
            if computation.request is task:
                computation.request = None
        if computation.task.token == task.token and computation.task.index == task.index:
            return reply
        return replace(reply, token=task.token, index=task.index)

    def cancel_task(self, token: Token, index: int) -> None:
        if computation := self._find_computation(token, index):
            computation.result.cancel()

    def translate_progress(self, reports: Iterable[TaskProgress]) -> tuple[TaskProgress, ...]:
        """Return the reports that a session awaits, with the indices of its own tasks."""
        requests = {
            (item.task.token.job_id, item.task.token.exchange_index, item.task.index): item.request
            for item in self._running
        }
        translated = []
        for report in reports:
            key = report.job_id, report.exchange_index, report.index
            if key not in requests:
                translated.append(report)
            elif request := requests[key]:
                index = request.token.exchange_index
                translated.append(replace(report, exchange_index=index, index=request.index))
        return tuple(translated)

    def retain_jobs(self, job_ids: Set[str]) -> None:
        """Drop what no session awaits of the other jobs."""
        for job_id in self._computations.keys() - job_ids:
            for computation in list(self._computations[job_id]):
                if not computation.request:
                    self._drop_computation(computation)

    def _adopt_computation(self, task: Task, session: object) -> _Computation | None:
        """Without an equal task, the job has other requests or rows, and its earlier tasks end."""
        earlier = [
            computation
            for computation in self._computations.get(task.token.job_id, ())
            if computation.session is not session
            and computation.task.token.epoch <= task.token.epoch
            and not (computation.result.cancelled() or computation.result.cancelling())
        ]
        for computation in earlier:
            if _is_equal(computation.task, task):
                return computation
        for computation in earlier:
            if not (computation.result.done() or computation.request):
                self._drop_computation(computation)
        return None

    def _start_computation(self, task: Task, session: object, run_task: RunTask) -> _Computation:
        if not self._running:
            self._rank_offset = 0.0
        elif task.token.epoch > self._rank_epoch:
            self._rank_offset = _RANK_MARGIN + max(item.task.rank[1] for item in self._running)
        self._rank_epoch = task.token.epoch
        if self._rank_offset:
            task = replace(task, rank=(task.rank[0], task.rank[1] + self._rank_offset))
        computation = _Computation(task, session, asyncio.create_task(run_task(task)), None)
        self._computations.setdefault(task.token.job_id, []).append(computation)
        self._running.add(computation)
        computation.result.add_done_callback(lambda _: self._record_result(computation))
        return computation

    def _record_result(self, computation: _Computation) -> None:
        if computation not in self._running:  # it was dropped
            return
        result = computation.result
        reply = None if result.cancelled() or result.exception() else result.result()
        # A commit's samples have no later leader that would ask for them.
        if not isinstance(reply, Contribution) or reply.aggregate.errors or reply.aggregate.samples:
            self._drop_computation(computation)
            return
        self._running.remove(computation)
        computation.byte_count = _estimate_bytes(computation.task, reply)
        self._byte_count += computation.byte_count
        while self._byte_count > MAXIMUM_REPLY_BYTES:  # a leader has saved the older ones
            items = (item for items in self._computations.values() for item in items)
            self._drop_computation(next(item for item in items if item.byte_count))

    def _drop_computation(self, computation: _Computation) -> None:
        computation.result.cancel()
        self._running.discard(computation)
        self._byte_count -= computation.byte_count
        job_id = computation.task.token.job_id
        self._computations[job_id].remove(computation)
        if not self._computations[job_id]:
            del self._computations[job_id]

    def _find_computation(self, token: Token, index: int) -> _Computation | None:
        for computation in self._computations.get(token.job_id, ()):
            if (request := computation.request) and (request.token, request.index) == (
                token,
                index,
            ):
                return computation
        return None


def _is_equal(first: Task, second: Task) -> bool:
    return (
        (first.token.digest, first.dataset) == (second.token.digest, second.dataset)
        and (first.request, first.new_block_ids) == (second.request, second.new_block_ids)
        and sorted(first.ranges) == sorted(second.ranges)
    )


def _estimate_bytes(task: Task, reply: Contribution) -> int:
    return len(task.request) + _RANGE_BYTES * len(task.ranges) + reply.aggregate.estimate_bytes()
