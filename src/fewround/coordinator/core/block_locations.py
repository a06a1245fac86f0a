"""Which workers have which rows of a dataset."""

from collections.abc import Iterable, Iterator, Sequence, Set
from itertools import pairwise

from fewround.protocol.datasets import Inventory, Snapshot
from fewround.protocol.messages import RowRange, ScanReply

Copies = tuple[Set[str], Set[RowRange]]  # a worker's whole blocks and its pieces
NO_COPIES: Copies = frozenset(), frozenset()


class BlockLocations:
    """The last inventory of each worker, connected or not, indexed by block."""

    def __init__(self) -> None:
        self.inventories: dict[str, Inventory] = {}
        self.versions: dict[str, str] = {}
        self.copies: dict[str, Copies] = {}  # by worker; replaced, never modified
        self.dropped_ids: set[str] = set()  # blocks whose last copy has left an inventory
        # Workers whose entry in `inventories` predates their retirement.
        self.retired_workers: set[str] = set()
        self.rescanned_at = 0.0  # one rescan serves all the delayed jobs of the dataset
        # By worker, the id of a snapshot that has all of its files.
        self._covering_snapshots: dict[str, str] = {}
        self._scan_ids: dict[str, int] = {}
        self._whole: dict[str, tuple[str, ...]] = {}
        self._pieces: dict[str, list[tuple[str, int, int]]] = {}

    def record_scan(self, worker: str, reply: ScanReply) -> bool:
        """Apply a reply unless a newer one was applied. Return whether the locations changed."""
        self.retired_workers.discard(worker)
        if reply.scan_id < self._scan_ids.get(worker, 0) or reply.inventory is None:
            return False
        self._scan_ids[worker] = reply.scan_id
        old_ids, old_pieces = self.copies.get(worker, NO_COPIES)
        files = reply.inventory.files
        new_ids = {file.block_id for file in files if not file.piece}
        new_pieces = {(f.block_id, f.piece.start, f.piece.stop) for f in files if f.piece}
        for block_id in new_ids - old_ids:
            self._whole[block_id] = (*self._whole.get(block_id, ()), worker)
        for block_id, start, stop in sorted(new_pieces - old_pieces):
            self._pieces.setdefault(block_id, []).append((worker, start, stop))
        for block_id in old_ids - new_ids:
            self._whole[block_id] = tuple(name for name in self._whole[block_id] if name != worker)
            self._drop_unheld_block(block_id)
        for block_id, start, stop in old_pieces - new_pieces:
            self._pieces[block_id].remove((worker, start, stop))
            self._drop_unheld_block(block_id)
        self.copies[worker] = new_ids, new_pieces
        self._covering_snapshots.pop(worker, None)
        self.inventories[worker] = reply.inventory
        self.versions[worker] = reply.version
        return True

    def has_only_blocks_of(self, worker: str, snapshot: Snapshot) -> bool:
        """Return True only if every file of the worker is a whole block of `snapshot`."""
        if self._covering_snapshots.get(worker) != snapshot.id:
            block_ids, pieces = self.copies[worker]
            if pieces or self.inventories[worker].problems:
                return False
            if not all(map(snapshot.block_indices.__contains__, block_ids)):
                return False
            self._covering_snapshots[worker] = snapshot.id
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

    def _drop_unheld_block(self, block_id: str) -> None:
        if not (self._whole.get(block_id) or self._pieces.get(block_id)):
            self._whole.pop(block_id, None)
            self._pieces.pop(block_id, None)
            self.dropped_ids.add(block_id)
