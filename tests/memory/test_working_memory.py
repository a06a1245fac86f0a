"""A core's peak does not grow with the number of its jobs, tasks or takeovers."""

import asyncio
import gc
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from fewround.passes.pilot.sampling import Sampler, Sampling, Subsample
from fewround.passes.pilot.summary import SummaryRequest
from fewround.resources import measure_private_bytes
from fewround.segments.derived import load_derived
from fewround.worker import engine, working_memory
from fewround.worker.priority import CoreQueue
from tests.support.segment_workers import ROW_COUNT, SegmentWorker, count_resident_bytes
from tests.support.stores import run_in_event_loop

JOB_COUNT = 6


def count_sample_bytes():
    """Return a lower bound of the size of all samples in this process."""
    items = (item for item in gc.get_objects() if type(item) is Subsample)
    return sum(item.intervals.nbytes + item.batch.weights.values.nbytes for item in items)


@pytest.fixture
def create_worker(tmp_path, monkeypatch):
    def create(allowance_bytes, measure_bytes, **settings):
        """The process's memory is the cache's content plus `measure_bytes()`."""
        monkeypatch.setattr(engine, "_MAXIMUM_ALLOWANCE_BYTES", allowance_bytes)
        monkeypatch.setattr(working_memory, "_MEASUREMENT_INTERVAL_SECONDS", 0.0)
        monkeypatch.setattr(working_memory, "_STEP_BYTES", 1)
        monkeypatch.setattr(working_memory, "measure_private_bytes", lambda: 0)
        worker = SegmentWorker(tmp_path, monkeypatch, **settings)
        count_cached_bytes = worker.engine._segments.count_cached_bytes
        monkeypatch.setattr(
            working_memory, "measure_private_bytes", lambda: count_cached_bytes() + measure_bytes()
        )
        return worker

    return create


def create_summary_request(worker):
    sampling = Sampling(
        interval=2, pooled_row_count=4 * ROW_COUNT, minimum_row_count=1, subsample_count=2
    )
    return SummaryRequest(worker.create_request().design, sampling)


@run_in_event_loop
async def test_samples_of_takeovers_are_evicted_and_drawn_again(create_worker):
    gc.collect()
    initial_bytes, allowance_bytes = count_sample_bytes(), 2**20
    worker = create_worker(
        allowance_bytes, lambda: count_sample_bytes() - initial_bytes, cache_bytes=0
    )
    ranges, request = worker.write_months([0], range(2)), create_summary_request(worker)
    tasks = [worker.create_task(request, ranges) for _ in range(JOB_COUNT)]
    parts = [replace(x, ranges=(y,), borrowed_block_ids=y[:1]) for x in tasks for y in ranges]
    first = await worker.engine.run_task(parts[0])
    sample_bytes = count_sample_bytes() - initial_bytes
    assert len(parts) * sample_bytes > 2 * allowance_bytes > 4 * sample_bytes > 0
    for part in parts[1:]:
        await worker.engine.run_task(part)
    assert sample_bytes < count_sample_bytes() - initial_bytes <= allowance_bytes + sample_bytes
    second = await worker.engine.run_task(parts[0])
    assert not first.aggregate.errors
    np.testing.assert_array_equal(first.aggregate.sums, second.aggregate.sums)
    worker.end_jobs()


@pytest.mark.parametrize(("used_bytes", "expected_count"), [(0, JOB_COUNT), (2**30, 1)])
@run_in_event_loop
async def test_scans_take_turns_only_without_a_shortage(
    create_worker, monkeypatch, used_bytes, expected_count
):
    worker = create_worker(2**20, lambda: used_bytes, cache_bytes=0)
    ranges, request = worker.write_months([0], range(4)), create_summary_request(worker)
    samplers, counts = set(), []
    add_batch, create_sample = Sampler.add_batch, Sampler.create_sample

    def record_and_add(sampler, batch, seed):
        add_batch(sampler, batch, seed)
        samplers.add(sampler)
        counts.append(len(samplers))

    def record_and_create(sampler):
        samplers.remove(sampler)
        return create_sample(sampler)

    monkeypatch.setattr(Sampler, "add_batch", record_and_add)
    monkeypatch.setattr(Sampler, "create_sample", record_and_create)
    tasks = [worker.create_task(request, ranges, is_streaming=True) for _ in range(JOB_COUNT)]
    blocker = worker.engine._queue.add_entry((-1, 0.0))
    replies = asyncio.gather(*map(worker.engine.run_task, tasks))
    await asyncio.sleep(0)
    worker.engine._queue.release_entry(blocker)
    assert not any(reply.aggregate.errors for reply in await replies)
    assert max(counts) == expected_count
    worker.end_jobs()


def test_shortage_lets_three_priorities_start_and_a_blocked_task_delays_none():
    queue, entries = CoreQueue(), []
    queue.set_memory_shortage(True)
    for priority in range(3):
        entries.append(queue.add_entry((-priority, 1.0)))
        assert entries[-1].may_proceed.is_set()
        queue.wait_for_core(entries[-1])
    peer, urgent = queue.add_entry((-2, 0.0)), queue.add_entry((-3, 0.0))
    assert [x.may_proceed.is_set() for x in (entries[2], peer, urgent)] == [True, False, False]
    queue.set_blocked(entries[2], True)
    assert urgent.may_proceed.is_set()
    queue.release_entry(urgent)
    assert peer.may_proceed.is_set()


@pytest.mark.parametrize("disk_cache_bytes", [None, 0])
@run_in_event_loop
async def test_working_memory_takes_the_space_of_segments(create_worker, disk_cache_bytes):
    used_bytes, cache_bytes = 0, 2**24
    worker = create_worker(
        2**20, lambda: used_bytes, cache_bytes=cache_bytes, disk_cache_bytes=disk_cache_bytes
    )
    ranges = worker.write_months(range(2), range(4))
    await worker.run_job(ranges)
    assert await worker.run_job(ranges) == 0
    segment_bytes = count_resident_bytes(worker)
    used_bytes = 2**20 + cache_bytes - segment_bytes // 2
    await worker.run_job(ranges, waits_for_idle_work=False)
    assert count_resident_bytes(worker) + worker.reader.cache.used_bytes <= segment_bytes // 2
    await worker.wait_for_idle_work()


@run_in_event_loop
async def test_cache_shrinks_while_other_processes_have_its_memory(create_worker, monkeypatch):
    worker, machine_bytes = create_worker(2**20, lambda: 0), 2**30
    monkeypatch.setattr(
        working_memory,
        "measure_available_bytes",
        lambda: machine_bytes - working_memory.measure_private_bytes(),
    )
    ranges = worker.write_months(range(2), range(4))
    await worker.run_job(ranges)
    segment_bytes = count_resident_bytes(worker)
    for machine_bytes in (2**20 + segment_bytes // 2, 2**30):
        assert await worker.run_job(ranges) == 0
        assert count_resident_bytes(worker) <= machine_bytes - 2**20
    assert count_resident_bytes(worker) == segment_bytes


@run_in_event_loop
async def test_table_is_charged_beside_the_measured_memory(create_worker):
    worker = create_worker(2**20, lambda: 2**24)
    await worker.run_job(worker.write_months([0], [0]))
    capacity_bytes = worker.reader.cache.capacity_bytes
    with worker.engine._segments.reserve_tables(2**22):
        assert worker.reader.cache.capacity_bytes == capacity_bytes - 2**22
    assert worker.reader.cache.capacity_bytes == capacity_bytes


@run_in_event_loop
async def test_shortage_that_no_task_explains_evicts_the_values_of_segments(create_worker):
    used_bytes = 0
    worker = create_worker(2**20, lambda: used_bytes)
    await worker.run_job(worker.write_months([0], [0]))
    (opened,), compute = worker.engine._segments._open.values(), Mock(return_value=b"")
    for used_bytes, expected_count in ((0, 1), (0, 1), (2**30, 2), (2**30, 2)):  # noqa: B007
        worker.engine._working_memory.update_charge()
        load_derived(opened.segment, "key", compute)
        assert compute.call_count == expected_count


def test_private_bytes_include_an_array_once_it_is_written():
    gc.collect()
    initial_bytes = measure_private_bytes()
    array = np.ones(2**27, np.uint8)
    assert measure_private_bytes() - initial_bytes > array.nbytes // 2
