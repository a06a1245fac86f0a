"""The latest position of the coordinator's store that this node has seen."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import structlog

from fewround.files import write_atomically
from fewround.protocol.datasets import StoreRevision

MARK_FILE_NAME = "store-mark.json"  # in a node's state directory

logger = structlog.get_logger()


class MarkFile:
    def __init__(self, path: Path) -> None:
        self.mark: StoreRevision | None = None
        try:
            if path.exists():
                self.mark = msgspec.json.decode(path.read_bytes(), type=StoreRevision)
        except (OSError, msgspec.DecodeError, UnicodeError) as error:  # like an empty disk
            logger.warning("mark_not_loaded", path=str(path), error=str(error))
        self._saved_mark = self.mark
        self._path = path
        self._executor = ThreadPoolExecutor(1)  # finishes its queue before the process exits

    def record_mark(self, mark: StoreRevision) -> bool:
        """Keep `mark` unless a later one is known. Return False if it is an earlier term's."""
        known = self.mark
        if known and mark.store_id == known.store_id and mark.revision <= known.revision:
            return mark.term_id == known.term_id
        self.mark = mark
        asyncio.get_running_loop().run_in_executor(self._executor, self._save_mark)
        return True

    def _save_mark(self) -> None:
        mark = self.mark
        try:
            if mark != self._saved_mark:
                self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
                write_atomically(self._path, msgspec.json.encode(mark))
                self._saved_mark = mark
        except OSError as error:  # the other nodes still detect an old store
            logger.warning("mark_not_saved", error=str(error))
