"""The worker's one store of data that can be computed again. See journal/derived-store.md.

It has a directory for each kind of *entry*, and one quota. Segments are copies of rows. Sums and
hash samples are much smaller and save more time for each byte, so segments give way to them.
Several processes may share the store.
"""

import functools
import importlib.metadata
import math
import os
import secrets
import shutil
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import xxhash

import fewround
from fewround.cache_files import PRIVATE_DIRECTORY_MODE, load_cached_value, save_cached_value

SEGMENTS, SUMS, HASH_SAMPLES = "segments", "sums", "samples"
_VERSION_FILE_NAME = "code-version"
# What other code may have left, including the caches of release 0.5.0.
_VERSIONED_NAMES = SEGMENTS, SUMS, HASH_SAMPLES, "registered-sums", "disk-cache", "warm-up.msgpack"
_REMOVED_PREFIX = ".removed-"
_UNFINISHED_PREFIX = "."
_LIBRARIES = ("numpy", "pyarrow", "scipy", "numba")  # Python's version covers that of Unicode
_RESERVE_SHARE, _MAXIMUM_RESERVE_BYTES = 0.05, 2**31  # of the file system, which stay free
_ALLOWANCE_SHARE = 1 / 16  # of the quota: what all processes may write between their counts
_RECOUNT_FREE_SHARE = 15 / 16  # `shrink_to_quota` counts when the free space falls to this share
_RECOUNT_SECONDS = 60.0  # and otherwise this often, since sums grow without a reservation


class _Segment(NamedTuple):
    use_time: float  # the modification time of its directory
    byte_count: float
    path: Path


@functools.cache
def compute_code_version() -> bytes:
    """Return a digest of all code that a derived value may depend on."""
    versions = [sys.version, *map(importlib.metadata.version, _LIBRARIES)]
    digest = xxhash.xxh3_128(" ".join(versions).encode())
    for path in sorted(Path(fewround.__file__).parent.rglob("*.py")):
        digest.update(path.read_bytes())
    return digest.digest()


class DerivedStore:
    """Thread-safe. `capacity_bytes` of None allows as much space as the store leaves free."""

    def __init__(
        self, root: Path = Path(os.devnull), capacity_bytes: int | None = 0, process_count: int = 1
    ) -> None:
        self._root = root
        self._capacity_bytes = capacity_bytes
        self.process_count = process_count
        self._lock = threading.Lock()
        self._allowance_bytes = 0.0  # that this process may write before it counts again
        self._free_bytes = math.inf  # the most since `shrink_to_quota` last counted the entries
        self._counted_at = -math.inf

    def get_segment_path(self, name: str) -> Path:
        return self._root / SEGMENTS / name

    def list_segments(self) -> list[str]:
        with suppress(OSError):
            names = os.listdir(self._root / SEGMENTS)  # noqa: PTH208
            return [name for name in names if not name.startswith(_UNFINISHED_PREFIX)]
        return []

    def create_unfinished_segment(self) -> Path:
        """Return a directory that no process lists until it is renamed to `get_segment_path`."""
        path = self.get_segment_path(_UNFINISHED_PREFIX + secrets.token_hex(8))
        path.parent.mkdir(PRIVATE_DIRECTORY_MODE, parents=True, exist_ok=True)
        path.mkdir(PRIVATE_DIRECTORY_MODE)
        return path

    def remove_segment(self, name: str) -> None:
        _remove_segment(self.get_segment_path(name))

    def mark_used(self, name: str, age_seconds: float = 0.0) -> None:
        """Record a use of a segment `age_seconds` ago."""
        use_time = time.time() - age_seconds
        with suppress(OSError):
            os.utime(self.get_segment_path(name), (use_time, use_time))

    def reserve_space(self, byte_count: float, unused_seconds: float) -> bool:
        """Return whether `byte_count` bytes fit, after evictions of segments unused that long."""
        with self._lock:
            is_allowed = byte_count <= self._allowance_bytes
            if not (is_allowed or self._make_space(byte_count, unused_seconds)):
                return False
            self._allowance_bytes -= byte_count
            return True

    def has_space(self, byte_count: float, unused_seconds: float) -> bool:
        """Like `reserve_space`, but it reserves nothing."""
        with self._lock:
            return self._make_space(byte_count, unused_seconds)

    def shrink_to_quota(self) -> bool:
        """Evict the segments for which other files leave no space, and return whether it did."""
        with suppress(OSError):
            free_bytes = shutil.disk_usage(self._root).free
            is_recent = time.monotonic() - self._counted_at < _RECOUNT_SECONDS
            if is_recent and free_bytes > _RECOUNT_FREE_SHARE * self._free_bytes:
                self._free_bytes = max(self._free_bytes, free_bytes)
                return False
            self._free_bytes, self._counted_at = free_bytes, time.monotonic()
            if not self.list_segments():
                return False
            segments, quota_bytes, used_bytes = self._count_space()
            _evict_segments(segments, used_bytes - quota_bytes)
            return used_bytes > quota_bytes
        return False

    def remove_leftovers(self) -> None:
        """Remove unfinished segments, and all entries of other code. No writer may be active."""
        path, version = self._root / _VERSION_FILE_NAME, compute_code_version().hex()
        if not load_cached_value(path, version, bool):
            for name in _VERSIONED_NAMES:
                with suppress(OSError):
                    (self._root / name).rename(
                        self._root / (_REMOVED_PREFIX + secrets.token_hex(8))
                    )
            save_cached_value(path, version, True)
        for pattern in (f"{_REMOVED_PREFIX}*", f"{SEGMENTS}/{_UNFINISHED_PREFIX}*"):
            for leftover in self._root.glob(pattern):
                _remove_path(leftover)

    def _make_space(self, byte_count: float, unused_seconds: float) -> bool:
        """Evict nothing unless that is enough."""
        self._allowance_bytes = 0.0
        if self._capacity_bytes == 0:
            return False
        try:
            self._root.mkdir(parents=True, exist_ok=True)
            segments, quota_bytes, used_bytes = self._count_space()
        except OSError:
            return False
        free_bytes = quota_bytes - used_bytes - byte_count
        unused = [item for item in segments if abs(time.time() - item.use_time) >= unused_seconds]
        if free_bytes + sum(item.byte_count for item in unused) < 0:
            return False
        free_bytes += _evict_segments(unused, -free_bytes)
        spare_bytes = min(free_bytes, _ALLOWANCE_SHARE * quota_bytes)
        self._allowance_bytes = byte_count + spare_bytes / self.process_count
        return True

    def _count_space(self) -> tuple[list[_Segment], float, float]:
        """Return the finished segments, least recently used first, the quota and the used bytes."""
        segments = []
        used_bytes = sum(map(_count_bytes, self._root.glob(f"{SUMS}/*")))
        used_bytes += _count_bytes(self._root / HASH_SAMPLES)
        for path in self._root.glob(f"{SEGMENTS}/*"):
            used_bytes += (byte_count := _count_bytes(path))
            with suppress(OSError):  # another process has removed it
                if not path.name.startswith(_UNFINISHED_PREFIX):
                    segments.append(_Segment(path.stat().st_mtime, byte_count, path))
        disk = shutil.disk_usage(self._root)
        usable_bytes = (
            used_bytes + disk.free - min(_RESERVE_SHARE * disk.total, _MAXIMUM_RESERVE_BYTES)
        )
        limit = usable_bytes / 2 if self._capacity_bytes is None else self._capacity_bytes
        return sorted(segments), min(usable_bytes, limit), used_bytes


def _evict_segments(segments: list[_Segment], byte_count: float) -> float:
    """Remove the first of `segments` until `byte_count` bytes are free. Return the freed bytes."""
    freed_bytes = 0.0
    for segment in segments:
        if freed_bytes < byte_count:
            _remove_segment(segment.path)
            freed_bytes += segment.byte_count
    return freed_bytes


def _count_bytes(directory: Path) -> float:
    """Return the size of the files in `directory`. Hard links share a file's size."""
    byte_count = 0.0
    with suppress(OSError), os.scandir(directory) as items:
        for item in items:
            with suppress(OSError):  # another process has renamed or removed it
                status = item.stat()
                byte_count += status.st_size / max(status.st_nlink, 1)
    return byte_count


def _remove_segment(path: Path) -> None:
    """The rename comes first, so a directory that lacks a file is damaged, not being removed."""
    with suppress(OSError):
        path = path.rename(path.with_name(_UNFINISHED_PREFIX + secrets.token_hex(8)))
    _remove_path(path)


def _remove_path(path: Path) -> None:
    shutil.rmtree(path, ignore_errors=True)
    with suppress(OSError):
        path.unlink()
