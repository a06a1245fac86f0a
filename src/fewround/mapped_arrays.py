"""Constant arrays outside the heap, in which arrays that are replaced would leave large gaps."""

import mmap
import resource
import tempfile
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import accumulate
from pathlib import Path
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from fewround.cache_files import PRIVATE_DIRECTORY_MODE

_MINIMUM_MAPPED_BYTES = 2**16
_MINIMUM_FILE_BYTES = 2**23
_ALIGNMENT = 64
_VERIFIED_BYTES = 2**23  # that are resident at once
_MAXIMUM_SESSION_BYTES = 2**29  # that stay resident in a `ReadSession`


class MappingCorruptionError(Exception):
    """The disk has returned other bytes than those that were written."""


class MappedArrays:
    """Copies of one-dimensional arrays. Large ones are resident only until `release_pages`.

    They are in a file of `tempfile.gettempdir()` that has no name, so no other process can change
    or truncate it. If it cannot be written, or without `may_use_file`, they stay in memory.
    """

    def __init__(self, arrays: Iterable[NDArray[Any]], may_use_file: bool = True) -> None:
        self.arrays = list(arrays)
        self._file_mapping: mmap.mmap | None = None
        self._checksum = 0
        self.keeps_pages = False
        sizes = (array.nbytes + -array.nbytes % _ALIGNMENT for array in self.arrays)
        *offsets, byte_count = 0, *accumulate(sizes)
        if byte_count < _MINIMUM_MAPPED_BYTES:
            return
        if may_use_file and byte_count >= _MINIMUM_FILE_BYTES:
            with suppress(OSError):
                self._file_mapping, self._checksum = _map_file(self.arrays)
        mapping = self._file_mapping or mmap.mmap(-1, byte_count, mmap.MAP_PRIVATE)
        for index, (array, offset) in enumerate(zip(self.arrays, offsets, strict=True)):
            mapped = self.arrays[index] = np.frombuffer(mapping, array.dtype, len(array), offset)
            if mapping is not self._file_mapping:
                mapped[:] = array
                mapped.flags.writeable = False

    @property
    def file_byte_count(self) -> int:
        return len(self._file_mapping) if self._file_mapping else 0

    def release_pages(self) -> None:
        """Leave the pages that have been read to the kernel's cache. The arrays stay valid."""
        if self._file_mapping and not self.keeps_pages:
            self._file_mapping.madvise(mmap.MADV_DONTNEED)

    def verify_checksum(self) -> None:
        """Raise `MappingCorruptionError` if the arrays' file has changed."""
        if not self._file_mapping:
            return
        digest, content = xxhash.xxh3_64(), memoryview(self._file_mapping)
        for start in range(0, len(content), _VERIFIED_BYTES):
            digest.update(content[start : start + _VERIFIED_BYTES])
            self.release_pages()
        if digest.intdigest() != self._checksum:
            raise MappingCorruptionError(f"A temporary file in {tempfile.gettempdir()} is corrupt.")


@contextmanager
def verify_on_exit(storages: Iterable[MappedArrays]) -> Iterator[None]:
    """Verify what the body has read, also after an error, which corrupt arrays can cause."""
    try:
        yield
    finally:
        for storage in storages:
            storage.verify_checksum()


class ReadSession:
    """Verifies `storages` after their first reads, and again only if the disk has been read.

    No other process can open their files. So without a read from the disk by this process, the
    kernel's cache still has the pages that were verified. Within `with`, they stay resident.
    """

    def __init__(self, storages: Sequence[MappedArrays]) -> None:
        self._storages = storages
        self._disk_reads: tuple[int, int] | None = None  # before the last verification

    def __enter__(self) -> None:
        byte_counts = accumulate(storage.file_byte_count for storage in self._storages)
        for storage, byte_count in zip(self._storages, byte_counts, strict=True):
            storage.keeps_pages = byte_count <= _MAXIMUM_SESSION_BYTES

    def __exit__(self, *_: object) -> None:
        """The pages stay resident until the next `release_pages`, which takes milliseconds."""
        for storage in self._storages:
            storage.keeps_pages = False

    @contextmanager
    def verify_on_exit(self) -> Iterator[None]:
        """Verify what has been read, also after an error, which corrupt arrays can cause."""
        try:
            yield
        finally:
            self._verify_reads()

    def _verify_reads(self) -> None:
        usage = resource.getrusage(resource.RUSAGE_SELF)
        if (disk_reads := (usage.ru_majflt, usage.ru_inblock)) != self._disk_reads:
            for storage in self._storages:
                storage.verify_checksum()
            self._disk_reads = disk_reads


def _map_file(arrays: Sequence[NDArray[Any]]) -> tuple[mmap.mmap, int]:
    """Return a mapping of the aligned `arrays`, and its checksum."""
    Path(tempfile.gettempdir()).mkdir(PRIVATE_DIRECTORY_MODE, parents=True, exist_ok=True)
    digest = xxhash.xxh3_64()
    with tempfile.TemporaryFile() as file:
        for array in arrays:
            padding = memoryview(bytes(-array.nbytes % _ALIGNMENT))
            for content in (np.ascontiguousarray(array).view(np.uint8).data, padding):
                file.write(content)
                digest.update(content)
        file.flush()
        return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ), digest.intdigest()
