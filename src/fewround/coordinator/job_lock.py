"""The lock at which jobs queue in the coordinator."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, nullcontext


class JobLock:
    """A lock for which a refit waits behind at most one other job of each priority.

    So does any other job, apart from the refits and the jobs of its own priority.

    If the coordinator limits the throughput, jobs queue at its locks and not for admission.
    """

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._other_kinds_locks = defaultdict[int, asyncio.Lock](asyncio.Lock)  # by priority

    @asynccontextmanager
    async def acquire(self, kind: str, priority: int = 0) -> AsyncIterator[None]:
        outer_lock = nullcontext() if kind == "refit" else self._other_kinds_locks[priority]
        async with outer_lock, self._lock:
            yield
