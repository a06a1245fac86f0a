"""Every file variant decodes to the values that were written."""

import base64
import datetime
import subprocess
import sys
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from pyarrow.parquet import encryption

from fewround.blocks import records
from fewround.blocks.decoding import chunks, decoder
from fewround.blocks.reading.reader import BlockUnavailableError
from fewround.columns.construction import convert_column
from fewround.parquet.bit_packing import PADDING_BYTES, decode_runs
from tests.support.blocks import DataDirectory, expand_column

NUMERIC_TYPES = ["int8", "uint8", "int16", "uint16", "int32", "uint32", "int64", "uint64"]
NUMERIC_TYPES += ["float32", "float64"]


def draw_array(random, type_name, row_count, distinct_count, null_share, run_length):
    if type_name == "string":
        entries = np.array([f"é{index}"[: index + 1][1:] for index in range(distinct_count)])
    elif type_name.startswith("float"):
        entries = random.normal(size=distinct_count).astype(type_name)
    else:
        limits = np.iinfo(type_name)
        low = limits.max - 100 if random.random() < 0.3 else limits.min
        entries = random.integers(low, limits.max, distinct_count, type_name, endpoint=True)
    values = random.choice(entries, row_count).repeat(run_length)[:row_count]
    nulls = (random.random(row_count) < null_share).repeat(run_length)[:row_count]
    return pa.array(values, mask=nulls)


@settings(max_examples=400, deadline=None, derandomize=True)
@given(st.integers(0, 2**32))
def test_any_range_of_any_layout_has_the_written_values(tmp_path_factory, seed):
    random = np.random.default_rng(seed)

    def choose_option(*options):
        return options[random.integers(len(options))]

    row_count, null_share = choose_option(1, 9, 700, 6000), choose_option(0, 0, 0.001, 0.5, 1)
    type_name = choose_option(*NUMERIC_TYPES, "string", "string", "string")
    distinct_count, run_length = choose_option(1, 2, 5, 256, 257, 5000), choose_option(1, 1, 7, 300)
    array = draw_array(random, type_name, row_count, distinct_count, null_share, run_length)
    field = pa.field("x", array.type, nullable=bool(array.null_count) or choose_option(True, False))
    data = DataDirectory(tmp_path_factory.mktemp("layout"), choose_option(0, 2**30))
    data.write_file(
        "a",
        pa.table([array], schema=pa.schema([field])),
        compression=choose_option("zstd", "zstd", "snappy", "none", "gzip", "lz4", "brotli"),
        use_dictionary=choose_option(True, True, False),
        dictionary_pagesize_limit=choose_option(600, 2**20),
        data_page_version=choose_option("1.0", "2.0"),
        data_page_size=choose_option(64, 2**20),
        write_batch_size=choose_option(13, 1024),
        row_group_size=choose_option(500, 2**20, 2**20),
        write_page_checksum=choose_option(True, False),
    )
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(records, "MAXIMUM_SEGMENT_ROWS", choose_option(450, 2**20))
        patch.setattr(chunks, "_WINDOW_BYTES", choose_option(2**12, 2**24))
        patch.setattr(decoder, "_MAXIMUM_SERIES_ROWS", choose_option(1, 2**18, 2**18))
        entry, expected = data.scan_files()["a"], array.to_pylist()
        for _ in range(2):
            start, stop = sorted(random.integers(0, row_count + 1, 2).tolist())
            assert data.read_values(entry, "x", start, stop) == expected[start:stop]
            assert data.read_values(entry, "x") == expected


@pytest.mark.parametrize("compression", ["zstd", "snappy", "none"])
@pytest.mark.parametrize("page_version", ["1.0", "2.0"])
def test_common_files_need_no_arrow_decoding(data, monkeypatch, compression, page_version):
    random = np.random.default_rng(1)
    columns = {
        "factor": draw_array(random, "string", 300_000, 7, 0, 1),
        "territory": draw_array(random, "string", 300_000, 400, 0.1, 1),
        "wide_indices": draw_array(random, "float64", 300_000, 90_000, 0, 1),
        "fallback": pa.array(random.normal(size=300_000).astype("float32")),
        "count": pa.array(random.poisson(0.05, 300_000)),
    }
    options = {"data_page_version": page_version, "write_page_checksum": True}
    data.write_file("a", columns, compression=compression, **options)
    monkeypatch.delattr(decoder, "ArrowCursor")
    entry = data.scan_files()["a"]
    for name, array in columns.items():
        assert data.read_values(entry, name) == array.to_pylist()
    (batch,) = data.iterate_batches(entry, list(columns))
    assert [column.values.itemsize for column in batch.columns.values()] == [1, 2, 8, 4, 1]
    assert batch.columns["count"].is_dictionary_exact
    assert batch.columns["fallback"].bounds is not None


MOMENT = datetime.datetime(1500, 1, 2, 3, 4, 5)
MICROSECONDS = (MOMENT - datetime.datetime(1970, 1, 1)) // datetime.timedelta(microseconds=1)
DECIMALS = ["0.07", "-1.15", "4.35", "1234567.89"]
VARIANTS = [
    (pa.array([True, None, False]), {}, "boolean", [1, None, 0]),
    (pa.array(np.array([0.5, 65504], "float16")), {}, "float", [0.5, 65504]),
    (pa.array([2**64 - 1, 0], pa.uint64()), {}, "integer", [2**64 - 1, 0]),
    (pa.array([2**64 - 1, 2**64 - 3], pa.uint64()), {}, "integer", [2**64 - 1, 2**64 - 3]),
    (pa.array([-128, 127], pa.int8()), {"compression": "gzip"}, "integer", [-128, 127]),
    (pa.array([np.inf, -np.inf]), {"use_dictionary": False}, "float", [np.inf, -np.inf]),
    (pa.array([0.25]), {"use_dictionary": False, "use_byte_stream_split": True}, "float", [0.25]),
    (
        pa.array([5, -700]),
        {"use_dictionary": False, "column_encoding": "DELTA_BINARY_PACKED"},
        "integer",
        [5, -700],
    ),
    *(
        (pa.array(map(Decimal, DECIMALS), decimal), options, "float", list(map(float, DECIMALS)))
        for decimal in (pa.decimal32(9, 2), pa.decimal128(12, 2), pa.decimal128(38, 18))
        for options in ({}, {"store_decimal_as_integer": True, "store_schema": False})
    ),
    *(
        (pa.array([number, None, -2], decimal), {}, "integer", [number, None, -2])
        for number, decimal in ((7, pa.decimal32(9)), (10**18 + 1, pa.decimal128(38)))
    ),
    (pa.array([10**30, 1], pa.decimal128(38)), {}, "string", [str(10**30), "1"]),
    (pa.array([Decimal("0.07"), None], pa.decimal256(50, 3)), {}, "float", [0.07, None]),
    (pa.array([datetime.date(1969, 12, 31), None]), {}, "date", [-1, None]),
    (pa.array([datetime.date(1970, 1, 3)], pa.date64()), {}, "date", [2]),
    *(
        (pa.array([MOMENT], pa.timestamp(unit, zone)), options, "timestamp", [MICROSECONDS])
        for unit, zone in (("s", None), ("ms", "UTC"), ("us", None))
        for options in ({}, {"flavor": "spark", "store_schema": False})
    ),
    (pa.array([-1, 2000], pa.timestamp("ns")), {}, "timestamp", [-1, 2]),
    *(
        (pa.array(["b", None, "", "b"], text), {}, "string", ["b", None, "", "b"])
        for text in (pa.large_string(), pa.string_view(), pa.binary())
    ),
    (pa.DictionaryArray.from_arrays([2, 0], ["a", "unused", "c"]), {}, "string", ["c", "a"]),
    (pa.DictionaryArray.from_arrays([1, None], [7, 900]), {}, "integer", [900, None]),
]


@pytest.mark.parametrize(("array", "options", "kind", "expected"), VARIANTS)
def test_column_types(data, array, options, kind, expected):
    data.write_file("a", {"nested": [{"a": 1, "b": [2]}] * len(array), "x": array}, **options)
    (batch,) = data.iterate_batches(data.scan_files()["a"], ["x", "absent"])
    assert (list(batch.columns), list(batch.column_names)) == (["x"], ["nested", "x"])
    for column in (batch.columns["x"], convert_column(pa.chunked_array([array[:1], array[1:]]))):
        assert (column.kind, expand_column(column)) == (kind, expected)


@pytest.mark.parametrize("row_group_size", [3000, 2**20])
@pytest.mark.parametrize("label_count", [5, 2**16, 2**16 + 1])
def test_text_without_a_dictionary_needs_arrow_only_for_many_labels(
    data, monkeypatch, row_group_size, label_count
):
    labels = [f"{n % label_count}" + "\0" * (n % label_count % 13) for n in range(70_000)]
    data.write_file("a", {"x": labels}, use_dictionary=False, row_group_size=row_group_size)
    if label_count <= 2**16:
        monkeypatch.delattr(decoder, "ArrowCursor")
    assert data.read_values(data.scan_files()["a"], "x") == labels


@pytest.mark.parametrize("encoding", ["DELTA_LENGTH_BYTE_ARRAY", "DELTA_BYTE_ARRAY"])
@pytest.mark.parametrize("row_group_size", [700, 40_000, 100_000])
def test_text_with_a_delta_encoding(data, encoding, row_group_size):
    labels = [f"label {index % 300}" if index % 7 else None for index in range(100_000)]
    options = {"use_dictionary": False, "column_encoding": encoding}
    data.write_file("a", {"x": labels}, row_group_size=row_group_size, **options)
    entry = data.scan_files()["a"]
    assert data.read_values(entry, "x", 70_000, 70_900) == labels[70_000:70_900]
    assert data.read_values(entry, "x") == labels


def test_null_type_and_nan(data):
    data.write_file("a", {"empty": pa.nulls(2), "x": [np.nan, 1.0]}, use_dictionary=False)
    (batch,) = data.iterate_batches(data.scan_files()["a"], ["empty", "x"])
    assert expand_column(batch.columns["empty"]) == [None, None]
    assert (batch.columns["x"].bounds, batch.columns["x"].nulls) == (None, None)
    assert np.isnan(batch.columns["x"].values).tolist() == [True, False]


def test_unusable_columns_leave_the_others_readable(data):
    arrays = [[{"b": 1}], [[1]], [b"\xff"], [datetime.timedelta(1)], [1], [2], [3]]
    names = ["a", "list", "bytes", "duration", "twice", "twice", "a.b"]
    pq.write_table(pa.table(arrays, names), data.directory / "a")
    (batch,) = data.iterate_batches(data.scan_files()["a"], names)
    kinds = {name: column.kind for name, column in batch.columns.items()}
    assert kinds == {**dict.fromkeys(names, "unsupported"), "a.b": "integer"}
    assert expand_column(batch.columns["a.b"]) == [3]


def test_row_groups_with_different_narrow_dictionaries(data):
    labels = [f"label {index}" for index in range(400)]
    schema = pa.schema({"x": pa.dictionary(pa.int8(), pa.string())})
    with pq.ParquetWriter(data.directory / "a", schema) as writer:
        for start in range(0, 400, 100):
            writer.write_table(pa.table({"x": labels[start : start + 100]}).cast(schema))
            writer.write_table(schema.empty_table())
    assert data.read_values(data.scan_files()["a"], "x") == labels


@pytest.mark.parametrize("compression", ["zstd", "snappy", "none"])
@pytest.mark.parametrize("page_version", ["1.0", "2.0"])
def test_damaged_pages_agree_with_arrow_or_are_reported(data, compression, page_version):
    random = np.random.default_rng(2)
    columns = {"x": draw_array(random, "int64", 300, 40, 0.1, 3)}
    options = {"data_page_size": 30, "write_batch_size": 50, "dictionary_pagesize_limit": 200}
    file = data.write_file(
        "a", columns, compression=compression, data_page_version=page_version, **options
    )
    original = file.read_bytes()
    page_bytes = pq.read_metadata(file).row_group(0).column(0).total_compressed_size
    compared_count = reported_count = 0
    for bit in random.choice(8 * page_bytes, 200, replace=False).tolist():
        damaged = bytearray(original)
        damaged[4 + bit // 8] ^= 1 << bit % 8
        file.write_bytes(damaged)
        try:
            expected = pq.ParquetFile(file).read()["x"].to_pylist()
        except (OSError, pa.ArrowException):
            expected = None
        try:
            actual = data.read_values(data.scan_files()["a"], "x")
        except BlockUnavailableError:
            assert expected is None or len(expected) != 300
            reported_count += 1
        else:
            assert len(actual) == 300
            if expected is not None and len(expected) == 300:
                assert actual == expected
                compared_count += 1
    assert min(compared_count, reported_count) > 10


def test_damaged_footer_gives_rows_or_a_problem(data):
    columns = {"x": [1, 2, None, 4], "label": list("abca")}
    file = data.write_file("a", columns, store_schema=False)
    original, reported_count = file.read_bytes(), 0
    for offset in range(len(original) - pq.read_metadata(file).serialized_size - 8, len(original)):
        damaged = bytearray(original)
        damaged[offset] ^= 1
        file.write_bytes(damaged)
        try:
            for entry in data.scan_files().values():
                assert sum(batch.row_count for batch in data.iterate_batches(entry, columns)) == 4
        except BlockUnavailableError:
            assert list(data.scan_problems()) == ["a"]
            reported_count += 1
    assert reported_count > 5


def test_encrypted_column_is_reported_only_when_it_is_used(data):
    class KeyService(encryption.KmsClient):
        def wrap_key(self, key, master_key_name):
            return base64.b64encode(key)

    configuration = encryption.EncryptionConfiguration(
        "footer", column_keys={"key": ["secret"]}, plaintext_footer=True
    )
    properties = encryption.CryptoFactory(lambda _: KeyService()).file_encryption_properties(
        encryption.KmsConnectionConfig(), configuration
    )
    data.write_file("a", {"secret": [1, 2], "x": [3, 4]}, encryption_properties=properties)
    entry = data.scan_files()["a"]
    assert data.read_values(entry, "x") == [3, 4]
    with pytest.raises(BlockUnavailableError, match="decrypt"):
        data.read_values(entry, "secret")


def test_page_checksum_detects_damage_that_preceded_hashing(data):
    options = {"compression": "none", "use_dictionary": False, "write_page_checksum": True}
    file = data.write_file("a", {"x": np.arange(1000.0)}, **options)
    content = bytearray(file.read_bytes())
    content[4000] ^= 1
    file.write_bytes(content)
    with pytest.raises(BlockUnavailableError, match="checksum"):
        data.read_values(data.scan_files()["a"], "x")


@settings(max_examples=500, deadline=None, derandomize=True)
@given(st.binary(max_size=60), st.integers(0, 40), st.sampled_from([1, 2, 4]), st.integers(0, 90))
def test_arbitrary_runs_stay_within_their_output(content, bit_width, item_size, count):
    output_size = count * item_size + PADDING_BYTES
    memory = np.full(output_size + 128, 0xAB, np.uint8)
    data = np.frombuffer(bytearray(content), np.uint8)
    output = memory[64 : 64 + output_size]
    if decode_runs(data, bit_width, output, item_size, count):
        assert all(value < 2**bit_width for value in output.view(f"u{item_size}")[:count].tolist())
    assert set(memory[:64]) == set(memory[-64:]) == {0xAB}


def test_decoding_and_hashing_compile_nothing_after_warm_up_and_import_no_pandas(data):
    random = np.random.default_rng(3)
    columns = {name: draw_array(random, name, 900, 300, 0.1, 1) for name in ["string", "int64"]}
    columns |= {"flag": [True, None, False] * 300, "amount": [Decimal("1.5")] * 900}
    for compression in ("zstd", "snappy", "gzip"):
        data.write_file(compression, columns, compression=compression)
    data.write_file("plain", columns, use_dictionary=False, row_group_size=400)
    script = f"""
import sys
from numba.core import event
from fewround.columns import hash_loops, hashing, row_loops
from fewround.blocks.decoding import compilation
from fewround.blocks.scanning import scanner as inventory
from fewround.blocks.reading import reader
compilation.compile_metadata_parsers()
compilation.compile_page_decoders()
row_loops.compile_row_loops()
hash_loops.compile_hash_loops()
scanner = inventory.Scanner({str(data.root / "data")!r}, {str(data.root / "state")!r})
with event.install_recorder("numba:compiler_lock") as recorder:
    for file in scanner.scan_dataset("claims").files:
        block_reader = reader.BlockReader(scanner, None)
        for source in (block_reader, block_reader.create_uncached_reader({{}})):
            for batch in source.iterate_batches("claims", file.block_id, 1, 900, {list(columns)}):
                hashing.hash_rows(batch.columns, batch.row_count, 0)
print(len(recorder.buffer), "pandas" in sys.modules)
"""
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == "0 False\n"
