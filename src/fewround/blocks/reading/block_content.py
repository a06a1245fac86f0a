"""The bytes of a block's file: in the data directory, in a worker's copy, or in shared storage."""

import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from fewround.blocks.checksums import (
    FileChangedError,
    VerifiedFile,
    get_signature,
    open_regular_file,
)
from fewround.blocks.path_encoding import encode_path
from fewround.blocks.records import BlockFile, RemoteObject
from fewround.locations.objects import StorageError
from fewround.locations.storage import Storage


def get_local_path(data_directory: Path, dataset: str, file: BlockFile) -> str:
    """Return the path of the file, or of the copy of a remote one, which need not exist."""
    if file.remote:
        return file.remote.copy_path
    return f"{data_directory}/{dataset}/{encode_path(file.path)}"  # a Path would be slow


def check_unchanged(data_directory: Path, dataset: str, file: BlockFile) -> None:
    """Raise `FileChangedError` or `OSError`. A remote object is pinned, so it never changes."""
    if not file.remote:
        status = os.stat(get_local_path(data_directory, dataset, file))  # noqa: PTH116
        if get_signature(status) != file.signature:
            raise FileChangedError


@contextmanager
def open_content(data_directory: Path, dataset: str, file: BlockFile) -> Iterator[VerifiedFile]:
    path = get_local_path(data_directory, dataset, file)
    with ExitStack() as stack:
        try:
            descriptor = stack.enter_context(open_regular_file(path))
        except FileNotFoundError:
            if not file.remote:
                raise
            yield _RemoteFile(file.remote, file.size, file.checksums)
        else:
            yield VerifiedFile(descriptor, file.size, file.checksums)


class _RemoteFile(VerifiedFile):
    """An object without a copy. Each window is one request, which the checksums verify."""

    def __init__(self, remote: RemoteObject, size: int, checksums: bytes) -> None:
        super().__init__(-1, size, checksums)
        self._remote, self._storage = remote, Storage(remote.allowed_locations)

    def _fill_window(self, window: memoryview, start: int) -> None:
        remote = self._remote
        if remote.version_id:
            with suppress(StorageError, FileChangedError):  # a version needs another permission
                return self._read_version(window, start, "")
        return self._read_version(window, start, remote.version_id)

    def _read_version(self, window: memoryview, start: int, version_id: str) -> None:
        byte_range, position = (start, start + len(window)), 0
        with self._storage.open_object(self._remote.uri, "", version_id, byte_range) as stream:
            for chunk in stream.chunks:
                if position + len(chunk) > len(window):
                    raise FileChangedError
                window[position : position + len(chunk)] = chunk
                position += len(chunk)
        if position < len(window):
            raise FileChangedError
        self._check_extents(window, start)
