"""Which changes of a Delta table precede a job's submission, or follow a commit."""

import time

import pytest

from fewround.storage.scanner import Scanner
from tests.coordinator.test_scanned_commits import Workers
from tests.support.blocks import DATASET
from tests.support.cluster import wait_until

OPERATIONS = {
    "append": lambda workers, month: workers.write_month(1, 10 + month),
    "delete": lambda workers, month: workers.open_table().delete(f"month = {month}"),
    "compact": lambda workers, _: workers.open_table().optimize.compact(),
    "checkpoint": lambda workers, _: workers.open_table().create_checkpoint(),
    "describe": lambda workers, _: workers.open_table().alter.set_table_description("claims"),
    "vacuum": lambda workers, _: workers.open_table().vacuum(
        0, dry_run=False, enforce_retention_duration=False
    ),
    "interrupt": lambda workers, _: (
        workers.data["a"].directory / f"_delta_log/{workers.open_table().version() + 1:020}.json"
    ).touch(),
}


@pytest.fixture
def workers(dataset, tmp_path):
    workers = Workers(dataset, tmp_path / "workers")
    for month in (1, 2, 3):
        workers.write_month(month, month)
    assert workers.commit_files() == 3
    return workers


def create_cutoff(workers):
    """Return a time between those of all earlier and all later files."""
    cutoff, path = time.time(), workers.root / "clock"
    wait_until(lambda: path.touch() or path.stat().st_mtime > cutoff)
    return cutoff


@pytest.mark.parametrize("later", OPERATIONS)
@pytest.mark.parametrize("earlier", ["append", "delete"])
def test_later_write_hides_no_change_that_precedes_the_job(workers, earlier, later):
    OPERATIONS[earlier](workers, 2)
    cutoff = create_cutoff(workers)
    OPERATIONS[later](workers, 3)
    assert workers.has_uncommitted_changes(cutoff=cutoff)


@pytest.mark.parametrize("later", ["append", "delete"])
@pytest.mark.parametrize("earlier", ["checkpoint", "describe"])
def test_change_that_follows_the_job_does_not_refuse_it(workers, earlier, later):
    OPERATIONS[earlier](workers, 2)
    cutoff = create_cutoff(workers)
    OPERATIONS[later](workers, 3)
    assert not workers.has_uncommitted_changes(cutoff=cutoff)
    assert workers.has_uncommitted_changes()


def test_restore_between_two_scans_advances_the_change_time(workers):
    scanner = Scanner(workers.data["a"].directory.parent, workers.root / "scanner")
    scanner.scan_dataset(DATASET)
    cutoff = create_cutoff(workers)
    wait_until(lambda: scanner.scan_dataset(DATASET) and all(get_signatures(scanner)))
    workers.open_table().delete("month = 2")
    workers.open_table().restore(2)
    files = scanner.scan_dataset(DATASET).files
    assert [file.changed_at > cutoff for file in files] == [False, True, False]


def get_signatures(scanner):
    """A signature is None while its file is so recent that each scan inspects it again."""
    return scanner._get_state(DATASET).signatures.values()
