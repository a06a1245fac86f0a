"""Faults in the memory that blocks will need once they are decoded. See journal/column-cache.md."""

import threading
from collections.abc import Iterable

import psutil

from fewround.columns.memory import HUGE_PAGE_BYTES, POOL, REGION_BYTES
from fewround.storage.records import BlockFile

_BYTES_PER_ROW = 40  # of a typical model's columns, whatever the number of columns in the file
_LOCK = threading.Lock()


def estimate_decoded_bytes(files: Iterable[BlockFile]) -> int:
    return sum(min(2 * file.size, _BYTES_PER_ROW * (file.stop - file.start)) for file in files)


def extend_reservation(byte_count: int) -> bool:
    """Add a region to a pool of fewer than `byte_count` bytes, and return whether it did."""
    with _LOCK:
        size = min(byte_count - POOL.mapped_bytes, REGION_BYTES)
        if size < 4 * HUGE_PAGE_BYTES:
            return False
        memory = psutil.virtual_memory()
        if memory.available < memory.total // 4:
            return False
        POOL.reserve_region(size)
        return True
