"""The rules for commits of plain files, on real workers."""

import json
import os
import subprocess
import time
from argparse import ArgumentParser, Namespace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import xxhash

from fewround.cli.block_command import add_block_list_arguments, run_block_list
from fewround.client.errors import CommitRefusedError
from tests.support.cluster import run_cluster

ROW_COUNT = 2000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("commit_rules")
    for name in ("w0", "w1"):
        (root / "data" / name).mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


class Dataset:
    def __init__(self, cluster, name, **settings):
        self.cluster, self.name = cluster, name
        cluster.client.create_dataset(name, 1, **settings)

    def get_path(self, path, worker="w0"):
        file = self.cluster.data_root / worker / self.name / path
        file.parent.mkdir(parents=True, exist_ok=True)
        return file

    def write_month(self, path, month, worker="w0", seed=0, is_truncated=False):
        """Return the hash of the complete file."""
        file = self.get_path(path, worker)
        columns = {
            "policy_id": month * ROW_COUNT + np.arange(ROW_COUNT),
            "exposure": np.random.default_rng([month, seed]).random(ROW_COUNT),
        }
        pq.write_table(pa.table(columns), file)
        block_id = xxhash.xxh3_128_hexdigest(file.read_bytes())
        if is_truncated:
            os.truncate(file, 1000)
        time.sleep(0.02)  # the next file must have later timestamps
        return block_id

    def assert_commit(self, expected_status="committed", **options):
        try:
            outcome = self.cluster.client.commit_dataset(self.name, **options)
        except CommitRefusedError as error:
            outcome = error.outcome
        assert outcome["status"] == expected_status, (outcome["row_count"], outcome["obstacles"])


@pytest.mark.parametrize(
    ("writer", "path"), [("rsync", ".m2.parquet.Xa81Zq"), ("spark", "m2/_temporary/0/part.parquet")]
)
def test_incremental_list_skips_no_interrupted_copy(cluster, writer, path):
    dataset = Dataset(cluster, writer)
    dataset.write_month("m1.parquet", 1)
    dataset.assert_commit()
    dataset.write_month(path, 2, is_truncated=True)
    files = {"m3.parquet": dataset.write_month("m3.parquet", 3)}
    dataset.assert_commit("refused", files=files, incremental=True)


@pytest.mark.parametrize("history", ["retried", "later", "confirmed", "empty"])
def test_incremental_list_accepts_temporary_files_that_hide_no_earlier_night(cluster, history):
    dataset = Dataset(cluster, history)
    dataset.write_month("m1.parquet", 1)
    dataset.assert_commit()
    if history == "empty":
        dataset.get_path("_tmp").mkdir()
    elif history != "later":
        path = ".m2.parquet.Xa81Zq" if history == "retried" else "_temporary/part"
        dataset.write_month(path, 2, is_truncated=True)
    nights = [{f"m{x}.parquet": dataset.write_month(f"m{x}.parquet", x)} for x in (2, 3)]
    if history == "later":
        dataset.write_month(".m4.parquet.Xa81Zq", 4, is_truncated=True)
    row_count = 2 * ROW_COUNT if history == "confirmed" else None
    dataset.assert_commit(files=nights[0], incremental=True, expect_rows=row_count)
    dataset.assert_commit(files=nights[1], incremental=True)


@pytest.mark.parametrize("month", [1, 2], ids=["correction", "addition"])
def test_incremental_list_skips_no_earlier_copy_that_is_still_running(cluster, month):
    dataset, path = Dataset(cluster, f"running-{month}"), f".m{month}.parquet.Xa81Zq"
    dataset.write_month("m1.parquet", 1)
    dataset.assert_commit()
    dataset.write_month(path, month, is_truncated=True)
    files = {"m3.parquet": dataset.write_month("m3.parquet", 3)}
    os.truncate(dataset.get_path(path), 2000)
    dataset.assert_commit("refused", files=files, incremental=True)


def test_incremental_list_skips_no_truncated_worker_local_file(cluster):
    dataset = Dataset(cluster, "truncated", worker_local_paths=True)
    dataset.write_month("part-1.parquet", 1)
    dataset.write_month("part-0.parquet", 2, "w1")
    dataset.assert_commit()
    dataset.write_month("part-1.parquet", 3, "w1", is_truncated=True)
    files = {"w0:part-2.parquet": dataset.write_month("part-2.parquet", 4)}
    dataset.assert_commit("refused", files=files, incremental=True)


def test_older_top_level_directory_does_not_pass_its_row_count(cluster):
    dataset = Dataset(cluster, "rollback")
    dataset.write_month("run-2/part.parquet", 1, seed=2)
    dataset.assert_commit()
    dataset.get_path("run-2/part.parquet").unlink()
    dataset.write_month("run-1/part.parquet", 1, seed=1)
    os.utime(dataset.get_path("run-1/part.parquet"), (time.time() - 86400,) * 2)
    dataset.assert_commit("refused", expect_rows=ROW_COUNT)


def test_worker_local_list_keeps_no_version_with_another_hash(cluster):
    dataset = Dataset(cluster, "versions", worker_local_paths=True)
    files = {"m1.parquet": dataset.write_month("m1.parquet", 1)}
    dataset.write_month("m2.parquet", 2, "w1")
    dataset.assert_commit()
    files["m2.parquet"] = dataset.write_month("m2.parquet", 2, seed=1)
    dataset.assert_commit("refused", files=files)


def test_incremental_list_ignores_a_text_file_older_than_its_parent(cluster):
    dataset = Dataset(cluster, "text")
    dataset.get_path("README.txt").write_text("Monthly exports of claims.\n")
    dataset.assert_commit(files={"m1.parquet": dataset.write_month("m1.parquet", 1)})
    files = {"m2.parquet": dataset.write_month("m2.parquet", 2)}
    dataset.assert_commit(files=files, incremental=True)


def test_repeated_key_with_remove_and_reinstate_returns_its_snapshot(cluster):
    dataset = Dataset(cluster, "repetition")
    dataset.write_month("run-1.parquet", 1, seed=1)
    dataset.assert_commit()
    dataset.write_month("run-2.parquet", 1, seed=2)
    dataset.assert_commit(remove=["run-1*"], expect_rows=ROW_COUNT)
    options = {"remove": ["run-2*"], "reinstate": ["*"], "expect_rows": ROW_COUNT}
    dataset.assert_commit(idempotency_key="undo", **options)
    dataset.assert_commit("unchanged", idempotency_key="undo", **options)


def test_reused_temporary_directory_hides_no_interrupted_copy(cluster):
    dataset = Dataset(cluster, "reused-directory")
    dataset.write_month("m1.parquet", 1)
    dataset.assert_commit()
    dataset.write_month(".~tmp~/m2.parquet", 2, is_truncated=True)
    files = {"m3.parquet": dataset.write_month("m3.parquet", 3)}
    dataset.get_path(".~tmp~/_SUCCESS").touch()
    dataset.get_path(".~tmp~/_SUCCESS").rename(dataset.get_path("_SUCCESS"))
    dataset.assert_commit("refused", files=files, incremental=True)


@pytest.mark.parametrize("history", ["empty-tree", "temp-dir", "partial"])
def test_incremental_list_accepts_an_empty_tree_or_a_later_copy(cluster, history):
    dataset = Dataset(cluster, history)
    dataset.write_month("2024/m1.parquet", 1)
    dataset.assert_commit()
    if history != "partial":
        dataset.get_path(".tmp/0").mkdir()
    files = {"2024/m2.parquet": dataset.write_month("2024/m2.parquet", 2)}
    if history != "empty-tree":
        path = "2024/m3.parquet" if history == "partial" else ".tmp/m3.parquet.Xa81Zq"
        dataset.write_month("_source", 3, is_truncated=True)
        if history == "partial":  # rsync clears the time only of a file that it keeps
            os.utime(dataset.get_path("_source"), (0.5, 0.5))
        dataset.get_path("_source").rename(dataset.get_path(path))
    dataset.assert_commit(files=files, incremental=True)


@pytest.mark.parametrize("path", [".m2.parquet.Xa81Zq", "m2.parquet"])
def test_chmod_hides_no_interrupted_copy(cluster, path):
    dataset = Dataset(cluster, f"chmod-{len(path)}")
    dataset.write_month("m1.parquet", 1)
    dataset.assert_commit()
    dataset.write_month(path, 2, is_truncated=True)
    os.utime(dataset.get_path(path), (0, 0))
    files = {"m3.parquet": dataset.write_month("m3.parquet", 3)}
    dataset.assert_commit("refused", files=files, incremental=True)
    dataset.get_path("_SUCCESS").touch()
    time.sleep(0.03)  # `chmod` must have a later timestamp
    dataset.get_path(path).chmod(0o640)
    dataset.assert_commit("refused", files=files, incremental=True)


def test_row_count_of_an_earlier_night_hides_no_redelivery(cluster):
    dataset = Dataset(cluster, "redelivery")
    for month in (1, 2):
        dataset.write_month(f"m{month}.parquet", month)
    dataset.assert_commit()
    dataset.get_path("m1.parquet").unlink()
    dataset.assert_commit(remove=["m1*"])
    files = {"m3.parquet": dataset.write_month("m3.parquet", 3)}
    dataset.write_month("m1.parquet", 1)
    dataset.assert_commit(files=files, incremental=True, expect_rows=2 * ROW_COUNT)
    files = {"m4.parquet": dataset.write_month("m4.parquet", 4)}
    dataset.assert_commit("refused", files=files, incremental=True)
    dataset.assert_commit(files=files, incremental=True, expect_rows=3 * ROW_COUNT)


def test_moved_backfill_skips_no_earlier_night(cluster):
    dataset = Dataset(cluster, "backfill")
    files = {"m0/part.parquet": dataset.write_month("_backfill/part.parquet", 0)}
    dataset.write_month("m1.parquet", 1)
    dataset.assert_commit()
    earlier = {"m2.parquet": dataset.write_month("m2.parquet", 2)}
    dataset.get_path("_backfill").rename(dataset.get_path("m0"))
    dataset.assert_commit("refused", files=files, incremental=True)
    dataset.assert_commit(files=files | earlier, incremental=True)


def test_renamed_partition_is_no_older_version(cluster):
    dataset = Dataset(cluster, "renamed")
    for month in (1, 2):
        dataset.write_month(f"region=nrth/m{month}.parquet", month)
    dataset.assert_commit()
    dataset.get_path("region=nrth").rename(dataset.get_path("region=north"))
    dataset.assert_commit(expect_rows=2 * ROW_COUNT)


def test_backup_of_a_nested_partition_is_refused(cluster):
    dataset = Dataset(cluster, "nested", key=["policy_id", "year", "month"])
    for year in (2023, 2024):
        dataset.write_month(f"year={year}/month=03/part.parquet", year)
    dataset.assert_commit()
    dataset.write_month(backup := "year=2024/month=03_before_fix/part.parquet", 2024)
    dataset.write_month("year=2024/month=03/part.parquet", 2024, seed=1)
    dataset.assert_commit("refused")
    dataset.get_path(backup).unlink()
    dataset.assert_commit()


@pytest.mark.parametrize("change", ["none", "chmod", "resumed", "marker"])
def test_earlier_file_of_a_stopped_worker_refuses_a_fit(cluster, change):
    birth_time = subprocess.check_output(["stat", "--format=%W", cluster.data_root])
    if change == "marker" and not int(birth_time):
        pytest.skip("The file system records no birth times.")
    dataset = Dataset(cluster, f"stopped-{change}")
    dataset.write_month("m1.parquet", 1)
    dataset.assert_commit()
    cluster.kill("w0")
    dataset.write_month("m2.parquet", 2, is_truncated=change in ("resumed", "marker"))
    job = cluster.client.submit({"dataset": dataset.name, "model": {"formula": "policy_id ~ 1"}})
    time.sleep(2)  # exceeds the margin of a submission
    if change == "chmod":
        dataset.get_path("m2.parquet").chmod(0o640)
    elif change != "none":
        dataset.write_month("m2.parquet", 2)
    if change == "marker":
        dataset.get_path("_SUCCESS").touch()
    cluster.restart("w0")
    result = json.loads(cluster.client.wait(job["job_id"]))
    assert result["status"] == "refused"
    assert result["reason"]["code"] == "uncommitted_changes"


NEW_PARTITION = pytest.mark.xfail(strict=True, reason="A new partition can have the same bytes.")


@pytest.mark.parametrize("label", [pytest.param("spare", marks=NEW_PARTITION), "north_before_fix"])
def test_copy_with_an_unrelated_label_or_a_replaced_original_is_refused(cluster, label):
    dataset = Dataset(cluster, label, key=["policy_id", "region"])
    for seed in range(1 if label == "spare" else 2):
        dataset.write_month("region=north/part.parquet", 1, seed=seed)
        dataset.assert_commit()
    dataset.write_month(f"region={label}/part.parquet", 1)
    dataset.assert_commit("refused")
    dataset.assert_commit("dry_run", dry_run=True, allow_repeats=[f"region={label}/*"])
    dataset.write_month(f"region={label}/part.parquet", 1, seed=2)
    dataset.assert_commit(expect_rows=2 * ROW_COUNT)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A backup has this row count.")
def test_label_that_extends_a_corrected_partition_needs_no_row_count(cluster):
    dataset = Dataset(cluster, "extended-label", key=["policy_id", "region"])
    for seed, label in enumerate(["north", "north", "north_before_fix"]):
        dataset.write_month(f"region={label}/part.parquet", 1, seed=seed)
        dataset.assert_commit()


@pytest.mark.xfail(strict=True, reason="The equal part resembles an archived copy.")
def test_remove_keeps_an_equal_part_among_unrelated_names(cluster):
    dataset = Dataset(cluster, "equal-part")
    for run, options in enumerate([{}, {"remove": ["run-0/*"]}]):
        for month, name in enumerate(["north", "south"]):
            dataset.get_path(f"run-0/{name}-0.parquet").unlink(missing_ok=True)
            dataset.write_month(f"run-{run}/{name}-{run}.parquet", month, seed=run * month)
        dataset.assert_commit(expect_rows=2 * ROW_COUNT, **options)


@pytest.mark.xfail(strict=True, reason="Only a later file of its worker shows the stated result.")
def test_stated_result_accepts_a_stale_temporary_file_of_another_worker(cluster):
    dataset = Dataset(cluster, "stale")
    dataset.write_month("m1.parquet", 1, "w1")
    dataset.assert_commit()
    dataset.write_month(".m9.parquet.Xa81Zq", 9, "w1", is_truncated=True)
    for month, row_count in [(2, 2 * ROW_COUNT), (3, None)]:
        files = {f"m{month}.parquet": dataset.write_month(f"m{month}.parquet", month)}
        dataset.assert_commit(files=files, incremental=True, expect_rows=row_count)


@pytest.mark.xfail(strict=True, reason="Modification and arrival times must have the same order.")
def test_backlog_that_is_copied_in_another_order_commits(cluster):
    dataset = Dataset(cluster, "backlog")
    dataset.write_month("m1.parquet", 1)
    dataset.assert_commit()
    files = {"m9.parquet": dataset.write_month("_source", 9)}
    dataset.write_month("m10.parquet", 10)
    dataset.get_path("_source").rename(dataset.get_path("m9.parquet"))
    dataset.assert_commit(files=files, incremental=True)


@pytest.mark.xfail(strict=True, reason="An old disk has the same times and row counts.")
def test_window_accepts_a_month_that_is_older_than_the_expired_one(cluster):
    dataset = Dataset(cluster, "window")
    for month, directory in enumerate(["_source", "m1", "m2"]):
        dataset.write_month(f"{directory}/part.parquet", month)
    dataset.assert_commit()
    dataset.get_path("m1/part.parquet").unlink()
    dataset.get_path("_source").rename(dataset.get_path("m3"))
    dataset.assert_commit(expect_rows=2 * ROW_COUNT)


@pytest.mark.xfail(strict=True, reason="A worker with other files does not scan the directory.")
def test_later_month_adds_a_declared_column_with_a_temporary_prefix(cluster):
    dataset = Dataset(cluster, "declared")
    dataset.write_month("month=1/part.parquet", 1)
    dataset.assert_commit()
    dataset.write_month("month=2/_temp_band=cold/part.parquet", 2)
    dataset.assert_commit(column_types={"_temp_band": "text"})


@pytest.mark.xfail(strict=True, reason="`block list` does not know the declared columns.")
def test_block_list_accepts_a_column_with_a_temporary_prefix(tmp_path):
    (directory := tmp_path / "_temp_band=cold").mkdir()
    pq.write_table(pa.table({"x": [1]}), directory / "part.parquet")
    parser = ArgumentParser()
    add_block_list_arguments(parser)
    assert run_block_list(parser.parse_args([str(tmp_path)], Namespace(json=False))) == 0
