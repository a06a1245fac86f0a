"""A page that decodes, but has a value that its type or its dictionary excludes."""

import base64
from unittest.mock import Mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import fewround
from fewround.blocks.metadata import checked_reader
from fewround.blocks.reading.reader import BlockUnavailableError
from fewround.blocks.records import inspect_file
from fewround.cli.main import main
from fewround.protocol.schema import decode_schema
from fewround.results.csv_output import format_csv
from fewround.tabular.parquet_tables import iterate_parquet_tables


def write_int8_file(data, values, **options):
    """Write int16 `values`, and change the column's converted and logical types to int8."""
    file = data.write_file("a", {"x": pa.array(values, pa.int16())}, store_schema=False, **options)
    int16_type, int8_type = b"x\x25\x20\x4c\xac\x13\x10", b"x\x25\x1e\x4c\xac\x13\x08"
    file.write_bytes(file.read_bytes().replace(int16_type, int8_type))
    if pq.read_schema(file).field("x").type != pa.int8():
        raise RuntimeError("The footer has no int16 annotation to replace.")
    return file


@pytest.mark.parametrize("dtype", ["int8", "uint8", "int16", "uint16"])
@pytest.mark.parametrize("uses_dictionary", [False, True])
def test_integer_outside_its_type_is_refused(data, dtype, uses_dictionary):
    values = np.arange(100, dtype=dtype)
    file = data.write_file("a", {"x": values}, compression="none", use_dictionary=uses_dictionary)
    content = bytearray(file.read_bytes())
    content[content.index(values.astype("<i4").tobytes()) + 2] ^= 1
    file.write_bytes(content)
    with pytest.raises(BlockUnavailableError, match=f"outside the range of {dtype}"):
        data.read_values(data.scan_files()["a"], "x")


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"use_dictionary": False, "data_page_version": "2.0"},
        {"use_dictionary": False, "column_encoding": "DELTA_BINARY_PACKED"},
        {"use_dictionary": False, "column_encoding": "BYTE_STREAM_SPLIT"},
    ],
)
@pytest.mark.parametrize("compression", ["snappy", "zstd", "gzip", "brotli", "lz4"])
def test_int8_range_is_checked_with_each_codec(data, compression, options):
    values = [-128, None, 127] * 100
    write_int8_file(data, values, compression=compression, **options)
    assert data.read_values(data.scan_files()["a"], "x") == values
    write_int8_file(data, [*values, 300] * 2, compression=compression, **options)
    with pytest.raises(BlockUnavailableError, match="outside the range of int8"):
        data.read_values(data.scan_files()["a"], "x")


@pytest.mark.parametrize("name", ["x", "\u00e9" * 90, "a.(b"])
@pytest.mark.parametrize("metadata", [None, {"PARQUET:field_id": "300"}])
@pytest.mark.parametrize("dtype", ["int8", "uint16"])
def test_narrow_integers_keep_their_field_and_values(data, name, metadata, dtype):
    field = pa.field(name, dtype, nullable=metadata is None, metadata=metadata)
    table = pa.table([[np.iinfo(dtype).min, np.iinfo(dtype).max]], schema=pa.schema([field]))
    pq.write_table(table.append_column("nested", table.to_struct_array()), data.directory / "a")
    assert list(iterate_parquet_tables(data.directory / "a", 2)) == [
        pq.read_table(data.directory / "a")
    ]


def test_int8_range_is_checked_in_the_input_of_commands(data):
    file = write_int8_file(data, [1, 300])
    with pytest.raises(ValueError, match="outside the range of int8"):
        list(iterate_parquet_tables(file, 10))


@pytest.mark.parametrize("is_categorical", [False, True])
def test_index_beyond_the_dictionary_page_is_refused(data, is_categorical):
    """The dictionary page has three labels, and the PLAIN page after it a fourth."""
    chunks = [pa.array(np.repeat(list(labels), 50)) for labels in ("ABC", "DAB")]
    labels = pa.chunked_array([x.dictionary_encode() if is_categorical else x for x in chunks])
    options = {"dictionary_pagesize_limit": 8, "write_batch_size": 150}
    file = data.write_file("a", {"x": labels}, compression="none", **options)
    assert data.read_values(data.scan_files()["a"], "x") == labels.to_pylist()
    content = bytearray(file.read_bytes())
    page_start = pq.read_metadata(file).row_group(0).column(0).data_page_offset
    content[content.index(bytes([100, 0, 100, 1, 100, 2]), page_start) + 3] = 3
    (data.directory / "b").write_bytes(content)
    with pytest.raises(BlockUnavailableError):
        data.read_values(data.scan_files()["b"], "x")


@pytest.mark.parametrize("maximum", [0, 2**31 - 1])
def test_int32_with_deltas_of_33_bits_as_duckdb_writes_them(data, maximum):
    values = [-(2**31), maximum] * 50
    options = {"use_dictionary": False, "write_statistics": False, "store_schema": False}
    file = data.write_file("a", {"x": values}, column_encoding="DELTA_BINARY_PACKED", **options)
    content = file.read_bytes()
    for next_field in (b"\x25\x02\x18\x01x", b"\x19"):  # INT64 in the schema and in the chunk
        content = content.replace(b"\x15\x04" + next_field, b"\x15\x02" + next_field)
    file.write_bytes(content)
    assert pq.read_metadata(file).row_group(0).column(0).physical_type == "INT32"
    assert pa.concat_tables(iterate_parquet_tables(file, 1))["x"].to_pylist() == values
    assert data.read_values(data.scan_files()["a"], "x") == values


def test_dates_with_deltas_of_33_bits_as_duckdb_writes_them(data):
    values = [1 - 2**31, 2**31 - 1] * 50
    options = {"use_dictionary": False, "write_statistics": False, "store_schema": False}
    file = data.write_file("a", {"x": values}, column_encoding="DELTA_BINARY_PACKED", **options)
    int64_element, date_element = b"\x15\x04\x25\x02\x18\x01x", b"\x15\x02\x25\x02\x18\x01x\x25\x0c"
    content = file.read_bytes().replace(b"\x15\x04\x19", b"\x15\x02\x19")
    footer_size = (int.from_bytes(content[-8:-4], "little") + 2).to_bytes(4, "little")
    file.write_bytes(content[:-8].replace(int64_element, date_element) + footer_size + b"PAR1")
    (table,) = iterate_parquet_tables(file, 100)
    assert table["x"] == pa.chunked_array([values], pa.date32())


@pytest.mark.parametrize("nested_type", [pa.uint32(), pa.int64(), pa.string(), pa.decimal128(20)])
def test_nested_column_with_the_name_of_a_narrow_integer_keeps_its_type(data, nested_type):
    nested = pa.StructArray.from_arrays([pa.array([2**31]).cast(nested_type)], ["x"])
    file = data.write_file(
        "a", {"first": nested, "x": pa.array([12345], "int16"), "last": nested}, compression="none"
    )
    assert list(iterate_parquet_tables(file, 1)) == [pq.read_table(file)]
    file.write_bytes(
        file.read_bytes().replace(np.int32(12345).tobytes(), np.int32(2**20).tobytes())
    )
    with pytest.raises(ValueError, match="outside the range of int16"):
        list(iterate_parquet_tables(file, 1))


def test_narrow_integers_of_a_file_share_one_widened_footer(data, monkeypatch):
    columns = {name: np.arange(100, dtype=np.int16) for name in "abc"}
    data.write_file("a", columns, use_dictionary=False, column_encoding="DELTA_BINARY_PACKED")
    entry, spy = data.scan_files()["a"], Mock(wraps=checked_reader._widen_integers)
    monkeypatch.setattr(checked_reader, "_widen_integers", spy)
    assert sum(x.row_count for x in data.iterate_batches(entry, list(columns), 0, None)) == 100
    assert spy.call_count == 1


@pytest.mark.parametrize("minimum", [-5, -(2**31)])
def test_nested_int32_with_deltas_as_duckdb_writes_them(data, minimum):
    values = [{"x": minimum}, {"x": -1 - minimum}] * 50
    options = {"use_dictionary": False, "write_statistics": False, "store_schema": False}
    file = data.write_file("a", {"s": values}, column_encoding="DELTA_BINARY_PACKED", **options)
    content = file.read_bytes()
    for next_field in (b"\x25\x02\x18\x01x", b"\x19"):  # INT64 in the schema and in the chunk
        content = content.replace(b"\x15\x04" + next_field, b"\x15\x02" + next_field)
    file.write_bytes(content)
    assert pq.read_metadata(file).row_group(0).column(0).physical_type == "INT32"
    assert pa.concat_tables(iterate_parquet_tables(file, 100))["s"].to_pylist() == values


def write_int128_file(path):
    schema = pa.schema({"x": "int32", "time": pa.timestamp("us", "Europe/Paris")})
    columns = {"x": [1], "time": [0], "id": [(-(2**100)).to_bytes(16, "little", signed=True)]}
    table = pa.table(columns, schema.append(pa.field("id", pa.binary(16))))
    content = schema.append(pa.field("id", "int64")).serialize().to_pybytes()
    start, _, end = content.rpartition(b"\x01" + np.int32(64).tobytes())  # is_signed, bitWidth
    content = start + b"\x01" + np.int32(128).tobytes() + end  # as Polars writes it
    with pq.ParquetWriter(path, table.schema, store_schema=False) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata({"ARROW:schema": base64.b64encode(content)})


def test_block_with_an_int128_column_keeps_its_other_types(data):
    write_int128_file(data.directory / "a")
    schema = decode_schema(inspect_file(data.directory, "a").schema)
    zones = {name: item.type.time_zone for name, item in schema.items()}
    assert zones == {"x": None, "time": "Europe/Paris"}
    assert data.read_values(data.scan_files()["a"], "x") == [1]


@pytest.mark.parametrize("command", ["predict", "partition", "split"])
def test_unused_int128_column_is_copied_with_its_type(tmp_path, command):
    source, output = tmp_path / "in.parquet", tmp_path / "out"
    write_int128_file(source)
    output.mkdir()
    fewround.fit({"x": [0, 1, 2], "y": [1, 2, 2]}, "y ~ x").save(tmp_path / "fit.json")
    words = {
        "predict": ["predict", tmp_path / "fit.json", source, "--output", output / "a.parquet"],
        "partition": ["partition", source, output, "--workers", 1],
        "split": ["block", "split", source, "--pieces", 1, "--output-dir", output],
    }
    assert main(list(map(str, words[command]))) == 0
    (copy,) = output.rglob("*.parquet")
    with pytest.raises(pa.ArrowNotImplementedError):  # Arrow finds the 128 bits in the footer
        pq.read_schema(copy)
    original, table = (next(iterate_parquet_tables(path, 1)) for path in (source, copy))
    assert table.select(original.column_names).equals(original)
    assert f'"{-(2**100)}"'.encode() in format_csv(table)
    with pytest.raises(fewround.RefusalError, match="'Int128'"):
        fewround.fit(table, "x ~ id")
