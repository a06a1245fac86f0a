"""One read that answers all of its concurrent callers, without giving any an outdated value."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from fewround.node import shield_operation

_Value = TypeVar("_Value")


class SharedRead(Generic[_Value]):
    """Runs one `read` at a time, so the load on the store is independent of the caller count.

    A running read may have got its value before a caller arrived, so that caller awaits the next.
    """

    def __init__(self, read: Callable[[], Awaitable[_Value]]) -> None:
        self._read = read
        self._lock = asyncio.Lock()
        self._next_read: asyncio.Task[_Value] | None = None

    async def read_value(self) -> _Value:
        """Return the result of a read that began after this call."""
        if self._next_read is None:
            self._next_read = asyncio.create_task(self._run_read())
        return await shield_operation(self._next_read)

    async def _run_read(self) -> _Value:
        async with self._lock:
            self._next_read = None
            return await self._read()
