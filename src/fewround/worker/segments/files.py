"""The buffers of segments as files.

A file on disk is never mapped, since its pages could change after their verification. It is read
into private memory, which `BufferReader` verifies.
"""

import mmap
import os
import time
import weakref
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from fewround.segments.buffers import CHECKSUM_BYTES, BufferDamagedError, BufferReader, InputBuffer
from fewround.segments.scratch import allocate_untouched
from fewround.worker.segments.records import BufferRecord
from fewround.worker.segments.task_memory import DiskGuard, get_task_memory

_READ_BYTES = 2**23  # between two checks for an interrupt
_MINIMUM_MAPPED_BYTES = 2**16  # smaller arrays are on the heap


class PackingError(Exception):
    """Some rows cannot be packed, as when a segment does not fit."""


class _DiskBuffer:
    """The `InputBuffer` of an open file, whose descriptor it closes."""

    def __init__(self, descriptor: int, byte_count: int) -> None:
        self._descriptor, self._byte_count = descriptor, byte_count
        weakref.finalize(self, os.close, descriptor)

    def __len__(self) -> int:
        return self._byte_count

    def __getitem__(self, byte_range: slice) -> memoryview:
        offset, size = byte_range.start, byte_range.stop - byte_range.start
        allocate = allocate_untouched if size >= _MINIMUM_MAPPED_BYTES else np.empty
        content = unread = allocate(size, np.uint8).data
        while unread:
            with get_task_memory().guard():
                try:
                    count = os.preadv(self._descriptor, [unread[:_READ_BYTES]], offset)
                except OSError as error:
                    raise BufferDamagedError(str(error)) from error
            if not count:
                raise BufferDamagedError(f"The file ends at offset {offset}.")
            unread, offset = unread[count:], offset + count
        return content


class BufferFile(Sequence[Any]):
    """The items of an open buffer. Each task reads those that it needs and finds absent."""

    def __init__(
        self,
        buffer: InputBuffer,
        record: BufferRecord,
        is_main: bool,
        on_damage: Callable[[BufferRecord], None],
    ) -> None:
        self.record = record
        self.use_time = time.monotonic()
        self.is_borrowed = True  # whether its latest uses were for another worker's rows
        self.resident_indices: frozenset[int] = frozenset()  # of the items that it keeps
        self.reader = BufferReader(buffer, is_main, record.checksum)
        self._on_damage = on_damage
        self._items: dict[int, Any] = {}

    def __len__(self) -> int:
        return len(self.reader.items)

    def __iter__(self) -> Iterator[Any]:
        return map(self.__getitem__, range(len(self)))

    def __getitem__(self, index: Any) -> Any:
        byte_count = self.reader.items[index].byte_count
        if (item := self._items.get(index)) is not None:
            return item
        if index not in self.resident_indices:
            read_item = partial(self._read_item, index)
            return get_task_memory().load_item((self.record, index), byte_count, read_item)
        item = self._read_item(index)
        return self._items.setdefault(index, item) if index in self.resident_indices else item

    @property
    def resident_bytes(self) -> int:
        return sum(self.reader.items[index].byte_count for index in self.resident_indices)

    def admit_items(self, byte_count: float) -> None:
        """Make further items resident, as far as `byte_count` bytes allow."""
        for index, item in enumerate(self.reader.items):
            if index not in self.resident_indices and item.byte_count <= byte_count:
                self.resident_indices |= {index}
                byte_count -= item.byte_count

    def load_items(self) -> None:
        for index in sorted(self.resident_indices - self._items.keys()):
            self[index]

    def release_items(self) -> None:
        """A task keeps the item that it is using."""
        self.resident_indices, self._items = frozenset(), {}

    def _read_item(self, index: int) -> Any:
        try:
            return self.reader.read_item(index)
        except BufferDamagedError:
            self._on_damage(self.record)
            raise


def open_buffer(path: Path, record: BufferRecord) -> InputBuffer:
    return _DiskBuffer(os.open(path, os.O_RDONLY), record.byte_count)


class BufferOutput:
    """The `OutputFile` of a new buffer, at `path` or in memory."""

    def __init__(
        self, path: Path | None, reserve_space: Callable[[int], bool], guard: DiskGuard
    ) -> None:
        self.byte_count = 0
        self._is_in_memory = path is None
        self._reserve_space = reserve_space
        self._guard = guard
        self._last_bytes = b""
        flags = os.O_RDWR | os.O_CREAT | os.O_EXCL
        self._descriptor = os.open(path, flags, 0o600) if path else os.memfd_create("segment")
        weakref.finalize(self, os.close, self._descriptor)

    def write(self, content: bytes | memoryview) -> None:
        unwritten = memoryview(content)
        self._last_bytes = bytes(unwritten[-CHECKSUM_BYTES:])
        self.byte_count += len(unwritten)
        with self._guard():
            if not self._reserve_space(len(unwritten)):
                raise PackingError("The segment exceeds the space that is left.")
            while unwritten:
                unwritten = unwritten[os.write(self._descriptor, unwritten) :]

    def finish_buffer(self) -> tuple[InputBuffer, BufferRecord]:
        """The last write must have been the footer, which ends with the checksum."""
        record = BufferRecord(self.byte_count, self._last_bytes)
        if not self._is_in_memory:
            return _DiskBuffer(os.dup(self._descriptor), self.byte_count), record
        flags = mmap.MAP_SHARED | mmap.MAP_POPULATE
        return memoryview(mmap.mmap(self._descriptor, 0, flags, mmap.PROT_READ)), record
