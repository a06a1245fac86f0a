"""The store of block results: its eviction, a full disk, and what it refuses to return."""

import errno
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import structlog

from fewround.blocks.caches import block_results
from fewround.blocks.caches.block_results import BlockResults

ROWS, OTHER_ROWS = ("block", 0, 10), ("other", 0, 5)


def open_results(root, key=b"key", is_held=lambda _: True, purpose=b""):
    return BlockResults(root, purpose, key, is_held)


def load_contents(results, *ranges):
    return [bytes(segment.content) for segment, _ in results.take_segments(dict.fromkeys(ranges))]


def list_files(root):
    return sorted(path for path in root.rglob("*") if path.is_file())


def add_directory(root, purpose, key, is_used, content=b"sums"):
    """Return results that are more recent than all others."""
    for directory in root.iterdir():
        os.utime(directory, (0, directory.stat().st_mtime - 10))
    results = open_results(root, bytes([key]), purpose=bytes([purpose]))
    assert results.save_segment(0, [ROWS], content)
    if is_used:
        results.mark_used()
    return results


def test_segment_belongs_to_its_key_and_range(tmp_path):
    assert open_results(tmp_path).save_segment(0, [ROWS], b"sums")
    assert load_contents(open_results(tmp_path), ROWS) == [b"sums"]
    assert load_contents(open_results(tmp_path), ("block", 0, 9)) == []
    assert load_contents(open_results(tmp_path, b"other"), ROWS) == []


def test_subtotal_needs_all_of_its_ranges_in_one_class(tmp_path):
    results = open_results(tmp_path)
    results.save_segment(0, [ROWS], b"first")
    results.save_segment(0, [OTHER_ROWS], b"second")
    results.save_segment(1, [ROWS, OTHER_ROWS], b"both")
    assert load_contents(results, OTHER_ROWS, ROWS) == [b"both"]
    assert load_contents(results, ROWS) == [b"first"]
    taken = results.take_segments({ROWS: True, OTHER_ROWS: False})
    assert [(x.content, is_new) for x, is_new in taken] == [(b"first", True), (b"second", False)]


def test_segment_with_rows_that_are_not_held_is_not_returned(tmp_path):
    open_results(tmp_path).save_segment(0, [ROWS], b"sums")
    open_results(tmp_path).save_segment(0, [OTHER_ROWS], b"kept")
    open_results(tmp_path).save_segment(1, [OTHER_ROWS, ROWS], b"both")
    results = open_results(tmp_path, is_held=lambda rows: rows != ROWS)
    assert load_contents(results, OTHER_ROWS, ROWS) == [b"kept"]
    results.remove_unheld_segments()
    assert [path.read_bytes()[-4:] for path in list_files(tmp_path)] == [b"kept"]


def test_abandoned_temporary_file_is_removed(tmp_path):
    open_results(tmp_path).save_segment(0, [ROWS], b"sums")
    (entry,) = list_files(tmp_path)
    abandoned, current = entry.with_name(".fewround-a.tmp"), entry.with_name(".fewround-b.tmp")
    abandoned.touch()
    current.touch()
    os.utime(abandoned, (0, 0))
    open_results(tmp_path).remove_unheld_segments()
    assert set(list_files(tmp_path)) == {entry, current}


def test_other_directories_stay_within_their_share_of_the_disk(tmp_path, monkeypatch):
    usage = shutil.disk_usage(tmp_path)._replace(free=2**30)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    monkeypatch.setattr(block_results, "_MAXIMUM_SPACE_SHARE", 25_000 / 2**30)
    stores = [add_directory(tmp_path, index, 0, True, bytes(10_000)) for index in range(5)]
    assert [bool(load_contents(x, ROWS)) for x in stores] == [False, False, True, True, True]
    assert all(stores[-1].save_segment(0, [(f"{n}", 0, 1)], bytes(10_000)) for n in range(5))


def test_purpose_keeps_its_latest_keys(tmp_path):
    stores = [add_directory(tmp_path, 0, key, True) for key in range(7)]
    assert [bool(load_contents(x, ROWS)) for x in stores] == [False] * 2 + [True] * 5


def test_unused_results_do_not_evict_those_of_a_refit(tmp_path):
    current, upcoming = add_directory(tmp_path, 0, 0, True), add_directory(tmp_path, 0, 1, False)
    for purpose in range(1, 88):
        add_directory(tmp_path, purpose, 0, False)
    assert load_contents(upcoming, ROWS)
    assert len(list(tmp_path.iterdir())) == 67
    for key in range(2, 10):
        add_directory(tmp_path, 0, key, False)
    assert load_contents(current, ROWS)


def test_prepared_results_of_twenty_fits_are_kept(tmp_path):
    stores = [add_directory(tmp_path, fit, key, False) for fit in range(20) for key in range(3)]
    assert all(load_contents(results, ROWS) for results in stores)


def test_nearly_full_disk_saves_nothing_and_is_logged(tmp_path, monkeypatch):
    usage = shutil.disk_usage(tmp_path)._replace(free=2**20)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    with structlog.testing.capture_logs() as events:
        assert not open_results(tmp_path).save_segment(0, [ROWS], b"sums")
    assert list_files(tmp_path) == []
    assert [event["event"] for event in events] == ["sums_not_stored"]


def test_failed_write_leaves_the_earlier_segment_and_no_other_file(tmp_path, monkeypatch):
    open_results(tmp_path).save_segment(0, [ROWS], b"sums")
    files = list_files(tmp_path)

    def fail_renaming(path, target):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "replace", fail_renaming)
    assert not open_results(tmp_path).save_segment(0, [ROWS], b"other")
    assert (list_files(tmp_path), load_contents(open_results(tmp_path), ROWS)) == (files, [b"sums"])


def test_unusable_directory_is_an_empty_store(tmp_path):
    (tmp_path / "file").touch()
    results = open_results(tmp_path / "file")
    assert not results.save_segment(0, [ROWS], b"sums")
    results.mark_prepared()
    assert (results.is_prepared, results.list_missing_ranges([ROWS])) == (False, [ROWS])


def test_concurrent_writers_never_expose_a_partial_segment(tmp_path):
    content = bytes(range(256)) * 1000

    def save_and_load(_):
        results = open_results(tmp_path)
        return results.save_segment(0, [ROWS], content) and load_contents(results, ROWS) == [
            content
        ]

    with ThreadPoolExecutor(4) as executor:
        assert all(executor.map(save_and_load, range(200)))
