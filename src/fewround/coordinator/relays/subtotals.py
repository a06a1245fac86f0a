"""A relay's sums of the replies that the leader has accepted."""

import asyncio

from fewround.coordinator.core.reply_sums import Subtotal
from fewround.node import trim_heap
from fewround.protocol.messages import Contribution, Token
from fewround.protocol.sparse_sums import RunningSum, drop_zero_blocks

_MINIMUM_TRIMMED_BYTES = 2**23  # the freed sums of 2,000 parameters would keep 130 MiB in a relay
_TRIM_DELAY_SECONDS = 0.5  # the subtotal is sent first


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
        dense_sums = total.compute_total()
        if dense_sums.nbytes >= _MINIMUM_TRIMMED_BYTES:
            asyncio.get_running_loop().call_later(_TRIM_DELAY_SECONDS, trim_heap)
        sums, pattern = drop_zero_blocks(dense_sums)
        subtotal = Subtotal(sums, pattern=pattern, indices=indices)
        return subtotal if subtotal.is_finite() else None

    def discard_subtotal(self, token: Token) -> None:
        self._sums.pop(token, None)
