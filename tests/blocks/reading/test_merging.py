"""Merged batches have the rows of their files, and are served only while those files exist."""

import os

import numpy as np
import pyarrow as pa
import pytest

from fewround.blocks.reading import merging, reader
from fewround.blocks.reading.reader import BlockUnavailableError
from tests.support.blocks import DATASET, expand_column
from tests.support.fuzzing import scale_count


def list_ranges(data):
    return [(entry.block_id, 0, entry.row_count) for entry in data.scan_files().values()]


def read_batches(data, ranges, names, iterate=merging.iterate_merged_batches):
    return list(iterate(data.reader, DATASET, ranges, names))


def list_rows(batches, name):
    return [
        (column.kind, column.is_partition, value)
        for batch in batches
        if (column := batch.columns.get(name))
        for value in expand_column(column)
    ]


def check_rows(data, ranges, names):
    """Return the merged batches, after comparing them with those of the blocks, twice."""
    expected = read_batches(data, ranges, names, merging.iterate_block_batches)
    for _ in range(2):
        batches = read_batches(data, ranges, names)
        assert sum(batch.row_count for batch in batches) == sum(b.row_count for b in expected)
        for name in names:
            assert list_rows(batches, name) == list_rows(expected, name)
    return batches


def write_random_files(data, file_count):
    generator = np.random.default_rng(0)
    for index in range(file_count):
        count = int(generator.integers(20, 400))
        mask = (generator.random(count) < 0.2) & (index % 2 == 0)
        integers = generator.integers(0, 3 * 10 ** (index % 11), count)
        columns = {
            "text": pa.array([f"label {n}" for n in integers % (7 + 40 * index)], mask=mask),
            "integer": pa.array(integers - index, mask=mask),
            "code": (integers % 3 + index).astype(np.int16 if index % 2 else np.uint8),
            "float": generator.normal(size=count).astype(np.float32),
            "flag": pa.array(integers % 2 == 0, mask=mask),
            "date": pa.array((integers % 9000).astype("M8[D]")),
        }
        data.write_file(f"year={2000 + index}/zone=z{index % 3}/a", columns)
    return [*columns, "year", "zone", "absent"]


def test_small_files_become_one_batch_with_the_same_rows(data):
    names = write_random_files(data, 30)
    ranges = list_ranges(data)
    assert len(check_rows(data, ranges, names[:2])) == 1
    assert len(check_rows(data, ranges, names)) == 1
    assert data.reader.list_cached_blocks() == {block_id for block_id, _, _ in ranges}


@pytest.mark.parametrize("compression", ["zstd", "snappy", "none"])
def test_small_files_of_any_layout_are_decoded_together(data, monkeypatch, compression):
    random, expected = np.random.default_rng(1), {"text": [], "wide": [], "narrow": []}
    for index in range(40):
        count = int(random.choice([1, 50, 700]))
        mask = random.random(count) < random.choice([0, 0, 0.3, 1])
        numbers = random.integers(0, random.choice([2, 300, 10**6]), count)
        columns = {
            "text": pa.array([f"{'é' * (n % 11)}{n or ''}" for n in numbers], pa.string(), mask),
            "wide": pa.array(numbers - 2**40, mask=mask),
            "narrow": pa.array(np.float32(numbers), mask=mask),
        }
        table = pa.table(columns).replace_schema_metadata({"version": str(index // 10)})
        data.write_file(
            f"{index:02}",
            table.append_column("index", [np.full(count, index)]),
            compression=compression,
            use_dictionary=bool(random.integers(3)),
            dictionary_pagesize_limit=int(random.choice([100, 2**20])),
            write_batch_size=40,
            row_group_size=int(random.choice([300, 1000])),
            data_page_version=random.choice(["1.0", "2.0"]),
            write_page_checksum=bool(random.integers(2)),
        )
        for name, array in columns.items():
            expected[name] += array.to_pylist()
    monkeypatch.delattr(reader, "ViewDecoder")
    (batch,) = read_batches(data, list_ranges(data), list(expected))
    assert {name: expand_column(column) for name, column in batch.columns.items()} == expected


def test_files_with_other_codecs_or_swapped_annotations_keep_their_values(data):
    for index, compression in enumerate(["zstd", "snappy", "zstd"]):
        days = pa.array([index, 7], pa.int32())
        columns = {"x": [index, 9], "day": days.cast(pa.date32()) if index == 2 else days}
        data.write_file(str(index), columns, compression=compression, store_schema=False)
    ranges = list_ranges(data)
    assert len(check_rows(data, ranges, ["x"])) == 1
    assert len(check_rows(data, ranges[::2], ["day"])) == 2


@pytest.mark.parametrize("use_dictionary", [True, False])
def test_damaged_small_file_is_decoded_or_reported_as_it_is_alone(data, use_dictionary):
    random = np.random.default_rng(5)
    numbers, mask = random.integers(300, size=60), random.random(60) < 0.1
    columns = {"x": pa.array(numbers.astype(str), mask=mask), "y": pa.array(numbers, mask=mask)}
    options = {"compression": "none", "store_schema": False, "use_dictionary": use_dictionary}
    data.write_file("a", columns, **options)
    file = data.write_file("b", columns, row_group_size=40, **options)
    original, outcomes = file.read_bytes(), []
    for _ in range(scale_count(150)):
        damaged = bytearray(original)
        damaged[random.integers(len(original))] ^= 1 << random.integers(8)
        file.write_bytes(damaged)
        ranges = list_ranges(data)
        try:
            read_batches(data, ranges, list(columns))
        except BlockUnavailableError as error:
            assert error.block_id == ranges[1][0]
            outcomes.append("reported")
        else:
            check_rows(data, ranges, list(columns))
            outcomes.append("decoded")
    assert min(map(outcomes.count, ("reported", "decoded"))) > scale_count(10)


def test_parts_of_files_and_the_file_limit_end_a_batch(data, monkeypatch):
    monkeypatch.setattr(merging, "_MAXIMUM_FILE_COUNT", 4)
    names = write_random_files(data, 12)
    ranges = list_ranges(data)
    ranges[0], ranges[3] = (ranges[0][0], 5, ranges[0][2]), (ranges[3][0], 0, 3)
    batches = check_rows(data, ranges, names)
    is_merged = [batch.block_id.startswith(merging.MERGED_ID_PREFIX) for batch in batches]
    assert is_merged == [False, True, False, True, True]


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ({"x": np.float32([0.1])}, {"x": np.float64([0.1])}),
        ({"x": np.uint64([2**64 - 1])}, {"x": np.int64([-1])}),
        ({"x": [1]}, {"x": ["1"]}),
        ({"x": [1]}, {"x": pa.array([None], pa.string())}),
        ({"x": [[1]]}, {"x": [[2]]}),
        ({"x": [1]}, {"y": [1]}),
    ],
)
def test_files_with_different_types_keep_their_own_batches(data, first, second):
    data.write_file("a", first)
    data.write_file("b", second)
    ranges = list_ranges(data)
    assert [batch.block_id for batch in check_rows(data, ranges, ["x"])] == [r[0] for r in ranges]


def test_cached_batch_is_not_served_after_one_of_its_files_is_deleted(data):
    files = [data.write_file(name, {"x": [name]}) for name in "abc"]
    ranges = list_ranges(data)
    assert len(read_batches(data, ranges, ["x"])) == 1
    files[1].unlink()
    with pytest.raises(BlockUnavailableError) as raised:
        read_batches(data, ranges, ["x"])
    assert raised.value.block_id == ranges[1][0]


def test_next_file_is_prefetched_only_if_most_of_its_columns_will_be_decoded(data, monkeypatch):
    for index in range(3):
        data.write_file(str(index), {name: np.full(40_000, index) for name in "abc"})
    ranges, inodes = list_ranges(data), []
    monkeypatch.setattr(os, "posix_fadvise", lambda file, *_: inodes.append(os.fstat(file).st_ino))
    for names in ("c", "ab", "abc"):
        read_batches(data, ranges, list(names))
    assert inodes == [(data.directory / name).stat().st_ino for name in "12"]
