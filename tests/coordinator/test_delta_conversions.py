"""Commits of a partitioned directory that is converted to a Delta table in place."""

import pytest
from deltalake import Field, Schema, convert_to_deltalake

from tests.coordinator.test_scanned_commits import Workers


def list_hashes(workers):
    return {file.path: file.block_id for file in workers.scan_workers("a")["a"].files}


def convert_directory(workers, partition_type):
    schema = Schema([Field("month", partition_type)])
    convert_to_deltalake(
        workers.data["a"].directory, partition_by=schema, partition_strategy="hive"
    )


def convert_months(workers, months, partition_type, **options):
    """Return the hashes that were committed before the conversion."""
    for month in months:
        workers.data["a"].write_file(f"month={month}/part.parquet", {"x": [int(month)]})
    assert workers.commit_files(**options) == len(months)
    hashes = list_hashes(workers)
    convert_directory(workers, partition_type)
    return hashes


@pytest.mark.parametrize("column_types", [{}, {"month": "text"}])
def test_integer_partition_does_not_relabel_padded_text(dataset, tmp_path, column_types):
    workers = Workers(dataset, tmp_path / "workers")
    convert_months(workers, ["01", "12"], "long", column_types=column_types)
    assert workers.commit_files(files=list_hashes(workers)) == {"column_type"}
    assert workers.commit_files(files=list_hashes(workers), column_types={"month": "number"}) == 2
    workers.write_month(2)
    assert workers.commit_files() == 3


@pytest.mark.parametrize("column_types", [{}, {"month": "text"}])
@pytest.mark.parametrize(("first_month", "partition_type"), [("01", "string"), ("1", "long")])
def test_conversion_that_keeps_the_labels_commits(
    dataset, tmp_path, first_month, partition_type, column_types
):
    workers = Workers(dataset, tmp_path / "workers")
    convert_months(workers, [first_month, "12"], partition_type, column_types=column_types)
    workers.write_month("02" if partition_type == "string" else 2)
    assert workers.commit_files() == 3


@pytest.mark.parametrize("is_vacuumed", [False, True])
@pytest.mark.parametrize("holders", ["ab", "b", ""])
def test_replica_without_the_log_keeps_no_deleted_file(dataset, tmp_path, holders, is_vacuumed):
    workers = Workers(dataset, tmp_path / "workers")
    for month in (1, 2):
        workers.data["a"].write_file(f"month={month}/part.parquet", {"x": [month]})
    workers.copy_directory("a", "b")
    assert not holders or workers.commit_files(holders) == 2
    convert_directory(workers, "long")
    assert workers.commit_files("ab", dry_run=True) == 2
    workers.open_table().delete("month = 1")
    if is_vacuumed:
        workers.open_table().vacuum(0, dry_run=False, enforce_retention_duration=False)
    workers.write_month(3, 3)
    assert workers.commit_files("ab") == {"mixed_table_versions"}
    assert workers.commit_files("ab", expect_rows=2, remove=("month=1/*",), dry_run=True) == (
        2 if holders else {"mixed_table_versions", "unexpected_row_count"}
    )
    assert workers.commit_files("ab", expect_rows=3) == 3
    workers.write_month(4, 4)
    assert workers.commit_files("ab") == 4


@pytest.mark.xfail(strict=True, reason="a block's identity has the log's partition value")
def test_conversion_to_an_integer_partition_keeps_earlier_blocks(dataset, tmp_path):
    workers = Workers(dataset, tmp_path / "workers")
    hashes = convert_months(workers, ["01", "12"], "long")
    assert set(hashes.values()) <= {file.block_id for file in workers.scan_workers("a")["a"].files}
