"""The types that both kinds of shared storage use."""

import errno
from collections.abc import Iterator
from contextlib import AbstractContextManager
from typing import NamedTuple, Protocol

from fewround.protocol.sources import FailureCause

CHUNK_BYTES = 2**20


class StorageError(OSError):
    """A failed access. `message` is complete, and has no credential and no text of a server."""

    def __init__(self, cause: FailureCause, message: str) -> None:
        super().__init__(errno.EIO, message)
        self.cause: FailureCause = cause
        self.message = message

    def __str__(self) -> str:
        return self.message


class ObjectInfo(NamedTuple):
    uri: str
    size: int  # of the whole object
    etag: str
    version_id: str = ""


class ObjectStream(NamedTuple):
    info: ObjectInfo
    chunks: Iterator[bytes]  # of one version of the object; otherwise it raises `StorageError`


class Backend(Protocol):
    """`Storage` has the methods' descriptions."""

    def list_objects(self, uri: str, start_after: str) -> Iterator[ObjectInfo]: ...

    def get_info(self, uri: str) -> ObjectInfo: ...

    def open_object(
        self, uri: str, etag: str, version_id: str, byte_range: tuple[int, int] | None
    ) -> AbstractContextManager[ObjectStream]: ...


def create_missing_error(uri: str) -> StorageError:
    return StorageError(
        "missing", f"{uri} does not exist. A VACUUM or an expiry of snapshots may have deleted it."
    )


def create_changed_error(uri: str) -> StorageError:
    return StorageError("changed", f"{uri} was overwritten after it was listed or committed.")
