"""A file's identity, and reads that return only the bytes from which it was computed."""

import errno
import io
import os
import stat
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from fewround.blocks.partitions import Partitions
from fewround.columns.memory import allocate_array

READ_BYTES = 2**19  # read at once, and hashed while still in the L2 cache
_EXTENT_BYTES = 2**16  # each extent of a file has its own checksum
_CHECKSUM_BYTES = 8
_PREFETCH_STEP_BYTES = 2**20  # Linux truncates a request to about the device's largest transfer

Signature = tuple[int, int, int, int]


class FileChangedError(Exception):
    """The bytes of a file are no longer those that were hashed."""


def get_signature(status: os.stat_result) -> Signature:
    """`st_dev` is omitted, because a reboot or a remount can change it for all files."""
    return (status.st_ino, status.st_mtime_ns, status.st_size, status.st_ctime_ns)


@contextmanager
def open_regular_file(path: Path | str) -> Iterator[int]:
    """Yield a descriptor. A FIFO that has replaced the file raises instead of blocking."""
    descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    try:
        if not stat.S_ISREG(os.fstat(descriptor).st_mode):
            raise OSError(errno.EINVAL, "not a regular file")
        yield descriptor
    finally:
        os.close(descriptor)


def prefetch_file(path: Path | str) -> int:
    """Have the kernel read a file in the background. Return its size, or 0 after an error."""
    with suppress(OSError), open_regular_file(path) as descriptor:
        size = os.fstat(descriptor).st_size
        for offset in range(0, size, _PREFETCH_STEP_BYTES):
            os.posix_fadvise(descriptor, offset, _PREFETCH_STEP_BYTES, os.POSIX_FADV_WILLNEED)
        return size
    return 0


def hash_file(
    descriptor: int,
    size: int,
    partitions: Partitions,
    on_progress: Callable[[], None] = lambda: None,
) -> tuple[str, bytes]:
    """Return the block identity of the first `size` bytes, and the checksum of each extent."""
    identity = xxhash.xxh3_128()
    checksums = bytearray()
    buffer = memoryview(bytearray(min(size, READ_BYTES)))
    for offset in range(0, size, READ_BYTES):
        content = buffer[: size - offset]
        _read_fully(descriptor, content, offset)
        checksums += _hash_extents(content)
        identity.update(content)
        on_progress()
    if partitions:
        identity.update(msgspec.json.encode(partitions))
    return identity.hexdigest(), bytes(checksums)


def check_digest(path: Path, expected: bytes) -> None:
    """Raise `FileChangedError` or `OSError` unless the file's XXH3-128 digest is `expected`."""
    digest = xxhash.xxh3_128()
    with path.open("rb", buffering=0) as file:
        while content := file.read(READ_BYTES):
            digest.update(content)
    if digest.digest() != expected:
        raise FileChangedError


def _read_fully(descriptor: int, buffer: memoryview, offset: int) -> None:
    """Fill `buffer` from the file at `offset`."""
    position = 0
    while position < len(buffer):
        byte_count = os.preadv(descriptor, [buffer[position:]], offset + position)
        if not byte_count:
            raise FileChangedError
        position += byte_count


def _hash_extents(content: memoryview) -> bytes:
    starts = range(0, len(content), _EXTENT_BYTES)
    return b"".join([xxhash.xxh3_64_digest(content[n : n + _EXTENT_BYTES]) for n in starts])


class VerifiedFile(io.RawIOBase):
    """A read-only file that copies each extent into memory and checks it before returning it."""

    def __init__(self, descriptor: int, size: int, checksums: bytes) -> None:
        self.size = size
        self._descriptor = descriptor
        self._checksums = checksums
        self._position = 0
        self._window_start = 0
        self._window: NDArray[np.uint8] = np.empty(0, np.uint8)  # the extents read last

    def read_range(self, start: int, stop: int) -> NDArray[np.uint8]:
        """Return bytes `start` to `stop`, or to the end of the file. Do not modify them."""
        if start < 0:
            raise ValueError(f"negative file offset {start}")
        stop = min(stop, self.size)
        if start >= stop:
            return self._window[:0]
        if start < self._window_start or stop > self._window_start + len(self._window):
            self._load_window(start - start % _EXTENT_BYTES, stop + -stop % _EXTENT_BYTES)
        return self._window[start - self._window_start : stop - self._window_start]

    def read_footer_bytes(self) -> NDArray[np.uint8]:
        """Return the Parquet footer, followed by the 8 bytes of its size and the magic number."""
        footer_size = int.from_bytes(self.read_range(self.size - 8, self.size - 4).data, "little")
        return self.read_range(max(self.size - 8 - footer_size, 0), self.size)

    def _load_window(self, start: int, stop: int) -> None:
        window = allocate_array(min(stop, self.size) - start, np.uint8)
        self._fill_window(window.data, start)
        self._window_start, self._window = start, window

    def _fill_window(self, window: memoryview, start: int) -> None:
        for offset in range(0, len(window), READ_BYTES):
            content = window[offset : offset + READ_BYTES]
            _read_fully(self._descriptor, content, start + offset)
            self._check_extents(content, start + offset)

    def _check_extents(self, content: memoryview, start: int) -> None:
        index = start // _EXTENT_BYTES * _CHECKSUM_BYTES
        if not self._checksums.startswith(_hash_extents(content), index):
            raise FileChangedError

    def readable(self) -> bool:
        return True

    def read(self, size: int = -1, /) -> bytes:
        data = self.read_range(self._position, self.size if size < 0 else self._position + size)
        self._position += len(data)
        return data.tobytes()

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        self._position = offset + (0, self._position, self.size)[whence]
        return self._position
