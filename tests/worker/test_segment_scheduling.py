"""Builds that must neither repeat, nor block jobs, nor fail for an overestimate of their size."""

import asyncio

import pytest
from structlog.testing import capture_logs

from fewround.blocks.reading.reader import BlockUnavailableError
from fewround.passes.binding.segment_levels import SegmentLevelsRequest
from fewround.protocol.messages import count_rows
from fewround.segments import record_flow
from fewround.segments.builder import SegmentBuilder
from fewround.worker import segment_packer, segment_planner
from fewround.worker.segments import compaction, groups
from tests.support.blocks import DATASET
from tests.support.segment_workers import ROW_COUNT, SegmentWorker
from tests.support.stores import run_in_event_loop


@run_in_event_loop
async def test_job_that_packs_its_rows_ends_the_build_of_a_restart(tmp_path, monkeypatch):
    worker = SegmentWorker(tmp_path, monkeypatch, disk_cache_bytes=0)
    await worker.commit_rows(ranges := worker.write_months([0], range(4)))
    await worker.run_job(ranges)
    worker.planner._writer.shutdown()
    worker.start_process()
    entry, call = worker.engine._queue.add_entry((5, 0.0)), worker.planner.resume()
    while len(worker.engine._queue._entries) < 2:  # until its build waits for the core
        await asyncio.sleep(0.001)
    worker.decoded_row_count = 0
    template = worker.create_task(worker.create_request(), ranges)
    await worker.planner.pack_rows_now(DATASET, ranges, template)
    assert call.cancelled()
    worker.engine._queue.release_entry(entry)
    await worker.wait_for_idle_work()
    assert worker.decoded_row_count < 2 * count_rows(ranges)
    assert await worker.run_job(ranges) == 0


@run_in_event_loop
@pytest.mark.parametrize("is_long", [False, True])
async def test_long_build_of_a_models_replicas_waits_for_idle_time(tmp_path, monkeypatch, is_long):
    monkeypatch.setattr(segment_planner, "_PROMPT_REPLICA_ROW_COUNT", (4 - is_long) * ROW_COUNT)
    monkeypatch.setattr(segment_planner, "_IDLE_TIMEOUT_SECONDS", 0.5)
    worker = SegmentWorker(tmp_path, monkeypatch)
    await worker.commit_rows(ranges := worker.write_months([0], range(4)))
    await worker.run_job(ranges)
    worker.write_months([1], range(4))
    worker.engine._queue.add_entry((5, 0.0))  # the core is never idle
    template = worker.create_task(worker.create_request(), ())
    await worker.planner.pack_model_replicas(DATASET, template)
    assert len(worker.records) == 2 - is_long
    await asyncio.sleep(0.5 * is_long)
    await worker.planner.pack_model_replicas(DATASET, template)
    assert len(worker.records) == 2


@run_in_event_loop
async def test_new_months_merge_within_a_small_quota_and_a_small_table(tmp_path, monkeypatch):
    worker, cohorts = SegmentWorker(tmp_path, monkeypatch), range(6)
    await worker.commit_rows(ranges := worker.write_months(cohorts, range(6)))
    await worker.run_job(ranges)
    worker.settings["disk_cache_bytes"] = int(3.5 * worker.records[0].byte_count)
    await worker.restart_process()
    monkeypatch.setattr(record_flow.RecordFlow, "_compute_capacity", lambda _: 4 * ROW_COUNT)
    monkeypatch.setattr(compaction, "_JOIN_BYTES_PER_SLOT", 2**30)
    for month in (6, 7):
        await worker.run_job(ranges := ranges + worker.write_months(cohorts, [month]))
        (record,) = worker.records
        assert not record.is_in_memory
        assert record.merged_row_count <= 1.1 * len(cohorts) * ROW_COUNT
        assert await worker.run_job(ranges) == 0


@run_in_event_loop
async def test_join_follows_the_build_that_has_cancelled_it(tmp_path, monkeypatch):
    worker = SegmentWorker(tmp_path, monkeypatch)
    await worker.commit_rows(ranges := worker.write_months([0], range(4)))
    entry = worker.engine._queue.add_entry((5, 0.0))
    await worker.run_job(ranges := ranges + worker.write_months([0], [4]), None, False)
    template = worker.create_task(worker.create_request(), ranges)
    await worker.planner.pack_rows_now(DATASET, ranges, template)
    worker.engine._queue.release_entry(entry)
    await worker.wait_for_idle_work()
    assert [set(record.sources) for record in worker.records] == [set(ranges)]


@run_in_event_loop
async def test_unchanged_jobs_do_not_restart_the_build_of_replicas(tmp_path, monkeypatch):
    worker = SegmentWorker(tmp_path, monkeypatch)
    await worker.commit_rows(ranges := worker.write_months([0], range(2)))
    for _ in range(4):
        await worker.run_job(ranges)
    worker.planner._calls[DATASET, True] = call = asyncio.create_task(asyncio.Event().wait())
    await worker.run_job(ranges)
    assert not call.done()
    await worker.run_job(ranges + worker.write_months([0], [2]))
    assert call.cancelled()


@run_in_event_loop
@pytest.mark.parametrize("timeout_seconds", [0.0, 600.0])
async def test_busy_core_packs_every_month_and_joins_after_a_timeout(
    tmp_path, monkeypatch, timeout_seconds
):
    monkeypatch.setattr(segment_planner, "_IDLE_TIMEOUT_SECONDS", timeout_seconds)
    worker = SegmentWorker(tmp_path, monkeypatch)
    await worker.commit_rows(ranges := worker.write_months([0], range(4)))
    entry = worker.engine._queue.add_entry((5, 0.0))
    async with asyncio.timeout(120):
        for month in (4, 5):
            ranges += worker.write_months([0], [month])
            while await worker.run_job(ranges, waits_for_idle_work=False):
                pass
        while timeout_seconds == 0 and len(worker.records) > 1:
            await worker.run_job(ranges, waits_for_idle_work=False)
    assert min(record.merged_share for record in worker.records) == pytest.approx(
        1 / 4 if timeout_seconds else 1 / 6, rel=0.01
    )
    worker.engine._queue.release_entry(entry)
    await worker.wait_for_idle_work()
    assert len(worker.records) == 1


@run_in_event_loop
@pytest.mark.parametrize("is_packed_by_job", [False, True])
async def test_own_rows_evict_rows_that_have_just_moved_away(
    tmp_path, monkeypatch, is_packed_by_job
):
    monkeypatch.setattr(groups, "TARGET_ROW_COUNT", ROW_COUNT)
    worker = SegmentWorker(tmp_path, monkeypatch)
    await worker.commit_rows(ranges := worker.write_months(range(3), range(6)))
    await worker.run_job(ranges)
    worker.settings["disk_cache_bytes"] = int(3.5 * worker.records[0].byte_count)
    await worker.restart_process()
    ranges = ranges[::3] + worker.write_months([3, 4], range(6))
    if is_packed_by_job:
        worker.planner.cache_row_count = 0
        request = SegmentLevelsRequest(
            (x := worker.create_request().design).specification, x.roles, ()
        )
        await worker.planner.divide_task(worker.create_task(request, ranges), request)
    else:
        await worker.run_job(ranges)
    assert {rows for record in worker.records for rows in record.sources} == set(ranges)
    assert not any(record.is_in_memory for record in worker.records)


@run_in_event_loop
async def test_job_that_ends_during_a_build_does_not_repeat_it(tmp_path, monkeypatch):
    worker, builders, finish = SegmentWorker(tmp_path, monkeypatch), [], SegmentBuilder.finish
    monkeypatch.setattr(SegmentBuilder, "finish", lambda x: builders.append(1) or finish(x))
    task = worker.create_task(worker.create_request(), ranges := worker.write_months([0], range(4)))
    await worker.service.run_task(task)
    entry = worker.engine._queue.add_entry((-1, 0.0))
    call = asyncio.create_task(worker.planner.pack_rows_now(DATASET, ranges, task))
    await asyncio.sleep(0)
    worker.end_jobs()
    await asyncio.sleep(0.1)
    worker.engine._queue.release_entry(entry)
    await call
    await worker.wait_for_idle_work()
    assert len(builders) == len(worker.records) == 1


@run_in_event_loop
async def test_build_that_loses_a_compared_file_logs_no_error(tmp_path, monkeypatch):
    def raise_unavailable(writer, batch):
        raise BlockUnavailableError(batch.block_id, "It has changed since it was hashed.")

    monkeypatch.setattr(segment_packer._GroupWriter, "_read_periods", raise_unavailable)
    worker = SegmentWorker(tmp_path, monkeypatch)
    with capture_logs() as logs:
        await worker.commit_rows(worker.write_months([0], range(4)))
    assert {x["log_level"] for x in logs if x["event"] == "segment_not_built"} == {"info"}
    assert not worker.records
