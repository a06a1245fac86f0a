"""The slots of a finished segment, as the input of another builder."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fewround.columns.row_loops import find_true_indices, gather_entries
from fewround.protocol.rows import Column
from fewround.segments.format import Part
from fewround.segments.reader import iterate_slice_ranges, split_slots
from fewround.segments.records import Words

Columns = dict[str, Column]


@dataclass(frozen=True)
class SlotReader:
    part: Part
    key_names: list[str]
    entry_indices: NDArray[np.int64]  # the new index of each entry, or -1 if it is dropped

    def iterate_slots(self, nodes: Words) -> Iterator[tuple[Columns, list[Words]]]:
        """Yield the keys and the new `nodes` of the slots that keep an entry."""
        for slices in iterate_slice_ranges(self.part):
            rows = slice(slices.first_slot, slices.stop_slot)
            histories = [gather_entries(nodes, item[rows]) for item in self.part.histories.codes]
            if len(slots := find_true_indices(np.any(histories, axis=0))):
                columns = {name: slices.read_column(name, slots) for name in self.key_names}
                yield columns, [gather_entries(item, slots) for item in histories]

    def iterate_rows(self) -> Iterator[tuple[Columns, Words]]:
        """Yield the key and the new entry of each source row that is kept."""
        histories = self.part.histories
        multiplicities = histories.sum_by_node((self.entry_indices >= 0).astype(np.float64))
        for slices in iterate_slice_ranges(self.part):
            counts = histories.sum_by_slot(multiplicities, slices.first_slot, slices.stop_slot)
            for runs in split_slots(histories, slices.first_slot, counts, self.entry_indices):
                slots, entries = (np.repeat(item, runs[2].astype(np.intp)) for item in runs[:2])
                # A history lists its latest entry first.
                slots, entries = slots[::-1].copy(), entries[::-1].copy()
                yield {name: slices.read_column(name, slots) for name in self.key_names}, entries
