"""Faults in the memory that blocks will need once they are decoded. See journal/column-cache.md."""

import threading
from collections.abc import Iterable

import psutil

from fewround.columns.memory import HUGE_PAGE_BYTES, POOL, REGION_BYTES
from fewround.storage.records import BlockFile

_BYTES_PER_ROW = 32  # of a typical model's columns, whatever the number of columns in the file
_BYTES_PER_VALUE = 3
_LOCK = threading.Lock()


def estimate_decoded_bytes(files: Iterable[BlockFile]) -> int:
    """A file's size is only a lower bound: the columns of policy-months are six times as large."""
    byte_count = 0
    for file in files:
        row_count = file.stop - file.start
        column_bytes = _BYTES_PER_VALUE * len(file.column_names) * row_count
        byte_count += min(max(2 * file.size, column_bytes), _BYTES_PER_ROW * row_count)
    return byte_count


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
