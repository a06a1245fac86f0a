"""The workers' files merged by block, and updated by the files that have changed. No I/O."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from operator import attrgetter

from fewround.datasets.merged_files import merge_files
from fewround.key_sets import NO_KEYS, KeySet
from fewround.protocol.block_map import BlockMap
from fewround.protocol.block_table import get_identity
from fewround.protocol.datasets import FileEntry, Piece
from fewround.protocol.file_table import FileTable, compare_files, find_file
from fewround.store.records import DatasetRecord, HeldBlock

_BATCH_SIZE = 2**15  # changed files that are objects at once
# With more changed files than both of these, one merge of all files in arrays is faster.
_MINIMUM_MERGED_COUNT, _MINIMUM_MERGED_SHARE = 2**14, 1 / 16
_get_content = attrgetter("path", "block_id", "piece")

_Change = tuple[str, list[FileEntry], list[FileEntry]]  # a worker, its removed and added files


class HeldCopies:
    """The blocks of either the active or the inactive `files`; see `is_active`.

    This is a function of `files` alone: `previous` only saves time, and is not modified. `whole`
    shares the memory of `latest`, if the two differ little.
    """

    def __init__(
        self,
        dataset: DatasetRecord,
        files: Mapping[str, FileTable],
        previous: "HeldCopies | None" = None,
        latest: BlockMap[HeldBlock] | None = None,
        *,
        active: "HeldCopies | None" = None,
    ) -> None:
        """With `active`, which has the same other arguments, this has the inactive files."""
        self.files = files
        self.whole = BlockMap(HeldBlock)  # blocks with a whole copy
        self.pieces: dict[str, list[tuple[str, str, Piece]]] = {}  # each with its worker and path
        self.empty_ids: Counter[str] = Counter()
        self.under_replicated = NO_KEYS  # by their whole copies
        self._has_active_files = active is None
        self._skipped_workers: set[str] = set()  # those with changed files of the other kind
        self._has_local_paths = dataset.worker_local_paths
        self._replica_count = dataset.replica_count
        self._settings = dataset.worker_local_paths, dataset.replica_count
        # After a merge in arrays, the files that it has left.
        self._unmerged: Mapping[str, Sequence[FileEntry]] | None = (
            active._unmerged if active else None
        )
        if previous and previous._settings != self._settings:
            previous = None
        if not active and self._is_merge_faster(previous.files if previous else {}):
            columns, ids, self._unmerged = merge_files(files, self._replica_count)
            self.whole, self.under_replicated = (
                BlockMap(HeldBlock, columns),
                KeySet.from_sorted(ids),
            )
        known: Mapping[str, Sequence[FileEntry]] = {}
        if previous and self._unmerged is None:
            known, self.whole = previous.files, previous.whole
            self.pieces, self.empty_ids = previous.pieces.copy(), previous.empty_ids.copy()
            self.under_replicated = previous.under_replicated
        workers = active._skipped_workers if active else files.keys() | known.keys()
        current = files if self._unmerged is None else self._unmerged
        for batch in _group_changes(self._iterate_changes(known, current, workers)):
            self._apply_batch(batch)
        if active:
            self._unmerged = active._unmerged = None
        self.whole = self.whole.share_columns(latest) if latest else self.whole
        self.empty_ids = +self.empty_ids

    def iterate_whole_files(self, block: HeldBlock) -> Iterator[tuple[str, FileEntry]]:
        """Yield each worker and file that has `block` at one of its locations."""
        locations: Iterable[Sequence[str]] = (
            (location.split(":", 1) for location in block.locations)
            if self._has_local_paths
            else ((name, path) for name in block.holders for path in block.get_locations())
        )
        for worker, path in locations:
            file = find_file(self.files.get(worker, ()), path)
            is_copy = file and file.block_id == block.id and not file.piece
            if file and is_copy and is_active(file) == self._has_active_files:
                yield worker, file

    def _is_merge_faster(self, known: Mapping[str, FileTable]) -> bool:
        count = sum(
            files.estimate_change_count(known.get(name, ())) for name, files in self.files.items()
        )
        count += sum(len(known[name]) for name in known.keys() - self.files.keys())
        limit = max(
            _MINIMUM_MERGED_COUNT, _MINIMUM_MERGED_SHARE * sum(map(len, self.files.values()))
        )
        return count > limit and not self._has_local_paths

    def _apply_batch(self, batch: Sequence[_Change]) -> None:
        groups = (group for _, removed, added in batch for group in (removed, added))
        keys = list(
            {get_file_identity(file): 0 for group in groups for file in group if not file.piece}
        )
        known = self.whole.list_blocks(keys)
        changed = dict(zip(keys, known, strict=True))
        for worker, removed, added in batch:
            self._remove_files(worker, removed, changed)
            self._add_files(worker, added, changed)
        for blocks, sign in ((known, -1), (changed.values(), 1)):
            for block in blocks:
                if block and not block.row_count:
                    self.empty_ids[block.id] += sign
        required = self._replica_count
        updates = {
            key: bool(block and len(block.holders) < required) for key, block in changed.items()
        }
        self.under_replicated = self.under_replicated.apply_changes(updates)
        self.whole = self.whole.apply_changes(changed.items())

    def _iterate_changes(
        self,
        known: Mapping[str, Sequence[FileEntry]],
        files: Mapping[str, Sequence[FileEntry]],
        workers: Iterable[str],
    ) -> Iterator[_Change]:
        for worker in sorted(workers):
            changes = compare_files(known.get(worker, ()), files.get(worker, ()))
            removed, added = (
                [file for file in group if is_active(file) == self._has_active_files]
                for group in changes
            )
            if len(removed) + len(added) < sum(map(len, changes)):
                self._skipped_workers.add(worker)
            if removed:  # a new schema index alone changes no block
                kept = set(map(_get_content, removed)).intersection(map(_get_content, added))
                removed = [file for file in removed if _get_content(file) not in kept]
                added = [file for file in added if _get_content(file) not in kept]
            yield worker, removed, added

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
            if block := changed[identity]:
                changed[identity] = None
                for holder, remaining in self.iterate_whole_files(block):
                    self._add_files(holder, [remaining], changed)

    def _add_files(
        self, worker: str, files: Iterable[FileEntry], changed: dict[str, HeldBlock | None]
    ) -> None:
        """The result depends neither on the order of the files nor on repetitions of whole ones."""
        holders, has_local_paths = (worker,), self._has_local_paths
        merged_holders: dict[tuple[str, ...], tuple[str, ...]] = {}
        for file in files:
            path, block_id, row_count = file.path, file.block_id, file.row_count
            if file.piece is not None:
                pieces = [*self.pieces.get(block_id, ()), (worker, path, file.piece)]
                self.pieces[block_id] = sorted(pieces, key=lambda entry: entry[:2])
                continue
            identity = get_identity(block_id, path, row_count)
            locations: tuple[str, ...] = (f"{worker}:{path}",) if has_local_paths else ()
            known = changed[identity]
            if known is None:
                changed[identity] = HeldBlock(block_id, path, row_count, holders, locations)
                continue
            if locations or known.locations or known.path != path:
                locations = tuple(sorted({*known.get_locations(), *(locations or (path,))}))
                path = min((known.holders[0], known.path), (worker, path))[1]
            if not (all_holders := merged_holders.get(known.holders)):
                all_holders = merged_holders[known.holders] = tuple(
                    sorted({*known.holders, worker})
                )
            changed[identity] = HeldBlock(known.id, path, row_count, all_holders, locations)


def get_file_identity(file: FileEntry) -> str:
    return file.block_id if file.piece else get_identity(file.block_id, file.path, file.row_count)


def is_active(file: FileEntry) -> bool:
    """Return whether a resolver may add `file`.

    A retained or hidden file, or one that a table's log omits, only serves the snapshots that have
    its block.
    """
    return file.is_live is not False


def _group_changes(changes: Iterable[_Change]) -> Iterator[list[_Change]]:
    """Yield batches of about `_BATCH_SIZE` files."""
    batch, file_count = list[_Change](), 0
    for change in changes:
        batch.append(change)
        if (file_count := file_count + len(change[1]) + len(change[2])) >= _BATCH_SIZE:
            yield batch
            batch, file_count = [], 0
    yield batch
