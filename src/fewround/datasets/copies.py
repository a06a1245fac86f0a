"""The workers' files merged by block, and updated by the files that have changed. No I/O."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import chain
from operator import attrgetter
from typing import cast

import msgspec
import zstandard

from fewround.packed_map import PARTITION_COUNT, PackedMap, find_partition
from fewround.protocol.block_table import get_identity
from fewround.protocol.datasets import FileEntry, Piece
from fewround.protocol.file_table import FileTable, compare_files, find_file
from fewround.store.records import DatasetRecord, HeldBlock

_BATCH_SIZE = 2**14  # changed files that are objects at once
_get_content = attrgetter("path", "block_id", "piece")

_Change = tuple[str, list[FileEntry], list[FileEntry]]  # a worker, its removed and added files


class _ValidFile(FileEntry, frozen=True, array_like=True, gc=False):
    block_id: str  # its pattern takes most of the time to decode a `FileEntry`


_decode_changes = msgspec.msgpack.Decoder(
    list[tuple[str, list[_ValidFile], list[_ValidFile]]]
).decode


class HeldCopies:
    """The blocks of either the active or the inactive `files`; see `is_active`.

    This is a function of `files` alone: `previous` only saves time, and is not modified. `whole`
    takes no memory for the entries that `latest` has too.
    """

    def __init__(
        self,
        dataset: DatasetRecord,
        files: Mapping[str, FileTable],
        previous: "HeldCopies | None" = None,
        latest: PackedMap[HeldBlock] | None = None,
        *,
        active: "HeldCopies | None" = None,
    ) -> None:
        """With `active`, which has the same other arguments, this has the inactive files."""
        self.files = files
        self.whole: PackedMap[HeldBlock] = PackedMap(HeldBlock)  # blocks with a whole copy
        self.pieces: dict[str, list[tuple[str, str, Piece]]] = {}  # each with its worker and path
        self.empty_ids: Counter[str] = Counter()
        self.under_replicated: set[str] = set()  # by their whole copies
        self._has_active_files = active is None
        self._skipped_workers: set[str] = set()  # those with changed files of the other kind
        self._has_local_paths = dataset.worker_local_paths
        self._replica_count = dataset.replica_count
        self._settings = dataset.worker_local_paths, dataset.replica_count
        known: Mapping[str, Sequence[FileEntry]] = {}
        if previous and previous._settings == self._settings:
            known, self.whole = previous.files, previous.whole
            self.pieces, self.empty_ids = previous.pieces.copy(), previous.empty_ids.copy()
            self.under_replicated = previous.under_replicated.copy()
        workers = active._skipped_workers if active else files.keys() | known.keys()
        whole = self.whole  # the batches have distinct blocks, so each reads the previous entries
        for batch in _partition_changes(self._iterate_changes(known, workers)):
            changed: dict[str, HeldBlock | None] = {}
            for worker, removed, added in batch:
                self._remove_files(worker, removed, changed)
                self._add_files(worker, added, changed)
            self._update_totals(changed)
            whole = whole.apply_changes(changed.items())
            whole = whole.share_buckets(latest) if latest else whole
        self.whole, self.empty_ids = whole, +self.empty_ids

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

    def _iterate_changes(
        self, known: Mapping[str, Sequence[FileEntry]], workers: Iterable[str]
    ) -> Iterator[_Change]:
        for worker in sorted(workers):
            changes = compare_files(known.get(worker, ()), self.files.get(worker, ()))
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
            if block := changed[identity] if identity in changed else self.whole.get(identity):
                changed[identity] = None
                for holder, remaining in self.iterate_whole_files(block):
                    self._add_files(holder, [remaining], changed)

    def _add_files(
        self, worker: str, files: Iterable[FileEntry], changed: dict[str, HeldBlock | None]
    ) -> None:
        """The result depends neither on the order of the files nor on repetitions of whole ones."""
        holders, has_local_paths, whole = (worker,), self._has_local_paths, self.whole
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

    def _update_totals(self, changed: Mapping[str, HeldBlock | None]) -> None:
        for identity, block in changed.items():
            self.under_replicated.discard(identity)
            if (previous := self.whole.get(identity)) and not previous.row_count:
                self.empty_ids[previous.id] -= 1
            if block and len(block.holders) < self._replica_count:
                self.under_replicated.add(identity)
            if block and not block.row_count:
                self.empty_ids[block.id] += 1


def get_file_identity(file: FileEntry) -> str:
    return file.block_id if file.piece else get_identity(file.block_id, file.path, file.row_count)


def is_active(file: FileEntry) -> bool:
    """Return whether a resolver may add `file`.

    A retained or hidden file, or one that a table's log omits, only serves the snapshots that have
    its block.
    """
    return file.is_live is not False


def _partition_changes(changes: Iterable[_Change]) -> Iterator[Iterable[_Change]]:
    """Yield batches, each with all changes of its blocks.

    Many changes are divided by `find_partition`, so that each bucket of a map is written once.
    """
    partitions: list[list[bytes]] = [[] for _ in range(PARTITION_COUNT)]
    compress, batch, file_count = zstandard.ZstdCompressor(1).compress, list[_Change](), 0

    def store_batch() -> None:
        parts: list[list[_Change]] = [[] for _ in partitions]
        for worker, *groups in batch:
            divided: list[tuple[list[FileEntry], ...]] = [([], []) for _ in partitions]
            for side, files in enumerate(groups):
                for file in files:
                    divided[find_partition(get_file_identity(file))][side].append(file)
            for part, (removed, added) in zip(parts, divided, strict=True):
                part += [(worker, removed, added)] if removed or added else []
        for partition, part in zip(partitions, parts, strict=True):
            # A copy, because the compressor leaves spare capacity in its result.
            partition.append(bytes(memoryview(compress(msgspec.msgpack.encode(part)))))
        batch.clear()

    for change in changes:
        batch.append(change)
        if (file_count := file_count + len(change[1]) + len(change[2])) >= _BATCH_SIZE:
            store_batch()
            file_count = 0
    if not partitions[0]:
        yield batch
        return
    store_batch()
    decompress = zstandard.ZstdDecompressor().decompress
    while partitions:
        contents = map(decompress, partitions.pop())
        yield cast(Iterable[_Change], chain.from_iterable(map(_decode_changes, contents)))
