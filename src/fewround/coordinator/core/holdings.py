"""Which workers have which rows of a dataset."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise

from fewround.protocol.datasets import Inventory
from fewround.protocol.messages import RowRange, ScanReply


class Holdings:
    """The last inventory of each worker, connected or not, indexed by block."""

    def __init__(self) -> None:
        self.inventories: dict[str, Inventory] = {}
        self.versions: dict[str, str] = {}
        self.dropped_ids: set[str] = set()  # blocks whose last copy has left an inventory
        self.rescanned_at = 0.0  # one rescan serves all the delayed jobs of the dataset
        self._scan_ids: dict[str, int] = {}
        self._whole: dict[str, tuple[str, ...]] = {}
        self._pieces: dict[str, list[tuple[str, int, int]]] = {}

    def record_scan(self, worker: str, reply: ScanReply) -> bool:
        """Apply a reply unless a newer one was applied. Return whether the holdings changed."""
        if reply.scan_id < self._scan_ids.get(worker, 0) or reply.inventory is None:
            return False
        self._scan_ids[worker] = reply.scan_id
        previous_files = self.inventories.get(worker, Inventory()).files
        for file in previous_files:
            if file.piece:
                self._pieces[file.block_id].remove((worker, file.piece.start, file.piece.stop))
            else:
                holders = self._whole[file.block_id]
                self._whole[file.block_id] = tuple(name for name in holders if name != worker)
        for file in reply.inventory.files:
            if file.piece:
                piece = (worker, file.piece.start, file.piece.stop)
                self._pieces.setdefault(file.block_id, []).append(piece)
            elif worker not in (holders := self._whole.get(file.block_id, ())):
                self._whole[file.block_id] = (*holders, worker)
        for file in previous_files:
            if not (self._whole.get(file.block_id) or self._pieces.get(file.block_id)):
                self._whole.pop(file.block_id, None)
                self._pieces.pop(file.block_id, None)
                self.dropped_ids.add(file.block_id)
        self.inventories[worker] = reply.inventory
        self.versions[worker] = reply.version
        return True

    def find_holders(self, ranges: Iterable[RowRange]) -> Iterator[tuple[RowRange, Sequence[str]]]:
        """Cut `ranges` at the boundaries of pieces, and yield each part with its holders."""
        for row_range in ranges:
            block_id, start, stop = row_range
            whole = self._whole.get(block_id, ())
            pieces = self._pieces.get(block_id)
            if not pieces:
                yield row_range, whole
                continue
            inner = {row for _, *rows in pieces for row in rows if start < row < stop}
            for low, high in pairwise([start, *sorted(inner), stop]):
                partial = [name for name, first, last in pieces if first <= low and high <= last]
                yield (block_id, low, high), tuple(dict.fromkeys((*whole, *partial)))
