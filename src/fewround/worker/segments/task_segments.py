"""The segments that one task reads on one core."""

import resource
from collections.abc import Callable, Hashable, Sequence, Set
from contextlib import ExitStack, suppress

from fewround.passes.contract import SegmentFilter, SegmentSelection
from fewround.protocol.messages import RowRange
from fewround.worker.segments.cache import OpenSegment, SegmentCache
from fewround.worker.segments.files import DiskGuard
from fewround.worker.segments.records import Choice, Ranges, choose_segments

_MERGED_ROW_COST = 0.4  # in a pass, relative to a row of cached columns


class TaskSegments(ExitStack):
    """It belongs to the task's thread. Its exit unmaps the segments that exceed the cache."""

    def __init__(
        self, cache: SegmentCache, dataset: str, names: Set[str], held_keys: set[Hashable]
    ) -> None:
        """It offers only segments that have the columns `names`.

        `held_keys` identifies the choices whose files the job has already found unchanged.
        """
        super().__init__()
        self._cache, self._dataset, self._names = cache, dataset, names
        self._offered: dict[str, OpenSegment] = {}  # by id
        self._selections: dict[str, SegmentSelection] = {}  # by id: the accepted ones
        self._held_keys = held_keys
        self._fault_count = _count_major_faults()
        self.callback(cache.release_pages)
        self.callback(self._distrust_new_pages)

    def select_segments(
        self, ranges: Sequence[RowRange], can_use: SegmentFilter, guard: DiskGuard
    ) -> tuple[list[SegmentSelection], Ranges]:
        """Return disjoint selections among `ranges`, and the other rows."""

        def accept_choice(choice: Choice) -> bool:
            record, is_selected = choice
            if (key := (record.id, is_selected.tobytes())) not in self._held_keys:
                with guard():  # a read of the files reports their change, and has them scanned
                    if not self._cache.has_unchanged_rows(self._dataset, choice.ranges):
                        return False
                self._held_keys.add(key)
            if not (
                opened := self._offered.get(record.id) or self._cache.open_segment(record, guard)
            ):
                return False
            self._offered[record.id] = opened
            selection = SegmentSelection(
                opened.segment, is_selected, record.id, record.buffers[0].checksum
            )
            if is_accepted := can_use(selection):
                self._selections[record.id] = selection
            return is_accepted

        with guard():
            records = [item for item in self._cache.list_records() if item.has_columns(self._names)]
        choices, others = self._cache.choose_segments(records, tuple(ranges))
        if not all(map(accept_choice, choices)):
            choices, others = choose_segments(records, ranges, accept_choice)
        return [self._selections[choice.record.id] for choice in choices], others

    def wrap_interrupt(self, check_interrupt: Callable[[], None]) -> Callable[[], None]:
        """Return a function that also keeps a pass within the cache's capacity."""

        def release_and_check() -> None:
            for item in self._offered.values():
                for file in item.files:
                    if not file.is_resident:
                        file.release_pages()
            check_interrupt()

        return release_and_check

    def verify_segments(self, guard: DiskGuard) -> bool:
        """Return whether the segments were intact throughout, and remove those that were not.

        After a major fault, pages may have come from the disk again, so their checksums are tested.
        """
        has_read_disk, is_intact = _count_major_faults() > self._fault_count, True
        for item in self._offered.values():
            with suppress(OSError):
                if all(
                    file.verify_content(guard) if has_read_disk else file.is_unchanged
                    for file in item.files
                ):
                    continue
            self._cache.remove_damaged_segment(item.record.id)
            is_intact = False
        self._fault_count = _count_major_faults()
        return is_intact

    def _distrust_new_pages(self) -> None:
        """Have the next task verify the pages that a cancelled one has read from the disk."""
        if _count_major_faults() > self._fault_count:
            for item in self._offered.values():
                for file in item.files:
                    file.release_pages()

    def count_saved_rows(self) -> int:
        """Return the work that the accepted selections have saved, in rows of cached columns."""
        return sum(
            max(round(item.row_count - _MERGED_ROW_COST * item.segment.merged_row_count), 1)
            for item in self._selections.values()
        )


def _count_major_faults() -> int:
    return resource.getrusage(resource.RUSAGE_THREAD).ru_majflt
