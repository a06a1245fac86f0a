"""A piece has the partition values of its block, however a command names the file."""

import json
from pathlib import Path

import pyarrow as pa
import pytest
from deltalake import write_deltalake

from fewround.blocks.scanning.file_partitions import read_file_partitions
from fewround.blocks.split import split_block
from fewround.cli.main import main

COLUMNS = {"x": [1, 2, 3, 4]}


def test_split_from_within_a_linked_partition_directory(data, tmp_path, monkeypatch):
    link = data.write_file("region=A/a", COLUMNS).parent
    link.symlink_to(link.rename(tmp_path / "volume"))
    monkeypatch.chdir(link)
    monkeypatch.setenv("PWD", str(link))
    assert split_block(Path("a"))[0].block_id == data.scan_files()["region=A/a"].block_id


def test_split_of_a_delta_file_below_a_random_prefix(data, tmp_path):
    write_deltalake(
        data.directory, pa.table(COLUMNS | {"region": ["A"] * 4}), partition_by=["region"]
    )
    (data.directory / "region=A").rename(data.directory / "ab")
    (log,) = data.directory.glob("_delta_log/*.json")
    log.write_text(log.read_text().replace("region=A/", "ab/"))
    (entry,) = data.scan_files().values()
    assert split_block(data.directory / entry.path, 2, tmp_path)[0].block_id == entry.block_id


def test_piece_keeps_its_values_and_contradicts_no_directory(data, tmp_path):
    path = Path(split_block(data.write_file("region=A/a", COLUMNS), 1, tmp_path)[0].path)
    assert read_file_partitions(path) == (("region", "A"),)
    (data.directory / "region=B").mkdir()
    path = path.rename(data.directory / "region=B/piece")
    assert "region=A, but its path has region=B" in data.scan_problems()["region=B/piece"]
    with pytest.raises(ValueError, match="its path has region=B"):
        read_file_partitions(path)


def test_block_list_counts_each_row_once(data, capsys):
    def count_rows():
        assert main(["block", "list", str(data.directory), "--json"]) == 0
        return json.loads(capsys.readouterr().out)["row_count"]

    file = data.write_file("a", COLUMNS)
    for piece_count in (2, 3):
        split_block(file, piece_count)
    assert count_rows() == 4
    file.unlink()
    assert count_rows() == 4
