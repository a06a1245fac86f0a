"""A model of replicated Delta tables, which yields the inventories that workers would report."""

import random
from dataclasses import dataclass, field, replace
from itertools import count

from fewround.protocol.datasets import FileEntry, FileProblem, Inventory, TableFiles
from fewround.protocol.file_table import FileTable
from fewround.protocol.tables import TableLog, compute_paths_digest
from tests.support.stores import create_file

OPERATIONS = (
    *("append", "append", "delete", "delete", "overwrite", "optimize"),
    *("restore", "vacuum", "expire", "rebuild", "rollback"),
)


@dataclass(frozen=True)
class Directory:
    """`log` has the checksum and the live paths of each version."""

    created_at: int
    log: tuple[tuple[int, frozenset[str]], ...] = ()
    paths: frozenset[str] = frozenset()
    expired_count: int = 0
    has_log: bool = True

    @property
    def live_paths(self):
        return self.log[-1][1]


@dataclass
class Table:
    """`states` has each directory that the first of `workers` has had, a rollback's too."""

    workers: list[str]
    states: list[Directory] = field(default_factory=list)
    committed_index: int = 0
    has_rollback: bool = False

    @property
    def name(self):
        return self.workers[0][0]


class DeltaHistory:
    def __init__(self, seed):
        self.generator = generator = random.Random(seed)
        self.events, self.files, self.directories = [], {}, {}
        self._vacuum_checksums = set()
        self._clock, self._has_equal_counts = count(1), seed % 2
        self.tables = [
            Table([f"{name}{index}" for index in range(generator.choice([2, 3, 3]))])
            for name in generator.choice(["a", "a", "ab"])
        ]
        # Shards may begin as copies of one empty table.
        self.template = template = Directory(next(self._clock), ((0, frozenset()),))
        has_template = generator.random() < 0.3
        for table in self.tables:
            directory = template if has_template else Directory(next(self._clock))
            table.states.append(self._add_version(directory, self._create_paths(table, 2)))
        self.update_replicas()

    def list_live_files(self):
        return [self.files[x] for table in self.tables for x in sorted(table.states[-1].live_paths)]

    def update_replicas(self):
        for table in self.tables:
            for worker in table.workers:
                self.copy_table(table, worker)

    def copy_table(self, table, worker, part="all"):
        """An interrupted copy has only the new "log" or only the new "data".

        A "plain" copy has all data files and no log.
        """
        directory, previous = table.states[-1], self.directories.get(worker)
        if part == "log":
            directory = replace(directory, paths=previous.paths)
        elif part == "data":
            directory = replace(previous, paths=previous.paths | directory.paths)
        elif part == "plain":
            directory = replace(directory, has_log=False)
        self.events.append(("copy", worker, part))
        self.directories[worker] = directory

    def apply_operation(self, table, operation):
        directory, choose = table.states[-1], self.generator.choice
        live = directory.live_paths
        match operation:
            case "append":
                live |= self._create_paths(table, choose([1, 1, 2]))
            case "delete" if live:
                live -= {choose(sorted(live))}
            case "overwrite" if live:
                live = live - {choose(sorted(live))} | self._create_paths(table, 1)
            case "optimize" if live:
                live = self._create_paths(table, 1, sum(self.files[x].row_count for x in live))
            case "restore":
                log = directory.log[directory.expired_count :]
                live = choose([paths for _, paths in log if paths <= directory.paths])
            case "vacuum":
                directory = replace(directory, paths=live)
            case "expire":
                directory = replace(directory, expired_count=len(directory.log))
            case "rebuild":
                directory, live = Directory(next(self._clock)), self._create_paths(table, len(live))
        if operation == "rollback":
            table.has_rollback = True
            table.states.append(choose(table.states))
        else:
            table.states.append(self._add_version(directory, live, operation))
        self.events.append((operation, sorted(table.states[-1].live_paths)))
        self.copy_table(table, table.workers[0])

    def apply_local_operation(self, worker, operation):
        """Run "vacuum" or "convert" on one copy. Neither changes its live files."""
        previous = self.directories[worker]
        if previous.has_log and previous.live_paths <= previous.paths:
            directory = Directory(next(self._clock)) if operation == "convert" else previous
            directory = replace(directory, paths=previous.live_paths)
            self.directories[worker] = self._add_version(directory, previous.live_paths, operation)
            self.events.append((f"local {operation}", worker))
            for table in self.tables:
                if worker == table.workers[0]:
                    table.states.append(self.directories[worker])

    def add_empty_shard(self):
        """Return a new table whose two workers have copies of `template`."""
        name = chr(ord("a") + len(self.tables))
        self.tables.append(table := Table([f"{name}0", f"{name}1"], [self.template]))
        for worker in table.workers:
            self.copy_table(table, worker)
        return table

    def move_replica(self, source, target):
        target.workers.append(source.workers.pop())
        self.events.append(("move", target.workers[-1], target.workers[0]))
        self.copy_table(target, target.workers[-1])

    def create_inventory(self, worker, stated_version=None):
        directory = self.directories[worker]
        if not directory.has_log:
            return Inventory(FileTable(self.files[path] for path in directory.paths))
        latest, stated = self._list_version(directory), None
        if stated_version is not None:
            stated = TableFiles(None, problems=(FileProblem(".", "It has expired."),))
            if stated_version >= directory.expired_count:
                earlier = replace(directory, log=directory.log[: stated_version + 1])
                stated = self._list_version(earlier)
        options = {"is_table": True, "table_log": latest.log, "stated_version": stated}
        return Inventory(latest.files, latest.problems, **options)

    def _list_version(self, directory):
        log, live = directory.log[directory.expired_count :], directory.live_paths
        logged = set().union(*(paths for _, paths in log))
        files = FileTable(
            FileEntry(
                path,
                self.files[path].block_id,
                self.files[path].row_count,
                is_live=path in live,
                is_removed=path in logged - live,
            )
            for path in directory.paths
        )
        changes = [
            (version, checksum)
            for version, (checksum, paths) in enumerate(directory.log)
            if version >= directory.expired_count
            and paths != (directory.log[version - 1][1] if version else set())
        ]
        table_log = TableLog(
            table_id=f"table-{directory.created_at}",
            version=len(directory.log) - 1,
            checksums=tuple(checksum for checksum, _ in log),
            paths_digest=compute_paths_digest(live),
            last_change=changes[-1] if changes else None,
            origin_checksum=changes[0][1] if changes and not directory.expired_count else 0,
            is_written=bool(log) and log[-1][0] not in self._vacuum_checksums,
        )
        problems = (FileProblem(path, "It is absent.") for path in sorted(live - directory.paths))
        return TableFiles(table_log, files, tuple(problems))

    def _add_version(self, directory, live_paths, operation="write"):
        log = (*directory.log, (checksum := next(self._clock), live_paths))
        if operation == "vacuum":
            self._vacuum_checksums.add(checksum)
        return replace(directory, log=log, paths=directory.paths | live_paths)

    def _create_paths(self, table, file_count, row_count=None):
        """Each file has a directory of its own, whose name begins like that of its workers."""
        paths = [f"{table.workers[0][0]}{next(self._clock)}/part" for _ in range(file_count)]
        for path in paths:
            multiple = 1 if self._has_equal_counts else self.generator.randrange(1, 10**4)
            unit = 2000 ** (1 + self.tables.index(table))  # no table's rows offset another's
            self.files[path] = create_file(path, row_count=row_count or multiple * unit)
        return frozenset(paths)
