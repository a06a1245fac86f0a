"""The segments of all of a worker's cores, and how they divide a task into cores and steps."""

from collections.abc import Callable, Hashable, Iterable, Sequence
from itertools import chain, zip_longest
from typing import NamedTuple

from msgspec.structs import replace

from fewround.lru import LruCache
from fewround.protocol.messages import Task
from fewround.worker.segments.groups import MAXIMUM_IMBALANCE
from fewround.worker.segments.records import Choice, Ranges, SegmentChooser, SegmentRecord

_SAVED_DIVISION_COUNT = 16


class Division(NamedTuple):
    """Each core reads its groups whole. Any core may read `other_ranges`."""

    groups_by_core: Sequence[Sequence[Ranges]]
    other_ranges: Ranges = ()

    def list_steps(self) -> list[Ranges]:
        """Return sets of ranges that have one group of each core."""
        rounds = zip_longest(*self.groups_by_core, fillvalue=())
        return [tuple(chain(*groups)) for groups in rounds]

    def apply_to_task(self, task: Task) -> Task:
        """Return a task with the same rows, in ranges that each belong to one group."""
        if not any(self.groups_by_core):
            return task
        by_core = tuple(tuple(chain(*groups)) for groups in self.groups_by_core)
        ranges = *chain(*self.list_steps()), *self.other_ranges
        return replace(task, ranges=ranges, core_ranges=by_core if len(by_core) > 1 else ())


class SegmentCatalog:
    """It may be outdated: a core reads the files of any rows for which it finds no segment."""

    def __init__(self, core_count: int) -> None:
        self.core_count = core_count
        self.records: list[SegmentRecord] = []
        self._core_indices: dict[str, int] = {}  # by segment id
        self._divisions = LruCache[Hashable, Division](_SAVED_DIVISION_COUNT)
        self._chooser = SegmentChooser()

    def set_records(self, records: Iterable[SegmentRecord]) -> None:
        known_ids, self.records = [record.id for record in self.records], list(records)
        self._core_indices = {
            record.id: index
            for record in self.records
            if (index := self._core_indices.get(record.id, record.core_index)) is not None
        }
        if set(known_ids) != {record.id for record in self.records}:
            self._divisions.clear_values()

    def choose_segments(
        self, ranges: Ranges, is_usable: Callable[[SegmentRecord], bool] = lambda _: True
    ) -> tuple[list[Choice], Ranges]:
        return self._chooser.choose_segments(list(filter(is_usable, self.records)), ranges)

    def divide_ranges(self, ranges: Ranges, names: frozenset[str]) -> Division:
        """Give each segment that has the columns `names` to one core, the same one if possible."""
        records = [record for record in self.records if record.has_columns(names)]
        key = ranges, frozenset(record.id for record in records)
        if (division := self._divisions.get_value(key)) is None:
            choices, others = self._chooser.choose_segments(records, ranges)
            by_core = self._assign_cores([choice.record for choice in choices])
            groups = [
                [choice.ranges for choice in choices if by_core[choice.record.id] == index]
                for index in range(self.core_count)
            ]
            self._divisions.put_value(key, division := Division(groups, others))
        return division

    def _assign_cores(self, records: Sequence[SegmentRecord]) -> dict[str, int]:
        """A segment moves only from an overloaded core, since its new core has to verify it."""
        loads, indices = [0] * self.core_count, self._core_indices
        limit = MAXIMUM_IMBALANCE * sum(item.merged_row_count for item in records) / len(loads)
        unassigned = []
        for record in sorted(
            records, key=lambda item: (not item.is_in_memory, -item.merged_row_count)
        ):
            index, load = indices.get(record.id), record.merged_row_count
            if index is not None and (
                record.is_in_memory or not loads[index] or loads[index] + load <= limit
            ):
                loads[index] += load
            else:
                unassigned.append(record)
        for record in unassigned:
            indices[record.id] = index = loads.index(min(loads))
            loads[index] += record.merged_row_count
        return indices
