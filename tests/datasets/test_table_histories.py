"""Invariants of commits and jobs over seeded histories of replicated Delta tables."""

from pprint import pformat

import pytest

from fewround.coordinator.commits.transaction import commit_dataset
from fewround.coordinator.inventories.uncommitted import find_table_changes, has_other_logs
from fewround.datasets.table_copies import TableCopies
from fewround.protocol.api import CommitRequest
from tests.support.delta_histories import OPERATIONS, DeltaHistory
from tests.support.fuzzing import scale_count

# After these, a commit may need --table.
CONFLICTS = {"rebuild", "rollback", "expire", "local convert", "shard"}
ORDINARY_OPERATIONS = [name for name in OPERATIONS if name not in CONFLICTS]


class HistoryChecker:
    def __init__(self, dataset, seed):
        self.history = history = DeltaHistory(seed)
        choose = history.generator.choice
        dataset.create(
            len(history.directories),
            replica_count=choose([1, 1, 2]),
            worker_local_paths=choose([False, False, True]),
        )
        self.run, self.repository = dataset.run, dataset.open_repository()
        assert not self.commit_tables(tables=self.list_primaries())

    def list_primaries(self):
        return {table.name: table.workers[0] for table in self.history.tables}

    def list_versions(self):
        return {table.name: len(table.states[-1].log) - 1 for table in self.history.tables}

    def list_live_paths(self):
        return {file.path for file in self.history.list_live_files()}

    def load_blocks(self):
        return self.run(self.repository.load_blocks(self.repository.datasets["claims"]))

    def list_committed_paths(self):
        return {block.path for block in self.load_blocks().iterate_blocks()}

    def require(self, condition):
        assert condition, pformat(self.history.events)

    def scan_workers(self, request, silent_workers=()):
        history, state = self.history, self.repository.datasets["claims"].table_state
        workers = sorted(history.directories.keys() - set(silent_workers))
        inventories = {worker: history.create_inventory(worker) for worker in workers}
        queries = TableCopies(state, request, inventories).list_version_queries()
        return inventories | {
            name: history.create_inventory(name, queries[name]) for name in queries
        }

    def commit_tables(self, silent_workers=(), **options):
        """Return the obstacles' codes. The snapshot must have one version, and no older one."""
        history, request = self.history, CommitRequest(**options)
        inventories = self.scan_workers(request, silent_workers)
        outcome = self.run(commit_dataset(self.repository, "claims", request, inventories))
        codes, paths = {item.code for item in outcome.obstacles}, self.list_committed_paths()
        messages = [item.message for item in outcome.obstacles]
        history.events.append(("commit", silent_workers, options, messages or sorted(paths)))
        for table in history.tables:
            own_paths = {path for path in paths if path[0] == table.name}
            is_rolled_back = table.has_rollback and (request.tables or request.table_versions)
            first_index = 0 if is_rolled_back else table.committed_index
            versions = [state.live_paths for state in table.states[first_index:]]
            self.require(own_paths in versions)
            table.committed_index = first_index + versions.index(own_paths)
        return codes

    def has_uncommitted_changes(self):
        record, inventories = self.repository.datasets["claims"], self.scan_workers(CommitRequest())
        return has_other_logs(record.table_state, inventories) and bool(
            find_table_changes(record, self.load_blocks(), inventories)
        )

    def has_conflict(self):
        return any(event[0] in CONFLICTS for event in self.history.events)

    def commit_during_copy(self):
        """Each option that the producer passes is true of the primary tables."""
        history, generator = self.history, self.history.generator
        row_count = sum(file.row_count for file in history.list_live_files())
        options = generator.choice(
            [{}, {"expect_rows": row_count}, {"table_versions": self.list_versions()}]
        )
        silent_workers = generator.sample(list(history.directories), generator.choice([0, 0, 1, 2]))
        codes = self.commit_tables(silent_workers, **options)
        if "table_versions" in options and not self.has_conflict():
            has_vacuum = any(event[0].endswith("vacuum") for event in history.events)
            # No lagging or silent replica refuses a change, unless the version may be its VACUUM.
            if codes - ({"silent_members"} if has_vacuum else set()):
                self.require(not set(silent_workers).isdisjoint(self.list_primaries().values()))
            elif not (codes or any(event[0] == "local vacuum" for event in history.events)):
                self.require(self.list_committed_paths() == self.list_live_paths())

    def commit_after_copy(self):
        history = self.history
        if not history.list_live_files():
            history.apply_operation(history.tables[0], "append")
        history.update_replicas()
        versions = self.list_versions()
        if self.commit_tables(table_versions=versions):
            self.require(self.has_conflict())
        if self.list_committed_paths() != self.list_live_paths() or self.has_uncommitted_changes():
            self.require(self.has_conflict())
            self.require(
                not self.commit_tables(table_versions=versions, tables=self.list_primaries())
            )
        self.require(self.list_committed_paths() == self.list_live_paths())
        self.require(not self.has_uncommitted_changes())

    def check_job(self):
        """Until its commit, a rollback is like an old disk, and so refuses no job."""
        if not any(table.has_rollback for table in self.history.tables):
            is_current = self.list_committed_paths() == self.list_live_paths()
            self.require(is_current or self.has_uncommitted_changes())

    def run_step(self, operations, parts=("all",) * 6 + ("log", "data")):
        history, generator = self.history, self.history.generator
        table = generator.choice(history.tables)
        history.apply_operation(table, generator.choice(operations))
        for worker in table.workers[1:]:
            if generator.random() < 0.55:
                history.copy_table(table, worker, generator.choice(parts))
        while generator.random() < 0.5:
            self.commit_during_copy()
        self.check_job()
        if generator.random() < 0.15:
            self.commit_after_copy()


@pytest.mark.parametrize(
    ("seed", "has_conflicts"),
    [
        *((seed, False) for seed in range(scale_count(100))),
        *((seed, True) for seed in {*range(scale_count(300)), 2038, 4570, 4837, 5201, 5455}),
    ],
)
def test_snapshot_has_one_version_of_each_table(dataset, seed, has_conflicts):
    checker = HistoryChecker(dataset, seed)
    for _ in range(10):
        checker.run_step(OPERATIONS if has_conflicts else ORDINARY_OPERATIONS)
    checker.commit_after_copy()


@pytest.mark.parametrize("seed", sorted({*range(scale_count(100)), 194, 659}))
def test_lagging_copy_on_a_new_worker_is_no_shard(dataset, seed):
    checker = HistoryChecker(dataset, seed)
    history, generator = checker.history, checker.history.generator
    table, operations = history.tables[0], sorted(set(OPERATIONS) - {"rebuild", "rollback"})
    for _ in range(generator.randrange(3)):
        history.apply_operation(table, generator.choice(operations))
    history.copy_table(table, "a9")
    directory = history.directories.pop("a9")
    for _ in range(generator.randrange(3)):
        history.apply_operation(table, generator.choice(operations))
        checker.commit_after_copy()
    history.apply_operation(table, generator.choice(["rebuild", generator.choice(operations)]))
    history.update_replicas()
    history.directories["a9"] = directory
    table.workers.append("a9")
    for _ in range(3):
        checker.commit_during_copy()
    checker.commit_after_copy()


@pytest.mark.parametrize("seed", sorted({*range(scale_count(60)), 275}))
def test_copy_without_a_log_is_only_a_holder(dataset, seed):
    checker = HistoryChecker(dataset, seed)
    history, generator = checker.history, checker.history.generator
    for _ in range(10):
        checker.run_step(ORDINARY_OPERATIONS, ("all", "plain", "data"))
        if generator.random() < 0.3:  # a failover
            table = generator.choice(history.tables)
            history.copy_table(table, table.workers[-1])
            table.workers.reverse()
            history.copy_table(table, table.workers[-1], "plain")
    checker.commit_after_copy()


@pytest.mark.parametrize("operation", ["vacuum", "convert"])
@pytest.mark.parametrize("seed", range(scale_count(60)))
def test_replicas_may_write_logs_of_their_own(dataset, seed, operation):
    checker = HistoryChecker(dataset, seed)
    history = checker.history
    for _ in range(8):
        history.apply_local_operation(
            history.generator.choice(list(history.directories)), operation
        )
        checker.run_step(ORDINARY_OPERATIONS, ("all",))
    checker.commit_after_copy()


@pytest.mark.parametrize("seed", sorted({*range(scale_count(60)), 124, 171, 685, 920}))
def test_shards_may_join_and_exchange_replicas(dataset, seed):
    checker = HistoryChecker(dataset, seed)
    history, generator = checker.history, checker.history.generator
    for _ in range(8):
        if generator.random() < 0.25 and len(history.tables) < 3:
            history.apply_operation(history.add_empty_shard(), "append")
            history.events.append(("shard",))
            checker.commit_after_copy()
        source, target = generator.choice(history.tables), generator.choice(history.tables)
        if source is not target and len(source.workers) > 1:
            history.move_replica(source, target)
        checker.run_step(ORDINARY_OPERATIONS, ("all",))
    checker.commit_after_copy()
