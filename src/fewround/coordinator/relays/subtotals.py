"""A relay's sums of the replies that the leader has accepted."""

from fewround.coordinator.core.reply_sums import Subtotal
from fewround.protocol.messages import Contribution, Token
from fewround.protocol.sparse_sums import RunningSum, drop_zero_blocks


class Subtotals:
    def __init__(self) -> None:
        self._sums: dict[Token, tuple[RunningSum, list[int]]] = {}

    def add_reply(self, reply: Contribution) -> None:
        if reply.token not in self._sums:
            self._sums[reply.token] = RunningSum(reply.aggregate.shape[0]), []
        total, indices = self._sums[reply.token]
        total.add_sums(reply.aggregate.sums, reply.aggregate.pattern)
        indices.append(reply.index)

    def pop_subtotal(self, token: Token) -> Subtotal | None:
        """Return None if there is none, or if it has overflowed, which no record can express."""
        if token not in self._sums:
            return None
        total, indices = self._sums.pop(token)
        sums, pattern = drop_zero_blocks(total.compute_total())
        subtotal = Subtotal(sums, pattern=pattern, indices=indices)
        return subtotal if subtotal.is_finite() else None

    def discard_subtotal(self, token: Token) -> None:
        self._sums.pop(token, None)
