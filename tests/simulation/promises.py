"""The promises, checked without the data structures of `RowCoverage`."""

import zlib
from collections import defaultdict
from itertools import pairwise

from fewround.protocol.messages import count_rows

PILOT_QUORUM = 0.75


class PromiseViolationError(AssertionError):
    pass


def require(condition, message):
    if not condition:
        raise PromiseViolationError(message)


def compute_checksum(request, ranges):
    """Return a sum that telescopes: it equals the snapshot's only for a tiling at `request`."""

    def hash_boundary(block_id, row):
        return zlib.crc32(f"{block_id}/{row}".encode() + request)

    return sum(
        hash_boundary(block_id, stop) - hash_boundary(block_id, start)
        for block_id, start, stop in ranges
    )


class ExchangeAudit:
    """Follows the accepted contributions of one exchange."""

    def __init__(self, request, blocks, accepts_quorum):
        self.request = request
        self.accepts_quorum = accepts_quorum
        self.whole_ranges = [(block.id, 0, block.row_count) for block in blocks]
        self.ranges_by_block = defaultdict(list)
        self.checked_count = 0

    def check_accepted(self, accepted):
        if len(accepted) == self.checked_count:
            return
        for entry in list(accepted)[self.checked_count :]:
            require(
                entry.aggregate.sums[0] == compute_checksum(self.request, entry.ranges),
                "promise 2: a contribution was computed for another request or other rows",
            )
            for block_id, start, stop in entry.ranges:
                ranges = self.ranges_by_block[block_id]
                ranges.append((start, stop))
                ranges.sort()
                require(
                    all(first[1] <= second[0] for first, second in pairwise(ranges)),
                    "promise 1: a row is counted twice",
                )
        self.checked_count = len(accepted)

    def check_exchange_result(self, contributions):
        self.ranges_by_block.clear()
        self.checked_count = 0
        self.check_accepted(contributions)
        first_ranges = [entry.ranges[0] for entry in contributions]
        require(first_ranges == sorted(first_ranges), "contributions are added in arrival order")
        if self.accepts_quorum:
            row_count = sum(count_rows(entry.ranges) for entry in contributions)
            require(
                row_count >= PILOT_QUORUM * count_rows(self.whole_ranges),
                f"the pilot closed with only {row_count} rows",
            )
        else:
            total = sum(entry.aggregate.sums[0] for entry in contributions)
            require(
                total == compute_checksum(self.request, self.whole_ranges),
                "promise 4: an exchange closed without every row",
            )
