"""What the workers hold of a dataset, by block identity. No I/O."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Set
from functools import cached_property

from msgspec.structs import replace

from fewround.datasets.copies import HeldCopies
from fewround.protocol.commit import BlockLocation, UnreadableFile
from fewround.protocol.datasets import FileEntry, Inventory, Piece
from fewround.protocol.file_table import find_file
from fewround.store.records import DatasetRecord, HeldBlock


class ReplicaIndex:
    """The inventories of the workers that answered, merged. A stalled worker is silent.

    `copies` must be those of `inventories`. Without it, the index visits every file.
    """

    def __init__(
        self,
        dataset: DatasetRecord,
        inventories: Mapping[str, Inventory],
        copies: HeldCopies | None = None,
    ) -> None:
        self.dataset, self.inventories = dataset, inventories
        self.has_local_paths = dataset.worker_local_paths
        self.workers = {worker for worker in inventories if not inventories[worker].stall_reason}
        self.silent_workers = sorted(set(dataset.members) - self.workers)
        self.unreadable = [
            UnreadableFile(problem.path, worker, problem.message)
            for worker in sorted(inventories)
            for problem in inventories[worker].problems
        ]
        self.stalled = [
            UnreadableFile(".", worker, inventories[worker].stall_reason)
            for worker in sorted(inventories.keys() - self.workers)
        ]
        self.copies = copies or HeldCopies(dataset, inventories)
        self.whole, self.pieces = self.copies.whole, self.copies.pieces
        self.blocks = self.whole.apply_changes(  # blocks with any copy, even a partial one
            (identity, self._merge_pieces(identity)) for identity in self.pieces
        )

    @cached_property
    def workers_with_files(self) -> set[str]:
        return {
            worker
            for worker, inventory in self.inventories.items()
            if any(file.is_live is not False for file in inventory.files)
        }

    @cached_property
    def empty_members(self) -> set[str]:
        """The answering members that may lack their volume."""
        members = self.workers.intersection(self.dataset.members)
        return {x for x in members if not (self.inventories[x].files or self.inventories[x].table)}

    def count_replicas(self, identity: str) -> int:
        """Return the number of workers that hold the block's least replicated row."""
        whole_holders = block.holders if (block := self.whole.get(identity)) else ()
        if identity not in self.pieces:
            return len(whole_holders)
        pieces = [entry for entry in self.pieces[identity] if entry[0] not in whole_holders]
        return len(whole_holders) + _compute_minimum_depth(pieces)

    def has_empty_file(self, block: HeldBlock) -> bool:
        """Return whether `block` is empty and a file with its bytes exists under any name."""
        return not block.row_count and block.id in self.copies.empty_ids

    def list_paths(self, block: HeldBlock) -> list[str]:
        """Return the distinct paths of `block`'s locations, in order."""
        if not (self.has_local_paths and block.locations):
            return sorted(block.get_locations())
        return sorted({self.get_path(location) for location in block.locations})

    def list_names(self, identity: str) -> set[str]:
        """Return the paths and locations of the block's copies, partial ones included."""
        names: set[str] = set()
        if block := self.whole.get(identity):
            names.update(block.locations, self.list_paths(block))
        for worker, path, _ in self.pieces.get(identity, ()):
            names.update((path, f"{worker}:{path}") if self.has_local_paths else (path,))
        return names

    def iterate_files(self, identity: str) -> Iterator[tuple[str, FileEntry]]:
        """Yield each worker and file that has rows of the block, the whole copies first."""
        if block := self.whole.get(identity):
            yield from self.copies.iterate_whole_files(block)
        for worker, path, _ in self.pieces.get(identity, ()):
            if file := find_file(self.copies.files[worker], path):
                yield worker, file

    def iterate_copies(self, identities: Set[str]) -> Iterator[tuple[str, str, float]]:
        """Yield the identity, the worker and the status change time of each file of the blocks."""
        for key in identities:
            yield from ((key, worker, file.changed_at) for worker, file in self.iterate_files(key))

    def get_path(self, location: str) -> str:
        return location.partition(":")[2] if self.has_local_paths else location

    def _merge_pieces(self, identity: str) -> HeldBlock:
        pieces = self.pieces[identity]
        _, path, piece = min(pieces, key=lambda entry: (entry[2].start, entry[1]))
        block = self.whole.get(identity) or HeldBlock(identity, path, piece.parent_row_count, ())
        holders = {*block.holders, *(worker for worker, _, _ in pieces)}
        return replace(block, holders=tuple(sorted(holders)))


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


def locate_blocks(blocks: Iterable[HeldBlock]) -> Iterator[BlockLocation]:
    return (BlockLocation(block.path, block.id, block.row_count, block.holders) for block in blocks)
