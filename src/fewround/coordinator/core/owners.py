"""Which worker has which rows cached."""

from collections.abc import Mapping, Sequence

from xxhash import xxh3_64_intdigest

from fewround.coordinator.core.block_locations import hash_block_ids
from fewround.coordinator.core.compact_dict import CompactDict
from fewround.protocol.messages import OwnRanges, RowRange


class Owners:
    """By block id and start row."""

    def __init__(self) -> None:
        self._owners = CompactDict[str]()
        self._later_starts: dict[str, set[int]] = {}  # by block id, those above 0

    def list_owners(self, ranges: Sequence[RowRange]) -> list[str | None]:
        return self._owners.list_values(_hash_starts(ranges))

    def list_block_owners(self, block_ids: Sequence[str]) -> list[str | None]:
        """Return the owner of each block's first row."""
        return self._owners.list_values(hash_block_ids(block_ids))

    def set_owner(self, block_id: str, start: int, worker: str) -> None:
        self.set_owners({(block_id, start, start): worker})

    def set_owners(self, workers: Mapping[RowRange, str]) -> None:
        for block_id, start, _ in workers:
            if start:
                self._later_starts.setdefault(block_id, set()).add(start)
        self._owners.set_values(zip(_hash_starts(list(workers)), workers.values(), strict=True))

    def add_cached_blocks(self, worker: str, block_ids: Sequence[str]) -> None:
        """Make `worker` the owner of those blocks that have none."""
        self.add_ranges(worker, [(block_id, 0, 0) for block_id in block_ids])

    def add_ranges(self, worker: str, ranges: Sequence[RowRange]) -> None:
        """Make `worker` the owner of those ranges that have none."""
        pairs = zip(ranges, self.list_owners(ranges), strict=True)
        self.set_owners({rows: worker for rows, owner in pairs if not owner})

    def remove_block(self, block_id: str) -> None:
        starts = 0, *self._later_starts.pop(block_id, ())
        self._owners.set_values((xxh3_64_intdigest(block_id.encode(), x), None) for x in starts)


class OwnerReports:
    """A standby's view of the leader's assignment: a range's latest reporter owns it.

    A replica that has read the rows of a paused worker reports them, and later withdraws them.
    """

    def __init__(self) -> None:
        self._reporters = CompactDict[tuple[str, ...]]()  # in the order of their reports

    def apply_report(self, worker: str, report: OwnRanges) -> dict[RowRange, str]:
        """Return the owners of the report's ranges, unless no worker reports them any more."""
        owners: dict[RowRange, str] = {}
        for ranges, suffix in ((report.removed, ()), (report.added, (worker,))):
            keys = _hash_starts(ranges)
            known = self._reporters.list_values(keys)
            updated = {
                names: (*(name for name in names or () if name != worker), *suffix) or None
                for names in set(known)
            }
            reporters = list(map(updated.__getitem__, known))
            self._reporters.set_values(zip(keys, reporters, strict=True))
            owners |= {rows: x[-1] for rows, x in zip(ranges, reporters, strict=True) if x}
        return owners


def _hash_starts(ranges: Sequence[RowRange]) -> list[int]:
    return [xxh3_64_intdigest(block_id.encode(), start) for block_id, start, _ in ranges]
