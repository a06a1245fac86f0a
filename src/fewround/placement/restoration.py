"""The files that restore a worker's copies of committed blocks, without losing any. No I/O."""

import posixpath
import re
from collections.abc import Callable, Container, Iterable, Iterator, Set

from fewround.blocks.partitions import list_partition_directories
from fewround.datasets.copies import get_file_identity, is_active
from fewround.datasets.disk_changes import DiskChanges
from fewround.placement.holders import group_copies, is_temporary
from fewround.placement.needed_copies import NeededCopies
from fewround.placement.table_logs import is_log_prefix
from fewround.properties import cached_property
from fewround.protocol.commit import MissingFile, MissingFiles
from fewround.protocol.datasets import FileEntry, Inventory, Piece
from fewround.protocol.file_table import find_file
from fewround.protocol.truncation import TruncatedList
from fewround.store.records import HeldBlock

_JOB_PART_NAME = re.compile(r"part-\d+-tid-(\d+)-")  # see `blocks.scanning.job_markers`


def list_missing_files(
    worker: str,
    changes: DiskChanges,
    needed_ids: Container[str],
    leaving_workers: Set[str],
    earlier_blocks: Iterable[HeldBlock] = (),
    last_files: Iterable[FileEntry] = (),
) -> MissingFiles:
    """Return the files to copy to `worker`, and those that cannot go to their holder's path.

    A silent worker may have each of `earlier_blocks` at its path, and the `last_files` of its
    last scan.
    """
    target, needed = Target(worker, changes), NeededCopies(changes, needed_ids)

    def is_replaceable(file: FileEntry) -> bool:
        """Another worker's list may overwrite its own outdated copy, but not a retained one."""
        return not needed.is_needed(file) or (
            not needed.is_uncommitted(file)
            and any(
                not (name in leaving_workers or is_active(copy) or copy.piece)
                and not is_temporary(changes.replicas.inventories[name], copy.path)
                for name, copy in changes.replicas.iterate_files(get_file_identity(file))
            )
        )

    unknown_files = (FileEntry(block.path, block.id, block.row_count) for block in earlier_blocks)
    unknown_paths = {file.path for file in unknown_files if not is_replaceable(file)}
    unknown_paths.update(x.path for x in last_files if x.row_count and needed.is_uncommitted(x))
    files, blocked, renamed = (
        TruncatedList[MissingFile](lambda file: f"{file.path}\0{file.id}") for _ in range(3)
    )
    companions: dict[str, MissingFile] = {}  # by path; several files can need the same one
    listed: dict[str, str] = {}  # the block id at each path
    for key in changes.get_keys("degraded"):
        for source in target.select_sources(key):
            if source.target_path:
                renamed.add_item(source)
            elif not source.holder:
                files.add_item(source)
            elif (
                source.path in unknown_paths
                or (moved := target.list_moved_files(source, is_replaceable)) is None
                or listed.setdefault(source.path, source.id) != source.id
            ):
                blocked.add_item(source)
            else:
                files.add_item(source)
                companions |= {file.path: file for file in (*moved, *target.list_markers(source))}
    files.add_items(file for path, file in companions.items() if path not in listed)
    omitted_count = files.omitted_count + renamed.omitted_count
    return MissingFiles(
        files.list_items(), omitted_count, blocked.list_items(), renamed.list_items()
    )


class Target:
    """A worker that gets copies. It may be silent."""

    def __init__(self, worker: str, changes: DiskChanges) -> None:
        self._worker, self._blocks, self._replicas = worker, changes.blocks, changes.replicas
        self._members = set(self._replicas.dataset.members)
        inventory = self._replicas.inventories.get(worker, Inventory())
        self._inventory, self._temporary_paths = inventory, set(inventory.temporary_paths)
        self._unreadable_paths = {problem.path for problem in inventory.problems}

    def select_sources(self, key: str) -> Iterator[MissingFile]:
        """Yield a whole copy, or else each piece that has too few holders."""
        block, replicas = self._blocks[key], self._replicas
        replica_count = replicas.blocks.count_replicas(key)
        if replica_count >= replicas.dataset.replica_count or not self._is_assigned(key):
            return
        if not replica_count:
            yield MissingFile(block.path, block.id, None)
            return
        paths = group_copies(replicas.iterate_files(key), block)
        for piece in [None] if None in paths else paths:
            holders = sorted(paths[piece])
            if self._worker not in holders and len(holders) < replicas.dataset.replica_count:
                # It depends on this block alone, so a request during the copying gives it again.
                holder = holders[int(block.id, 16) % len(holders)]
                path = paths[piece][holder]
                target_path = self.choose_target_path(block, piece, path)
                yield MissingFile(path, block.id, holder, target_path)

    def choose_target_path(self, block: HeldBlock, piece: Piece | None, path: str) -> str | None:
        """Return None if the copy of the file at `path` keeps that path.

        Any worker-local path may be that of another file, now or after a delivery.
        """
        is_renamed = self._replicas.has_local_paths and block.row_count
        return format_unique_path(path, block.id, piece) if is_renamed else None

    def has_path(self, path: str) -> bool:
        """Return whether the worker has a file at `path`, even an unreadable one."""
        return path in self._unreadable_paths or bool(self._find_file(self._worker, path))

    def accepts_table(self, source: str) -> bool:
        """Return whether the directory of `source` only adds files, and continues any log here."""
        log, known = self._replicas.inventories[source].table_log, self._inventory.table_log
        if not log or (self._inventory.is_table and not (known and is_log_prefix(known, log))):
            return False
        if any(problem.is_content_invalid for problem in self._inventory.problems):
            return False
        for file in self._inventory.files:
            other = self._find_file(source, file.path)
            if other.block_id != file.block_id if other else not known:
                return False
        return True

    def list_moved_files(
        self, source: MissingFile, is_replaceable: Callable[[FileEntry], bool]
    ) -> list[MissingFile] | None:
        """Return the renamed blocks that `source` displaces, at their committed paths.

        Return None if a copy would overwrite a needed file, or a block that has no such path.
        """
        moved: dict[str, MissingFile] = {}
        while source.holder and (file := self._find_file(self._worker, source.path)):
            key = get_file_identity(file)
            if key in moved or file.block_id == source.id:
                break
            if key not in self._blocks:
                return list(moved.values()) if is_replaceable(file) else None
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

    def _is_assigned(self, key: str) -> bool:
        """Return whether the worker should hold the block.

        One with too few holders among the members goes to their peers, or to a new worker.
        """
        block, whole = self._blocks[key], self._replicas.active.whole.get(key)
        holders = set(whole.holders if whole else ())
        if self._worker in holders or self._worker in block.holders:
            return self._worker not in holders
        holders |= self._members.intersection(block.holders)
        absent_holders = holders.difference(name for name, _ in self._replicas.iterate_files(key))
        copy_count = self._replicas.blocks.count_replicas(key) + len(absent_holders)
        if copy_count >= self._replicas.dataset.replica_count:
            return False
        if self._worker not in self._peers or not self._members.issuperset(block.holders):
            return True
        if not self._replicas.has_local_paths and self._find_file(self._worker, block.path):
            return True  # it missed a correction of its own file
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

    def _find_file(self, worker: str, path: str) -> FileEntry | None:
        return find_file(self._replicas.files.get(worker, ()), path)


def format_unique_path(path: str, block_id: str, piece: Piece | None) -> str:
    """Return a path for the file at `path` that has its partition values, and is no other's."""
    rows = f"-{piece.start}-{piece.stop}" if piece else ""
    return "/".join([*list_partition_directories(path), f"{block_id}{rows}.parquet"])
