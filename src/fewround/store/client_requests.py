"""The client request on whose behalf a write is made, and the receipts of answered requests."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from itertools import islice

import msgspec
import xxhash

from fewround.store.audit_lines import AuditLine

RECEIPT_SECONDS = 7 * 86_400  # a client repeats a stalled request for about two hours
_EXPIRED_BATCH_SIZE = 4  # deleted with each write


@dataclass(eq=False, slots=True)
class ClientRequest:
    """One copy of a request that may write. Its effect is its first write with an audit line."""

    check_write: Callable[[AuditLine | None], None]  # raises if the request may no longer write
    receipt_id: str | None = None
    is_pending: bool = True  # its effect is not saved, and its handler has not ended


_CURRENT_REQUEST = ContextVar[ClientRequest | None]("CURRENT_REQUEST", default=None)


@contextmanager
def attribute_writes(request: ClientRequest) -> Iterator[None]:
    """Make the writes in this context those of `request`. A task that outlives it is not bound."""
    token = _CURRENT_REQUEST.set(request)
    try:
        yield
    finally:
        request.is_pending = False
        _CURRENT_REQUEST.reset(token)


def get_pending_request() -> ClientRequest | None:
    request = _CURRENT_REQUEST.get()
    return request if request and request.is_pending else None


def compute_receipt_id(*identity: str | None) -> str:
    """Return the rest of a receipt's key. `identity` has the submitter and the request id."""
    return f"{xxhash.xxh3_128_hexdigest(msgspec.json.encode(identity))}/"


def list_expired_receipts(receipts: dict[str, float]) -> list[str]:
    """Return the ids of the next few to delete. `receipts` has their times, oldest first."""
    cutoff = time.time() - RECEIPT_SECONDS
    return [key for key, at in islice(receipts.items(), _EXPIRED_BATCH_SIZE) if at < cutoff]
