"""The row ranges of one task, with the forms that are derived from them."""

import copy
from bisect import bisect_left
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from itertools import chain, pairwise
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from fewround.coordinator.core.block_index import Indices, Records, create_records, unpack_records
from fewround.properties import cached_property
from fewround.protocol.messages import RowRange, count_rows
from fewround.protocol.packing import PackedRanges, RangeKeys, find_keys, hash_range

_BATCH_SIZE = 64  # ranges that `iterate_ranges` decodes at once

_Key = TypeVar("_Key")


class Part(Sequence[RowRange]):
    """Immutable, disjoint rows for one worker, in the order of their `hash_range`.

    It has only the indices of its ranges, in an array of records that many parts share.
    """

    borrowed_block_ids: tuple[str, ...] = ()  # see `Task`
    _is_borrowed: NDArray[np.bool_] | None = None  # the same, with an item for each range
    _marking: "tuple[bytes, Part] | None" = None  # the last result of `mark_ranges`, with its mask
    _packing: PackedRanges | None = None
    _additions: tuple[RangeKeys, list[RowRange]] | None = None  # with the earlier part's `keys`

    def __init__(self, ranges: Iterable[RowRange] = ()) -> None:
        self._set_records(create_records(ranges))

    @classmethod
    def from_indices(
        cls, records: Records, indices: Indices, keys: RangeKeys, row_count: int
    ) -> "Part":
        """Return the ranges of `records[indices]`, whose `keys` must ascend."""
        part = cls.__new__(cls)
        part._records, part.indices, part.keys, part.row_count = records, indices, keys, row_count
        return part

    def __len__(self) -> int:
        return len(self.keys)

    def __iter__(self) -> Iterator[RowRange]:
        return iter(unpack_records(self.get_records()))

    def __getitem__(self, index: Any) -> Any:
        return self._first_range if index == 0 else list(self)[index]

    @cached_property
    def digest(self) -> int:
        """The sum of `hash_range` over the ranges, modulo 2**64."""
        return int(self.keys.sum())

    @cached_property
    def _borrowed_ids(self) -> frozenset[str]:
        return frozenset(self.borrowed_block_ids)

    def mark_ranges(self, is_borrowed: NDArray[np.bool_]) -> tuple["Part", int]:
        """Return a copy with these borrowed ranges, and the number of ids that this has decoded.

        An equal mask gives the same copy again, so that jobs share what is derived from it.
        """
        if self._marking and self._marking[0] == is_borrowed.tobytes():
            return self._marking[1], 0
        marked = copy.copy(self)
        marked._marking = marked._packing = None
        marked.__dict__.pop("_borrowed_ids", None)
        marked.set_marks(is_borrowed)
        self._marking = is_borrowed.tobytes(), marked
        return marked, len(marked.borrowed_block_ids)

    def set_marks(self, is_borrowed: NDArray[np.bool_] | None = None) -> None:
        """Mark the borrowed ranges of this new part, by default all of them."""
        self._is_borrowed = np.ones(len(self), np.bool_) if is_borrowed is None else is_borrowed
        ids = self._records["id"][self.indices[self._is_borrowed]]
        self.borrowed_block_ids = tuple(map(bytes.decode, ids.tolist()))

    def inherit_marks(self, source: "Part") -> "Part":
        """Mark the borrowed ranges of this new part, which is a subset of `source`."""
        if source.borrowed_block_ids:
            ids = source._borrowed_ids
            self.set_marks(np.array([rows[0] in ids for rows in self], np.bool_))
        return self

    def get_records(self, selection: Any = slice(None)) -> Records:
        records: Records = self._records.take(self.indices[selection])
        return records

    def has_range(self, rows: RowRange) -> bool:
        keys, key = self.keys.data, hash_range(rows)
        position = bisect_left(keys, key)
        return position < len(keys) and keys[position] == key

    def find_ranges(self, block_id: str) -> list[RowRange]:
        return unpack_records(
            self.get_records(self._records["id"][self.indices] == block_id.encode())
        )

    def iterate_ranges(self, offset: int) -> Iterator[RowRange]:
        """Decode the ranges lazily, from a batch that `offset` selects."""
        starts = list(range(0, len(self), _BATCH_SIZE))
        offset %= len(starts) or 1
        batches = (slice(start, start + _BATCH_SIZE) for start in starts[offset:] + starts[:offset])
        return chain.from_iterable(map(unpack_records, map(self.get_records, batches)))

    def record_additions(self, earlier: "Part", ranges: list[RowRange]) -> None:
        """Save the result of `list_additions(earlier)`."""
        self._additions = earlier.keys, ranges

    def list_additions(self, earlier: "Part") -> list[RowRange]:
        """Return the ranges that `earlier` lacks."""
        if self._additions and self._additions[0] is earlier.keys:
            return self._additions[1]
        return unpack_records(self.get_records(~find_keys(self.keys, earlier.keys)[1]))

    def record_packing(self, packed: PackedRanges) -> None:
        """Save the result of `pack_ranges` for `packed.version`."""
        self._packing = packed

    def pack_ranges(self, file_keys: RangeKeys, version: str) -> PackedRanges:
        if self._packing is None or self._packing.version != version:
            positions, is_file = find_keys(self.keys, file_keys)

            def pack_selection(
                mask: NDArray[np.bool_] | bool,
            ) -> tuple[bytes, tuple[RowRange, ...]]:
                is_selected, is_other = np.zeros(len(file_keys), np.bool_), mask & ~is_file
                is_selected[positions[mask & is_file]] = True
                others = unpack_records(self.get_records(is_other)) if is_other.any() else ()
                return np.packbits(is_selected).tobytes(), tuple(others)

            marks = (b"", ()) if self._is_borrowed is None else pack_selection(self._is_borrowed)
            other_ids = tuple(rows[0] for rows in marks[1])
            self._packing = PackedRanges(version, *pack_selection(True), marks[0], other_ids)
        return self._packing

    @cached_property
    def _first_range(self) -> RowRange:
        return unpack_records(self.get_records(slice(1)))[0]

    def _set_records(self, records: Records) -> None:
        self._records, self.indices = records, records["key"].argsort().astype(np.int32)
        self.keys = records["key"][self.indices]
        self.row_count = int((records["stop"] - records["start"]).sum())


def create_parts(ranges: Mapping[_Key, Sequence[RowRange]]) -> list[tuple[_Key, Part]]:
    """Return each key's part. Many small ones are made faster together than one by one."""
    records = create_records(chain.from_iterable(ranges.values()))
    sizes = list(map(len, ranges.values()))
    indices = np.lexsort((records["key"], np.repeat(np.arange(len(sizes)), sizes))).astype(np.int32)
    keys, bounds = records["key"][indices], pairwise(np.cumsum([0, *sizes]).tolist())
    return [
        (name, Part.from_indices(records, indices[start:stop], keys[start:stop], count_rows(group)))
        for (name, group), (start, stop) in zip(ranges.items(), bounds, strict=True)
    ]


def borrow_ranges(ranges: Collection[RowRange]) -> Part:
    part = Part(ranges)
    part.set_marks()
    return part
