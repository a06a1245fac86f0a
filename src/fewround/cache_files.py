"""The file format of all data that can be computed again. See journal/caches.md.

A header of `HEADER_BYTES` has a checksum of the payload and of a `key`, which names everything that
the payload depends on. A file appears by renaming, so processes can share a directory. A file that
is missing, torn, damaged or written with another `key` is a cache miss.
"""

import errno
import os
import time
from collections.abc import Callable, Container, Sequence
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec
import xxhash

from fewround.files import TEMPORARY_NAME, replace_file, write_atomically

HEADER_BYTES = 64  # a payload that is read into aligned memory starts at a cache line
PRIVATE_DIRECTORY_MODE = 0o700
# Errors of the process or the machine, which say nothing about a file.
RESOURCE_ERROR_NUMBERS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)
_MAGIC = b"fewround cache 1"
_ABANDONED_SECONDS = 3600.0  # no writer still uses a temporary file of this age

_Value = TypeVar("_Value")
_Bytes = bytes | memoryview


def get_user_cache_directory() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"))  # noqa: PTH111


def read_cache_file(
    path: str | Path,
    key: str,
    allocate_buffer: Callable[[int], memoryview] = lambda size: memoryview(bytearray(size)),
    raised_numbers: Container[int | None] = (),
) -> memoryview | None:
    """An `OSError` is a miss, unless its `errno` is in `raised_numbers`."""
    try:
        with open(path, "rb", buffering=0) as file:  # noqa: PTH123
            content = unread = allocate_buffer(os.fstat(file.fileno()).st_size)
            while unread and (byte_count := file.readinto(unread)):
                unread = unread[byte_count:]
    except OSError as error:
        if error.errno in raised_numbers:
            raise
        return None
    payload = content[HEADER_BYTES:]
    is_valid = not unread and content[:HEADER_BYTES] == _create_header(key, [payload])
    return payload if is_valid else None


def write_cache_file(
    path: str | Path, key: str, payload: _Bytes | list[_Bytes], mode: int = 0o600
) -> bool:
    """Return whether the file was written. Its directory must exist. A list is concatenated.

    The file is not synced.
    """
    parts = payload if isinstance(payload, list) else [payload]
    with suppress(OSError):
        replace_file(path, lambda file: file.writelines((_create_header(key, parts), *parts)), mode)
        return True
    return False


def load_cached_value(
    path: Path, key: str, value_type: type[_Value], raised_numbers: Container[int | None] = ()
) -> _Value | None:
    payload = read_cache_file(path, key, raised_numbers=raised_numbers)
    with suppress(msgspec.DecodeError):  # `value_type` has changed, and `key` has not
        return None if payload is None else msgspec.msgpack.decode(payload, type=value_type)
    return None


def save_cached_value(path: Path, key: str, value: object, is_synced: bool = True) -> None:
    """`is_synced` is for a value without which a restart after a power loss would be slow."""
    payload = msgspec.msgpack.encode(value)
    with suppress(OSError):
        path.parent.mkdir(PRIVATE_DIRECTORY_MODE, parents=True, exist_ok=True)
        remove_abandoned_files(path.parent)
        if is_synced:
            write_atomically(path, _create_header(key, [payload]) + payload, 0o600)
        else:
            write_cache_file(path, key, payload)


def remove_abandoned_files(directory: Path) -> None:
    """Remove the temporary files of processes that were killed during a write."""
    for path in directory.glob(TEMPORARY_NAME.format("*")):
        with suppress(OSError):
            if abs(time.time() - os.lstat(path).st_mtime) > _ABANDONED_SECONDS:
                path.unlink()


def _create_header(key: str, parts: Sequence[_Bytes]) -> bytes:
    checksum = xxhash.xxh3_128(seed=xxhash.xxh3_64_intdigest(key.encode()))
    for part in parts:
        checksum.update(part)
    return (_MAGIC + checksum.digest()).ljust(HEADER_BYTES, b"\0")
