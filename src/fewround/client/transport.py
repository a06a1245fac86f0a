"""Sends requests to the leader, through restarts, pauses and changes of leader."""

import json
import os
import socket
import time
from collections.abc import Callable, Sequence

from fewround.client.endpoint import STALL_TIMEOUT_SECONDS, Endpoint, StalledConnectionError
from fewround.client.errors import ClientError
from fewround.client.validation import reword_validation_error

PROBE_INTERVAL_SECONDS = 0.25
SEARCH_SECONDS, MAXIMUM_SEARCH_SECONDS = 2.0, 16.0
RETRY_SECONDS = 0.1
MAXIMUM_BACKOFF_SECONDS = 2.0
BACKOFF_SHARE = 0.1  # of the time already waited, which bounds the delay that a backoff adds
NOTICE_SECONDS = 1.0
MAXIMUM_STALL_COUNT = 8  # each doubles the timeout, since the request may only be slow
# Unless a coordinator has answered before, the cluster is more likely stopped than restarting.
FIRST_CONTACT_TIMEOUT_SECONDS = 10.0
# Only a leader sends these. It may serve the request, and otherwise states the reason.
UNREADY_LEADER_CODES = ("store_behind", "starting")


class Outage:
    """The period since the leader last showed that it was serving a request."""

    def __init__(self) -> None:
        self.stall_count = 0  # of the request, so `reset` keeps it
        self.reset()

    def reset(self) -> None:
        self.started_at = time.monotonic()
        self.is_reported = False


def compute_backoff(started_at: float, minimum_seconds: float) -> float:
    """Return the seconds until the next attempt of a wait that began at `started_at`."""
    seconds = BACKOFF_SHARE * (time.monotonic() - started_at)
    return min(max(seconds, minimum_seconds), MAXIMUM_BACKOFF_SECONDS)


class Transport:
    """Repeats a request until a leader answers it. All copies of a write have one request id."""

    def __init__(
        self,
        endpoints: Sequence[Endpoint],
        token: str,
        timeout: float,
        on_notice: Callable[[str], None],
        reload_token: Callable[[], str | None] = lambda: None,
    ) -> None:
        self._reload_token = reload_token
        self._endpoints = endpoints
        self._token = token
        self._timeout = timeout
        self._on_notice = on_notice
        self._leader = endpoints[0] if len(endpoints) == 1 else None
        self._has_contact = False
        self._problems = {endpoint.url: "no response" for endpoint in endpoints}

    def send_request(self, method: str, path: str, body: bytes = b"") -> tuple[int, bytes]:
        """Return the status code and the body of a successful response, or raise `ClientError`."""
        outage, request_id = Outage(), "" if method == "GET" else os.urandom(16).hex()
        while True:
            leader = self._leader or self._find_leader(outage)
            if leader is not None:
                response = self._attempt_request(leader, method, path, body, request_id, outage)
                if response is not None:
                    return response
            self._check_outage(outage)
            time.sleep(compute_backoff(outage.started_at, RETRY_SECONDS))

    def _attempt_request(
        self, leader: Endpoint, method: str, path: str, body: bytes, request_id: str, outage: Outage
    ) -> tuple[int, bytes] | None:
        """Return None if the request must be repeated."""
        sent_at = next_probe_at = time.monotonic()

        def check_leader() -> None:
            # A slow request and a paused coordinator differ in the response to a probe.
            nonlocal next_probe_at
            if time.monotonic() < next_probe_at:
                return
            current = self._find_leader(outage)
            if current is leader:
                outage.reset()
                next_probe_at = time.monotonic() + compute_backoff(sent_at, 0)
            elif current is None:
                self._check_outage(outage)
            else:
                raise ConnectionError("no longer the leader")

        self._leader, sent_token = leader, self._token
        stall_timeout = STALL_TIMEOUT_SECONDS * 2**outage.stall_count
        try:
            status_code, content = leader.send_request(
                method, path, sent_token, body, check_leader, stall_timeout, request_id=request_id
            )
        except StalledConnectionError as error:
            outage.stall_count += 1
            if outage.stall_count == MAXIMUM_STALL_COUNT:
                raise ClientError("unreachable", f"{leader.url} sent {error}.") from None
            self._on_notice(f"Repeating the request, because {leader.url} sent {error}")
            outage.reset()
        except OSError as error:
            self._problems[leader.url] = describe_connection_error(error)
        else:
            self._has_contact = True
            if status_code < 300:
                return status_code, content
            failure = parse_error(status_code, content)
            if status_code == 401 and (token := self._reload_token()) and token != sent_token:
                self._token = token
                return None
            if status_code != 503 or failure.code == "store_behind":
                raise failure
            self._problems[leader.url] = failure.message
        if len(self._endpoints) > 1:
            self._leader = None
        return None

    def _find_leader(self, outage: Outage) -> Endpoint | None:
        """Probe all coordinators at once, so that a dead or paused one costs no time.

        A probe is repeated, since a standby may become the leader, but only after its response.
        Otherwise the probes of many clients would keep a slow leader overloaded. The end of a
        search cancels its probes, so each search of an outage is longer than the previous one.
        """
        import threading  # a command with one responsive coordinator never searches
        from queue import Empty, SimpleQueue

        from fewround.client.probe_streams import track_probe_stream

        leaders: SimpleQueue[Endpoint] = SimpleQueue()
        has_ended = threading.Event()

        def check_search() -> None:
            if has_ended.is_set():
                raise TimeoutError  # this closes the connection, which cancels the probe

        def send_probe(endpoint: Endpoint) -> bool:
            with track_probe_stream(check_search) as register_stream:
                return self._probe_endpoint(endpoint, check_search, register_stream)

        def repeat_probe(endpoint: Endpoint) -> None:
            while not send_probe(endpoint):
                if has_ended.wait(compute_backoff(outage.started_at, PROBE_INTERVAL_SECONDS)):
                    return
            leaders.put(endpoint)

        for endpoint in self._endpoints:
            threading.Thread(target=repeat_probe, args=(endpoint,), daemon=True).start()
        elapsed = time.monotonic() - outage.started_at
        seconds = min(2 * elapsed, MAXIMUM_SEARCH_SECONDS, self._timeout - elapsed)
        try:
            return leaders.get(timeout=max(seconds, SEARCH_SECONDS))
        except Empty:
            return None
        finally:
            has_ended.set()

    def _probe_endpoint(
        self,
        endpoint: Endpoint,
        on_pending: Callable[[], None],
        on_connected: Callable[[socket.socket], None],
    ) -> bool:
        """Return whether `endpoint` is the leader."""
        try:
            status_code, content = endpoint.send_request(
                "GET", "/readyz", "", b"", on_pending, on_connected=on_connected
            )
        except OSError as error:
            self._problems[endpoint.url] = describe_connection_error(error)
            return False
        self._has_contact = True
        failure = parse_error(status_code, content)
        if status_code == 200 or failure.code in UNREADY_LEADER_CODES:
            return True
        self._problems[endpoint.url] = failure.message
        return False

    def _check_outage(self, outage: Outage) -> None:
        """State the reason of a long wait once, and raise `ClientError` after the timeout."""
        seconds = time.monotonic() - outage.started_at
        problems = "; ".join(f"{url}: {problem}" for url, problem in self._problems.items())
        if seconds > self._timeout or (
            seconds > FIRST_CONTACT_TIMEOUT_SECONDS and not self._has_contact
        ):
            raise ClientError(
                "unreachable",
                f"no coordinator served the request within {seconds:.0f} s ({problems}). "
                "Check that the cluster is running; `fewround cluster up` starts a local one.",
            )
        if seconds > NOTICE_SECONDS and not outage.is_reported:
            outage.is_reported = True
            self._on_notice(f"Waiting for a coordinator ({problems})")


def describe_connection_error(error: OSError) -> str:
    return "no response" if isinstance(error, TimeoutError) else error.strerror or str(error)


def parse_error(status_code: int, content: bytes) -> ClientError:
    try:
        error = json.loads(content)["error"]
        if error["code"] == "invalid_request":
            return ClientError(error["code"], reword_validation_error(error["message"]))
        return ClientError(error["code"], error["message"])
    except (ValueError, KeyError, TypeError):
        return ClientError("http_error", f"HTTP status {status_code}")
