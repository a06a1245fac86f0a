"""How fast the port accepts, and which workers keep a direct connection beside relays."""

import asyncio
import socket
from contextlib import ExitStack
from unittest.mock import AsyncMock, Mock

import pytest
import uvloop

from fewround.cluster.ports import reserve_ports
from fewround.coordinator.relays import listener
from fewround.protocol.messages import CONNECT_PATH
from tests.support.stores import run_in_event_loop


@pytest.mark.parametrize(
    ("is_idle", "arrival_seconds", "expected_count"),
    [(True, 600, 0), (False, 600, 3), (True, -1, 3)],
)
@run_in_event_loop
async def test_only_new_direct_connections_of_an_idle_coordinator_end(
    monkeypatch, is_idle, arrival_seconds, expected_count
):
    """`expected_count` connections stay direct."""
    monkeypatch.setattr(listener, "_DIRECT_WORKER_COUNT", 3)
    monkeypatch.setattr(listener, "_ARRIVAL_SECONDS", arrival_seconds)
    monkeypatch.setattr(listener, "count_usable_cores", lambda: 8)
    monkeypatch.setattr(listener, "serve_socket", AsyncMock())
    coordinator = Mock(configuration=Mock(relay_count=None), is_idle=lambda: is_idle)
    router = listener._Listener(coordinator, Mock(), Mock(), None)
    router._transfer_socket = AsyncMock(return_value=True)
    with ExitStack() as stack:
        pairs = [tuple(map(stack.enter_context, socket.socketpair())) for _ in range(7)]
        for worker, accepted in pairs:
            worker.sendall(f"GET {CONNECT_PATH}?".encode())
            await router._route_socket(accepted)
        assert router._transfer_socket.call_count == 4
        assert sum(is_open(worker) for worker, _ in pairs[:3]) == expected_count
    assert coordinator.extend_reconnect_grace.called == (not expected_count)


def test_burst_of_connections_takes_few_iterations_of_the_event_loop(monkeypatch):
    async def accept_connections(stack):
        (port,) = stack.enter_context(reserve_ports(1))
        configuration = Mock(host="127.0.0.1", port=port, relay_count=0, certificate_file=None)
        async with listener.open_listener(Mock(configuration=configuration), Mock(), Mock()):
            for _ in range(100):
                stack.enter_context(socket.create_connection(("127.0.0.1", port)))
            for _ in range(20):
                await asyncio.sleep(0)
            for call in serve_socket.call_args_list:
                call.args[-1].close()

    monkeypatch.setattr(listener, "serve_socket", serve_socket := AsyncMock())
    with ExitStack() as stack:
        uvloop.run(accept_connections(stack))
    assert serve_socket.call_count == 100


def is_open(stream):
    try:
        return bool(stream.recv(1, socket.MSG_DONTWAIT))
    except BlockingIOError:
        return True
