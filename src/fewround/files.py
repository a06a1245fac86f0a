"""Atomic, durable replacement of a file. Every command imports this, so it avoids pathlib."""

import os
from collections.abc import Callable
from typing import BinaryIO


def write_atomically(path: str | os.PathLike[str], content: bytes, mode: int = 0o666) -> None:
    stream_atomically(path, lambda file: file.write(content), mode)


def stream_atomically(
    path: str | os.PathLike[str], write_content: Callable[[BinaryIO], object], mode: int = 0o666
) -> None:
    """Make `path` hold either its old bytes or all that is written, even after a power loss.

    A symbolic link is followed. A replaced file gains no permission that it did not have.
    """
    target = os.path.realpath(path)
    directory = os.path.dirname(target)  # noqa: PTH120
    if os.path.exists(target):  # noqa: PTH110
        mode &= os.stat(target).st_mode  # noqa: PTH116
    temporary = f"{directory}/.fewround-{os.urandom(8).hex()}.tmp"
    descriptor = os.open(temporary, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
    try:
        with os.fdopen(descriptor, "wb") as file:
            write_content(file)
            file.flush()
            os.fsync(descriptor)
        os.replace(temporary, target)  # noqa: PTH105
    except BaseException:
        os.unlink(temporary)  # noqa: PTH108
        raise
    sync_directory(directory)


def sync_directory(directory: str | os.PathLike[str]) -> None:
    """Make the names in `directory` durable."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
