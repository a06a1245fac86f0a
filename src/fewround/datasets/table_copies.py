"""Assigns each worker's Delta log to one of a dataset's tables. No I/O."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Set
from dataclasses import dataclass, field
from functools import partial

from fewround.errors import abbreviate_names
from fewround.protocol.api import CommitRequest
from fewround.protocol.commit import Obstacle, ObstacleCode
from fewround.protocol.datasets import Inventory
from fewround.protocol.tables import TableLog, TableRecord, TableState

_SUPERSEDED_VERSION_COUNT = 32  # of each log in `TableState.superseded`
_MINIMUM_SUPERSEDED_COUNT = 16  # of the logs that it keeps; with many tables, two for each


@dataclass(slots=True)
class Table:
    """A table of the next snapshot."""

    name: str
    record: TableRecord | None  # None if the table is new
    base: TableLog  # each current copy continues it
    authority: str | None = None  # the worker that --table names
    recorded_name: str | None = None  # that of its blocks in the parent snapshot
    current: list[str] = field(default_factory=list)  # the workers whose logs continue `base`
    holders: list[str] = field(default_factory=list)  # those with an earlier or superseded log
    stated_version: int | None = None


class TableCopies:
    """The tables that `state` and the options of `request` give, each with its copies."""

    def __init__(
        self, state: TableState, request: CommitRequest, inventories: Mapping[str, Inventory]
    ) -> None:
        self.inventories = inventories
        self.logs = {
            worker: log for worker in sorted(inventories) if (log := get_log(inventories[worker]))
        }
        self.tables = {
            name: Table(name, record, record.log, recorded_name=name)
            for name, record in state.tables.items()
        }
        self.unknown: list[str] = []  # the workers whose logs belong to no table
        self.obstacles: list[Obstacle] = []
        self._state, self._request = state, request
        self._superseded = list(state.superseded)
        self._removed_workers: set[str] = set()
        self._apply_removals()
        self._apply_authorities()
        self._assign_logs()
        if not (state.tables or request.tables):
            self._name_first_tables()
        self._apply_versions()

    def list_superseded(self) -> tuple[TableLog, ...]:
        """Return the next `TableState.superseded`."""
        logs = dict.fromkeys(
            log.trim_history(_SUPERSEDED_VERSION_COUNT) for log in self._superseded
        )
        return tuple(logs)[-max(_MINIMUM_SUPERSEDED_COUNT, 2 * len(self.tables)) :]

    def list_version_queries(self) -> dict[str, int]:
        """Return by worker the stated version whose files its inventory does not show."""
        queries: dict[str, int] = {}
        versions = self._request.table_versions
        for worker, inventory in self.inventories.items():
            if inventory.is_table and worker not in self.logs:  # only a later version may be bad
                table = self.tables.get(self._state.find_table([worker]))
                version = table.stated_version if table else versions.get("")
                queries |= {worker: version} if isinstance(version, int) else {}
        for table in self.tables.values():
            for worker in table.current:
                if (version := table.stated_version) is not None:
                    queries |= {worker: version} if self.logs[worker].version > version else {}
        return queries

    def find_head(self, logs: Mapping[str, TableLog]) -> str | None:
        """Return the worker whose log has the files of all `logs`, or None if they diverge."""
        head = max(
            logs, key=lambda worker: (logs[worker].content_revision[0], logs[worker].version)
        )
        return head if all(_may_precede(log, logs[head]) for log in logs.values()) else None

    def describe_logs(self, workers: Set[str] | list[str]) -> str:
        return abbreviate_names(
            f"{worker} (table {self.logs[worker].table_id}, version {self.logs[worker].version})"
            for worker in sorted(workers)
        )

    def _refuse(self, code: ObstacleCode, message: str, *workers: str) -> None:
        self.obstacles.append(Obstacle(code, message, workers=workers))

    def _find_tables(self, key: str) -> list[Table]:
        """Return the tables that a name, an id or "" in an option stands for."""
        if key in self.tables:
            return [self.tables[key]]
        return [table for table in self.tables.values() if key in ("", table.base.table_id)]

    def _refuse_name(self, option: str, key: str) -> None:
        names = abbreviate_names(sorted(self.tables)) or "none"
        cause = f"names {key!r}, which is not one table" if key else "needs a table's name"
        self._refuse("invalid_change", f"{option} {cause}. The dataset's tables are: {names}.")

    def _apply_removals(self) -> None:
        """A copy that no commit has recorded goes by its worker's name, or by its id."""
        for key in dict.fromkeys(self._request.remove_tables):
            tables = self._find_tables(key) if key else []
            workers = [name for name, log in self.logs.items() if key in (name, log.table_id)]
            if len(tables) == 1:
                base = self.tables.pop(tables[0].name).base
                self._superseded.append(base)
                workers = [name for name, log in self.logs.items() if log.has_same_origin(base)]
            elif tables or not workers:
                self._refuse_name("--remove-table", key)
            self._removed_workers.update(workers)

    def _apply_authorities(self) -> None:
        for key, worker in sorted(self._request.tables.items()):
            tables = self._find_tables(key)
            if len(tables) > 1 or (not key and len(self._request.tables) > 1):
                self._refuse_name("--table", key)
            elif log := self.logs.get(worker):
                table = tables[0] if tables else self._add_table(key or log.table_id, worker)
                if table.record and not log.has_ancestor(table.base):
                    self._superseded.append(table.base)
                table.base, table.authority = log, worker
                self._superseded = [old for old in self._superseded if not log.has_ancestor(old)]
            elif (inventory := self.inventories.get(worker)) is None or inventory.stall_reason:
                message = (
                    f"--table names {worker}, which has not answered. Start it, or correct it."
                )
                self._refuse("silent_members", message, worker)
            else:
                causes = [problem.message for problem in inventory.problems if problem.path == "."]
                cause = causes[0] if causes else "It has no _delta_log. Name a worker that has one."
                self._refuse("table_conflict", f"--table names {worker}. {cause}", worker)

    def _add_table(self, name: str, worker: str) -> Table:
        """Add a table. It replaces the worker's recorded one, unless both may exist."""
        log, options = self.logs[worker], self._request.tables
        mentioned = {table.name for key in options for table in self._find_tables(key)}
        table = Table(name, None, log)
        for old in list(self.tables.values()):
            if old.name in mentioned or not old.record:
                continue
            if not (worker in old.record.workers or log.has_ancestor(old.base)):
                continue
            others = [other for other in old.record.workers if not self._has_named_copy(other)]
            is_renamed = log.has_same_files(old.base) or self._shares_file(worker, others)
            if is_renamed or not (others and old.base.paths_digest):
                table.record, table.recorded_name = self.tables.pop(old.name).record, old.name
                table.base = old.base
                break
            message = (
                f"{worker} had a copy of table {old.name}, which {abbreviate_names(others)} may "
                f"still have. If {name} replaces it, pass --remove-table {old.name} too. If the "
                f"dataset has both, pass --table {old.name}={others[0]} too."
            )
            self._refuse("table_conflict", message, worker)
        self.tables[name] = table
        return table

    def _has_named_copy(self, worker: str) -> bool:
        """Return whether the worker has the files of a copy that --table names."""
        named = filter(None, map(self.logs.get, self._request.tables.values()))
        return worker in self.logs and any(map(self.logs[worker].has_same_files, named))

    def _shares_file(self, worker: str, others: list[str]) -> bool:
        block_ids = set(self._iterate_live_ids(worker))
        return any(not block_ids.isdisjoint(self._iterate_live_ids(other)) for other in others)

    def _iterate_live_ids(self, worker: str) -> Iterator[str]:
        files = self.inventories[worker].files if worker in self.logs else ()
        return (file.block_id for file in files if file.is_live and file.row_count)

    def _assign_logs(self) -> None:
        authorities = {table.authority: table for table in self.tables.values()}
        by_id: defaultdict[str, list[Table]] = defaultdict(list)
        for table in self.tables.values():
            by_id[table.base.table_id].append(table)
        others = []
        for worker, log in self.logs.items():
            tables = [table for table in by_id[log.table_id] if self._is_current(worker, table)]
            if current := authorities.get(worker) or max(
                tables, key=partial(_get_affinity, log), default=None
            ):
                current.current.append(worker)
            else:
                others.append(worker)
        for worker in others:
            log = self.logs[worker]
            if tables := [table for table in by_id[log.table_id] if self._is_behind(worker, table)]:
                tables[0].holders.append(worker)
            elif self._is_set_aside(worker):
                self._superseded.append(log)
            elif not (self._is_unused(worker) or self._is_superseded(worker)):
                self.unknown.append(worker)

    def _is_current(self, worker: str, table: Table) -> bool:
        log, base = self.logs[worker], table.base
        if log.has_same_files(base) and (log.paths_digest or log.has_same_origin(base)):
            return True
        # After a rollback, the undone versions continue the committed one too.
        return log.has_ancestor(base) and not any(
            (log.has_ancestor(old) or old.has_ancestor(log)) and not base.has_ancestor(old)
            for old in self._superseded
            if old.content_revision[0] > base.content_revision[0]
        )

    def _is_behind(self, worker: str, table: Table) -> bool:
        """Return whether a worker's log may precede the table's base, and no copy disproves it."""
        log = self.logs[worker]
        if not log.last_change:
            digests = table.record.lagging_digests if table.record else {}
            return log.paths_digest == digests.get(worker) or _may_precede(log, table.base)
        logs = [
            self.logs[name] for name in table.current if self.logs[name].has_ancestor(table.base)
        ]
        has_diverged = any(later.has_revision(log.last_change) is False for later in logs)
        return _may_precede(log, table.base) and not has_diverged

    def _is_set_aside(self, worker: str) -> bool:
        """Return whether an option has chosen another copy than the worker's, or none."""
        log = self.logs[worker]
        return worker in self._removed_workers or any(
            log.has_same_origin(table.base)
            or (table.record and log.has_same_origin(table.record.log))
            or self._shares_file(worker, [table.authority])
            for table in self.tables.values()
            if table.authority
        )

    def _is_unused(self, worker: str) -> bool:
        """Return whether the worker has a table that awaits its first rows, and replaces none."""
        log = self.logs[worker]
        return not (log.paths_digest or log.last_change or self._state.find_table([worker]))

    def _is_superseded(self, worker: str) -> bool:
        """A copy that was current, and then got the undone versions again, needs a decision."""
        log, table = self.logs[worker], self.tables.get(self._state.find_table([worker]))
        is_resumed = table and log.has_ancestor(table.base)
        return not is_resumed and any(_may_precede(log, later) for later in self._superseded)

    def _name_first_tables(self) -> None:
        """Without --table, each id is one table, unless its copies diverge."""
        by_id: defaultdict[str, dict[str, TableLog]] = defaultdict(dict)
        for worker in self.unknown:
            by_id[self.logs[worker].table_id][worker] = self.logs[worker]
        self.unknown = []
        for table_id, logs in by_id.items():
            if head := self.find_head(logs):
                self.tables[table_id] = Table(table_id, None, logs[head], current=list(logs))
            else:
                self.unknown += logs

    def _apply_versions(self) -> None:
        for key, version in self._request.table_versions.items():
            if len(tables := self._find_tables(key)) == 1:
                tables[0].stated_version = int(version)
            elif self.tables and not self.unknown:
                self._refuse_name("--table-version", key)


def get_log(inventory: Inventory) -> TableLog | None:
    """Return the latest log or, if that is unreadable, the log as of the stated version."""
    stated = inventory.stated_version
    return inventory.table_log or (stated.log if stated else None)


def _get_affinity(log: TableLog, table: Table) -> tuple[bool, bool, int]:
    """Return a key that prefers a proven history, and a shard to its template."""
    base = table.base
    return log.has_ancestor(base), base.last_change is not None, base.content_revision[0]


def _may_precede(log: TableLog, later: TableLog) -> bool:
    """Return whether `log` may be an earlier version of `later`, or has the same files."""
    if not log.has_same_origin(later):
        return False
    is_template = not (log.paths_digest or log.last_change) and log.version <= later.version
    if (is_known := later.has_revision(log.content_revision)) is None:  # that version has expired
        change = later.last_change or (-1, 0)
        is_known = log.content_revision[0] < change[0] or log.content_revision == change
    is_known = is_known and later.has_same_history(log, log.content_revision[0])
    return is_template or is_known or log.has_same_files(later)
