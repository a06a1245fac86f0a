"""The latest revision of the coordinator's store that this node has seen."""

import asyncio
import os
from contextlib import suppress
from pathlib import Path

import msgspec
import structlog
import xxhash

from fewround.file_writers import create_file_writer
from fewround.files import sync_directory, write_atomically
from fewround.protocol.datasets import StoreRevision

REVISION_FILE_NAME = "store-mark.json"  # in a node's state directory

logger = structlog.get_logger()


def _compute_checksum(store_revision: StoreRevision) -> str:
    fields = msgspec.structs.asdict(store_revision)
    if not store_revision.written_at:  # as in the files of releases before 0.5.0
        del fields["written_at"]
    return xxhash.xxh3_64_hexdigest(msgspec.json.encode(fields))


def _encode_revision(store_revision: StoreRevision) -> bytes:
    fields = msgspec.structs.asdict(store_revision)
    return msgspec.json.encode(fields | {"checksum": _compute_checksum(store_revision)})


def _decode_revision(content: bytes) -> StoreRevision:
    """Verify the checksum: a corrupt `revision` could make a current store appear outdated."""
    store_revision = msgspec.json.decode(content, type=StoreRevision)
    expected = _compute_checksum(store_revision)
    if msgspec.json.decode(content).get("checksum", expected) != expected:  # 0.2.0 wrote none
        raise msgspec.ValidationError("The checksum does not match the revision")
    return store_revision


class RevisionFile:
    def __init__(self, path: Path) -> None:
        self.latest: StoreRevision | None = None
        try:
            if path.exists():
                self.latest = _decode_revision(path.read_bytes())
        # `latest` stays unset, as without the file.
        except (OSError, msgspec.DecodeError, UnicodeError) as error:
            logger.warning("revision_not_loaded", path=str(path), error=str(error))
        self._saved_revision = self.latest
        self._path = path
        self._executor = create_file_writer()

    def record_revision(self, store_revision: StoreRevision) -> bool:
        """Keep the latest revision. Return False if `store_revision` is an earlier leadership's."""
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

    async def wait_for_save(self) -> bool:
        """Return whether a restart can no longer report a revision before `latest`."""
        return await asyncio.get_running_loop().run_in_executor(self._executor, self._replace_file)

    def _replace_file(self) -> bool:
        """A full disk loses the earlier revision too, so that this node confirms no store."""
        if self._save_revision():
            return True
        with suppress(OSError):
            self._path.unlink()
            sync_directory(self._path.parent)
        return not os.path.isfile(self._path)  # noqa: PTH113 (`Path.is_file` can raise)

    def _save_revision(self) -> bool:
        store_revision = self.latest
        try:
            if store_revision and store_revision != self._saved_revision:
                self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
                write_atomically(self._path, _encode_revision(store_revision))
                self._saved_revision = store_revision
        except OSError as error:  # the other nodes still detect an old store
            logger.warning("revision_not_saved", error=str(error))
            return False
        return True
