"""A commit derives its schema from the new files, or once from all files of an earlier release."""

import msgspec
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from msgspec.structs import replace

from fewround.blocks.split import split_block
from fewround.datasets.schema_rule import SchemaChange
from fewround.protocol.hash_samples import HashSettings
from fewround.protocol.schema import (
    ColumnDefinition,
    ColumnType,
    decode_schema,
    format_definition,
    parse_definition,
)
from fewround.store.changelog import create_entry
from fewround.store.records import DatasetRecord
from tests.support.blocks import DATASET, DataDirectory
from tests.support.commits import create_difference, list_held_blocks


class History:
    """Commits of one worker's files, without a comparison of their rows."""

    def __init__(self, root):
        self.data, self.blocks = DataDirectory(root), {}
        self.dataset = DatasetRecord(
            name=DATASET, worker_count=1, replica_count=1, worker_local_paths=False
        )

    def commit(self, stores_schema=True, **options):
        inventories = {"w": self.data.scanner.scan_dataset(DATASET)}
        difference = create_difference(self.dataset, inventories, self.blocks, **options)
        change = SchemaChange(difference)
        assert not list(change.find_obstacles())
        schema = change.schema if stores_schema and change.is_changed else None
        entry = create_entry(self.dataset, self.blocks, difference.blocks, set(), 0, schema=schema)
        self.dataset, self.blocks = entry.dataset, difference.blocks
        return change


@pytest.fixture
def history(tmp_path):
    return History(tmp_path)


def test_files_of_an_earlier_release_decide_the_types(history):
    for month, zone in ((11, "Europe/Paris"), (12, "UTC")):
        columns = {"start": pa.array([month], pa.timestamp("s", zone))}
        history.data.write_file(f"month={month}/a", columns)
    inventories = {"w": history.data.scanner.scan_dataset(DATASET)}
    history.blocks = list_held_blocks(history.dataset, inventories)
    history.commit(stores_schema=False)
    earlier = history.dataset.latest_snapshot
    history.data.write_file("month=01/a", {"start": pa.array([1], pa.timestamp("s"))})
    change = history.commit()
    assert change.list_changed_types() == {"month": "number", "start": "mixed"}
    assert change.check_conversions(dict.fromkeys(history.blocks, ("start",))) == []
    assert history.dataset.get_schema(earlier) is None


def test_equal_schemas_are_reported_and_stored_once(history):
    for night in range(3):
        for index in range(5):
            history.data.write_file(f"day=2030-01-0{night + 1}/{index}", {"x": [night, index]})
        schema = history.commit().schema
    assert len(history.data.scanner.scan_dataset(DATASET).schemas) == 1
    assert [x.schema for x in history.dataset.snapshots.values()] == [schema, None, None]
    assert history.dataset.get_schema(history.dataset.latest_snapshot) == schema


def test_entry_of_an_unchanged_file_stays_equal_as_schemas_come_and_go(history):
    first = history.data.write_file("a", {"a": [1]})
    history.data.write_file("m", {"m": [1]})
    entry = history.data.scan_files()["m"]
    first.unlink()
    history.data.write_file("b", {"b": [1]})
    assert history.data.scan_files()["m"] == entry
    assert history.commit().schema.keys() == {"b", "m"}


def test_pieces_have_the_partition_columns_and_order_of_their_block(history):
    bands = pa.DictionaryArray.from_arrays(np.int8([1, 0, 1, 1]), ["low", "high"], ordered=True)
    file = history.data.write_file("day=2030-01-01/a", {"band": bands})
    split_block(file, 2, history.data.directory)
    file.unlink()
    assert history.commit().list_changed_types() == {"day": "date", "band": "low<high"}


def test_samples_outlast_a_new_column_but_not_a_new_type():
    number, text = ColumnType("number"), ColumnType("text")
    settings = HashSettings(1, (), {"a": number})
    assert settings.is_compatible(HashSettings(1, (), {"a": number, "b": text}))
    assert not settings.is_compatible(HashSettings(1, (), {"a": text}))


NULL_COLUMNS = [
    pa.nulls(2, pa.float64()),
    pa.array([np.nan, None]),
    pa.nulls(2, pa.date32()),
    pa.nulls(2, pa.string()),
    pa.nulls(2, pa.timestamp("us", "Asia/Tokyo")),
]
TYPED_COLUMNS = {
    "text": ["01", "02"],
    "number": [1, 2],
    "categorical number": pa.DictionaryArray.from_arrays([0, 1], [1, 2], ordered=True),
    "timestamp:Europe/Paris": pa.array([1, 2], pa.timestamp("us", "Europe/Paris")),
}


@pytest.mark.parametrize("nulls", NULL_COLUMNS, ids=lambda array: str(array.type))
@pytest.mark.parametrize("expected", TYPED_COLUMNS)
@pytest.mark.parametrize("is_separate_commit", [False, True])
def test_column_of_nulls_decides_no_type(history, nulls, expected, is_separate_commit):
    history.data.write_file("a", {"x": nulls}, write_statistics=is_separate_commit)
    if is_separate_commit:
        history.commit()
    history.data.write_file("b", {"x": TYPED_COLUMNS[expected]})
    history.commit()
    definition = history.dataset.get_schema(history.dataset.latest_snapshot)["x"]
    assert format_definition(definition) == expected
    assert not definition.has_only_nulls


@pytest.mark.parametrize(("last_value", "expected"), [(None, "text"), (1.0, "number")])
def test_type_from_release_0_4_0_stays_only_if_a_file_has_a_value(history, last_value, expected):
    values = pa.array([*[None] * 9000, last_value], pa.float64())
    history.data.write_file("a", {"x": values}, write_statistics=False)
    schema = history.commit().schema
    schema["x"] = replace(schema["x"], has_only_nulls=False, is_complete=False)
    history.data.write_file("b", {"x": ["01"]})
    assert history.commit().schema["x"].type.kind == expected


@pytest.mark.parametrize(
    ("texts", "expected"),
    [
        *((["100", text], "number") for text in ("NULL", "nan", "None", "", "-0", "inf")),
        *((["100", text], "number") for text in ("-Infinity", "1e+100", str(2**63 - 1))),
        (["2024-01-01", "NULL"], "date"),
        (["North", "NULL"], "text"),
        (["100", "none"], "text"),
        (["100", str(2**63)], "text"),
    ],
)
def test_partition_type_covers_the_spellings_of_writers(history, texts, expected):
    for index, text in enumerate(texts):
        history.data.write_file(f"x={text}/a", {"y": [index]})
    assert history.commit().list_changed_types()["x"] == expected


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        (["1", "2"], "text"),
        (np.array(["1", "2"], object), "text"),
        ([True, False], "boolean"),
        ([1, 2], "number"),
    ],
)
def test_partition_has_the_type_that_pandas_recorded(history, values, expected):
    frame = pd.DataFrame({"x": values, "y": [1, 2]})
    frame.to_parquet(history.data.directory, partition_cols=["x"])
    assert history.commit().list_changed_types()["x"] == expected


@pytest.mark.parametrize("file_order", [(), ("low", "high")])
def test_declared_text_revokes_a_declared_order(history, file_order):
    sizes = pa.DictionaryArray.from_arrays([0, 1], ["low", "high"], ordered=True)
    history.data.write_file("a", {"size": sizes if file_order else ["low", "high"]})
    history.commit(column_types={"size": "high<low"})
    change = history.commit(column_types={"size": "text"})
    assert change.has_stated_change and change.schema["size"].categories == file_order
    assert not history.commit(column_types={"size": "text"}).is_changed


def test_declared_order_outlasts_the_replacement_of_every_file(history):
    history.data.write_file("a", {"size": ["low", "high"]})
    history.commit(column_types={"size": "low<medium<high"})
    history.data.write_file("a", {"size": ["low", "high", "medium"]})
    assert history.commit().schema["size"].categories == ("low", "medium", "high")


@pytest.mark.parametrize(
    ("zones", "expected"),
    [
        (["Europe/Paris", "Europe/Paris"], "Europe/Paris"),
        (["Europe/Paris", None], "Europe/Paris"),
        (["Europe/Paris", "UTC"], "Europe/Paris"),
        ([None, "Europe/Paris"], None),
        ([None, None], None),
    ],
)
def test_int96_of_release_0_4_0_takes_the_zone_of_the_committed_files(history, zones, expected):
    first, second = (pa.array([i], pa.timestamp("s", zone)) for i, zone in enumerate(zones))
    history.data.write_file("a", {"x": first}, flavor="spark")
    history.commit().schema["x"] = ColumnDefinition(ColumnType("timestamp"))
    history.data.write_file("b", {"x": second}, flavor="spark")
    definition = history.commit().schema["x"]
    assert (definition.type, definition.is_complete) == (ColumnType("timestamp", expected), True)


def test_legacy_utc_column_gets_the_type_of_a_new_dataset(tmp_path):
    history = History(tmp_path)
    first, second = (pa.array([1], pa.timestamp("s", zone)) for zone in ("UTC", "Asia/Tokyo"))
    history.data.write_file("a", {"x": first}, flavor="spark")
    schema = history.commit().schema
    expected = schema["x"].type  # instants of another zone convert to it
    schema["x"] = ColumnDefinition(ColumnType("timestamp"))  # as 0.4.0 saved it
    history.data.write_file("b", {"x": second}, flavor="spark")
    assert history.commit().schema["x"].type == expected


def test_zoned_partition_of_an_earlier_release_takes_its_recorded_zone(history):
    starts = pd.date_range("2024-01-01", periods=2, freq="MS", tz="Europe/Paris")
    frame = pd.DataFrame({"x": starts, "y": [1, 2]})
    frame[:1].to_parquet(history.data.directory, partition_cols=["x"])
    history.commit().schema["x"] = ColumnDefinition(ColumnType("timestamp"), is_partition=True)
    frame[1:].to_parquet(history.data.directory, partition_cols=["x"])
    assert history.commit().list_changed_types() == {"x": "timestamp:Europe/Paris"}


@pytest.mark.parametrize(("zone", "source"), [(None, ",source=Europe/Paris"), ("UTC", "")])
@pytest.mark.parametrize("is_earlier_release", [False, True])
def test_declared_zone_is_the_source_of_times_without_one(
    history, zone, source, is_earlier_release
):
    history.data.write_file("a", {"x": pa.array([1], pa.timestamp("s", zone))})
    schema = history.commit(column_types={"x": "timestamp:Europe/Paris"}).schema
    if is_earlier_release:
        schema["x"] = parse_definition("timestamp:Europe/Paris")
    history.data.write_file("b", {"x": pa.array([2], pa.timestamp("s", "UTC"))})
    assert format_definition(history.commit().schema["x"]) == f"timestamp:Europe/Paris{source}"


def test_schema_of_format_4_keeps_the_utc_of_its_table():
    content = msgspec.msgpack.encode(
        {"x": {"type": {"kind": "timestamp", "time_zone": "Asia/Tokyo", "stores_utc": True}}}
    )
    assert format_definition(decode_schema(content)["x"]) == "timestamp:Asia/Tokyo,source=UTC"


def test_padded_directories_stay_text_after_the_replacement_of_every_file(history):
    first = history.data.write_file("month=09/a", {"y": [1]})
    history.commit()
    first.unlink()
    history.data.write_file("month=10/a", {"y": [2]})
    assert history.commit().schema["month"].type.kind == "text"
