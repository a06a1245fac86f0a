"""A short call has the interpreter alone, and a long one does not stall the event loop."""

import asyncio
import threading
from itertools import pairwise

import pytest

from fewround.coordinator import foreground
from fewround.coordinator.foreground import run_in_foreground
from tests.support.stores import run_in_event_loop


@run_in_event_loop
async def test_event_loop_runs_between_calls_and_not_during_a_short_one(monkeypatch):
    monkeypatch.setattr(foreground, "_MAXIMUM_BLOCKING_SECONDS", 60)
    iterations = []

    def read_iteration_counts():
        before = len(iterations)
        threading.Event().wait(0.01)
        return before, len(iterations)

    calls = asyncio.gather(*(run_in_foreground(read_iteration_counts) for _ in range(5)))
    while not calls.done():
        iterations.append(await asyncio.sleep(0))
    assert all(before == after for before, after in calls.result())
    assert all(first < second for (first, _), (second, _) in pairwise(calls.result()))


@run_in_event_loop
async def test_long_call_stops_neither_the_event_loop_nor_later_calls():
    is_released = threading.Event()
    long_call = asyncio.create_task(run_in_foreground(is_released.wait, 60))
    await asyncio.sleep(0)
    with pytest.raises(ZeroDivisionError):
        await run_in_foreground(divmod, 1, 0)
    assert not long_call.done()
    is_released.set()
    assert await long_call


@run_in_event_loop
async def test_call_waits_behind_one_call_of_another_priority():
    order = []
    await asyncio.gather(*(run_in_foreground(order.append, x, priority=x) for x in [-1] * 8 + [9]))
    assert order[:2] == [-1, 9]
