"""The record of which rows an exchange has counted."""

from collections.abc import Iterable, Iterator, Sequence, Set
from enum import StrEnum

from fewround.protocol.messages import RowRange, Token, count_rows


class RowSet:
    """A set of rows, as disjoint ranges grouped by block."""

    def __init__(self, ranges_by_block: dict[str, tuple[RowRange, ...]]) -> None:
        self._ranges = ranges_by_block

    def __bool__(self) -> bool:
        return bool(self._ranges)

    def __iter__(self) -> Iterator[RowRange]:
        for ranges in self._ranges.values():
            yield from ranges

    @property
    def block_ids(self) -> Set[str]:
        return self._ranges.keys()

    def copy(self) -> "RowSet":
        return RowSet(self._ranges.copy())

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


class Ledger:
    """Counts each row at most once, and only for the exchange's own token."""

    def __init__(self, token: Token, rows: RowSet) -> None:
        self.token = token
        self.uncovered = rows.copy()
        self.covered_row_count = 0

    def is_current(self, token: Token) -> bool:
        return token == self.token

    def is_disjoint(self, ranges: Sequence[RowRange]) -> bool:
        """Return whether no row of `ranges` is counted yet."""
        return self.uncovered.contains(ranges)

    def is_tiled(self) -> bool:
        """Return whether the accepted ranges cover every row of the snapshot."""
        return not self.uncovered

    def accept(self, ranges: Sequence[RowRange]) -> bool:
        """Count `ranges`, unless one of their rows is counted already."""
        if not self.is_disjoint(ranges):
            return False
        self.uncovered.remove(ranges)
        self.covered_row_count += count_rows(ranges)
        return True
