"""A worker's tasks in progress (journal/stragglers.md).

A long task runs as a sequence of *steps*, each a task of its own for the engine. The finished steps
tell the leader how long the task will take, and so whether a hedge would be faster.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from fewround.passes.registry import inspect_request
from fewround.protocol.messages import (
    Contribution,
    RowRange,
    Task,
    TaskFailure,
    TaskProgress,
    Token,
    count_rows,
    merge_contributions,
)
from fewround.worker.engine import Engine
from fewround.worker.segment_planner import SegmentPlanner
from fewround.worker.segments.records import Ranges

_MINIMUM_STEP_ROWS_PER_CORE = 2_000_000  # a step's fixed cost is about 3% of a round over these
_MINIMUM_STEP_COUNT = 4
_STEP_SHARE = 1 / 7  # of the rows that remain


@dataclass(slots=True)
class _RunningTask:
    task: Task
    pending: deque[RowRange]  # in no step yet
    steps: deque[tuple[Ranges, asyncio.Task[Contribution | TaskFailure]]] = field(
        default_factory=deque
    )  # the running step, and the one that waits in the engine
    seconds: float = 0.0  # for which it has had the lowest rank
    finished_row_count: int = 0
    finished_seconds: float = 0.0  # the value of `seconds` after the last finished step

    def describe_progress(self) -> TaskProgress:
        """The running step is assumed to proceed at the rate of the finished ones."""
        row_count, token = self.finished_row_count, self.task.token
        if self.finished_seconds > 0 and self.steps:
            estimate = int(row_count * self.seconds / self.finished_seconds)
            row_count = min(estimate, row_count + count_rows(self.steps[0][0]))
        return TaskProgress(
            token.job_id, token.exchange_index, self.task.index, self.seconds, row_count
        )


class TaskService:
    def __init__(
        self,
        engine: Engine,
        core_count: int,
        segments: SegmentPlanner,
        on_task: Callable[[Task], None] = lambda _: None,
    ) -> None:
        """`on_task` sees each task before its steps, which a pool could not balance one by one."""
        self._on_task = on_task
        self._engine = engine
        self.segments = segments
        self._minimum_step_rows = core_count * _MINIMUM_STEP_ROWS_PER_CORE
        self._running: dict[tuple[Token, int], _RunningTask] = {}
        self._accounted_at = 0.0

    async def run_task(self, task: Task) -> Contribution | TaskFailure:
        request = inspect_request(task.request)
        if count_rows(task.ranges) > self.segments.cache_row_count:
            task = replace(task, is_streaming=True)
        key, running = (task.token, task.index), _RunningTask(task, deque())
        self._account_time()
        self._running[key] = running
        try:
            division = await self.segments.divide_task(task, request)
            running.task = task = division.apply_to_task(task)
            self._on_task(task)
            row_count = self.segments.count_scanned_rows(task, request, division)
            if row_count >= _MINIMUM_STEP_COUNT * self._minimum_step_rows and request.is_divisible:
                running.pending.extend(task.ranges)
                reply = await self._run_steps(running, division.list_steps())
            else:
                reply = await self._engine.run_task(task)
            if isinstance(reply, Contribution):
                await self.segments.record_reply(task, request, division, reply)
            return reply
        finally:
            self._account_time()
            if self._running.get(key) is running:  # a new session may have repeated the task
                del self._running[key]

    def describe_progress(self) -> tuple[TaskProgress, ...]:
        self._account_time()
        return tuple(running.describe_progress() for running in self._running.values())

    async def _run_steps(
        self, running: _RunningTask, groups: list[Ranges]
    ) -> Contribution | TaskFailure:
        """The next step always waits in the engine, so that no other job starts a batch between."""
        steps = running.steps
        replies: list[Contribution] = []
        group_by_range = {rows: group for group in groups for rows in group}
        try:
            while running.pending or steps:
                while running.pending and len(steps) < 2:
                    ranges = tuple(self._take_step(running.pending, group_by_range))
                    step = replace(running.task, ranges=ranges)
                    steps.append((ranges, asyncio.create_task(self._engine.run_task(step))))
                if isinstance(reply := await steps[0][1], TaskFailure):
                    return reply
                steps.popleft()
                replies.append(reply)
                self._account_time()
                running.finished_row_count += reply.row_count
                running.finished_seconds = running.seconds
        finally:
            for _, call in steps:
                call.cancel()
        return merge_contributions(replies, running.seconds)

    def _take_step(
        self, pending: deque[RowRange], groups: Mapping[RowRange, Ranges]
    ) -> Iterable[RowRange]:
        """A step includes the whole group of each of its ranges, which segments have together."""
        row_count = max(_STEP_SHARE * count_rows(pending), self._minimum_step_rows)
        while pending and row_count > 0:
            ranges = [pending.popleft()]
            if group := set(groups.get(ranges[0], ())):
                ranges += filter(group.__contains__, pending)
                others = [rows for rows in pending if rows not in group]
                pending.clear()
                pending.extend(others)
            row_count -= count_rows(ranges)
            yield from ranges

    def _account_time(self) -> None:
        """Charge the time since the last call to the task that the engine runs first.

        Streaming tasks of its priority and dataset take turns with it, and get equal shares.
        """
        now = time.perf_counter()
        if first := min(self._running.values(), key=lambda item: item.task.rank, default=None):
            sharing = [x for x in self._running.values() if _share_scans(first.task, x.task)]
            for running in sharing or [first]:
                running.seconds += (now - self._accounted_at) / max(len(sharing), 1)
        self._accounted_at = now


def _share_scans(first: Task, other: Task) -> bool:
    is_peer = (first.rank[0], first.dataset) == (other.rank[0], other.dataset)
    return is_peer and first.is_streaming and other.is_streaming
