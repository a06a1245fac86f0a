"""The bounded in-memory cache of decoded columns."""

import threading
import time
from collections import OrderedDict
from collections.abc import Set
from dataclasses import dataclass

from fewround.columns.construction import count_column_bytes
from fewround.protocol.rows import Column
from fewround.resources import read_memory_limit

# A block's identity, a start and a stop row or the id of a merged batch, and a column's name.
CacheKey = tuple[str, int, int, str] | tuple[str, str, str]

_ENTRY_OVERHEAD_BYTES = 1024  # the Python objects of an entry
_MAXIMUM_REJECTED_KEYS = 200_000
_WORKING_SET_SECONDS = 600.0  # a column that no job has read for so long may yield to any other
_WORKING_MEMORY_BYTES = 2**30  # what a worker may use beside the cache


@dataclass(slots=True)
class _Entry:
    column: Column
    byte_count: int
    used_at: int
    use_time: float  # monotonic seconds


class ColumnCache:
    """Thread-safe, and resistant to repeated scans of more data than it holds.

    When the cache is full, a column replaces entries of blocks that no active job reads, and then
    only entries that have not been used since that column was last offered. A repeated scan uses
    every entry in between, so the cached share stays; other columns of the same blocks take over
    in their second pass. Blocks that are *borrowed* from another worker are evicted first, and
    never displace the worker's own working set. See journal/column-cache.md.
    """

    def __init__(self, capacity_bytes: int) -> None:
        self.capacity_bytes = capacity_bytes
        self.used_bytes = 0
        self._lock = threading.Lock()
        self._clock = 0
        self._entries: OrderedDict[CacheKey, _Entry] = OrderedDict()  # least recently used first
        self._rejected_at: OrderedDict[int, int] = OrderedDict()  # by the hash of the key
        self._active_block_ids: Set[str] | None = None  # None counts every block as active
        self._borrowed_block_ids: set[str] = set()
        self._inactive_keys: list[CacheKey] | None = None  # the next to evict last, once listed

    def __contains__(self, key: CacheKey) -> bool:
        return key in self._entries

    def set_active_blocks(self, block_ids: Set[str]) -> None:
        with self._lock:
            self._active_block_ids, self._inactive_keys = block_ids, None

    def classify_blocks(self, own_ids: Set[str], borrowed_ids: Set[str]) -> None:
        with self._lock:
            self._borrowed_block_ids -= own_ids
            self._borrowed_block_ids |= borrowed_ids

    def get_column(self, key: CacheKey) -> Column | None:
        with self._lock:
            entry = self._entries.get(key)
            if entry is None:
                return None
            self._clock += 1
            entry.used_at, entry.use_time = self._clock, time.monotonic()
            self._entries.move_to_end(key)
            return entry.column

    def put_column(self, key: CacheKey, column: Column) -> None:
        byte_count = count_column_bytes(column) + _ENTRY_OVERHEAD_BYTES
        with self._lock:
            if key in self._entries or byte_count > self.capacity_bytes:
                return
            self._clock += 1
            is_borrowed = key[0] in self._borrowed_block_ids
            if self._evict_entries(byte_count, self._rejected_at.pop(hash(key), 0), is_borrowed):
                self._entries[key] = _Entry(column, byte_count, self._clock, time.monotonic())
                self.used_bytes += byte_count
                return
            self._rejected_at[hash(key)] = self._clock
            if len(self._rejected_at) > _MAXIMUM_REJECTED_KEYS:
                self._rejected_at.popitem(last=False)

    def retain_blocks(self, block_ids: set[str]) -> None:
        with self._lock:
            self._borrowed_block_ids &= block_ids
            for key in [key for key in self._entries if key[0] not in block_ids]:
                self.used_bytes -= self._entries.pop(key).byte_count

    def list_block_ids(self) -> set[str]:
        with self._lock:
            return {key[0] for key in self._entries} - self._borrowed_block_ids

    def _evict_entries(self, byte_count: int, unused_since: int, is_borrowed: bool) -> bool:
        """Free `byte_count` bytes of inactive entries or those last used before `unused_since`."""
        while self.used_bytes + byte_count > self.capacity_bytes:
            if self._inactive_keys is None:
                self._inactive_keys = self._list_inactive_keys()
            key = self._inactive_keys[-1] if self._inactive_keys else next(iter(self._entries))
            if (entry := self._entries.get(key)) and key[0] not in self._borrowed_block_ids:
                if is_borrowed and time.monotonic() - entry.use_time < _WORKING_SET_SECONDS:
                    return False
                if not self._inactive_keys and entry.used_at > unused_since:
                    return False
            del self._inactive_keys[-1:]
            if entry := self._entries.pop(key, None):  # its block may have been removed
                self.used_bytes -= entry.byte_count
        return True

    def _list_inactive_keys(self) -> list[CacheKey]:
        if self._active_block_ids is None:
            return []
        keys = [key for key in reversed(self._entries) if key[0] not in self._active_block_ids]
        return sorted(keys, key=lambda key: key[0] in self._borrowed_block_ids)


def compute_default_capacity() -> int:
    """Return half of the memory that the process may use, or less if that is under 2 GiB."""
    memory_bytes = read_memory_limit()
    return int(max(min(memory_bytes // 2, memory_bytes - _WORKING_MEMORY_BYTES), memory_bytes // 8))
