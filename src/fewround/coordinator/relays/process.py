"""The coordinator's end of one relay, and of the connections that pass through it."""

import asyncio
import socket
from collections.abc import Callable
from contextlib import suppress

import structlog
from msgspec import Raw
from msgspec.structs import replace

from fewround.children.channel import Channel
from fewround.children.supervisor import spawn_child, supervise_child
from fewround.coordinator.connection import HandleMessage, WorkerConnection
from fewround.coordinator.core.worker_registry import SILENT_SECONDS
from fewround.coordinator.relays.records import (
    Admission,
    ConnectionClosed,
    ConnectionOpened,
    Delivery,
    Handshake,
    RelayRecord,
    SharedRequest,
    TaskDelivery,
)
from fewround.coordinator.service import Coordinator
from fewround.coordinator.worker_socket import Credentials, Rejection
from fewround.protocol.codec import create_decoder, encode_value
from fewround.protocol.messages import CoordinatorMessage, Task

_TIMEOUT_SECONDS = 15.0, SILENT_SECONDS  # for the start, and for silence after it
_NO_REQUEST = Raw(encode_value(None))

CheckWorker = Callable[[Credentials], Rejection | None]

logger = structlog.get_logger()


class RelayProcess:
    """When it ends or stops answering, its connections close, and their workers connect again."""

    def __init__(self, coordinator: Coordinator, check_worker: CheckWorker) -> None:
        self.started = asyncio.Event()  # also set if the start fails
        self.connections: dict[int, _RelayedConnection] = {}
        self.channel: Channel
        self._coordinator = coordinator
        self._check_worker = check_worker
        self._socket_sink: socket.socket | None = None
        self._request = Raw()
        self._tasks: set[asyncio.Task[None]] = set()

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
                    process = spawn_child(__package__, name, files, shared=source)
                await self._supervise_process(*process)
        except OSError as error:
            logger.error("relay_not_started", error=str(error))
        finally:
            self.started.set()
            for connection in list(self.connections.values()):
                connection.close()

    def transfer_socket(self, accepted: socket.socket) -> bool:
        """Return whether the relay has received a copy of `accepted`."""
        with suppress(OSError):
            if self._socket_sink:
                return bool(socket.send_fds(self._socket_sink, [b"\0"], [accepted.fileno()]))
        return False

    def send_task(self, connection_id: int, task: Task) -> int:
        """Return the task's size. The tasks of an exchange share one copy of its request."""
        if task.request != self._request:
            self._request = task.request
            self.channel.send_record(SharedRequest(task.request), len(task.request))
        content = encode_value(replace(task, request=_NO_REQUEST))
        self.channel.send_record(TaskDelivery(connection_id, memoryview(content)), len(content))
        return len(content) + len(task.request) - len(_NO_REQUEST)

    async def _supervise_process(self, process_id: int, connection: socket.socket) -> None:
        logger.info("relay_started", pid=process_id)
        decode_batch = create_decoder(list[RelayRecord]).decode
        self.channel = Channel(connection, encode_value, decode_batch, self._handle_record, 1)
        self.channel.started = self.started  # the listener already waits for this event
        extend_grace = self._coordinator.extend_reconnect_grace
        await supervise_child("relay", process_id, self.channel, *_TIMEOUT_SECONDS, extend_grace)

    def _handle_record(self, record: RelayRecord) -> None:
        if isinstance(record, Delivery):
            if connection := self.connections.get(record.connection_id):
                connection.handle_frame(record.content)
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
            return self._relay.send_task(self._id, self._requests.pack_task(message))
        content = self._encode_message(message)
        self._relay.channel.send_record(Delivery(self._id, memoryview(content)), len(content))
        return len(content)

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

    def close(self) -> None:
        self._discard_backlog()
        if self._relay.connections.pop(self._id, None):
            self._relay.channel.send_record(ConnectionClosed(self._id))
            self._closed.set()
