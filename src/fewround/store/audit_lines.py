"""The audit line of a write, which the write saves in the store's head.

A leader may end between the write and the line, so the next leader logs that line again.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any

import structlog

AuditLine = dict[str, Any]

audit_logger = structlog.get_logger(audit=True)
PENDING_LINE = ContextVar[AuditLine | None]("PENDING_LINE", default=None)


@contextmanager
def audit_write(event: str, **fields: object) -> Iterator[None]:
    """Attach the line to the write in this context, and log it unless that raises."""
    token = PENDING_LINE.set({"event": event, **fields})
    try:
        yield
    finally:
        PENDING_LINE.reset(token)
    audit_logger.info(event, **fields)
