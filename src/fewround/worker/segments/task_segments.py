"""The segments that one task reads on one core."""

from collections.abc import Collection, Hashable, Sequence, Set

from fewround.passes.contract import SegmentFilter, SegmentSelection
from fewround.protocol.messages import RowRange
from fewround.worker.segments.cache import SegmentCache
from fewround.worker.segments.records import Choice, Ranges, choose_segments
from fewround.worker.segments.residency import OpenSegment
from fewround.worker.segments.task_memory import DiskGuard

_MERGED_ROW_COST = 0.4  # in a pass, relative to a row of cached columns


class TaskSegments:
    """It belongs to the task's thread."""

    def __init__(
        self,
        cache: SegmentCache,
        dataset: str,
        names: Set[str],
        held_keys: set[Hashable],
        borrowed_ids: Collection[str] = (),
    ) -> None:
        """It offers only segments that have the columns `names`.

        `held_keys` identifies the choices whose files the job has already found unchanged.
        """
        self._cache, self._dataset, self._names = cache, dataset, names
        self._offered: dict[str, OpenSegment] = {}  # by id
        self._selections: dict[str, SegmentSelection] = {}  # by id: the accepted ones
        self._held_keys, self._borrowed_ids = held_keys, set(borrowed_ids)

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
            ids = self._borrowed_ids
            is_borrowed = bool(ids) and ids.issuperset(rows[0] for rows in choice.ranges)
            opened = self._offered.get(record.id)
            if not (opened := opened or self._cache.open_segment(record, guard, is_borrowed)):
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
        choices, others = self._cache.chooser.choose_segments(records, ranges)
        if not all(map(accept_choice, choices)):
            choices, others = choose_segments(records, ranges, accept_choice)
        return [self._selections[choice.record.id] for choice in choices], others

    def count_saved_rows(self) -> int:
        """Return the work that the accepted selections have saved, in rows of cached columns."""
        return sum(
            max(round(item.row_count - _MERGED_ROW_COST * item.segment.merged_row_count), 1)
            for item in self._selections.values()
        )
