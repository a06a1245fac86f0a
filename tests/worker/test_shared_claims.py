"""Late claims enter a segment without a copy of its other claims, which idle work makes later."""

import numpy as np
import pytest

from fewround.segments import sparse
from fewround.worker import segment_planner
from fewround.worker.segments import late_claims
from fewround.worker.segments.files import PackingError
from tests.support.segment_workers import ROW_COUNT, SegmentWorker, draw_month, get_path
from tests.support.stores import run_in_event_loop

MONTH_COUNT, SECRET_CLAIM = 8, 123.456789


@pytest.fixture
def create_worker(tmp_path, monkeypatch):
    monkeypatch.setattr(late_claims, "_MINIMUM_SHARED_BYTES", 1)
    return lambda **settings: SegmentWorker(tmp_path, monkeypatch, **settings)


def write_month(worker, month, claim_version=0):
    """The first version of month 2 has a claim that no other file has."""
    columns = draw_month(0, month, claim_version)
    columns["y"] = columns["y"].astype(float)
    columns["y"][7] += SECRET_CLAIM * ((month, claim_version) == (2, 0)) - columns["y"][7]
    return worker.write_files({get_path(0, month): columns})[0]


async def commit_book(worker):
    ranges = [write_month(worker, month) for month in range(MONTH_COUNT)]
    await worker.commit_rows(ranges)
    await worker.run_job(ranges)
    return ranges


async def restate_months(worker, ranges, months, claim_version=1):
    for month in months:
        ranges[month] = write_month(worker, month, claim_version)
    await worker.commit_rows([ranges[month] for month in months], is_large=False)
    return worker.records[-1]


def has_secret_claim(worker):
    paths = (path for item in worker.list_segment_directories() for path in item.iterdir())
    return any(np.float64(SECRET_CLAIM).tobytes() in path.read_bytes() for path in paths)


@run_in_event_loop
@pytest.mark.parametrize("months", [[2], [0, 2, 3], [2, 7]])
@pytest.mark.parametrize("disk_cache_bytes", [None, 0])
async def test_commit_writes_only_the_restated_claims(create_worker, months, disk_cache_bytes):
    worker = create_worker(disk_cache_bytes=disk_cache_bytes)
    ranges = await commit_book(worker)
    (former,) = worker.records
    record = await restate_months(worker, ranges, months)
    assert record.buffers[::2] == former.buffers
    assert record.buffers[1].byte_count < former.buffers[1].byte_count * (len(months) + 1) / 8
    for rows in (ranges, ranges[1:], ranges[2:5]):
        for request in (worker.create_request(), worker.create_request(where="y > 0")):
            assert await worker.run_job(rows, request, waits_for_idle_work=False) == 0
    assert await worker.run_job(ranges) == 0
    (purged,) = worker.records
    assert (len(purged.buffers), purged.buffers[0]) == (2, former.buffers[0])
    assert not has_secret_claim(worker)
    assert await worker.run_job(ranges) == 0


@run_in_event_loop
async def test_shared_claims_survive_a_restart_and_a_further_restatement(
    create_worker, monkeypatch
):
    worker = create_worker()
    ranges = await commit_book(worker)
    with monkeypatch.context() as patch:
        patch.setattr(segment_planner.SegmentPlanner, "retain_jobs", lambda *_: None)
        await restate_months(worker, ranges, [2])
        await worker.restart_process()
        assert await worker.run_job(ranges) == 0
        assert worker.records[-1].replaced_sources
        record = await restate_months(worker, ranges, [2, 5], claim_version=2)
        assert not record.replaced_sources
    assert await worker.run_job(ranges) == 0
    assert not has_secret_claim(worker)


@run_in_event_loop
@pytest.mark.parametrize("can_copy", [True, False])
async def test_replaced_claims_are_erased_without_a_job(create_worker, monkeypatch, can_copy):
    def refuse_copy(*_):
        raise PackingError

    worker = create_worker()
    ranges = await commit_book(worker)
    monkeypatch.setattr(segment_planner.SegmentPlanner, "retain_jobs", lambda *_: None)
    await restate_months(worker, ranges, [2])
    assert has_secret_claim(worker)
    if not can_copy:
        monkeypatch.setattr(sparse.SparseTableWriter, "finish", refuse_copy)
    await worker.follow_removals()
    await worker.wait_for_idle_work()
    assert not has_secret_claim(worker)
    assert bool(await worker.run_job(ranges)) != can_copy


@run_in_event_loop
@pytest.mark.parametrize("is_deleted", [False, True])
async def test_damaged_former_buffer_is_a_miss(create_worker, is_deleted):
    worker = create_worker()
    ranges = await commit_book(worker)
    record = await restate_months(worker, ranges, [2])
    path = worker.store.get_segment_path(record.id) / "former-sparse"
    path.unlink() if is_deleted else path.write_bytes(bytes(64) + b"x" + path.read_bytes()[65:])
    await worker.restart_process()
    assert await worker.run_job(ranges) >= ROW_COUNT
    assert await worker.run_job(ranges) == 0
