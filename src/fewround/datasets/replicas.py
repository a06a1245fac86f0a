"""What the workers hold of a dataset, by block identity. No I/O."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping
from itertools import islice
from typing import cast

from msgspec.structs import replace

from fewround.datasets.copies import HeldCopies
from fewround.protocol.block_map import BlockMap
from fewround.protocol.commit import UnreadableFile
from fewround.protocol.datasets import FileEntry, Inventory, Piece
from fewround.protocol.file_table import FileTable, find_file
from fewround.store.records import DatasetRecord, HeldBlock

_BATCH_SIZE = 2**11  # a caller may need only the first blocks


class HeldBlocks:
    """The blocks that have any file in `copies`, even a piece, each with all of its holders."""

    def __init__(self, *copies: HeldCopies) -> None:
        self._copies = [item for item in copies if item.whole or item.pieces]
        # Without pieces and inactive files, no entry needs a merge.
        is_plain = len(self._copies) == 1 and not self._copies[0].pieces
        self._whole = self._copies[0].whole if is_plain else None

    def __contains__(self, identity: object) -> bool:
        return any(identity in item.whole or identity in item.pieces for item in self._copies)

    def __getitem__(self, identity: str) -> HeldBlock:
        if block := self.get(identity):
            return block
        raise KeyError(identity)

    def get(self, identity: str) -> HeldBlock | None:
        block: HeldBlock | None = None
        if self._whole is not None:
            return cast("HeldBlock | None", self._whole.get(identity))
        for item in self._copies:
            whole, pieces = item.whole.get(identity), item.pieces.get(identity, ())
            if pieces and not whole:
                _, path, piece = min(pieces, key=lambda entry: (entry[2].start, entry[1]))
                whole = HeldBlock(identity, path, piece.parent_row_count, ())
            if whole and (block or pieces):
                holders = {
                    *(block or whole).holders,
                    *whole.holders,
                    *(name for name, *_ in pieces),
                }
                whole = replace(block or whole, holders=tuple(sorted(holders)))
            block = whole or block
        return block

    def select_items(self, identities: Iterable[str]) -> Iterator[tuple[str, HeldBlock]]:
        """Yield those of `identities` that are held, each with its block."""
        remaining = iter(identities)
        while keys := list(islice(remaining, _BATCH_SIZE)):
            blocks = map(self.get, keys) if self._whole is None else self._whole.list_blocks(keys)
            yield from ((key, block) for key, block in zip(keys, blocks, strict=True) if block)

    def count_replicas(self, identity: str) -> int:
        """Return the number of workers that hold the block's least replicated row."""
        blocks = filter(None, (item.whole.get(identity) for item in self._copies))
        holders = {worker for block in blocks for worker in block.holders}
        pieces = (entry for item in self._copies for entry in item.pieces.get(identity, ()))
        others = [entry for entry in pieces if entry[0] not in holders]
        return len(holders) + _compute_minimum_depth(others)


class ReplicaIndex:
    """The inventories of the workers that answered, merged. A stalled worker is silent.

    `previous` and `latest` only save time and memory.
    """

    def __init__(
        self,
        dataset: DatasetRecord,
        inventories: Mapping[str, Inventory],
        previous: "ReplicaIndex | None" = None,
        latest: BlockMap[HeldBlock] | None = None,
    ) -> None:
        self.dataset, self.inventories = dataset, inventories
        self.has_local_paths = dataset.worker_local_paths
        self.workers = {worker for worker in inventories if not inventories[worker].stall_reason}
        self.silent_workers = [] if dataset.shared else sorted(set(dataset.members) - self.workers)
        self.unreadable = [
            UnreadableFile(problem.path, worker, problem.message)
            for worker in sorted(inventories)
            for problem in inventories[worker].problems
        ]
        self.stalled = [
            UnreadableFile(".", worker, inventories[worker].stall_reason)
            for worker in sorted(inventories.keys() - self.workers)
        ]
        self.files = {
            worker: item.files if isinstance(item.files, FileTable) else FileTable(item.files)
            for worker, item in inventories.items()
        }
        self.active: HeldCopies = HeldCopies(
            dataset, self.files, previous.active if previous else None, latest
        )
        self.inactive: HeldCopies = HeldCopies(
            dataset, self.files, previous.inactive if previous else None, active=self.active
        )
        self.blocks = HeldBlocks(self.active, self.inactive)
        self.active_blocks = HeldBlocks(self.active)

    def is_empty_id(self, block_id: str) -> bool:
        """Return whether a worker has a file without rows whose hash is `block_id`."""
        return block_id in self.active.empty_ids or block_id in self.inactive.empty_ids

    def list_paths(self, block: HeldBlock) -> list[str]:
        """Return the distinct paths of `block`'s locations, in order."""
        return sorted({self.get_path(location) for location in block.locations} or {block.path})

    def list_names(self, identity: str) -> set[str]:
        """Return the paths and locations of the block's active files, pieces included."""
        names: set[str] = set()
        if block := self.active.whole.get(identity):
            names.update(block.locations, self.list_paths(block))
        for worker, path, _ in self.active.pieces.get(identity, ()):
            names.update((path, f"{worker}:{path}") if self.has_local_paths else (path,))
        return names

    def iterate_files(self, identity: str) -> Iterator[tuple[str, FileEntry]]:
        """Yield each worker and file that has rows of the block, the active files first."""
        for copies in (self.active, self.inactive):
            if block := copies.whole.get(identity):
                yield from copies.iterate_whole_files(block)
            for worker, path, _ in copies.pieces.get(identity, ()):
                if file := find_file(self.files[worker], path):
                    yield worker, file

    def get_path(self, location: str) -> str:
        return location.partition(":")[2] if self.has_local_paths else location


def _compute_minimum_depth(pieces: list[tuple[str, str, Piece]]) -> int:
    """Return the least number of distinct workers whose `pieces` cover one row of the parent."""
    if not pieces:
        return 0
    row_count = pieces[0][2].parent_row_count
    steps: defaultdict[int, list[tuple[str, int]]] = defaultdict(list, {0: []})
    for worker, _, piece in pieces:
        steps[piece.start].append((worker, 1))
        steps[piece.stop].append((worker, -1))
    open_pieces: Counter[str] = Counter()
    depths = []
    for row in sorted(row for row in steps if row < row_count):
        for worker, step in steps[row]:
            open_pieces[worker] += step
        depths.append(len(+open_pieces))
    return min(depths, default=1)
