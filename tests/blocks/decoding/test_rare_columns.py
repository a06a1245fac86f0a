"""A commit decodes a nearly constant column by its runs, and hashes it like any other."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fewround.blocks import records
from fewround.blocks.decoding import chunks
from fewround.blocks.reading.reader import BlockUnavailableError
from fewround.columns.construction import convert_column
from fewround.columns.hashing import hash_rows
from fewround.columns.rare_rows import RareColumn
from fewround.passes.row_hashes import sample_row_hashes
from fewround.protocol.hash_samples import HASH_LIMIT, HashSettings
from fewround.protocol.rows import Batch
from fewround.segments.sparse import extract_sparse_rows
from tests.support.blocks import DataDirectory, expand_column

SETTINGS = HashSettings(7, ())
RELEASED_DIGESTS = (
    3959949380390934884,
    639919396958662760,
)  # release 0.6.0 computed them for `create_book`


def iterate_commit_batches(data, names):
    entry, reader = data.scan_files()["a"], data.reader.create_uncached_reader({})
    return reader.iterate_batches("claims", entry.block_id, 0, entry.row_count, names)


def convert_table(table):
    columns = {name: convert_column(table[name]) for name in table.column_names}
    return Batch("a", 0, len(table), columns, table.column_names)


def list_sparse_rows(batch):
    if (chunk := extract_sparse_rows(batch, {"x": "sparse"}, 0, 0)) is None:
        return None
    item = chunk.sparse_columns["x"]
    return chunk.row_offsets[item.row_indices].tolist(), expand_column(item.column)


@settings(max_examples=150, deadline=None, derandomize=True)
@given(st.integers(0, 2**32))
def test_any_layout_has_the_written_values_and_their_hashes(tmp_path_factory, seed):
    random = np.random.default_rng(seed)

    def choose_option(*options):
        return options[random.integers(len(options))]

    row_count, share = choose_option(4096, 30_001), choose_option(0, 0.0002, 0.002, 0.01, 0.2)
    values = np.full(row_count, choose_option(0, 0, 3))
    is_rare = (random.random(row_count) < share).repeat(choose_option(1, 1, 20))[:row_count]
    is_rare[: choose_option(0, 0, 1, 9)] = is_rare[row_count - choose_option(0, 1) :] = True
    values[is_rare] = random.integers(0, choose_option(2, 100, 30_000), is_rare.sum())
    nulls = random.random(row_count) < choose_option(0, 0, 0, 0.0001)
    type_name = choose_option("int16", "int64", "float32", "float64", "string", "timestamp[us]")
    array = pa.array(values, mask=nulls).cast(type_name)
    field = pa.field("x", array.type, nullable=bool(array.null_count) or choose_option(True, False))
    table = pa.table([array], schema=pa.schema([field]))
    data = DataDirectory(tmp_path_factory.mktemp("layout"), 0)
    data.write_file(
        "a",
        table,
        compression=choose_option("zstd", "snappy", "none"),
        data_page_version=choose_option("1.0", "2.0"),
        max_rows_per_page=choose_option(1001, 20_000),
        write_page_checksum=choose_option(True, False),
    )
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(records, "MAXIMUM_SEGMENT_ROWS", choose_option(9000, 2**20))
        for batch in iterate_commit_batches(data, ["x"]):
            expected = convert_table(table.slice(batch.start, batch.row_count))
            samples = (sample_row_hashes(x, SETTINGS, HASH_LIMIT - 1) for x in (batch, expected))
            assert next(samples) == next(samples)
            assert expand_column(batch.columns["x"]) == expand_column(expected.columns["x"])
            if type_name != "string":
                assert list_sparse_rows(batch) == list_sparse_rows(expected)


def create_book(row_count):
    random = np.random.default_rng(0)
    columns = {
        f"factor_{size}": random.integers(0, size, row_count) for size in (1, 2, 7, 30, 256, 700)
    }
    columns |= {"id": np.arange(row_count), "large_id": np.arange(row_count) << 40}
    columns |= {"ratio": random.random(row_count).astype(np.float32)}
    columns |= {"price": random.integers(0, 10**5, row_count) / 100}
    columns |= {"gaps": pa.array(random.random(row_count), mask=random.random(row_count) < 0.1)}
    columns |= {"label": pa.array(random.choice(["a", "bb", "12", None], row_count))}
    columns |= {
        "time": pa.array(random.integers(0, 5, row_count) * 43_200 * 10**6, "timestamp[us]")
    }
    for peril in range(5):
        counts = random.poisson(0.001, row_count)
        amounts = counts * random.integers(1, 10**6, row_count) / 100
        columns |= {f"count_{peril}": counts, f"amount_{peril}": amounts}
    return pa.table(columns)


def test_a_commit_expands_no_column_of_claims(data, monkeypatch):
    data.write_file("a", table := create_book(50_000))
    data.reader.record_used_names("claims", ["ratio"])
    monkeypatch.delattr(RareColumn, "expand_rows")
    (batch,) = iterate_commit_batches(data, table.column_names)
    roles = dict.fromkeys(table.column_names[-10:], "sparse")
    assert batch.columns.rare_rows.keys() == {"factor_1", *roles}
    (sample,) = sample_row_hashes(batch, SETTINGS, HASH_LIMIT // 100)
    assert (sample.digest, sample.content_digest) == RELEASED_DIGESTS
    chunk = extract_sparse_rows(batch, roles, 0, 0)
    counts = sum(table[name].to_numpy() for name in roles)
    assert chunk.row_offsets.tolist() == np.flatnonzero(counts).tolist()


def test_a_row_has_the_same_hash_in_any_batch():
    table = create_book(5000)
    hashes = hash_rows(convert_table(table).columns, len(table), 7)
    for start, count in ((0, 1), (17, 40), (2040, 2100)):
        part = convert_table(table.slice(start, count))
        assert hash_rows(part.columns, count, 7).tolist() == hashes[start : start + count].tolist()


@pytest.mark.parametrize("page_version", ["1.0", "2.0"])
def test_damaged_runs_give_the_values_or_the_error_of_the_plain_decoder(
    data, monkeypatch, page_version
):
    def read_outcome(entry):
        try:
            return data.read_values(entry, "x")
        except BlockUnavailableError:
            return None

    random, path = np.random.default_rng(0), data.directory / "a"
    values = random.poisson(0.002, 6000) * random.integers(1, 6, 6000)
    options = {"data_page_version": page_version, "max_rows_per_page": 2500}
    data.write_file("a", {"x": values}, compression="none", **options)
    chunk = pq.read_metadata(path).row_group(0).column(0)
    content, outcomes = path.read_bytes(), set()
    for position in range(4, 4 + chunk.total_compressed_size, 5):
        damaged = bytearray(content)
        damaged[position] ^= 1 << random.integers(8)
        results = []
        for minimum_row_count in (2**12, 2**20):
            monkeypatch.setattr(chunks, "_MINIMUM_RARE_ROW_COUNT", minimum_row_count)
            data = DataDirectory(data.root, 0)
            path.write_bytes(damaged)
            results.append(read_outcome(data.scan_files()["a"]))
        assert results[0] == results[1]
        outcomes.add(results[0] and results[0] == values.tolist())
    assert outcomes == {None, False, True}
