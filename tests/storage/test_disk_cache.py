import asyncio
import errno
import os
import random
import shutil
import stat
import time
from unittest.mock import Mock

import numpy as np
import pyarrow as pa
import pytest

from fewround.columns.construction import convert_column
from fewround.protocol.rows import Column
from fewround.storage import disk_cache
from fewround.storage.derived_store import DerivedStore
from fewround.storage.disk_cache import DiskCache
from fewround.worker import disk_maintenance
from fewround.worker.idle import IdleQueue
from tests.support.stores import run_in_event_loop

ARRAYS = {
    "text": pa.array(["é", None, "", "é"]),
    "large": pa.array([2**63 + 1, 5, 2**64 - 1, 7], pa.uint64()),
    "float": pa.array([1.5, float("nan"), None, -0.0], pa.float32()),
    "double": pa.array([0.1, float("inf"), 3.0, 4.0]),
    "instant": pa.array([1, 2, 3, 10**12], pa.timestamp("us", "Europe/Paris")),
    "null": pa.nulls(4),
    "boolean": pa.array([True, False, True, True]),
}
VALUE = np.arange(1000, dtype=np.uint8)


def count_bytes(directory):
    return sum(path.stat().st_size for path in directory.iterdir())


def test_columns_of_every_kind_are_loaded_unchanged(tmp_path):
    columns = {name: convert_column(array) for name, array in ARRAYS.items()}
    assert DiskCache(tmp_path, None).save_value("block", "key", columns)
    loaded = DiskCache(tmp_path, None).load_value("block", "key", dict[str, Column])
    assert repr(loaded) == repr(columns)
    assert all(column.values.flags.aligned for column in loaded.values())


def test_entries_are_private(tmp_path):
    DiskCache(tmp_path / "cache", None).save_value("block", "key", VALUE)
    assert [stat.S_IMODE(path.stat().st_mode) for path in tmp_path.rglob("*")] == [0o700, 0o600]


@pytest.mark.parametrize("seed", range(20))
def test_a_damaged_or_torn_entry_is_a_miss_and_is_removed(tmp_path, seed):
    cache, generator = DiskCache(tmp_path, None), random.Random(seed)
    cache.save_value("block", "key", VALUE)
    (path,) = tmp_path.iterdir()
    content = bytearray(path.read_bytes())
    index = generator.randrange(len(content) - 64)
    if seed % 3 == 0:
        content[index] ^= 1 << generator.randrange(8)
    else:  # after a power loss, a file is short or has pages that were never written
        content[index:] = b"" if seed % 3 == 1 else bytes(len(content) - index)
    path.write_bytes(content)
    assert cache.load_value("block", "key", np.ndarray) is None
    assert not cache.has_value("block", "key")


def test_an_entry_of_another_block_or_release_is_a_miss(tmp_path, monkeypatch):
    cache = DiskCache(tmp_path, None)
    for block_id in "ab":
        cache.save_value(block_id, "key", VALUE)
    first, second = tmp_path.iterdir()
    shutil.copy(first, second)
    assert [cache.load_value(block_id, "key", np.ndarray) is None for block_id in "ab"].count(
        True
    ) == 1
    monkeypatch.setattr(disk_cache, "compute_code_version", lambda: b"other")
    assert [cache.load_value(block_id, "key", np.ndarray) for block_id in "ab"] == [None, None]


def test_processes_share_the_quota_and_a_full_cache_evicts_only_unused_entries(tmp_path):
    caches = [DiskCache(tmp_path, 200_000, 3) for _ in range(3)]
    is_saved = [caches[index % 3].save_value("block", str(index), VALUE) for index in range(400)]
    assert 170_000 < count_bytes(tmp_path) <= 200_000
    assert [caches[0].has_value("block", str(index)) for index in range(400)] == is_saved
    for path in tmp_path.iterdir():
        os.utime(path, (0, time.time() - 4 * 86400))
    caches[0].load_value("block", "0", np.ndarray)
    assert DiskCache(tmp_path, 200_000).save_value("block", "new", VALUE)
    assert caches[0].has_value("block", "0")
    assert count_bytes(tmp_path) <= 200_000


def test_a_quota_share_leaves_space_for_other_values(tmp_path):
    cache = DiskCache(tmp_path, 100_000)
    assert not all(cache.save_value("block", str(index), VALUE, 0.5) for index in range(100))
    assert count_bytes(tmp_path) <= 50_000
    assert cache.save_value("block", "other", VALUE)


def test_a_failed_write_leaves_no_file(tmp_path, monkeypatch):
    def raise_error(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "replace", raise_error)
    assert not DiskCache(tmp_path, None).save_value("block", "key", VALUE)
    assert not list(tmp_path.iterdir())


def test_a_large_disk_that_is_mostly_full_has_a_cache(tmp_path, monkeypatch):
    usage = shutil.disk_usage(tmp_path)._replace(total=4 * 10**12, free=10**11)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    assert DiskCache(tmp_path, None).save_value("block", "key", VALUE)


@pytest.mark.parametrize("capacity_bytes", [None, 10**6])
def test_a_delivery_gets_all_of_the_space_of_the_cache(tmp_path, monkeypatch, capacity_bytes):
    delivered_bytes, usage = 0, shutil.disk_usage(tmp_path)._replace(total=10**6)

    def get_usage(_):
        return usage._replace(free=usage.total - delivered_bytes - count_bytes(tmp_path))

    monkeypatch.setattr(shutil, "disk_usage", get_usage)
    cache, value = DiskCache(tmp_path, capacity_bytes), np.zeros(10_000, np.uint8)
    assert not all(cache.save_value("block", str(index), value) for index in range(100))
    assert count_bytes(tmp_path) > 400_000
    for delivered_bytes in range(0, usage.total, 20_000):
        assert get_usage(tmp_path).free >= 0
        cache.shrink_to_quota()
        if delivered_bytes == 500_000:
            assert count_bytes(tmp_path) > 150_000
    assert not count_bytes(tmp_path)
    assert not DiskCache(tmp_path, capacity_bytes).save_value("block", "new", VALUE)


@pytest.mark.parametrize(("capacity_bytes", "expected_count"), [(None, 1), (0, 0)])
def test_entries_of_removed_blocks_and_of_a_disabled_cache_are_deleted(
    tmp_path, capacity_bytes, expected_count
):
    for block_id in "ab":
        DiskCache(tmp_path, None).save_value(block_id, "key", VALUE)
    cache = DiskCache(tmp_path, capacity_bytes)
    cache.retain_blocks({"a"})
    cache.shrink_to_quota()
    assert len(list(tmp_path.iterdir())) == expected_count
    assert not DiskCache(tmp_path, None).has_value("b", "key")


@run_in_event_loop
async def test_a_worker_without_jobs_shrinks_its_cache(tmp_path, monkeypatch):
    cache = DiskCache(tmp_path, None)
    assert cache.save_value("block", "key", VALUE)
    monkeypatch.setattr(disk_maintenance, "_QUOTA_CHECK_SECONDS", 0.01)
    queue = IdleQueue(engine=None)
    disk_maintenance.DiskMaintenance(queue, None, cache, DerivedStore(), Mock())
    await asyncio.sleep(0.05)
    assert cache.has_value("block", "key")
    usage = shutil.disk_usage(tmp_path)._replace(free=0)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    async with asyncio.timeout(30):
        while cache.has_value("block", "key"):
            await asyncio.sleep(0.01)
