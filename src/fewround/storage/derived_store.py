"""The worker's one store of data that can be computed again. See journal/derived-store.md.

An *entry* is the directory `CODE_VERSION/KIND/NAME`, whose modification time is that of its last
use. Entries are evicted whole. Several processes may share the store.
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
from fewround.cache_files import PRIVATE_DIRECTORY_MODE

DIRECTORY_NAME = "derived"
_LIBRARIES = ("numpy", "pyarrow", "scipy", "numba")  # Python's version covers that of Unicode
_RESERVE_SHARE, _MAXIMUM_RESERVE_BYTES = 0.05, 2**31  # of the file system, which stay free
_ALLOWANCE_SHARE = 1 / 16  # of the quota: what all processes may write between their counts
_RECOUNT_FREE_SHARE = 15 / 16  # `shrink_to_quota` counts when the free space falls to this share
_TEMPORARY_PREFIX = "."


class _Entry(NamedTuple):
    use_time: float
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
        self, root: Path | None = None, capacity_bytes: int | None = 0, process_count: int = 1
    ) -> None:
        self._root = root or Path(os.devnull)
        self._capacity_bytes = capacity_bytes if root else 0
        self.process_count = process_count
        self._lock = threading.Lock()
        self._allowance_bytes = 0.0  # that this process may write before it counts again
        self._free_bytes = math.inf  # the most since `shrink_to_quota` last counted the entries

    @functools.cached_property
    def _directory(self) -> Path:
        return self._root / compute_code_version().hex()

    def get_path(self, kind: str, name: str) -> Path:
        return self._directory / kind / name

    def list_names(self, kind: str) -> list[str]:
        with suppress(OSError):
            names = os.listdir(self._directory / kind)  # noqa: PTH208
            return [name for name in names if not name.startswith(_TEMPORARY_PREFIX)]
        return []

    def create_unfinished_entry(self, kind: str) -> Path:
        """Return a directory that no process lists until it is renamed to `get_path(kind, …)`."""
        path = self.get_path(kind, _TEMPORARY_PREFIX + secrets.token_hex(8))
        self._root.mkdir(PRIVATE_DIRECTORY_MODE, parents=True, exist_ok=True)
        path.mkdir(parents=True)
        return path

    def remove_entry(self, kind: str, name: str) -> None:
        shutil.rmtree(self.get_path(kind, name), ignore_errors=True)

    def mark_used(self, kind: str, name: str, age_seconds: float = 0.0) -> None:
        """Record a use of the entry `age_seconds` ago."""
        use_time = time.time() - age_seconds
        with suppress(OSError):
            os.utime(self.get_path(kind, name), (use_time, use_time))

    def reserve_space(self, byte_count: float, unused_seconds: float) -> bool:
        """Return whether `byte_count` bytes fit, after evictions of entries unused that long."""
        with self._lock:
            if byte_count > self._allowance_bytes and not self._make_space(
                byte_count, unused_seconds
            ):
                return False
            self._allowance_bytes -= byte_count
            return True

    def has_space(self, byte_count: float, unused_seconds: float) -> bool:
        """Like `reserve_space`, but it reserves nothing."""
        with self._lock:
            return self._make_space(byte_count, unused_seconds)

    def shrink_to_quota(self) -> bool:
        """Evict entries if other files have filled the disk, and return whether any was evicted."""
        is_changed = False
        with suppress(OSError):
            free_bytes = shutil.disk_usage(self._root).free
            if free_bytes > _RECOUNT_FREE_SHARE * self._free_bytes:
                self._free_bytes = max(self._free_bytes, free_bytes)
                return False
            entries = self._list_entries()
            used_bytes = sum(entry.byte_count for entry in entries)
            excess_bytes = used_bytes - self._compute_quota(used_bytes)
            for entry in entries:
                if excess_bytes > 0 and not entry.path.name.startswith(_TEMPORARY_PREFIX):
                    shutil.rmtree(entry.path, ignore_errors=True)
                    excess_bytes, is_changed = excess_bytes - entry.byte_count, True
            self._free_bytes = free_bytes
        return is_changed

    def remove_leftovers(self) -> None:
        """Remove unfinished entries and those of other code. No writer may be active."""
        outdated = [path for path in self._root.glob("*") if path != self._directory]
        for path in (*outdated, *self._directory.glob(f"*/{_TEMPORARY_PREFIX}*")):
            shutil.rmtree(path, ignore_errors=True)

    def _make_space(self, byte_count: float, unused_seconds: float) -> bool:
        """Evict nothing unless that is enough."""
        self._allowance_bytes = 0.0
        if self._capacity_bytes == 0:
            return False
        try:
            self._root.mkdir(PRIVATE_DIRECTORY_MODE, parents=True, exist_ok=True)
            entries = self._list_entries()
            used_bytes = sum(entry.byte_count for entry in entries)
            quota_bytes = self._compute_quota(used_bytes)
        except OSError:
            return False
        free_bytes = quota_bytes - used_bytes
        unused = [item for item in entries if abs(time.time() - item.use_time) >= unused_seconds]
        if free_bytes + sum(entry.byte_count for entry in unused) < byte_count:
            return False
        for entry in unused:
            if free_bytes < byte_count:
                shutil.rmtree(entry.path, ignore_errors=True)
                free_bytes += entry.byte_count
        spare_bytes = min(free_bytes - byte_count, _ALLOWANCE_SHARE * quota_bytes)
        self._allowance_bytes = byte_count + spare_bytes / self.process_count
        return True

    def _compute_quota(self, used_bytes: float) -> float:
        disk = shutil.disk_usage(self._root)
        reserve_bytes = min(_RESERVE_SHARE * disk.total, _MAXIMUM_RESERVE_BYTES)
        usable_bytes = used_bytes + disk.free - reserve_bytes
        if self._capacity_bytes is None:
            return usable_bytes / 2
        return min(usable_bytes, self._capacity_bytes)

    def _list_entries(self) -> list[_Entry]:
        """Return the entries, least recently used first. Hard links share a file's size."""
        entries = []
        for path in self._directory.glob("*/*"):
            with suppress(OSError), os.scandir(path) as items:  # another process may remove it
                statuses = [item.stat() for item in items]
                byte_count = sum(status.st_size / max(status.st_nlink, 1) for status in statuses)
                is_temporary = path.name.startswith(_TEMPORARY_PREFIX)
                use_time = time.time() if is_temporary else path.stat().st_mtime
                entries.append(_Entry(use_time, byte_count, path))
        return sorted(entries)
