"""The coordinator's port. It gives each accepted socket to the HTTP server or to a relay."""

import asyncio
import itertools
import os
import socket
import ssl
import time
from collections.abc import AsyncIterator, Coroutine
from contextlib import asynccontextmanager, suppress
from typing import Any

from aiohttp import web

from fewround.coordinator.connections.worker_socket import serve_socket
from fewround.coordinator.leadership.service import Coordinator
from fewround.coordinator.relays.process import CheckWorker, RelayProcess
from fewround.protocol.messages import CONNECT_PATH
from fewround.resources import count_usable_cores
from fewround.tls import WORKER_PROTOCOL_NAME, create_server_context

_LISTEN_BACKLOG = 4096  # every worker reconnects at once after a restart
_MAXIMUM_ACCEPTED_COUNT = 32  # in one iteration of the event loop; each needs a TLS handshake
_DIRECT_WORKER_COUNT = 32  # so a small cluster starts no relay; see journal/relays.md
_MAXIMUM_DEFAULT_RELAY_COUNT = 4
_ARRIVAL_SECONDS = 5.0  # in which all workers connect to a coordinator that has started
_PEEK_BYTES = 4096
_PEEK_TIMEOUT_SECONDS = 10.0
_RESTART_SECONDS = 5.0  # meanwhile the failed relay's workers go to the other processes


class _Listener:
    """The first bytes only select a process. The coordinator authenticates every worker."""

    def __init__(
        self,
        coordinator: Coordinator,
        check_worker: CheckWorker,
        runner: web.AppRunner,
        context: ssl.SSLContext | None,
    ) -> None:
        self.tasks: set[asyncio.Task[None]] = set()
        self.server_sockets: list[socket.socket] = []  # they do not block
        self._coordinator, self._check_worker = coordinator, check_worker
        self._runner, self._context = runner, context
        self._marker = (WORKER_PROTOCOL_NAME if context else f"GET {CONNECT_PATH}?").encode()
        relay_count, self._direct_limit = coordinator.configuration.relay_count, 0
        if relay_count is None:
            relay_count = min(count_usable_cores() - 1, _MAXIMUM_DEFAULT_RELAY_COUNT)
            self._direct_limit = _DIRECT_WORKER_COUNT
        self._relay_count = relay_count
        self._relay_indices = itertools.cycle(range(relay_count))
        self._relays: dict[int, RelayProcess] = {}
        self._direct_sockets: dict[socket.socket, float] = {}  # with the time of acceptance

    def accept_socket(self, accepted: socket.socket) -> None:
        self._start_task(self._route_socket(accepted))

    def accept_pending_sockets(self) -> None:
        """libuv accepts one in each iteration, so hundreds would wait long for a busy loop."""
        for server_socket in self.server_sockets:
            with suppress(OSError):  # usually, no further connection is pending
                for _ in range(_MAXIMUM_ACCEPTED_COUNT - 1):
                    self.accept_socket(server_socket.accept()[0])

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self.tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self.tasks.discard)

    async def _route_socket(self, accepted: socket.socket) -> None:
        if self._relay_count and self._marker in await _peek_socket(accepted):
            self._direct_sockets = {
                x: at for x, at in self._direct_sockets.items() if x.fileno() >= 0
            }
            if len(self._direct_sockets) < self._direct_limit:
                self._direct_sockets[accepted] = time.monotonic()
            elif await self._transfer_socket(accepted):
                accepted.close()
                self._end_direct_connections()
                return
        await serve_socket(self._runner, self._context, accepted)

    def _end_direct_connections(self) -> None:
        """Let the first workers of a large cluster connect again, to a relay, if they are new.

        A message on a direct connection takes five times as much of the leader's time.
        """
        sockets, self._direct_sockets, self._direct_limit = self._direct_sockets, {}, 0
        earliest = time.monotonic() - _ARRIVAL_SECONDS
        for direct, accepted_at in sockets.items() if self._coordinator.is_idle() else ():
            if accepted_at > earliest:
                self._coordinator.extend_reconnect_grace()
                with suppress(OSError):  # it has closed
                    direct.shutdown(socket.SHUT_RDWR)

    async def _transfer_socket(self, accepted: socket.socket) -> bool:
        first_index = next(self._relay_indices)
        for offset in range(self._relay_count):
            index = (first_index + offset) % self._relay_count
            if index not in self._relays:
                self._relays[index] = RelayProcess(self._coordinator, self._check_worker)
                self._start_task(self._run_relay(index))
            relay = self._relays[index]
            await relay.started.wait()
            if relay.transfer_socket(accepted):
                return True
        return False

    async def _run_relay(self, index: int) -> None:
        await self._relays[index].run()
        await asyncio.sleep(_RESTART_SECONDS)
        del self._relays[index]


class _SocketDetacher(asyncio.Protocol):
    """Takes an accepted socket from its transport before that reads a byte."""

    def __init__(self, listener: _Listener) -> None:
        self._listener = listener

    def connection_made(self, transport: Any) -> None:
        with suppress(OSError):
            descriptor = os.dup(transport.get_extra_info("socket").fileno())
            self._listener.accept_socket(socket.socket(fileno=descriptor))
        transport.abort()
        self._listener.accept_pending_sockets()


@asynccontextmanager
async def open_listener(
    coordinator: Coordinator, check_worker: CheckWorker, runner: web.AppRunner
) -> AsyncIterator[None]:
    configuration = coordinator.configuration
    listener = _Listener(coordinator, check_worker, runner, create_server_context(configuration))
    server = await asyncio.get_running_loop().create_server(
        lambda: _SocketDetacher(listener),
        configuration.host,
        configuration.port,
        backlog=_LISTEN_BACKLOG,
    )
    try:
        listener.server_sockets += (each.dup() for each in server.sockets)
        yield
    finally:
        server.close()
        while listener.server_sockets:
            listener.server_sockets.pop().close()
        for task in listener.tasks:
            task.cancel()


async def _peek_socket(accepted: socket.socket) -> bytes:
    """Return the first bytes that arrive, and leave them unread."""
    loop, readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(accepted.fileno(), readable.set)
    try:
        async with asyncio.timeout(_PEEK_TIMEOUT_SECONDS):
            await readable.wait()
        return accepted.recv(_PEEK_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT)
    except OSError:
        return b""
    finally:
        loop.remove_reader(accepted.fileno())
