"""The workers' files merged by block, and updated by the files that have changed. No I/O."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from operator import attrgetter

import xxhash

from fewround.packed_map import PackedMap
from fewround.protocol.block_table import get_identity
from fewround.protocol.datasets import FileEntry, Inventory, Piece
from fewround.protocol.file_table import FileTable, compare_files, find_file
from fewround.store.records import DatasetRecord, HeldBlock

_BATCH_SIZE = 2**16  # changed blocks that are objects at once
_get_content = attrgetter("path", "block_id", "piece", "modified_at")


class HeldCopies:
    """A function of `inventories` alone: `previous` only saves time, and is not modified.

    An entry of `whole` equals that of the latest snapshot unless something has happened to the
    block, so the difference of the two maps has nearly all that a commit must examine.
    """

    def __init__(
        self,
        dataset: DatasetRecord,
        inventories: Mapping[str, Inventory],
        previous: "HeldCopies | None" = None,
    ) -> None:
        self.has_local_paths = dataset.worker_local_paths
        self._replica_count = dataset.replica_count
        self._settings = dataset.worker_local_paths, dataset.replica_count
        self.files: dict[str, FileTable] = {
            worker: x.files if isinstance(x.files, FileTable) else FileTable(x.files)
            for worker, x in inventories.items()
        }
        self.whole: PackedMap[HeldBlock] = PackedMap(HeldBlock)  # blocks with a whole copy
        self.pieces: dict[str, list[tuple[str, str, Piece]]] = {}  # each with its worker and path
        self.empty_ids: Counter[str] = Counter()
        self.under_replicated: set[str] = set()  # by their whole copies
        self.duplicated: set[str] = set()  # at several paths, unless those are worker-local
        self.contested: set[str] = set()  # the others, if their path may have another version
        # The blocks that have one path, by its hash.
        self._by_path: PackedMap[list[str]] = PackedMap(list[str])
        known: Mapping[str, Sequence[FileEntry]] = {}
        if previous and previous._settings == self._settings:
            known, self.whole, self._by_path = previous.files, previous.whole, previous._by_path
            self.pieces, self.empty_ids = previous.pieces.copy(), previous.empty_ids.copy()
            self.under_replicated = previous.under_replicated.copy()
            self.duplicated, self.contested = previous.duplicated.copy(), previous.contested.copy()
        changed: dict[str, HeldBlock | None] = {}
        for worker in sorted(self.files.keys() | known.keys()):
            removed, added = compare_files(known.get(worker, ()), self.files.get(worker, ()))
            if removed:  # a new status change time or schema index alone changes no block
                kept = set(map(_get_content, removed)).intersection(map(_get_content, added))
                removed = [file for file in removed if _get_content(file) not in kept]
                added = [file for file in added if _get_content(file) not in kept]
            self._remove_files(worker, removed, changed)
            self._add_files(worker, added, changed)
            if len(changed) >= _BATCH_SIZE:
                self._apply_changes(changed)
        self._apply_changes(changed)
        self.empty_ids = +self.empty_ids

    def find_identities(self, name: str) -> list[str]:
        """Return at least the blocks with a whole copy at `name`, unless they are `duplicated`."""
        if not self.has_local_paths:
            identities: list[str] = self._by_path.get(_hash_path(name), [])
            return identities
        worker, _, path = name.partition(":")
        files = [find_file(self.files[worker], path)] if worker in self.files else []
        if not any(files):
            files = [find_file(table, name) for table in self.files.values()]
        return [get_identity(x.block_id, x.path, x.row_count) for x in files if x and not x.piece]

    def iterate_whole_files(self, block: HeldBlock) -> Iterator[tuple[str, FileEntry]]:
        """Yield each worker and file that has `block` at one of its locations."""
        locations: Iterable[Sequence[str]] = (
            (location.split(":", 1) for location in block.locations)
            if self.has_local_paths
            else ((name, path) for name in block.holders for path in block.get_locations())
        )
        for worker, path in locations:
            file = find_file(self.files.get(worker, ()), path)
            if file and file.block_id == block.id and not file.piece:
                yield worker, file

    def _remove_files(
        self, worker: str, files: Iterable[FileEntry], changed: dict[str, HeldBlock | None]
    ) -> None:
        for file in files:
            if file.piece:
                entry = worker, file.path, file.piece
                if pieces := [other for other in self.pieces.pop(file.block_id) if other != entry]:
                    self.pieces[file.block_id] = pieces
                continue
            identity = get_identity(file.block_id, file.path, file.row_count)
            if block := changed[identity] if identity in changed else self.whole.get(identity):
                changed[identity] = None
                for holder, remaining in self.iterate_whole_files(block):
                    self._add_files(holder, [remaining], changed)

    def _add_files(
        self, worker: str, files: Iterable[FileEntry], changed: dict[str, HeldBlock | None]
    ) -> None:
        """The result depends neither on the order of the files nor on repetitions of whole ones."""
        holders, has_local_paths, whole = (worker,), self.has_local_paths, self.whole
        merged_holders: dict[tuple[str, ...], tuple[str, ...]] = {}
        for file in files:
            path, block_id, row_count = file.path, file.block_id, file.row_count
            if file.piece is not None:
                pieces = [*self.pieces.get(block_id, ()), (worker, path, file.piece)]
                self.pieces[block_id] = sorted(pieces, key=lambda entry: entry[:2])
                continue
            identity = get_identity(block_id, path, row_count)
            locations: tuple[str, ...] = (f"{worker}:{path}",) if has_local_paths else ()
            known = changed[identity] if identity in changed else whole.get(identity)
            if known is None:
                changed[identity] = HeldBlock(
                    block_id, path, row_count, holders, locations, (), file.modified_at
                )
                continue
            if locations or known.locations or known.path != path:
                locations = tuple(sorted({*known.get_locations(), *(locations or (path,))}))
                path = min((known.holders[0], known.path), (worker, path))[1]
            if not (all_holders := merged_holders.get(known.holders)):
                all_holders = merged_holders[known.holders] = tuple(
                    sorted({*known.holders, worker})
                )
            modified_at = min(known.modified_at, file.modified_at)
            changed[identity] = HeldBlock(
                known.id, path, row_count, all_holders, locations, (), modified_at
            )

    def _apply_changes(self, changed: dict[str, HeldBlock | None]) -> None:
        """Move the blocks of `changed` to `whole`, and update all that is derived from it."""
        by_path: dict[str, tuple[str, ...]] = {}

        def index_path(block: HeldBlock, identity: str, is_held: bool) -> None:
            key = _hash_path(block.path)
            others = by_path[key] if key in by_path else self._by_path.get(key, ())
            if not others:
                by_path[key] = (identity,)
                return
            self.contested.difference_update(others)
            by_path[key] = tuple(sorted({*others, identity} if is_held else {*others} - {identity}))
            if len(by_path[key]) > 1:
                self.contested.update(by_path[key])

        for identity, block in changed.items():
            if previous := self.whole.get(identity):
                self.under_replicated.discard(identity)
                self.duplicated.discard(identity)
                if not previous.row_count:
                    self.empty_ids[previous.id] -= 1
                if not previous.locations:
                    index_path(previous, identity, False)
            if block is None:
                continue
            if len(block.holders) < self._replica_count:
                self.under_replicated.add(identity)
            if not block.row_count:
                self.empty_ids[block.id] += 1
            if not block.locations:
                index_path(block, identity, True)
            elif not self.has_local_paths:
                self.duplicated.add(identity)
        self.whole = self.whole.apply_changes(changed.items())
        changed.clear()
        self._by_path = self._by_path.apply_changes(
            (key, list(identities) or None) for key, identities in by_path.items()
        )


def _hash_path(path: str) -> str:
    return xxhash.xxh3_64_hexdigest(path.encode())
