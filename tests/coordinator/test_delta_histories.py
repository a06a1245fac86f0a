"""Invariants of commits and fits over seeded histories of replicated Delta tables."""

import math
from pprint import pformat

import pytest
from fewround.coordinator.core.file_check import FileCheck
from msgspec.structs import replace

from fewround.coordinator.core.block_locations import BlockLocations
from fewround.coordinator.core.work_budget import WorkBudget
from fewround.coordinator.datasets import commit_dataset
from fewround.protocol.api import CommitRequest
from fewround.protocol.messages import ScanReply
from tests.support.delta_histories import OPERATIONS, DeltaHistory
from tests.support.fuzzing import scale_count


class HistoryChecker:
    def __init__(self, dataset, seed, replica_count=None):
        self.history = history = DeltaHistory(seed)
        choose = history.generator.choice
        dataset.create(
            len(history.directories),
            replica_count=replica_count or choose([1, 1, 2]),
            worker_local_paths=choose([False, False, True]),
        )
        self.run, self.repository = dataset.run, dataset.open_repository()

    def load_snapshot(self):
        snapshot_id = self.repository.datasets["claims"].latest_snapshot
        return self.run(self.repository.load_snapshot("claims", snapshot_id))

    def list_committed_paths(self):
        return {block.path for block in self.load_snapshot().blocks}

    def commit_tables(self, silent_worker=None, **options):
        """Return the obstacles' codes. The snapshot must have one version, and no older one."""
        history, request = self.history, CommitRequest(**options)
        workers = sorted(history.directories.keys() - {silent_worker})
        inventories = {x: history.create_inventory(x) for x in workers}
        outcome = self.run(commit_dataset(self.repository, "claims", request, inventories))
        codes, paths = {x.code for x in outcome.obstacles}, self.list_committed_paths()
        history.events.append(("commit", silent_worker, list(options), codes or sorted(paths)))
        for table in history.tables:
            own_paths = {x for x in paths if x[0] == table.workers[0][0]}
            if request.reinstate and (silent_worker == table.workers[0] or table.has_rollback):
                table.committed_index = 0  # a confirmed rollback has the same files and request
            versions = [x.live_paths for x in table.states[table.committed_index :]]
            assert own_paths in versions, pformat(history.events)
            table.committed_index += versions.index(own_paths)
        return codes

    def has_uncommitted_changes(self):
        record, locations = self.repository.datasets["claims"], BlockLocations()
        committed_ids = self.run(self.repository.load_committed_ids("claims"))
        check = FileCheck(
            self.load_snapshot(), locations, record.table_versions, record.worker_local_paths
        )
        for worker in self.history.directories:
            inventory = self.history.create_inventory(worker)
            locations.record_scan(worker, ScanReply(1, "claims", None, "v", inventory))
        for worker, inventory in locations.inventories.items():
            commit_time = record.get_commit_time(worker)
            check.add_inventory(worker, inventory, committed_ids, commit_time, math.inf)
        assert check.run_checks(WorkBudget())
        return bool(check.uncommitted_paths)

    def commit_during_copy(self, allows_reinstate=True):
        """Each option that the producer passes is true of the primary tables."""
        history, generator = self.history, self.history.generator
        files = history.list_live_files()
        options = generator.choice(
            [
                {},
                {},
                {"expect_rows": sum(x.row_count for x in files)},
                {"files": {x.path: x.block_id for x in files} or None},
            ]
        )
        if options and generator.random() < 0.5:
            options["remove"] = tuple(self.list_committed_paths() - {x.path for x in files})
        if generator.random() < 0.4 and allows_reinstate:
            options["reinstate"] = ("*",)
        silent_worker = generator.choice([None, generator.choice(list(history.directories))])
        self.commit_tables(silent_worker, **options)

    def commit_after_copy(self):
        """Only a restore or a rollback needs an option besides the row count."""
        history = self.history
        if not history.list_live_files():  # no snapshot is empty
            history.apply_operation(history.tables[0], "append")
        history.update_replicas()
        files = history.list_live_files()
        row_count = sum(x.row_count for x in files)
        if self.commit_tables(expect_rows=row_count):
            assert {"restore", "rollback"} & {x[0] for x in history.events}, pformat(history.events)
            codes = self.commit_tables(expect_rows=row_count, reinstate=("*",))
            assert not codes, pformat(history.events)
        assert self.list_committed_paths() == {x.path for x in files}, pformat(history.events)
        assert not self.has_uncommitted_changes(), pformat(history.events)

    def check_fit(self):
        """Until its commit, a rollback is like an old disk, and so refuses no fit."""
        history = self.history
        if not any(table.has_rollback for table in history.tables):
            is_current = self.list_committed_paths() == {x.path for x in history.list_live_files()}
            assert is_current or self.has_uncommitted_changes(), pformat(history.events)


# The last two seeds end with every copy outdated, and at the version that the snapshot has.
@pytest.mark.parametrize("seed", [*range(scale_count(300)), 4570, 5455])
def test_snapshot_has_one_version_of_each_table(dataset, seed):
    checker = HistoryChecker(dataset, seed)
    history, generator = checker.history, checker.history.generator
    checker.commit_after_copy()
    for _ in range(10):
        table = generator.choice(history.tables)
        history.apply_operation(table, generator.choice(OPERATIONS))
        for worker in table.workers[1:]:
            if generator.random() < 0.55:
                history.copy_table(table, worker, generator.choice(["all"] * 6 + ["log", "data"]))
        while generator.random() < 0.5:
            checker.commit_during_copy()
        checker.check_fit()
        if generator.random() < 0.15:
            checker.commit_after_copy()
    checker.commit_after_copy()


def test_data_files_of_a_rebuild_are_no_delete_on_a_lagging_replica(dataset):
    test_snapshot_has_one_version_of_each_table(dataset, 2038)


def create_committed_table(dataset):
    """Return a checker and a table whose replicas may lag."""
    checker = HistoryChecker(dataset, 0, replica_count=1)
    checker.commit_after_copy()
    return checker, checker.history.tables[0]


@pytest.mark.parametrize("operation", ["overwrite", "rebuild"])
def test_versions_do_not_mix_before_a_commit_has_saved_one(dataset, operation):
    checker, table = create_committed_table(dataset)
    checker.repository.datasets["claims"].table_versions.clear()  # as release 0.4.0 left it
    checker.history.apply_operation(table, operation)
    assert checker.commit_tables() == {"mixed_table_versions"}
    checker.commit_after_copy()


@pytest.mark.parametrize("is_undone", [False, True])
def test_saved_partial_version_is_not_committed(dataset, is_undone):
    checker, table = create_committed_table(dataset)
    history, primary = checker.history, table.workers[0]
    history.apply_operation(table, "delete")
    version = replace(history.create_inventory(primary).table, is_partial=True)
    checker.repository.datasets["claims"].table_versions[primary] = version
    assert checker.has_uncommitted_changes()
    if is_undone:
        table.states.append(table.states[0])
    history.update_replicas()
    assert checker.has_uncommitted_changes() != is_undone
    for _ in range(3):
        history.apply_operation(table, "append")
        checker.commit_after_copy()


@pytest.mark.parametrize("seed", [4837, 5201])
def test_removal_beside_a_silent_worker_keeps_the_invariants(dataset, seed):
    test_snapshot_has_one_version_of_each_table(dataset, seed)


@pytest.mark.parametrize("seed", sorted({*range(scale_count(100)), 194, 659}))
def test_lagging_copy_on_a_new_worker_is_no_shard(dataset, seed):
    checker = HistoryChecker(dataset, seed)
    history, generator = checker.history, checker.history.generator
    table, operations = history.tables[0], sorted(set(OPERATIONS) - {"rebuild", "rollback"})
    checker.commit_after_copy()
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
    # Without a common version in the logs, --reinstate confirms a diverged copy as a new table.
    has_whole_logs = all(event[0] != "expire" for event in history.events)
    for _ in range(3):
        checker.commit_during_copy(allows_reinstate=has_whole_logs)
    checker.commit_after_copy()


FORWARD_OPERATIONS = [x for x in OPERATIONS if x not in ("restore", "rollback")]


def advance_table(checker, table, operations=FORWARD_OPERATIONS, parts=("all",)):
    """Apply one operation, copy it to some replicas, and attempt commits."""
    history, generator = checker.history, checker.history.generator
    history.apply_operation(table, generator.choice(operations))
    for worker in table.workers[1:]:
        if generator.random() < 0.4:
            history.copy_table(table, worker, generator.choice(parts))
    while generator.random() < 0.5:
        checker.commit_during_copy(allows_reinstate=False)
    checker.check_fit()


@pytest.mark.parametrize("seed", sorted({*range(scale_count(60)), 275}))
def test_copy_without_a_log_keeps_no_removed_file(dataset, seed):
    """A file that no log names may be a plain worker's own, so no log expires or is replaced."""
    checker = HistoryChecker(dataset, seed)
    history, generator = checker.history, checker.history.generator
    operations = [x for x in FORWARD_OPERATIONS if x not in ("expire", "rebuild")]
    checker.commit_after_copy()
    for _ in range(8):
        table = generator.choice(history.tables)
        advance_table(checker, table, operations, ("all", "plain"))
        if generator.random() < 0.3:  # a failover
            history.copy_table(table, table.workers[-1])
            table.workers.reverse()
            history.copy_table(table, table.workers[-1], "plain")
    checker.commit_after_copy()


@pytest.mark.parametrize("operation", ["vacuum", "convert"])
@pytest.mark.parametrize("seed", range(scale_count(60)))
def test_replicas_may_write_logs_of_their_own(dataset, seed, operation):
    checker = HistoryChecker(dataset, seed)
    history, generator = checker.history, checker.history.generator
    replicas = [worker for table in history.tables for worker in table.workers[1:]]
    for worker in generator.sample(list(history.directories), len(history.directories)):
        history.apply_local_operation(worker, operation)
    checker.commit_after_copy()
    for _ in range(6):
        advance_table(checker, generator.choice(history.tables))
        if generator.random() < 0.4:
            history.apply_local_operation(generator.choice(replicas), "vacuum")
    checker.commit_after_copy()


EMPTIED_TARGET = pytest.param(
    920, marks=pytest.mark.xfail(strict=True, reason="a replica moves to an emptied table")
)


@pytest.mark.parametrize(
    "seed", [*sorted({*range(scale_count(60)), 124, 171, 685} - {920}), EMPTIED_TARGET]
)
def test_shards_may_join_and_exchange_replicas(dataset, seed):
    """Only the first change in its log identifies a shard of an empty table, so none expires."""
    checker = HistoryChecker(dataset, seed)
    history, generator = checker.history, checker.history.generator
    operations = [x for x in FORWARD_OPERATIONS if x != "expire"]
    checker.commit_after_copy()
    for _ in range(8):
        source, target = generator.choices(history.tables, k=2)
        advance_table(checker, source, operations)
        if generator.random() < 0.3 and len(history.tables) < 3:
            history.apply_operation(history.add_empty_shard(), "append")
            checker.commit_after_copy()
        elif generator.random() < 0.5 and source is not target and len(source.workers) > 2:
            history.move_replica(source, target)
            checker.commit_after_copy()
    checker.commit_after_copy()
