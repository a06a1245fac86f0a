"""The workers that may read shared storage, and the listings that the leader asks them for."""

import asyncio
import itertools
import secrets
import time
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass

from fewround.coordinator.core.worker_registry import Liveness, WorkerRegistry
from fewround.placement.rendezvous import Candidate, Ranking
from fewround.protocol.messages import (
    MAXIMUM_RECONNECT_SECONDS,
    CoordinatorMessage,
    ListingReply,
    ListingRequest,
    Registration,
)
from fewround.protocol.shares import Failure, Listing, ListingQuery, unpack_sources
from fewround.uris import find_allowed_location

_RECONNECTION_SECONDS = 2 * MAXIMUM_RECONNECT_SECONDS  # for the workers of a new leader
_POLL_SECONDS = 0.05
_HEDGE_SECONDS = 10.0  # after which the other listers list the location too
_LISTING_TIMEOUT_SECONDS = 900.0
_MAXIMUM_LISTER_COUNT = 3
_COMMON_CAUSES = ("throttled", "invalid")  # another worker would fail too

NO_WORKER = Failure("unavailable", "No worker that may read the location is connected. Start one.")


@dataclass(frozen=True, slots=True)
class ListedFiles:
    listing: Listing
    keys: frozenset[bytes]  # the encoded sources
    retained_keys: frozenset[bytes] = frozenset()  # those in `_retained/` that a backlog needs


class ConcurrentChecks:
    """Concurrent checks of one location, which a worker would otherwise list for each in turn."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._arrival_count = 0
        self._last: tuple[int, ListedFiles | Failure] | None = None  # with the arrivals it serves

    async def get_result(
        self, list_files: Callable[[], Awaitable[ListedFiles | Failure]]
    ) -> ListedFiles | Failure:
        """Return a listing that began after this call, or a failure that ended after it."""
        self._arrival_count = arrival = self._arrival_count + 1
        async with self._lock:
            if self._last is None or self._last[0] < arrival:
                earlier_count, result = self._arrival_count, await list_files()
                is_failure = isinstance(result, Failure)
                self._last = self._arrival_count if is_failure else earlier_count, result
            return self._last[1]


class SharedWorkers:
    def __init__(
        self, registry: WorkerRegistry, send_message: Callable[[str, CoordinatorMessage], object]
    ) -> None:
        self.candidates: dict[str, Candidate] = {}  # the connected workers
        self.registry, self.send_message = registry, send_message
        self._request_ids = itertools.count(secrets.randbits(62))
        self._replies: dict[int, asyncio.Future[Listing | Failure]] = {}

    def add_worker(self, name: str, registration: Registration) -> None:
        self.candidates[name] = Candidate(
            name, registration.core_count, registration.allowed_locations, registration.zone
        )

    def list_responsive(self) -> list[Candidate]:
        """Return the workers that have an allowed location, and are not silent."""
        names = self.registry.list_workers(Liveness.READY, Liveness.LATE)
        return [worker for name in names if (worker := self.candidates[name]).allowed_locations]

    def is_awaiting_reconnection(self, members: Iterable[str]) -> bool:
        """Return whether a running member may not yet have connected to this new leader."""
        is_new = self.registry.now < _RECONNECTION_SECONDS
        return is_new and not (self.candidates and self.registry.list_known_workers() >= {*members})

    def record_listing(self, reply: ListingReply) -> None:
        if future := self._replies.pop(reply.request_id, None):
            future.set_result(reply.listing or reply.failure or NO_WORKER)

    async def list_location(
        self,
        dataset: str,
        members: Iterable[str],
        query: ListingQuery,
        known: ListedFiles | None,
        check_leadership: Callable[[], None],
    ) -> ListedFiles | Failure:
        """Ask the dataset's first worker, and further ones if it fails or does not answer."""
        asked: dict[str, tuple[int, Candidate, asyncio.Future[Listing | Failure]]] = {}
        started_at = time.monotonic()
        try:
            while time.monotonic() < started_at + _LISTING_TIMEOUT_SECONDS:
                check_leadership()
                results = [future.result() for *_, future in asked.values() if future.done()]
                if listing := next((x for x in results if isinstance(x, Listing)), None):
                    return await _unpack_listing(listing, known)
                failures = [result for result in results if isinstance(result, Failure)]
                pending = {
                    name: future
                    for name, (_, worker, future) in asked.items()
                    if not future.done() and self.candidates.get(name) is worker
                    if self.registry.get_liveness(name) not in (None, Liveness.SILENT)
                }
                is_late = time.monotonic() > started_at + _HEDGE_SECONDS
                if is_late or all(map(self.registry.is_suspect, pending)):
                    is_final = len(failures) + len(pending) >= _MAXIMUM_LISTER_COUNT or any(
                        failure.cause in _COMMON_CAUSES for failure in failures
                    )
                    if worker := None if is_final else self._select_lister(dataset, query, asked):
                        request_id = next(self._request_ids)
                        future = asyncio.get_running_loop().create_future()
                        self._replies[request_id] = pending[worker.name] = future
                        asked[worker.name] = request_id, worker, future
                        digest = known.listing.digest if known else ""
                        request = ListingRequest(request_id, dataset, query, digest)
                        self.send_message(worker.name, request)
                    elif not pending:
                        return failures[0] if failures else self._describe_absence(query, members)
                for name in pending:
                    self.registry.await_replies({name: 0.0})
                await asyncio.wait(
                    pending.values(), timeout=_POLL_SECONDS, return_when=asyncio.FIRST_COMPLETED
                )
        finally:
            for request_id, *_ in asked.values():
                self._replies.pop(request_id, None)
        message = f"The listing has timed out after {_LISTING_TIMEOUT_SECONDS:g} seconds."
        return Failure("unavailable", message)

    def _select_lister(
        self, dataset: str, query: ListingQuery, asked: Iterable[str]
    ) -> Candidate | None:
        """The first worker stays the same, since it has the table's earlier metadata."""
        workers = [
            worker
            for worker in self.list_responsive()
            if worker.name not in asked
            if query.iceberg_table or find_allowed_location(query.uri, worker.allowed_locations)
        ]
        ranked = Ranking(workers).rank_workers(dataset)
        return min(ranked, key=lambda worker: self.registry.is_suspect(worker.name), default=None)

    def _describe_absence(self, query: ListingQuery, members: Iterable[str]) -> Failure:
        """The location is forbidden only if all known workers and `members` answer."""
        responsive = self.registry.list_workers(Liveness.READY, Liveness.LATE)
        if not responsive or self.registry.list_known_workers().union(members) - {*responsive}:
            return NO_WORKER
        return Failure(
            "forbidden",
            f"{query.uri or query.iceberg_table} is outside the allowed_locations of every worker. "
            "Add it to allowed_locations in worker.toml, or pass `cluster up --allow-location`.",
        )


async def _unpack_listing(listing: Listing, known: ListedFiles | None) -> ListedFiles:
    if (content := listing.sources) is None:
        assert known
        return ListedFiles(listing, known.keys)
    return ListedFiles(listing, await asyncio.to_thread(lambda: frozenset(unpack_sources(content))))
