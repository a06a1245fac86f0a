"""The limit on the blocks that the core visits between two ticks, so that no event takes long."""

from collections.abc import Iterator

BLOCKS_PER_TICK = 4096  # about 50 ms
ARRAY_ITEMS_PER_BLOCK = 64  # NumPy visits this many blocks in the time in which Python visits one
# Of a tick, for work without a job. A commit's threads may then have the interpreter lock.
PREPARATION_SHARE = 0.25

# It does one step for each item, which is the number of blocks visited or `NEXT_TICK`.
Work = Iterator[int]
NEXT_TICK = -1  # the work waits for something else


class WorkBudget:
    def __init__(self) -> None:
        self.block_count = BLOCKS_PER_TICK  # what remains; the last step can make it negative

    def refill(self) -> None:
        self.block_count = BLOCKS_PER_TICK

    def reserve_blocks(self, block_count: int) -> bool:
        """Return whether a step that visits `block_count` blocks may run now."""
        if self.block_count <= 0:
            return False
        self.block_count -= block_count
        return True

    def run_work(self, work: Work, share: float = 1.0) -> bool:
        """Return whether `work` has ended. If not, call again after the next tick.

        It starts no step once `share` of this tick's blocks have been visited.
        """
        while self.block_count > (1 - share) * BLOCKS_PER_TICK:
            if (block_count := next(work, None)) is None:
                return True
            if block_count == NEXT_TICK:
                break
            self.block_count -= block_count
        return False
