"""The order of nights: delayed second models and moved directories."""

import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest
import xxhash

from tests.end_to_end.portfolio import create_table, write_table
from tests.support.cluster import create_environment, run_cluster

NIGHTLY_SCRIPT = Path(__file__).parents[2] / "deploy" / "nightly.sh"
ROW_COUNT = 3000
WRITE_INTERVAL = 0.2  # seconds, which exceeds the resolution of file times
SCAN_DELAY = 3  # seconds, within which the leader scans after a worker connects


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("night-order")
    write_table(create_table(100), root / "data/w0/other/0.parquet")
    with run_cluster(root / "data", root / "state") as running:
        yield running


class Dataset:
    def __init__(self, cluster, directory):
        self.cluster, self.directory, self.name = cluster, directory, directory.name
        self.root = cluster.data_root / "w0" / self.name
        (directory / "model.toml").write_text('formula = "claims ~ age"\n')
        cluster.run_command("dataset", "create", self.name, "--workers=1")

    def write_file(self, path, seed, row_count=ROW_COUNT):
        write_table(create_table(row_count, seed), self.root / path)
        time.sleep(WRITE_INTERVAL)

    def write_list(self, *paths):
        (path := self.directory / "list.txt").write_text("\n".join(paths))
        return f"--files={path}"

    def commit_files(self, *options, exit_code=0):
        self.cluster.run_command("dataset", "commit", self.name, *options, exit_code=exit_code)

    def get_row_count(self):
        return self.cluster.client.get_dataset(self.name)["row_count"]

    def run_night(self, night, *options):
        environment = create_environment(self.cluster.configuration_path)
        environment["PATH"] = f"{Path(sys.executable).parent}:{environment['PATH']}"
        return subprocess.run(
            [NIGHTLY_SCRIPT, self.name, "model.toml", "fits", str(night), *options],
            env=environment | {"MAX_RATE_CHANGE": "0.9"},
            cwd=self.directory,
        ).returncode


@pytest.fixture
def dataset(cluster, tmp_path):
    """A dataset whose only snapshot has `1.parquet`."""
    created = Dataset(cluster, tmp_path)
    created.write_file("1.parquet", seed=1)
    created.commit_files()
    return created


def test_equal_rewrite_of_a_later_night_is_not_published(dataset):
    assert dataset.run_night(1, f"--expect-rows={ROW_COUNT}") == 0
    options = (f"--expect-rows={ROW_COUNT}", "--remove=*")
    for night in (2, 3):
        (dataset.root / f"{night - 1}.parquet").unlink()
        dataset.write_file(f"{night}.parquet", seed=night)
        dataset.commit_files(*options)
    assert dataset.run_night(2, *options) == 3


def test_corrected_file_of_a_later_night_stays(dataset):
    assert dataset.run_night(1, f"--expect-rows={ROW_COUNT}") == 0
    (dataset.root / "1.parquet").unlink()
    for night in (2, 3):
        dataset.write_file(f"{night}.parquet", seed=night)
        dataset.commit_files("--remove=1.parquet")
    dataset.write_file("3.parquet", seed=4, row_count=ROW_COUNT + 100)
    dataset.run_night(2, dataset.write_list("2.parquet"), "--remove=*")
    assert dataset.get_row_count() == 2 * ROW_COUNT


def test_reinstatement_keeps_a_backlog_that_one_commit_added(dataset):
    assert dataset.run_night(1, f"--expect-rows={ROW_COUNT}") == 0
    options = ("--remove=*", "--reinstate=*")
    for night in (2, 3):
        dataset.write_file(f"{night}.parquet", seed=night, row_count=night * ROW_COUNT)
    dataset.commit_files(dataset.write_list("2.parquet", "3.parquet"), *options)
    dataset.run_night(2, dataset.write_list("1.parquet", "2.parquet"), *options)
    assert dataset.get_row_count() == 5 * ROW_COUNT


@pytest.mark.xfail(strict=False, reason="A first night without new files gets a stale parent.")
@pytest.mark.parametrize("glob", ["1.parquet", "absent.parquet"])
def test_timely_first_night_without_new_files_is_published(dataset, glob):
    dataset.write_file("2.parquet", seed=2)
    dataset.commit_files()
    assert dataset.run_night(1, dataset.write_list(), "--incremental", f"--remove={glob}") == 0


def test_staged_backfill_does_not_skip_an_earlier_night(dataset, tmp_path):
    time.sleep(SCAN_DELAY)
    dataset.write_file(tmp_path / "backfill/3.parquet", seed=3)
    dataset.write_file("2.parquet", seed=2)
    (tmp_path / "backfill").rename(dataset.root / "backfill")
    dataset.commit_files("--incremental", dataset.write_list("backfill/3.parquet"), exit_code=3)


def test_moved_directory_precedes_the_files_added_to_it(dataset, tmp_path):
    time.sleep(SCAN_DELAY)
    dataset.write_file(tmp_path / "month/2.parquet", seed=2)
    dataset.commit_files("--dry-run")
    (tmp_path / "month").rename(dataset.root / "month")
    time.sleep(WRITE_INTERVAL)
    dataset.write_file("month/3.parquet", seed=3)
    (dataset.root / "month/_SUCCESS").touch()
    dataset.commit_files("--incremental", dataset.write_list("month/2.parquet"))


@pytest.mark.xfail(strict=False, reason="A row count does not cover a later copy of a tombstone.")
def test_counted_list_confirms_a_removed_file_of_its_delivery(cluster, dataset):
    dataset.write_file("2.parquet", seed=2)
    (dataset.root / "1.parquet").unlink()
    dataset.commit_files("--remove=1.parquet")
    dataset.write_file("3.parquet", seed=3)
    dataset.write_file("1.parquet", seed=1)
    file_list = dataset.write_list("3.parquet")
    dataset.commit_files("--incremental", file_list, f"--expect-rows={2 * ROW_COUNT}")
    cluster.run_command("fit", dataset.name, "--formula=claims ~ age")


@pytest.mark.xfail(strict=False, reason="A restored file counts as earlier than its temporary.")
def test_finished_repair_supersedes_its_temporary_file(dataset, tmp_path):
    source = (dataset.root / "1.parquet").rename(tmp_path / "1.parquet")
    (dataset.root / ".1.parquet.Xa81Zq").write_bytes(source.read_bytes()[:1000])
    time.sleep(WRITE_INTERVAL)
    shutil.copy2(source, dataset.root)
    dataset.write_file("2.parquet", seed=2)
    digest = xxhash.xxh3_128_hexdigest((dataset.root / "2.parquet").read_bytes())
    dataset.commit_files("--incremental", dataset.write_list(f"{digest} 2.parquet"))


def test_later_window_of_equal_size_is_not_published(dataset):
    assert dataset.run_night(1, f"--expect-rows={ROW_COUNT}") == 0
    for night in (2, 3):
        (dataset.root / f"{night - 1}.parquet").unlink()
        dataset.write_file(f"{night}.parquet", seed=night)
        dataset.commit_files(f"--remove={night - 1}.parquet")
    assert dataset.run_night(2, f"--expect-rows={ROW_COUNT}", "--remove=1.parquet") == 3


def test_delayed_reinstatement_keeps_a_later_removal(dataset):
    dataset.write_file("2.parquet", seed=2)
    assert dataset.run_night(1, f"--expect-rows={2 * ROW_COUNT}") == 0
    dataset.commit_files(f"--expect-rows={ROW_COUNT}", "--remove=1.parquet")
    dataset.run_night(2, dataset.write_list("1.parquet", "2.parquet"), "--reinstate=*")
    assert dataset.get_row_count() == ROW_COUNT
