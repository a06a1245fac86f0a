"""The record of which rows an exchange has counted."""

from collections.abc import Container, Iterable, Iterator, Sequence
from enum import StrEnum
from itertools import chain

from fewround.protocol.messages import RowRange, Token


class RowSet:
    """A set of rows, as disjoint ranges grouped by block."""

    def __init__(self, ranges_by_block: dict[str, tuple[RowRange, ...]]) -> None:
        self._ranges = ranges_by_block

    def __bool__(self) -> bool:
        return bool(self._ranges)

    def __iter__(self) -> Iterator[RowRange]:
        return chain.from_iterable(self._ranges.values())

    def copy(self) -> "RowSet":
        return RowSet(self._ranges.copy())

    def get_ranges(self, block_id: str) -> Sequence[RowRange]:
        return self._ranges.get(block_id, ())

    def remove_block(self, block_id: str) -> None:
        self._ranges.pop(block_id, None)

    def add(self, ranges: Iterable[RowRange]) -> None:
        """Add rows that are not in the set."""
        for row_range in ranges:
            self._ranges[row_range[0]] = (*self._ranges.get(row_range[0], ()), row_range)

    def contains(self, ranges: Iterable[RowRange]) -> bool:
        """Return whether every row of `ranges` is in the set."""
        for row_range in ranges:
            present = self._ranges.get(row_range[0], ())
            if row_range not in present and not any(
                start <= row_range[1] and row_range[2] <= stop for _, start, stop in present
            ):
                return False
        return True

    def remove(self, ranges: Iterable[RowRange]) -> None:
        """Remove those rows of `ranges` that are in the set."""
        for row_range in ranges:
            present = self._ranges.pop(row_range[0], ())
            if present == (row_range,):
                continue
            block_id, removed_start, removed_stop = row_range
            remaining = tuple(
                (block_id, low, high)
                for _, start, stop in present
                for low, high in (
                    (start, min(stop, removed_start)),
                    (max(start, removed_stop), stop),
                )
                if low < high
            )
            if remaining:
                self._ranges[block_id] = remaining


class Discard(StrEnum):
    """Why a contribution was not counted."""

    STALE = "stale"
    DUPLICATE = "duplicate"
    OVERLAP = "overlap"


class RowCoverage:
    """Counts each row at most once, and only for the exchange's own token.

    It starts from `rows` and `parts`, which together must tile the snapshot. A part that is
    accepted as the same object costs constant time, so repeating an earlier exchange's tiling
    does not depend on the number of blocks.
    """

    def __init__(self, token: Token, rows: RowSet, parts: Iterable[Sequence[RowRange]]) -> None:
        self.token = token
        self._rows = rows.copy()
        self._parts = {id(part): part for part in parts}

    def get_uncovered_rows(self, omitted_part_ids: Container[int] = ()) -> RowSet:
        """Move the parts' rows into the returned set, except those whose `id` is omitted."""
        for key in [key for key in self._parts if key not in omitted_part_ids]:
            self._rows.add(self._parts.pop(key))
        return self._rows

    def replace_parts(
        self, parts: Iterable[Sequence[RowRange]], pieces: Iterable[Sequence[RowRange]]
    ) -> None:
        """Replace some of `list_parts` by `pieces`, which must tile them."""
        for part in parts:
            del self._parts[id(part)]
        self._parts |= {id(piece): piece for piece in pieces if piece}

    def dissolve_part(self, part: Sequence[RowRange]) -> None:
        """Let the rows of `part`, if it is one, be accepted in any pieces."""
        self._rows.add(self._parts.pop(id(part), ()))

    def list_parts(self) -> Iterable[Sequence[RowRange]]:
        return self._parts.values()

    def has_part(self, ranges: Sequence[RowRange]) -> bool:
        return id(ranges) in self._parts

    def is_current(self, token: Token) -> bool:
        return token == self.token

    def is_disjoint(self, ranges: Sequence[RowRange]) -> bool:
        """Return whether `ranges` are uncounted: a part, or rows outside the parts."""
        return self.has_part(ranges) or self._rows.contains(ranges)

    def is_complete(self) -> bool:
        """Return whether the accepted ranges cover every row of the snapshot."""
        return not self._parts and not self._rows

    def accept_ranges(self, ranges: Sequence[RowRange]) -> bool:
        """Count `ranges`, unless one of their rows is counted already."""
        if not self.is_disjoint(ranges):
            return False
        if self._parts.pop(id(ranges), None) is None:
            self._rows.remove(ranges)
        return True
