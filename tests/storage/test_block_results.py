"""The store of block results: its bounds, a full disk, and what it refuses to return."""

import errno
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

from fewround.cache_files import HEADER_BYTES
from fewround.storage import block_results
from fewround.storage.block_results import BlockResults

ROWS = ("block", 0, 10)


def open_results(root, key=b"key", is_held=lambda _: True):
    return BlockResults(root, key, is_held)


def list_files(root):
    return sorted(path for path in root.rglob("*") if path.is_file())


def test_entry_belongs_to_its_key_and_range(tmp_path):
    assert open_results(tmp_path).save_entry(ROWS, b"sums")
    assert open_results(tmp_path).load_entry(ROWS) == b"sums"
    assert open_results(tmp_path).load_entry(("block", 0, 9)) is None
    assert open_results(tmp_path, b"other").load_entry(ROWS) is None


def test_entry_of_rows_that_are_not_held_is_not_returned(tmp_path):
    open_results(tmp_path).save_entry(ROWS, b"sums")
    open_results(tmp_path).save_entry(("kept", 0, 5), b"kept")
    results = open_results(tmp_path, is_held=lambda rows: rows != ROWS)
    assert results.load_entry(ROWS) is None
    results.remove_unheld_entries()
    assert [path.read_bytes()[-4:] for path in list_files(tmp_path)] == [b"kept"]


def test_abandoned_temporary_file_is_removed(tmp_path):
    open_results(tmp_path).save_entry(ROWS, b"sums")
    (entry,) = list_files(tmp_path)
    abandoned, current = entry.with_name(".fewround-a.tmp"), entry.with_name(".fewround-b.tmp")
    abandoned.touch()
    current.touch()
    os.utime(abandoned, (0, 0))
    open_results(tmp_path).remove_unheld_entries()
    assert set(list_files(tmp_path)) == {entry, current}


def test_store_stays_within_its_capacity_and_keeps_the_recently_used(tmp_path, monkeypatch):
    monkeypatch.setattr(block_results, "_CAPACITY_BYTES", 10_000)
    for key in range(8):
        results = open_results(tmp_path, bytes([key]))
        saved = [
            results.save_entry((f"{n}", 0, 1), bytes(1000 - HEADER_BYTES))
            for n in range(8 if key else 2)
        ]
        assert saved == [n < 5 for n in range(len(saved))]
        assert sum(path.stat().st_size for path in list_files(tmp_path)) <= 10_000
        for directory in tmp_path.iterdir():
            os.utime(directory, (0, directory.stat().st_mtime - 10))
        assert open_results(tmp_path, b"\0").load_entry(("0", 0, 1)) == bytes(1000 - HEADER_BYTES)


def test_nothing_is_saved_on_a_nearly_full_disk(tmp_path, monkeypatch):
    usage = shutil.disk_usage(tmp_path)._replace(free=2**20)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    assert not open_results(tmp_path).save_entry(ROWS, b"sums")
    assert list_files(tmp_path) == []


def test_failed_write_leaves_the_earlier_entry_and_no_other_file(tmp_path, monkeypatch):
    open_results(tmp_path).save_entry(ROWS, b"sums")
    files = list_files(tmp_path)

    def fail_renaming(path, target):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "replace", fail_renaming)
    assert not open_results(tmp_path).save_entry(ROWS, b"other")
    assert (list_files(tmp_path), open_results(tmp_path).load_entry(ROWS)) == (files, b"sums")


def test_unusable_directory_is_an_empty_store(tmp_path):
    (tmp_path / "file").touch()
    results = open_results(tmp_path / "file")
    assert not results.save_entry(ROWS, b"sums")
    assert (results.load_entry(ROWS), results.prefetch_entries([ROWS])) == (None, [ROWS])


def test_concurrent_writers_never_expose_a_partial_entry(tmp_path):
    content = bytes(range(256)) * 1000

    def save_and_load(_):
        results = open_results(tmp_path)
        return results.save_entry(ROWS, content) and results.load_entry(ROWS) == content

    with ThreadPoolExecutor(4) as executor:
        assert all(executor.map(save_and_load, range(200)))
