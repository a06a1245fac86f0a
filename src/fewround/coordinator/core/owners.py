"""Which worker has which rows cached."""

from collections.abc import Mapping, Sequence

from xxhash import xxh3_64_intdigest

from fewround.coordinator.core.compact_dict import CompactDict
from fewround.protocol.messages import RowRange


class Owners:
    """By block id and start row."""

    def __init__(self) -> None:
        self._owners = CompactDict[str]()
        self._later_starts: dict[str, set[int]] = {}  # by block id, those above 0

    def get_owner(self, block_id: str, start: int) -> str | None:
        return self._owners.get_value(xxh3_64_intdigest(block_id.encode(), start))

    def list_owners(self, ranges: Sequence[RowRange]) -> list[str | None]:
        return self._owners.list_values(hash_starts(ranges))

    def set_owner(self, block_id: str, start: int, worker: str) -> None:
        self.set_owners({(block_id, start, start): worker})

    def set_owners(self, workers: Mapping[RowRange, str]) -> None:
        for block_id, start, _ in workers:
            if start:
                self._later_starts.setdefault(block_id, set()).add(start)
        self._owners.set_values(zip(hash_starts(list(workers)), workers.values(), strict=True))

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


def hash_starts(ranges: Sequence[RowRange]) -> list[int]:
    return [xxh3_64_intdigest(block_id.encode(), start) for block_id, start, _ in ranges]
