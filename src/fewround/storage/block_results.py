"""Results of passes over single blocks, on the worker's disk. Any of them may be lost.

A directory has the results of one request, and a cache file that of one row range.
"""

import functools
import os
import shutil
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

import numpy as np
import pyarrow as pa
import xxhash

import fewround
from fewround.cache_files import (
    HEADER_BYTES,
    PRIVATE_DIRECTORY_MODE,
    read_cache_file,
    remove_abandoned_files,
    write_cache_file,
)
from fewround.protocol.datasets import RowRange

_CAPACITY_BYTES = 2**30
_MAXIMUM_DIRECTORY_COUNT = 64
_MINIMUM_FREE_BYTES = 2**28  # no entry is saved on a disk with less free space
_MAXIMUM_PREFETCH_BYTES = 2**27  # that `prefetch_store` reads at a worker's start


@functools.cache
def compute_code_version() -> bytes:
    """Return a digest of all code that a result may depend on."""
    digest = xxhash.xxh3_128(f"{np.__version__} {pa.__version__}".encode())
    for path in sorted(Path(fewround.__file__).parent.rglob("*.py")):
        digest.update(path.read_bytes())
    return digest.digest()


class BlockResults:
    """The results of the request with the encoding `key`, for one task.

    `is_held` tells whether the worker still has a range in a file that is as it was hashed.
    """

    def __init__(self, root: Path, key: bytes, is_held: Callable[[RowRange], bool]) -> None:
        self._root = root
        self._name = xxhash.xxh3_128_hexdigest(compute_code_version() + key)
        self._directory = root / self._name
        self._is_held = is_held
        self._free_bytes: int | None = None  # None until the first `save_entry`
        with suppress(OSError):
            os.utime(self._directory)  # eviction starts with the least recently used

    def has_entry(self, row_range: RowRange) -> bool:
        return os.access(self._get_path(row_range), os.R_OK)

    def prefetch_entries(self, ranges: Iterable[RowRange]) -> list[RowRange]:
        """Queue all reads at once, for an empty page cache. Return the ranges without an entry."""
        return [rows for rows in ranges if not _prefetch_file(self._get_path(rows))]

    def load_entry(self, row_range: RowRange) -> memoryview | None:
        """Return None if the entry is absent or damaged, or if its rows are no longer held."""
        content = read_cache_file(self._get_path(row_range), self._get_key(row_range))
        return content if content is not None and self._is_held(row_range) else None

    def save_entry(self, row_range: RowRange, content: bytes) -> bool:
        """Return False if the store or the disk is full, or the write fails."""
        with suppress(OSError):
            if self._free_bytes is None:
                self._free_bytes = self._reserve_capacity()
            self._free_bytes -= HEADER_BYTES + len(content)
            if self._free_bytes >= 0 and shutil.disk_usage(self._root).free >= _MINIMUM_FREE_BYTES:
                return write_cache_file(
                    self._get_path(row_range), self._get_key(row_range), content
                )
        return False

    def remove_unheld_entries(self) -> None:
        """Only a process whose `is_held` knows all of the worker's files may call this."""
        remove_abandoned_files(self._directory)
        for path in self._directory.glob("*"):
            with suppress(OSError, ValueError):
                name, start, stop = path.name.split("-")
                if not self._is_held((bytes.fromhex(name).decode(), int(start), int(stop))):
                    path.unlink()

    def _get_path(self, row_range: RowRange) -> str:
        block_id, start, stop = row_range  # a Path would cost more than reading the entry
        return f"{self._directory}/{block_id.encode().hex()}-{start}-{stop}"

    def _get_key(self, row_range: RowRange) -> str:
        return f"{self._name}{tuple(row_range)}"

    def _reserve_capacity(self) -> int:
        """Return how many of this request's `_CAPACITY_BYTES // 2` bytes are free."""
        with suppress(FileExistsError):
            self._directory.mkdir(PRIVATE_DIRECTORY_MODE, parents=True)
            self._evict_directories()
        return _CAPACITY_BYTES // 2 - _measure_directory(self._directory)

    def _evict_directories(self) -> None:
        others = sorted(set(self._root.iterdir()) - {self._directory}, key=_get_age)
        byte_count = 0
        for count, directory in enumerate(others, 2):
            byte_count += _measure_directory(directory)
            if count > _MAXIMUM_DIRECTORY_COUNT or byte_count > _CAPACITY_BYTES // 2:
                shutil.rmtree(directory, ignore_errors=True)


def prefetch_store(root: Path) -> None:
    """Have the kernel read the most recently used entries, so that the next refit need not wait."""
    byte_count = 0
    for directory in sorted(root.glob("*"), key=_get_age):
        if (byte_count := byte_count + _measure_directory(directory)) > _MAXIMUM_PREFETCH_BYTES:
            return
        for path in directory.glob("*"):
            _prefetch_file(path)


def _prefetch_file(path: Path | str) -> bool:
    with suppress(OSError), open(path, "rb", buffering=0) as file:  # noqa: PTH123
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_WILLNEED)
        return True
    return False


def _get_age(path: Path) -> float:
    with suppress(OSError):  # another process may have removed it
        return abs(time.time() - path.stat().st_mtime)
    return float("inf")


def _measure_directory(directory: Path) -> int:
    byte_count = 0
    with suppress(OSError), os.scandir(directory) as entries:
        for entry in entries:
            with suppress(OSError):
                byte_count += entry.stat().st_size
    return byte_count
