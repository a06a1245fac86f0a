"""HTTP requests to one coordinator, on persistent connections, without proxies or redirects."""

import io
import os
import select
import socket
import sys
import time
from collections.abc import Callable
from http.client import HTTPConnection, HTTPException

from fewround.addresses import REQUEST_ID_HEADER, parse_url

CONNECT_TIMEOUT_SECONDS = 3.0
PENDING_INTERVAL_SECONDS = 1.0
_READ_SECONDS = 0.05  # at least, between two calls of `on_pending`
KEEPALIVE_INTERVAL_SECONDS = 1
KEEPALIVE_PROBE_COUNT = 5
STALL_TIMEOUT_SECONDS = 30.0


class StalledConnectionError(ConnectionError):
    """An open connection transferred no bytes within its timeout."""


class Endpoint:
    def __init__(self, url: str, ca_file: str | None) -> None:
        self._idle_streams: list[tuple[int, socket.socket]] = []  # with the id of their process
        self.url, self._ca_file = url, ca_file
        self._host, self._port, uses_tls = parse_url(url)
        self._context = None
        if uses_tls:
            from fewround.tls import create_client_context

            self._context = create_client_context(ca_file)

    def __del__(self) -> None:
        for _, stream in self._idle_streams:
            stream.close()

    def __reduce__(self) -> tuple[type["Endpoint"], tuple[str, str | None]]:
        return Endpoint, (self.url, self._ca_file)

    def send_request(
        self,
        method: str,
        path: str,
        token: str,
        body: bytes,
        on_pending: Callable[[], None],
        stall_timeout: float = STALL_TIMEOUT_SECONDS,
        on_connected: Callable[[socket.socket], None] = lambda _: None,
        request_id: str = "",
    ) -> tuple[int, bytes]:
        """Return the status code and the body of the response, or raise `OSError`.

        `path` must be percent-encoded, and `token` printable ASCII. `on_pending` is called every
        `PENDING_INTERVAL_SECONDS`, and may raise to abort. So may `on_connected`, which gets the
        stream before any use of TLS.
        """
        headers = {"Content-Type": "application/json"}
        headers |= {"Authorization": f"Bearer {token}"} if token else {}
        headers |= {REQUEST_ID_HEADER: request_id} if request_id else {}
        idle_stream = self._take_idle_stream()
        stream = idle_stream or self._open_connection()
        connection = HTTPConnection(self._host, self._port)
        try:
            on_connected(stream)
            if self._context is not None and idle_stream is None:
                host = self._host.encode("ascii")
                # The first write does the handshake, so it may take as long as a response.
                stream = self._context.wrap_socket(
                    stream, server_hostname=host, do_handshake_on_connect=False
                )
            connection.sock = _PendingSocket(stream, on_pending, stall_timeout)
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            content = response.read()
        except HTTPException:
            stream.close()
            raise ConnectionError(
                "the connection closed without a complete HTTP response"
            ) from None
        except BaseException:
            stream.close()
            raise
        if response.will_close:
            stream.close()
        else:
            self._idle_streams.append((os.getpid(), stream))
        return response.status, content

    def _take_idle_stream(self) -> socket.socket | None:
        """An idle stream is readable only if it has closed. Threads may call this at once."""
        while True:
            try:
                process_id, stream = self._idle_streams.pop()
            except IndexError:
                return None
            poller = select.poll()
            poller.register(stream, select.POLLIN)
            if process_id == os.getpid() and not poller.poll(0):
                return stream
            stream.close()

    def _open_connection(self) -> socket.socket:
        host = self._host.encode("ascii")  # a `str` would import the IDNA codec
        stream = socket.create_connection((host, self._port), CONNECT_TIMEOUT_SECONDS)  # type: ignore[arg-type]
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        enable_keepalive(stream)
        return stream


class _PendingSocket(io.RawIOBase):
    """The socket that `http.client` gets for one request. Closing it leaves `stream` open.

    `http.client` cannot resume after a timeout, and takes the end of the stream for the end of a
    header or a body. So this class waits through timeouts, and raises at the end of the stream.
    """

    def __init__(
        self, stream: socket.socket, on_pending: Callable[[], None], stall_timeout: float
    ) -> None:
        self._stream, self._on_pending, self._stall_timeout = stream, on_pending, stall_timeout
        self._deadline = time.monotonic() + PENDING_INTERVAL_SECONDS

    def sendall(self, data: bytes) -> None:
        unsent = memoryview(data)
        while unsent:
            unsent = unsent[self._transfer_bytes(self._stream.send, unsent) :]

    def makefile(self, mode: str) -> io.BufferedReader:
        return io.BufferedReader(self)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: memoryview) -> int:  # type: ignore[override]
        if byte_count := self._transfer_bytes(self._stream.recv_into, buffer):
            return byte_count
        raise HTTPException

    def close(self) -> None:
        pass

    def _transfer_bytes(self, transfer: Callable[[memoryview], int], buffer: memoryview) -> int:
        started_at = time.monotonic()
        while True:
            if (timeout := self._deadline - time.monotonic()) <= 0:
                self._on_pending()  # a search that finds no leader takes longer than the interval
                earliest = time.monotonic() + _READ_SECONDS
                self._deadline = max(self._deadline + PENDING_INTERVAL_SECONDS, earliest)
                continue
            self._stream.settimeout(timeout)
            try:
                return transfer(buffer)
            except TimeoutError as error:
                if error.errno is not None:  # ETIMEDOUT: the keepalive probes failed
                    raise
                if time.monotonic() - started_at > self._stall_timeout:
                    raise StalledConnectionError(f"no data for {self._stall_timeout:g} s") from None


def enable_keepalive(stream: socket.socket) -> None:
    """Detect a half-open connection, which a restarted coordinator's `/readyz` does not reveal."""
    idle_option = getattr(socket, "TCP_KEEPALIVE" if sys.platform == "darwin" else "TCP_KEEPIDLE")
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    stream.setsockopt(socket.IPPROTO_TCP, idle_option, KEEPALIVE_INTERVAL_SECONDS)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, KEEPALIVE_PROBE_COUNT)
