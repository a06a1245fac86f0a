"""What each of several deliveries has changed since the previous fit's snapshot."""

from collections.abc import Sequence, Set
from typing import NamedTuple

from fewround.protocol.datasets import Block


class Dilution(NamedTuple):
    """Later deliveries have replaced a delivery's blocks by blocks with far more rows."""

    blocks: Sequence[Block]  # that it added; empty if no worker has had them, so `share` is a guess
    successor_ids: Set[str]  # of the present blocks that may have its replaced rows
    share: float  # those rows, over theirs
    growth: float  # the rows of the previous snapshot with theirs, over those with only its own
    is_estimable: bool = True  # False: it may be a restatement, so unreadable `blocks` are ignored

    @property
    def block_ids(self) -> frozenset[str]:
        return frozenset(block.id for block in self.blocks)


class DeliveryGroup(NamedTuple):
    """Deliveries that restate each other's restatements form a *chain*, with one joint change."""

    block_ids: Set[str]  # of the blocks that it added
    # Of the last delivery of a chain: the blocks of the previous snapshot that the chain removed,
    # their rows over those of the present snapshot, and the blocks that the chain added earlier.
    removed_ids: Set[str] = frozenset()
    removed_share: float = 0.0
    chain_ids: Set[str] = frozenset()
    is_continued: bool = False  # a later delivery of its chain has its change
    is_held: bool = False
    dilution: Dilution | None = None
