"""A builder's large arrays. The first write to a page can cost more than packing its rows."""

import mmap
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

_HUGE_PAGE_MINIMUM_BYTES = 2**22


def allocate_untouched(length: int, dtype: DTypeLike, has_huge_pages: bool = True) -> NDArray[Any]:
    """Return aligned zeros, which take memory only where they are used."""
    byte_count = length * np.dtype(dtype).itemsize
    try:
        mapping = mmap.mmap(-1, max(byte_count, 1), mmap.MAP_PRIVATE)
    except OSError as error:
        raise MemoryError(f"Cannot map {byte_count} bytes.") from error
    if byte_count >= _HUGE_PAGE_MINIMUM_BYTES:
        with suppress(OSError):  # the kernel has no transparent huge pages
            mapping.madvise(mmap.MADV_HUGEPAGE if has_huge_pages else mmap.MADV_NOHUGEPAGE)
    return np.frombuffer(mapping, dtype, length)


class Scratch:
    """Buffers that parts, and builders that do not overlap in time, use one after another."""

    def __init__(self) -> None:
        self._buffers: dict[object, NDArray[np.uint8]] = {}
        self._limit_bytes = 0

    def set_limit(self, limit_bytes: int) -> None:
        """Free the buffers if the next builder has a lower limit than the one that used them."""
        if limit_bytes < self._limit_bytes:
            self._buffers.clear()
        self._limit_bytes = limit_bytes

    def get_array(
        self, name: object, length: int, dtype: DTypeLike, has_huge_pages: bool = True
    ) -> NDArray[Any]:
        """Return an uninitialized array, which overwrites the previous one of this `name`."""
        byte_count = length * np.dtype(dtype).itemsize
        if name not in self._buffers or len(self._buffers[name]) < byte_count:
            self._buffers[name] = allocate_untouched(byte_count, np.uint8, has_huge_pages)
        return self._buffers[name][:byte_count].view(dtype)
