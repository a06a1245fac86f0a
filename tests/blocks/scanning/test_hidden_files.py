"""Files with hidden names hold their blocks, but no resolver adds them."""

import pytest

from fewround.blocks.scanning.scanner import scan_directory
from tests.support.blocks import DATASET

ROWS = {"x": [1, 2, 3]}


@pytest.mark.parametrize("delivery", ["2030-01-31", "night=1", "_first", "_temporary"])
def test_retained_file_keeps_its_block_id_and_is_served(data, delivery):
    file = data.write_file("month=1/a.parquet", ROWS)
    (original,) = data.scan_files().values()
    target = data.directory / "_retained" / delivery / "month=1/a.parquet"
    target.parent.mkdir(parents=True)
    file.rename(target)
    inventory = data.scanner.scan_dataset(DATASET)
    (entry,) = inventory.files
    assert (entry.block_id, entry.is_live) == (original.block_id, False)
    assert data.read_values(entry, "month") == [1, 1, 1]
    assert not (inventory.problems or inventory.temporary_paths)
    assert not data.scanner.list_current_files()
    assert not scan_directory(data.directory).files


@pytest.mark.parametrize("path", ["_a.parquet", ".a", "_temporary/0/a", "b/.staging/a", "_old/a"])
def test_file_with_a_hidden_name_is_served(data, path):
    data.write_file(path, ROWS)
    (entry,) = data.scan_files().values()
    assert (entry.path, entry.is_live) == (path, False)
    assert data.read_values(entry, "x") == [1, 2, 3]


def test_other_hidden_entries_are_neither_files_nor_problems(data):
    for path in ("_SUCCESS", ".a.crc", ".snapshot/hourly/a", "_deliveries/night/a"):
        data.write_file(path, ROWS)
    truncated = data.write_file("_retained/night/a.parquet", ROWS)
    truncated.write_bytes(truncated.read_bytes()[:-9])
    (data.directory / "_notes.txt").write_text("no rows")
    (data.directory / "_broken").symlink_to("absent")
    (data.directory / "_parent").symlink_to("..")
    (data.directory / "_retained/loop").symlink_to(".")
    assert data.scan_files() == data.scan_problems() == {}


def test_rescan_of_hidden_files_returns_the_same_inventory(data):
    data.write_file("_retained/night/a.parquet", ROWS)
    log = data.directory / "_progress.log"
    log.write_text("1")
    first = data.scanner.scan_dataset(DATASET)
    log.write_text("12")
    assert data.scanner.scan_dataset(DATASET) is first
