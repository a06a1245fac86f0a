"""The row ranges of one task, with the forms that are derived from them."""

from collections.abc import Collection, Iterable
from functools import cached_property

from fewround.protocol.datasets import Inventory, Snapshot
from fewround.protocol.messages import RowRange, count_rows
from fewround.protocol.packing import PackedRanges, pack_ranges, unpack_ranges

Coverage = tuple[list[int], list[tuple[int, int, int]]]  # whole blocks and ranges, by block index


class Part(tuple[RowRange, ...]):
    """Rows for one worker.

    Exchanges and jobs share a part, so the work for each of its blocks is done once.
    """

    borrowed_block_ids: tuple[str, ...] = ()  # see `Task`
    _packed: PackedRanges | None = None
    _coverage: tuple[str, Coverage] | None = None  # with the id of its snapshot

    @cached_property
    def row_count(self) -> int:
        return count_rows(self)

    def pack_ranges(self, inventory: Inventory, version: str) -> PackedRanges:
        if self._packed is None or self._packed.version != version:
            self._packed = pack_ranges(self, inventory, version)
        return self._packed

    def list_in_file_order(self, inventory: Inventory, version: str) -> tuple[RowRange, ...]:
        """Return the ranges in the order in which their worker computes them."""
        return unpack_ranges(self.pack_ranges(inventory, version), inventory)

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


def create_part(ranges: Iterable[RowRange], borrowed_block_ids: Iterable[str]) -> Part:
    part = Part(ranges)
    part.borrowed_block_ids = tuple(borrowed_block_ids)
    return part


def borrow_ranges(ranges: Collection[RowRange]) -> Part:
    return create_part(ranges, (block_id for block_id, _, _ in ranges))


def merge_parts(parts: Iterable[tuple[str, Part]]) -> list[tuple[str, Part]]:
    """Return one part for each worker."""
    merged: dict[str, Part] = {}
    for worker, part in parts:
        if other := merged.get(worker):
            part = create_part(other + part, other.borrowed_block_ids + part.borrowed_block_ids)
        merged[worker] = part
    return list(merged.items())
