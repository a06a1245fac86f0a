"""The buffers of segments as files.

A file on disk is never mapped, since its pages could change after their verification. It is read
into private memory, which `BufferReader` verifies.
"""

import mmap
import os
import time
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.segments.buffers import (
    CHECKSUM_BYTES,
    BufferDamagedError,
    BufferReader,
    InputBuffer,
    StoredArray,
)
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


@dataclass(slots=True)
class _Resident:
    """What a `BufferFile` keeps of one item."""

    arrays: dict[StoredArray, NDArray[Any] | None]  # None until it is read
    missing_bytes: int  # of the other arrays
    is_loaded: bool = False
    item: Any = None  # only if no array is missing


class BufferFile(Sequence[Any]):
    """The items of an open buffer. It keeps their *resident* arrays, and a task reads the others.

    Each item has about the same share of resident bytes, so a task needs little further memory.
    """

    def __init__(
        self,
        buffer: InputBuffer,
        record: BufferRecord,
        is_main: bool,
        on_damage: Callable[[BufferRecord], None],
    ) -> None:
        self.record, self.is_main = record, is_main
        self.use_time = time.monotonic()
        self.is_borrowed = True  # whether its latest uses were for another worker's rows
        self.reader = BufferReader(buffer, is_main, record.checksum)
        self._on_damage = on_damage
        self._item_bytes = [_count_bytes(item.arrays) for item in self.reader.items]
        self.evictable_bytes = self.missing_bytes = sum(self._item_bytes)  # not the footer's
        object_bytes = sum(x.object_bytes for item in self.reader.items for x in item.arrays)
        self.total_bytes = record.byte_count + object_bytes
        self._limit_bytes = 0
        self._residents = [_Resident({}, size) for size in self._item_bytes]  # by item

    def __len__(self) -> int:
        return len(self.reader.items)

    def __iter__(self) -> Iterator[Any]:
        return map(self.__getitem__, range(len(self)))

    def __getitem__(self, index: Any) -> Any:
        if (resident := self._residents[index]).missing_bytes:
            read_item = partial(self._read_item, index)
            key = self.record, index
            return get_task_memory().load_item(key, resident.missing_bytes, read_item)
        if resident.item is None:
            resident.item = self._read_item(index)
        return resident.item

    @property
    def resident_bytes(self) -> int:
        return self.total_bytes - self.missing_bytes

    def count_loaded_bytes(self) -> int:
        """Return `resident_bytes` without the arrays that have not been read yet."""
        pending = [list(item.arrays.items()) for item in self._residents if not item.is_loaded]
        unread = (stored for items in pending for stored, array in items if array is None)
        return self.resident_bytes - _count_bytes(unread)

    def limit_arrays(self, limit_bytes: int) -> None:
        """Choose resident arrays of at most `limit_bytes`. A task keeps those that it is using."""
        if limit_bytes == self._limit_bytes:
            return
        self._limit_bytes, remaining_bytes = limit_bytes, self.evictable_bytes
        for index, size in enumerate(self._item_bytes):
            former, arrays = self._residents[index].arrays, {}
            free_bytes = limit_bytes * size // max(remaining_bytes, 1)
            missing_bytes = size
            for stored in sorted(
                self.reader.items[index].arrays, key=lambda x: (x not in former, -x.memory_bytes)
            ):
                if stored.memory_bytes <= free_bytes:
                    arrays[stored] = former.get(stored)
                    free_bytes -= stored.memory_bytes
                    missing_bytes -= stored.memory_bytes
            if arrays.keys() != former.keys():
                self._residents[index] = _Resident(arrays, missing_bytes)
            limit_bytes -= size - missing_bytes
            remaining_bytes -= size
        self.missing_bytes = sum(resident.missing_bytes for resident in self._residents)

    def load_arrays(self) -> None:
        for index in range(len(self)):
            with self._report_damage():
                self._load_arrays(index)

    def _load_arrays(self, index: int) -> None:
        """The resident arrays may change whenever a read pauses."""
        while not (resident := self._residents[index]).is_loaded:
            if stored := next((x for x, array in resident.arrays.items() if array is None), None):
                resident.arrays[stored] = self.reader.read_array(stored)
            else:
                resident.is_loaded = True

    def _read_item(self, index: int) -> Any:
        with self._report_damage():
            self._load_arrays(index)
            return self.reader.read_item(index)

    @contextmanager
    def _report_damage(self) -> Iterator[None]:
        try:
            yield
        except BufferDamagedError:
            self._on_damage(self.record)
            raise


def _count_bytes(arrays: Iterable[StoredArray]) -> int:
    return sum(stored.memory_bytes for stored in arrays)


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
