"""Constant arrays outside the heap, in which arrays that are replaced would leave large gaps."""

import mmap
import tempfile
from collections.abc import Iterable, Sequence
from contextlib import suppress
from itertools import accumulate
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.cache_files import PRIVATE_DIRECTORY_MODE

_MINIMUM_MAPPED_BYTES = 2**16
_MINIMUM_FILE_BYTES = 2**23
_ALIGNMENT = 64


class MappedArrays:
    """Copies of one-dimensional arrays. Large ones are resident only until `release_pages`.

    They are in a file of `tempfile.gettempdir()` that has no name, so no other process can change
    or truncate it. If it cannot be written, or without `may_use_file`, they stay in memory.
    """

    def __init__(self, arrays: Iterable[NDArray[Any]], may_use_file: bool = True) -> None:
        self.arrays = list(arrays)
        self._file_mapping: mmap.mmap | None = None
        sizes = (array.nbytes + -array.nbytes % _ALIGNMENT for array in self.arrays)
        *offsets, byte_count = 0, *accumulate(sizes)
        if byte_count < _MINIMUM_MAPPED_BYTES:
            return
        if may_use_file and byte_count >= _MINIMUM_FILE_BYTES:
            with suppress(OSError):
                self._file_mapping = _map_file(self.arrays, offsets, byte_count)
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


def _map_file(arrays: Sequence[NDArray[Any]], offsets: Sequence[int], size: int) -> mmap.mmap:
    Path(tempfile.gettempdir()).mkdir(PRIVATE_DIRECTORY_MODE, parents=True, exist_ok=True)
    with tempfile.TemporaryFile() as file:
        for array, offset in zip(arrays, offsets, strict=True):
            file.seek(offset)
            file.write(np.ascontiguousarray(array).view(np.uint8).data)
        file.truncate(size)
        return mmap.mmap(file.fileno(), size, access=mmap.ACCESS_READ)
