"""Damage that precedes hashing, in files without page checksums."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fewround.blocks.reading.reader import BlockUnavailableError
from fewround.blocks.split import split_block
from fewround.parquet.bit_packing import decode_runs
from tests.support.fuzzing import scale_count

LABELS = ["north", "south", "east"] * 100


def write_index_outside_dictionary(data, **options):
    """Three labels take two bits each, so the index 3 is representable and invalid."""
    file = data.write_file("a", options.pop("columns"), compression="none", **options)
    chunk = pq.read_metadata(file).row_group(0).column(0)
    content = bytearray(file.read_bytes())
    content[chunk.dictionary_page_offset + chunk.total_compressed_size - 5] = 0xFF
    file.write_bytes(content)
    return file


@pytest.mark.parametrize("row_group_size", [300, 150])
def test_index_outside_the_dictionary_is_reported(data, row_group_size):
    write_index_outside_dictionary(data, columns={"x": LABELS}, row_group_size=row_group_size)
    with pytest.raises(BlockUnavailableError, match="out of bounds"):
        data.read_values(data.scan_files()["a"], "x")


def test_index_outside_the_dictionary_is_not_written_to_a_piece(data):
    file = write_index_outside_dictionary(data, columns={"x": pa.array(LABELS).dictionary_encode()})
    with pytest.raises(ValueError, match="out of bounds"):
        split_block(file)
    assert list(data.directory.iterdir()) == [file]


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ([10 << 1, 1], True),
        ([11 << 1, 1], False),  # a repetition beyond the page's rows
        ([2 << 1 | 1, 0, 0, 0], True),  # without the padding of the last group
        ([3 << 1 | 1, 0, 0, 0, 0, 0, 0], True),  # with a whole group of padding
        ([3 << 1 | 1, 0, 0, 0, 0], False),
    ],
)
def test_run_length_must_agree_with_the_page(content, expected):
    assert decode_runs(np.array(content, np.uint8), 2, np.zeros(18, np.uint8), 1, 10) == expected


@pytest.mark.parametrize("page_version", ["1.0", "2.0"])
@pytest.mark.parametrize(
    "element",  # of the schema: INT32 and OPTIONAL become FLOAT or REQUIRED
    [b"\x15\x08\x25\x02\x18\x01x", b"\x15\x02\x25\x00\x18\x01x"],
    ids=["type", "repetition"],
)
def test_schema_that_contradicts_its_chunk_is_reported(data, element, page_version):
    options = {"use_dictionary": False, "store_schema": False, "data_page_version": page_version}
    file = data.write_file("a", {"x": np.arange(1, 50, dtype=np.int32)}, **options)
    file.write_bytes(file.read_bytes().replace(b"\x15\x02\x25\x02\x18\x01x", element))
    with pytest.raises(BlockUnavailableError):
        data.read_values(data.scan_files()["a"], "x")


@pytest.mark.parametrize("compression", ["none", "snappy", "zstd", "gzip"])
@pytest.mark.parametrize("page_version", ["1.0", "2.0"])
def test_damaged_text_pages_give_valid_columns_or_are_reported(data, compression, page_version):
    """`read_values` checks every index against its dictionary."""
    random = np.random.default_rng(4)
    labels = pa.array(random.integers(40, size=300).astype(str), mask=random.random(300) < 0.1)
    options = {"data_page_version": page_version, "data_page_size": 64, "write_batch_size": 100}
    file = data.write_file("a", {"x": labels}, compression=compression, **options)
    original = file.read_bytes()
    page_bytes = pq.read_metadata(file).row_group(0).column(0).total_compressed_size
    reported_count = 0
    # Without repetition, because a scan omits a file whose bytes have already failed.
    for change in random.choice(256 * page_bytes, scale_count(100), replace=False).tolist():
        damaged = bytearray(original)
        damaged[4 + change // 256] = change % 256
        file.write_bytes(damaged)
        try:
            for entry in data.scan_files().values():  # none if the same damage was reported before
                assert len(data.read_values(entry, "x")) == 300
        except BlockUnavailableError:
            reported_count += 1
    assert reported_count > scale_count(20)
