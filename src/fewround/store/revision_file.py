"""The latest revision of the coordinator's store that this node has seen."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import structlog

from fewround.files import write_atomically
from fewround.protocol.datasets import StoreRevision

REVISION_FILE_NAME = "store-mark.json"  # in a node's state directory

logger = structlog.get_logger()


class RevisionFile:
    def __init__(self, path: Path) -> None:
        self.latest: StoreRevision | None = None
        try:
            if path.exists():
                self.latest = msgspec.json.decode(path.read_bytes(), type=StoreRevision)
        except (OSError, msgspec.DecodeError, UnicodeError) as error:  # like an empty disk
            logger.warning("revision_not_loaded", path=str(path), error=str(error))
        self._saved_revision = self.latest
        self._path = path
        self._executor = ThreadPoolExecutor(1)  # finishes its queue before the process exits

    def record_revision(self, store_revision: StoreRevision) -> bool:
        """Keep the latest revision. Return False if `store_revision` is an earlier term's."""
        known = self.latest
        if (
            known
            and store_revision.store_id == known.store_id
            and store_revision.revision <= known.revision
        ):
            return store_revision.term_id == known.term_id
        self.latest = store_revision
        asyncio.get_running_loop().run_in_executor(self._executor, self._save_revision)
        return True

    def _save_revision(self) -> None:
        store_revision = self.latest
        try:
            if store_revision != self._saved_revision:
                self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
                write_atomically(self._path, msgspec.json.encode(store_revision))
                self._saved_revision = store_revision
        except OSError as error:  # the other nodes still detect an old store
            logger.warning("revision_not_saved", error=str(error))
