"""The lock at which jobs queue in the coordinator."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, nullcontext


class JobLock:
    """A lock for which a refit waits behind at most one job of another kind.

    If the coordinator limits the throughput, jobs queue at its locks and not for admission.
    """

    def __init__(self) -> None:
        self._lock, self._other_kinds_lock = asyncio.Lock(), asyncio.Lock()

    @asynccontextmanager
    async def acquire(self, kind: str) -> AsyncIterator[None]:
        async with nullcontext() if kind == "refit" else self._other_kinds_lock, self._lock:
            yield
