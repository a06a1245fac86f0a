"""HTTP requests to one coordinator.

Importing `http.client` and `socket` would double a command's start-up, so this module sends
HTTP/1.0 on a `_socket`: one request per connection, no chunks, no proxies and no redirects. See
journal/command-start-up.md.
"""

from __future__ import annotations

import _socket
import sys

from fewround.addresses import format_authority, parse_url

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

CONNECT_TIMEOUT_SECONDS = 3.0
SILENCE_SECONDS = 1.0
KEEPALIVE_INTERVAL_SECONDS = 1
KEEPALIVE_PROBE_COUNT = 5


class Endpoint:
    def __init__(self, url: str, ca_file: str | None) -> None:
        self.url = url
        self._host, self._port, uses_tls = parse_url(url)
        self._context = None
        if uses_tls:
            from fewround.tls import create_client_context

            self._context = create_client_context(ca_file)

    def send_request(
        self, method: str, path: str, headers: str, body: bytes, on_silence: Callable[[], None]
    ) -> tuple[int, bytes]:
        """Return the status code and the body of the response, or raise `OSError`.

        `on_silence` is called after each `SILENCE_SECONDS` without data, and may raise to abort.
        """
        head = (
            f"{method} {path} HTTP/1.0\r\nHost: {format_authority(self._host, self._port)}\r\n"
            f"{headers}Content-Length: {len(body)}\r\n\r\n"
        )
        connection = self._connect()
        try:
            connection.settimeout(SILENCE_SECONDS)
            return parse_response(exchange_bytes(connection, head.encode() + body, on_silence))
        finally:
            connection.close()

    def _connect(self) -> _socket.socket:
        connection = open_connection(self._host, self._port)
        if self._context is None:
            return connection
        return self._context.wrap_socket(connection, server_hostname=self._host)  # type: ignore[arg-type]


def open_connection(host: str, port: int) -> _socket.socket:
    """Try each address of `host`. It is passed as bytes, since a string imports the IDNA codec."""
    for family, kind, _, _, address in _socket.getaddrinfo(
        host.encode(), port, 0, _socket.SOCK_STREAM
    ):
        connection = _socket.socket(family, kind)
        try:
            connection.settimeout(CONNECT_TIMEOUT_SECONDS)
            connection.setsockopt(_socket.IPPROTO_TCP, _socket.TCP_NODELAY, 1)
            enable_keepalive(connection)
            connection.connect(address)
            return connection
        except OSError as error:
            connection.close()
            failure = error
    raise failure


def enable_keepalive(connection: _socket.socket) -> None:
    """Detect a half-open connection, which a restarted coordinator's `/readyz` does not reveal."""
    idle_option = getattr(_socket, "TCP_KEEPALIVE" if sys.platform == "darwin" else "TCP_KEEPIDLE")
    connection.setsockopt(_socket.SOL_SOCKET, _socket.SO_KEEPALIVE, 1)
    connection.setsockopt(_socket.IPPROTO_TCP, idle_option, KEEPALIVE_INTERVAL_SECONDS)
    connection.setsockopt(_socket.IPPROTO_TCP, _socket.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS)
    connection.setsockopt(_socket.IPPROTO_TCP, _socket.TCP_KEEPCNT, KEEPALIVE_PROBE_COUNT)


def exchange_bytes(
    connection: _socket.socket, request: bytes, on_silence: Callable[[], None]
) -> bytes:
    """Send `request`, and return all that arrives until the server closes the connection."""
    unsent, received = memoryview(request), bytearray()
    while True:
        try:
            while unsent:
                unsent = unsent[connection.send(unsent[: 2**16]) :]
            while chunk := connection.recv(2**18):
                received += chunk
            return bytes(received)
        except TimeoutError as error:
            if error.errno is not None:  # the kernel's timeout, which has ended the connection
                raise
            on_silence()


def parse_response(response: bytes) -> tuple[int, bytes]:
    """Return the status code and the body. A truncated response raises `ConnectionError`."""
    head, separator, body = response.partition(b"\r\n\r\n")
    status_line, *headers = head.lower().split(b"\r\n")
    status_code = status_line[9:12]
    if not (separator and status_line.startswith(b"http/1.") and status_code.isdigit()):
        raise ConnectionError("the connection closed without an HTTP response")
    if b"content-length: %d" % len(body) not in headers:
        raise ConnectionError("the connection closed before the end of the response")
    return int(status_code), body
