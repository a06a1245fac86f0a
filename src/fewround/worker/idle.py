"""The queue of the work that a worker does only to make later jobs faster."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from contextlib import nullcontext

import structlog
from msgspec.structs import replace

from fewround.protocol.messages import Contribution, Task, TaskFailure
from fewround.worker.attempts import TaskAttempts
from fewround.worker.engine import IDLE_RANK, Engine


class IdleQueue:
    """Runs one item of work at a time, in the order in which their delays end.

    Work must be safe to cancel. It reads rows only through `run_task`, which yields to jobs.
    """

    def __init__(self, engine: Engine, attempts: TaskAttempts | None = None) -> None:
        self._attempts = attempts
        self.engine = engine
        self._calls: dict[Hashable, asyncio.Task[None]] = {}  # waiting or running, by key
        self._lock = asyncio.Lock()

    def submit_work(
        self,
        key: Hashable,
        work: Callable[[], Awaitable[object]],
        delay_seconds: float = 0.0,
        is_concurrent: bool = False,
    ) -> asyncio.Task[None]:
        """Replace any work with `key`. With `is_concurrent`, `work` waits for no other work."""

        async def run_work() -> None:
            try:
                await asyncio.sleep(delay_seconds)
                async with nullcontext() if is_concurrent else self._lock:
                    await work()
            except Exception:  # no result depends on it, so the worker keeps serving
                structlog.get_logger().exception("idle_work_failed", key=key)

        def forget_call(_: object) -> None:
            if self._calls.get(key) is call:
                del self._calls[key]

        self.cancel_work(key)
        call = self._calls[key] = asyncio.create_task(run_work())
        call.add_done_callback(forget_call)
        return call

    def cancel_work(self, key: Hashable) -> None:
        if call := self._calls.pop(key, None):
            call.cancel()

    async def run_task(
        self, task: Task, rank: tuple[int, float] = IDLE_RANK
    ) -> Contribution | TaskFailure:
        """Run `task` for its effect on caches. It pauses for each task that precedes `rank`."""
        task = replace(task, rank=rank)
        if self._attempts:
            return await self._attempts.run_idle_task(task, self.engine.run_task)
        return await self.engine.run_task(task)
