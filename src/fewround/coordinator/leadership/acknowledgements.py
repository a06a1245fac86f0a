"""The workers' acknowledgements of the store's revisions, and the changes of their quorum."""

import asyncio
import math
import time
from collections.abc import Callable, Set
from contextlib import suppress
from typing import NoReturn

from fewround.coordinator.errors import ApiError
from fewround.coordinator.leadership.quorums import (
    can_confirm_store,
    can_confirm_write,
    create_quorum,
    find_holders,
    plan_quorum,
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
_RESPONSE_TIMEOUT_SECONDS = 20.0  # below the time after which a client repeats a stalled request


class Acknowledgements:
    """`list_followers` returns the admitted workers that are not silent."""

    def __init__(
        self,
        repository: Repository,
        list_followers: Callable[[], Set[str]],
        send_message: Callable[[str, CoordinatorMessage], int],
    ) -> None:
        self._repository = repository
        self._list_followers = list_followers
        self._send_message = send_message
        self._saved_revisions: dict[str, int] = {}  # by worker
        self._request_times: dict[str, float] = {}  # of each unanswered `RevisionRequest`
        self._confirmed_revision = 0
        self._has_reply = asyncio.Event()

    @property
    def quorums(self) -> tuple[Quorum, ...]:
        """The quorum of a write. During a change, the earlier one precedes it, and counts too."""
        saved: tuple[Quorum, ...] | None
        saved = self._repository.get_records(QUORUM_PREFIX).get(_RECORD_NAME)
        return saved or (create_quorum(*find_holders(self._repository.datasets.values())),)

    def can_confirm_store(self, workers: Set[str]) -> bool:
        return can_confirm_store(self.quorums, workers)

    def record_connection(self, worker: str) -> None:
        self._request_times.pop(worker, None)

    def record_reply(self, worker: str, revision: int) -> None:
        self._request_times.pop(worker, None)
        self._saved_revisions[worker] = revision
        self._has_reply.set()

    def check_followers(self) -> None:
        """Raise `ApiError` if too few workers follow to acknowledge a write."""
        followers = self._list_followers()
        for quorum in self.quorums:
            if not can_confirm_write([quorum], followers):
                raise _create_error(quorum, followers)

    async def wait_for_decisions(self) -> None:
        """Return once a quorum has saved the revision of the last decision, or raise `ApiError`."""
        revision = self._repository.decision_revision
        deadline = time.monotonic() + _RESPONSE_TIMEOUT_SECONDS
        while not self._poll_revision(revision):
            self.check_followers()
            if time.monotonic() > deadline:
                raise _create_error(self.quorums[0], self._list_savers(revision))
            await self._wait_for_reply()

    async def maintain_quorum(self, is_serving: Callable[[], bool]) -> NoReturn:
        """Follow the holders and their connections, and spread decisions that nobody awaits."""
        change_revision = self._repository.store_revision.revision
        while True:
            await asyncio.sleep(_CHECK_SECONDS)
            if not is_serving():
                continue
            self._poll_revision(self._repository.decision_revision)
            saved = self._repository.get_records(QUORUM_PREFIX).get(_RECORD_NAME)
            present, *successors = planned = self.quorums
            if not successors:
                holders = find_holders(self._repository.datasets.values())
                successor = plan_quorum(present, holders, self._list_followers())
                planned = planned if successor == present else (present, successor)
            elif self._poll_revision(change_revision):
                planned = tuple(successors)
            if planned != saved and (saved or present.workers):
                with suppress(StoreFullError):  # the next iteration tries again
                    await _save_quorums(self._repository, planned, saved)
                    change_revision = self._repository.store_revision.revision

    async def reset_quorum(self) -> None:
        """Let the followers replace a quorum that an operator has declared to be gone."""
        followers = self._list_followers()
        if followers and not can_confirm_write(self.quorums, followers):
            holders = find_holders(self._repository.datasets.values())
            quorum = create_quorum(holders.workers & followers or followers, holders.replica_count)
            await _save_quorums(self._repository, (quorum,))

    def _poll_revision(self, revision: int) -> bool:
        """Return whether a quorum has saved `revision`. If not, ask the workers that lack it."""
        if revision <= self._confirmed_revision:
            return True
        quorums, savers = self.quorums, self._list_savers(revision)
        if can_confirm_write(quorums, savers):
            self._confirmed_revision = revision
            return True
        members = frozenset().union(*(quorum.workers for quorum in quorums))
        request, now = RevisionRequest(self._repository.store_revision), time.monotonic()
        followers = self._list_followers()
        for worker in members - savers:
            is_due = self._request_times.get(worker, -math.inf) < now - _RETRANSMISSION_SECONDS
            if is_due and worker in followers:
                self._request_times[worker] = now
                self._send_message(worker, request)
        return False

    def _list_savers(self, revision: int) -> set[str]:
        return {worker for worker, saved in self._saved_revisions.items() if saved >= revision}

    async def _wait_for_reply(self) -> None:
        self._has_reply.clear()
        with suppress(TimeoutError):
            async with asyncio.timeout(_CHECK_SECONDS):
                await self._has_reply.wait()


def _create_error(quorum: Quorum, present: Set[str]) -> ApiError:
    absent = abbreviate_names(sorted(quorum.workers - present))
    return ApiError(
        "too_few_workers",
        f"a write is confirmed once {quorum.write_count} of {len(quorum.workers)} workers have "
        f"recorded it, and these do not answer: {absent}. If they are gone for good, run "
        "`fewround store confirm` while another worker is connected",
    )


@serialize_write
async def _save_quorums(
    repository: Repository, quorums: tuple[Quorum, ...], *expected: tuple[Quorum, ...] | None
) -> None:
    """Write nothing if `expected` is given, and is no longer the saved record."""
    if expected in ((), (repository.get_records(QUORUM_PREFIX).get(_RECORD_NAME),)):
        await repository.write_records({QUORUM_PREFIX + _RECORD_NAME: quorums}, use_reserve=True)
