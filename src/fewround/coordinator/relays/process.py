"""The coordinator's end of one relay, and of the connections that pass through it."""

import asyncio
import os
import socket
import time
from collections.abc import Callable
from contextlib import suppress

import structlog
from msgspec import Raw
from msgspec.structs import astuple, replace

from fewround.children.channel import Channel
from fewround.children.supervisor import spawn_child, supervise_child
from fewround.coordinator.connections.connection import HandleMessage, WorkerConnection
from fewround.coordinator.connections.worker_socket import Credentials, Rejection
from fewround.coordinator.core.reply_sums import HeldContribution, HeldSums, Subtotal
from fewround.coordinator.core.worker_registry import SILENT_SECONDS
from fewround.coordinator.leadership.service import Coordinator
from fewround.coordinator.relays.common_labels import restore_labels
from fewround.coordinator.relays.records import (
    Admission,
    ConnectionClosed,
    ConnectionOpened,
    DecodedReply,
    Handshake,
    HeldReply,
    Multicast,
    RelayedMessage,
    RelayedTasks,
    RelayRecord,
    SentTasks,
    SharedRequest,
    SubtotalReply,
    SubtotalRequest,
    UnusedSums,
    Verdict,
)
from fewround.coordinator.relays.shared_sums import SumsReader, create_memory
from fewround.protocol.codec import create_decoder, encode_value
from fewround.protocol.messages import Contribution, CoordinatorMessage, Scan, Task, Token

_TIMEOUT_SECONDS = 15.0, SILENT_SECONDS  # for the start, and for silence after it
_CLEANUP_SECONDS = 1.0
_NO_REQUEST = Raw(encode_value(None))

CheckWorker = Callable[[Credentials], Rejection | None]

logger = structlog.get_logger()


class RelayProcess:
    """When it ends or stops answering, its connections close, and their workers connect again."""

    def __init__(self, coordinator: Coordinator, check_worker: CheckWorker) -> None:
        self.started = asyncio.Event()  # also set if the start fails
        self.connections: dict[int, _RelayedConnection] = {}
        self.channel: Channel
        self._sums: SumsReader
        self._coordinator = coordinator
        self._check_worker = check_worker
        self._socket_sink: socket.socket | None = None
        self._request = Raw()
        # The last record of each kind. It takes more recipients while it is the channel's last.
        self._task_record = RelayedTasks("", [])
        self._multicast = Multicast([], memoryview(b""))
        self._multicast_message: CoordinatorMessage | None = None
        self._tasks: set[asyncio.Task[None]] = set()
        self._open_tokens: set[Token] = set()  # of the relay's subtotals
        self._collections: dict[Token, asyncio.Future[Subtotal | None]] = {}

    async def run(self) -> None:
        """Start the process, and return when it has failed."""
        configuration = self._coordinator.configuration
        files = list(filter(None, (configuration.certificate_file, configuration.key_file)))
        name = f"{configuration.name}/relay"
        try:
            self._socket_sink, source = socket.socketpair(type=socket.SOCK_DGRAM)
            self._socket_sink.setblocking(False)
            with self._socket_sink:
                with source:
                    self._share_memory(self._socket_sink)
                    process = spawn_child(__package__, name, files, shared=source)
                await self._supervise_process(*process)
        except OSError as error:
            logger.error("relay_not_started", error=str(error))
        finally:
            self.started.set()
            self._open_tokens.clear()
            for token in list(self._collections):
                self._finish_collection(token, None)
            for connection in list(self.connections.values()):
                connection.close()

    def transfer_socket(self, accepted: socket.socket) -> bool:
        """Return whether the relay has received a copy of `accepted`."""
        with suppress(OSError):
            if self._socket_sink:
                return bool(socket.send_fds(self._socket_sink, [b"\0"], [accepted.fileno()]))
        return False

    def send_task(self, connection_id: int, task: Task) -> None:
        """The tasks of an exchange share one record, and one copy of its request."""
        if task.request is not self._request and task.request != self._request:
            self._request = task.request
            self.channel.send_record(SharedRequest(task.request), len(task.request))
        item, record = (connection_id, replace(task, request=_NO_REQUEST)), self._task_record
        if record is self.channel.last_record and record.job_id == task.token.job_id:
            record.tasks.append(item)
        else:
            if offsets := self._sums.pop_unused_offsets():  # the replies need the space
                self.channel.send_record(UnusedSums(offsets))
            self._task_record = RelayedTasks(task.token.job_id, [item])
            self.channel.send_record(self._task_record)

    def send_message(self, connection_id: int, message: CoordinatorMessage) -> int:
        """Return the size of `message`. Consecutive calls with one object share one record."""
        record = self._multicast
        if message is self._multicast_message and record is self.channel.last_record:
            record.connection_ids.append(connection_id)
        else:
            record = Multicast([connection_id], memoryview(encode_value(message)))
            self._multicast, self._multicast_message = record, message
            self.channel.send_record(record, len(record.content))
        return len(record.content)

    async def collect_subtotal(self, token: Token) -> Subtotal | None:
        """Return the sum of the exchange's accepted replies, or None once the relay has failed."""
        if token not in self._open_tokens:
            return None
        self._open_tokens.remove(token)
        self._collections[token] = asyncio.get_running_loop().create_future()
        self.channel.send_batch(SubtotalRequest(token))
        return await self._collections[token]

    def _share_memory(self, sink: socket.socket) -> None:
        """The memory's descriptor precedes those of the sockets."""
        descriptor = create_memory()
        try:
            self._sums = SumsReader(descriptor)
            socket.send_fds(sink, [b"\0"], [descriptor])
        finally:
            os.close(descriptor)

    def _finish_collection(self, token: Token, subtotal: Subtotal | None) -> None:
        if not (collection := self._collections.pop(token)).cancelled():
            collection.set_result(subtotal)

    def _decide_reply(self, record: HeldReply) -> None:
        held, token = HeldSums(self, record.size), record.reply.token
        if connection := self.connections.get(record.connection_id):
            reply = HeldContribution(*astuple(record.reply), held=held)
            connection.handle_reply(reply, record.byte_count)
        self.channel.send_record(Verdict(record.connection_id, held.is_accepted))
        if held.is_accepted and token not in self._open_tokens:
            self._open_tokens.add(token)
            self._discard_obsolete_subtotal(token)

    def _discard_obsolete_subtotal(self, token: Token) -> None:
        """Repeat itself until the subtotal is collected, or its job no longer needs it."""
        if token not in self._open_tokens:
            return
        core = leader.driver.core if (leader := self._coordinator.leader) else None
        run = core.jobs.get(token.job_id) if core and core.epoch == token.epoch else None
        exchange = run.exchange if run else None
        is_obsolete = exchange and (exchange.sums.is_discarded or exchange.coverage.token != token)
        if run and not is_obsolete:
            loop = asyncio.get_running_loop()
            loop.call_later(_CLEANUP_SECONDS, self._discard_obsolete_subtotal, token)
        else:
            self._open_tokens.remove(token)
            self.channel.send_record(SubtotalRequest(token, is_discarded=True))

    async def _supervise_process(self, process_id: int, connection: socket.socket) -> None:
        logger.info("relay_started", pid=process_id)
        decode_batch = create_decoder(list[RelayRecord], self._sums.read_sums).decode
        self.channel = Channel(connection, encode_value, decode_batch, self._handle_record, 1)
        self.channel.started = self.started  # the listener already waits for this event
        extend_grace = self._coordinator.extend_reconnect_grace
        await supervise_child("relay", process_id, self.channel, *_TIMEOUT_SECONDS, extend_grace)

    def _handle_record(self, record: RelayRecord) -> None:
        if isinstance(record, DecodedReply):
            if connection := self.connections.get(record.connection_id):
                restore_labels(record.reply.aggregate, record.common_labels)
                connection.handle_reply(record.reply, record.byte_count)
        elif isinstance(record, RelayedMessage):
            if connection := self.connections.get(record.connection_id):
                connection.handle_frame(record.content)
        elif isinstance(record, SentTasks):
            if leader := self._coordinator.leader:
                leader.driver.count_bytes(record.job_id, record.byte_count)
        elif isinstance(record, HeldReply):
            self._decide_reply(record)
        elif isinstance(record, SubtotalReply):
            self._finish_collection(record.token, record.subtotal)
        elif isinstance(record, Handshake):
            rejection = self._check_worker(record.credentials)
            self.channel.send_record(Admission(record.connection_id, rejection))
        elif isinstance(record, ConnectionOpened):
            connection = _RelayedConnection(self, record.connection_id, record.credentials)
            self.connections[record.connection_id] = connection
            self._tasks.add(task := asyncio.create_task(self._serve_worker(connection, record)))
            task.add_done_callback(self._tasks.discard)
        elif connection := self.connections.get(record.connection_id):
            connection.close()

    async def _serve_worker(self, connection: WorkerConnection, opening: ConnectionOpened) -> None:
        if self._check_worker(opening.credentials):  # another process has taken the name since
            connection.close()
        else:
            await self._coordinator.serve_worker(connection)


class _RelayedConnection(WorkerConnection):
    def __init__(self, relay: RelayProcess, connection_id: int, credentials: Credentials) -> None:
        super().__init__(credentials)
        self._relay = relay
        self._id = connection_id
        self._closed = asyncio.Event()
        self._handle_message: HandleMessage = lambda _message, _byte_count: None

    def send_message(self, message: CoordinatorMessage) -> int:
        if isinstance(message, Task):
            self._relay.send_task(self._id, self._requests.pack_task(message))
            return 0  # `SentTasks` has its size
        if isinstance(message, Scan):
            message = self._deltas.pack_scan(message)
        return self._relay.send_message(self._id, message)

    async def receive_messages(self, handle_message: HandleMessage) -> None:
        self._handle_message = handle_message
        try:
            await self._closed.wait()
        finally:
            self._discard_backlog()

    def handle_frame(self, content: memoryview) -> None:
        """An exception ends only this connection, as it does without a relay."""
        try:
            if self._dispatch_frame(content, self._handle_message):
                return
        except Exception:
            logger.exception("message_failed", worker=self.name)
        self.close()

    def handle_reply(self, reply: Contribution, byte_count: int) -> None:
        self.last_message_time = time.monotonic()
        try:
            self._handle_message(reply, byte_count)
        except Exception:
            logger.exception("message_failed", worker=self.name)
            self.close()

    def close(self) -> None:
        self._discard_backlog()
        if self._relay.connections.pop(self._id, None):
            self._relay.channel.send_record(ConnectionClosed(self._id))
            self._closed.set()
