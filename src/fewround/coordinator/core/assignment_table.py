"""The worker of each range of a plan, as an array by block index, and the parts made from it."""

from collections import defaultdict

import numpy as np

from fewround.coordinator.core.block_index import BlockIndex, Indices, extend_array
from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.parts import Part
from fewround.coordinator.core.worker_sets import Numbers
from fewround.protocol.datasets import RowRange
from fewround.protocol.packing import PackedRanges

_MAXIMUM_RECORDED_COUNT = 16  # new ranges for each worker; more would take much memory


class AssignmentTable:
    """A change takes time for the ranges that it moves, and for the parts that have them."""

    def __init__(self, index: BlockIndex) -> None:
        self.index = index
        self.row_counts: dict[str, int] = {}  # also of the holders that have no rows
        self.parts: dict[str, Part] = {}  # as of the last `update_parts`
        self.partial_indices: set[int] = set()  # of the assigned ranges that are not whole blocks
        self._workers = np.zeros(0, np.int32)
        self._part_workers = np.zeros(0, np.int32)  # `_workers`, as `parts` has them
        self._has_changes = False

    def get_workers(self) -> Numbers:
        """Return, by index, the number of the assigned worker, or 0."""
        self._workers = extend_array(self._workers, len(self.index.records))
        return self._workers

    def assign_ranges(self, indices: Indices, workers: Numbers | int) -> None:
        """Give the ranges at the distinct `indices` to `workers`. Number 0 takes them away."""
        known = self.get_workers()[indices]
        if not (is_moved := known != workers).any():
            return
        indices, known = indices[is_moved], known[is_moved]
        self._workers[indices] = workers[is_moved] if isinstance(workers, np.ndarray) else workers
        names, counts = self.index.workers.names, self.index.count_rows(indices)
        changes = np.zeros(len(names), np.int64)
        np.add.at(changes, self._workers[indices], counts)
        np.subtract.at(changes, known, counts)
        for number in (np.flatnonzero(changes[1:]) + 1).tolist():
            name = names[number]
            self.row_counts[name] = self.row_counts.get(name, 0) + changes.item(number)
        self._has_changes = True

    def update_parts(self, locations: BlockLocations) -> None:
        """Replace the parts whose ranges have changed. Each worker must hold its whole blocks."""
        if not self._has_changes:
            return
        workers, names = self.get_workers(), self.index.workers.names
        self._part_workers = extend_array(self._part_workers, len(workers))
        moved = np.flatnonzero(workers != self._part_workers).astype(np.int32)
        sources, targets = self._part_workers[moved], workers[moved]
        self._part_workers[moved], self._has_changes = targets, False
        additions, added = defaultdict[int, list[RowRange]](list), moved[targets != 0]
        if is_recorded := len(added) <= _MAXIMUM_RECORDED_COUNT * len(self.parts):
            for rows, number in zip(
                self.index.list_ranges(added), workers[added].tolist(), strict=True
            ):
                additions[number].append(rows)
        partial = defaultdict[int, list[int]](list)
        for range_index in self.partial_indices:
            partial[workers.item(range_index)].append(range_index)
        for number in (np.flatnonzero(np.bincount(np.r_[sources, targets])[1:]) + 1).tolist():
            name = names[number]
            if not self.row_counts.get(name):
                self.parts.pop(name, None)
                continue
            part = self._create_part(number, partial[number], locations)
            if is_recorded and name in self.parts:
                part.record_additions(self.parts[name], additions[number])
            self.parts[name] = part

    def _create_part(self, number: int, partial: list[int], locations: BlockLocations) -> Part:
        name, records = self.index.workers.names[number], self.index.records
        files = locations.get_files(name)
        is_selected = self._workers.take(files.indices) == number
        is_selected[1:] &= files.indices[1:] != files.indices[:-1]  # a worker may have two copies
        positions = is_selected.nonzero()[0]
        indices, keys = files.indices.take(positions), files.keys.take(positions)
        if partial:
            indices = np.union1d(indices, np.array(partial, np.int32))
            indices = indices[records["key"][indices].argsort()]
            return Part.from_indices(
                records, indices, records["key"][indices], self.row_counts[name]
            )
        part = Part.from_indices(records, indices, keys, self.row_counts[name])
        bits = np.packbits(is_selected).tobytes()
        part.record_packing(PackedRanges(locations.versions[name], bits, ()))
        return part
