"""Constant arrays outside the heap, in which arrays that are replaced would leave large gaps."""

import mmap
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

    def release_pages(self) -> None:
        """Leave the pages that have been read to the kernel's cache. The arrays stay valid."""
        if self._file_mapping:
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
