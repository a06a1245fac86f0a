"""The bounded in-memory cache of decoded columns."""

import itertools
import math
import threading
import time
from collections.abc import Set
from dataclasses import dataclass

from fewround.columns.construction import count_column_bytes
from fewround.lru import LruCache
from fewround.protocol.rows import Column
from fewround.resources import read_memory_limit

# A block and its start and stop rows, or the first block and the id of a merged batch.
RowsKey = tuple[str, int, int] | tuple[str, str]
CacheKey = tuple[str, int, int, str] | tuple[str, str, str]  # with a column's name

_ENTRY_OVERHEAD_BYTES = 1024  # the Python objects of an entry
_RECENT_BYTES = 2**27  # one batch of the columns of several models
_MAXIMUM_REJECTED_KEYS = 200_000
_WORKING_SET_SECONDS = 600.0  # a borrowed column may evict any entry that is unused for this long
_OFFER_SECONDS = 60.0  # for which `evict_columns` spares an unused column, which a refit may need
_WORKING_MEMORY_BYTES = 2**30  # a worker's memory apart from this cache


@dataclass(slots=True)
class _Entry:
    column: Column
    byte_count: int
    used_at: int  # a value of `ColumnCache._clock`
    use_time: float  # monotonic seconds
    offer_time: float = -math.inf  # likewise


class ColumnCache:
    """Thread-safe, and resistant to repeated scans of more data than it holds.

    When the cache is full, a column replaces entries of blocks that no active job reads, and then
    only entries that have not been used since that column was last offered. A repeated scan uses
    every entry in between, so the cached share stays; other columns of the same blocks take over
    in their second pass. Blocks that are *borrowed* from another worker never displace the
    worker's own working set, and are evicted before it. See journal/column-cache.md.
    """

    def __init__(self, capacity_bytes: int) -> None:
        self.total_bytes = self.capacity_bytes = capacity_bytes
        self._lock = threading.Lock()
        self._clock = itertools.count(1)
        self._entries = LruCache[CacheKey, _Entry](capacity_bytes, lambda entry: entry.byte_count)
        self._rejected_at = LruCache[int, int](_MAXIMUM_REJECTED_KEYS)  # by the hash of the key
        self._recent = LruCache[CacheKey, Column](0, count_column_bytes)
        self._active_block_ids: Set[str] | None = None  # None counts every block as active
        self._borrowed_block_ids: set[str] = set()
        self._inactive_keys: list[CacheKey] | None = None  # evicted from the end; None if outdated
        self._working_set_start = -math.inf  # a value of `_Entry.use_time`

    @property
    def used_bytes(self) -> int:
        return self._entries.used_size

    def __contains__(self, key: CacheKey) -> bool:
        return key in self._entries

    def reserve_bytes(self, byte_count: int) -> bool:
        """Leave `byte_count` of `total_bytes` to segments. Return whether that evicted a column."""
        with self._lock:
            used_bytes, self.capacity_bytes = self.used_bytes, max(self.total_bytes - byte_count, 0)
            while self.used_bytes > self.capacity_bytes:
                self._entries.pop_value(self._entries.list_keys(1)[0])
            return self.used_bytes < used_bytes

    def set_active_blocks(self, block_ids: Set[str]) -> None:
        with self._lock:
            self._active_block_ids, self._inactive_keys = block_ids, None

    def limit_working_set(self, start_time: float) -> None:
        """Let borrowed columns replace those that are unused since the monotonic `start_time`."""
        self._working_set_start = start_time

    def set_sharing(self, is_shared: bool) -> None:
        """While scans take turns on each batch, also keep the latest rejected columns."""
        self._recent.capacity = _RECENT_BYTES * is_shared
        if not is_shared:
            self._recent.clear_values()

    def classify_blocks(self, own_ids: Set[str], borrowed_ids: Set[str]) -> None:
        with self._lock:
            self._borrowed_block_ids -= own_ids
            self._borrowed_block_ids |= borrowed_ids

    def get_column(self, key: CacheKey) -> Column | None:
        if (entry := self._entries.get_value(key)) is None:
            return self._recent.get_value(key)
        entry.used_at, entry.use_time = next(self._clock), time.monotonic()
        return entry.column

    def put_column(self, key: CacheKey, column: Column) -> None:
        byte_count = count_column_bytes(column) + _ENTRY_OVERHEAD_BYTES
        with self._lock:
            if key in self._entries:
                return
            now, rejected_at = next(self._clock), self._rejected_at.pop_value(hash(key))
            if byte_count <= self.capacity_bytes and self._evict_entries(
                byte_count, rejected_at or 0, key[0] in self._borrowed_block_ids
            ):
                self._entries.put_value(key, _Entry(column, byte_count, now, time.monotonic()))
            else:
                self._rejected_at.put_value(hash(key), now)
                self._recent.put_value(key, column)

    def offer_column(self, key: CacheKey, column: Column) -> None:
        """Store a column that no job has used yet, in free space. It is evicted as if unused."""
        byte_count = count_column_bytes(column) + _ENTRY_OVERHEAD_BYTES
        with self._lock:
            if key not in self._entries and self.used_bytes + byte_count <= self.capacity_bytes:
                entry = _Entry(column, byte_count, 0, -math.inf, time.monotonic())
                self._entries.put_value(key, entry)
                self._inactive_keys = None

    def evict_columns(self, byte_count: int, block_ids: Set[str]) -> None:
        """Evict `byte_count` bytes of the oldest columns of `block_ids`."""
        with self._lock:
            limit_bytes, now = self.used_bytes - byte_count, time.monotonic()
            for key in self._entries.list_keys():
                if key[0] in block_ids and self.used_bytes > limit_bytes:
                    entry = self._entries.get_value(key, counts_as_use=False)
                    if entry and (entry.used_at or now - entry.offer_time > _OFFER_SECONDS):
                        self._entries.pop_value(key)

    def retain_blocks(self, block_ids: set[str]) -> None:
        with self._lock:
            self._borrowed_block_ids &= block_ids
            for key in self._entries.list_keys():
                if key[0] not in block_ids:
                    self._entries.pop_value(key)

    def list_block_ids(self) -> set[str]:
        with self._lock:
            return {key[0] for key in self._entries.list_keys()} - self._borrowed_block_ids

    def _evict_entries(self, byte_count: int, unused_since: int, is_borrowed: bool) -> bool:
        """Free `byte_count` bytes of inactive entries or those last used before `unused_since`."""
        while self._entries.used_size + byte_count > self.capacity_bytes:
            if self._inactive_keys is None:
                self._inactive_keys = self._list_inactive_keys()
            key = self._inactive_keys[-1] if self._inactive_keys else self._entries.list_keys(1)[0]
            entry = self._entries.get_value(key, counts_as_use=False)  # None if it was removed
            if entry and key[0] not in self._borrowed_block_ids:
                if is_borrowed and self._is_in_working_set(key):
                    return False
                if not self._inactive_keys and entry.used_at > unused_since:
                    return False
            del self._inactive_keys[-1:]
            self._entries.pop_value(key)
        return True

    def _list_inactive_keys(self) -> list[CacheKey]:
        if self._active_block_ids is None:
            return []
        active_ids, borrowed_ids = self._active_block_ids, self._borrowed_block_ids
        has_takeover = not borrowed_ids.isdisjoint(active_ids)
        groups: tuple[list[CacheKey], ...] = [], [], [], []  # in the order of eviction
        for key in self._entries.list_keys():
            if key[0] in borrowed_ids:
                groups[2 if key[0] in active_ids else 0].append(key)
            elif has_takeover and not self._is_in_working_set(key):
                groups[1].append(key)
            elif key[0] not in active_ids:
                groups[3].append(key)
        return list(itertools.chain(*groups))[::-1]

    def _is_in_working_set(self, key: CacheKey) -> bool:
        entry = self._entries.get_value(key, counts_as_use=False)
        start_time = max(time.monotonic() - _WORKING_SET_SECONDS, self._working_set_start)
        return entry is not None and entry.use_time > start_time


def get_cache_key(rows: RowsKey, name: str) -> CacheKey:
    return (*rows, name) if len(rows) == 3 else (rows[0], rows[1], name)


def compute_default_capacity() -> int:
    """Return half of the memory that the process may use, or less if that is under 2 GiB."""
    memory_bytes = read_memory_limit()
    return int(max(min(memory_bytes // 2, memory_bytes - _WORKING_MEMORY_BYTES), memory_bytes // 8))
