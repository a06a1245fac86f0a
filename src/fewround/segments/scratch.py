"""A builder's large arrays. The first write to a page can cost more than packing its rows."""

import mmap
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

_HUGE_PAGE_MINIMUM_BYTES = 2**22


def allocate_untouched(length: int, dtype: DTypeLike) -> NDArray[Any]:
    """Return aligned zeros, which take memory only where they are used."""
    byte_count = length * np.dtype(dtype).itemsize
    try:
        mapping = mmap.mmap(-1, max(byte_count, 1), mmap.MAP_PRIVATE)
    except OSError as error:
        raise MemoryError(f"Cannot map {byte_count} bytes.") from error
    if byte_count >= _HUGE_PAGE_MINIMUM_BYTES:
        with suppress(OSError):  # the kernel has no transparent huge pages
            mapping.madvise(mmap.MADV_HUGEPAGE)
    return np.frombuffer(mapping, dtype, length)
