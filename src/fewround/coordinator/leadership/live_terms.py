"""The leaderships that this process has seen alive, which tell a failover from a cold start."""

import asyncio
from contextlib import suppress
from typing import NoReturn

from fewround.protocol.datasets import StoreRevision
from fewround.store.fenced_store import get_revision, read_head
from fewround.store.interface import Store, StoreError

_POLL_SECONDS = 0.25
# An old image of etcd has its last leader's lease, which expires in less than this many polls.
_LIVE_POLL_COUNT = 24


async def observe_terms(store: Store, live_terms: dict[str, StoreRevision]) -> NoReturn:
    """While this process is a standby, keep each live leadership's last revision, by term id."""
    first_head, poll_count = None, 0
    while True:
        with suppress(StoreError):
            head, poll_count = await read_head(store), poll_count + 1
            first_head = head if poll_count == 1 else first_head
            if head and (head != first_head or poll_count > _LIVE_POLL_COUNT):
                live_terms[head.term_id] = get_revision(head)
        await asyncio.sleep(_POLL_SECONDS)
