"""The process's pool of memory for columns and decoding buffers.

The first write to a page can cost more than decoding the rows that fill it, above all in a
virtual machine. So the pool uses huge pages and keeps freed memory.
journal/column-cache.md has the measurements.
"""

import mmap
import threading
import weakref
from bisect import bisect_left, insort
from collections import deque
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

HUGE_PAGE_BYTES = 2**21
REGION_BYTES = 2**26
_MINIMUM_POOLED_BYTES = 2**13
_ALIGNMENT = 64
_REGION_STRIDE = 2**40  # an extent's address is its region's index times this, plus its offset


class MemoryPool:
    """A thread-safe best-fit allocator. An extent is free again when its last view is deleted."""

    def __init__(self) -> None:
        self.mapped_bytes = 0
        self._lock = threading.Lock()
        self._regions: list[mmap.mmap] = []
        self._free_extents: list[tuple[int, int]] = []  # (size, address), sorted
        self._stop_by_start: dict[int, int] = {}
        self._start_by_stop: dict[int, int] = {}
        # Finalizers may run while `_lock` is held, so they only append to this queue.
        self._released_extents: deque[tuple[int, int]] = deque()

    def allocate_array(self, length: int, dtype: DTypeLike) -> NDArray[Any]:
        """Return an uninitialized array."""
        size = length * np.dtype(dtype).itemsize
        if size < _MINIMUM_POOLED_BYTES:
            return np.empty(length, dtype)
        size += -size % _ALIGNMENT
        with self._lock:
            while self._released_extents:
                self._add_extent(*self._released_extents.popleft())
            if not self._free_extents or self._free_extents[-1][0] < size:
                self._add_region(_map_region(max(size, REGION_BYTES)))
            start = self._free_extents[bisect_left(self._free_extents, (size, 0))][1]
            stop = self._remove_extent(start)
            if start + size < stop:
                self._add_extent(start + size, stop)
        region_index, offset = divmod(start, _REGION_STRIDE)
        array = np.frombuffer(self._regions[region_index], dtype, length, offset)
        weakref.finalize(array, self._released_extents.append, (start, start + size)).atexit = False
        return array

    def release_memory(self, kept_bytes: int) -> None:
        """Return the pages of the free extents, except for the smallest `kept_bytes`."""
        with self._lock:
            while self._released_extents:
                self._add_extent(*self._released_extents.popleft())
            for size, address in self._free_extents:
                region_index, offset = divmod(address, _REGION_STRIDE)
                start = offset + min(max(kept_bytes, 0), size)
                start += -start % HUGE_PAGE_BYTES
                length = (offset + size - start) // HUGE_PAGE_BYTES * HUGE_PAGE_BYTES
                if length > 0:
                    self._regions[region_index].madvise(mmap.MADV_DONTNEED, start, length)
                kept_bytes -= size

    def _add_region(self, region: mmap.mmap) -> None:
        start = len(self._regions) * _REGION_STRIDE
        self._regions.append(region)
        self.mapped_bytes += len(region)
        self._add_extent(start, start + len(region))

    def _add_extent(self, start: int, stop: int) -> None:
        if start in self._start_by_stop:
            start = self._start_by_stop[start]
            self._remove_extent(start)
        if stop in self._stop_by_start:
            stop = self._remove_extent(stop)
        self._stop_by_start[start], self._start_by_stop[stop] = stop, start
        insort(self._free_extents, (stop - start, start))

    def _remove_extent(self, start: int) -> int:
        stop = self._stop_by_start.pop(start)
        del self._start_by_stop[stop]
        del self._free_extents[bisect_left(self._free_extents, (stop - start, start))]
        return stop


def _map_region(byte_count: int) -> mmap.mmap:
    try:
        region = mmap.mmap(-1, byte_count + -byte_count % HUGE_PAGE_BYTES, mmap.MAP_PRIVATE)
    except OSError as error:
        raise MemoryError(f"Cannot map {byte_count} bytes.") from error
    with suppress(OSError):  # the kernel has no transparent huge pages
        region.madvise(mmap.MADV_HUGEPAGE)
    return region


POOL = MemoryPool()
allocate_array = POOL.allocate_array


def copy_array(values: NDArray[Any], dtype: DTypeLike) -> NDArray[Any]:
    copy = allocate_array(len(values), dtype)
    copy[:] = values
    return copy
