"""What a worker knows of a segment without opening it, and the choice of a task's segments."""

from collections.abc import Callable, Hashable, Iterable, Sequence, Set
from itertools import compress
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fewround.lru import LruCache
from fewround.passes.segment_selection import RemainingRows
from fewround.protocol.messages import RowRange, count_rows
from fewround.segments.format import SPARSE_ROLES, ColumnPlan, Role, SegmentHints

Ranges = tuple[RowRange, ...]

# A pass visits every slot, so for fewer selected rows per merged row the files are faster.
# A job's passes then cost less than one decode and further passes over cached columns.
MINIMUM_ROWS_PER_MERGED_ROW = 1 / 3
_SAVED_CHOICE_COUNT = 32


class BufferRecord(Struct, frozen=True, array_like=True):
    byte_count: int
    checksum: bytes


class SourceDigest(Struct, frozen=True, array_like=True):
    """Digests of a source's decoded columns, except for the sparse and the omitted ones."""

    first_batch: bytes
    all_batches: bytes


class SegmentRecord(Struct, frozen=True):
    id: str  # a later segment has a greater one, unless the clock is set back
    dataset: str
    sources: Ranges
    column_names: tuple[str, ...]
    plan: ColumnPlan
    hints: SegmentHints  # with which it was built
    merged_row_count: int
    buffers: tuple[BufferRecord, ...]  # the main one, the sparse one, and any former sparse one
    digests: tuple[SourceDigest | None, ...]  # by source
    is_in_memory: bool = False  # only the core that built it has it
    core_index: int | None = None  # of a core that has it open
    replaced_sources: Ranges = ()  # their claims remain in the former sparse buffer

    @property
    def roles(self) -> dict[str, Role]:
        return self.plan.roles

    @property
    def byte_count(self) -> int:
        return sum(buffer.byte_count for buffer in self.buffers)

    @property
    def merged_share(self) -> float:
        return self.merged_row_count / count_rows(self.sources)

    @property
    def digested_names(self) -> tuple[str, ...]:
        return tuple(sorted(name for name, role in self.roles.items() if role not in SPARSE_ROLES))

    def has_columns(self, names: Set[str]) -> bool:
        """Return whether it omits none of `names` that its blocks have."""
        return (names - self.roles.keys()).isdisjoint(self.column_names)


class Choice(NamedTuple):
    record: SegmentRecord
    is_selected: NDArray[np.bool_]  # by source

    @property
    def ranges(self) -> Ranges:
        return tuple(compress(self.record.sources, self.is_selected.tolist()))


class SegmentChooser:
    """Saves the results of `choose_segments`, which takes 3 µs for each range."""

    def __init__(self) -> None:
        self._results = LruCache[Hashable, tuple[list[Choice], Ranges]](_SAVED_CHOICE_COUNT)

    def choose_segments(
        self, records: Sequence[SegmentRecord], ranges: Sequence[RowRange]
    ) -> tuple[list[Choice], Ranges]:
        """The caller must not modify the result."""
        key = tuple(ranges), frozenset((record.id, record.core_index) for record in records)
        if (result := self._results.get_value(key)) is None:
            self._results.put_value(key, result := choose_segments(records, ranges))
        return result


def choose_segments(
    records: Iterable[SegmentRecord],
    ranges: Sequence[RowRange],
    accept_choice: Callable[[Choice], bool] = lambda _: True,
) -> tuple[list[Choice], Ranges]:
    """Return disjoint choices among `ranges`, and the other rows.

    Segments with more selected rows for each merged row are offered first, then those with fewer
    columns, and then later ones.
    """
    block_ids = {rows[0] for rows in ranges}
    records = [item for item in records if any(rows[0] in block_ids for rows in item.sources)]
    if not records:
        return [], tuple(ranges)
    remaining, choices = RemainingRows(ranges), []

    def select_rows(record: SegmentRecord) -> Choice:
        return Choice(record, remaining.select_sources(record.sources))

    def compute_gain(choice: Choice) -> float:
        return count_rows(choice.ranges) / max(choice.record.merged_row_count, 1)

    records.sort(
        key=lambda record: (compute_gain(select_rows(record)), -len(record.roles), record.id),
        reverse=True,
    )
    for choice in map(select_rows, records):
        if compute_gain(choice) >= MINIMUM_ROWS_PER_MERGED_ROW and accept_choice(choice):
            choices.append(choice)
            remaining.remove_ranges(choice.ranges)
    return sorted(choices, key=lambda choice: choice.record.id), remaining.list_ranges()
