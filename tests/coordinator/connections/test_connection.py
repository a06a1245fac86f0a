"""Large inventories are dispatched one at a time, and in order with their worker's replies."""

import asyncio
import socket
from itertools import pairwise
from unittest.mock import AsyncMock, Mock

import pytest
import uvloop
from aiohttp import web

from fewround.coordinator.connections.connection import DirectConnection
from fewround.coordinator.connections.worker_socket import WorkerSocket, serve_socket, start_runner
from fewround.protocol.codec import encode_value
from fewround.protocol.datasets import FileEntry, Inventory
from fewround.protocol.file_table import compute_files_digest
from fewround.protocol.messages import Heartbeat, InventoryDelta, ScanReply
from tests.support.stores import run_in_event_loop

FILES = tuple(FileEntry(f"{index:04d}", f"{index:032x}", 1) for index in range(1000))
LARGE_REPLY = ScanReply(1, "claims", None, "large", Inventory(FILES))
SMALL_REPLY = ScanReply(2, "claims", None, "large", None)


def start_connection(messages, handle_message):
    """None in `messages` closes the connection."""
    frames = asyncio.Queue()
    for message in messages:
        frames.put_nowait(message and encode_value(message))
    socket = Mock(receive_frame=frames.get, close=lambda: frames.put_nowait(None))
    receiving = DirectConnection(socket).receive_messages(lambda x, _: handle_message(x))
    return asyncio.create_task(receiving)


@run_in_event_loop
async def test_event_loop_runs_between_large_inventories_and_only_heartbeats_overtake():
    messages, received = [LARGE_REPLY, SMALL_REPLY, Heartbeat()], [[] for _ in range(5)]
    tasks = [start_connection(messages, each.append) for each in received]
    counts = []
    for _ in range(100):
        await asyncio.sleep(0)
        counts.append(sum(len(each) > 1 for each in received))
    assert received == [[Heartbeat(), LARGE_REPLY, SMALL_REPLY]] * 5
    assert max(after - before for before, after in pairwise([0, *counts])) == 1
    assert not any(task.done() for task in tasks)


@pytest.mark.parametrize(
    ("added", "removed", "expected"), [(20, 0, 1), (0, 20, 1), (10, 10, 1), (2, 2, 5)]
)
@run_in_event_loop
async def test_event_loop_runs_between_short_deltas_with_many_changes(added, removed, expected):
    """`expected` is the highest count of deltas in one iteration of the event loop."""
    first = ScanReply(1, "claims", None, "first", Inventory(FILES[:removed]))
    files, paths = FILES[removed : removed + added], tuple(x.path for x in FILES[:removed])
    delta = InventoryDelta("first", paths, compute_files_digest(files))
    second = ScanReply(2, "claims", None, "second", Inventory(files), delta=delta)
    queues, received, counts = [asyncio.Queue() for _ in range(5)], [], []
    connections = [DirectConnection(Mock(receive_frame=queue.get)) for queue in queues]
    receiving = [x.receive_messages(lambda reply, _: received.append(reply)) for x in connections]
    tasks = list(map(asyncio.create_task, receiving))
    for reply in (first, second):
        received.clear()
        counts = [0]
        for queue in queues:
            queue.put_nowait(encode_value(reply))
        for _ in range(50):
            await asyncio.sleep(0)
            counts.append(len(received))
    assert [tuple(reply.inventory.files) for reply in received] == [files] * 5
    assert max(after - before for before, after in pairwise(counts)) == expected
    assert not any(task.done() for task in tasks)


@run_in_event_loop
async def test_nothing_is_dispatched_after_a_closure_or_an_invalid_delta():
    delta = InventoryDelta("unknown", (), 0)
    invalid = ScanReply(1, "claims", None, "next", Inventory(FILES), delta=delta)
    received = []
    await start_connection([LARGE_REPLY, None], received.append)
    await start_connection([invalid, SMALL_REPLY], received.append)
    for _ in range(10):
        await asyncio.sleep(0)
    assert received == []


@run_in_event_loop
async def test_part_of_a_message_counts_as_a_heartbeat():
    socket, received = Mock(receive_frame=asyncio.Queue().get), asyncio.Queue()
    socket.observe_reads.side_effect = lambda on_read: on_read()
    receiving = DirectConnection(socket).receive_messages(lambda x, _: received.put_nowait(x))
    task = asyncio.create_task(receiving)
    assert await asyncio.wait_for(received.get(), 30) == Heartbeat(is_uploading=True)
    task.cancel()


@run_in_event_loop
async def test_connection_that_closes_during_its_handshake_is_no_internal_error():
    socket = WorkerSocket(Mock(query={}, headers={}))
    socket.response = Mock(prepare=AsyncMock(side_effect=ConnectionResetError))
    assert await socket.answer_handshake(None) is not None


@pytest.mark.parametrize("iteration_count", range(1, 6))
def test_shutdown_during_the_acceptance_of_a_socket_logs_no_traceback(iteration_count, caplog):
    async def answer_request(_):
        return web.Response()

    async def cancel_acceptance():
        (application := web.Application()).add_routes([web.get("/", answer_request)])
        runner, (accepted, peer) = await start_runner(application), socket.socketpair()
        with peer:
            peer.sendall(b"GET / HTTP/1.1\r\nHost: x\r\n\r\n")
            task = asyncio.create_task(serve_socket(runner, None, accepted))
            for _ in range(iteration_count):
                await asyncio.sleep(0)
            task.cancel()
            await asyncio.sleep(0.01)
            await runner.cleanup()

    uvloop.run(cancel_acceptance())
    assert not caplog.records
