"""The sums of an exchange's accepted replies, in bounded memory."""

from fewround.protocol.aggregate import NO_SUMS, Aggregate
from fewround.protocol.sparse_sums import RunningSum

# Beyond this size, sums are added as they arrive, so their last bits depend on that order.
_MAXIMUM_HELD_BYTES = 2**28


class ReplySums:
    def __init__(self, size: int) -> None:
        self._size = size
        self._held: list[Aggregate] = []
        self._held_bytes = 0
        self._total: RunningSum | None = None
        self._carrier: Aggregate | None = None  # the reply that finally gets the total

    def add_reply(self, aggregate: Aggregate, outstanding_count: int) -> None:
        """Hold `aggregate`, or take its sums. `outstanding_count` such replies are expected."""
        if aggregate.errors:
            return
        self._held.append(aggregate)
        self._held_bytes += aggregate.sums.nbytes
        if self._total is None:
            if self._held_bytes + outstanding_count * aggregate.sums.nbytes <= _MAXIMUM_HELD_BYTES:
                return
            self._total, self._carrier = RunningSum(self._size), aggregate
        while self._held:
            reply = self._held.pop()
            self._total.add_sums(reply.sums, reply.pattern)
            reply.sums, reply.pattern = NO_SUMS, None

    def return_total(self) -> None:
        """Give all sums that were taken to one of their replies, once the exchange has closed."""
        if self._total and self._carrier:
            self._carrier.sums = self._total.compute_total()
