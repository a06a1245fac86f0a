"""A task leaves no reference cycles, which would keep its arrays until a long collection."""

import gc

from tests.support.segment_workers import SegmentWorker
from tests.support.stores import run_in_event_loop


@run_in_event_loop
async def test_round_over_segments_leaves_no_cyclic_garbage(tmp_path, monkeypatch):
    worker = SegmentWorker(tmp_path, monkeypatch)
    ranges, request = worker.write_months([0], range(3)), worker.create_request()
    await worker.commit_rows(ranges)
    for _ in range(2):  # the first pass over a segment loads its kernel
        await worker.run_job(ranges, request)
    gc.collect()
    gc.set_debug(gc.DEBUG_SAVEALL)
    try:
        reply = await worker.service.run_task(worker.create_task(request, ranges))
        worker.end_jobs()
        await worker.wait_for_idle_work()
        gc.collect()
        garbage = [x for x in gc.garbage if "fewround" in str(getattr(x, "__module__", ""))]
    finally:
        gc.set_debug(0)
        gc.garbage.clear()
    assert reply.saved_row_count > 0
    assert garbage == []
