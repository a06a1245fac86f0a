"""Commits of real directories: job markers, links, reserved names and file times."""

import json
import os
import random
import shutil

import pytest

from fewround.blocks.scanning.scanner import Scanner
from fewround.blocks.split import split_block
from fewround.coordinator.commits.transaction import commit_dataset
from fewround.protocol.api import CommitRequest
from fewround.protocol.deliveries import Addition, Delivery
from tests.support.blocks import DATASET, DataDirectory


class Workers:
    """Each scan is a worker's first, so that no result depends on what a worker remembers."""

    def __init__(self, dataset, root):
        self.dataset, self.root = dataset, root
        self.data = {name: DataDirectory(root / name) for name in "ab"}
        dataset.create(1)

    def scan_workers(self, names):
        shutil.rmtree(self.root / "state", ignore_errors=True)
        scanners = (Scanner(self.data[n].directory.parent, self.root / "state" / n) for n in names)
        return {
            name: item.scan_dataset(DATASET) for name, item in zip(names, scanners, strict=True)
        }

    def commit_files(self, names="a", **options):
        """Return the row count of an accepted commit, or else the codes of its obstacles."""
        arguments = "claims", CommitRequest(**options), self.scan_workers(names)
        outcome = self.dataset.run(commit_dataset(self.dataset.open_repository(), *arguments))
        return {obstacle.code for obstacle in outcome.obstacles} or outcome.row_count


@pytest.fixture
def workers(dataset, tmp_path):
    return Workers(dataset, tmp_path / "workers")


def write_marker(data, job_id, added, removed=()):
    path = data.directory / f"_committed_{job_id}"
    path.write_text(json.dumps({"added": added, "removed": removed}))
    return path


def test_each_part_of_a_new_job_must_be_on_some_worker(workers):
    names = [f"part-0000{index}-tid-1-a.parquet" for index in range(2)]
    workers.data["a"].write_file(names[0], {"x": [0]})
    write_marker(workers.data["a"], 1, names)
    assert workers.commit_files("ab") == {"unfinished_delivery"}
    assert workers.commit_files("ab", expect_rows=1, dry_run=True) == 1
    path = workers.data["b"].write_file(names[1], {"x": [1]})
    assert workers.commit_files("ab") == 2
    path.unlink()
    assert workers.commit_files("ab", remove=(names[1],), expect_rows=1) == 1
    assert workers.commit_files("ab") == 1


@pytest.mark.parametrize("is_vacuumed", [False, True])
def test_pieces_leave_with_a_part_that_a_marker_removes(workers, is_vacuumed):
    data, names = workers.data["a"], [f"part-00000-tid-{job}-a.parquet" for job in (1, 2)]
    path = data.write_file(names[0], {"x": [1]})
    assert workers.commit_files("ab") == 1
    split_block(path, 1, workers.data["b"].directory)
    data.write_file(names[1], {"x": [2, 3]})
    write_marker(data, 2, names[1:], names[:1])
    if is_vacuumed:
        path.unlink()
    assert workers.commit_files("ab") == {"ambiguous_changes"}
    assert workers.commit_files("ab", expect_rows=2) == {"unexpected_row_count"}
    assert workers.commit_files("ab", remove=(names[0],), expect_rows=2) == 2


def test_truncated_marker_refuses_the_commit(workers):
    data, names = workers.data["a"], [f"part-00000-tid-{job}-a.parquet" for job in (1, 2)]
    for index, name in enumerate(names):
        data.write_file(name, {"x": [index]})
        path = write_marker(data, index + 1, [name], names[:index])
    assert workers.commit_files() == 1
    path.write_text(path.read_text()[:30])
    assert "unfinished_delivery" in workers.commit_files()


def test_link_to_a_partition_does_not_count_its_rows_twice(workers):
    workers.data["a"].write_file("month=1/a", {"x": [1]})
    (workers.data["a"].directory / "latest").symlink_to("month=1")
    assert "ambiguous_changes" in workers.commit_files()
    assert workers.commit_files(files={"month=1/a": None}) == 1
    assert "ambiguous_changes" in workers.commit_files()
    assert workers.commit_files(allow_repeats=("latest/*",)) == 2


@pytest.mark.parametrize("name", ["_month", "__month", "_old_month"])
def test_hidden_partition_does_not_return_as_a_new_column(workers, name):
    directory = workers.data["a"].write_file("month=1/a", {"x": [1]}).parent
    workers.data["b"].write_file("month=2/a", {"x": [2]})
    assert workers.commit_files("ab") == 2
    directory.rename(directory.with_name(f"{name}=1"))
    assert "ambiguous_changes" in workers.commit_files("ab", remove=("month=1/*",), expect_rows=2)


def test_partition_column_with_an_underscore_commits_if_it_is_known_or_declared(workers):
    for batch in (1, 2):
        workers.data["a"].write_file(f"_batch={batch}/a", {"x": [batch]})
        assert workers.commit_files() == batch
    workers.data["a"].write_file("_batch=3/_run=1/a", {"x": [3]})
    assert workers.commit_files() == {"ambiguous_changes"}
    assert workers.commit_files(column_types={"_run": "number"}) == 3


@pytest.mark.parametrize("name", ["_temp_band", "_tmp_band"])
def test_partition_column_with_a_temporary_prefix_commits_once_it_is_declared(workers, name):
    workers.data["a"].write_file(f"{name}=1/a", {"x": [1]})
    assert workers.commit_files() == {"unfinished_delivery"}
    assert workers.commit_files(column_types={name: "number"}) == 1
    workers.data["a"].write_file(f"{name}=2/a", {"x": [2]})
    assert workers.commit_files() == 2
    workers.data["a"].write_file(f"{name}=3.tmp/a", {"x": [3]})
    assert workers.commit_files() == {"unfinished_delivery"}


def test_staging_directory_of_a_partition_is_temporary(workers):
    workers.data["a"].write_file("band=1/a", {"x": [1]})
    workers.data["a"].write_file("_temp_band=2/a", {"x": [2]})
    assert workers.commit_files() == {"unfinished_delivery"}


@pytest.mark.parametrize("suffix", ["part", "partial", "temp", "filepart", "tmp"])
def test_directory_with_a_temporary_suffix_needs_hashes_once(workers, suffix):
    workers.data["a"].write_file(f"m=3.{suffix}/a", {"x": [1]})
    assert workers.commit_files(expect_rows=1) == {"unfinished_delivery"}
    (file,) = workers.scan_workers("a")["a"].files
    assert workers.commit_files(files={file.path: file.block_id}) == 1
    workers.data["a"].write_file(f"m=3.{suffix}/b", {"x": [2]})
    assert workers.commit_files() == 2
    workers.data["a"].write_file(f"m=3.{suffix}/c.{suffix}", {"x": [3]})
    assert workers.commit_files() == {"unfinished_delivery"}


def test_hidden_checksum_file_is_skipped(workers):
    workers.data["a"].write_file("a", {"x": [1]}).with_name(".manifest.sha256").touch()
    assert workers.commit_files() == 1


@pytest.mark.parametrize(
    "name", ["base_0000003", "delta_0000001_0000001_0000", "delete_delta_0000002_0000002_v0000017"]
)
def test_transactional_hive_table_is_refused(workers, name):
    workers.data["a"].write_file("delta_20300101_20300131/a", {"x": [1]})
    assert workers.commit_files() == 1
    workers.data["a"].write_file(f"{name}/000000_0", {"x": [2]})
    assert workers.commit_files() == {"unreadable_files"}


@pytest.mark.parametrize("path", ["_temp_band=1/a", "_a.parquet", ".staging/a", "a.tmp"])
def test_file_that_a_delivery_lists_is_data_whatever_its_name(workers, path):
    workers.data["a"].write_file(path, {"x": [1]})
    [file] = workers.scan_workers("a")["a"].files
    delivery = Delivery(dataset="claims", name="mon", additions=(Addition(file.block_id, path),))
    assert workers.commit_files(deliveries=(delivery,)) == 1


@pytest.mark.parametrize("seed", range(3))
def test_file_times_change_no_outcome(workers, seed):
    data, generator = workers.data["a"], random.Random(seed)

    def commit_files(**options):
        for path in data.directory.rglob("*"):
            os.utime(path, (generator.uniform(0, 4e9), generator.uniform(0, 4e9)))
            path.chmod(generator.choice([0o750, 0o755]))
        return workers.commit_files(**options)

    for month in (1, 2):
        data.write_file(f"month={month}/a", {"x": [month]})
    assert commit_files() == 2
    data.write_file("month=1/a", {"x": [10]})
    assert commit_files(remove=("month=1/*",), expect_rows=2) == 2
    data.write_file("month=3/a", {"x": [3]})
    assert commit_files(remove=("month=2/*",), expect_rows=2) == 2
    for month in (4, 5):
        data.write_file(f"month={month}/a", {"x": [month]})
    assert commit_files() == {"ambiguous_changes"}
    assert commit_files(files={"month=4/a": None}, incremental=True) == {"ambiguous_changes"}
    for month in (4, 5):
        options = {"files": {f"month={month}/a": None}, "expect_rows": month - 1}
        assert commit_files(incremental=True, **options) == month - 1
