"""The column projection and the type promotion of Iceberg's specification."""

import json
from datetime import UTC, date, datetime

import numpy as np
import pyarrow as pa
import pytest
from pyiceberg.manifest import DataFileContent
from pyiceberg.types import DoubleType, LongType

from tests.support.shared_clusters import (
    FORMULA,
    check_fit,
    create_rows,
    encode_parquet,
    get_obstacle,
)
from tests.support.table_writers import add_delete_file, add_position_deletes, list_data_files


def set_column(rows, name, values, arrow_type=None):
    rows = rows.drop_columns([name] if name in rows.column_names else [])
    return rows.append_column(name, pa.array(np.resize(values, len(rows)), arrow_type))


def create_table(cluster, catalog, name, rows, partition=None):
    table = catalog.create_table(f"motor.{name}", rows.schema)
    if partition:
        table.update_spec().add_identity(partition).commit()
    table.append(rows)
    mapping = table.schema().name_mapping.model_dump_json()
    table.transaction().set_properties(
        {"schema.name-mapping.default": mapping}
    ).commit_transaction()
    cluster.client.create_dataset(name, iceberg=f"lake:motor.{name}")
    return table


def import_file(store, table, rows, **options):
    """Commit `rows` as they are, in the partition of the table's first file."""
    fields = {"content": DataFileContent.DATA, "record_count": len(rows)}
    content = encode_parquet(rows, **options)
    add_delete_file(store, table, list_data_files(table)[0], content, **fields)


def add_default_column(store, table, type_name, default):
    metadata = json.loads(store.read_object(table.metadata_location))
    field = {"id": 99, "name": "added", "type": type_name, "required": False}
    metadata["schemas"][0]["fields"].append(field | {"initial-default": default})
    metadata |= {"format-version": 3, "next-row-id": 0, "last-column-id": 99}
    store.write_object(table.metadata_location, json.dumps(metadata).encode())


def test_the_name_mapping_finds_a_column_without_an_id_among_others(cluster, store, catalog, name):
    table = create_table(cluster, catalog, name, first := create_rows(0))
    rows = create_rows(1)
    fields = [x.remove_metadata() if x.name == "age" else x for x in table.schema().as_arrow()]
    import_file(store, table, pa.table(rows.columns, schema=pa.schema(fields)))
    cluster.client.commit_dataset(name)
    check_fit(cluster, name, pa.concat_tables([first, rows]), where="notnull(age)")


def test_an_identity_partition_precedes_the_name_mapping(cluster, store, catalog, name):
    table = create_table(cluster, catalog, name, first := create_rows(0), "month")
    import_file(store, table, rows := create_rows(1))
    cluster.client.commit_dataset(name)
    check_fit(cluster, name, pa.concat_tables([first, rows]), where="month == 0")


def test_an_imported_int96_column_has_the_tables_instants(cluster, store, catalog, name):
    instants = pa.timestamp("us", "UTC")
    first = set_column(create_rows(0), "start", [datetime(2030, 6, 1, tzinfo=UTC)], instants)
    table = create_table(cluster, catalog, name, first)
    rows = set_column(create_rows(1), "start", [datetime(2030, 12, 31, 20, tzinfo=UTC)], instants)
    import_file(store, table, rows, use_deprecated_int96_timestamps=True, store_schema=False)
    cluster.client.commit_dataset(name, column_types={"start": "timestamp:Asia/Tokyo"})
    check_fit(cluster, name, rows, where="year(start) == 2031")


def test_promoted_types_keep_their_values_and_their_deletes(cluster, store, catalog, name):
    first = set_column(create_rows(0), "rate", [0.1, 0.5], pa.float32())
    first = set_column(first, "month", [0], pa.int32())
    table = create_table(cluster, catalog, name, first, "month")
    cluster.client.commit_dataset(name)
    update = table.update_schema().update_column("rate", DoubleType())
    update.update_column("month", LongType()).commit()
    add_position_deletes(store, table, {list_data_files(table)[0]: range(99)}, has_bounds=False)
    table.append(set_column(create_rows(2**40), "rate", [0.1, 0.5]))
    cluster.client.commit_dataset(name)
    rows = table.scan().to_arrow()
    assert len(rows) == 8000 - 99
    check_fit(cluster, name, rows, f"{FORMULA} + rate")


@pytest.mark.parametrize(
    ("type_name", "default", "condition"),
    [
        ("date", "2030-01-31", "year(added) == 2030"),
        ("timestamp", "2030-12-31T23:00:00", "year(added) == 2030"),
        ("timestamptz", "2031-01-01T01:00:00+02:00", "year(added) == 2030"),
        ("decimal(9, 2)", "14.20", "added == 14.2"),
        ("boolean", False, "not added"),
        ("long", 0, "added == 0"),
        ("float", 0.1, "added == 0.1"),
        ("string", "007", "added == '007'"),
    ],
)
def test_an_initial_default_has_its_type(
    cluster, store, catalog, name, type_name, default, condition
):
    table = create_table(cluster, catalog, name, rows := create_rows(0))
    add_default_column(store, table, type_name, default)
    cluster.client.commit_dataset(name)
    check_fit(cluster, name, rows, where=condition)


def test_a_date_is_promoted_to_a_timestamp(cluster, store, catalog, name):
    rows = set_column(create_rows(0), "start", [date(2030, 1, 31)], pa.date32())
    table = create_table(cluster, catalog, name, rows)
    metadata = json.loads(store.read_object(table.metadata_location))
    metadata["schemas"][0]["fields"][-1]["type"] = "timestamp"
    store.write_object(table.metadata_location, json.dumps(metadata).encode())
    cluster.client.commit_dataset(name)
    check_fit(cluster, name, rows, where="start < '2030-01-31 12:00:00'")


def test_a_default_that_pyiceberg_cannot_parse_is_refused_by_name(cluster, store, catalog, name):
    table = create_table(cluster, catalog, name, create_rows(0))
    add_default_column(store, table, "timestamp_ns", "2030-12-31T23:00:00.123456789")
    code, message = get_obstacle(cluster, name)
    assert code == "unsupported_table" and "timestamp_ns" in message
