"""A leader between the failure of one of its tasks and the end of its leadership."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from fewround.protocol.messages import Registration
from fewround.store.interface import LeadershipLostError
from fewround.store.sqlite import SqliteStore
from tests.support.leaders import Connection, run_leader
from tests.support.stores import run_in_event_loop


@pytest.mark.parametrize("iteration_count", range(5))
@run_in_event_loop
async def test_a_message_raises_nothing_after_a_failed_write(tmp_path, iteration_count):
    """An error would reach the handler of the worker's socket, which logs its traceback."""
    message_errors = []
    with pytest.raises(ExceptionGroup) as errors:
        async with run_leader(SqliteStore(tmp_path)) as (leader, _):
            leader.workers.record_zone = Mock(return_value=True)
            leader.workers.save_zones = AsyncMock(side_effect=LeadershipLostError("expired"))
            leader.handle_message(Connection(), Registration(None, ()), 0)
            for _ in range(iteration_count):
                await asyncio.sleep(0)
            try:
                leader.handle_message(Connection(), Registration(None, ()), 0)
            except RuntimeError as error:
                message_errors.append(error)
            await asyncio.sleep(0.05)
    assert errors.group_contains(LeadershipLostError)
    assert message_errors == []
