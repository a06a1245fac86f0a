"""Audit lines: those of the coordinator's log that have `"audit": true`."""

import asyncio
from collections import Counter

from fewround.node import redact_tokens
from fewround.store.audit_lines import audit_logger as audit_logger

_INTERVAL_SECONDS = 60.0
_MAXIMUM_LINE_COUNT = 60  # per interval and source
_MAXIMUM_TEXT_LENGTH = 200


class RejectionLog:
    """Logs rejected requests at a bounded rate, and then the number of omitted lines.

    Each event of each submitter has its own limit, so one source cannot hide another.
    """

    def __init__(self) -> None:
        self._counts = Counter[tuple[str, str | None]]()

    def log_rejection(self, event: str, submitter: str | None, **fields: str | None) -> None:
        if not self._counts:
            asyncio.get_running_loop().call_later(_INTERVAL_SECONDS, self.end_interval)
        self._counts[event, submitter] += 1
        if self._counts[event, submitter] <= _MAXIMUM_LINE_COUNT:
            texts = {
                key: text and redact_tokens(text)[:_MAXIMUM_TEXT_LENGTH]
                for key, text in fields.items()
            }
            audit_logger.warning(event, submitter=submitter, **texts)

    def end_interval(self) -> None:
        for (event, submitter), count in self._counts.items():
            if (line_count := count - _MAXIMUM_LINE_COUNT) > 0:
                audit_logger.warning(
                    "lines_omitted", submitter=submitter, omitted_event=event, line_count=line_count
                )
        self._counts.clear()
