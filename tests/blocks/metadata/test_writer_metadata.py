"""What a footer records about a column holds for workers, and in every file derived from it."""

from datetime import UTC, date, datetime
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from msgspec.structs import replace

from fewround.blocks.reading.reader import BlockUnavailableError
from fewround.blocks.records import inspect_file
from fewround.blocks.scanning.scan_records import ScanRecord
from fewround.cache_files import save_cached_value
from fewround.cli.main import main
from fewround.columns.construction import convert_column
from fewround.errors import RefusalError
from fewround.model.design.column_types import interpret_column
from fewround.model.design.design import Roles
from fewround.model.design.saved import load_model
from fewround.model.design.selection import ColumnPlan
from fewround.model.design.stored_types import ConversionError
from fewround.notebook.functions import fit
from fewround.protocol.schema import (
    ColumnDefinition,
    ColumnType,
    decode_schema,
    encode_schema,
    parse_definition,
)
from fewround.tabular.table_files import read_table
from tests.support.blocks import DATASET, expand_column
from tests.support.fixtures import convert_to_release
from tests.support.parquet_writers import SPARK_LEGACY_METADATA, write_fastparquet_file

RISKS = ("low", "medium", "high")
STARTS = pd.date_range("2024-01-01", periods=4, freq="MS", tz="Europe/Paris")
FRAME = pd.DataFrame(
    {
        "risk": pd.Categorical.from_codes([1, 0, 2, 1], RISKS, ordered=True),
        "cover": pd.Categorical.from_codes([1, 0, 0, 1], ["standard", "basic"]),
        "tariff": pd.Categorical([1, 2, 9, 9]),
        "start": STARTS,
        "period": pd.Categorical(STARTS),
        "y": [1, 2, 3, 4],
    }
)
SCHEMA = {
    "risk": ColumnDefinition(ColumnType("text"), RISKS),
    "cover": ColumnDefinition(ColumnType("text"), ("standard", "basic"), is_unordered=True),
    "tariff": ColumnDefinition(ColumnType("number", is_factor=True)),
    "start": ColumnDefinition(ColumnType("timestamp", "Europe/Paris")),
    "period": ColumnDefinition(ColumnType("timestamp", "Europe/Paris", is_factor=True)),
}


def read_definitions(path, names):
    schema = decode_schema(inspect_file(path.parents[1], f"{path.parent.name}/{path.name}").schema)
    return {name: schema[name] for name in names}


@pytest.fixture(params=["source", "partition", "split", "predict", "split predict partition"])
def derive_file(request, tmp_path):
    """A function that passes a file through the commands, and returns a file that they wrote."""

    def run_commands(path):
        fit(FRAME, "y ~ 1").save(tmp_path / "fit.json")
        for command in request.param.removeprefix("source").split():
            (directory := tmp_path / command).mkdir()
            arguments = {
                "partition": ["partition", path, directory, "--workers", 1],
                "split": ["block", "split", path, "--pieces", 1, "--output-dir", directory],
                "predict": [
                    "predict",
                    tmp_path / "fit.json",
                    path,
                    "--output",
                    directory / "a.parquet",
                ],
            }
            assert main(list(map(str, arguments[command]))) == 0
            (path,) = directory.rglob("*.parquet")
        return path

    return run_commands


@pytest.mark.parametrize("flavor", [None, "spark"])
def test_categoricals_and_zones_are_kept(tmp_path, derive_file, flavor):
    frame = FRAME.copy()
    frame.attrs["score"] = np.nan if flavor else 1.0
    frame.to_parquet(path := tmp_path / "a.parquet", flavor=flavor)
    definitions = read_definitions(derive_file(path), SCHEMA)
    assert {name: replace(x, stored_type="") for name, x in definitions.items()} == SCHEMA
    assert read_definitions(path, ["start"])["start"].stored_type == (
        "zoned INT96" if flavor else ""
    )


def test_ordered_numbers_are_a_factor_without_pandas_metadata(tmp_path, derive_file):
    tariffs = pa.DictionaryArray.from_arrays([0, 1], [1, 2], ordered=True)
    pq.write_table(pa.table({"tariff": tariffs}), path := tmp_path / "a.parquet")
    assert read_definitions(derive_file(path), ["tariff"]) == {"tariff": SCHEMA["tariff"]}


def test_categoricals_are_kept_without_an_arrow_schema(tmp_path, derive_file):
    names = ["risk", "cover", "tariff"]
    write_fastparquet_file(FRAME[names], path := tmp_path / "a.parquet")
    assert read_definitions(derive_file(path), names) == {name: SCHEMA[name] for name in names}


def test_partition_column_of_fastparquet_is_categorical(tmp_path):
    write_fastparquet_file(FRAME[2:], path := tmp_path / "tariff=9/a.parquet", "tariff")
    assert read_definitions(path, ["tariff"])["tariff"].type.is_factor


def test_file_without_dictionary_pages_gets_no_order(tmp_path, derive_file):
    FRAME.to_parquet(path := tmp_path / "a.parquet", use_dictionary=False)
    definitions = read_definitions(derive_file(path), ["risk", "cover"])
    assert [item.categories for item in definitions.values()] == [(), ()]
    assert [item.has_unstored_order for item in definitions.values()] == [True, False]


@pytest.mark.parametrize("is_ordered", [False, True])
def test_order_that_is_too_long_to_keep_counts_as_unstored(tmp_path, is_ordered):
    labels = [f"rank {number}" for number in range(2001, 0, -1)]
    frame = pd.DataFrame({"rank": pd.Categorical.from_codes([0, 1], labels, is_ordered)})
    frame.to_parquet(path := tmp_path / "a.parquet")
    assert read_definitions(path, ["rank"])["rank"].has_unstored_order == is_ordered


def test_long_order_that_release_0_6_0_has_scanned_counts_as_unstored(data):
    labels = [f"rank {number}" for number in range(2001, 0, -1)]
    frame = pd.DataFrame({"rank": pd.Categorical.from_codes([0, 1], labels, ordered=True)})
    frame.to_parquet(data.directory / "a")
    schema = encode_schema({"rank": ColumnDefinition(ColumnType("text"))})
    file = replace(inspect_file(data.directory, "a"), schema=schema, uncompressed_bytes=0)
    records = {"a": ScanRecord(file.signature, file)}
    save_cached_value(data.root / "state" / "hashes" / DATASET, "records 20", records)
    (scanned,) = data.scanner.find_files(DATASET, data.scan_files()["a"].block_id)
    assert decode_schema(scanned.schema)["rank"].has_unstored_order


@pytest.mark.parametrize("content", ["{", "[" * 100_000, '{"columns": 1}'], ids=len)
def test_invalid_pandas_metadata_makes_a_file_unreadable(data, content):
    data.write_file("a", pa.table({"x": [1]}, metadata={"pandas": content}))
    assert "pandas metadata" in data.scan_problems()["a"]


# By date, its day number in the calendar of java.sql.Date.
JULIAN_DAYS = {
    date(1, 1, 1): -719_164,
    date(1000, 2, 28): -354_222,
    date(1000, 3, 1): -354_220,
    date(1582, 10, 4): -141_428,
    date(1582, 10, 15): -141_427,
    date(2024, 1, 1): 19_723,
}


@pytest.mark.parametrize(
    ("metadata", "is_julian"),
    [
        (SPARK_LEGACY_METADATA, True),
        ({"org.apache.spark.version": "2.4.8"}, True),
        ({"org.apache.spark.version": "3.5.1"}, False),
    ],
)
@pytest.mark.parametrize("flavor", [None, "spark"])
def test_legacy_calendar_of_spark(data, tmp_path, derive_file, metadata, is_julian, flavor):
    def convert_to_times(days):
        return [day and day * 86_400_000_000 + 1 for day in days]

    days = [None, *JULIAN_DAYS.values()]
    times = pa.array(convert_to_times(days), pa.timestamp("us", "UTC"))
    table = pa.table({"day": pa.array(days, pa.date32()), "time": times}, metadata=metadata)
    pq.write_table(table, path := tmp_path / "a.parquet", flavor=flavor)
    derive_file(path).rename(data.directory / "a")
    entry = data.scan_files()["a"]
    expected = [None, *((x - date(1970, 1, 1)).days for x in JULIAN_DAYS)] if is_julian else days
    assert data.read_values(entry, "day", 2, 4) == expected[2:4]
    assert data.read_values(entry, "day") == expected
    assert data.read_values(entry, "time") == convert_to_times(expected)


@pytest.mark.parametrize(
    ("text", "valid_value", "invalid_value"),
    [
        ("2024-02-01", date(2024, 2, 1), date(2024, 1, 1)),
        ("2024-02", date(2024, 2, 29), date(2024, 3, 1)),
        ("2024-02-01 00%3A00%3A00", STARTS[1], STARTS[0]),
        ("2024-02-01 00%3A00%3A00.000000000+0100", STARTS[1], datetime(2024, 2, 1, tzinfo=UTC)),
        ("0.1", np.float32(0.1), 0.2),
        ("2.0", 2, 3),
        ("True", True, False),
        ("t", True, False),
        ("N", False, True),
        ("oui", True, None),
        ("99999999999999.9900", Decimal("99999999999999.9900"), Decimal("99999999999999.9901")),
        ("NULL", None, 1),
        ("NULL", "NULL", "North"),
        ("__HIVE_DEFAULT_PARTITION__", "", "North"),
        ("__HIVE_DEFAULT_PARTITION__", np.nan, date(2024, 1, 1)),
    ],
)
def test_stored_value_must_agree_with_its_directory(data, text, valid_value, invalid_value):
    data.write_file(f"x={text}/valid", {"x": [valid_value]})
    data.write_file(f"x={text}/invalid", {"x": [invalid_value]})
    entries = data.scan_files()
    assert len(data.read_values(entries[f"x={text}/valid"], "x")) == 1
    with pytest.raises(BlockUnavailableError, match="differs from the partition value"):
        data.read_values(entries[f"x={text}/invalid"], "x")


def test_predict_reads_partition_values_from_the_delta_log(tmp_path):
    frame = pd.DataFrame({"channel": ["web", None], "y": [1, 5]})
    fit(frame, "y ~ C(channel, missing='unknown', fallback='web')").save(tmp_path / "fit.json")
    write_deltalake(
        tmp_path / "table", pa.table({"channel": [""], "y": [0]}), partition_by=["channel"]
    )
    (path,) = tmp_path.glob("table/*/*.parquet")
    output = tmp_path / "output.parquet"
    assert main(["predict", str(tmp_path / "fit.json"), str(path), "--output", str(output)]) == 0
    assert pq.read_table(output)["prediction"].to_pylist() == pytest.approx([5], rel=0.01)


def test_legacy_timestamp_of_spark_before_1900_has_local_mean_time(data):
    """Spark's legacy calendar puts this zone at -08:00, and its current one at -07:52:58."""
    metadata = {**SPARK_LEGACY_METADATA, "org.apache.spark.timeZone": "America/Los_Angeles"}
    table = pa.table({"time": [datetime(1850, 1, 1, 8, tzinfo=UTC)]}, metadata=metadata)
    pq.write_table(table, data.directory / "a")
    expected = pa.scalar(datetime(1850, 1, 1, 7, 52, 58, tzinfo=UTC)).value
    assert data.read_values(data.scan_files()["a"], "time") == [expected]


@pytest.mark.parametrize(
    "term",
    [
        "C(month(start))",
        "C(start)",
        "I(start - date('2024-01-01'))",
        "I(start == '2024-01-31 23:00')",
    ],
)
def test_fit_of_release_0_3_0_reads_int96_in_utc(tmp_path, term):
    document = fit(FRAME.assign(start=STARTS.tz_convert(None)), f"y ~ {term}").document
    document = convert_to_release(document, "0.3.0")
    FRAME.to_parquet(path := tmp_path / "a.parquet", flavor="spark")
    table = read_table(path)
    column = convert_column(table["start"], table.field("start"))
    design = load_model(document)[0]
    plan = ColumnPlan(
        design.roles, [item.expression for item in (*design.factors, *design.variables)]
    )
    assert "start" in plan.legacy_names - plan.current_names
    assert interpret_column("start", column, design.roles, is_legacy=True).time_zone is None


def test_fit_of_release_0_4_0_reads_int96_in_utc(tmp_path):
    model = fit(FRAME.assign(start=STARTS.tz_convert(None)), "y ~ C(month(start))")
    document = convert_to_release(model.document, "0.4.0")
    FRAME.to_parquet(path := tmp_path / "a.parquet", flavor="spark")
    table = read_table(path)
    column = convert_column(table["start"], table.field("start"))
    design = load_model(document)[0]
    plan = ColumnPlan(
        design.roles, [item.expression for item in (*design.factors, *design.variables)]
    )
    assert "start" in plan.legacy_names - plan.current_names
    assert interpret_column("start", column, design.roles, is_legacy=True).time_zone is None
    with pytest.raises(RefusalError, match="none in the model"):
        model.predict(table)


def test_category_named_none_is_a_label_in_a_partition_column(tmp_path):
    pd.DataFrame({"x": pd.Categorical(["None"]), "y": 1}).to_parquet(tmp_path, partition_cols=["x"])
    (path,) = tmp_path.rglob("*.parquet")
    expected = ColumnDefinition(ColumnType("text"), is_partition=True)
    assert read_definitions(path, ["x"]) == {"x": expected}


def test_ordered_partitions_of_calendar_and_fiscal_months_are_equal(tmp_path):
    def write_partitions(order):
        frame = pd.DataFrame({"x": pd.Categorical(sorted(order), order, ordered=True), "y": 1})
        frame.to_parquet(tmp_path / order[0], partition_cols=["x"])
        return {x.parent.name: x.read_bytes() for x in (tmp_path / order[0]).rglob("*.parquet")}

    assert write_partitions(["01", "02", "12"]) == write_partitions(["12", "01", "02"]) != {}


def read_legacy_times(path, times, declared, session_zone=""):
    """Return the instants that a model reads, after a copy such as `partition` makes."""
    metadata = SPARK_LEGACY_METADATA | {"org.apache.spark.timeZone": session_zone}
    table = pa.table({"time": pa.array(times, pa.timestamp("us", "UTC"))}, metadata=metadata)
    pq.write_table(table, path)
    pq.write_table(read_table(path), path)
    table, roles = (
        read_table(path),
        Roles(column_types=(("time", parse_definition(declared).type),)),
    )
    column = convert_column(table["time"], table.field("time"))
    return expand_column(interpret_column("time", column, roles))


@pytest.mark.parametrize("zone", ["America/Los_Angeles", "Europe/Berlin", "+08:00"])
def test_declared_source_zone_is_the_session_zone_of_spark(tmp_path, zone):
    days = [*range(-141_430, -141_424), *range(-171_600, -171_597), -719_164, -43_829, -25_567, 0]
    times = [(24 * day + hour) * 3600 * 10**6 for day in days for hour in (0, 8, 23)]
    expected = read_legacy_times(tmp_path / "a", times, "timestamp:UTC", zone)
    assert read_legacy_times(tmp_path / "a", times, f"timestamp:UTC,source={zone}") == expected


def test_legacy_timestamp_of_spark_has_the_mean_time_of_its_source_zone(tmp_path):
    """A session in America/Los_Angeles wrote midnight, but did not record its zone."""
    times, declared = [datetime(1850, 1, 1, 8, tzinfo=UTC)], "timestamp,source=America/Los_Angeles"
    expected = pa.scalar(datetime(1850, 1, 1, 7, 52, 58, tzinfo=UTC)).value
    assert read_legacy_times(tmp_path / "a", times, declared) == [expected]


@pytest.mark.parametrize("declared", ["timestamp", "timestamp:UTC", "timestamp:Europe/Berlin"])
@pytest.mark.parametrize(
    ("year", "session_zone", "is_refused"),
    [
        (1850, "", True),
        (1850, "PST", True),
        (1900, "", False),
        (None, "", False),
        (1850, "UTC", False),
        (1850, "GMT+08:00", False),
    ],
)
def test_time_before_1900_needs_a_session_zone(tmp_path, declared, year, session_zone, is_refused):
    times = [None, year and datetime(year, 1, 1, tzinfo=UTC)]
    if is_refused:
        with pytest.raises(ConversionError, match=f"time={declared},source=ZONE"):
            read_legacy_times(tmp_path / "a", times, declared, session_zone)
    else:
        expected = pa.array(times, pa.timestamp("us", "UTC")).cast(pa.int64()).to_pylist()
        assert read_legacy_times(tmp_path / "a", times, declared, session_zone) == expected


def test_prediction_takes_the_declared_session_zone(tmp_path):
    """A session in Berlin wrote midnight. As UTC, that instant is 23:53 of the previous year."""
    times = pd.to_datetime(["1850-06-01", "2020-06-01"]).tz_localize("Europe/Berlin")
    model = fit({"time": times, "y": [1, 3]}, "y ~ C(year(time), fallback=2020)")
    stored = [datetime(1849, 12, 31, 23, tzinfo=UTC), datetime(2020, 6, 1, tzinfo=UTC)]
    pq.write_table(pa.table({"time": stored}, metadata=SPARK_LEGACY_METADATA), tmp_path / "a")
    table = read_table(tmp_path / "a")
    with pytest.raises(RefusalError, match="session zone"):
        model.predict(table)
    assert list(model.predict(table[1:])) == pytest.approx([3], rel=0.02)
    prices = model.predict(table, column_types={"time": "timestamp:Europe/Berlin"})
    assert list(prices) == pytest.approx([1, 3], rel=0.02)
