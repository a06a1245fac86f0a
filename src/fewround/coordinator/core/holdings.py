"""Which workers have which rows of a dataset."""

from collections.abc import Iterator
from itertools import pairwise

from fewround.protocol.datasets import Inventory
from fewround.protocol.messages import RowRange, ScanReply


class Holdings:
    """The last inventory of each worker, connected or not, indexed by block."""

    def __init__(self) -> None:
        self.inventories: dict[str, Inventory] = {}
        self.versions: dict[str, str] = {}
        self._scan_ids: dict[str, int] = {}
        # Dictionaries serve as ordered sets, so that scheduling is deterministic.
        self._whole: dict[str, dict[str, None]] = {}
        self._pieces: dict[str, list[tuple[str, int, int]]] = {}

    def record_scan(self, worker: str, reply: ScanReply) -> bool:
        """Apply a reply unless a newer one was applied. Return whether the holdings changed."""
        if reply.scan_id < self._scan_ids.get(worker, 0) or reply.inventory is None:
            return False
        self._scan_ids[worker] = reply.scan_id
        for file in self.inventories.get(worker, Inventory()).files:
            if file.piece:
                self._pieces[file.block_id].remove((worker, file.piece.start, file.piece.stop))
            else:
                self._whole[file.block_id].pop(worker, None)
        for file in reply.inventory.files:
            if file.piece:
                piece = (worker, file.piece.start, file.piece.stop)
                self._pieces.setdefault(file.block_id, []).append(piece)
            else:
                self._whole.setdefault(file.block_id, {})[worker] = None
        self.inventories[worker] = reply.inventory
        self.versions[worker] = reply.version
        return True

    def find_holders(self, row_range: RowRange) -> Iterator[tuple[RowRange, list[str]]]:
        """Cut `row_range` at the boundaries of pieces, and yield each part with its holders."""
        block_id, start, stop = row_range
        whole = list(self._whole.get(block_id, ()))
        pieces = self._pieces.get(block_id)
        if not pieces:
            yield row_range, whole
            return
        inner = {row for _, *rows in pieces for row in rows if start < row < stop}
        for low, high in pairwise([start, *sorted(inner), stop]):
            partial = [worker for worker, first, last in pieces if first <= low and high <= last]
            yield (block_id, low, high), list(dict.fromkeys(whole + partial))
