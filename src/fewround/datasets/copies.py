"""The workers' files merged by block, and updated by the files that have changed. No I/O."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import chain
from operator import attrgetter
from typing import cast

import msgspec
import xxhash
import zstandard

from fewround.key_index import KeyIndex
from fewround.packed_map import PARTITION_COUNT, PackedMap, find_partition
from fewround.protocol.block_table import get_identity
from fewround.protocol.datasets import FileEntry, Inventory, Piece
from fewround.protocol.file_table import FileTable, compare_files, find_file
from fewround.store.records import DatasetRecord, HeldBlock

_BATCH_SIZE = 2**14  # changed files that are objects at once
_get_content = attrgetter("path", "block_id", "piece", "modified_at")

_Change = tuple[str, list[FileEntry], list[FileEntry]]  # a worker, its removed and added files


class _ValidFile(FileEntry, frozen=True, array_like=True, gc=False):
    block_id: str  # its pattern takes most of the time to decode a `FileEntry`


_decode_changes = msgspec.msgpack.Decoder(
    list[tuple[str, list[_ValidFile], list[_ValidFile]]]
).decode


class HeldCopies:
    """A function of `inventories` alone: `previous` only saves time, and is not modified.

    An entry of `whole` equals that of the latest snapshot unless something has happened to the
    block, so the difference of the two maps has nearly all that a commit must examine. `whole`
    takes no memory for the entries that `latest` has too. A Delta table's files count only while
    they are live, but `files` has all.
    """

    def __init__(
        self,
        dataset: DatasetRecord,
        inventories: Mapping[str, Inventory],
        previous: "HeldCopies | None" = None,
        latest: PackedMap[HeldBlock] | None = None,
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
        self._by_path = KeyIndex(16)  # the identities of the blocks with one path, by its hash
        known: Mapping[str, Sequence[FileEntry]] = {}
        if previous and previous._settings == self._settings:
            known, self.whole, self._by_path = previous.files, previous.whole, previous._by_path
            self.pieces, self.empty_ids = previous.pieces.copy(), previous.empty_ids.copy()
            self.under_replicated = previous.under_replicated.copy()
            self.duplicated, self.contested = previous.duplicated.copy(), previous.contested.copy()
        removed_records, added_records = bytearray(), bytearray()  # of `_by_path`
        for batch in _partition_changes(_iterate_changes(known, self.files)):
            changed: dict[str, HeldBlock | None] = {}
            for worker, removed, added in batch:
                self._remove_files(worker, removed, changed)
                self._add_files(worker, added, changed)
            self._update_exceptions(changed, removed_records, added_records)
            self.whole = self.whole.apply_changes(changed.items())
            self.whole = self.whole.share_buckets(latest) if latest else self.whole
        self._update_path_index(removed_records, added_records)
        self.empty_ids = +self.empty_ids

    def find_identities(self, name: str) -> list[str]:
        """Return at least the blocks with a whole copy at `name`, unless they are `duplicated`."""
        if not self.has_local_paths:
            return list(map(bytes.hex, self._by_path.find_values(hash_path(name))))
        return (":" in name and self.find_located(name)) or _find_whole_files(
            self.files.values(), name
        )

    def find_located(self, location: str) -> list[str]:
        """Like `find_identities`, but read `worker:path` only as a worker-local location."""
        worker, separator, path = location.partition(":")
        if not (self.has_local_paths and separator):
            return self.find_identities(location)
        return _find_whole_files([self.files.get(worker, ())], path)

    def find_prefixed(self, prefix: str, maximum_count: int) -> set[str] | None:
        """Return the blocks with a copy whose path or location starts with `prefix`.

        Return None if there are more than about `maximum_count` such copies.
        """
        searches = [(table, prefix) for table in self.files.values()]
        for worker, table in self.files.items() if self.has_local_paths else ():
            if prefix.startswith(f"{worker}:") or f"{worker}:".startswith(prefix):
                searches.append((table, prefix[len(worker) + 1 :]))
        if sum(table.estimate_prefix_count(text) for table, text in searches) > maximum_count:
            return None
        files = (file for table, text in searches for file in table.list_prefixed_files(text))
        return {get_file_identity(file) for file in files}

    def iterate_whole_files(self, block: HeldBlock) -> Iterator[tuple[str, FileEntry]]:
        """Yield each worker and file that has `block` at one of its locations."""
        locations: Iterable[Sequence[str]] = (
            (location.split(":", 1) for location in block.locations)
            if self.has_local_paths
            else ((name, path) for name in block.holders for path in block.get_locations())
        )
        for worker, path in locations:
            file = find_file(self.files.get(worker, ()), path)
            if file and file.block_id == block.id and _is_whole_copy(file):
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

    def _update_exceptions(
        self, changed: dict[str, HeldBlock | None], removed: bytearray, added: bytearray
    ) -> None:
        """Also append the records that `_by_path` loses to `removed`, and the new to `added`."""
        for identity, block in changed.items():
            old_path = new_path = None
            if previous := self.whole.get(identity):
                self.under_replicated.discard(identity)
                self.duplicated.discard(identity)
                if not previous.row_count:
                    self.empty_ids[previous.id] -= 1
                old_path = None if previous.locations else previous.path
            if block:
                if len(block.holders) < self._replica_count:
                    self.under_replicated.add(identity)
                if not block.row_count:
                    self.empty_ids[block.id] += 1
                if not block.locations:
                    new_path = block.path
                elif not self.has_local_paths:
                    self.duplicated.add(identity)
            if old_path not in (None, new_path):
                removed += hash_path(old_path) + bytes.fromhex(identity)
                self.contested.discard(identity)
            if new_path not in (None, old_path):
                added += hash_path(new_path) + bytes.fromhex(identity)

    def _update_path_index(self, removed: bytearray, added: bytearray) -> None:
        resolved = self._by_path.find_repeated_keys(removed)
        remaining = self._by_path.remove_records(removed)
        for key in resolved:
            self.contested.difference_update(map(bytes.hex, remaining.find_values(key)))
        self._by_path = remaining.add_records(added)
        for key in chain(*map(self._by_path.find_repeated_keys, filter(None, (removed, added)))):
            self.contested.update(map(bytes.hex, self._by_path.find_values(key)))


def get_file_identity(file: FileEntry) -> str:
    return file.block_id if file.piece else get_identity(file.block_id, file.path, file.row_count)


def _find_whole_files(tables: Iterable[Sequence[FileEntry]], path: str) -> list[str]:
    files = (find_file(table, path) for table in tables)
    return [get_file_identity(file) for file in files if file and _is_whole_copy(file)]


def _is_whole_copy(file: FileEntry) -> bool:
    return not file.piece and file.is_live is not False


def _iterate_changes(
    known: Mapping[str, Sequence[FileEntry]], files: Mapping[str, Sequence[FileEntry]]
) -> Iterator[_Change]:
    for worker in sorted(files.keys() | known.keys()):
        changes = compare_files(known.get(worker, ()), files.get(worker, ()))
        removed, added = ([x for x in group if x.is_live is not False] for group in changes)
        if removed:  # a new status change time or schema index alone changes no block
            kept = set(map(_get_content, removed)).intersection(map(_get_content, added))
            removed = [file for file in removed if _get_content(file) not in kept]
            added = [file for file in added if _get_content(file) not in kept]
        yield worker, removed, added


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


def hash_path(path: str) -> bytes:
    return xxhash.xxh3_64_digest(path.encode())
