"""Limits the bytes of the large replies that one process receives at once."""

import asyncio
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import lru_cache

_BUDGET_BYTES = 2**24  # reading more at once delays the replies to probes, which causes hedges
_MINIMUM_UPLOAD_COUNT = 3  # whatever their size, so that one slow link does not hold up the others
# An upload that advances by less in one interval no longer counts: its worker is paused or cut off.
_STALL_BYTES, _STALL_SECONDS = 2**16, 0.5


@dataclass(eq=False, slots=True)
class Upload:
    byte_count: int
    send_grant: Callable[[], None]
    received_bytes: int = 0  # since the last check
    is_complete: bool = False  # it has arrived, and waits for the coordinator
    is_finished: bool = False


class UploadBudget:
    """Grants uploads in the order of their requests."""

    def __init__(self) -> None:
        self._waiting: deque[Upload] = deque()
        self._granted: dict[Upload, asyncio.TimerHandle] = {}
        self._granted_bytes = 0

    def add_upload(self, upload: Upload) -> None:
        self._waiting.append(upload)
        self._grant_uploads()

    def finish_upload(self, upload: Upload) -> None:
        upload.is_finished = True
        if timer := self._granted.pop(upload, None):
            timer.cancel()
            self._granted_bytes -= upload.byte_count
        self._grant_uploads()

    def _grant_uploads(self) -> None:
        while self._waiting:
            upload = self._waiting[0]
            is_full = self._granted_bytes + upload.byte_count > _BUDGET_BYTES
            if is_full and len(self._granted) >= _MINIMUM_UPLOAD_COUNT and not upload.is_finished:
                return
            if not self._waiting.popleft().is_finished:
                self._granted_bytes += upload.byte_count
                self._schedule_check(upload)
                upload.send_grant()

    def _schedule_check(self, upload: Upload) -> None:
        upload.received_bytes, loop = 0, asyncio.get_running_loop()
        # The second timer fires after the loop has read its sockets, also if it was stalled itself.
        self._granted[upload] = loop.call_later(
            _STALL_SECONDS, loop.call_later, 0.001, self._check_progress, upload
        )

    def _check_progress(self, upload: Upload) -> None:
        if upload.is_finished:
            return
        if upload.is_complete or upload.received_bytes >= _STALL_BYTES:
            self._schedule_check(upload)
        else:
            self.finish_upload(upload)


@lru_cache(maxsize=1)
def get_upload_budget(_: asyncio.AbstractEventLoop) -> UploadBudget:
    return UploadBudget()
