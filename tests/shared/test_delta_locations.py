"""A Delta table in shared storage gives the rows that `deltalake` reads."""

import json

import pyarrow as pa
import pytest
from deltalake import DeltaTable, Schema, write_deltalake
from deltalake.transaction import AddAction, create_table_with_add_actions

from fewround import RefusalError
from fewround.locations.storage import Storage
from fewround.protocol.shares import ListingQuery
from fewround.shared.listings import Lister
from tests.support.shared_clusters import (
    FORMULA,
    check_fit,
    create_rows,
    encode_parquet,
    erase_workers,
    get_obstacle,
)
from tests.support.table_writers import DeltaEditor, read_delta_rows

VECTORS = {"delta.enableDeletionVectors": "true"}


def create_table(cluster, store, name, location, configuration=None, month_count=3):
    options = store.delta_options if location.startswith("s3:") else None
    rows = pa.concat_tables(map(create_rows, range(month_count)))
    write_deltalake(
        location, rows, partition_by=["month"], configuration=configuration, storage_options=options
    )
    cluster.client.create_dataset(name, location=location)
    return DeltaEditor(store, location, DeltaTable(location, storage_options=options))


def test_versions_are_committed(cluster, store, name, location):
    table = create_table(cluster, store, name, location).table
    first_rows = read_delta_rows(table)
    outcome = cluster.client.commit_dataset(name, delivery_name="first")
    assert list(outcome["table_versions"].values()) == [0]
    table.delete("age = 3 and month = 1")
    table.create_checkpoint()
    second_rows = read_delta_rows(table)
    write_deltalake(table, create_rows(3), mode="append")
    with pytest.raises(RefusalError, match="not committed"):
        check_fit(cluster, name, first_rows)
    assert (
        "version 1" in cluster.run_command("dataset", "commit", name, "--table-version", 1).stdout
    )
    check_fit(cluster, name, second_rows, f"{FORMULA} + C(month)", snapshot="latest")
    cluster.client.commit_dataset(name)
    check_fit(cluster, name, read_delta_rows(table))
    check_fit(cluster, name, first_rows, snapshot="first")
    assert get_obstacle(cluster, name, table_versions=9)[0] == "missing_blocks"
    assert get_obstacle(cluster, name, table_versions="main")[0] == "unsupported_table"
    assert get_obstacle(cluster, name, remove="*", expect_rows=0)[0] == "invalid_change"
    assert get_obstacle(cluster, name, table_versions=0)[0] == "table_conflict"
    cluster.run_command("dataset", "commit", name, "--table-version", 0, "--allow-rollback")
    check_fit(cluster, name, first_rows, snapshot="latest")


def test_field_ids_do_not_count_without_column_mapping(cluster, name, root):
    rows, directory = create_rows(0), root / "mount" / name
    fields = [field.with_metadata({"PARQUET:field_id": "1"}) for field in rows.schema]
    write_deltalake(directory, rows.cast(pa.schema(fields)))
    cluster.client.create_dataset(name, location=f"file://{directory}")
    cluster.run_command("dataset", "commit", name, "--table-version", "000")
    check_fit(cluster, name, rows)


def test_a_table_that_was_created_again_needs_a_statement(cluster, store, name):
    location = f"s3://lake/{name}"
    create_table(cluster, store, name, location)
    cluster.client.commit_dataset(name)
    for uri in store.list_sizes(location):
        store.delete_object(uri)
    table = create_table(cluster, store, name, location, month_count=2).table
    assert get_obstacle(cluster, name)[0] == "table_conflict"
    cluster.client.commit_dataset(name, allow_rollback=True)
    check_fit(cluster, name, read_delta_rows(table))


def test_deletion_vectors_remove_rows_and_move_no_file(cluster, store, name, location):
    editor = create_table(cluster, store, name, location, VECTORS, month_count=4)
    cluster.client.commit_dataset(name)
    store.proxy.reset()
    actions = editor.list_live_actions()
    for action, storage_type in zip(actions, "uip", strict=False):
        editor.delete_rows(action, range(1, 4000, 7), storage_type)
    editor.delete_rows(actions[3], range(4000))
    cluster.client.commit_dataset(name, delivery_name="first")
    first_rows = read_delta_rows(editor.table)
    assert len(first_rows) == 3 * (4000 - 572)
    check_fit(cluster, name, first_rows)
    editor.delete_rows(editor.list_live_actions()[0], range(2000))
    cluster.client.commit_dataset(name)
    check_fit(cluster, name, read_delta_rows(editor.table))
    check_fit(cluster, name, first_rows, snapshot="first")
    assert store.proxy.count_bytes(".snappy.parquet") == 0
    erase_workers(cluster)
    check_fit(cluster, name, first_rows, snapshot="first")


@pytest.mark.parametrize(
    ("overrides", "code", "text"),
    [
        ({"cardinality": 5}, "unreadable_files", "has 3 rows, but the table states 5"),
        ({"offset": 2}, "unreadable_files", "fails its length or checksum"),
        ({"storageType": "p", "pathOrInlineDv": "s3://private/a"}, "forbidden_location", "private"),
    ],
)
def test_an_invalid_deletion_vector_is_refused(cluster, store, name, overrides, code, text):
    editor = create_table(cluster, store, name, f"s3://lake/{name}", VECTORS)
    editor.delete_rows(editor.list_live_actions()[0], [1, 2, 3], **overrides)
    obstacle = get_obstacle(cluster, name)
    assert obstacle[0] == code and text in obstacle[1]
    assert not store.proxy.count_bytes("/private/")
    assert cluster.client.commit_dataset(name, table_versions=0)["row_count"] == 12_000


@pytest.mark.parametrize("mode", ["name", "id"])
def test_mapped_columns_follow_their_renames(cluster, store, name, mode):
    configuration = {"delta.columnMapping.mode": mode}
    editor = create_table(cluster, store, name, f"s3://lake/{name}", configuration)
    cluster.client.commit_dataset(name, delivery_name="first")
    first_rows = read_delta_rows(editor.table)
    check_fit(cluster, name, first_rows, f"{FORMULA} + month")
    editor.rename_columns({"age": "month", "month": "age"})
    cluster.client.commit_dataset(name)
    check_fit(cluster, name, first_rows.rename_columns({"age": "month", "month": "age"}))
    check_fit(cluster, name, first_rows, snapshot="first")


def test_a_new_column_is_null_in_earlier_files(cluster, store, name):
    table = create_table(cluster, store, name, f"s3://lake/{name}").table
    cluster.client.commit_dataset(name)
    rows = create_rows(3)
    rows = rows.append_column("score", pa.array([n % 5 for n in range(len(rows))]))
    write_deltalake(table, rows, mode="append", schema_mode="merge")
    cluster.client.commit_dataset(name)
    check_fit(cluster, name, rows, f"{FORMULA} + score", where="notnull(score)")


def test_a_vacuumed_file_refuses_the_job_at_once(cluster, store, name, location):
    table = create_table(cluster, store, name, location).table
    first_rows = read_delta_rows(table)
    cluster.client.commit_dataset(name, delivery_name="first")
    table.delete("age = 3 and month = 1")
    table.vacuum(0, dry_run=False, enforce_retention_duration=False)
    cluster.client.commit_dataset(name)
    erase_workers(cluster)
    with pytest.raises(RefusalError, match=r"month=1/.* does not exist\. A VACUUM"):
        check_fit(cluster, name, first_rows, snapshot="first")
    check_fit(cluster, name, read_delta_rows(table))


@pytest.mark.parametrize("path", ["../other/a.parquet", "s3://private/a.parquet", "%2e%2e/a"])
def test_a_path_outside_the_table_is_refused(cluster, store, name, path):
    editor = create_table(cluster, store, name, f"s3://lake/{name}")
    editor.append_version({"add": editor.list_live_actions()[0] | {"path": path}})
    code, message = get_obstacle(cluster, name)
    assert code == "unsupported_table" and "external path" in message


def test_an_unknown_reader_feature_is_refused_by_name(cluster, store, name):
    editor = create_table(cluster, store, name, f"s3://lake/{name}")
    features = dict.fromkeys(["readerFeatures", "writerFeatures"], ("futureFeature",))
    protocol = {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, **features}}
    store.write_object(f"s3://lake/{name}/_delta_log/{1:020}.json", json.dumps(protocol).encode())
    code, message = get_obstacle(cluster, name)
    assert code == "unsupported_table" and "futureFeature" in message
    cluster.client.commit_dataset(name, table_versions=editor.table.version())


def test_a_sidecar_outside_the_log_is_not_followed(cluster, store, name, root):
    create_table(cluster, store, name, f"s3://lake/{name}")
    sidecar = {"path": f"file://{root}/private.parquet", "sizeInBytes": 1, "modificationTime": 1}
    path = f"_delta_log/{0:020}.checkpoint.80a083e8-7026-4e79-81be-64bd76c43a11.json"
    store.write_object(f"s3://lake/{name}/{path}", json.dumps({"sidecar": sidecar}).encode())
    code, message = get_obstacle(cluster, name)
    assert code == "unsupported_table" and "sidecar" in message


def test_similar_partition_values_of_a_table_are_distinct(cluster, store, name):
    rows = create_rows(0).append_column("code", pa.array(["1", "01"] * 2000))
    location = f"s3://lake/{name}"
    write_deltalake(location, rows, partition_by=["code"], storage_options=store.delta_options)
    cluster.client.create_dataset(name, location=location, key=["policy_id"])
    cluster.client.commit_dataset(name)
    check_fit(cluster, name, rows, f"{FORMULA} + C(code)")


def test_a_file_that_is_added_again_is_read_again(cluster, root, name):
    directory, rows = root / "mount" / name, create_rows(0)
    path, schema = directory / "january.parquet", Schema.from_arrow(rows.schema)

    def write_file(rows, modification_time):
        size = path.write_bytes(encode_parquet(rows, compression="none", use_dictionary=False))
        statistics = json.dumps({"numRecords": len(rows)})
        return AddAction(path.name, size, {}, modification_time, True, statistics)

    directory.mkdir(parents=True)
    create_table_with_add_actions(str(directory), schema, [first := write_file(rows, 1000)])
    cluster.client.create_dataset(name, location=directory.as_uri())
    cluster.client.commit_dataset(name)
    DeltaTable(directory).delete()
    corrected = rows.set_column(5, "claims", pa.array(2 * rows["claims"].to_numpy()))
    second = write_file(corrected, 2000)
    assert second.size == first.size
    DeltaTable(directory).create_write_transaction([second], "append", schema)
    cluster.client.commit_dataset(name)
    check_fit(cluster, name, read_delta_rows(DeltaTable(directory)))


def test_a_checkpoint_and_a_restore_keep_the_sources(tmp_path):
    directory = tmp_path / "claims"
    write_deltalake(directory, create_rows(0))
    lister = Lister(Storage([directory.as_uri()]), tmp_path / "state")
    query, table = ListingQuery(directory.as_uri(), ""), DeltaTable(directory)
    expected = lister.list_location("rows", query).sources
    table.create_checkpoint()
    assert lister.list_location("rows", query).sources == expected
    table.delete()
    table.create_checkpoint()
    table.restore(0)
    assert lister.list_location("rows", query).sources == expected
    table.create_checkpoint()
    assert lister.list_location("rows", query).sources == expected
