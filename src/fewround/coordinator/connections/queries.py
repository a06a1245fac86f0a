"""Requests that only read a worker's state, so that they need neither a leadership nor the core."""

import asyncio
import itertools
from collections.abc import Callable, Mapping, Sequence
from functools import partial

from msgspec import Raw

from fewround.coordinator.connections.connection import WorkerConnection
from fewround.protocol.messages import (
    Contribution,
    RowRange,
    Scan,
    ScanReply,
    Task,
    TaskFailure,
    Token,
    WorkerMessage,
)

_JOB_ID = "query"
_POLL_SECONDS = 0.25  # timeouts count polls without a reply, so a busy event loop causes none
_TIMEOUT_POLL_COUNT = 40
_STRAGGLER_POLL_COUNT = 4  # once half of the workers have answered


class WorkerQueries:
    """A worker that is absent or late is left out of the replies."""

    def __init__(self, connections: Mapping[str, WorkerConnection]) -> None:
        self.connections = connections
        self._query_ids = itertools.count(-1, -1)  # the ids of a leader's scans are not negative
        self._replies: dict[int, Callable[[str, WorkerMessage], None]] = {}  # by query id

    def handle_message(self, worker: str, message: WorkerMessage) -> bool:
        """Return whether `message` answers a query."""
        if isinstance(message, ScanReply) and message.scan_id < 0:
            query_id = message.scan_id
        elif isinstance(message, (Contribution, TaskFailure)) and message.token.job_id == _JOB_ID:
            query_id = message.token.exchange_index
        else:
            return False
        if record_reply := self._replies.get(query_id):
            record_reply(worker, message)
        return True

    async def scan_dataset(self, dataset: str, versions: Mapping[str, str]) -> dict[str, ScanReply]:
        """`versions` has the known version of each worker's inventory."""
        query_id = next(self._query_ids)
        scans = {x: Scan(query_id, dataset, versions.get(x), None) for x in self.connections}
        replies = await self._collect_replies(query_id, scans)
        return {worker: reply for worker, reply in replies.items() if isinstance(reply, ScanReply)}

    async def run_tasks(
        self, dataset: str, request: bytes, ranges: Mapping[str, Sequence[RowRange]]
    ) -> dict[str, Contribution]:
        """Send `request` for each worker's `ranges`. It must not read files."""
        query_id = next(self._query_ids)
        create_task = partial(Task, Token(0, _JOB_ID, query_id, ""), 0, (0, 0.0), dataset)
        tasks = {worker: create_task(tuple(rows), Raw(request)) for worker, rows in ranges.items()}
        replies = await self._collect_replies(query_id, tasks)
        return {worker: x for worker, x in replies.items() if isinstance(x, Contribution)}

    async def _collect_replies(
        self, query_id: int, messages: Mapping[str, Scan | Task]
    ) -> dict[str, WorkerMessage]:
        pending = {name: self.connections[name] for name in messages if name in self.connections}
        replies: dict[str, WorkerMessage] = {}
        finished: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        poll_count = 0

        def record_reply(worker: str, reply: WorkerMessage) -> None:
            nonlocal poll_count
            if pending.pop(worker, None):
                replies[worker], poll_count = reply, 0
                if not pending:
                    finished.set_result(None)

        self._replies[query_id] = record_reply
        try:
            for worker, connection in list(pending.items()):
                connection.send_message(messages[worker])
            while any(self.connections.get(name) is x for name, x in pending.items()):
                has_half = len(replies) >= len(pending)
                if poll_count >= (_STRAGGLER_POLL_COUNT if has_half else _TIMEOUT_POLL_COUNT):
                    break
                poll_count += 1
                await asyncio.wait([finished], timeout=_POLL_SECONDS)
        finally:
            del self._replies[query_id]
        return replies
