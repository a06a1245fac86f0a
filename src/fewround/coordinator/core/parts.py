"""The row ranges of one task, with the forms that are derived from them."""

from functools import cached_property

from fewround.protocol.datasets import Inventory, Snapshot
from fewround.protocol.messages import RowRange, count_rows
from fewround.protocol.packing import PackedRanges, pack_ranges

Coverage = tuple[list[int], list[tuple[int, int, int]]]  # whole blocks and ranges, by block index


class Part(tuple[RowRange, ...]):
    """Rows for one worker.

    Exchanges and jobs share a part, so the work for each of its blocks is done once.
    """

    _packed: PackedRanges | None = None
    _coverage: tuple[str, Coverage] | None = None  # with the id of its snapshot

    @cached_property
    def row_count(self) -> int:
        return count_rows(self)

    def pack_ranges(self, inventory: Inventory, version: str) -> PackedRanges:
        if self._packed is None or self._packed.version != version:
            self._packed = pack_ranges(self, inventory, version)
        return self._packed

    def compute_coverage(self, snapshot: Snapshot) -> Coverage:
        if self._coverage is None or self._coverage[0] != snapshot.id:
            whole, partial = [], []
            indices, blocks = snapshot.block_indices, snapshot.blocks
            for block_id, start, stop in self:
                index = indices[block_id]
                if stop - start == blocks[index].row_count:
                    whole.append(index)
                else:
                    partial.append((index, start, stop))
            self._coverage = snapshot.id, (sorted(whole), partial)
        return self._coverage[1]
