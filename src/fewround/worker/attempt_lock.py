"""A readers-writer lock that isolates a last attempt, so that no job fails for another's ends."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager


class AttemptLock:
    def __init__(self) -> None:
        self._start_lock = asyncio.Lock()  # a last attempt holds it until its end
        self._concurrent_attempts: set[asyncio.Future[None]] = set()

    @asynccontextmanager
    async def admit_attempt(self, is_last: Callable[[], bool]) -> AsyncIterator[None]:
        """`is_last` is called after any wait, during which a process may have ended."""
        async with self._start_lock:
            if is_last():
                if self._concurrent_attempts:
                    await asyncio.wait(self._concurrent_attempts)
                yield
                return
            self._concurrent_attempts.add(attempt := asyncio.Future[None]())
        try:
            yield
        finally:
            self._concurrent_attempts.remove(attempt)
            attempt.set_result(None)
