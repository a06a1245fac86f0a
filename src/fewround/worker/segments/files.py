"""The buffers of segments as files: written with a checksum, verified by reading, then mapped."""

import mmap
import os
import time
import weakref
from collections.abc import Callable
from contextlib import AbstractContextManager, suppress
from pathlib import Path

import numpy as np
import xxhash

from fewround.worker.segments.records import BufferRecord

_LOOKUP_INTERVAL_SECONDS = 1.0  # a look-up of all pages takes 9 ms for each GB
_READ_BYTES = 2**20  # they are hashed while they are in the processor's cache

# Returns a context that waits for the core, and applies the timeout of a disk access to its body.
DiskGuard = Callable[[], AbstractContextManager[None]]


class PackingError(Exception):
    """Some rows cannot be packed, as when a segment does not fit."""


class BufferFile:
    """An open file, which no process should change. One without a path is in memory."""

    def __init__(self, descriptor: int, record: BufferRecord) -> None:
        self.record = record
        self.use_time = time.monotonic()
        self.is_resident = False  # whether its pages stay mapped between tasks
        self._descriptor = descriptor
        self._mapping: mmap.mmap | None = None
        self._lookup_time = time.monotonic()
        self._is_fully_mapped = False  # since its last verification
        weakref.finalize(self, os.close, descriptor)
        self._signature = self._read_signature()

    @classmethod
    def open_file(cls, path: Path, record: BufferRecord) -> "BufferFile":
        return cls(os.open(path, os.O_RDONLY), record)

    @property
    def is_unchanged(self) -> bool:
        return self._read_signature() == self._signature

    def verify_content(self, guard: DiskGuard) -> bool:
        """It reads the file, since a disk's error in a mapping would end the process."""
        checksum, buffer, offset = xxhash.xxh3_128(), memoryview(bytearray(_READ_BYTES)), 0
        while True:
            with guard():
                byte_count = os.preadv(self._descriptor, [buffer], offset)
            if not byte_count:
                return BufferRecord(offset, checksum.digest()) == self.record and self.is_unchanged
            checksum.update(buffer[:byte_count])
            offset += byte_count

    def check_content(self, guard: DiskGuard) -> bool:
        """Return whether it is intact. Pages that have stayed mapped need no new checksum."""
        with suppress(OSError):
            return self.is_unchanged and (self._has_all_pages() or self.verify_content(guard))
        return False

    def map_pages(self) -> None:
        """Map each page of a resident file, which has just passed `check_content`."""
        if self.is_resident and self._mapping is not None and not self._is_fully_mapped:
            np.frombuffer(self._mapping, np.uint8)[:: mmap.PAGESIZE].max()
            self._is_fully_mapped = True

    def get_mapping(self) -> mmap.mmap:
        if self._mapping is None:
            flags = mmap.MAP_SHARED | mmap.MAP_POPULATE * self.is_resident
            self._mapping = mmap.mmap(self._descriptor, 0, flags, mmap.PROT_READ)
            self._is_fully_mapped = self.is_resident
        return self._mapping

    def release_pages(self) -> None:
        """Leave the pages to the kernel's cache. The mapping stays valid."""
        if self._mapping is not None:
            self._is_fully_mapped = False
            self._mapping.madvise(mmap.MADV_DONTNEED)

    def _has_all_pages(self) -> bool:
        """Return False if the kernel has reclaimed a page, since the disk may damage it."""
        is_due = time.monotonic() - self._lookup_time >= _LOOKUP_INTERVAL_SECONDS
        if is_due and self._is_fully_mapped and self._mapping is not None:
            self._is_fully_mapped = _are_pages_present(self._mapping)
            self._lookup_time = time.monotonic()
        return self._is_fully_mapped

    def _read_signature(self) -> tuple[int, int]:
        status = os.fstat(self._descriptor)
        return status.st_size, status.st_mtime_ns


class BufferOutput:
    """The `OutputFile` of a new buffer, at `path` or in memory."""

    def __init__(
        self, path: Path | None, reserve_space: Callable[[int], bool], guard: DiskGuard
    ) -> None:
        self.byte_count = 0
        self._reserve_space = reserve_space
        self._guard = guard
        self._checksum = xxhash.xxh3_128()
        flags = os.O_RDWR | os.O_CREAT | os.O_EXCL
        self._descriptor = os.open(path, flags, 0o600) if path else os.memfd_create("segment")
        weakref.finalize(self, os.close, self._descriptor)

    def write(self, content: bytes | memoryview) -> None:
        unwritten = memoryview(content)
        self._checksum.update(unwritten)
        self.byte_count += len(unwritten)
        with self._guard():
            if not self._reserve_space(len(unwritten)):
                raise PackingError("The segment exceeds the space that is left.")
            while unwritten:
                unwritten = unwritten[os.write(self._descriptor, unwritten) :]

    def finish_file(self) -> BufferFile:
        record = BufferRecord(self.byte_count, self._checksum.digest())
        return BufferFile(os.dup(self._descriptor), record)


def _are_pages_present(mapping: mmap.mmap) -> bool:
    """The page map has a word for each page, whose highest bit is set if it is present."""
    first_page = np.frombuffer(mapping, np.uint8).ctypes.data // mmap.PAGESIZE
    byte_count = 8 * -(-len(mapping) // mmap.PAGESIZE)
    with suppress(OSError), Path("/proc/self/pagemap").open("rb", buffering=0) as file:
        content = os.pread(file.fileno(), byte_count, 8 * first_page)
        return len(content) == byte_count and bool(np.frombuffer(content, np.int64).max() < 0)
    return False
