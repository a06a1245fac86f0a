"""A worker's reader keeps the logical types of Parquet files, also when it merges them."""

import uuid

import pyarrow as pa
import pytest

from fewround.blocks.reading.merging import iterate_merged_batches
from tests.support.blocks import DATASET


def read_merged_columns(data, name):
    ranges = [(entry.block_id, 0, entry.row_count) for entry in data.scan_files().values()]
    batches = iterate_merged_batches(data.reader, DATASET, ranges, [name])
    return [batch.columns[name] for batch in batches]


@pytest.mark.parametrize("stores_schema", [True, False])
def test_uuid_is_its_text(data, stores_schema):
    identifier = uuid.UUID(int=2**127 + 10)
    columns = {"id": pa.array([identifier.bytes, None], pa.uuid())}
    data.write_file("a.parquet", columns, store_schema=stores_schema)
    assert data.read_values(data.scan_files()["a.parquet"], "id") == [str(identifier), None]


@pytest.mark.parametrize(
    ("zones", "expected"),
    [
        (["Europe/Paris", "Europe/Paris"], ["Europe/Paris"]),
        (["Europe/Paris", "+00:00", None], ["Europe/Paris", "UTC", None]),
    ],
)
def test_files_are_merged_only_within_one_time_zone(data, zones, expected):
    for index, zone in enumerate(zones):
        data.write_file(f"{index}.parquet", {"x": pa.array([index], pa.timestamp("us", zone))})
    assert [column.time_zone for column in read_merged_columns(data, "x")] == expected


def test_extension_type_is_named_without_its_library(data):
    field = pa.field("x", pa.int64(), metadata={"ARROW:extension:name": "vendor.money"})
    for index in range(2):
        data.write_file(f"{index}.parquet", pa.table([[index]], schema=pa.schema([field])))
    names = [column.stored_type for column in read_merged_columns(data, "x")]
    assert names == ["vendor.money"]
