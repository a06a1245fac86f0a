"""The delivery that the logs of a dataset's Delta tables stand for. No I/O.

One version of each table gives its files. Other copies only hold them.
"""

from collections.abc import Iterator, Mapping
from typing import Any

from msgspec.structs import replace

from fewround.datasets.disk_changes import DiskChanges
from fewround.datasets.resolution import Resolution
from fewround.datasets.table_copies import Table, TableCopies
from fewround.datasets.table_files import TableBlocks, TableChanges
from fewround.errors import abbreviate_names
from fewround.protocol.api import CommitRequest
from fewround.protocol.block_table import PackedBlocks
from fewround.protocol.commit import Obstacle, ObstacleCode
from fewround.protocol.datasets import Inventory, TableFiles
from fewround.protocol.deliveries import Delivery
from fewround.protocol.tables import TableLog, TableRecord, TableState, find_equal_decimals
from fewround.store.records import DatasetRecord


def has_tables(dataset: DatasetRecord, inventories: Mapping[str, Inventory]) -> bool:
    return bool(dataset.table_state.tables) or any(item.is_table for item in inventories.values())


def resolve_tables(
    dataset: DatasetRecord,
    parent: PackedBlocks[Any],
    request: CommitRequest,
    inventories: Mapping[str, Inventory],
    disks: DiskChanges | None = None,
) -> Resolution:
    """Return the changes from `parent` to the stated or latest version of each table.

    `disks` only saves time, and must be that of `parent` and `inventories`.
    """
    return _TableResolver(dataset, parent, request, inventories, disks).resolve()


def match_tables(
    dataset: DatasetRecord, blocks: PackedBlocks[Any], inventories: Mapping[str, Inventory]
) -> Resolution | None:
    """Return the tables' records and labels, if `blocks` have just the logs' live files.

    A list or a delivery that equals a version then commits it, so no lagging copy undoes that.
    """
    request = CommitRequest(expect_rows=blocks.row_count, reinstate=("*",))
    resolution = resolve_tables(dataset, blocks, request, inventories)
    delivery = resolution.delivery
    if not delivery or delivery.additions or delivery.removals or has_conflict(resolution):
        return None
    return Resolution(tables=resolution.tables, block_tables=resolution.block_tables)


def has_conflict(resolution: Resolution) -> bool:
    """Return whether an obstacle shows that a log has other files than those of `delivery`."""
    obstacles = resolution.obstacles
    return any(item.code == "table_conflict" or set(item.paths) - {"."} for item in obstacles)


def select_plain_inventories(
    dataset: DatasetRecord,
    parent: PackedBlocks[Any],
    request: CommitRequest,
    inventories: Mapping[str, Inventory],
    resolution: Resolution,
) -> dict[str, Inventory] | None:
    """Return the inventories without the tables' files, or None if only the logs add files.

    Plain files count beside a table if the parent has some, or if a first commit has a row count.
    """
    removals = set(resolution.delivery.removals if resolution.delivery else ())
    if (resolution.tables or dataset.table_state).tables:
        is_first = dataset.latest_snapshot is None and request.expect_rows is not None
        plain_count = len(parent) - parent.table_block_count
        labeled = map(parent.get, removals.union(resolution.block_tables) if plain_count else ())
        if not (is_first or plain_count > sum(1 for block in labeled if block and not block.table)):
            return None
    plain = _select_plain_files(inventories)
    is_empty = not any(inventory.files for inventory in plain.values())
    return None if is_empty and dataset.latest_snapshot is None else plain


def _select_plain_files(inventories: Mapping[str, Inventory]) -> dict[str, Inventory]:
    """A file of a table is not plain on a worker that lacks the log."""
    tables = [inventory for inventory in inventories.values() if inventory.is_table]
    others = {worker: item for worker, item in inventories.items() if not item.is_table}
    has_files = any(inventory.files for inventory in others.values())
    files = (file for inventory in tables if has_files for file in inventory.files)
    block_ids = {file.block_id for file in files if file.is_live or file.is_removed}
    return {worker: Inventory() for worker in inventories} | {
        worker: replace(item, files=[file for file in item.files if file.block_id not in block_ids])
        for worker, item in others.items()
    }


class _TableResolver:
    def __init__(
        self,
        dataset: DatasetRecord,
        parent: PackedBlocks[Any],
        request: CommitRequest,
        inventories: Mapping[str, Inventory],
        disks: DiskChanges | None,
    ) -> None:
        self._dataset, self._request, self._inventories = dataset, request, inventories
        self._copies = TableCopies(dataset.table_state, request, inventories)
        self._blocks = TableBlocks(parent, request.remove, disks)
        self._obstacles = [*self._copies.obstacles, *self._check_unknown_logs()]
        self._records: dict[str, TableRecord] = {}
        self._mappings = dict(dataset.table_state.mappings)
        # Signs of a later version than the chosen one. A change with --expect-rows overrules them.
        self._doubts: list[Obstacle] = []

    def resolve(self) -> Resolution:
        if self._obstacles:
            return Resolution(obstacles=self._obstacles)
        for table in self._copies.tables.values():
            self._resolve_table(table)
        changes = self._blocks.compute_changes(self._dataset.table_state.tables.keys())
        obstacles = self._obstacles or [
            *changes.obstacles,
            *self._check_new_tables(changes),
            *self._check_stated_versions(changes),
            *_check_decimal_partitions(self._inventories),
        ]
        obstacles = (
            obstacles or list(self._check_doubts(changes)) or list(self._check_silent_copies())
        )
        delivery = Delivery(
            dataset=self._dataset.name,
            parent=self._dataset.latest_snapshot or "none",
            additions=tuple(changes.additions),
            removals=tuple(changes.removals),
            reinstate=("*",) if self._has_statement() else (),
        )
        superseded = self._copies.list_superseded()
        state = TableState(tables=self._records, superseded=superseded, mappings=self._mappings)
        return Resolution(delivery, obstacles, state, changes.block_tables)

    def _has_statement(self) -> bool:
        """Return whether the request confirms a log that has the bytes of a removed block."""
        request = self._request
        return bool(request.tables or request.table_versions) or request.expect_rows is not None

    def _refuse(self, code: ObstacleCode, message: str, *workers: str) -> None:
        self._obstacles.append(Obstacle(code, message, workers=workers))

    def _check_unknown_logs(self) -> Iterator[Obstacle]:
        if (workers := self._copies.unknown) and not self._copies.obstacles:
            recorded = self._dataset.table_state.tables
            name = self._dataset.table_state.find_table(workers[:1])
            cause = (
                "do not continue a committed version, as after a rebuild, a separate write or the "
                "expiry of that version"
                if recorded
                else "have diverged, or are not the tables that --table names"
            )
            message = (
                f"The Delta logs of {self._copies.describe_logs(workers)} {cause}. Pass "
                f"--table {name or 'NAME'}=WORKER to name the table's authoritative copy, and "
                "another NAME for each further table."
            )
            if recorded:
                message += f" The committed tables are: {abbreviate_names(sorted(recorded))}."
            message += " To leave a copy out, pass --remove-table WORKER."
            yield Obstacle("table_conflict", message, workers=tuple(workers))

    def _resolve_table(self, table: Table) -> None:
        """Give `_blocks` the files of the table's version, or keep its committed ones."""
        record, obstacle_count = table.record, len(self._obstacles)
        versions = self._list_versions(table)
        logs = {worker: files.log for worker, files in versions.items() if files.log}
        # After its own VACUUM, an idle copy may have the highest version, and no history.
        advanced = {
            worker: log
            for worker, log in logs.items()
            if log.last_change or not log.has_same_files(table.base)
        }
        head = self._copies.find_head(advanced or logs) if logs else None
        if logs and not head:
            message = (
                f"The copies of table {table.name} have diverged: "
                f"{self._copies.describe_logs(logs.keys())}. Pass --table {table.name}=WORKER to "
                "name the authoritative one, and another name for each that is a table of its own."
            )
            self._refuse("table_conflict", message, *logs)
        elif head:
            self._check_continuation(table, head, logs[head])
            self._check_own_version(table, head, logs[head])
        else:
            self._check_absent_version(table, versions)
        if len(self._obstacles) > obstacle_count:
            return
        if not head:
            if record and table.recorded_name:
                self._records[table.name] = record
                self._blocks.keep_table(table.name, table.recorded_name)
            return
        log = logs[head]
        sources = {worker: versions[worker] for worker in logs if logs[worker].has_same_files(log)}
        holders = [self._inventories[worker] for worker in (*table.current, *table.holders)]
        if record and not table.authority and log.has_same_files(record.log):
            self._blocks.keep_table(table.name, table.name)
        elif not self._blocks.add_changed_files(table, log, sources[head]):
            self._blocks.add_table(table, sources, holders)
        log = max((logs[worker] for worker in sources), key=_get_precedence)
        log = replace(log, unlisted_count=max(logs[worker].unlisted_count for worker in sources))
        self._records[table.name] = self._create_record(table, log)
        kept = (x for x in self._mappings.get(log.table_id, ()) if x not in log.replaced_mappings)
        if mappings := (*kept, *log.mappings):
            self._mappings[log.table_id] = tuple(dict.fromkeys(mappings))

    def _list_versions(self, table: Table) -> dict[str, TableFiles]:
        """Return by worker the files of each current copy, as of the stated version."""
        versions = {}
        for worker in [table.authority] if table.authority else table.current:
            inventory = self._inventories[worker]
            log = inventory.table_log
            if log and table.stated_version in (None, log.version):
                versions[worker] = TableFiles(log, inventory.files, inventory.problems)
            elif (stated := inventory.stated_version) and table.stated_version is not None:
                versions[worker] = stated
        return versions

    def _check_continuation(self, table: Table, worker: str, log: TableLog) -> None:
        if table.authority or not table.record:
            return
        base, option = table.record.log, f"--table {table.name}={worker}"
        if not (log.has_ancestor(base) or log.has_same_files(base)):
            message = (
                f"Version {log.version} of table {table.name} precedes the committed version "
                f"{base.version}. To roll the dataset back to it, pass {option} too."
            )
            self._refuse("table_conflict", message, worker)
        elif log.restore_version > base.content_revision[0] and not (
            table.stated_version is not None
            or log.has_same_files(base)
            or "*" in self._request.reinstate
        ):
            message = (
                f"Version {log.restore_version} of table {table.name} is a RESTORE, which undoes "
                f"earlier versions. To commit it, pass {option}."
            )
            self._refuse("table_conflict", message, worker)

    def _check_own_version(self, table: Table, worker: str, log: TableLog) -> None:
        """A stated version that may be a VACUUM may be another on a copy that has not answered."""
        record, members = table.record, self._dataset.members
        version = max(
            log.last_change[0] if log.last_change else 0, record.log.version if record else 0
        )
        if table.authority or log.is_written or (table.stated_version or 0) <= version:
            return
        copies = set(members).intersection(record.workers) if record else members
        silent = sorted(name for name in copies if not self._has_other_files(name))
        is_first = self._dataset.latest_snapshot is None
        if silent or (is_first and len(self._inventories) < self._dataset.worker_count):
            message = (
                f"Version {log.version} of table {table.name} on {worker} changes no file, so it "
                f"may be that copy's own VACUUM. Start {abbreviate_names(silent) or 'the others'}. "
                f"If the producer writes to {worker}, pass --table {table.name}={worker} too."
            )
            self._refuse("silent_members", message, *silent)

    def _check_absent_version(self, table: Table, versions: Mapping[str, TableFiles]) -> None:
        """No answering copy has the table's stated version, or else its committed one."""
        name, stated = table.name, table.stated_version
        if table.record and stated == table.record.log.version and not table.authority:
            return
        workers = table.record.workers if table.record else ()
        if versions:
            worker = min(versions)
            cause = versions[worker].problems[0].message
            message = f"{worker} cannot read version {stated} of table {name}. {cause}"
            self._refuse("unreadable_files", message, worker)
        elif stated is not None:
            found = self._copies.describe_logs([*table.current, *table.holders]) or "none"
            message = (
                f"No answering worker has version {stated} of table {name} yet. Its copies are: "
                f"{found}. Finish the table's copy, or start its workers."
            )
            self._refuse("missing_blocks", message, *workers)
        elif not table.holders and all(map(self._has_other_files, workers)):
            message = (
                f"Table {name} is no longer on {abbreviate_names(workers)}. Restore its "
                f"_delta_log, or pass --remove-table {name} to remove its rows."
            )
            self._refuse("table_conflict", message, *workers)
        else:
            message = (
                f"No answering worker has the committed version {table.base.version} of table "
                f"{name}, or a later one. Start {abbreviate_names(workers)}, or finish the table's "
                f"copy. To keep that version, pass --table-version {name}={table.base.version}."
            )
            if table.holders:
                message += f" To roll it back, pass --table {name}={table.holders[0]}."
            self._doubts.append(Obstacle("unfinished_delivery", message, workers=workers))

    def _has_other_files(self, worker: str) -> bool:
        """Return False if the worker is silent, may lack its volume, or cannot read its log."""
        inventory = self._inventories.get(worker, Inventory())
        return bool(inventory.table_log or (inventory.files and not inventory.is_table))

    def _create_record(self, table: Table, log: TableLog) -> TableRecord:
        old = table.record
        workers, digests = {*table.current, *table.holders}, dict[str, int]()
        if old and not table.authority:
            if log.version < old.log.version and not log.has_ancestor(old.log):
                log = old.log  # later versions have added files, and removed them again
            if log.has_same_files(old.log):
                log = replace(log, last_change=log.last_change or old.log.last_change)
            log = replace(log, origin_checksum=log.origin_checksum or old.log.origin_checksum)
            workers.update(worker for worker in old.workers if not self._has_other_files(worker))
            digests = dict.fromkeys(old.workers, old.log.paths_digest) | old.lagging_digests
        logs = self._copies.logs
        digests |= {worker: logs[worker].paths_digest for worker in workers if worker in logs}
        ahead = {worker for worker in table.current if logs[worker].has_ancestor(log)}
        lagging = {
            name: digests[name] for name in workers - ahead if digests[name] != log.paths_digest
        }
        return TableRecord(
            log=log.trim_history(1),
            workers=tuple(sorted(workers)),
            lagging_digests=dict(sorted(lagging.items())),
        )

    def _check_new_tables(self, changes: TableChanges) -> Iterator[Obstacle]:
        """Yield an obstacle unless the request or the parent shows that they belong together."""
        request, tables = self._request, list(self._copies.tables.values())
        new = [table for table in tables if not table.record]
        workers = tuple(table.authority or table.current[-1] for table in new)
        listed = self._copies.describe_logs(list(workers))
        if not new:
            return
        if self._dataset.latest_snapshot is None:
            is_stated = request.expect_rows is not None or self._has_all_versions()
            if len(new) > 1 and not (request.tables or is_stated):
                message = (
                    f"The workers have {len(new)} Delta tables: {listed}. If the dataset has them "
                    "all, pass --expect-rows N, or --table NAME=WORKER for each."
                )
                yield Obstacle("table_conflict", message, workers=workers)
        elif not request.tables and (changes.plain_count or changes.converted_paths):
            cause = (
                f"its conversion has changed the partition values of committed files, such as "
                f"{changes.converted_paths[0]}. Check that the log has the right values"
                if changes.converted_paths
                else f"{changes.plain_count:,} committed files are not in it"
            )
            message = (
                f"The Delta log of {listed} is new, and {cause}. To commit the table, pass "
                "--table NAME=WORKER."
            )
            yield Obstacle("table_conflict", message, tuple(changes.converted_paths), workers)
        elif changes.plain_count and request.expect_rows is None:
            message = (
                f"{changes.plain_count:,} committed files are not in the new table of {listed}, "
                "which may have their rows too. Pass --expect-rows N, and --remove GLOB for those "
                "that it replaces."
            )
            yield Obstacle("ambiguous_changes", message, workers=workers)

    def _has_all_versions(self) -> bool:
        tables = self._copies.tables.values()
        return bool(tables) and all(table.stated_version is not None for table in tables)

    def _check_stated_versions(self, changes: TableChanges) -> Iterator[Obstacle]:
        """Half of a restatement across tables has the row count of the whole, so no count helps."""
        tables = self._copies.tables
        names = sorted(name for name, table in tables.items() if table.stated_version is None)
        is_required = changes.has_removed_rows or self._request.needs_table_versions
        if names and len(tables) > 1 and is_required:
            subject = "a commit that removes files" if changes.has_removed_rows else "a run"
            found = (f"{name}={self._records[name].log.version}" for name in names)
            message = (
                f"The dataset has {len(tables)} tables, so {subject} needs the version of each. "
                "Pass --table-version TABLE=N with the versions that the producer has written. "
                f"The workers now have {abbreviate_names(found)}."
            )
            yield Obstacle("ambiguous_changes", message)

    def _check_doubts(self, changes: TableChanges) -> Iterator[Obstacle]:
        """Yield each sign that the dataset has a table or a version that the commit lacks."""
        is_changed = bool(changes.additions or changes.removals)
        if self._has_all_versions() or (is_changed and self._request.expect_rows is not None):
            return
        for worker, inventory in sorted(self._inventories.items()):
            if inventory.is_table and not inventory.table_log:
                problem = next(item for item in inventory.problems if item.path == ".")
                code: ObstacleCode = "unreadable_files"
                code = code if problem.is_content_invalid else "unfinished_delivery"
                message = f"The directory of the dataset on {worker}: {problem.message}"
                yield Obstacle(code, message, (".",), (worker,))
        yield from self._doubts
        if self._dataset.latest_snapshot is None:
            yield from self._check_first_workers()
        for table in () if is_changed else self._copies.tables.values():
            log = self._records[table.name].log
            known = table.record.log if table.record and table.stated_version is None else log
            if log.unlisted_count > known.unlisted_count:
                message = (
                    f"Table {table.name} has new data files that its version {log.version} does "
                    "not list. Finish the write or the copy of the log. If a write has failed, "
                    f"pass --table-version {table.name}={log.version}."
                )
                yield Obstacle("unfinished_delivery", message, workers=tuple(table.current))

    def _check_silent_copies(self) -> Iterator[Obstacle]:
        """Without a stated version, a copy that shows no log may have a later one.

        No row count rules that out, because a restatement can keep it.
        """
        members = set(self._dataset.members)
        unseen = members.intersection(self._dataset.new_members) - self._inventories.keys()
        for table in self._copies.tables.values():
            if table.authority or table.stated_version is not None or not table.record:
                continue
            copies = unseen | members.intersection(table.record.workers)
            if silent := sorted(name for name in copies if not self._has_other_files(name)):
                message = (
                    f"Table {table.name} may have a later version than "
                    f"{self._records[table.name].log.version} on {abbreviate_names(silent)}, whose "
                    f"log is not available. Start them, or pass --table-version {table.name}=N "
                    "with the version that the producer has written."
                )
                yield Obstacle("silent_members", message, workers=tuple(silent))

    def _check_first_workers(self) -> Iterator[Obstacle]:
        """Before a commit has recorded the tables, any other worker may have a further one."""
        if self._request.tables:
            return
        plain = _select_plain_files(self._inventories)
        workers = [
            worker
            for worker, inventory in sorted(plain.items())
            if any(file.is_live is None for file in inventory.files)
        ]
        if workers:
            message = (
                f"{abbreviate_names(workers)} has files without a Delta log, beside a table. "
                "Finish the copy of the log. If they are further rows, pass --expect-rows N."
            )
            yield Obstacle("ambiguous_changes", message, workers=tuple(workers))
        count = sum(bool(item.files or item.is_table) for item in self._inventories.values())
        if count < self._dataset.worker_count:
            message = (
                f"Only {count} of the dataset's {self._dataset.worker_count} workers have answered "
                "with files. Start the others, or pass --expect-rows N."
            )
            yield Obstacle("silent_members", message)


def _get_precedence(log: TableLog) -> tuple[int, int]:
    """Return a key that prefers, among logs with equal files, the latest known change."""
    return log.last_change[0] if log.last_change else -1, log.version


def _check_decimal_partitions(inventories: Mapping[str, Inventory]) -> Iterator[Obstacle]:
    partitions = (inventory.decimal_partitions for inventory in inventories.values())
    if found := find_equal_decimals(pair for pairs in partitions for pair in pairs):
        yield Obstacle("column_type", found[1], columns=(found[0],))
