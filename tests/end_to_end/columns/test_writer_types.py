"""A type that only a footer or a table's log records is honoured, or refused by its name."""

import json
from datetime import datetime
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake

import fewround
from fewround.blocks.split import split_block
from fewround.client.errors import CommitRefusedError
from tests.support.cluster import run_cluster, run_command
from tests.support.fixtures import convert_to_release

ROW_COUNT = 900
COVERS = ["TP  ", "TPFT", "COMP"]
CHAR = {"__CHAR_VARCHAR_TYPE_STRING": "char(4)"}
COLLATION = {"__COLLATIONS": {"x": "spark.UTF8_LCASE"}}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("writers")
    (root / "data/worker").mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


@pytest.fixture
def directory(cluster, tmp_path):
    cluster.client.create_dataset(tmp_path.name, 1)
    path = cluster.data_root / "worker" / tmp_path.name
    path.mkdir()
    return path


def create_table(values, first_id=0):
    indices = np.arange(ROW_COUNT) % len(values)
    columns = {"id": first_id + np.arange(ROW_COUNT), "y": 1 + indices + np.arange(ROW_COUNT) % 2}
    return pa.table(columns | {"x": pa.array(values).take(indices)})


def write_spark_file(path, table, type_name, metadata=None):
    fields = [{"name": "x", "type": type_name, "nullable": True, "metadata": metadata or {}}]
    keys = {"version": "4.1.0", "sql.parquet.row.metadata": json.dumps({"fields": fields})}
    with pq.ParquetWriter(path, table.schema, store_schema=False) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata({f"org.apache.spark.{key}": x for key, x in keys.items()})


def set_table_metadata(directory, version, metadata):
    """Append a version that changes only the metadata of the column `x`."""
    lines = (directory / "_delta_log" / f"{0:020}.json").read_text().splitlines()
    (action,) = (item for item in map(json.loads, lines) if "metaData" in item)
    schema = json.loads(action["metaData"]["schemaString"])
    schema["fields"][-1]["metadata"] = metadata
    action["metaData"]["schemaString"] = json.dumps(schema)
    protocol = {"minReaderVersion": 1, "minWriterVersion": 7, "writerFeatures": ["collations"]}
    content = "\n".join(map(json.dumps, [{"protocol": protocol}, action]))
    (directory / "_delta_log" / f"{version:020}.json").write_text(content)


@pytest.mark.parametrize(
    ("values", "type_name", "metadata", "name", "declared"),
    [
        ([1, 2], "interval day", None, "interval day", "number,raw"),
        (np.int32([1, 2]), "interval year to month", None, "interval year to month", "number,raw"),
        (["a", "A"], "string", COLLATION, "string collate UTF8_LCASE", "text,raw"),
        (["a", "A"], "string collate UNICODE_CI", None, "string collate UNICODE_CI", "text,raw"),
    ],
)
def test_type_with_other_values_is_refused_until_it_is_raw(
    cluster, directory, tmp_path, values, type_name, metadata, name, declared
):
    table, client, path = create_table(values), cluster.client, tmp_path / "in.parquet"
    write_spark_file(path, table, type_name, metadata)
    split_block(path, 2, directory)
    write_spark_file(directory / "a.parquet", create_table(values, ROW_COUNT), type_name, metadata)
    assert "x" not in client.commit_dataset(directory.name)["column_types"]
    assert client.fit(directory.name, "y ~ 1").nobs == 2 * ROW_COUNT
    plain, refusal = fewround.fit(table, "y ~ x"), f"'{name}'.*'x={declared}'"
    for refuse in (
        lambda: client.fit(directory.name, "y ~ x", where=f"id < {ROW_COUNT}"),
        lambda: client.fit(directory.name, "y ~ x", where=f"id >= {ROW_COUNT}"),
        lambda: fewround.fit(pq.read_table(path), "y ~ x"),
        lambda: plain.predict(pq.read_table(path)),
    ):
        with pytest.raises(fewround.RefusalError, match=refusal):
            refuse()
    client.commit_dataset(directory.name, column_types={"x": declared})
    assert list(client.fit(directory.name, "y ~ x").params) == pytest.approx(
        list(plain.params), abs=1e-3
    )
    plain.save(tmp_path / "fit.json")
    words = ("predict", tmp_path / "fit.json", path, "--output", tmp_path / "out.parquet")
    assert name in run_command(*words, exit_code=3).stderr
    run_command(*words, "--column-type", f"x={declared}")
    np.testing.assert_allclose(pq.read_table(words[-1])["prediction"], plain.predict(table))


@pytest.mark.parametrize(
    ("type_name", "metadata"),
    [
        ("string", {"__CHAR_VARCHAR_TYPE_STRING": "varchar(4)"}),
        ("string", {"__COLLATIONS": {"x": "spark.UTF8_BINARY"}}),
        ("interval day", None),  # Arrow has kept the record beside a converted column
        ({"type": "array"}, None),
    ],
)
def test_plain_type_keeps_its_text(tmp_path, type_name, metadata):
    write_spark_file(tmp_path / "a", create_table(COVERS), type_name, metadata)
    assert fewround.fit(pq.read_table(tmp_path / "a"), "y ~ 1", where="x == 'TP  '").nobs == 300


@pytest.mark.parametrize("writer", ["spark", "delta", "partitioned delta"])
def test_char_ignores_its_padding(cluster, directory, writer):
    table, client = create_table(COVERS), cluster.client
    if writer == "spark":
        for index in range(2):  # small files are decoded together
            write_spark_file(
                directory / f"{index}.parquet", table[450 * index :][:450], "string", CHAR
            )
    else:
        write_deltalake(directory, table, partition_by=["x"] if "partition" in writer else None)
        set_table_metadata(directory, 1, CHAR)
    assert client.commit_dataset(directory.name)["column_types"]["x"] == "char"
    assert client.fit(directory.name, "y ~ 1", where="x != 'TP'").nobs == 600
    with pytest.raises(fewround.RefusalError, match="without padding"):
        client.fit(directory.name, "y ~ 1", where="x != 'TP  '")
    fit = client.refit(client.fit(directory.name, "y ~ C(x, fallback='COMP')"))
    assert list(fit.predict({"x": ["TP", "TP  "]})) == pytest.approx([1.5, 1.5], rel=0.01)
    client.commit_dataset(directory.name, column_types={"x": "text,raw"})
    assert client.fit(directory.name, "y ~ 1", where="x != 'TP  '").nobs == 600


def test_padded_input_of_a_plain_fit_needs_a_declaration(tmp_path):
    fit = fewround.fit(create_table(["TP", "TPFT", "COMP"]), "y ~ C(x, fallback='COMP')")
    write_spark_file(tmp_path / "a", create_table(COVERS), "char(4)")
    table = pq.read_table(tmp_path / "a")
    with pytest.raises(fewround.RefusalError, match="'x=char'"):
        fit.predict(table)
    assert fit.predict(table, column_types={"x": "char"})[0] == pytest.approx(1.5, rel=0.01)


def test_fit_of_an_earlier_release_keeps_its_padded_labels(tmp_path):
    fit = fewround.fit(create_table(COVERS), "y ~ C(x, fallback='COMP')")
    write_spark_file(tmp_path / "a", create_table(COVERS), "string", CHAR)
    earlier = fewround.Fit(convert_to_release(fit.document, "0.5.0"))
    assert earlier.predict(pq.read_table(tmp_path / "a")).equals(fit.predict(create_table(COVERS)))


def test_collation_of_a_table_counts_from_the_commit_of_its_version(cluster, directory):
    write_deltalake(directory, create_table(["a", "A"]))
    client = cluster.client
    client.commit_dataset(directory.name)
    fit = client.fit(directory.name, "y ~ x")
    set_table_metadata(directory, 1, COLLATION)
    client.commit_dataset(directory.name)
    assert client.fit(directory.name, "y ~ 1").nobs == ROW_COUNT
    with pytest.raises(fewround.RefusalError, match=r"UTF8_LCASE.*'x=text,raw'"):
        client.refit(fit)
    set_table_metadata(directory, 2, {})
    client.commit_dataset(directory.name)
    assert client.refit(fit).nobs == ROW_COUNT


@pytest.mark.parametrize("arrow_type", [pa.duration("s"), pa.time64("us")], ids=str)
def test_type_that_no_model_reads_is_named(arrow_type):
    with pytest.raises(fewround.RefusalError, match=str(arrow_type).partition("[")[0]):
        fewround.fit(create_table(pa.array([1, 2], arrow_type)), "y ~ x")


@pytest.mark.parametrize("zone", ["Europe/Berlin", "GMT+01:00"])
def test_times_of_hive_are_those_that_it_was_given(cluster, directory, tmp_path, zone):
    """Hive has stored midnight as its instant, and 0001-01-01 in the Julian calendar."""
    table = create_table([datetime(2023, 12, 31, 23), datetime(2023, 6, 1)])
    table = table.append_column("birth", [pa.array([-719_164] * ROW_COUNT, pa.date32())])
    options = {"store_schema": False, "use_deprecated_int96_timestamps": True}
    with pq.ParquetWriter(tmp_path / "a", table.schema, **options) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata({"writer.time.zone": zone, "writer.date.proleptic": "false"})
    split_block(tmp_path / "a", 2, directory)
    cluster.client.commit_dataset(directory.name)
    where = "year(x) == 2024 and birth == '0001-01-01'"
    assert cluster.client.fit(directory.name, "y ~ 1", where=where).nobs == ROW_COUNT / 2


@pytest.mark.parametrize("is_text", [False, True])
def test_decimal_partitions_with_one_float64_need_to_be_text(cluster, directory, is_text):
    table = create_table([Decimal(f"0.1234567890123456789{digit}") for digit in (1, 2)])
    table = table.set_column(2, "x", table["x"].cast(pa.string())) if is_text else table
    write_deltalake(directory, table, partition_by=["x"])
    if is_text:
        cluster.client.commit_dataset(directory.name)
        assert len(cluster.client.fit(directory.name, "y ~ x").params) == 2
    else:
        with pytest.raises(CommitRefusedError, match="text"):
            cluster.client.commit_dataset(directory.name)


@pytest.mark.xfail(strict=True, raises=CommitRefusedError, reason="block ids have a float64")
def test_decimal_partitions_with_one_float64_are_two_levels(cluster, directory):
    table = create_table([Decimal(f"0.1234567890123456789{digit}") for digit in (1, 2)])
    write_deltalake(directory, table, partition_by=["x"])
    cluster.client.commit_dataset(directory.name)
    assert len(cluster.client.fit(directory.name, "y ~ C(x)").params) == 2


def test_typed_partition_of_a_table_is_text_only_by_a_declaration(cluster, directory):
    write_deltalake(directory, create_table(["01", "12"]), partition_by=["x"])
    cluster.client.commit_dataset(directory.name)
    options = {"mode": "overwrite", "schema_mode": "overwrite", "partition_by": ["x"]}
    write_deltalake(directory, create_table([1, 12]), **options)
    with pytest.raises(CommitRefusedError, match="x=TYPE"):
        cluster.client.commit_dataset(directory.name)
    outcome = cluster.client.commit_dataset(directory.name, column_types={"x": "number"})
    assert outcome["column_types"]["x"] == "number"
