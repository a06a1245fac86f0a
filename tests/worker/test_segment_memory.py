"""What a worker keeps and reads when its segments and its builders exceed the cache."""

import weakref
from contextlib import nullcontext
from unittest.mock import Mock

import pytest

from fewround.kernels.fused.accumulator import SegmentAccumulator
from fewround.segments import record_flow
from fewround.segments.sampling import sample_rows, sample_uniformly
from fewround.worker.segments import cache, groups, residency, task_memory
from fewround.worker.segments.task_memory import TaskMemory
from tests.support.segment_workers import (
    ROW_COUNT,
    SegmentWorker,
    count_resident_bytes,
    count_text_bytes,
    draw_month,
    record_reads,
)
from tests.support.stores import run_in_event_loop

COHORTS, MONTHS = range(4), range(6)
ARRAY_BYTES = 4 * ROW_COUNT  # about the largest


async def start_worker(tmp_path, monkeypatch, resident_share):
    """Return a worker that can keep that share of its segments, its rows, and their size."""
    monkeypatch.setattr(groups, "TARGET_ROW_COUNT", ROW_COUNT)
    worker = SegmentWorker(tmp_path, monkeypatch)
    await worker.commit_rows(ranges := worker.write_months(COHORTS, MONTHS))
    await worker.run_job(ranges)
    assert len(worker.records) == len(COHORTS)
    byte_count = sum(record.byte_count for record in worker.records) + count_text_bytes(worker)
    worker.settings["cache_bytes"] = int(resident_share * byte_count * 8 / 7)
    await worker.restart_process()
    return worker, ranges, byte_count


@run_in_event_loop
@pytest.mark.parametrize("resident_share", [0.95, 0.8, 0.5])
async def test_pass_reads_only_the_excess_and_a_part_of_it_at_once(
    tmp_path, monkeypatch, resident_share
):
    monkeypatch.setattr(residency, "_RESIDENT_SECONDS", 0.0)  # as after a long pause
    worker, ranges, byte_count = await start_worker(tmp_path, monkeypatch, resident_share)
    excess_bytes, byte_counts = (1 - resident_share) * byte_count, record_reads(monkeypatch)
    for _ in range(3):
        byte_counts.clear()
        assert await worker.run_job(ranges, waits_for_idle_work=False) == 0
        assert excess_bytes <= sum(byte_counts) < excess_bytes + ARRAY_BYTES / 2
        assert count_resident_bytes(worker) <= resident_share * byte_count
    missing = [file.missing_bytes for file in worker.engine._segments._list_files()]
    assert max(missing) < excess_bytes / len(COHORTS) + ARRAY_BYTES


@run_in_event_loop
async def test_takeover_leaves_the_own_arrays_of_a_full_cache(tmp_path, monkeypatch):
    worker, ranges, _ = await start_worker(tmp_path, monkeypatch, 0.9)
    held = worker.write_months([4, 5], MONTHS)
    await worker.run_job(ranges)
    borrowed_ids, byte_counts, totals = tuple(x[0] for x in held), record_reads(monkeypatch), []
    for _ in range(3):
        byte_counts.clear()
        await worker.run_job(ranges, waits_for_idle_work=False)
        totals.append(sum(byte_counts))
        assert await worker.run_job(held, None, False, borrowed_block_ids=borrowed_ids) == 0
    assert max(totals) < totals[0] + ARRAY_BYTES / 2  # the replicas' footers take some memory


@run_in_event_loop
async def test_builders_beyond_their_allowance_evict_segments_until_they_end(tmp_path, monkeypatch):
    worker, ranges, byte_count = await start_worker(tmp_path, monkeypatch, 1.01)
    segments, cache_bytes = worker.engine._segments, worker.settings["cache_bytes"]
    with segments.reserve_memory(cache._BUILD_ALLOWANCE_BYTES):
        assert count_resident_bytes(worker) == byte_count
        with segments.reserve_memory(cache_bytes // 2):
            assert count_resident_bytes(worker) <= cache_bytes // 2 + 1
            assert await worker.run_job(ranges, waits_for_idle_work=False) == 0
            assert count_resident_bytes(worker) <= cache_bytes // 2 + 1
    await worker.run_job(ranges)
    assert count_resident_bytes(worker) == byte_count


@run_in_event_loop
async def test_samples_read_a_part_five_times_however_many_columns_they_have(tmp_path, monkeypatch):
    monkeypatch.setattr(task_memory, "_KEPT_BYTES", 0)
    monkeypatch.setattr(record_flow, "MAXIMUM_PART_SIZE", 2 * record_flow.TILE_ROW_COUNT)
    worker = SegmentWorker(tmp_path, monkeypatch)
    await worker.commit_rows(worker.write_files({str(x): draw_month(x, 0) for x in COHORTS}))
    worker.settings["cache_bytes"] = 2**10
    await worker.restart_process()
    (record,), byte_counts = worker.records, record_reads(monkeypatch)
    with TaskMemory(None, Mock(), nullcontext).activate(nullcontext):
        segment = worker.engine._segments.open_segment(record, nullcontext, False).segment
        is_selected, names = segment.entries.row_counts > 0, segment.plan.list_names("key")
        for name in names:
            assert list(sample_uniformly(segment, is_selected, [name]).batch.columns) == [name]
        assert list(sample_rows(segment, is_selected, 64, names).batch.columns) == names
    assert len(segment.parts) > 1 < len(names)
    assert sum(byte_counts) <= 5 * record.buffers[0].byte_count


@run_in_event_loop
async def test_removed_segment_frees_its_arrays_despite_a_reference(tmp_path, monkeypatch):
    worker, _, _ = await start_worker(tmp_path, monkeypatch, 2)
    files = worker.engine._segments._list_files()
    arrays = [weakref.ref(file.reader.read_array(file.reader.items[0].arrays[0])) for file in files]
    assert all(array() is not None for array in arrays)
    await worker.engine.remove_segments([record.id for record in worker.records])
    assert all(array() is None for array in arrays)


@run_in_event_loop
async def test_rows_that_have_moved_to_another_worker_give_way(tmp_path, monkeypatch):
    worker, ranges, _ = await start_worker(tmp_path, monkeypatch, 0.6)
    await worker.run_job(own := ranges[::2])  # two of the cohorts
    byte_counts = record_reads(monkeypatch)
    assert await worker.run_job(own) == 0
    assert byte_counts == []


@run_in_event_loop
async def test_full_cache_closes_the_replicas_of_an_earlier_takeover(tmp_path, monkeypatch):
    monkeypatch.setattr(residency, "_RESIDENT_SECONDS", 0.0)
    worker, ranges, _ = await start_worker(tmp_path, monkeypatch, 0.9)
    held = worker.write_months([4], MONTHS)
    await worker.run_job(ranges)
    await worker.run_job(held, None, False, borrowed_block_ids=tuple(rows[0] for rows in held))
    await worker.run_job(ranges)
    assert [record.core_index for record in worker.records] == [0] * len(COHORTS) + [None]


@run_in_event_loop
async def test_part_that_a_task_reads_beside_a_builder_evicts_as_much(tmp_path, monkeypatch):
    monkeypatch.setattr(task_memory, "_KEPT_BYTES", 2**16)
    worker, ranges, _ = await start_worker(tmp_path, monkeypatch, 1.01)
    held, add_runs, byte_counts = worker.write_months([4], MONTHS), SegmentAccumulator._add_runs, []
    await worker.run_job(ranges)

    def count_and_sum(*arguments):
        byte_counts.append(count_resident_bytes(worker))
        return add_runs(*arguments)

    monkeypatch.setattr(SegmentAccumulator, "_add_runs", count_and_sum)
    with worker.engine._segments.reserve_memory(cache._BUILD_ALLOWANCE_BYTES):
        await worker.run_job(held, None, False, borrowed_block_ids=tuple(rows[0] for rows in held))
    assert 0 < max(byte_counts) <= worker.settings["cache_bytes"]
