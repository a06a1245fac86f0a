"""Memory in which a relay leaves the sums of replies, so that the leader adds them without a copy.

The relay writes a range only while it is free, and it becomes free only once the leader has no
array on it. The leader's arrays outlast the relay. See journal/leader-messages.md.
"""

import mmap
import os
import struct
import weakref
from collections import deque
from collections.abc import Iterable

import numpy as np
from msgspec.msgpack import Ext

from fewround.protocol.aggregate import FloatArray
from fewround.protocol.codec import EXTERNAL_EXTENSION

MINIMUM_SHARED_BYTES = _UNIT_BYTES = 2**13
_CAPACITY_BYTES = 2**25  # while it is full, replies pass through the channel
_LOCATION = struct.Struct("<II")  # the offset in bytes, and the number of sums


def create_memory() -> int:
    """Return a descriptor. Only the pages that have been written take memory."""
    descriptor = os.memfd_create("fewround-sums")
    try:
        os.ftruncate(descriptor, _CAPACITY_BYTES)
    except OSError:
        os.close(descriptor)
        raise
    return descriptor


class SumsWriter:
    """The relay's end."""

    def __init__(self, descriptor: int) -> None:
        self._memory = mmap.mmap(descriptor, 0)
        self._is_used = bytearray(len(self._memory) // _UNIT_BYTES)
        self._unit_counts: dict[int, int] = {}  # by the offset of each used range

    def write_sums(self, sums: FloatArray) -> Ext | None:
        """Return the value for `SumsReader.read_sums`, or None if no range is free."""
        count = -(-sums.nbytes // _UNIT_BYTES)
        # The search for one byte is far faster, and skips the used prefix.
        if (start := self._is_used.find(bytes(count), max(self._is_used.find(0), 0))) < 0:
            return None
        self._is_used[start : start + count], offset = b"\1" * count, start * _UNIT_BYTES
        self._unit_counts[offset] = count
        self._memory[offset : offset + sums.nbytes] = sums.data
        return Ext(EXTERNAL_EXTENSION, _LOCATION.pack(offset, sums.size))

    def free_ranges(self, offsets: Iterable[int]) -> None:
        for offset in offsets:
            start, count = offset // _UNIT_BYTES, self._unit_counts.pop(offset)
            self._is_used[start : start + count] = bytes(count)


class SumsReader:
    """The leader's end."""

    def __init__(self, descriptor: int) -> None:
        self._memory = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)
        self._references: dict[int, weakref.ref[FloatArray]] = {}  # by offset
        self._unused_offsets: deque[int] = deque()  # any thread may drop an array

    def read_sums(self, location: memoryview) -> FloatArray:
        """Return a read-only array. Each view of it keeps it alive."""
        offset, size = _LOCATION.unpack(location)
        sums = np.frombuffer(self._memory, np.float64, size, offset)
        unused_offsets = self._unused_offsets
        self._references[offset] = weakref.ref(sums, lambda _: unused_offsets.append(offset))
        return sums

    def pop_unused_offsets(self) -> list[int]:
        """Return the argument of the next `SumsWriter.free_ranges`."""
        return [self._unused_offsets.popleft() for _ in range(len(self._unused_offsets))]
