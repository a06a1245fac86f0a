"""Sends a request about directories to workers, until they reply or the leader stops waiting."""

import asyncio
import secrets
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import Any, TypeVar

from msgspec.structs import replace

from fewround.coordinator.driver import Driver
from fewround.protocol.messages import DirectoryReply, DirectoryRequest, OutputReply, OutputRequest

_POLL_SECONDS = 0.05
_RETRANSMISSION_SECONDS = 1.0

_Reply = TypeVar("_Reply", OutputReply, DirectoryReply)


class OutputCalls:
    def __init__(self, driver: Driver) -> None:
        self._driver = driver
        self._calls: dict[int, tuple[dict[str, Any], asyncio.Event]] = {}  # by request id

    def record_reply(self, worker: str, reply: OutputReply | DirectoryReply) -> None:
        if call := self._calls.get(reply.request_id):
            call[0][worker] = reply
            call[1].set()

    async def call_workers(
        self,
        requests: Mapping[str, OutputRequest | DirectoryRequest],
        is_waiting: Callable[[Mapping[str, _Reply], float], bool],
    ) -> dict[str, _Reply]:
        """Return the replies once `is_waiting` is false for them and for the elapsed seconds.

        A request that has failed is repeated until then.
        """
        request_id, start_time = secrets.randbits(62), time.monotonic()
        replies, has_reply = self._calls[request_id] = {}, asyncio.Event()
        sent_times: dict[str, float] = {}
        try:
            while True:
                now = time.monotonic()
                for worker, request in requests.items():
                    is_due = now - sent_times.get(worker, -1e9) > _RETRANSMISSION_SECONDS
                    is_open = getattr(replies.get(worker), "outcome", "failed") == "failed"
                    if is_due and is_open and self._driver.core.registry.get_liveness(worker):
                        self._driver.send_message(worker, replace(request, request_id=request_id))
                        sent_times[worker] = now
                if not is_waiting(replies, now - start_time):
                    return {worker: replies[worker] for worker in replies.keys() & requests.keys()}
                with suppress(TimeoutError):
                    await asyncio.wait_for(has_reply.wait(), _POLL_SECONDS)
                has_reply.clear()
        finally:
            del self._calls[request_id]
