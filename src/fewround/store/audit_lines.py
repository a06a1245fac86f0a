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
    """Attach the line to the write in this context, which logs it even after a cancellation.

    A context that ends without a write or an error logs the line too.
    """
    token = PENDING_LINE.set({"event": event, **fields})
    try:
        yield
        log_pending_line()
    finally:
        PENDING_LINE.reset(token)


def log_pending_line() -> None:
    log_line(PENDING_LINE.get())


def log_line(line: AuditLine | None) -> None:
    if line:
        audit_logger.info(**line)
        line.clear()  # the write's task and its caller share this object
