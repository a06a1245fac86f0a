"""Deletion vectors and column mapping in a Delta table that two workers have on their disks."""

import shutil

import pyarrow as pa
import pytest
from deltalake import write_deltalake

from fewround import RefusalError
from tests.support.cluster import run_cluster
from tests.support.shared_clusters import check_fit, create_rows, get_obstacle
from tests.support.table_writers import edit_local_table, read_delta_rows

CONFIGURATION = {"delta.enableDeletionVectors": "true", "delta.columnMapping.mode": "name"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("views")
    for worker in ("primary", "replica"):
        (root / "data" / worker).mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


def create_table(cluster, name):
    directory = cluster.data_root / "primary" / name
    rows = pa.concat_tables(map(create_rows, range(3)))
    write_deltalake(directory, rows, partition_by=["month"], configuration=CONFIGURATION)
    copy_table(cluster, name)
    cluster.client.create_dataset(name, 2, 2)
    cluster.client.commit_dataset(name, delivery_name="first")
    return edit_local_table(directory)


def copy_table(cluster, name):
    paths = (cluster.data_root / worker / name for worker in ("primary", "replica"))
    shutil.copytree(*paths, dirs_exist_ok=True)


def test_nights_with_deletes_renames_and_a_compaction(cluster):
    editor = create_table(cluster, "nights")
    rows = {"first": read_delta_rows(editor.table)}

    def commit_night(night, **options):
        copy_table(cluster, "nights")
        cluster.client.commit_dataset("nights", delivery_name=night, **options)

    editor.delete_rows(editor.list_live_actions()[0], range(0, 4000, 3))
    with pytest.raises(RefusalError, match="not committed"):
        check_fit(cluster, "nights", rows["first"])
    rows["deleted"] = read_delta_rows(editor.table)
    editor.delete_rows(editor.list_live_actions()[0], range(3000))
    commit_night("deleted", table_versions=1)
    commit_night("deleted again")
    rows["deleted again"] = read_delta_rows(editor.table)
    editor.rename_columns({"age": "month", "month": "age"})
    commit_night("renamed")
    rows["renamed"] = rows["deleted again"].rename_columns({"age": "month", "month": "age"})
    write_deltalake(editor.table, rows["renamed"], mode="overwrite")
    commit_night("compacted")
    check_fit(cluster, "nights", rows["renamed"])
    for night, expected in rows.items():
        check_fit(cluster, "nights", expected, snapshot=night)


@pytest.mark.parametrize("pattern", ["*.bin", "*.parquet"])
def test_a_lagging_replica_does_not_supply_an_outdated_block(cluster, pattern, tmp_path):
    name = f"lagging{pattern[1:]}"
    editor, directory = create_table(cluster, name), cluster.data_root / "primary" / name
    editor.delete_rows(editor.list_live_actions()[0], range(1000))
    rows = read_delta_rows(editor.table)
    path = min(directory.rglob(pattern))
    path.rename(tmp_path / "absent")
    assert get_obstacle(cluster, name, table_versions=1)[0] == "missing_blocks"
    (tmp_path / "absent").rename(path)
    assert cluster.client.commit_dataset(name)["under_replicated_count"] == 1
    check_fit(cluster, name, rows)


def test_a_vector_that_no_current_copy_knows_needs_a_statement(cluster):
    editor = create_table(cluster, "vacuumed")
    editor.delete_rows(editor.list_live_actions()[0], range(1000))
    copy_table(cluster, "vacuumed")
    cluster.client.commit_dataset("vacuumed")
    (vector,) = (cluster.data_root / "primary/vacuumed").rglob("*.bin")
    cluster.kill("primary")
    editor.delete_rows(editor.list_live_actions()[0], range(2000))
    vector.unlink()
    shutil.rmtree(cluster.get_node("primary").state_directory / "hashes")
    cluster.recover()
    assert get_obstacle(cluster, "vacuumed")[0] == "table_conflict"
    cluster.client.commit_dataset("vacuumed", tables={"": "primary"})
    check_fit(cluster, "vacuumed", read_delta_rows(editor.table))
