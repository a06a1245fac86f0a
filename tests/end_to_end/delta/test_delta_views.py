"""Deletion vectors and column mapping in a Delta table that two workers have on their disks."""

import asyncio
import json
import shutil

import pyarrow as pa
import pytest
from deltalake import write_deltalake

from fewround import RefusalError
from fewround.store.repository import Repository
from fewround.store.sqlite import SqliteStore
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
@pytest.mark.parametrize("is_scanned", [False, True])
def test_a_lagging_replica_does_not_supply_an_outdated_block(
    cluster, is_scanned, pattern, tmp_path
):
    name = f"lagging{int(is_scanned)}{pattern[1:]}"
    editor, directory = create_table(cluster, name), cluster.data_root / "primary" / name
    editor.delete_rows(editor.list_live_actions()[0], range(1000))
    rows = read_delta_rows(editor.table)
    path = min(directory.rglob(pattern))
    if is_scanned:  # the worker reads the new version while it is complete
        with pytest.raises(RefusalError, match="not committed"):
            check_fit(cluster, name, rows)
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


def test_a_rename_after_a_vector_has_deleted_a_whole_file(cluster):
    editor = create_table(cluster, "emptied")
    editor.delete_rows(editor.list_live_actions()[0], range(len(create_rows(0))))
    copy_table(cluster, "emptied")
    cluster.client.commit_dataset("emptied", delivery_name="deleted")
    rows = read_delta_rows(editor.table)
    names = {"age": "month", "month": "age"}
    editor.rename_columns(names)
    copy_table(cluster, "emptied")
    outcome = cluster.client.commit_dataset("emptied")
    assert [change["kind"] for change in outcome["changes"]] == ["replaced"] * 3
    assert (outcome["uncommitted"], outcome["under_replicated_count"]) == ([], 0)
    check_fit(cluster, "emptied", rows.rename_columns(names))
    check_fit(cluster, "emptied", rows, snapshot="deleted")


def test_text_partitions_that_differ_only_in_padding_are_two_levels(cluster):
    directory = cluster.data_root / "primary" / "padded"
    cluster.client.create_dataset("padded", 1)
    for seed, code in enumerate(["1", "01", "001"]):
        rows = create_rows(seed)
        rows = rows.append_column("code", pa.array([code] * len(rows)))
        write_deltalake(directory, rows, mode="append", partition_by=["code"])
        if seed:  # the first commit has two spellings, and the next adds a third
            cluster.client.commit_dataset("padded")
    fit = cluster.client.fit("padded", "age ~ C(code)", family="gaussian")
    means = (
        read_delta_rows(edit_local_table(directory).table).to_pandas().groupby("code").age.mean()
    )
    assert fit.predict(means.index.to_frame()).tolist() == pytest.approx(means.tolist())


def test_snapshot_with_earlier_column_names_outlasts_the_log_and_the_state(cluster):
    editor = create_table(cluster, "expired")
    rows = read_delta_rows(editor.table)
    editor.rename_columns({"age": "month", "month": "age"})
    copy_table(cluster, "expired")
    cluster.client.commit_dataset("expired")
    editor.append_version({"commitInfo": {}})
    editor.table.update_incremental()
    editor.table.create_checkpoint()
    copy_table(cluster, "expired")
    for worker in cluster.worker_names:
        cluster.kill(worker)
        shutil.rmtree(cluster.get_node(worker).state_directory)
        for path in sorted((cluster.data_root / worker).glob("expired/_delta_log/*.json"))[:-1]:
            path.unlink()
    cluster.restart("coordinator-1")
    cluster.recover()
    check_fit(cluster, "expired", rows, snapshot="first", delay_timeout=30)


def test_new_comments_and_columns_add_no_saved_mapping(cluster):
    editor = create_table(cluster, "comments")
    for number in range(100, 104):
        metadata = editor.list_actions("metaData")[-1]
        schema = json.loads(metadata["schemaString"])
        schema["fields"][0]["metadata"]["comment"] = str(number)
        keys = {"delta.columnMapping.id": number, "delta.columnMapping.physicalName": f"c{number}"}
        field = {"name": f"x{number}", "type": "long", "nullable": True, "metadata": keys}
        schema["fields"] += [field] * (number % 2)
        metadata["configuration"]["delta.columnMapping.maxColumnId"] = str(number)
        editor.append_version({"metaData": metadata | {"schemaString": json.dumps(schema)}})
        copy_table(cluster, "comments")
        cluster.client.commit_dataset("comments")
    store = SqliteStore(cluster.get_node("coordinator-1").state_directory)
    dataset = asyncio.run(Repository.read(store)).datasets["comments"]
    assert list(map(len, dataset.table_state.mappings.values())) == [1]
