"""A closed connection cancels a request that only waits, and no request that writes."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import web

from fewround.coordinator.connections.worker_socket import start_runner
from fewround.coordinator.errors import ApiError
from fewround.coordinator.http.middleware import COORDINATOR, require_leader, shield_handler
from fewround.coordinator.leadership.leader import Access
from fewround.node import defer_cancellation
from tests.support.stores import run_in_event_loop


@pytest.mark.parametrize(
    ("method", "route", "expected"),
    [
        ("GET", "/readyz", "cancelled"),
        ("GET", "/v1/jobs/{job_id}/result", "cancelled"),
        ("DELETE", "/v1/jobs/{job_id}", "completed"),
        ("POST", "/v1/jobs", "completed"),
    ],
)
@run_in_event_loop
async def test_outcome_of_a_handler_whose_client_has_left(method, route, expected):
    has_started, outcome = asyncio.Event(), asyncio.get_running_loop().create_future()

    async def wait_for_disconnection(request):
        has_started.set()
        try:
            while request.transport is not None:
                await asyncio.sleep(0.01)
            await asyncio.sleep(0.01)
        except asyncio.CancelledError:
            outcome.set_result("cancelled")
            raise
        outcome.set_result("completed")
        return web.Response()

    application = web.Application(middlewares=[shield_handler])
    application.router.add_route(method, route, wait_for_disconnection)
    runner = await start_runner(application, cancels_handlers=True)
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    _, writer = await asyncio.open_connection(*runner.addresses[0])
    writer.write(f"{method} {route.format(job_id=1)} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
    await has_started.wait()
    writer.close()
    assert await outcome == expected
    await runner.cleanup()


@run_in_event_loop
async def test_connection_that_closes_within_the_body_is_no_internal_error():
    request = Mock(
        app={COORDINATOR: Mock()}, query={}, read=AsyncMock(side_effect=ConnectionResetError)
    )
    request.clone.return_value = request
    with pytest.raises(ApiError) as raised:
        await require_leader(Mock(query=()), Access.CURRENT)(request)
    assert raised.value.code == "invalid_request"


@run_in_event_loop
async def test_deferred_cancellation_waits_for_the_operation():
    may_end = asyncio.Event()
    task = asyncio.create_task(defer_cancellation(may_end.wait()))
    await asyncio.sleep(0)
    task.cancel()
    await asyncio.wait([task], timeout=0.05)
    assert not task.done()
    may_end.set()
    with pytest.raises(asyncio.CancelledError):
        await task
