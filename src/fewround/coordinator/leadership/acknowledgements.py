"""The workers' acknowledgements of the store's revisions, and the changes of their quorum."""

import asyncio
import math
import time
from collections.abc import Callable, Collection, Set
from contextlib import nullcontext, suppress
from typing import NoReturn

from fewround.coordinator.connections.worker_settings import WorkerSettings
from fewround.coordinator.errors import ApiError
from fewround.coordinator.leadership.quorums import (
    Holders,
    can_confirm_store,
    can_confirm_write,
    create_quorum,
    find_holders,
    is_blocked_by_retired_workers,
    plan_quorum,
    plan_shutdown,
    update_shared_holders,
)
from fewround.errors import abbreviate_names
from fewround.protocol.messages import CoordinatorMessage, RevisionRequest
from fewround.store.interface import StoreFullError
from fewround.store.record_repository import serialize_write
from fewround.store.records import QUORUM_PREFIX, Quorum
from fewround.store.repository import Repository

_RECORD_NAME = "all/"
_CHECK_SECONDS = 0.1
_RETRANSMISSION_SECONDS = 1.0
_UNAWAITED_REQUESTS_PER_SECOND = 250  # a run's jobs make decisions all the time
_CHANGE_TIMEOUT_SECONDS = 2.0
_LISTING_TIMEOUT_SECONDS = 0.5
_RESPONSE_TIMEOUT_SECONDS = 20.0  # below the time after which a client repeats a stalled request


class Acknowledgements:
    """`list_followers` returns the admitted workers that are not silent."""

    def __init__(
        self,
        repository: Repository,
        settings: WorkerSettings,
        list_followers: Callable[[], Set[str]],
        send_message: Callable[[str, CoordinatorMessage], int],
    ) -> None:
        self._repository = repository
        self._settings = settings
        self._list_followers = list_followers
        self._send_message = send_message
        self._saved_revisions: dict[str, int] = {}  # by worker
        self._request_times: dict[str, float] = {}  # of each unanswered `RevisionRequest`
        self._request = RevisionRequest(repository.store_revision)
        self._confirmed_revision = 0
        self._inherited_revision = repository.decision_revision  # the earlier leaders' last
        self._awaited_revision = 0  # the highest that `_poll_revision` has requested
        self._missing_count = 0  # of replies; with fewer, no awaited revision is confirmed
        self._spreading_time = 0.0  # until then, only a waiting caller sends requests
        self._has_replies = asyncio.Event()
        self._has_disconnection = asyncio.Event()
        self._change_lock = asyncio.Lock()
        self._change_revision = repository.store_revision.revision  # it has the saved quorums

    @property
    def quorums(self) -> tuple[Quorum, ...]:
        """The quorum of a write. During a change, the earlier one precedes it, and counts too."""
        if (saved := self._get_saved_quorums()) and any(quorum.workers for quorum in saved):
            return saved
        holders = self._find_holders()
        return (create_quorum(holders.workers, holders),)

    def can_confirm_store(self, workers: Set[str]) -> bool:
        return can_confirm_store(self.quorums, workers)

    def record_connection(self, worker: str) -> None:
        self._request_times.pop(worker, None)

    def record_disconnection(self) -> None:
        self._has_disconnection.set()

    def record_reply(self, worker: str, revision: int) -> None:
        """It takes constant time, and wakes the waiting requests only if one may be confirmed."""
        self._request_times.pop(worker, None)
        self._saved_revisions[worker] = revision
        if self._awaited_revision > max(revision, self._confirmed_revision):
            self._request_revision([worker])
        if revision > self._confirmed_revision:
            self._missing_count -= 1
            if self._missing_count <= 0:
                self._has_replies.set()

    def check_followers(self) -> None:
        """Raise `ApiError` if too few workers follow to acknowledge a write."""
        followers = self._list_followers()
        for quorum in self.quorums:
            if not can_confirm_write([quorum], followers):
                raise _create_error(quorum, followers)

    async def wait_for_decisions(self, is_required: bool) -> None:
        """Return once a quorum has saved the revision of the last decision.

        If it does not, raise `ApiError` if that `is_required`, and else return after a short wait.
        """
        await self._wait_for_revision(self._repository.decision_revision, is_required)

    async def wait_for_result(self, job_id: str) -> None:
        """If the job is complete, raise `ApiError` unless a quorum saves that decision."""
        if (job := self._repository.jobs.get(job_id)) and job.status == "complete":
            revision = self._repository.get_job_revision(job_id) or self._inherited_revision
            await self._wait_for_revision(revision, is_required=True)

    async def _wait_for_revision(self, revision: int, is_required: bool) -> None:
        timeout = _RESPONSE_TIMEOUT_SECONDS if is_required else _LISTING_TIMEOUT_SECONDS
        deadline = time.monotonic() + timeout
        with nullcontext() if is_required else suppress(ApiError):
            while not self._poll_revision(revision):
                self.check_followers()
                if time.monotonic() > deadline:
                    raise _create_error(self.quorums[0], self._list_savers(revision))
                await _wait_for_event(self._has_replies)

    async def maintain_quorum(self, is_serving: Callable[[], bool]) -> NoReturn:
        """Follow the holders and their connections, and spread decisions that nobody awaits."""
        while True:
            await _wait_for_event(self._has_disconnection)
            if is_serving():
                self._spread_decisions()
                await self._advance_change()

    async def update_quorum(self) -> None:
        """Finish any change that is due, so that a worker can stop after a drain or a commit."""
        deadline = time.monotonic() + _CHANGE_TIMEOUT_SECONDS
        while await self._advance_change() and time.monotonic() < deadline:
            if not self._poll_revision(self._change_revision):
                await _wait_for_event(self._has_replies)

    async def reset_quorum(self) -> None:
        """Let the followers replace a quorum that an operator has declared to be gone.

        Without any follower, that statement alone confirms the earlier leaders' decisions.
        """
        async with self._change_lock:
            followers, holders = self._list_followers(), self._find_holders()
            if not followers:
                self._confirmed_revision = max(self._confirmed_revision, self._inherited_revision)
            elif not can_confirm_write(self.quorums, followers):
                quorum = create_quorum(holders.workers & followers or followers, holders)
                await _save_quorums(self._repository, (quorum,))

    async def save_shutdown_quorum(self) -> None:
        """If all workers have stopped first, let the cold start do without the last of them."""
        async with self._change_lock:
            planned = plan_shutdown(self.quorums, self._find_holders())
            if planned != self.quorums and not self._list_followers():
                await _save_quorums(self._repository, planned)

    async def _advance_change(self) -> bool:
        """Make the next write of a change, if one is due. Return whether another can follow."""
        async with self._change_lock:
            present, *successors = planned = self.quorums
            followers = self._list_followers()
            holders = update_shared_holders(self._find_holders(), planned, followers)
            if is_blocked_by_retired_workers(planned, holders, followers):
                planned = (create_quorum(holders.workers & followers or holders.workers, holders),)
            elif not successors:
                successor = plan_quorum(present, holders, followers)
                planned = planned if successor == present else (present, successor)
            elif self._poll_revision(self._change_revision):
                planned = tuple(successors)
            saved = self._get_saved_quorums()
            if planned == saved or not (saved or present.workers):
                return bool(successors) and can_confirm_write(planned, followers)
            with suppress(StoreFullError):  # the next call tries again
                await _save_quorums(self._repository, planned)
                self._change_revision = self._repository.store_revision.revision
                return True
            return False

    def _spread_decisions(self) -> None:
        """A large cluster defers it, since the requests of a waiting caller cover earlier ones."""
        if (revision := self._repository.decision_revision) <= self._confirmed_revision:
            self._defer_spreading(len(self._saved_revisions))
        elif time.monotonic() >= self._spreading_time:
            self._poll_revision(revision)

    def _defer_spreading(self, request_count: int) -> None:
        delay = request_count / _UNAWAITED_REQUESTS_PER_SECOND
        self._spreading_time = max(self._spreading_time, time.monotonic() + delay)

    def _get_saved_quorums(self) -> tuple[Quorum, ...] | None:
        return self._repository.get_records(QUORUM_PREFIX).get(_RECORD_NAME)

    def _find_holders(self) -> Holders:
        datasets, settings = self._repository.datasets.values(), self._settings
        return find_holders(datasets, settings.zones, settings.draining_workers)

    def _poll_revision(self, revision: int) -> bool:
        """Return whether a quorum has saved `revision`. If not, ask the workers that lack it."""
        if revision <= self._confirmed_revision:
            return True
        quorums, savers = self.quorums, self._list_savers(revision)
        if can_confirm_write(quorums, savers):
            self._confirmed_revision = revision
            self._repository.discard_job_revisions(revision)
            return True
        missing_count = max(x.write_count - len(x.workers & savers) for x in quorums)
        if self._missing_count <= 0 or missing_count < self._missing_count:
            self._missing_count = missing_count
        self._awaited_revision = max(self._awaited_revision, revision)
        members = frozenset().union(*(quorum.workers for quorum in quorums))
        deadline, times = time.monotonic() - _RETRANSMISSION_SECONDS, self._request_times
        if due := {x for x in members - savers if times.get(x, -math.inf) < deadline}:
            self._request_revision(due & self._list_followers())
        return False

    def _request_revision(self, workers: Collection[str]) -> None:
        """Relays get one record for consecutive sends of one object, so `_request` is reused."""
        store_revision, now = self._repository.store_revision, time.monotonic()
        if self._request.store_revision != store_revision:
            self._request = RevisionRequest(store_revision)
        self._defer_spreading(len(workers))
        for worker in workers:
            self._request_times[worker] = now
            self._send_message(worker, self._request)

    def _list_savers(self, revision: int) -> set[str]:
        return {worker for worker, saved in self._saved_revisions.items() if saved >= revision}


async def _wait_for_event(event: asyncio.Event) -> None:
    event.clear()
    with suppress(TimeoutError):
        async with asyncio.timeout(_CHECK_SECONDS):
            await event.wait()


def _create_error(quorum: Quorum, present: Set[str]) -> ApiError:
    absent = abbreviate_names(sorted(quorum.workers - present))
    return ApiError(
        "too_few_workers",
        f"a write is confirmed once {quorum.write_count} of {len(quorum.workers)} workers have "
        f"recorded it, and these do not answer: {absent}. If they are gone for good, run "
        "`fewround store confirm` while another worker is connected",
    )


@serialize_write
async def _save_quorums(repository: Repository, quorums: tuple[Quorum, ...]) -> None:
    await repository.write_records({QUORUM_PREFIX + _RECORD_NAME: quorums}, use_reserve=True)
