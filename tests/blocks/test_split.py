import datetime
from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fewround.blocks.pieces import LABEL_KEY
from fewround.blocks.reading.reader import BlockUnavailableError
from fewround.blocks.split import split_block
from fewround.protocol.datasets import Piece

COLUMNS = {
    "number": np.arange(100.0),
    "label": pa.array(["a", None, "b", "c"] * 25).dictionary_encode(),
    "amount": [Decimal("0.07")] * 100,
    "moment": [datetime.datetime(1500, 1, 1)] * 100,
    "nested": [{"a": [1, 2]}] * 100,
}
NAMES = ["number", "label", "amount", "moment", "region"]


@pytest.mark.parametrize("options", [{}, {"row_group_size": 7}, {"flavor": "spark"}])
def test_pieces_of_pieces_replace_their_parent_under_any_path(data, options):
    file = data.write_file("region=A/a", COLUMNS, **options)
    (parent,) = data.scan_files().values()
    expected = {name: data.read_values(parent, name) for name in NAMES}
    pieces = split_block(file, 3, data.directory / "batch=2")
    middle = Path(pieces[1].path)
    split_block(middle, 2, data.directory)
    file.unlink()
    middle.unlink()
    entries = data.scan_files().values()
    assert {entry.block_id for entry in entries} == {parent.block_id}
    ranges = [(0, 33), (33, 49), (49, 66), (66, 100)]
    assert {entry.piece for entry in entries} == {Piece(100, *rows) for rows in ranges}
    assert sum(entry.row_count for entry in entries) == 100
    for name in NAMES:
        assert data.read_values(parent, name) == expected[name]
        assert data.read_values(parent, name, 30, 70) == expected[name][30:70]


def test_missing_piece_affects_only_its_rows(data):
    file = data.write_file("a", COLUMNS)
    parent = data.scan_files()["a"]
    Path(split_block(file)[1].path).unlink()
    file.unlink()
    assert data.read_values(parent, "number", 0, 50) == list(range(50))
    with pytest.raises(BlockUnavailableError, match="row 50"):
        data.read_values(parent, "number")


def test_no_changed_byte_leaves_a_piece_valid(data):
    file = data.write_file("a", {"x": [1, 2]})
    parent = data.scan_files()["a"]
    content = Path(split_block(file, 2, data.root / "pieces")[1].path).read_bytes()
    file.unlink()
    for offset in range(len(content)):
        damaged = bytearray(content)
        damaged[offset] ^= 1
        (data.directory / str(offset)).write_bytes(damaged)
    assert parent.block_id not in {entry.block_id for entry in data.scan_files().values()}
    assert len(data.scan_problems()) >= len(content) - len(LABEL_KEY) - 20


def test_edited_piece_that_keeps_its_label_is_a_problem(data):
    piece = split_block(data.write_file("a", {"x": [1, 2]}))[0].path
    label = pq.read_metadata(piece).metadata[LABEL_KEY]
    pq.write_table(pa.table({"x": [9]}, metadata={LABEL_KEY: label}), piece)
    assert "damaged or edited" in data.scan_problems()[Path(piece).name]


def test_ambiguous_partition_path_needs_the_dataset_directory(data):
    file = data.write_file("region=A/batch/a", COLUMNS)
    with pytest.raises(ValueError, match="'region=A' may be a partition directory"):
        split_block(file)
    split_block(file, dataset_directory=data.directory)
    assert len({entry.block_id for entry in data.scan_files().values()}) == 1


@pytest.mark.parametrize("piece_count", [0, 101])
def test_impossible_piece_count(data, piece_count):
    with pytest.raises(ValueError, match=f"100 rows, which cannot fill {piece_count} pieces"):
        split_block(data.write_file("a", COLUMNS), piece_count)


def test_failed_split_leaves_no_file(data):
    file = data.write_file("a", {"x": np.arange(80_000.0)}, row_group_size=70_000)
    offset = pq.read_metadata(file).row_group(1).column(0).data_page_offset
    content = file.read_bytes()
    file.write_bytes(content[:offset] + bytes(50) + content[offset + 50 :])
    with pytest.raises(ValueError, match="Cannot split"):
        split_block(file, 4)
    assert list(data.directory.iterdir()) == [file]
