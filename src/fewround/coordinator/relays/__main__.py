"""A relay's process. It ends when its channel to the coordinator closes."""

import asyncio
import itertools
import socket
from contextlib import suppress
from functools import partial
from typing import cast

from aiohttp import web
from msgspec import DecodeError, Raw
from msgspec.structs import astuple, replace

from fewround.children.channel import Channel
from fewround.children.supervisor import run_spawned_child
from fewround.coordinator.connections.worker_socket import (
    Rejection,
    WorkerSocket,
    serve_socket,
    start_runner,
)
from fewround.coordinator.relays.common_labels import CommonLabels
from fewround.coordinator.relays.records import (
    Admission,
    ConnectionClosed,
    ConnectionOpened,
    CoordinatorRecord,
    DecodedReply,
    Handshake,
    HeldReply,
    Multicast,
    RelayedMessage,
    RelayedTasks,
    SentTasks,
    SharedRequest,
    SubtotalReply,
    SubtotalRequest,
    UnusedSums,
    ValidatedContribution,
    Verdict,
)
from fewround.coordinator.relays.shared_sums import MINIMUM_SHARED_BYTES, SumsWriter
from fewround.coordinator.relays.subtotals import Subtotals
from fewround.node import limit_heap_allocations, run_node
from fewround.protocol.aggregate import NO_SUMS
from fewround.protocol.codec import create_decoder, encode_value
from fewround.protocol.messages import (
    CONNECT_PATH,
    MINIMUM_UPLOAD_BYTES,
    Contribution,
    Heartbeat,
    SummableContribution,
    decode_worker_message,
)
from fewround.tls import load_server_context

_BATCH_DELAY_SECONDS = 0.002
_HEARTBEAT_DELAY_SECONDS = 0.02  # of an idle worker's heartbeat, which answers no probe
_UPLOAD_REPORT_SECONDS = 0.05  # a probe's reply waits behind an upload
_BUFFER_BYTES = 2**22
_SMALL_MESSAGE_BYTES = 2**12
_MINIMUM_MAPPED_BYTES = 2**23  # in the heap, a wide subtotal would leave holes that replies touch
_HEARTBEAT = memoryview(encode_value(Heartbeat()))
_UPLOAD_HEARTBEAT = memoryview(encode_value(Heartbeat(is_uploading=True)))
_SUMMABLE_TAG = encode_value(SummableContribution.__struct_config__.tag)
_REPLY_TAG = encode_value(Contribution.__struct_config__.tag)


class Relay:
    def __init__(self, connection: socket.socket, sums: SumsWriter) -> None:
        self._sums = sums
        decode = create_decoder(list[CoordinatorRecord]).decode
        self.channel = Channel(connection, encode_value, decode, self._handle_record, _BUFFER_BYTES)
        self._connection_ids = itertools.count()
        self._admissions: dict[int, asyncio.Future[Rejection | None]] = {}
        self._sockets: dict[int, WorkerSocket] = {}
        self._request = Raw()
        self._uploading_ids: set[int] = set()  # they have new bytes of an unfinished message
        self._large_message_lock = asyncio.Lock()
        self._waiting_ids: set[int] = set()  # their large messages wait for the coordinator
        self._held_replies: dict[int, tuple[Contribution, asyncio.Event]] = {}  # by connection
        self._subtotals = Subtotals()
        self._labels = CommonLabels()

    async def connect_worker(self, request: web.Request) -> web.StreamResponse:
        worker, connection_id = WorkerSocket(request), next(self._connection_ids)
        admission = self._admissions[connection_id] = asyncio.get_running_loop().create_future()
        self.channel.send_record(Handshake(connection_id, worker.credentials))
        if (response := await worker.answer_handshake(await admission)) is not None:
            return response
        if request.transport is None:  # the worker has disconnected
            return worker.response
        worker.observe_reads(partial(self._uploading_ids.add, connection_id))
        self._sockets[connection_id] = worker
        self.channel.send_record(ConnectionOpened(connection_id, worker.credentials))
        try:
            while await self._forward_frame(connection_id, worker):
                self._uploading_ids.discard(connection_id)
        finally:
            self._sockets.pop(connection_id).close()
            self.channel.send_record(ConnectionClosed(connection_id))
        return worker.response

    def report_uploads(self) -> None:
        """Send a heartbeat for each worker whose reply is arriving or waits here."""
        for connection_id in self._waiting_ids | self._uploading_ids | self._held_replies.keys():
            self.channel.send_record(RelayedMessage(connection_id, _UPLOAD_HEARTBEAT))
        self._uploading_ids.clear()

    async def _forward_frame(self, connection_id: int, worker: WorkerSocket) -> bool:
        if (content := await worker.receive_frame()) is None:
            return False
        if reply := _decode_reply(content, _SUMMABLE_TAG):
            await self._hold_reply(connection_id, reply, len(content))
            return True
        if len(content) < MINIMUM_UPLOAD_BYTES and self._forward_reply(connection_id, content):
            await self.channel.writable.wait()
            return True
        if len(content) < _SMALL_MESSAGE_BYTES:
            await self.channel.writable.wait()
        else:  # one at a time, so that small messages pass between them
            self._waiting_ids.add(connection_id)
            async with self._large_message_lock:
                await self.channel.writable.wait()
            self._waiting_ids.remove(connection_id)
        delay = _HEARTBEAT_DELAY_SECONDS if content == _HEARTBEAT else _BATCH_DELAY_SECONDS
        self.channel.send_record(
            RelayedMessage(connection_id, memoryview(content)), len(content), delay
        )
        return True

    def _forward_reply(self, connection_id: int, content: bytes) -> bool:
        """Return whether `content` is a reply that was forwarded as a `DecodedReply`."""
        if (reply := _decode_reply(content, _REPLY_TAG)) is None:
            return False
        sums, byte_count = reply.aggregate.sums, len(content)
        if sums.nbytes >= MINIMUM_SHARED_BYTES:
            if (location := self._sums.write_sums(sums)) is None:
                return False
            reply.aggregate.sums = location  # type: ignore[assignment]  # decoded as an array
            byte_count = max(byte_count - sums.nbytes, 0)
        labels = self._labels.remove_labels(reply)
        record = DecodedReply(
            connection_id, cast(ValidatedContribution, reply), labels, len(content)
        )
        self.channel.send_record(record, byte_count, _BATCH_DELAY_SECONDS)
        return True

    async def _hold_reply(self, connection_id: int, reply: Contribution, byte_count: int) -> None:
        """Return after its `Verdict`, so that a reply counts against the budget until then."""
        token, index, row_count, seconds, aggregate, *fields = astuple(reply)
        rest = replace(aggregate, sums=NO_SUMS, pattern=None)
        header = Contribution(token, index, row_count, seconds, rest, *fields)
        self._held_replies[connection_id] = reply, (is_decided := asyncio.Event())
        record = HeldReply(connection_id, header, aggregate.shape[0], byte_count)
        self.channel.send_record(record, 0, _BATCH_DELAY_SECONDS)
        await is_decided.wait()

    def _handle_record(self, record: CoordinatorRecord) -> None:
        if isinstance(record, Multicast):
            for recipient in filter(None, map(self._sockets.get, record.connection_ids)):
                recipient.send_frame(record.content)
        elif isinstance(record, RelayedTasks):
            self._send_tasks(record)
        elif isinstance(record, UnusedSums):
            self._sums.free_ranges(record.offsets)
        elif isinstance(record, SharedRequest):
            self._request = record.request
        elif isinstance(record, Verdict):
            reply, is_decided = self._held_replies.pop(record.connection_id)
            is_decided.set()
            if record.is_accepted:
                self._subtotals.add_reply(reply)
        elif isinstance(record, SubtotalRequest):
            if record.is_discarded:
                self._subtotals.discard_subtotal(record.token)
            else:
                subtotal = self._subtotals.pop_subtotal(record.token)
                self.channel.send_batch(SubtotalReply(record.token, subtotal))
        elif isinstance(record, Admission):
            with suppress(asyncio.InvalidStateError):  # its handler was cancelled
                self._admissions.pop(record.connection_id).set_result(record.rejection)
        elif worker := self._sockets.get(record.connection_id):
            worker.close()

    def _send_tasks(self, record: RelayedTasks) -> None:
        byte_count = sum(
            worker.send_task(replace(task, request=self._request))
            for connection_id, task in record.tasks
            if (worker := self._sockets.get(connection_id))
        )
        self.channel.send_record(SentTasks(record.job_id, byte_count), 0, _HEARTBEAT_DELAY_SECONDS)


def _decode_reply(content: bytes, tag: bytes) -> Contribution | None:
    """Return None for any other message, and for a malformed one, which the coordinator reports."""
    if content.startswith(tag, 1):  # after the header of its array
        with suppress(DecodeError, ValueError, RecursionError):
            reply: Contribution = decode_worker_message(content)
            if reply.aggregate.shape[0] > 0 and not reply.aggregate.errors:
                return reply
    return None


async def serve_workers(parent: socket.socket, files: list[str]) -> None:
    """`files` has the certificate and the key, if there is TLS.

    The memory of `shared_sums` and then the workers' sockets arrive on descriptor 3.
    """
    limit_heap_allocations(_MINIMUM_MAPPED_BYTES)
    context = load_server_context(*files) if files else None
    loop, source = asyncio.get_running_loop(), socket.socket(fileno=3)
    relay = Relay(parent, SumsWriter(*socket.recv_fds(source, 1, 1)[1]))
    application = web.Application()
    application.add_routes([web.get(CONNECT_PATH, relay.connect_worker)])
    runner = await start_runner(application)
    handshakes: set[asyncio.Task[None]] = set()

    def receive_socket() -> None:
        for descriptor in socket.recv_fds(source, 1, 1)[1]:
            accepted = socket.socket(fileno=descriptor)
            handshakes.add(task := loop.create_task(serve_socket(runner, context, accepted)))
            task.add_done_callback(handshakes.discard)

    loop.add_reader(source, receive_socket)
    await relay.channel.send_heartbeats(_UPLOAD_REPORT_SECONDS, relay.report_uploads)


if __name__ == "__main__":
    run_spawned_child(lambda parent, name, files: run_node(name, serve_workers(parent, files)))
