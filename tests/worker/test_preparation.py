"""The stored results that an idle worker computes after a job."""

import asyncio
import time
from unittest.mock import AsyncMock

import numpy as np
from msgspec import Raw
from msgspec.structs import replace

from fewround.blocks.caches import block_results
from fewround.blocks.caches.block_results import BlockResults
from fewround.blocks.caches.derived_store import DerivedStore
from fewround.blocks.caches.registered_sums import list_registered_directories
from fewround.passes.refit.stored_binding import StoredBindingRequest
from fewround.protocol.codec import encode_value
from fewround.protocol.messages import PreparationRequest, Task, Token
from fewround.worker import preparation, segment_builds
from fewround.worker.idle import IdleQueue
from fewround.worker.runner import TaskRunner
from fewround.worker.segment_planner import SegmentPlanner
from tests.support.blocks import DATASET, DataDirectory
from tests.support.designs import create_levels_request
from tests.support.stores import run_in_event_loop


def create_preparation(data, queue, root):
    planner = SegmentPlanner(queue, data.scanner, DerivedStore(), data.root / "usage", 0)
    return preparation.Preparation(data.scanner, queue, root, planner)


def open_results(root, request):
    purpose, key = map(encode_value, (request.get_purpose(), request.get_key()))
    return BlockResults(root, DATASET.encode() + purpose, key, lambda _: True)


@run_in_event_loop
async def test_requested_entries_keep_own_blocks_apart_from_replicas(tmp_path, monkeypatch):
    monkeypatch.setattr(preparation, "_DELAY_SECONDS", 0.0)
    data, root = DataDirectory(tmp_path), tmp_path / "sums"
    for index in range(6):
        data.write_file(str(index), {"y": np.ones(10), "x": np.arange(10) + index})
    ranges = tuple((entry.block_id, 0, 10) for entry in data.scan_files().values())
    queue = IdleQueue(TaskRunner(data.reader, root))
    service, levels = (
        create_preparation(data, queue, root),
        create_levels_request("y ~ x"),
    )
    request = StoredBindingRequest(levels)
    service.retain_jobs({"fit"})
    service.record_task(
        Task(Token(1, "fit", 0, ""), 0, (0, 0.0), DATASET, ranges[::2], Raw(encode_value(levels)))
    )
    service.record_request(PreparationRequest("fit", DATASET, (Raw(encode_value(request)),)))
    service.retain_jobs(set())
    store = open_results(root, request)
    async with asyncio.timeout(60):
        while store.list_missing_ranges(ranges):
            await asyncio.sleep(0.01)
    assert store.is_prepared
    assert store.list_missing_ranges(ranges[::2]) == []
    restarted = create_preparation(data, queue, root)
    assert restarted.own_ranges == {DATASET: list(ranges[::2])}
    path = tmp_path / "own-blocks.msgpack"
    path.write_bytes(path.read_bytes()[:-1] + b"\1")
    assert create_preparation(data, queue, root).own_ranges == {}


@run_in_event_loop
async def test_every_finished_jobs_entries_are_stored_for_the_other_blocks(tmp_path, monkeypatch):
    monkeypatch.setattr(preparation, "_DELAY_SECONDS", 0.0)
    data, root = DataDirectory(tmp_path), tmp_path / "sums"
    for index in range(3):
        data.write_file(
            str(index), {"y": np.ones(10), "x": np.arange(10) + index, "z": np.ones(10)}
        )
    ranges = [(entry.block_id, 0, 10) for entry in data.scan_files().values()]
    queue = IdleQueue(TaskRunner(data.reader, root))
    service, stores = create_preparation(data, queue, root), []
    for job_id, formula in (("first", "y ~ x"), ("second", "y ~ z"), ("repeated", "y ~ x")):
        request = StoredBindingRequest(create_levels_request(formula))
        content = Raw(encode_value(request))
        service.record_task(
            Task(Token(1, job_id, 0, ""), 0, (0, 0.0), DATASET, (ranges[0],), content)
        )
        stores.append(open_results(root, request))
    service.retain_jobs(set())
    async with asyncio.timeout(60):
        while any(store.list_missing_ranges(ranges[1:]) for store in stores):
            await asyncio.sleep(0.01)
    assert data.reader.list_cached_blocks() == set()


@run_in_event_loop
async def test_refit_with_a_next_basis_prepares_the_replicas_at_both_bases(tmp_path, monkeypatch):
    """Two keys with one purpose stand for the bases. One replica arrives after the refit."""
    monkeypatch.setattr(preparation, "_DELAY_SECONDS", 0.0)
    monkeypatch.setattr(StoredBindingRequest, "get_purpose", lambda _: "round")
    data, root = DataDirectory(tmp_path), tmp_path / "sums"
    data.write_file("own", dict.fromkeys("yxz", np.arange(10)))
    [own] = ((entry.block_id, 0, 10) for entry in data.scan_files().values())
    service = create_preparation(data, IdleQueue(TaskRunner(data.reader, root)), root)
    requests = [StoredBindingRequest(create_levels_request(f"y ~ {name}")) for name in "xz"]
    current_request, next_request = (Raw(encode_value(request)) for request in requests)
    service.retain_jobs({"refit"})
    token = Token(1, "refit", 0, "")
    service.record_task(Task(token, 0, (0, 0.0), DATASET, (own,), current_request))
    service.record_request(PreparationRequest("refit", DATASET, (next_request,)))
    service.retain_jobs(set())
    data.write_file("replica", dict.fromkeys("yxz", np.arange(10) + 1))
    [replica] = {(entry.block_id, 0, 10) for entry in data.scan_files().values()} - {own}
    async with asyncio.timeout(60):
        for request, ranges in zip(requests, ([replica], [own, replica]), strict=True):
            while open_results(root, request).list_missing_ranges(ranges):
                await asyncio.sleep(0.01)


@run_in_event_loop
async def test_latest_fits_own_rows_precede_the_backlog_of_earlier_fits(tmp_path, monkeypatch):
    monkeypatch.setattr(preparation, "_DELAY_SECONDS", 0.0)
    data, root = DataDirectory(tmp_path), tmp_path / "sums"
    for index in range(2):
        data.write_file(str(index), dict.fromkeys("yabc", np.arange(10) + index))
    own, replica = ((entry.block_id, 0, 10) for entry in data.scan_files().values())
    queue, is_idle = IdleQueue(TaskRunner(data.reader, root)), asyncio.Event()
    queue.submit_work("earlier work", is_idle.wait)
    service, names, tasks = create_preparation(data, queue, root), {}, []
    run_task = queue.run_task

    async def record_task(task, rank):
        tasks.append((names[bytes(task.request)], *task.ranges))
        return await run_task(task, rank)

    monkeypatch.setattr(queue, "run_task", record_task)
    async with asyncio.timeout(60):
        for name in "abc":
            levels = create_levels_request(f"y ~ {name}")
            content = encode_value(StoredBindingRequest(levels))
            names[content] = name
            token = Token(1, name, 0, "")
            service.record_task(
                Task(token, 0, (0, 0.0), DATASET, (own,), Raw(encode_value(levels)))
            )
            service.record_request(PreparationRequest(name, DATASET, (Raw(content),)))
            while len(service._fit_work) < len(names):
                await asyncio.sleep(0.01)
        is_idle.set()
        while len(tasks) < 6:
            await asyncio.sleep(0.01)
    assert tasks == [(name, rows) for rows in (own, replica) for name in "cba"]


@run_in_event_loop
async def test_registered_model_waits_for_no_idle_work_and_is_never_evicted(tmp_path, monkeypatch):
    monkeypatch.setattr(preparation, "_DELAY_SECONDS", 0.0)
    data, root = DataDirectory(tmp_path), tmp_path / "sums"
    data.write_file("own", dict.fromkeys("yx", np.arange(10)))
    ranges = [(entry.block_id, 0, 10) for entry in data.scan_files().values()]
    queue, ranks = IdleQueue(runner := TaskRunner(data.reader, root)), []
    queue.submit_work("starved work", asyncio.Event().wait)
    run_task = runner.run_task
    monkeypatch.setattr(runner, "run_task", lambda task: ranks.append(task.rank) or run_task(task))
    register = preparation.register_directories
    monkeypatch.setattr(
        preparation, "register_directories", lambda *x: time.sleep(2) or register(*x)
    )
    service = create_preparation(data, queue, root)
    request = StoredBindingRequest(create_levels_request("y ~ x"))
    requests, store = (Raw(encode_value(request)),), open_results(root, request)
    service.record_request(PreparationRequest("fit", DATASET, requests, "a", (), frozenset("a")))
    async with asyncio.timeout(60):
        while store.list_missing_ranges(ranges):
            await asyncio.sleep(0.01)
        assert ranks == [(0, 0.0)]

        monkeypatch.setattr(block_results, "_MAXIMUM_SPACE_SHARE", 0.0)
        BlockResults(root, b"other", b"first", lambda _: True).mark_used()
        assert store.list_missing_ranges(ranges) == []
        service.record_request(PreparationRequest("", DATASET, (), model_names=frozenset()))
        while list_registered_directories(root):
            await asyncio.sleep(0.01)
    BlockResults(root, b"other", b"second", lambda _: True).mark_used()
    assert store.list_missing_ranges(ranges) == ranges


@run_in_event_loop
async def test_replicas_get_sums_only_once_their_build_has_failed(tmp_path, monkeypatch):
    monkeypatch.setattr(segment_builds, "MINIMUM_ROW_COUNT", 1)
    data, root = DataDirectory(tmp_path), tmp_path / "sums"
    data.write_file("replica", {"y": np.ones(10), "x": np.arange(10)})
    ranges = [(entry.block_id, 0, 10) for entry in data.scan_files().values()]
    service = create_preparation(data, IdleQueue(TaskRunner(data.reader, root)), root)
    request = StoredBindingRequest(create_levels_request("y ~ x"))
    await service._prepare_replicas(DATASET, Raw(encode_value(request)), [])
    assert open_results(root, request).list_missing_ranges(ranges) == ranges
    await service._segments._pack_replicas(DATASET)  # the store has no space
    await service._prepare_replicas(DATASET, Raw(encode_value(request)), [])
    assert open_results(root, request).list_missing_ranges(ranges) == []


def create_task(job_id, ranges, borrowed=(), content=None):
    content = content or Raw(encode_value(create_levels_request("y ~ x")))
    task = Task(Token(1, job_id, 0, ""), 0, (0, 0.0), DATASET, tuple(ranges), content)
    return replace(task, borrowed_block_ids=tuple(rows[0] for rows in borrowed))


def write_ranges(data, count):
    for index in range(count):
        data.write_file(str(index), {"y": np.ones(10), "x": np.arange(10) + index})
    return [(entry.block_id, 0, 10) for entry in data.scan_files().values()]


async def wait_for_idle_work(queue):
    async with asyncio.timeout(60):
        while queue._calls:
            await asyncio.sleep(0.01)


@run_in_event_loop
async def test_hedges_do_not_replace_the_own_rows(tmp_path, monkeypatch):
    monkeypatch.setattr(preparation, "_DELAY_SECONDS", 0.0)
    data, root = DataDirectory(tmp_path), tmp_path / "sums"
    ranges, queue = write_ranges(data, 5), IdleQueue(TaskRunner(data.reader, root))
    service, own, others = create_preparation(data, queue, root), ranges[:2], ranges[2:]
    for job_id, tasks in (("both", [own, others, own[:1]]), ("only a hedge", [others])):
        for rows in tasks:
            service.record_task(create_task(job_id, rows, others if rows is others else ()))
        service.retain_jobs(set())
        await wait_for_idle_work(queue)
        assert service.own_ranges == {DATASET: own}


@run_in_event_loop
async def test_models_are_summed_for_planned_rows_until_their_owner_returns(tmp_path, monkeypatch):
    """The other rows stand for packed replicas, which get no sums."""
    monkeypatch.setattr(preparation, "_DELAY_SECONDS", 0.0)
    monkeypatch.setattr(preparation.Preparation, "_prepare_replicas", AsyncMock())
    data, root = DataDirectory(tmp_path), tmp_path / "sums"
    ranges, queue = write_ranges(data, 4), IdleQueue(TaskRunner(data.reader, root))
    service, (own, moved, lent, other) = create_preparation(data, queue, root), ranges

    async def run_night(formula, borrowed):
        request = StoredBindingRequest(create_levels_request(formula))
        service.record_task(create_task(formula, [own, *borrowed], borrowed))
        content = Raw(encode_value(request))
        service.record_request(PreparationRequest(formula, DATASET, (content,), "model"))
        await wait_for_idle_work(queue)
        return open_results(root, request)

    results = await run_night("y ~ x", [other])  # a hedge
    assert results.list_missing_ranges(ranges) == [moved, lent, other]
    service.record_plan(DATASET, [own, moved, lent], [lent[0]])
    await wait_for_idle_work(queue)
    assert results.list_missing_ranges(ranges) == [other]
    assert service.own_ranges == {DATASET: [own, moved]}
    assert (await run_night("x ~ y", [lent])).list_missing_ranges(ranges) == [moved, other]
    assert (await run_night("y ~ I(2 * x)", [])).list_missing_ranges(ranges) == [moved, lent, other]
