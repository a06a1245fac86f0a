"""The quota of a worker's store, and what it keeps of other code."""

import asyncio
import shutil
from unittest.mock import AsyncMock, Mock

import pytest

from fewround.blocks.caches import derived_store
from fewround.blocks.caches.derived_store import DerivedStore
from fewround.worker import disk_maintenance
from tests.support.stores import run_in_event_loop

BYTE_COUNT, HOUR_SECONDS = 10_000, 3600


def add_segment(store, name):
    """Return whether it fits."""
    if not store.reserve_space(BYTE_COUNT, HOUR_SECONDS):
        return False
    directory = store.create_unfinished_segment()
    (directory / "main").write_bytes(bytes(BYTE_COUNT))
    directory.rename(store.get_segment_path(name))
    return True


def count_bytes(directory):
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


def test_segments_are_private(tmp_path):
    assert add_segment(DerivedStore(tmp_path, None), "a")
    assert (tmp_path / "segments").stat().st_mode & 0o077 == 0


def test_processes_share_the_quota_and_a_full_store_evicts_only_unused_segments(tmp_path):
    stores = [DerivedStore(tmp_path, 1_000_000, 3) for _ in range(3)]
    is_added = [add_segment(stores[index % 3], str(index)) for index in range(200)]
    assert 950_000 < count_bytes(tmp_path) <= 1_030_000
    assert set(stores[0].list_segments()) == {str(i) for i, added in enumerate(is_added) if added}
    for index in range(1, 9):
        stores[0].mark_used(str(index), 2 * HOUR_SECONDS + index)
    assert not stores[0].has_space(20 * BYTE_COUNT, HOUR_SECONDS)
    assert "8" in stores[0].list_segments()
    assert add_segment(stores[0], "new")
    assert {"0", "1", "8"} & set(stores[0].list_segments()) == {"0", "1"}
    assert count_bytes(tmp_path) <= 1_000_000


def test_segments_give_way_to_sums_and_hash_samples(tmp_path):
    store = DerivedStore(tmp_path, 5 * BYTE_COUNT)
    assert all(add_segment(store, str(index)) for index in range(5))
    for path in (tmp_path / "sums/model/entry", tmp_path / "samples/claims"):
        path.parent.mkdir(parents=True)
        path.write_bytes(bytes(BYTE_COUNT))
    assert store.shrink_to_quota()
    assert len(store.list_segments()) == 3
    assert DerivedStore(tmp_path, 0).shrink_to_quota()
    assert not store.list_segments()
    assert count_bytes(tmp_path) == 2 * BYTE_COUNT


def test_a_buffer_that_two_segments_share_counts_once(tmp_path):
    store = DerivedStore(tmp_path, 2 * BYTE_COUNT)
    assert add_segment(store, "a")
    store.get_segment_path("b").mkdir()
    (store.get_segment_path("b") / "main").hardlink_to(store.get_segment_path("a") / "main")
    assert [add_segment(store, name) for name in "cd"] == [True, False]


def test_a_large_disk_that_is_mostly_full_has_a_store(tmp_path, monkeypatch):
    usage = shutil.disk_usage(tmp_path)._replace(total=4 * 10**12, free=10**11)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    assert add_segment(DerivedStore(tmp_path, None), "a")


def test_an_unusable_directory_is_an_empty_store(tmp_path):
    (tmp_path / "file").touch()
    store = DerivedStore(tmp_path / "file", None)
    store.remove_leftovers()
    assert not (store.has_space(1, 0) or store.list_segments() or store.shrink_to_quota())


@pytest.mark.parametrize("capacity_bytes", [None, 10**6])
def test_a_delivery_gets_all_of_the_space_of_the_segments(tmp_path, monkeypatch, capacity_bytes):
    delivered_bytes, usage = 0, shutil.disk_usage(tmp_path)._replace(total=10**6)

    def get_usage(_):
        return usage._replace(free=usage.total - delivered_bytes - count_bytes(tmp_path))

    monkeypatch.setattr(shutil, "disk_usage", get_usage)
    store = DerivedStore(tmp_path, capacity_bytes)
    assert not all(add_segment(store, str(index)) for index in range(100))
    assert count_bytes(tmp_path) > 400_000
    for delivered_bytes in range(0, usage.total, 20_000):
        assert get_usage(tmp_path).free >= 0
        store.shrink_to_quota()
        if delivered_bytes == 500_000:
            assert count_bytes(tmp_path) > 150_000
    assert not count_bytes(tmp_path)
    assert not add_segment(DerivedStore(tmp_path, capacity_bytes), "new")


def test_a_start_removes_unfinished_segments_and_the_caches_of_other_code(tmp_path, monkeypatch):
    for name in ("disk-cache/entry", "sums/model/entry", "warm-up.msgpack", "hashes/claims"):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).touch()
    store = DerivedStore(tmp_path, None)
    store.remove_leftovers()
    assert {path.name for path in tmp_path.iterdir()} == {"code-version", "hashes"}
    add_segment(store, "a")
    store.create_unfinished_segment()
    store.remove_leftovers()
    assert [path.name for path in (tmp_path / "segments").iterdir()] == ["a"]
    monkeypatch.setattr(derived_store, "compute_code_version", lambda: b"other")
    store.remove_leftovers()
    assert not store.list_segments()


@run_in_event_loop
async def test_a_worker_without_jobs_shrinks_its_store(tmp_path, monkeypatch):
    store, planner = DerivedStore(tmp_path, None), AsyncMock(catalog=Mock(records=[]))
    assert add_segment(store, "a")
    monkeypatch.setattr(disk_maintenance, "_CHECK_SECONDS", 0.01)
    maintenance = disk_maintenance.DiskMaintenance(Mock(), store, planner, lambda: False)
    checks = asyncio.create_task(maintenance.run_checks())
    await asyncio.sleep(0.05)
    assert store.list_segments()
    usage = shutil.disk_usage(tmp_path)._replace(free=0)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    async with asyncio.timeout(30):
        while not planner.refresh_catalog.called:
            await asyncio.sleep(0.01)
    assert not store.list_segments()
    checks.cancel()
