"""Atomic, durable replacement of a file."""

import os
from collections.abc import Callable
from pathlib import Path
from typing import BinaryIO


def write_atomically(path: str | os.PathLike[str], content: bytes, mode: int = 0o666) -> None:
    stream_atomically(path, lambda file: file.write(content), mode)


def stream_atomically(
    path: str | os.PathLike[str], write_content: Callable[[BinaryIO], object], mode: int = 0o666
) -> None:
    """Make `path` hold either its old bytes or all that is written, even after a power loss.

    A symbolic link is followed. A replaced file gains no permission that it did not have.
    """
    target = Path(os.path.realpath(path))
    if target.exists():
        mode &= target.stat().st_mode
    temporary = target.parent / f".fewround-{os.urandom(8).hex()}.tmp"
    descriptor = os.open(temporary, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode)
    try:
        with os.fdopen(descriptor, "wb") as file:
            write_content(file)
            file.flush()
            os.fsync(descriptor)
        temporary.replace(target)
    except BaseException:
        temporary.unlink()
        raise
    sync_directory(target.parent)


def sync_directory(directory: str | os.PathLike[str]) -> None:
    """Make the names in `directory` durable."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
