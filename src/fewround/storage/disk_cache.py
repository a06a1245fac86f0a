"""Values that are derived from blocks, on the worker's disk. See journal/columns-on-disk.md.

An entry is a cache file: the ids of its blocks and a MessagePack header, each after its size, and
the value's arrays, all aligned to a cache line. It is copied into memory and checked there, never
mapped: a mapped file could change after its check, and an I/O error would end the process.
"""

import math
import os
import shutil
import threading
import time
from collections.abc import Iterable, Set
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import msgspec
import numpy as np
import xxhash

from fewround.cache_files import (
    HEADER_BYTES,
    PRIVATE_DIRECTORY_MODE,
    read_cache_file,
    remove_abandoned_files,
    write_cache_file,
)
from fewround.columns.memory import allocate_array
from fewround.storage.checksums import prefetch_file
from fewround.storage.derived_store import compute_code_version

_ALIGNMENT = 64
_SIZE_BYTES = 8
_ARRAY_EXTENSION, _LABELS_EXTENSION = 1, 2
_RESERVE_SHARE, _MAXIMUM_RESERVE_BYTES = 0.05, 2**31  # of the file system, which stay free
_UNUSED_SECONDS = 3 * 86400.0  # a full cache evicts only older entries, so a scan keeps its share
_RECOUNT_SECONDS = 10.0  # for which a full cache is not counted again
_ALLOWANCE_SHARE = 1 / 16  # of the quota: what all processes may write between their counts
_RECOUNT_FREE_SHARE = 15 / 16  # `shrink_to_quota` counts when the free space falls to this share

_Value = TypeVar("_Value")


class _Entry(NamedTuple):
    use_time: float
    byte_count: int
    name: str


class DiskCache:
    """Thread-safe, and `process_count` processes may share `directory`.

    It uses at most `capacity_bytes`, or by default no more than the space that it leaves free.
    The caller must check that it still holds the rows of a value that it loads.
    """

    def __init__(
        self, directory: Path | None = None, capacity_bytes: int | None = 0, process_count: int = 1
    ) -> None:
        self._directory = directory or Path(os.devnull)
        self.is_enabled = directory is not None and capacity_bytes != 0
        self._capacity_bytes = capacity_bytes
        self.process_count = process_count
        self._lock = threading.Lock()
        self._quota_bytes = self._used_bytes = self._allowance_bytes = 0
        self._counted_at = -_RECOUNT_SECONDS
        self._free_bytes = math.inf  # the most since `shrink_to_quota` last counted the entries

    def has_value(self, block_id: str, key: str) -> bool:
        return self.is_enabled and os.access(self._get_path(block_id, key), os.R_OK)

    def load_value(self, block_id: str, key: str, value_type: type[_Value]) -> _Value | None:
        """Return None if the entry is absent, damaged or from another release."""
        if not self.is_enabled:
            return None
        path = self._get_path(block_id, key)
        payload = read_cache_file(path, _get_checksum_key(block_id, key), _allocate_buffer)
        with suppress(OSError):
            if payload is None:
                os.unlink(path)  # noqa: PTH108  # so that `has_value` lets it be saved again
            else:
                os.utime(path)
        return None if payload is None else _decode_value(payload, value_type)

    def save_value(
        self,
        block_id: str,
        key: str,
        value: object,
        quota_share: float = 1.0,
        block_ids: Iterable[str] = (),
    ) -> bool:
        """Return False if the write fails, or if the cache would exceed `quota_share` of its quota.

        `value` is what msgspec can encode, with any NumPy arrays of numbers or of strings.
        `block_ids` are any further blocks from which it is derived.
        """
        if not self.is_enabled:
            return False
        parts = [_encode_section(" ".join(block_ids).encode()), *_encode_value(value)]
        with suppress(OSError):
            self._directory.mkdir(PRIVATE_DIRECTORY_MODE, parents=True, exist_ok=True)
            if self._reserve_space(HEADER_BYTES + sum(map(len, parts)), quota_share):
                path = self._get_path(block_id, key)
                return write_cache_file(path, _get_checksum_key(block_id, key), parts)
        return False

    def evict_pages(self, block_id: str, key: str) -> None:
        """Write an entry to the device and drop it from the page cache, to time the device."""
        with suppress(OSError), open(self._get_path(block_id, key), "rb") as file:  # noqa: PTH123
            os.fdatasync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def prefetch_value(self, block_id: str, key: str) -> None:
        if self.is_enabled:
            prefetch_file(self._get_path(block_id, key))

    def retain_blocks(self, block_ids: Set[str]) -> None:
        """Delete each entry that is derived from any other block."""
        prefixes = set(map(_hash_text, block_ids))
        with suppress(OSError):
            remove_abandoned_files(self._directory)
            for path in self._directory.glob("[!.]*"):
                with suppress(FileNotFoundError):  # another process has removed it
                    has_first_block = path.name.partition("-")[0] in prefixes
                    if not (has_first_block and _read_block_ids(path) <= block_ids):
                        path.unlink()

    def shrink_to_quota(self) -> None:
        """Remove the least recently used entries, if the free space has fallen."""
        with suppress(OSError):
            free_bytes = shutil.disk_usage(self._directory).free
            if free_bytes > _RECOUNT_FREE_SHARE * self._free_bytes:
                self._free_bytes = max(self._free_bytes, free_bytes)
                return
            entries = self._list_entries()
            used_bytes = sum(entry.byte_count for entry in entries)
            quota_bytes = self._compute_quota(used_bytes)
            for entry in entries:
                if used_bytes > quota_bytes and not entry.name.startswith("."):
                    Path(self._directory, entry.name).unlink(missing_ok=True)
                    used_bytes -= entry.byte_count
            self._free_bytes = free_bytes

    def _get_path(self, block_id: str, key: str) -> str:
        return f"{self._directory}/{_hash_text(block_id)}-{_hash_text(key)}"

    def _reserve_space(self, byte_count: int, quota_share: float) -> bool:
        """Count the directory only when this process has written its allowance."""
        with self._lock:
            is_recent = time.monotonic() - self._counted_at < _RECOUNT_SECONDS
            if is_recent and not self._has_space(byte_count, quota_share):
                return False
            if not is_recent or byte_count > self._allowance_bytes:
                self._count_space(byte_count, quota_share)
            if not self._has_space(byte_count, quota_share):
                return False
            self._used_bytes += byte_count
            self._allowance_bytes -= byte_count
            return True

    def _has_space(self, byte_count: int, quota_share: float) -> bool:
        limit = self._quota_bytes * (1 - _ALLOWANCE_SHARE) * quota_share
        return self._used_bytes + byte_count <= limit

    def _count_space(self, byte_count: int, quota_share: float) -> None:
        entries = self._list_entries()
        self._used_bytes = sum(entry.byte_count for entry in entries)
        self._quota_bytes = self._compute_quota(self._used_bytes)
        self._allowance_bytes = int(self._quota_bytes * _ALLOWANCE_SHARE / self.process_count)
        self._counted_at = time.monotonic()
        for entry in entries:
            is_unused = abs(time.time() - entry.use_time) > _UNUSED_SECONDS
            if is_unused and not self._has_space(byte_count + self._allowance_bytes, quota_share):
                Path(self._directory, entry.name).unlink(missing_ok=True)
                self._used_bytes -= entry.byte_count

    def _compute_quota(self, used_bytes: int) -> int:
        disk = shutil.disk_usage(self._directory)
        reserve_bytes = min(int(_RESERVE_SHARE * disk.total), _MAXIMUM_RESERVE_BYTES)
        usable_bytes = used_bytes + disk.free - reserve_bytes
        if self._capacity_bytes is None:
            return usable_bytes // 2
        return min(usable_bytes, self._capacity_bytes)

    def _list_entries(self) -> list[_Entry]:
        """Return the files, least recently used first."""
        entries = []
        with os.scandir(self._directory) as items:
            for item in items:
                with suppress(OSError):  # another process has renamed or removed it
                    status = item.stat()
                    entries.append(_Entry(status.st_mtime, status.st_size, item.name))
        return sorted(entries)


def _hash_text(text: str) -> str:
    return xxhash.xxh3_128_hexdigest(text.encode())


def _get_checksum_key(block_id: str, key: str) -> str:
    return f"{compute_code_version().hex()} {block_id} {key}"


def _allocate_buffer(byte_count: int) -> memoryview:
    return allocate_array(byte_count, np.uint8).data


def _encode_value(value: object) -> list[bytes | memoryview]:
    parts: list[bytes | memoryview] = []

    def encode_array(array: Any) -> Any:
        if isinstance(array, np.generic):
            return array.item()
        if array.dtype == object:
            return msgspec.msgpack.Ext(_LABELS_EXTENSION, msgspec.msgpack.encode(array.tolist()))
        location = (array.dtype.str, array.shape, sum(map(len, parts)))
        content = np.ascontiguousarray(array).reshape(-1).view(np.uint8).data
        parts.extend((content, bytes(-len(content) % _ALIGNMENT)))
        return msgspec.msgpack.Ext(_ARRAY_EXTENSION, msgspec.msgpack.encode(location))

    header = msgspec.msgpack.encode(value, enc_hook=encode_array)
    return [_encode_section(header), *parts]


def _encode_section(content: bytes) -> bytes:
    section = len(content).to_bytes(_SIZE_BYTES, "little") + content
    return section + bytes(-len(section) % _ALIGNMENT)


def _split_section(payload: memoryview) -> tuple[memoryview, memoryview]:
    """Return the content of the first section, and all that follows it."""
    stop = _SIZE_BYTES + int.from_bytes(payload[:_SIZE_BYTES], "little")
    return payload[_SIZE_BYTES:stop], payload[stop + -stop % _ALIGNMENT :]


def _read_block_ids(path: Path) -> set[str]:
    """The entry is not verified. A damaged one, or one of another release, gives invalid ids."""
    with path.open("rb") as file:
        file.seek(HEADER_BYTES)
        byte_count = min(int.from_bytes(file.read(_SIZE_BYTES), "little"), path.stat().st_size)
        return set(file.read(byte_count).decode(errors="replace").split())


def _decode_value(payload: memoryview, value_type: type[_Value]) -> _Value:
    """The arrays are views of `payload`."""
    header, arrays = _split_section(_split_section(payload)[1])

    def decode_array(code: int, content: memoryview) -> Any:
        if code == _LABELS_EXTENSION:
            return np.array(msgspec.msgpack.decode(content), object)
        dtype, shape, offset = msgspec.msgpack.decode(content)
        return np.ndarray(shape, dtype, arrays, offset)

    return msgspec.msgpack.decode(
        header, type=value_type, ext_hook=decode_array, dec_hook=lambda _, array: array
    )
