"""Which buffers of a core's open segments stay in memory. See journal/segment-memory.md.

Buffers of equal rank keep equal shares. So a repeated scan of more than fits reads only the excess,
and never much of it at once.
"""

import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from enum import IntEnum
from itertools import groupby

from fewround.segments.format import Segment
from fewround.worker.segments.files import BufferFile
from fewround.worker.segments.records import SegmentRecord

_RESIDENT_SECONDS = 60.0  # after its last use, for which no other dataset displaces a buffer


@dataclass(frozen=True, slots=True, eq=False)
class OpenSegment:
    record: SegmentRecord
    files: Sequence[BufferFile]
    segment: Segment


class _Rank(IntEnum):
    IN_MEMORY = 0  # it has no copy on disk
    OWN = 1
    BORROWED = 2
    UNUSED_OWN = 3  # of another dataset
    UNUSED_BORROWED = 4


def record_use(files: Iterable[BufferFile], is_borrowed: bool) -> None:
    now = time.monotonic()
    for file in files:
        file.is_borrowed = is_borrowed and (file.is_borrowed or _is_unused(file, now))
        file.use_time = now


def is_displaced(item: OpenSegment) -> bool:
    """Return whether it is borrowed, unused and not all resident, so its samples should go too."""
    main = item.files[0]
    return main.is_borrowed and main.missing_bytes > 0 and _is_unused(main, time.monotonic())


def divide_memory(segments: Iterable[OpenSegment], limit_bytes: int, dataset: str) -> None:
    """Limit the resident arrays of `segments`. `dataset` is that of the latest task.

    Sparse tables precede the main buffers of their rank, since every refit needs them.
    """
    now, ranks = time.monotonic(), dict[BufferFile, tuple[_Rank, bool]]()
    for item in segments:
        for file in item.files:
            is_unused = _is_unused(file, now)
            if item.record.is_in_memory:
                rank = _Rank.IN_MEMORY
            elif file.is_borrowed:
                rank = _Rank.UNUSED_BORROWED if is_unused else _Rank.BORROWED
            else:
                is_unused &= item.record.dataset != dataset
                rank = _Rank.UNUSED_OWN if is_unused else _Rank.OWN
            ranks[file] = min(ranks.get(file, (rank, file.is_main)), (rank, file.is_main))
    limit_bytes -= sum(file.total_bytes - file.evictable_bytes for file in ranks)
    for (rank, _), group in groupby(sorted(ranks, key=ranks.__getitem__), ranks.__getitem__):
        files = sorted(group, key=lambda file: (-file.evictable_bytes, file.record.checksum))
        remaining_bytes = sum(file.evictable_bytes for file in files)
        for file in files:
            size = file.evictable_bytes
            if rank == _Rank.IN_MEMORY or remaining_bytes <= limit_bytes:
                file.limit_arrays(size)
            else:
                file.limit_arrays(max(limit_bytes, 0) * size // max(remaining_bytes, 1))
            limit_bytes -= size - file.missing_bytes
            remaining_bytes -= size


def _is_unused(file: BufferFile, now: float) -> bool:
    return now - file.use_time >= _RESIDENT_SECONDS
