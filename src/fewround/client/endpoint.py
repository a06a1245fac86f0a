"""HTTP requests to one coordinator.

Importing `http.client` takes longer than the rest of a command's start-up, so this module speaks
HTTP/1.0 on a socket: one request per connection, no chunks, no proxies and no redirects. See
journal/command-start-up.md.
"""

from __future__ import annotations

import socket

from fewround.addresses import format_authority, parse_url

TYPE_CHECKING = False
if TYPE_CHECKING:
    from collections.abc import Callable

CONNECT_TIMEOUT_SECONDS = 3.0
SILENCE_SECONDS = 1.0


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
        with self._connect() as connection:
            connection.settimeout(SILENCE_SECONDS)
            unsent = memoryview(head.encode() + body)
            received = bytearray()
            while True:
                try:
                    while unsent:
                        unsent = unsent[connection.send(unsent[: 2**16]) :]
                    while chunk := connection.recv(2**18):
                        received += chunk
                    return parse_response(bytes(received))
                except TimeoutError:
                    on_silence()

    def _connect(self) -> socket.socket:
        host = self._host.encode()  # a string would import the IDNA codec
        connection = socket.create_connection((host, self._port), CONNECT_TIMEOUT_SECONDS)  # type: ignore[arg-type]
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self._context is None:
            return connection
        return self._context.wrap_socket(connection, server_hostname=self._host)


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
