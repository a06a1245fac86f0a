"""Results of passes over segments of blocks, on the worker's disk. Any of them may be lost.

A directory has the results of one request, and a cache file that of one *segment*: a set of row
ranges. A segment of level 0 was computed from rows, and any other from segments of the level below.
"""

import os
import shutil
import time
from collections import Counter
from collections.abc import Callable, Hashable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
import structlog
import xxhash

from fewround.blocks.caches.derived_store import compute_code_version
from fewround.blocks.caches.registered_sums import list_registered_directories
from fewround.blocks.checksums import prefetch_file
from fewround.cache_files import (
    PRIVATE_DIRECTORY_MODE,
    read_cache_file,
    remove_abandoned_files,
    write_cache_file,
)
from fewround.protocol.datasets import RowRange

_MINIMUM_FREE_BYTES = 2**28  # no segment is saved on a disk with less free space
# The limits on the directories beside a new one. Those that jobs have used and those that are only
# prepared are counted apart, so that exploratory fits do not evict the sums of a nightly refit.
# Those of registered models count toward no limit.
_MAXIMUM_SPACE_SHARE = 0.25  # of the free space and the store's own
_MAXIMUM_USED_COUNT = 256
_MAXIMUM_UNUSED_COUNT = 64  # a fit prepares up to 3; each eviction lists the files of all
_MAXIMUM_PURPOSE_COUNT = 4
_USED_MARKER, _PREPARED_MARKER = ".used", ".prepared"


class Segment(msgspec.Struct, frozen=True, array_like=True):
    level: int
    ranges: Sequence[RowRange]
    content: memoryview


class _SegmentName(NamedTuple):
    level: int
    range_count: int
    first_range: RowRange
    text: str


_decode_segment = msgspec.msgpack.Decoder(Segment).decode


class BlockResults:
    """The results of the request with the encoded `purpose` and `key`, for one task.

    `is_held` tells whether the worker still has a range in a file that is as it was hashed.
    """

    def __init__(
        self, root: Path, purpose: bytes, key: bytes, is_held: Callable[[RowRange], bool]
    ) -> None:
        digest = xxhash.xxh3_128_hexdigest(compute_code_version() + purpose + key)
        self._root = root
        self._name = f"{xxhash.xxh3_64_hexdigest(purpose)}-{digest}"
        self._directory = root / self._name
        self._is_held = is_held
        self._has_warned = False
        with suppress(OSError):
            os.utime(self._directory)  # eviction starts with the least recently used

    @property
    def directory_name(self) -> str:
        return self._name

    @property
    def is_prepared(self) -> bool:
        return os.access(self._directory / _PREPARED_MARKER, os.F_OK)

    def mark_prepared(self) -> None:
        """Record that all rows that the worker usually reads have had a segment."""
        self._create_marker(_PREPARED_MARKER)

    def mark_used(self) -> None:
        """Record that a job has needed these results."""
        self._create_marker(_USED_MARKER)

    def take_segments(
        self, classes: dict[RowRange, Hashable]
    ) -> Iterator[tuple[Segment, Hashable]]:
        """Yield disjoint segments with their classes, and remove their ranges from `classes`.

        A segment is usable if it is undamaged, and all of its ranges are held and have one class.
        The highest level comes first. The choice depends only on the store and on `classes`.
        """
        indices = {rows: index for index, rows in enumerate(classes)}
        names = [name for name in self._list_names() if name.first_range in indices]
        names.sort(key=lambda x: (indices[x.first_range], -x.range_count, x.text))
        for level in sorted({name.level for name in names}, reverse=True):
            candidates = [x for x in names if x.level == level and x.first_range in classes]
            for name in candidates:  # all reads are queued at once, for an empty page cache
                prefetch_file(f"{self._directory}/{name.text}")
            for name in candidates:
                if name.first_range in classes and (segment := self._load_segment(name)):
                    expected = classes[name.first_range]
                    if all(
                        rows in classes and classes[rows] == expected and self._is_held(rows)
                        for rows in segment.ranges
                    ):
                        for rows in segment.ranges:
                            del classes[rows]
                        yield segment, expected

    def list_missing_ranges(self, ranges: Sequence[RowRange]) -> list[RowRange]:
        classes: dict[RowRange, Hashable] = dict.fromkeys(ranges)
        for _ in self.take_segments(classes):
            pass
        return list(classes)

    def save_segment(self, level: int, ranges: Sequence[RowRange], content: bytes) -> bool:
        """Return False if the disk is nearly full, or the write fails."""
        block_id, start, stop = ranges[0]
        digest = xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(ranges))
        name = f"{level}-{len(ranges)}-{block_id.encode().hex()}-{start}-{stop}-{digest}"
        payload = msgspec.msgpack.encode(Segment(level, ranges, memoryview(content)))
        with suppress(OSError):
            self._create_directory()
            if shutil.disk_usage(self._root).free >= _MINIMUM_FREE_BYTES and write_cache_file(
                f"{self._directory}/{name}", self._name + name, payload
            ):
                return True
        if not self._has_warned:
            self._has_warned = True
            cause = f"the directory is not writable, or has under {_MINIMUM_FREE_BYTES} free bytes"
            structlog.get_logger().warning("sums_not_stored", path=str(self._root), cause=cause)
        return False

    def remove_unheld_segments(self) -> None:
        """Only a process whose `is_held` knows all of the worker's files may call this."""
        remove_abandoned_files(self._directory)
        for name in self._list_names():
            segment = self._load_segment(name) if name.range_count > 1 else None
            if not all(map(self._is_held, segment.ranges if segment else [name.first_range])):
                with suppress(OSError):
                    (self._directory / name.text).unlink()

    def _list_names(self) -> list[_SegmentName]:
        names = []
        with suppress(OSError):
            for text in os.listdir(self._directory):  # noqa: PTH208
                try:
                    level, count, block_id, start, stop, _ = text.split("-")
                    rows = bytes.fromhex(block_id).decode(), int(start), int(stop)
                    names.append(_SegmentName(int(level), int(count), rows, text))
                except ValueError:  # a marker or a temporary file
                    continue
        return names

    def _load_segment(self, name: _SegmentName) -> Segment | None:
        payload = read_cache_file(f"{self._directory}/{name.text}", self._name + name.text)
        return None if payload is None else _decode_segment(payload)

    def _create_marker(self, name: str) -> None:
        with suppress(OSError):
            self._create_directory()
            (self._directory / name).touch()

    def _create_directory(self) -> None:
        with suppress(FileExistsError):
            self._directory.mkdir(PRIVATE_DIRECTORY_MODE, parents=True)
            _evict_directories(self._root, self._directory)


def _evict_directories(root: Path, new_directory: Path) -> None:
    kept = {new_directory, *(root / name for name in list_registered_directories(root))}
    directories = sorted(set(root.iterdir()) - kept, key=_get_age)
    sizes = {directory: _measure_directory(directory) for directory in directories}
    capacity = _MAXIMUM_SPACE_SHARE * (shutil.disk_usage(root).free + sum(sizes.values()))
    used = {directory for directory in directories if os.path.exists(directory / _USED_MARKER)}  # noqa: PTH110
    used_purposes = set(map(_get_purpose, used))
    counts: Counter[object] = Counter()
    for directory in sorted(directories, key=lambda x: _get_purpose(x) not in used_purposes):
        purpose = _get_purpose(directory)
        is_needed, group = purpose in used_purposes, (purpose, directory in used)
        if (
            counts[group] < _MAXIMUM_PURPOSE_COUNT
            and counts[is_needed] < (_MAXIMUM_USED_COUNT if is_needed else _MAXIMUM_UNUSED_COUNT)
            and sizes[directory] <= capacity
        ):
            counts.update((group, is_needed))
            capacity -= sizes[directory]
        else:
            shutil.rmtree(directory, ignore_errors=True)


def _get_purpose(directory: Path) -> str:
    return directory.name.partition("-")[0]


def _get_age(path: Path) -> float:
    with suppress(OSError):  # another process may have removed it
        return abs(time.time() - path.stat().st_mtime)
    return float("inf")


def _measure_directory(directory: Path) -> int:
    byte_count = 0
    with suppress(OSError), os.scandir(directory) as entries:
        for entry in entries:
            with suppress(OSError):
                byte_count += entry.stat().st_size
    return byte_count
