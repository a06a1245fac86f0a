"""Which workers keep a direct connection once a cluster needs relays."""

import socket
from contextlib import ExitStack
from unittest.mock import AsyncMock, Mock

import pytest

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


def is_open(stream):
    try:
        return bool(stream.recv(1, socket.MSG_DONTWAIT))
    except BlockingIOError:
        return True
