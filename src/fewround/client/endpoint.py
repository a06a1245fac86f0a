"""HTTP requests to one coordinator: one per connection, without proxies or redirects."""

import contextlib
import http.client
import queue
import socket
import sys
import threading
from collections.abc import Callable

from fewround.addresses import parse_url

CONNECT_TIMEOUT_SECONDS = 3.0
PENDING_INTERVAL_SECONDS = 1.0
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
        self, method: str, path: str, token: str, body: bytes, on_pending: Callable[[], None]
    ) -> tuple[int, bytes]:
        """Return the status code and the body of the response, or raise `OSError`.

        `on_pending` is called every `PENDING_INTERVAL_SECONDS`, and may raise to abort. The request
        runs in a thread, because `http.client` cannot resume a read after a timeout.
        """
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        headers["Content-Type"] = "application/json"
        connection = self._open_connection()
        stream = connection.sock
        outcomes: queue.SimpleQueue[tuple[int, bytes] | Exception] = queue.SimpleQueue()

        def run_request() -> None:
            with contextlib.closing(connection):
                try:
                    connection.request(method, path, body, headers)
                    outcomes.put(read_response(connection))
                except Exception as error:
                    outcomes.put(error)

        threading.Thread(target=run_request, daemon=True).start()
        try:
            while True:
                with contextlib.suppress(queue.Empty):
                    outcome = outcomes.get(timeout=PENDING_INTERVAL_SECONDS)
                    break
                on_pending()
        except BaseException:
            # This ends the thread. `SSLSocket.shutdown` would let it write without encryption.
            with contextlib.suppress(OSError):
                socket.socket.shutdown(stream, socket.SHUT_RDWR)
            raise
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    def _open_connection(self) -> http.client.HTTPConnection:
        connection = http.client.HTTPConnection(self._host, self._port, CONNECT_TIMEOUT_SECONDS)
        connection.connect()
        if self._context is not None:  # a command imports `http.client` without `HTTPSConnection`
            connection.sock = self._context.wrap_socket(connection.sock, server_hostname=self._host)
        connection.sock.settimeout(None)
        enable_keepalive(connection.sock)
        return connection


def enable_keepalive(stream: socket.socket) -> None:
    """Detect a half-open connection, which a restarted coordinator's `/readyz` does not reveal."""
    idle_option = getattr(socket, "TCP_KEEPALIVE" if sys.platform == "darwin" else "TCP_KEEPIDLE")
    stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    stream.setsockopt(socket.IPPROTO_TCP, idle_option, KEEPALIVE_INTERVAL_SECONDS)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, KEEPALIVE_PROBE_COUNT)


def read_response(connection: http.client.HTTPConnection) -> tuple[int, bytes]:
    """Return the status code and the body. A truncated response raises `ConnectionError`."""
    with contextlib.suppress(http.client.HTTPException), connection.getresponse() as response:
        if response.length is not None or response.chunked:  # otherwise its headers are truncated
            return response.status, response.read()
    raise ConnectionError("the connection closed without a complete HTTP response")
