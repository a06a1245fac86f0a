"""The leaderships that this process has seen alive, which tell a failover from a cold start."""

import asyncio
import time
from contextlib import suppress
from typing import NoReturn

from fewround.protocol.datasets import StoreRevision
from fewround.store.fenced_store import get_revision, read_head
from fewround.store.interface import Store, StoreError

_POLL_SECONDS = 0.25
# An old image of etcd has its last leader's lease, which expires in less than this many polls
# without an election.
_LIVE_POLL_COUNT = 24
_MAXIMUM_GAP_SECONDS = 15.0  # an election in etcd takes far less


async def observe_terms(store: Store, live_terms: dict[str, StoreRevision]) -> NoReturn:
    """While this process is a standby, keep each live leadership's last revision, by term id.

    After a gap in its reads it forgets them, because the store may have been replaced meanwhile.
    """
    highest_revision, poll_count, election_count, read_at = 0, 0, 0, time.monotonic()
    while True:
        head = None
        with suppress(StoreError):
            head = await read_head(store)
        if time.monotonic() - read_at > _MAXIMUM_GAP_SECONDS:
            live_terms.clear()
            highest_revision, poll_count = 0, 0
        if head:
            poll_count = poll_count + 1 if store.election_count == election_count else 1
            election_count, read_at = store.election_count, time.monotonic()
            has_advanced = 0 < highest_revision < head.revision
            highest_revision = max(highest_revision, head.revision)
            known = live_terms.get(head.term_id)
            is_live = head.revision == highest_revision and (  # an old image is lower
                has_advanced or poll_count > _LIVE_POLL_COUNT
            )
            if is_live and (not known or known.revision < head.revision):
                live_terms[head.term_id] = get_revision(head)
        await asyncio.sleep(_POLL_SECONDS)
