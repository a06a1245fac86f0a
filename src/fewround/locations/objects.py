"""The types that both kinds of shared storage use."""

import errno
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from fewround.protocol.sources import FailureCause

CHUNK_BYTES = 2**20

ByteRange = tuple[int, int]  # a start and a stop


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


@dataclass(slots=True)
class Directory:
    """The entries of one directory, by name. In S3, an object and a prefix may share a name."""

    files: dict[str, ObjectInfo] = field(default_factory=dict)
    subdirectories: set[str] = field(default_factory=set)
    links: set[str] = field(default_factory=set)  # the entries that are symbolic links


ListDirectory = Callable[[str], Directory]  # by URI; one that does not exist has no entries


class Backend(Protocol):
    """`Storage` has the methods' descriptions."""

    def list_objects(self, uri: str, start_after: str) -> Iterator[ObjectInfo]:
        """It also yields the directories that exist by themselves, with a final slash."""

    def open_tree(self, uri: str) -> ListDirectory: ...

    def get_info(self, uri: str) -> ObjectInfo: ...

    def open_object(
        self, uri: str, etag: str, version_id: str, byte_range: ByteRange | None, size: int | None
    ) -> AbstractContextManager[ObjectStream]: ...


def create_missing_error(uri: str) -> StorageError:
    return StorageError(
        "missing", f"{uri} does not exist. A VACUUM or an expiry of snapshots may have deleted it."
    )


def create_loop_error(uri: str) -> StorageError:
    return StorageError("invalid", f"{uri} is a symbolic link to a directory above it.")


def create_changed_error(uri: str) -> StorageError:
    return StorageError("changed", f"{uri} was overwritten after it was listed or committed.")
