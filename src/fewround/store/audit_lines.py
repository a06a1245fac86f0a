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
_RECOVERABLE_EVENTS = frozenset(
    (
        "job_accepted",
        "job_deleted",
        "job_expired",
        "run_accepted",
        "result_refused",
        "result_failed",
        "store_confirmed",
        "worker_retired",
        "drain_started",
        "drain_undone",
    )
)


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


def is_decision(line: AuditLine | None) -> bool:
    """Return whether the loss of this line's write would go unnoticed.

    A lost submission, cancellation or refusal shows as an unknown or unfinished job or run, and a
    lost deletion of a job only takes space. The status shows a lost drain or retirement. These
    writes must succeed while workers are down.
    """
    if not line or line["event"] in _RECOVERABLE_EVENTS:
        return False
    return bool(line["event"] != "job_finished" or line["status"] == "complete")


def log_pending_line() -> None:
    log_line(PENDING_LINE.get())


def log_line(line: AuditLine | None) -> None:
    if line:
        audit_logger.info(**line)
        line.clear()  # the write's task and its caller share this object
