"""Checks for a forgotten commit share a listing only if it is recent enough for each."""

import asyncio

import pytest

from fewround.coordinator.shared.workers import ConcurrentChecks
from fewround.protocol.shares import Failure
from tests.support.stores import run_in_event_loop

FAILURE = Failure("unavailable", "timed out")


@pytest.mark.parametrize(
    ("first", "expected"),
    [("old", ["old", "second", "second", "third"]), (FAILURE, [FAILURE] * 3 + ["second"])],
)
@run_in_event_loop
async def test_checks_that_arrive_during_a_listing_share_its_failure_or_the_next(first, expected):
    checks, may_end, results = ConcurrentChecks(), asyncio.Event(), [first, "second", "third"]

    async def list_files():
        await may_end.wait()
        return results.pop(0)

    calls = [asyncio.create_task(checks.get_result(list_files)) for _ in range(3)]
    await asyncio.sleep(0)
    may_end.set()
    assert [*await asyncio.gather(*calls), await checks.get_result(list_files)] == expected
