"""Method calls in both directions between a worker and one of its child processes.

Only the two processes have the socket pair, so its messages are pickled.
"""

import asyncio
import inspect
import itertools
import pickle
import socket
from contextlib import suppress
from functools import partial
from typing import Any

_LENGTH_BYTES = 8
_BUFFER_BYTES = 2**22


class ChannelClosedError(Exception):
    """The other process ended before it replied."""


class Channel:
    """Calls start in the order in which they were made. An exception in one closes the channel."""

    def __init__(self, connection: socket.socket, target: object) -> None:
        """The other process calls the methods of `target`."""
        self._target = target
        self._writer: asyncio.StreamWriter | None = None
        self._unsent: list[bytes] = []  # before `_writer` is open
        self._call_ids = itertools.count()
        self._replies: dict[int, asyncio.Future[Any]] = {}
        self.service = asyncio.create_task(self._serve_calls(connection))  # cancel it to close
        self.service.add_done_callback(self._fail_calls)

    def call_method(self, name: str, *arguments: Any) -> asyncio.Future[Any]:
        """Cancelling the future cancels the call. It may raise `ChannelClosedError`."""
        call_id, reply = next(self._call_ids), asyncio.get_running_loop().create_future()
        self._replies[call_id] = reply
        reply.add_done_callback(partial(self._forget_call, call_id))
        self._send_message("call", call_id, (name, arguments))
        if self.service.done():
            self._fail_calls(self.service)
        return reply

    def send_notification(self, name: str, *arguments: Any) -> None:
        """Call a method without a reply."""
        self._send_message("call", None, (name, arguments))

    def _forget_call(self, call_id: int, reply: asyncio.Future[Any]) -> None:
        del self._replies[call_id]
        if reply.cancelled():
            self._send_message("cancel", call_id, None)

    def _fail_calls(self, _: object) -> None:
        for reply in self._replies.values():
            if not reply.done():
                reply.set_exception(ChannelClosedError())

    def _send_message(self, *message: Any) -> None:
        content = pickle.dumps(message, pickle.HIGHEST_PROTOCOL)
        frame = len(content).to_bytes(_LENGTH_BYTES) + content
        if self._writer is None:
            self._unsent.append(frame)
        elif not self._writer.is_closing():
            self._writer.write(frame)

    async def _serve_calls(self, connection: socket.socket) -> None:
        reader, self._writer = await asyncio.open_connection(sock=connection, limit=_BUFFER_BYTES)
        try:
            self._writer.write(b"".join(self._unsent))
            self._unsent.clear()
            await self._receive_messages(reader)
        finally:
            self._writer.close()

    async def _receive_messages(self, reader: asyncio.StreamReader) -> None:
        calls: dict[int | None, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            with suppress(asyncio.IncompleteReadError, ConnectionError):
                while True:
                    length = int.from_bytes(await reader.readexactly(_LENGTH_BYTES))
                    kind, call_id, content = pickle.loads(await reader.readexactly(length))
                    if kind == "call":
                        calls[call_id] = group.create_task(self._answer_call(call_id, *content))
                        calls[call_id].add_done_callback(partial(calls.pop, call_id))
                    elif kind == "cancel" and call_id in calls:
                        calls[call_id].cancel()
                    elif kind == "reply" and (reply := self._replies.get(call_id)):
                        with suppress(asyncio.InvalidStateError):  # it has just been cancelled
                            reply.set_result(content)
            self.service.cancel()

    async def _answer_call(self, call_id: int | None, name: str, arguments: Any) -> None:
        result = getattr(self._target, name)(*arguments)
        if inspect.isawaitable(result):
            result = await result
        if call_id is not None:
            self._send_message("reply", call_id, result)
