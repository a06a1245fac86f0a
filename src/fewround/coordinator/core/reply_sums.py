"""The sums of an exchange's accepted replies, in bounded memory, here or in relays."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from itertools import islice
from typing import Protocol

from fewround.limits import MAXIMUM_LABEL_BYTES
from fewround.protocol.aggregate import EXCESS_LABELS, NO_SUMS, Aggregate, Label, measure_labels
from fewround.protocol.messages import Contribution, Token
from fewround.protocol.sparse_sums import RunningSum

# Beyond this size, sums are added as they arrive, so their last bits depend on that order.
_MAXIMUM_HELD_BYTES = 2**28
_MAXIMUM_HEDGE_BYTES = 2**26
_MINIMUM_HEDGE_COUNT = 2
_MAXIMUM_HELD_LABEL_COUNT = 256  # of one reply; more are united with others on arrival


class Subtotal(Aggregate):
    """The sums of the replies to the tasks `indices`."""

    indices: list[int] = []  # noqa: RUF012


class SummingNode(Protocol):
    async def collect_subtotal(self, token: Token) -> Subtotal | None:
        """Return None if the node has failed."""


@dataclass(slots=True)
class HeldSums:
    """A reply's sums, which stay in `node`. It adds them only if the core accepts the reply."""

    node: SummingNode
    size: int
    is_accepted: bool = False  # final once the core has handled the reply


class HeldContribution(Contribution, frozen=True, kw_only=True):
    """A reply without its sums. It is no message, so no worker can send one."""

    held: HeldSums


@dataclass(slots=True)
class ExpectedSubtotal:
    node: SummingNode
    size: int
    carrier: Aggregate  # the reply that gets the subtotal
    indices: list[int] = field(default_factory=list)  # of the accepted replies, in that order

    def record_subtotal(self, subtotal: Subtotal | None) -> bool:
        """Return whether `subtotal` has exactly the accepted replies, and then take it."""
        if not (subtotal and subtotal.indices == self.indices and subtotal.shape[0] == self.size):
            return False
        self.carrier.sums, self.carrier.pattern = subtotal.sums, subtotal.pattern
        return True


def get_reply_shape(reply: Contribution) -> tuple[int, int]:
    size, maximum_count = reply.aggregate.shape
    return reply.held.size if isinstance(reply, HeldContribution) else size, maximum_count


def estimate_held_bytes(size: int, reply_count: int) -> int:
    """Return the most that an exchange holds of `reply_count` replies with `size` sums each."""
    return min(8 * size * reply_count, _MAXIMUM_HELD_BYTES)


class ReplySums:
    def __init__(
        self, size: int, label_limits: Mapping[str, int] = {}, holds_replies: bool = True
    ) -> None:
        """`label_limits` is a result of `list_label_limits`."""
        self.is_discarded = False
        self._size = size
        self._label_limits = label_limits
        self._label_bytes = 0  # of the sets that have a limit
        self._maximum_held_bytes = _MAXIMUM_HELD_BYTES if holds_replies else 0
        self._held: list[Aggregate] = []
        self._held_bytes = 0
        self._total: RunningSum | None = None
        self._carrier: Aggregate | None = None  # the reply that finally gets the total
        self._subtotals: dict[SummingNode, ExpectedSubtotal] = {}
        self._label_carrier: Aggregate | None = None  # the reply that gets the others' labels

    def exceeds_memory(self, reply_count: int) -> bool:
        """Return whether this many dense replies would be added as they arrive."""
        return 8 * self._size * reply_count > self._maximum_held_bytes

    def get_hedge_limit(self) -> int:
        """Return how many whole replies of hedges the exchange may keep at once."""
        return max(_MAXIMUM_HEDGE_BYTES // (8 * self._size + 1), _MINIMUM_HEDGE_COUNT)

    def add_reply(self, reply: Contribution, outstanding_count: int) -> None:
        """Hold an accepted `reply`, or take its sums. `outstanding_count` more are expected."""
        if (aggregate := reply.aggregate).errors:
            return
        if self.is_discarded:
            aggregate.sums, aggregate.pattern, aggregate.labels = NO_SUMS, None, {}
            return
        if sum(map(len, aggregate.labels.values())) > _MAXIMUM_HELD_LABEL_COUNT:
            self._take_labels(aggregate)
        if isinstance(reply, HeldContribution):
            reply.held.is_accepted, node = True, reply.held.node
            self._subtotals.setdefault(node, ExpectedSubtotal(node, self._size, aggregate))
            self._subtotals[node].indices.append(reply.index)
            return
        self._held.append(aggregate)
        self._held_bytes += aggregate.sums.nbytes
        if self._total is None:
            expected_bytes = self._held_bytes + outstanding_count * aggregate.sums.nbytes
            if expected_bytes <= self._maximum_held_bytes:
                return
            self._total, self._carrier = RunningSum(self._size), aggregate
        while self._held:
            addend = self._held.pop()
            self._total.add_sums(addend.sums, addend.pattern)
            addend.sums, addend.pattern = NO_SUMS, None

    def discard_sums(self) -> None:
        """Free the sums and the united labels of all replies, also of later ones."""
        for aggregate in filter(None, (*self._held, self._label_carrier)):
            aggregate.sums, aggregate.pattern, aggregate.labels = NO_SUMS, None, {}
        self.is_discarded, self._held, self._total, self._subtotals = True, [], None, {}

    def close(self) -> list[ExpectedSubtotal]:
        """Give the sums that were taken to one of their replies, and return what relays owe."""
        if self._total and self._carrier:
            self._carrier.sums = self._total.compute_total()
        return list(self._subtotals.values())

    def _take_labels(self, aggregate: Aggregate) -> None:
        """A set with a limit stops growing just beyond it, which the program then notices."""
        carrier = self._label_carrier = self._label_carrier or aggregate
        sets, aggregate.labels = aggregate.labels, {}
        for name, labels in sets.items() if not carrier.errors else ():
            union: set[Label] = carrier.labels.setdefault(name, set())
            if (limit := self._label_limits.get(name.partition(":")[0])) is None:
                union |= labels
                continue
            added = labels & {None} - union
            if len(union) <= limit:
                added.update(islice(labels - union, limit + 1 - len(union)))
            self._label_bytes += measure_labels(added)
            if self._label_bytes > MAXIMUM_LABEL_BYTES:
                carrier.labels, carrier.errors = {}, [EXCESS_LABELS]
                return
            union |= added
