"""Compares the live files of each table's version with the blocks of a snapshot. No I/O."""

import posixpath
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence, Set
from dataclasses import dataclass, field
from itertools import chain
from typing import Any

from fewround.datasets.disk_changes import DiskChanges
from fewround.datasets.globs import iterate_matches
from fewround.datasets.table_copies import Table
from fewround.errors import abbreviate_names
from fewround.properties import cached_property
from fewround.protocol.block_table import Block, PackedBlocks, get_identity
from fewround.protocol.commit import Obstacle, ObstacleCode
from fewround.protocol.datasets import (
    UNCONVERTED_PREFIX,
    VIEW_PREFIX,
    FileEntry,
    Inventory,
    TableFiles,
)
from fewround.protocol.deliveries import Addition
from fewround.protocol.file_table import FileTable, find_file, is_unlogged
from fewround.protocol.tables import PATHS_DIGEST_MODULUS, TableLog, compute_paths_digest

_PLAIN = ""  # in place of a table's name


@dataclass(slots=True)
class TableChanges:
    additions: list[Addition] = field(default_factory=list)
    removals: list[str] = field(default_factory=list)  # identities
    block_tables: dict[str, str] = field(default_factory=dict)  # as in `Resolution`
    obstacles: list[Obstacle] = field(default_factory=list)
    has_removed_rows: bool = False
    plain_count: int = 0  # of the parent's blocks that stay outside all tables
    # Of the parent's plain blocks to which a log gives other partition values.
    converted_paths: list[str] = field(default_factory=list)


class TableBlocks:
    """Collects the blocks of each table of the next snapshot."""

    def __init__(
        self, parent: PackedBlocks[Any], remove_globs: Sequence[str], disks: DiskChanges | None
    ) -> None:
        self._parent, self._remove_globs, self._disks = parent, remove_globs, disks
        self._names: dict[str, str] = {}  # of the next tables, by the names that `parent` has
        self._new: list[tuple[str, Block]] = []  # each live file that its table has not committed
        self._dropped: set[str] = set()  # the committed blocks that their table no longer has
        self._adopted: set[str] = set()  # the plain blocks that a log lists as live or removed
        self._has_new_table = False
        self._changes = TableChanges()

    def keep_table(self, name: str, recorded_name: str) -> None:
        self._names[recorded_name] = name

    def add_changed_files(self, table: Table, log: TableLog, source: TableFiles) -> bool:
        """Add the table without visiting its unchanged files. Return whether its digest agrees."""
        if not (self._disks and table.record) or table.authority or source.problems:
            return False
        new = {
            (file.path, file.block_id) for name in table.current for file in self._new_files[name]
        }
        # A path with two ids counts twice, so that the digest differs.
        files = [file for path, _ in new if (file := _find_live_file(source.files, path))]
        suspects = self._suspects[table.name].items()
        dropped = {key: path for key, path in suspects if not _find_live_file(source.files, path)}
        digest = table.record.log.paths_digest + compute_paths_digest(file.path for file in files)
        digest = (digest - compute_paths_digest(dropped.values())) % PATHS_DIGEST_MODULUS
        if digest != log.paths_digest or any(
            is_unlogged(source.files, path) for path in dropped.values()
        ):
            return False
        self._new += [(table.name, _create_block(file)) for file in files]
        self._dropped.update(dropped)
        self.keep_table(table.name, table.name)
        return True

    def add_table(
        self, table: Table, sources: Mapping[str, TableFiles], holders: Sequence[Inventory]
    ) -> None:
        """`sources` have the table's version. `holders` may have the files that they lack."""
        committed = self._by_table[table.recorded_name] if table.recorded_name else {}
        # Delta never changes a file, so a copy with other bytes is only no holder.
        fixed = {} if table.authority else {block.path: block for block in committed.values()}
        for files in _omit_equal_copies(source.files for source in sources.values()):
            for file in files:  # the log has given the file other deleted rows or column names
                if file.path.startswith(VIEW_PREFIX):
                    path = posixpath.normpath(file.path)  # it is part of an empty block's identity
                    if block := committed.get(get_identity(file.block_id, path, file.row_count)):
                        fixed.pop(block.path, None)
        logs = (*(item.log for item in sources.values()), *(item.table_log for item in holders))
        has_views = any(log and log.has_views for log in logs)
        # With views, a copy at another version may have another block at the same path.
        others: Sequence[TableFiles | Inventory] = list(sources.values()) if has_views else holders
        live: dict[str, Block] = {}
        disputed = set()
        for files in _omit_equal_copies(source.files for source in sources.values()):
            for file in files:
                if file.is_live:
                    known = live.setdefault(file.path, fixed.get(file.path) or _create_block(file))
                    if known.id != file.block_id:
                        disputed.add(file.path)
        missing = {}
        for worker, source in sources.items():
            for problem in source.problems:
                copies = _find_copies(others, problem.path)
                if block := live.get(problem.path) or (
                    None if has_views else fixed.get(problem.path)
                ):
                    live[problem.path] = block
                elif copies and not table.authority:
                    live[problem.path] = _create_block(copies[0])
                elif problem.path != ".":
                    missing[problem.path] = worker, problem
        changed = [
            path
            for path in sorted(disputed)
            if path not in fixed
            or all(file.block_id != fixed[path].id for file in _find_copies(others, path))
        ]
        for source in sources.values():  # a log that joins two histories omits committed files
            changed += [
                path for path in fixed.keys() - live.keys() if is_unlogged(source.files, path)
            ]
        if changed:
            message = (
                f"These live files of table {table.name} have other bytes or partition values than "
                "at the last commit or on another copy, or a log omits them without removing "
                f"them: {abbreviate_names(sorted(set(changed)))}. Restore the copy. To commit one "
                f"copy as it is, pass --table {table.name}=WORKER."
            )
            self._refuse("table_conflict", message, changed, sources)
        if missing:
            examples = (
                f"{path} on {name} ({item.message})" for path, (name, item) in missing.items()
            )
            message = (
                f"No worker has these files of table {table.name}: "
                f"{abbreviate_names(examples, limit=3)}"
            )
            is_invalid = all(problem.is_content_invalid for _, problem in missing.values())
            code: ObstacleCode = "unreadable_files" if is_invalid else "missing_blocks"
            self._refuse(code, message, missing, sources)
        for identity, block in committed.items():
            if (file_block := live.get(block.path)) and file_block.id == block.id:
                del live[block.path]
            else:
                self._dropped.add(identity)
        self._new += [(table.name, block) for block in live.values()]
        self._has_new_table |= not table.record
        if table.recorded_name:
            self.keep_table(table.name, table.recorded_name)
        self._adopt_blocks([*sources.values(), *holders])

    def compute_changes(self, recorded_names: Set[str]) -> TableChanges:
        changes, dropped = self._changes, self._dropped | self._adopted
        for old_name in recorded_names:
            if (name := self._names.get(old_name)) is None:
                dropped.update(self._by_table[old_name])
            elif name != old_name:
                changes.block_tables |= dict.fromkeys(
                    self._by_table[old_name].keys() - dropped, name
                )
        new: dict[str, tuple[str, Block]] = {}
        repeated = []
        for name, block in self._new:
            identity = get_identity(block.id, block.path, block.row_count)
            old = self._parent.get(identity)
            if identity in new:
                repeated.append((new[identity], (name, block)))
            elif old and old.table and identity not in dropped:
                repeated.append(((self._names[old.table], old), (name, block)))
            else:
                new[identity], changes.block_tables[identity] = (name, block), name
                if old is None or old.path != block.path:
                    changes.additions.append(Addition(block.id, block.path))
                    changes.removals += [identity] if old else []
        dropped -= new.keys()
        changes.has_removed_rows = any(self._parent[identity].row_count for identity in dropped)
        if self._has_new_table:
            changes.plain_count = len(self._by_table[_PLAIN].keys() - dropped - new.keys())
        changes.additions.sort(key=lambda addition: (addition.path, addition.block_id))
        changes.removals = sorted([*changes.removals, *dropped])
        self._check_repeated_files(repeated)
        if paths := sorted(
            block.path
            for identity, block in iterate_matches(self._parent, self._remove_globs)
            if identity in new or (block.table and identity not in dropped)
        ):
            message = (
                f"--remove matches live files of a Delta table: {abbreviate_names(paths)}. Only "
                "the table's log removes its files, so delete their rows in the table."
            )
            self._refuse("table_conflict", message, paths)
        return changes

    @cached_property
    def _by_table(self) -> Mapping[str, Mapping[str, Block]]:
        """The parent's blocks by table and identity."""
        blocks: defaultdict[str, dict[str, Block]] = defaultdict(dict)
        for identity, block in self._parent.entries.iterate_items():
            blocks[block.table][identity] = block
        return blocks

    @cached_property
    def _new_files(self) -> Mapping[str, Sequence[FileEntry]]:
        """By worker, the files whose blocks the parent lacks, or has at another path."""
        files, disks = defaultdict(list), self._disks
        assert disks
        for key in chain(disks.get_keys("new"), disks.get_keys("removed"), disks.get_keys("moved")):
            for worker, file in disks.replicas.iterate_files(key):
                files[worker].append(file)
        return files

    @cached_property
    def _suspects(self) -> Mapping[str, Mapping[str, str]]:
        """By table and identity, the paths of the parent's blocks that have lost a copy."""
        paths: defaultdict[str, dict[str, str]] = defaultdict(dict)
        disks = self._disks
        assert disks
        for key, block in chain(
            disks.iterate_committed("degraded"), disks.iterate_committed("moved")
        ):
            paths[block.table][key] = block.path
        return paths

    def _adopt_blocks(self, copies: Sequence[TableFiles | Inventory]) -> None:
        """Find the plain blocks that the table has had. Those that are not live leave."""
        plain = self._by_table[_PLAIN]
        for files in _omit_equal_copies(copy.files for copy in copies) if plain else ():
            for file in files:
                path = file.path.removeprefix(UNCONVERTED_PREFIX)
                identity = get_identity(file.block_id, path, file.row_count)
                if identity in plain and (file.is_removed or file.is_live):
                    if path != file.path and path[:2] != "./" and identity not in self._adopted:
                        self._changes.converted_paths.append(path)
                    self._adopted.add(identity)

    def _check_repeated_files(
        self, pairs: Sequence[tuple[tuple[str, Block], tuple[str, Block]]]
    ) -> None:
        """Each pair has two tables' names with their equal blocks."""
        if shared := [(first, second) for first, second in pairs if first[0] != second[0]]:
            (name, block), (other_name, _) = shared[0]
            message = (
                f"Tables {name} and {other_name} both have the file {block.path}. If they are "
                "copies of one table, pass --table NAME=WORKER for only the authoritative one. "
                "Otherwise delete the file's rows in one of them."
            )
            self._refuse("table_conflict", message, (first[1].path for first, _ in shared))
        elif pairs:
            examples = (f"{first[1].path} and {second[1].path}" for first, second in pairs)
            message = (
                f"Table {pairs[0][0][0]} has files with equal bytes, as after a retried append: "
                f"{abbreviate_names(examples, limit=3)}. Restore the version before that append. "
                "If the rows do repeat, compact the table."
            )
            self._refuse(
                "invalid_change", message, (block.path for pair in pairs for _, block in pair)
            )

    def _refuse(
        self, code: ObstacleCode, message: str, paths: Iterable[str], workers: Iterable[str] = ()
    ) -> None:
        self._changes.obstacles.append(
            Obstacle(code, message, tuple(sorted(paths)), tuple(workers))
        )


def _create_block(file: FileEntry) -> Block:
    return Block(file.block_id, file.path, file.row_count)


def _find_live_file(files: Sequence[FileEntry], path: str) -> FileEntry | None:
    file = find_file(files, path)
    return file if file and file.is_live else None


def _find_copies(holders: Iterable[TableFiles | Inventory], path: str) -> list[FileEntry]:
    return [file for holder in holders if (file := _find_live_file(holder.files, path))]


def _omit_equal_copies(copies: Iterable[Sequence[FileEntry]]) -> Iterable[Sequence[FileEntry]]:
    """Return `copies`, without those that their digests show to repeat another."""
    return {
        files.digest if isinstance(files, FileTable) else id(files): files for files in copies
    }.values()
