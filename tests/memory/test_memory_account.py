"""The leader's account grants what fits, and no sequence of requests makes it wait for ever."""

import asyncio
import random
from unittest.mock import Mock

import pytest

from fewround.coordinator import memory_account, result_memory
from fewround.coordinator.core import events
from fewround.coordinator.core.admission import MAXIMUM_RUNNING_JOB_COUNT
from fewround.coordinator.jobs import job_memory
from fewround.coordinator.memory_account import MemoryKind, Reservation, get_memory_account
from tests.support.core_scenarios import Scenario
from tests.support.stores import run_in_event_loop

CAPACITY = memory_account._CAPACITY_BYTES
SMALL = memory_account._MAXIMUM_SMALL_BYTES


def request_bytes(byte_count, priority=0, kind=MemoryKind.JOB):
    reservation = Reservation(get_memory_account(), kind, priority)
    reservation.request_bytes(int(byte_count))
    return reservation


@run_in_event_loop
async def test_large_requests_are_granted_by_priority_and_then_in_order():
    holder = request_bytes(0.7 * CAPACITY)
    first, medium = request_bytes(0.9 * CAPACITY), request_bytes(0.2 * CAPACITY)
    urgent = request_bytes(0.9 * CAPACITY, priority=1)
    for expected in (urgent, first, medium):
        assert expected.byte_count == 0
        holder.reduce_bytes(0)
        assert get_memory_account().used_bytes == expected.byte_count > 0
        holder = expected


@run_in_event_loop
async def test_small_jobs_and_documents_do_not_wait_for_large_jobs():
    request_bytes(2 * CAPACITY)
    assert request_bytes(CAPACITY).grant
    assert request_bytes(SMALL, priority=-1).byte_count == SMALL
    assert request_bytes(2 * SMALL, kind=MemoryKind.DOCUMENT).byte_count == 2 * SMALL
    assert request_bytes(2 * SMALL, kind=MemoryKind.DOCUMENT).grant
    assert get_memory_account().take_optional_bytes(2**28)
    assert not get_memory_account().take_optional_bytes(1)


@run_in_event_loop
async def test_holder_gets_the_priority_of_a_request_that_waits_for_it():
    holder, priorities = request_bytes(CAPACITY, priority=-5), []
    holder.raise_priority = priorities.append
    for priority in (-9, 100, 50):
        request_bytes(CAPACITY, priority)
    await asyncio.sleep(0)
    assert priorities == [100]


@run_in_event_loop
async def test_job_that_waits_for_its_acceptance_does_not_block_others_for_ever(monkeypatch):
    monkeypatch.setattr(job_memory, "_IDLE_SECONDS", 0.01)
    early = job_memory.JobMemory(Mock(), "early", 0)
    await early.reserve_bytes(CAPACITY)
    first, second = request_bytes(CAPACITY), request_bytes(CAPACITY)
    with early.allow_idling():
        await asyncio.wait_for(first.grant, 60)
    assert (first.byte_count, second.byte_count) == (CAPACITY, 0)


@run_in_event_loop
async def test_delayed_job_leaves_room_for_another_until_its_next_step():
    driver = Mock(core=Mock(jobs={"delayed": Mock(delay_reason="unreachable_blocks")}))
    delayed = job_memory.JobMemory(driver, "delayed", 0)
    await delayed.reserve_bytes(int(0.7 * CAPACITY))
    other = request_bytes(0.7 * CAPACITY)
    await delayed.wait_for_exchange(asyncio.wait_for(other.grant, 60), discard_program := Mock())
    discard_program.assert_not_called()
    driver.wait_for_start = lambda _: asyncio.Event().wait()
    step = asyncio.create_task(delayed.reserve_bytes(0))
    await asyncio.sleep(0)
    assert not step.done()
    other.reduce_bytes(0)
    await step
    assert get_memory_account().used_bytes == int(0.7 * CAPACITY)


@pytest.mark.parametrize("is_waiter_delayed", [False, True])
@pytest.mark.parametrize(("job_count", "byte_count"), [(2, int(0.7 * CAPACITY)), (64, SMALL)])
@run_in_event_loop
async def test_delayed_jobs_leave_room_for_a_job_on_another_dataset(
    monkeypatch, job_count, byte_count, is_waiter_delayed
):
    monkeypatch.setattr(job_memory, "_DELAY_POLL_SECONDS", 0.001)
    exchanges, discard_program = [], Mock()
    for _ in range(job_count):
        driver = Mock(core=Mock(jobs={"job": Mock(delay_reason="unreachable_blocks")}))
        delayed = job_memory.JobMemory(driver, "job", 0)
        delayed._peak_bytes = byte_count
        delayed.reservation.request_bytes(byte_count // 4)
        exchange = delayed.wait_for_exchange(asyncio.Event().wait(), discard_program)
        exchanges.append(asyncio.create_task(exchange))
    waiter = request_bytes(byte_count)
    waiter.is_delayed = lambda: is_waiter_delayed
    await asyncio.wait([waiter.grant], timeout=0.1 if is_waiter_delayed else 60)
    assert (waiter.grant is None) == discard_program.called == (not is_waiter_delayed)
    assert get_memory_account().used_bytes <= CAPACITY


@run_in_event_loop
async def test_brief_delays_discard_a_program_only_a_few_times():
    driver = Mock(core=Mock(jobs={"job": Mock(delay_reason="unreachable_blocks")}))
    delayed, discard_program = job_memory.JobMemory(driver, "job", 0), Mock()

    async def delay_exchange():
        for _ in range(20):
            delayed._delay_timer.cancel()
            delayed._reduce_if_delayed(discard_program)

    for _ in range(10):
        await delayed.reserve_bytes(CAPACITY)
        with request_bytes(CAPACITY):
            await delayed.wait_for_exchange(delay_exchange(), discard_program)
    assert discard_program.call_count == 3


@run_in_event_loop
async def test_stalled_transfer_loses_its_reservation(monkeypatch):
    monkeypatch.setattr(result_memory, "TRANSFER_TIMEOUT_SECONDS", 0.01)
    await result_memory.reserve_transfer(CAPACITY)
    release_bytes = await asyncio.wait_for(result_memory.reserve_transfer(CAPACITY), 60)
    release_bytes()
    assert get_memory_account().used_bytes == 0


@pytest.mark.parametrize("seed", range(20))
@run_in_event_loop
async def test_growing_and_cancelled_reservations_all_end(seed, monkeypatch):
    monkeypatch.setattr(memory_account, "_MINIMUM_TRIMMED_BYTES", 2**62)
    generator, account, peaks = random.Random(seed), get_memory_account(), []

    async def run_user():
        kind, priority = generator.choice(list(MemoryKind)), generator.randrange(3)
        with Reservation(account, kind, priority) as reservation:
            for _ in range(generator.randrange(1, 5)):
                limit = generator.choice([SMALL, SMALL, CAPACITY // 4, CAPACITY])
                await reservation.reserve_bytes(byte_count := generator.randrange(limit))
                assert reservation.byte_count >= byte_count
                peaks.append(account.used_bytes)
                for _ in range(generator.randrange(5)):
                    await asyncio.sleep(0)
                if generator.random() < 0.1:
                    generator.choice(tasks).cancel()

    tasks = [asyncio.create_task(run_user()) for _ in range(200)]
    for _ in range(10_000):
        await asyncio.sleep(0)
    assert all(task.done() and (task.cancelled() or not task.exception()) for task in tasks)
    assert account.used_bytes == 0
    assert max(peaks) < (len(MemoryKind) + 2) * CAPACITY


def open_waiting_jobs(scenario, count, **fields):
    job_ids = [f"waiter-{index}" for index in range(count)]
    for job_id in job_ids:
        scenario.open_job(job_id, **fields)
        if scenario.core.jobs[job_id].is_started:
            scenario.handle_event(events.JobPaused(job_id, is_paused=True, waits_for_memory=True))
    return job_ids


def test_jobs_that_wait_for_memory_hold_up_new_jobs_but_not_the_holder():
    scenario = Scenario(only="abcd")
    scenario.start_exchange(job_id="holder")
    job_ids = open_waiting_jobs(scenario, 20, priority=1)
    scenario.advance_time(1)
    assert sum(scenario.core.jobs[x].is_started for x in job_ids) == MAXIMUM_RUNNING_JOB_COUNT
    scenario.outputs.clear()
    scenario.complete_task("only")
    assert [(type(x), x.job_id) for x in scenario.outputs] == [(events.ResumeProgram, "holder")]


def test_jobs_that_wait_for_the_memory_of_a_delayed_job_time_out_with_it():
    scenario = Scenario(first="ab", second="cd")
    scenario.start_exchange(job_id="holder")
    job_ids = open_waiting_jobs(scenario, 20, delay_timeout=5)
    scenario.paused.add("second")
    scenario.handle_event(events.WorkerDisconnected("second"))
    scenario.outputs.clear()
    scenario.advance_time(15)
    assert {(type(x), x.job_id) for x in scenario.outputs} == {
        (events.RefuseJob, job_id) for job_id in job_ids
    }
