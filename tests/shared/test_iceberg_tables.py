"""An Iceberg table gives the rows that pyiceberg reads."""

import gzip
import json
import subprocess
import sys
from datetime import UTC, date, datetime
from decimal import Decimal

import pyarrow as pa
import pytest
from pyiceberg.manifest import DataFileContent, FileFormat
from pyiceberg.table.update import RemoveSnapshotRefUpdate
from pyiceberg.types import LongType

from fewround import RefusalError
from fewround.coordinator.shared.commits import _check_size
from fewround.coordinator.shared.workers import ListedFiles
from fewround.locations.objects import StorageError
from fewround.locations.storage import Storage
from fewround.protocol.shares import Listing, ListingQuery, unpack_sources
from fewround.protocol.sources import decode_source
from fewround.shared.listings import Lister
from tests.support.shared_clusters import (
    FORMULA,
    check_fit,
    create_rows,
    encode_parquet,
    erase_workers,
    get_obstacle,
)
from tests.support.table_writers import (
    PATH_FIELD_ID,
    add_delete_file,
    add_deletion_vector,
    add_position_deletes,
    list_data_files,
)


@pytest.fixture
def table(cluster, catalog, name):
    """Two files, in a dataset without a commit."""
    table = catalog.create_table(f"motor.{name}", create_rows(0).schema)
    for month in range(2):
        table.append(create_rows(month))
    cluster.run_command("dataset", "create", name, "--iceberg", f"lake:motor.{name}")
    return table


def commit_and_check(cluster, name, table, formula=FORMULA, **options):
    outcome = cluster.client.commit_dataset(name, **options)
    assert list(outcome["table_versions"].values()) == [table.current_snapshot().snapshot_id]
    check_fit(cluster, name, rows := table.scan().to_arrow(), formula)
    return rows


def test_snapshots_tags_and_branches_are_committed(cluster, name, table):
    first_id, first_rows = table.current_snapshot().snapshot_id, table.scan().to_arrow()
    table.manage_snapshots().create_tag(first_id, "audit").create_branch(first_id, "trial").commit()
    table.append(create_rows(7), branch="trial")
    table.append(create_rows(2))
    cluster.run_command("dataset", "commit", name, "--table-version", "audit", "--name", "audit")
    with pytest.raises(RefusalError, match="not committed"):
        check_fit(cluster, name, first_rows)
    table.delete("age = 3")
    commit_and_check(cluster, name, table)
    check_fit(cluster, name, first_rows, snapshot="audit")
    for version in (first_id, "trial"):
        assert get_obstacle(cluster, name, table_versions=version)[0] == "table_conflict"
    code, message = get_obstacle(cluster, name, table_versions="absent")
    assert code == "missing_blocks" and "audit, main, trial" in message
    cluster.client.commit_dataset(name, table_versions="trial", allow_rollback=True)
    check_fit(cluster, name, pa.concat_tables([first_rows, create_rows(7)]), snapshot="latest")
    cluster.run_command("dataset", "commit", name, "--table-version", first_id, "--allow-rollback")
    check_fit(cluster, name, first_rows, snapshot="latest")


def test_an_expired_committed_snapshot_needs_no_statement(cluster, name, table):
    commit_and_check(cluster, name, table)
    for month in (2, 3):
        table.append(create_rows(month))
    expired_ids = [snapshot.snapshot_id for snapshot in table.snapshots()[:-1]]
    table.maintenance.expire_snapshots().by_ids(expired_ids).commit()
    commit_and_check(cluster, name, table)


def list_table(table, directory):
    lister = Lister(Storage(["s3://lake"]), directory)
    return lister.list_location("rows", ListingQuery(table.metadata_location, ""))


def expire_snapshots(table):
    table.maintenance.expire_snapshots().older_than(datetime(2100, 1, 1, tzinfo=UTC)).commit()


@pytest.mark.parametrize("change", ["replacement", "rollback", "branch", "lost metadata"])
def test_an_ancestry_that_is_not_shown_is_a_conflict(cluster, store, name, table, change):
    first_id, options = table.snapshots()[0].snapshot_id, {}
    commit_and_check(cluster, name, table)
    if change == "replacement":
        table.catalog.commit_table(table, (), (RemoveSnapshotRefUpdate(ref_name="main"),))
        table.refresh()
    elif change == "rollback":
        table.manage_snapshots().rollback_to_snapshot(first_id).commit()
    elif change == "branch":
        table.manage_snapshots().create_branch(first_id, "trial").commit()
        options = {"table_versions": "trial"}
    for month in (2, 3):
        table.append(create_rows(month), branch=options.get("table_versions", "main"))
    expire_snapshots(table)
    for entry in table.refresh().metadata.metadata_log if change == "lost metadata" else ():
        store.delete_object(entry.metadata_file)
    assert get_obstacle(cluster, name, **options)[0] == "table_conflict"
    outcome = cluster.client.commit_dataset(name, allow_rollback=True, **options)
    assert outcome["row_count"] == {"replacement": 8000, "lost metadata": 16000}.get(change, 12000)


def test_a_snapshot_id_does_not_undo_a_committed_schema(cluster, name, table):
    snapshot_id = table.current_snapshot().snapshot_id
    first_rows = commit_and_check(cluster, name, table, table_versions=snapshot_id)
    table.update_schema().delete_column("age").commit()
    table.update_schema().rename_column("month", "age").commit()
    cluster.client.commit_dataset(name, table_versions=snapshot_id)
    with pytest.raises(RefusalError, match=r"another schema.*without --table-version"):
        check_fit(cluster, name, first_rows)
    commit_and_check(cluster, name, table)
    commit_and_check(cluster, name, table, table_versions=snapshot_id)
    cluster.client.commit_dataset(name, table_versions=snapshot_id, allow_rollback=True)
    check_fit(cluster, name, first_rows, snapshot="latest")
    commit_and_check(cluster, name, table)


def test_a_later_snapshot_with_an_earlier_schema_is_a_conflict(cluster, store, name, table):
    table.update_schema().rename_column("month", "period").commit()
    commit_and_check(cluster, name, table)
    table.append(create_rows(2).rename_columns({"month": "period"}))
    metadata = json.loads(store.read_object(table.metadata_location))
    metadata["snapshots"][-1]["schema-id"] = 0
    store.write_object(table.metadata_location, json.dumps(metadata).encode())
    code, message = get_obstacle(cluster, name, table_versions=table.current_snapshot().snapshot_id)
    assert code == "table_conflict" and "later schema" in message


def test_a_tag_is_found_by_its_exact_name(cluster, name, table):
    first_id, second_id = (snapshot.snapshot_id for snapshot in table.snapshots())
    tags = {"01": first_id, "month=2030-01": first_id, "9" * 23: first_id, "1": second_id}
    for tag, snapshot_id in tags.items():
        table.manage_snapshots().create_tag(snapshot_id, tag).commit()
    for tag, snapshot_id in tags.items():
        output = cluster.run_command("dataset", "commit", name, "--table-version", tag).stdout
        assert f"version {snapshot_id}" in output


@pytest.mark.parametrize("format_version", ["1", "2"])
def test_a_file_that_is_imported_again_is_read_again(cluster, store, catalog, name, format_version):
    uri, rows = f"s3://lake/imported/{name}.parquet", create_rows(0)
    properties = {"format-version": format_version}
    table = catalog.create_table(f"motor.{name}", rows.schema, properties=properties)
    cluster.client.create_dataset(name, iceberg=f"lake:motor.{name}")
    corrected = rows.set_column(5, "claims", rows["claims"].take(list(range(3999, -1, -1))))
    for content in (rows, corrected):
        store.write_object(uri, encode_parquet(content, compression="none", use_dictionary=False))
        table.add_files([uri])
        commit_and_check(cluster, name, table)
        table.delete()


def test_format_version_1_needs_no_uuid(cluster, store, catalog, name):
    rows, properties = create_rows(0), {"format-version": "1"}
    table = catalog.create_table(f"motor.{name}", rows.schema, properties=properties)
    table.append(rows)
    metadata = json.loads(store.read_object(table.metadata_location))
    del metadata["table-uuid"]
    store.write_object(table.metadata_location, json.dumps(metadata).encode())
    cluster.client.create_dataset(name, iceberg=f"lake:motor.{name}")
    cluster.client.commit_dataset(name)
    check_fit(cluster, name, rows)


@pytest.mark.parametrize("bounds", [(b"z", b"a"), (b"s3://lake", b"s3://lake")])
def test_wrong_bounds_hide_no_position_delete(cluster, store, name, table, bounds):
    file = list_data_files(table)[0]
    content = encode_parquet(pa.table({"file_path": [file.file_path] * 2, "pos": [0, 1]}))
    lower, upper = ({PATH_FIELD_ID: bound} for bound in bounds)
    add_delete_file(
        store, table, file, content, record_count=2, lower_bounds=lower, upper_bounds=upper
    )
    assert cluster.client.commit_dataset(name)["row_count"] == 7998


def test_a_source_names_only_the_delete_files_with_its_rows(store, table, tmp_path):
    for file in list_data_files(table):
        add_position_deletes(store, table, {file: [0]}, has_bounds=False)
    listing = list_table(table, tmp_path)
    assert [len(decode_source(key).deletions) for key in unpack_sources(listing.sources)] == [1, 1]


def test_an_avro_codec_without_its_package_is_named(store, table, tmp_path):
    uri = table.current_snapshot().manifest_list
    store.write_object(uri, store.read_object(uri).replace(b"\x0edeflate", b"\x0csnappy"))
    with pytest.raises(StorageError, match=r"pyiceberg\[snappy\]"):
        list_table(table, tmp_path)


def test_columns_are_matched_by_field_id(cluster, store, name, table):
    first_rows = commit_and_check(cluster, name, table, delivery_name="first")
    store.proxy.reset()
    table.update_schema().rename_column("age", "old_age").commit()
    table.update_schema().rename_column("policy_id", "age").delete_column("month").commit()
    table.update_schema().add_column("month", LongType()).commit()
    commit_and_check(cluster, name, table, f"{FORMULA} + old_age")
    assert store.proxy.count_bytes(".parquet") == 0
    rows = create_rows(5).rename_columns({"age": "old_age", "policy_id": "age"})
    table.append(rows)
    cluster.client.commit_dataset(name)
    check_fit(cluster, name, rows, where="notnull(month)")  # the dropped column's values are gone
    check_fit(cluster, name, first_rows, snapshot="first")


def test_partitioning_can_change(cluster, name, table):
    table.update_spec().add_identity("month").commit()
    table.append(create_rows(2))
    table.update_spec().remove_field("month").add_identity("region").commit()
    table.append(create_rows(3))
    commit_and_check(cluster, name, table, f"{FORMULA} + C(month)")


def test_imported_files_use_the_name_mapping_and_their_partition(cluster, store, name, table):
    table.update_spec().add_identity("month").commit()
    uri, rows = f"s3://lake/imported/{name}.parquet", create_rows(2)
    store.write_object(uri, encode_parquet(rows))
    table.add_files([uri])
    table.update_schema().rename_column("age", "years").commit()
    commit_and_check(cluster, name, table, "claims ~ years + C(month)")


def test_position_deletes_apply_to_their_files(cluster, store, name, table):
    first, second = list_data_files(table)
    add_position_deletes(store, table, {first: range(0, 4000, 3), second: [0, 5, 3999]})
    first_rows = commit_and_check(cluster, name, table, delivery_name="first")
    assert len(first_rows) == 8000 - 1334 - 3
    add_position_deletes(store, table, {first: range(100)}, has_bounds=False)
    add_position_deletes(store, table, {second: range(1000)})
    table.append(create_rows(2))
    commit_and_check(cluster, name, table)
    erase_workers(cluster)
    check_fit(cluster, name, first_rows, snapshot="first")


def test_a_deletion_vector_replaces_position_deletes(cluster, store, name, table):
    table.overwrite(rows := create_rows(0))
    [file] = list_data_files(table)
    add_position_deletes(store, table, {file: [0, 1]})
    add_deletion_vector(store, table, file, range(500))
    cluster.client.commit_dataset(name)
    check_fit(cluster, name, rows[500:])


@pytest.mark.parametrize(
    ("fields", "text"),
    [
        ({"content": DataFileContent.EQUALITY_DELETES, "equality_ids": [1]}, "equality deletes"),
        ({"file_format": FileFormat.AVRO}, "AVRO delete files"),
        ({"content": DataFileContent.DATA, "file_format": FileFormat.ORC}, "ORC data files"),
        ({"key_metadata": b"key"}, "encryption"),
    ],
)
def test_other_features_are_refused_by_name(cluster, store, name, table, fields, text):
    snapshot_id = table.current_snapshot().snapshot_id
    add_delete_file(store, table, list_data_files(table)[0], b"content", record_count=1, **fields)
    code, message = get_obstacle(cluster, name)
    assert code == "unsupported_table" and text in message
    assert cluster.client.commit_dataset(name, table_versions=snapshot_id)["row_count"] == 8000


@pytest.mark.parametrize("uri", ["s3://private/a", "s3://lake/../private/a", "/etc/hostname"])
@pytest.mark.parametrize("content", [DataFileContent.DATA, DataFileContent.POSITION_DELETES])
def test_a_file_outside_the_allowed_locations_is_refused(cluster, store, name, table, uri, content):
    file = list_data_files(table)[0]
    add_delete_file(store, table, file, b"", record_count=1, file_path=uri, content=content)
    assert get_obstacle(cluster, name)[0] == "forbidden_location"
    assert not store.proxy.count_bytes("/private/")


def test_a_tables_properties_do_not_change_how_it_is_read(cluster, store, name, table):
    rows, metadata = table.scan().to_arrow(), json.loads(store.read_object(table.metadata_location))
    metadata["properties"] |= {"py-io-impl": "builtins.int", "s3.endpoint": store.endpoint}
    store.write_object(table.metadata_location, json.dumps(metadata).encode())
    cluster.client.commit_dataset(name)
    check_fit(cluster, name, rows)
    assert store.proxy.count_bytes(".avro")


def test_metadata_outside_the_allowed_locations_is_refused(cluster, store, catalog, name):
    catalog.create_table(f"motor.{name}", create_rows(0).schema, f"s3://private/{name}")
    cluster.client.create_dataset(name, iceberg=f"lake:motor.{name}")
    assert get_obstacle(cluster, name)[0] == "forbidden_location"
    assert not store.proxy.count_bytes("/private/")


@pytest.mark.parametrize(
    ("table_name", "code"),
    [("lake:motor.absent", "missing_blocks"), ("a:b.c", "unsupported_table")],
)
def test_an_unknown_table_or_catalog_is_named(cluster, name, table_name, code):
    cluster.client.create_dataset(name, iceberg=table_name)
    assert get_obstacle(cluster, name)[0] == code


def test_a_truncated_manifest_is_refused(cluster, store, name, table):
    uri = table.current_snapshot().manifests(table.io)[0].manifest_path
    content = store.read_object(uri)
    store.write_object(uri, content[:-20])
    code, message = get_obstacle(cluster, name)
    assert code == "unreadable_files" and uri in message
    store.write_object(uri, content)
    commit_and_check(cluster, name, table)


def test_a_manifest_list_without_its_last_block_is_refused(cluster, store, name, table):
    uri = table.current_snapshot().manifest_list
    content = store.read_object(uri)
    sync_marker = content[-16:]
    store.write_object(uri, content[: content[:-16].rindex(sync_marker) + 16])
    code, message = get_obstacle(cluster, name)
    assert code == "unreadable_files" and uri in message and "total-data-files" in message
    store.write_object(uri, content)
    commit_and_check(cluster, name, table)


def replace_summary(store, table, summary, is_parent_expired=False):
    metadata = json.loads(store.read_object(table.metadata_location))
    metadata["snapshots"][-1]["summary"] = summary
    if is_parent_expired:
        metadata["snapshots"][-2]["manifest-list"] += ".expired"
    store.write_object(table.metadata_location, json.dumps(metadata).encode())


def truncate_manifest_list(store, table):
    content = store.read_object(uri := table.current_snapshot().manifest_list)
    store.write_object(uri, content[: content[:-16].rindex(content[-16:]) + 16])


@pytest.mark.parametrize(
    "summary",
    [
        {"operation": "append"},
        {"operation": "overwrite", "added-data-files": "1"},
        {"operation": "overwrite"},
    ],
)
def test_a_truncated_manifest_list_without_totals_is_refused(store, table, tmp_path, summary):
    replace_summary(store, table, summary)
    assert list_table(table, tmp_path)
    truncate_manifest_list(store, table)
    with pytest.raises(StorageError, match="if it is truncated"):
        list_table(table, tmp_path)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nothing lists the lost files")
def test_a_truncated_manifest_list_without_counts_or_a_parent_is_refused(store, table, tmp_path):
    replace_summary(store, table, {"operation": "append"}, is_parent_expired=True)
    truncate_manifest_list(store, table)
    with pytest.raises(StorageError, match="if it is truncated"):
        list_table(table, tmp_path)


def test_an_append_without_totals_needs_no_files_of_its_parent(store, table, tmp_path):
    replace_summary(store, table, {"operation": "append"}, is_parent_expired=True)
    assert list_table(table, tmp_path)


@pytest.mark.parametrize("condition", ["month == 0", "age == 3", "age >= 0"])
def test_a_deletion_without_counts_is_no_truncation(store, table, tmp_path, condition):
    table.delete(condition)
    replace_summary(store, table, {"operation": "overwrite"})
    sources = unpack_sources(list_table(table, tmp_path).sources)
    assert len(sources) == len(list_data_files(table))


def test_a_listing_whose_deletes_exceed_a_message_is_refused():
    keys = frozenset(bytes([number]) * 2**24 for number in range(4))
    listed = ListedFiles(Listing(format="iceberg", digest="", sources=None), keys)
    assert [obstacle.code for obstacle in _check_size(listed, 1)] == ["unsupported_table"]
    assert _check_size(listed, 2) == []


@pytest.mark.parametrize("format_version", [1, 2])
def test_a_metadata_file_or_a_version_hint_needs_no_catalog(
    cluster, store, catalog, name, location, format_version
):
    properties = {"format-version": str(format_version)}
    table = catalog.create_table(
        f"motor.{name}", create_rows(0).schema, location, properties=properties
    )
    table.append(create_rows(0))
    cluster.run_command("dataset", "create", name, "--location", table.metadata_location)
    commit_and_check(cluster, name, table)
    table.append(create_rows(1))
    content = gzip.compress(store.read_object(table.metadata_location))
    store.write_object(f"{location}/metadata/v1.metadata.json", b"superseded")
    store.write_object(f"{location}/metadata/v2.gz.metadata.json", content)
    store.write_object(f"{location}/metadata/version-hint.text", b"1\n")
    cluster.client.create_dataset(name, location=location)
    commit_and_check(cluster, name, table)


def test_an_unknown_type_is_refused_by_name(cluster, store, name, table):
    metadata = json.loads(store.read_object(table.metadata_location))
    metadata["schemas"][0]["fields"][0]["type"] = "future_type"
    store.write_object(table.metadata_location, json.dumps(metadata).encode())
    code, message = get_obstacle(cluster, name)
    assert code == "unsupported_table" and "future_type" in message


def test_no_node_imports_a_storage_library_at_its_start():
    modules = "fewround.worker.service, fewround.coordinator.server, fewround.cli.fit_command"
    script = f"import sys, {modules}; print(*sys.modules)"
    names = subprocess.run(
        [sys.executable, "-c", script], capture_output=True, text=True, check=True
    )
    assert {"pyiceberg", "botocore", "deltalake", "pyroaring"}.isdisjoint(names.stdout.split())


@pytest.mark.parametrize(
    ("arrow_type", "values", "condition"),
    [
        (pa.date32(), [date(2030, 1, 31), date(1969, 1, 1)], "year(group) == 2030"),
        (pa.timestamp("us", "UTC"), [datetime(2030, 1, 1, tzinfo=UTC), None], "notnull(group)"),
        (
            pa.timestamp("us"),
            [datetime(2030, 12, 31, 23), datetime(2031, 1, 1)],
            "year(group) < 2031",
        ),
        (pa.string(), ["042", "42"], "group == '042'"),
        (pa.string(), ["", None], "notnull(group)"),
        (pa.decimal128(5, 2), [Decimal("1.50"), Decimal("2")], "group == 1.5"),
        (pa.bool_(), [True, False], "group"),
    ],
)
def test_a_partition_gives_the_column_that_a_file_lacks(
    cluster, store, catalog, name, arrow_type, values, condition
):
    months = [create_rows(0), create_rows(1)]
    table = catalog.create_table(
        f"motor.{name}", months[0].schema.append(pa.field("group", arrow_type))
    )
    table.update_spec().add_identity("group").commit()
    for rows, value in zip(months, values, strict=True):
        table.append(rows.append_column("group", pa.array([value] * len(rows), arrow_type)))
    metadata = json.loads(store.read_object(table.metadata_location))
    metadata["schemas"][0]["fields"][-1]["id"] = 99  # no file stores that id
    metadata["partition-specs"][-1]["fields"][0]["source-id"] = 99
    store.write_object(table.metadata_location, json.dumps(metadata).encode())
    cluster.client.create_dataset(name, location=table.metadata_location)
    cluster.client.commit_dataset(name)
    check_fit(cluster, name, months[0], where=condition)


def test_format_version_3_gives_a_new_column_its_initial_default(cluster, store, name, table):
    rows, metadata = table.scan().to_arrow(), json.loads(store.read_object(table.metadata_location))
    field = {"id": 99, "name": "factor", "type": "double", "required": True, "initial-default": 2.5}
    metadata["schemas"][0]["fields"].append(field)
    metadata |= {"format-version": 3, "next-row-id": 0, "last-column-id": 99}
    store.write_object(table.metadata_location, json.dumps(metadata).encode())
    cluster.client.commit_dataset(name)
    check_fit(cluster, name, rows, where="factor == 2.5")


def test_an_ancestry_in_kept_metadata_files_is_no_conflict(catalog, store, tmp_path):
    properties = {"write.metadata.previous-versions-max": "2"}  # 100 by default
    table = catalog.create_table("motor.kept", create_rows(0).schema, properties=properties)
    lister = Lister(Storage(["s3://lake"]), tmp_path)
    table.append(create_rows(0))
    committed = lister.list_location("rows", ListingQuery(table.metadata_location, "")).table
    for month in (1, 2):
        table.append(create_rows(month))
    expired_ids = [snapshot.snapshot_id for snapshot in table.snapshots()[:-1]]
    table.maintenance.expire_snapshots().by_ids(expired_ids).commit()
    for month in (3, 4, 5):
        table.append(create_rows(month))
    query = ListingQuery(table.metadata_location, "", None, committed)
    assert not lister.list_location("rows", query).rollback_cause
