"""HTTP requests to one coordinator, on persistent connections, without proxies or redirects.

Responses are parsed by httptools, since `http.client` imports `email`, which slows every command.
"""

import os
import select
import socket
import sys
import time
from collections.abc import Callable

from fewround.addresses import format_authority, parse_url

CONNECT_TIMEOUT_SECONDS = 3.0
PENDING_INTERVAL_SECONDS = 1.0
_READ_SECONDS = 0.05  # at least, between two calls of `on_pending`
KEEPALIVE_INTERVAL_SECONDS = 1
KEEPALIVE_PROBE_COUNT = 5
STALL_TIMEOUT_SECONDS = 30.0
RECEIVE_BYTES = 2**18


class StalledConnectionError(ConnectionError):
    """An open connection transferred no bytes within its timeout."""


class Response:
    """Collects one response through the parser's callbacks."""

    def __init__(self) -> None:
        import httptools  # with `typing`, while the coordinator handles the first request

        self._parser_errors = (httptools.HttpParserError, httptools.HttpParserUpgrade)
        self.status_code: int | None = None  # None until the body is complete
        self.keeps_connection = False
        self._chunks: list[bytes] = []
        self._parser = httptools.HttpResponseParser(self)

    def on_body(self, body: bytes) -> None:
        self._chunks.append(body)

    def on_message_complete(self) -> None:
        if (status_code := self._parser.get_status_code()) >= 200:  # 1xx precedes the response
            self.status_code, self.keeps_connection = status_code, self._parser.should_keep_alive()

    def take_body(self) -> bytes:
        """Release the chunks, which the reference cycle with the parser would keep."""
        chunks, self._chunks = self._chunks, []
        return b"".join(chunks)

    def feed_data(self, data: bytes) -> None:
        """Raise `ConnectionError` if `data` is empty, which ends the stream, or is not HTTP."""
        try:
            self._parser.feed_data(data)
        except self._parser_errors:
            data = b""
        if not data:
            raise ConnectionError("the connection closed without a complete HTTP response")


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
    ) -> tuple[int, bytes]:
        """Return the status code and the body of the response, or raise `OSError`.

        `path` must be percent-encoded, and `token` printable ASCII. `on_pending` is called every
        `PENDING_INTERVAL_SECONDS`, and may raise to abort.
        """
        authorization = f"Authorization: Bearer {token}\r\n" if token else ""
        head = (
            f"{method} {path} HTTP/1.1\r\nHost: {format_authority(self._host, self._port)}\r\n"
            f"{authorization}Accept-Encoding: identity\r\nContent-Type: application/json\r\n"
            f"Content-Length: {len(body)}\r\n\r\n"
        )
        stream = self._take_idle_stream() or self._open_connection()
        try:
            response = exchange_messages(
                stream, head.encode("ascii") + body, on_pending, stall_timeout
            )
        except BaseException:
            stream.close()
            raise
        if response.keeps_connection:
            self._idle_streams.append((os.getpid(), stream))
        else:
            stream.close()
        assert response.status_code is not None
        return response.status_code, response.take_body()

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
        if self._context is None:
            return stream
        return self._context.wrap_socket(stream, server_hostname=host)


def exchange_messages(
    stream: socket.socket,
    request: bytes,
    on_pending: Callable[[], None],
    stall_timeout: float = STALL_TIMEOUT_SECONDS,
) -> Response:
    unsent, response = memoryview(request), None
    deadline = time.monotonic() + PENDING_INTERVAL_SECONDS
    transferred_at = time.monotonic()
    while response is None or response.status_code is None:
        if (timeout := deadline - time.monotonic()) <= 0:
            on_pending()  # a search that finds no leader takes longer than the interval
            deadline = max(deadline + PENDING_INTERVAL_SECONDS, time.monotonic() + _READ_SECONDS)
            continue
        stream.settimeout(timeout)
        try:
            if unsent:
                unsent = unsent[stream.send(unsent) :]
            else:
                response = response or Response()
                response.feed_data(stream.recv(RECEIVE_BYTES))
            transferred_at = time.monotonic()
        except TimeoutError as error:
            if error.errno is not None:  # ETIMEDOUT: the keepalive probes failed
                raise
            if time.monotonic() - transferred_at > stall_timeout:
                raise StalledConnectionError(f"no data for {stall_timeout:g} s") from None
    return response


def enable_keepalive(stream: socket.socket) -> None:
    """Detect a half-open connection, which a restarted coordinator's `/readyz` does not reveal."""
    idle_option = getattr(socket, "TCP_KEEPALIVE" if sys.platform == "darwin" else "TCP_KEEPIDLE")
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    stream.setsockopt(socket.IPPROTO_TCP, idle_option, KEEPALIVE_INTERVAL_SECONDS)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, KEEPALIVE_PROBE_COUNT)
