"""Detects pauses of this process in which a leader may have started and written without it."""

import asyncio
import math
import time
from typing import NoReturn

from fewround.protocol.messages import MAXIMUM_RECONNECT_SECONDS

_TICK_SECONDS = 0.25
# A new coordinator waits for twice the reconnection delay before it serves without a worker.
_PAUSE_SECONDS = 2 * MAXIMUM_RECONNECT_SECONDS + _TICK_SECONDS


class PauseDetector:
    def __init__(self) -> None:
        self._ticked_at = time.monotonic()
        self._resumed_at = -math.inf

    def get_resume_time(self) -> float:
        """Return the monotonic time at which the last pause ended, even before the next tick."""
        now = time.monotonic()
        return now if now - self._ticked_at > _PAUSE_SECONDS else self._resumed_at

    async def run_ticks(self) -> NoReturn:
        while True:
            self._resumed_at, self._ticked_at = self.get_resume_time(), time.monotonic()
            await asyncio.sleep(_TICK_SECONDS)
