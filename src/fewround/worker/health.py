"""A worker's `/healthz` and `/readyz`, for a supervisor's probes. They need no token."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from aiohttp import web

from fewround.addresses import parse_address
from fewround.worker.session import Session, Worker

_LEADER_TIMEOUT_SECONDS = 2.0
_MESSAGES = {
    "rejected": "A coordinator rejects this worker. `fewround workers` prints the cause.",
    "not_connected": "No coordinator can be reached.",
    "no_leader": "No connected coordinator is a leader that serves requests.",
    "starting": "The worker is scanning its files, or loading its segments.",
}


class RejectedError(ConnectionError):
    """A coordinator has answered the handshake with an error."""


class Health:
    def __init__(self, worker: Worker, has_scanned: Callable[[], bool]) -> None:
        # By coordinator, the open session or the class of the last attempt's error.
        self.connections: dict[str, Session | type[Exception]] = {}
        self._worker, self._has_scanned = worker, has_scanned

    async def find_problem(self) -> str | None:
        """Return a key of `_MESSAGES`, or None if the worker is ready for the leader's tasks."""
        states = self.connections.values()
        if (session := self._worker.leader_session) and session in states:
            try:  # the socket of a paused or partitioned leader stays open until its ping expires
                await asyncio.wait_for(session.probe_leader(), _LEADER_TIMEOUT_SECONDS)
            except OSError:  # includes TimeoutError
                return "no_leader"
            is_starting = self._worker.tasks.segments.is_resuming or not self._has_scanned()
            return "starting" if is_starting else None
        if RejectedError in states:
            return "rejected"
        is_connected = any(isinstance(state, Session) for state in states)
        return "no_leader" if is_connected else "not_connected"

    @asynccontextmanager
    async def serve_requests(self, address: str | None) -> AsyncIterator[None]:
        """Listen on `address`, unless it is None."""
        application = web.Application()
        application.router.add_get("/healthz", self._check_health)
        application.router.add_get("/readyz", self._check_readiness)
        runner = web.AppRunner(application, access_log=None, auto_decompress=False)
        await runner.setup()
        try:
            if address is not None:
                await web.TCPSite(runner, *parse_address(address)).start()
            yield
        finally:
            await runner.cleanup()

    async def _check_health(self, _: web.Request) -> web.Response:
        return web.json_response({"status": "alive"})

    async def _check_readiness(self, _: web.Request) -> web.Response:
        if code := await self.find_problem():
            error = {"code": code, "message": _MESSAGES[code]}
            return web.json_response({"error": error}, status=503)
        return web.json_response({"status": "ready"})
