"""The coordinator's end of one relay, and of the connections that pass through it."""

import asyncio
import socket
import subprocess
import sys
from collections.abc import Callable
from contextlib import suppress

import msgspec
import structlog
from msgspec import Raw
from msgspec.structs import replace

from fewround.coordinator.connection import HandleMessage, WorkerConnection
from fewround.coordinator.core.worker_registry import SILENT_SECONDS
from fewround.coordinator.relays.channel import (
    Admission,
    Channel,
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
from fewround.protocol.codec import encode_value
from fewround.protocol.messages import CoordinatorMessage, Task

# Timeouts count polls, so that a pause of the coordinator's own process ends no relay.
_POLL_SECONDS = 0.25
_START_TIMEOUT_SECONDS = 15.0
_SILENCE_TIMEOUT_SECONDS = SILENT_SECONDS
_SOCKET_BUFFER_BYTES = 2**22
_NO_REQUEST = Raw(encode_value(None))

CheckWorker = Callable[[Credentials], Rejection | None]

logger = structlog.get_logger()


class RelayProcess:
    """When it ends or stops answering, its connections close, and their workers connect again."""

    def __init__(self, coordinator: Coordinator, check_worker: CheckWorker) -> None:
        self.started = asyncio.Event()  # also set if the start fails
        self.connections: dict[int, _RelayedConnection] = {}
        self.channel = Channel(RelayRecord, self._handle_record, 0.0, 1)
        self._coordinator = coordinator
        self._check_worker = check_worker
        self._socket_sink: socket.socket | None = None
        self._request = Raw()
        self._silent_seconds = 0.0
        self._tasks: set[asyncio.Task[None]] = set()

    async def run(self) -> None:
        """Start the process, and return when it has failed."""
        try:
            await self._run_process()
        except OSError as error:
            logger.error("relay_not_started", error=str(error))
        finally:
            self._socket_sink = None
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

    async def _run_process(self) -> None:
        loop, configuration = asyncio.get_running_loop(), self._coordinator.configuration
        files = list(filter(None, (configuration.certificate_file, configuration.key_file)))
        channel, child_channel = socket.socketpair()
        child_channel.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SOCKET_BUFFER_BYTES)
        sink, child_source = socket.socketpair(type=socket.SOCK_DGRAM)
        with sink:
            with child_channel, child_source:
                descriptors = child_channel.fileno(), child_source.fileno()
                argument = msgspec.json.encode([f"{configuration.name}/relay", *descriptors, files])
                command = [sys.executable, "-P", "-m", __package__, argument.decode()]
                process = subprocess.Popen(command, stdin=subprocess.DEVNULL, pass_fds=descriptors)
            try:
                await loop.connect_accepted_socket(lambda: self.channel, channel)
                sink.setblocking(False)
                self._socket_sink = sink
                logger.info("relay_started", pid=process.pid)
                await self._wait_for_failure()
                logger.warning("relay_failed", pid=process.pid, exit_code=process.poll())
                self.channel.close()
            finally:
                process.kill()
                loop.run_in_executor(None, process.wait)

    async def _wait_for_failure(self) -> None:
        while not self.channel.closed.is_set():
            is_started = self.started.is_set()
            if not is_started:
                self._coordinator.extend_reconnect_grace()
            timeout = _SILENCE_TIMEOUT_SECONDS if is_started else _START_TIMEOUT_SECONDS
            if self._silent_seconds > timeout:
                return
            self._silent_seconds += _POLL_SECONDS
            with suppress(TimeoutError):
                async with asyncio.timeout(_POLL_SECONDS):
                    await self.channel.closed.wait()

    def _handle_record(self, record: RelayRecord) -> None:
        self._silent_seconds = 0.0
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
        elif isinstance(record, ConnectionClosed):
            if connection := self.connections.get(record.connection_id):
                connection.close()
        else:
            self.started.set()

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
            return self._relay.send_task(self._id, message)
        content = encode_value(message)
        self._relay.channel.send_record(Delivery(self._id, memoryview(content)), len(content))
        return len(content)

    async def receive_messages(self, handle_message: HandleMessage) -> None:
        self._handle_message = handle_message
        await self._closed.wait()

    def handle_frame(self, content: memoryview) -> None:
        """An exception ends only this connection, as it does without a relay."""
        try:
            if self._dispatch_frame(content, self._handle_message):
                return
        except Exception:
            logger.exception("message_failed", worker=self.name)
        self.close()

    def close(self) -> None:
        if self._relay.connections.pop(self._id, None):
            self._relay.channel.send_record(ConnectionClosed(self._id))
            self._closed.set()
