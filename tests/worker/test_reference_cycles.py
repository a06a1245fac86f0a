"""A task leaves no reference cycles, which would keep its arrays until a long collection."""

import asyncio
import gc
import threading
import weakref
from contextlib import contextmanager

import pytest

from fewround.passes.pack_request import PackRequest
from fewround.segments.builder import SegmentBuilder
from fewround.segments.format import SegmentHints
from fewround.worker.segments.files import PackingError
from tests.support.segment_workers import SegmentWorker, draw_month, get_path
from tests.support.stores import run_in_event_loop


@contextmanager
def assert_no_cyclic_garbage():
    gc.collect()
    gc.set_debug(gc.DEBUG_SAVEALL)
    try:
        yield
        gc.collect()
        garbage = [x for x in gc.garbage if "fewround" in str(getattr(x, "__module__", ""))]
    finally:
        gc.set_debug(0)
        gc.garbage.clear()
    assert garbage == []


@run_in_event_loop
async def test_round_over_segments_leaves_no_cyclic_garbage(tmp_path, monkeypatch):
    worker = SegmentWorker(tmp_path, monkeypatch)
    ranges, request = worker.write_months([0], range(3)), worker.create_request()
    await worker.commit_rows(ranges)
    for _ in range(2):  # the first pass over a segment loads its kernel
        await worker.run_job(ranges, request)
    with assert_no_cyclic_garbage():
        reply = await worker.service.run_task(worker.create_task(request, ranges))
        worker.end_jobs()
        await worker.wait_for_idle_work()
    assert reply.saved_row_count > 0


@run_in_event_loop
async def test_builds_and_removed_segments_need_no_collection(tmp_path, monkeypatch):
    worker, references, add_batch = (
        SegmentWorker(tmp_path, monkeypatch),
        [],
        SegmentBuilder.add_batch,
    )

    def add_and_record(builder, batch):
        add_batch(builder, batch)
        references.append(weakref.ref(builder._packer or builder))

    monkeypatch.setattr(SegmentBuilder, "add_batch", add_and_record)
    with disable_collections():
        await worker.commit_rows(ranges := worker.write_months([0], range(4)))
        references += map(weakref.ref, worker.engine._segments._list_files())
        worker.write_months([1], range(4))  # a replica
        await worker.run_job(ranges)
        await worker.commit_rows(restated := worker.write_months([0], [3], claim_version=1))
        await worker.remove_files(get_path(0, 0))
        await worker.run_job(ranges[1:3] + restated)
        assert len(worker.records) == 2
        assert [item() for item in references] == [None] * 10


@run_in_event_loop
@pytest.mark.parametrize("error", [None, PackingError, ValueError])
async def test_cancelled_or_failed_build_needs_no_collection(tmp_path, monkeypatch, error):
    worker, is_freed = SegmentWorker(tmp_path, monkeypatch), threading.Event()
    loop = asyncio.get_running_loop()

    def interrupt_build(builder):
        weakref.finalize(builder._packer, is_freed.set)
        if error:
            raise error
        loop.call_soon_threadsafe(call.cancel)
        while True:
            builder._settings.check_interrupt()

    monkeypatch.setattr(SegmentBuilder, "finish", interrupt_build)
    with disable_collections():
        call = asyncio.create_task(worker.commit_rows(worker.write_months([0], range(4))))
        await asyncio.wait([call])
        assert call.cancelled() if error is None else call.result() is None
        assert await asyncio.to_thread(is_freed.wait, 30)


@run_in_event_loop
async def test_build_that_loses_a_file_needs_no_collection(tmp_path, monkeypatch):
    worker, packers, add_batch = SegmentWorker(tmp_path, monkeypatch), [], SegmentBuilder.add_batch

    def add_and_record(builder, batch):
        add_batch(builder, batch)
        packers.append(weakref.ref(builder._packer or builder))

    monkeypatch.setattr(SegmentBuilder, "add_batch", add_and_record)
    ranges = worker.write_months([0], range(4))
    worker.data.write_file(get_path(0, 3), draw_month(0, 3, claim_version=1))
    request = PackRequest(SegmentHints(), frozenset("yabcx"))
    with disable_collections():
        reply = await worker.engine.run_task(worker.create_task(request, ranges))
        assert reply.block_id == ranges[3][0]
        assert [item() for item in packers] == [None] * 3


@contextmanager
def disable_collections():
    gc.disable()
    try:
        yield
    finally:
        gc.enable()
