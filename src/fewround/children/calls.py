"""Method calls in both directions on a `Channel`.

Only the two processes have the socket pair, so the records are pickled.
"""

import asyncio
import inspect
import itertools
import pickle
import socket
from functools import partial
from typing import Any

import structlog

from fewround.children.channel import Channel

_BUFFER_BYTES = 2**16

logger = structlog.get_logger()


class ChannelClosedError(Exception):
    """The other process ended before it replied."""


class CallChannel(Channel):
    """Calls start in the order in which they were made. An exception in one closes the channel."""

    def __init__(self, connection: socket.socket, target: object) -> None:
        """The other process calls the methods of `target`."""
        encode_batch = partial(pickle.dumps, protocol=pickle.HIGHEST_PROTOCOL)
        super().__init__(
            connection, encode_batch, pickle.loads, self._dispatch_record, _BUFFER_BYTES
        )
        self._target = target
        self._call_ids = itertools.count()
        self._replies: dict[int, asyncio.Future[Any]] = {}
        self._calls: dict[int, asyncio.Task[None]] = {}  # those of the other process

    async def call_method(self, name: str, *arguments: Any) -> Any:
        """Cancellation cancels the remote call. It may raise `ChannelClosedError`."""
        if self.closed.is_set():
            raise ChannelClosedError
        call_id = next(self._call_ids)
        self._replies[call_id] = self._loop.create_future()
        try:
            self.send_batch(("call", call_id, (name, arguments, True)))
            return await self._replies[call_id]
        finally:
            if self._replies.pop(call_id).cancelled():
                self.send_batch(("cancel", call_id, None))

    def send_notification(self, name: str, *arguments: Any) -> None:
        """Call a method without a reply."""
        self.send_batch(("call", next(self._call_ids), (name, arguments, False)))

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        for call in self._calls.values():
            call.cancel()
        for reply in self._replies.values():
            if not reply.done():
                reply.set_exception(ChannelClosedError())

    def _dispatch_record(self, record: tuple[str, int, Any]) -> None:
        kind, call_id, content = record
        if kind == "call":
            self._calls[call_id] = asyncio.create_task(self._answer_call(call_id, *content))
            self._calls[call_id].add_done_callback(partial(self._calls.pop, call_id))
        elif kind == "cancel" and call_id in self._calls:
            self._calls[call_id].cancel()
        elif kind == "reply" and (reply := self._replies.get(call_id)) and not reply.done():
            reply.set_result(content)

    async def _answer_call(self, call_id: int, name: str, arguments: Any, has_reply: bool) -> None:
        try:
            result = getattr(self._target, name)(*arguments)
            if inspect.isawaitable(result):
                result = await result
            if has_reply:
                self.send_batch(("reply", call_id, result))
        except Exception:
            logger.exception("call_failed", method=name)
            self.close()
