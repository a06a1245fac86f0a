"""The format of cache files: damage, permissions, alignment and failed writes."""

import os
import resource

import numpy as np
import pytest

from fewround.cache_files import (
    HEADER_BYTES,
    load_cached_value,
    read_cache_file,
    save_cached_value,
    write_cache_file,
)


def test_any_changed_byte_or_length_is_a_miss(tmp_path):
    path = tmp_path / "entry"
    for payload in (b"", b"payload"):
        assert write_cache_file(path, "key", payload)
        assert (read_cache_file(path, "key"), read_cache_file(path, "other")) == (payload, None)
        content = path.read_bytes()
        for index, byte in enumerate(content):
            changed = content[:index] + bytes([byte ^ 1]) + content[index + 1 :]
            for damaged in (changed, content[:index], content + bytes(index + 1)):
                path.write_bytes(damaged)
                assert read_cache_file(path, "key") is None


def test_mapped_payload_is_aligned(tmp_path):
    write_cache_file(tmp_path / "column", "key", np.arange(5.0).data)
    mapped = np.memmap(tmp_path / "column", np.float64, "r", HEADER_BYTES)
    assert (mapped.tolist(), mapped.ctypes.data % 64) == ([0, 1, 2, 3, 4], 0)
    assert read_cache_file(tmp_path / "column", "key") == mapped.tobytes()


def test_value_is_private_even_if_it_replaces_a_public_file(tmp_path):
    path = tmp_path / "samples" / "claims"
    save_cached_value(path, "key", [1])
    path.chmod(0o644)
    save_cached_value(path, "key", [2])
    assert (path.stat().st_mode & 0o077, path.parent.stat().st_mode & 0o077) == (0, 0)
    assert load_cached_value(path, "key", list[int]) == [2]
    assert load_cached_value(path, "key", str) is None


def test_partial_write_leaves_the_earlier_file_and_no_other(tmp_path):
    write_cache_file(tmp_path / "entry", "key", b"earlier")
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (2**20, limits[1]))
    try:
        assert not write_cache_file(tmp_path / "entry", "key", bytes(2**21))
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert list(tmp_path.iterdir()) == [tmp_path / "entry"]
    assert read_cache_file(tmp_path / "entry", "key") == b"earlier"


def test_saving_removes_only_abandoned_temporary_files(tmp_path):
    for name in (".fewround-old.tmp", "other.tmp"):
        (tmp_path / name).touch()
        os.utime(tmp_path / name, (0, 0))
    (tmp_path / ".fewround-new.tmp").touch()
    save_cached_value(tmp_path / "entry", "key", 1)
    assert {path.name for path in tmp_path.iterdir()} == {".fewround-new.tmp", "other.tmp", "entry"}


@pytest.mark.parametrize("is_synced", [True, False])
def test_value_on_a_full_disk_or_below_a_file_is_skipped(tmp_path, is_synced):
    save_cached_value(tmp_path / "entry", "key", b"earlier", is_synced)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (2**20, limits[1]))
    try:
        save_cached_value(tmp_path / "entry", "key", bytes(2**21), is_synced)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    save_cached_value(tmp_path / "entry" / "child", "key", b"value", is_synced)
    assert list(tmp_path.iterdir()) == [tmp_path / "entry"]
    assert load_cached_value(tmp_path / "entry", "key", bytes) == b"earlier"
    assert load_cached_value(tmp_path / "entry" / "child", "key", bytes) is None
