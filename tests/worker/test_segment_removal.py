"""A segment that is removed while a task opens it is not reported as damaged."""

from contextlib import nullcontext

import pytest
from structlog.testing import capture_logs

from fewround.worker.segments.cache import SegmentCache
from tests.support.segment_workers import SegmentWorker
from tests.support.stores import run_in_event_loop


@pytest.mark.parametrize("is_damaged", [False, True])
@run_in_event_loop
async def test_only_a_missing_file_counts_as_damage(tmp_path, monkeypatch, is_damaged):
    worker = SegmentWorker(tmp_path, monkeypatch)
    await worker.run_job(worker.write_months([0], range(2)))
    other_core = SegmentCache(worker.reader, worker.store, 2**30)
    (record,) = other_core.list_records()
    if is_damaged:
        (worker.store.get_segment_path(record.id) / "main").unlink()
    else:
        await worker.engine.remove_segments([record.id])
    with capture_logs() as logs:
        assert other_core.borrow_segment(record, nullcontext) is None
    assert [item["event"] for item in logs] == ["segment_damaged"] * is_damaged
    assert not list(worker.data.root.glob("state/segments/*"))
