"""The file format of all data that can be computed again. See journal/caches.md.

A header of `HEADER_BYTES` has a checksum of the payload and of a `key`, which names everything that
the payload depends on. A file appears by renaming, so processes can share a directory. Nothing is
synced: a file that is missing, torn, damaged or written with another `key` is a cache miss.
"""

import os
import time
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec
import xxhash

from fewround.files import TEMPORARY_NAME, replace_file

HEADER_BYTES = 64  # the payload of a memory-mapped file is aligned to a cache line
PRIVATE_DIRECTORY_MODE = 0o700
_MAGIC = b"fewround cache 1"
_ABANDONED_SECONDS = 3600.0  # no writer still uses a temporary file of this age

_Value = TypeVar("_Value")


def read_cache_file(path: str | Path, key: str) -> memoryview | None:
    try:
        with open(path, "rb", buffering=0) as file:  # noqa: PTH123
            content = file.readall()
    except OSError:
        return None
    payload = memoryview(content)[HEADER_BYTES:]
    return payload if content.startswith(_create_header(key, payload)) else None


def write_cache_file(
    path: str | Path, key: str, payload: bytes | memoryview, mode: int = 0o600
) -> bool:
    """Return whether the file was written. Its directory must exist."""
    with suppress(OSError):
        replace_file(
            path, lambda file: file.writelines((_create_header(key, payload), payload)), mode
        )
        return True
    return False


def load_cached_value(path: Path, key: str, value_type: type[_Value]) -> _Value | None:
    payload = read_cache_file(path, key)
    with suppress(msgspec.DecodeError):  # `value_type` has changed, and `key` has not
        return None if payload is None else msgspec.msgpack.decode(payload, type=value_type)
    return None


def save_cached_value(path: Path, key: str, value: object) -> None:
    with suppress(OSError):
        path.parent.mkdir(PRIVATE_DIRECTORY_MODE, parents=True, exist_ok=True)
        remove_abandoned_files(path.parent)
        write_cache_file(path, key, msgspec.msgpack.encode(value))


def remove_abandoned_files(directory: Path) -> None:
    """Remove the temporary files of processes that were killed during a write."""
    for path in directory.glob(TEMPORARY_NAME.format("*")):
        with suppress(OSError):
            if abs(time.time() - os.lstat(path).st_mtime) > _ABANDONED_SECONDS:
                path.unlink()


def _create_header(key: str, payload: bytes | memoryview) -> bytes:
    checksum = xxhash.xxh3_128_digest(payload, xxhash.xxh3_64_intdigest(key.encode()))
    return (_MAGIC + checksum).ljust(HEADER_BYTES, b"\0")
