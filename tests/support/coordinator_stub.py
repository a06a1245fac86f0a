"""A loopback HTTP server that stands in for a coordinator, for tests of the client."""

import json
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

NOT_LEADER = (503, {"error": {"code": "not_leader", "message": "this coordinator is a standby"}})


class StubHandler(BaseHTTPRequestHandler):
    def handle_request(self):
        stub = self.server
        content = self.rfile.read(int(self.headers["Content-Length"]))
        stub.probe_count += self.path == "/readyz"
        stub.running.wait()
        if not stub.is_leader:
            response = NOT_LEADER
        elif self.path == "/readyz":
            response = (200, {})
        else:
            stub.last_connection = self.connection
            stub.requests.append((self.command, self.path, json.loads(content or "null")))
            response = stub.respond(*stub.requests[-1])
        stub.running.wait()
        if isinstance(response, bytes):
            self.wfile.write(response)
            return
        body = json.dumps(response[1]).encode()
        self.send_response(response[0])
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_POST = do_DELETE = handle_request  # noqa: N815

    def log_message(self, *_):
        pass


class CoordinatorStub(ThreadingHTTPServer):
    """`respond(method, path, body)` returns (status code, JSON value), or raw bytes to send.

    Clearing `running` pauses the stub: it accepts connections and does not answer.
    """

    request_queue_size = 128

    def __init__(self, respond, is_leader):
        super().__init__(("127.0.0.1", 0), StubHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.respond = respond
        self.is_leader = is_leader
        self.requests = []
        self.probe_count = 0
        self.last_connection = None
        self.running = threading.Event()
        self.running.set()

    def handle_error(self, *_):
        """A client that has moved to another coordinator has closed its connection."""


@contextmanager
def run_stub(respond=lambda *_: (200, {}), is_leader=True):
    with CoordinatorStub(respond, is_leader) as stub:
        threading.Thread(target=stub.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield stub
        finally:
            stub.running.set()
            stub.shutdown()


def write_configuration(directory, *urls):
    path = directory / "cluster.json"
    path.write_text(json.dumps({"coordinators": urls, "token": "secret"}))
    return path
