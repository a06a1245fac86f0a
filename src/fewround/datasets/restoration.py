"""The files that restore a worker's copies of committed blocks, without losing any. No I/O."""

import posixpath
import re
from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property

from fewround.datasets.copies import get_file_identity
from fewround.datasets.replicas import ReplicaIndex
from fewround.datasets.replication import iterate_incomplete
from fewround.datasets.settled import SettledBlocks, list_worker_locations
from fewround.datasets.truncation import TruncatedList
from fewround.protocol.block_table import PackedBlocks
from fewround.protocol.commit import MissingFile, MissingFiles
from fewround.protocol.datasets import FileEntry, Inventory
from fewround.protocol.file_table import find_file
from fewround.store.records import HeldBlock

_JOB_PART_NAME = re.compile(r"part-\d+-tid-(\d+)-")  # see `storage.job_markers`


def list_missing_files(
    worker: str, blocks: PackedBlocks[HeldBlock], replicas: ReplicaIndex, settled: SettledBlocks
) -> MissingFiles:
    """Return the files to copy to `worker`, and those that cannot go to their holder's path."""
    target = _Target(worker, blocks, replicas, settled)
    files, blocked, mismatches = (
        TruncatedList[MissingFile](lambda x: f"{x.path}\0{x.id}") for _ in range(3)
    )
    companions: dict[str, MissingFile] = {}  # by path; several files can need the same one
    listed_paths = set()
    for key in iterate_incomplete(blocks, replicas, settled):
        for source, is_path_usable in target.select_sources(key):
            if not is_path_usable:
                mismatches.add_item(source)
                continue
            if (moved := target.list_moved_files(source)) is None:
                blocked.add_item(source)
                continue
            files.add_item(source)
            listed_paths.add(source.path)
            companions |= {x.path: x for x in (*moved, *target.list_markers(source))}
    files.add_items(file for path, file in companions.items() if path not in listed_paths)
    return MissingFiles(
        files.list_items(), files.omitted_count, blocked.list_items(), mismatches.list_items()
    )


class _Target:
    """The worker to restore, which may be silent."""

    def __init__(
        self,
        worker: str,
        blocks: PackedBlocks[HeldBlock],
        replicas: ReplicaIndex,
        settled: SettledBlocks,
    ) -> None:
        self._worker, self._blocks, self._replicas = worker, blocks, replicas
        self._tombstones = settled.tombstones
        self._members = set(replicas.dataset.members)
        self._temporary_paths = set(replicas.inventories.get(worker, Inventory()).temporary_paths)

    def select_sources(self, key: str) -> Iterator[tuple[MissingFile, bool]]:
        """Yield a whole copy, or else each piece that has too few holders.

        The flag is False for a worker-local path at which the worker did not hold the block: its
        own files may use that path. The name of a piece contains the block id.
        """
        block, replicas = self._blocks[key], self._replicas
        if not self._is_assigned(key):
            return
        if not replicas.count_replicas(key):
            yield MissingFile(block.path, block.id, None), True
            return
        paths_by_piece: defaultdict[object, dict[str, str]] = defaultdict(dict)  # then by holder
        for holder, file in replicas.iterate_files(key):
            if holder not in paths_by_piece[file.piece] or file.path == block.path:
                paths_by_piece[file.piece][holder] = file.path
        is_local = replicas.has_local_paths and None in paths_by_piece
        for paths in [paths_by_piece[None]] if None in paths_by_piece else paths_by_piece.values():
            if self._worker not in paths and len(paths) < replicas.dataset.replica_count:
                usable_holders = [
                    holder
                    for holder, path in paths.items()
                    if not is_local or self._is_own_path(block, holder, path)
                ]
                holders = sorted(usable_holders or paths)
                # It depends on this block alone, so a request during the copying gives it again.
                holder = holders[int(block.id, 16) % len(holders)]
                yield MissingFile(paths[holder], block.id, holder), bool(usable_holders)

    def list_moved_files(self, source: MissingFile) -> list[MissingFile] | None:
        """Return the renamed blocks that `source` displaces, at their committed paths.

        Return None if a copy would overwrite a block or a delivery that has no such path.
        """
        moved: dict[str, MissingFile] = {}
        while source.holder and (file := self._find_file(self._worker, source.path)):
            key = get_file_identity(file)
            if key in moved or file.block_id == source.id:
                break
            if key not in self._blocks:
                return None if self._is_delivery(file, source) else list(moved.values())
            block = self._blocks[key]
            copies = self._replicas.iterate_files(key)
            holders = [holder for holder, x in copies if x.path == block.path and not x.piece]
            if block.path == file.path or not holders or self._replicas.has_local_paths:
                return None
            source = moved[key] = MissingFile(block.path, block.id, min(holders))
        return [file for file in moved.values() if file.holder != self._worker]

    def list_markers(self, source: MissingFile) -> list[MissingFile]:
        """Return the marker without which the worker takes `source` for an unfinished part."""
        directory, name = posixpath.split(source.path)
        if not (source.holder and (match := _JOB_PART_NAME.match(name))):
            return []
        paths = [posixpath.join(directory, x + match[1]) for x in ("_committed_", "_started_")]
        is_finished = self._temporary_paths.isdisjoint(paths)
        return [] if is_finished else [MissingFile(paths[0], source.id, source.holder)]

    def _is_own_path(self, block: HeldBlock, holder: str, path: str) -> bool:
        """Return whether the worker held `block` at `path`, or at one that `holder` has renamed."""
        locations = {f"{holder}:{path}", *block.locations, *block.former_locations}
        own_paths = map(self._replicas.get_path, list_worker_locations(block, [self._worker]))
        return any(f"{holder}:{own_path}" in locations for own_path in own_paths)

    def _is_assigned(self, key: str) -> bool:
        """A block with too few holders among the members goes to their peers, or a new worker.

        A worker-local path goes to no other worker, whose next delivery would replace it.
        """
        block, whole = self._blocks[key], self._replicas.whole.get(key)
        holders = set(whole.holders if whole else ())
        if self._worker in holders or self._worker in block.holders:
            return self._worker not in holders
        holders |= self._members.intersection(block.holders)
        absent_holders = holders.difference(name for name, _ in self._replicas.iterate_files(key))
        copy_count = self._replicas.count_replicas(key) + len(absent_holders)
        if self._replicas.has_local_paths or copy_count >= self._replicas.dataset.replica_count:
            return False
        if self._worker not in self._peers or not self._members.issuperset(block.holders):
            return True
        if self._find_file(self._worker, block.path):  # it missed a correction of its own file
            return True
        peers = set().union(*(self._peers.get(holder, ()) for holder in holders)) - holders
        return not peers or self._worker in peers

    @cached_property
    def _peers(self) -> dict[str, set[str]]:
        """By holder of any committed block, the members that share one with it."""
        peers: dict[str, set[str]] = {}
        for holders in {block.holders for block in self._blocks.iterate_blocks()}:
            for holder in holders:
                peers.setdefault(holder, set()).update(self._members.intersection(holders))
        return peers

    def _is_delivery(self, file: FileEntry, source: MissingFile) -> bool:
        """Return whether `file`, which is not in the snapshot, may be a correction of `source`."""
        committed = self._find_file(source.holder or "", source.path)
        is_newer = committed is not None and file.modified_at > committed.modified_at
        is_unseen = file.changed_at > self._replicas.dataset.get_commit_time(self._worker)
        if get_file_identity(file) in self._tombstones:
            return is_newer and is_unseen
        return is_newer or is_unseen

    def _find_file(self, worker: str, path: str) -> FileEntry | None:
        return find_file(self._replicas.copies.files.get(worker, ()), path)
