"""What a worker decodes at once, and what it remembers of a file, is limited in bytes."""

import msgspec
import numpy as np
import pytest

from fewround.blocks.decoding.views import delete_rows
from fewround.blocks.reading import merging
from fewround.blocks.records import BlockFile, inspect_file
from fewround.columns.construction import count_column_bytes
from tests.support.allocations import measure_allocations
from tests.support.blocks import DATASET, DataDirectory

ROW_COUNT, FILE_COUNT, LIMIT_BYTES = 1000, 12, 2**20


def draw_numbers(index):
    return {f"x{n}": np.random.default_rng([index, n]).random(ROW_COUNT) for n in range(40)}


def draw_notes(index):
    return {"note": [f"{index} {row}".ljust(300, ".") for row in range(ROW_COUNT)]}


@pytest.mark.parametrize(
    ("draw_columns", "options"),
    [
        (draw_numbers, {"use_dictionary": False}),
        (draw_notes, {"compression": "zstd"}),
        (draw_notes, {"compression": "zstd", "use_dictionary": False}),
    ],
)
def test_small_files_are_merged_up_to_a_size_in_bytes(tmp_path, monkeypatch, draw_columns, options):
    monkeypatch.setattr(merging, "MAXIMUM_SEGMENT_BYTES", LIMIT_BYTES)
    data = DataDirectory(tmp_path)
    for index in range(FILE_COUNT):
        data.write_file(f"{index}.parquet", columns := draw_columns(index), **options)
    ranges = [(entry.block_id, 0, ROW_COUNT) for entry in data.scan_files().values()]
    batches = list(merging.iterate_merged_batches(data.reader, DATASET, ranges, list(columns)))
    assert [rows for batch in batches for rows in batch.list_ranges()] == ranges
    assert len(batches) <= FILE_COUNT / 2
    for batch in batches:
        assert sum(map(count_column_bytes, batch.columns.values())) < 1.25 * LIMIT_BYTES


def test_file_record_without_its_uncompressed_size_has_an_estimate(tmp_path):
    data = DataDirectory(tmp_path)
    file = inspect_file(data.directory, data.write_file("0.parquet", draw_numbers(0)).name)
    earlier = msgspec.convert(msgspec.structs.astuple(file)[:11], BlockFile)
    assert earlier.uncompressed_bytes == 0
    assert earlier.estimate_decoded_bytes() == 8 * 40 * ROW_COUNT


def test_view_keeps_only_the_compressed_size_of_its_deleted_rows(tmp_path):
    data = DataDirectory(tmp_path)
    path = data.write_file("0.parquet", {"x": np.zeros(2**20, np.int8)})
    file = inspect_file(data.directory, path.name)
    views, retained_bytes, _ = measure_allocations(
        lambda: [delete_rows(file, np.arange(count)) for count in range(1, 21)]
    )
    assert retained_bytes < 2**11 * len(views)
