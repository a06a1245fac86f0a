"""The wait of a job or a run for space in the store."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import TypeVar

from fewround.store.interface import StoreFullError

_FULL_STORE_RETRY_SECONDS = 1.0

_Value = TypeVar("_Value")


@dataclass(slots=True, eq=False)
class RetryingWriter:
    store_error: str | None = field(default=None, init=False)  # while a write waits for space

    async def retry_while_full(self, save: Callable[[], Awaitable[_Value]]) -> _Value:
        """Return the value of `save`."""
        while True:
            try:
                value, self.store_error = await save(), None
                return value
            except StoreFullError as error:
                self.store_error = str(error)
                await asyncio.sleep(_FULL_STORE_RETRY_SECONDS)
