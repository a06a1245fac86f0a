"""Atomic replacement of a file."""

from __future__ import annotations

import os
from collections.abc import Callable

from fewround import TYPE_CHECKING

if TYPE_CHECKING:
    from typing import BinaryIO

TEMPORARY_NAME = ".fewround-{}.tmp"
_BUFFER_BYTES = 2**16  # a header and a small payload take one system call


def write_atomically(path: str | os.PathLike[str], content: bytes, mode: int = 0o666) -> None:
    stream_atomically(path, lambda file: file.write(content), mode)


def stream_atomically(
    path: str | os.PathLike[str], write_content: Callable[[BinaryIO], object], mode: int = 0o666
) -> None:
    """Make `path` hold either its old bytes or all that is written, even after a power loss.

    A symbolic link is followed. A replaced file gains no permission that it did not have.
    """
    target = os.path.realpath(path)
    if os.path.exists(target):
        mode &= os.stat(target).st_mode

    def write_and_sync(file: BinaryIO) -> None:
        write_content(file)
        file.flush()
        os.fsync(file.fileno())

    replace_file(target, write_and_sync, mode)
    sync_directory(os.path.dirname(target))


def replace_file(
    path: str | os.PathLike[str], write_content: Callable[[BinaryIO], object], mode: int
) -> None:
    """Write a temporary file and rename it to `path`. Nothing is synced."""
    name = TEMPORARY_NAME.format(os.urandom(8).hex())
    temporary = os.path.join(os.path.dirname(path), name)
    descriptor = os.open(temporary, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
    try:
        with os.fdopen(descriptor, "wb", _BUFFER_BYTES) as file:
            write_content(file)
        os.replace(temporary, path)
    except BaseException:
        os.unlink(temporary)
        raise


def sync_directory(directory: str | os.PathLike[str]) -> None:
    """Make the names in `directory` durable."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
