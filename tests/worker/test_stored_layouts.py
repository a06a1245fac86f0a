"""Layouts of rows beyond the column cache, on disk. Every task is checked against plain rows."""

import gc
import os

import pytest

from fewround.storage import timed_loads
from fewround.storage.disk_cache import DiskCache
from fewround.worker import layout_plans
from tests.support.stores import run_in_event_loop
from tests.worker.test_layouts import FILE_COUNT, ROW_COUNT, Site, use_small_limits  # noqa: F401

TOTAL = FILE_COUNT * ROW_COUNT


def list_parts(directory):
    gc.collect()
    return sorted(directory.glob("cache/*-temporary"), key=os.path.getsize)


async def create_site(directory, monkeypatch, month_count=None, disk_bytes=None):
    site = Site(directory, monkeypatch, month_count, 0, disk_bytes)
    site.plain_engine._reader = site.data.reader.create_uncached_reader()
    await site.build_layouts(site.create_request())
    monkeypatch.setattr(layout_plans, "_MINIMUM_ROW_COUNT", 10**9)
    return site


@pytest.mark.parametrize("month_count", [1, 12, None])
@run_in_event_loop
async def test_a_layout_that_does_not_fit_is_read_from_disk(tmp_path, monkeypatch, month_count):
    site = await create_site(tmp_path, monkeypatch, month_count)
    for formula in ("y ~ C(a) + C(b) + C(c) + C(d) + x", "y ~ C(b) + log(x)"):
        assert await site.count_layout_rows(site.create_request(formula)) == TOTAL
    row_count = await site.count_layout_rows(site.create_request(), site.ranges[2:])
    assert row_count == (TOTAL - 2 * ROW_COUNT if month_count == 1 else 0)


@run_in_event_loop
async def test_a_pass_loads_each_part_once(tmp_path, monkeypatch):
    site, loads, load_value = await create_site(tmp_path, monkeypatch), [], DiskCache.load_value

    def count_load(*arguments, **options):
        loads.append(arguments)
        return load_value(*arguments, **options)

    monkeypatch.setattr(DiskCache, "load_value", count_load)
    await site.engine.run_task(site.create_task(site.create_request()))
    assert len(loads) == len(list_parts(tmp_path)) > 0


@pytest.mark.parametrize("damage", ["flip", "remove"])
@run_in_event_loop
async def test_a_lost_part_costs_the_layout_and_no_row(tmp_path, monkeypatch, damage):
    site = await create_site(tmp_path, monkeypatch, 1)
    path = list_parts(tmp_path)[0]
    path.write_bytes(path.read_bytes()[:-1] + b"\1")
    if damage == "remove":
        path.unlink()
    await site.count_layout_rows(site.create_request())
    assert await site.count_layout_rows(site.create_request()) == 0
    assert not list_parts(tmp_path)


@run_in_event_loop
async def test_a_full_disk_leaves_no_part(tmp_path, monkeypatch):
    site = await create_site(tmp_path, monkeypatch, 1, 2 * TOTAL)
    assert await site.count_layout_rows(site.create_request()) == 0
    assert not list_parts(tmp_path)


@pytest.mark.parametrize("wait_seconds", [0.0, 1.0])
@run_in_event_loop
async def test_beyond_the_page_cache_it_needs_a_fast_device(tmp_path, monkeypatch, wait_seconds):
    monkeypatch.setattr(timed_loads, "read_memory_limit", lambda: 2**10)
    monkeypatch.setattr(timed_loads._WaitTimer, "has_read_device", lambda _: True)
    monkeypatch.setattr(timed_loads._WaitTimer, "get_seconds", lambda _: wait_seconds)
    site = await create_site(tmp_path, monkeypatch)
    assert await site.count_layout_rows(site.create_request()) == (0 if wait_seconds else TOTAL)
    assert bool(list_parts(tmp_path)) == (not wait_seconds)


@run_in_event_loop
async def test_parts_are_deleted_after_any_of_their_files(tmp_path, monkeypatch):
    site = await create_site(tmp_path, monkeypatch)
    assert list_parts(tmp_path)
    index = site.ranges.index(max(site.ranges))
    (site.data.directory / str(index)).unlink()
    await site.engine.save_columns()
    assert not list_parts(tmp_path)


@run_in_event_loop
async def test_a_later_process_deletes_only_the_parts(tmp_path, monkeypatch):
    site = await create_site(tmp_path, monkeypatch)
    site.disk_cache.save_value("block", "key", 1)
    DiskCache(tmp_path / "cache", None).remove_temporary_values()
    assert not list_parts(tmp_path)
    assert site.disk_cache.has_value("block", "key")
