"""A large request is sent in fragments, without a copy for each connection."""

import asyncio
import os
import socket
import tracemalloc

import aiohttp
from aiohttp import web
from aiohttp.test_utils import TestServer
from msgspec import Raw

from fewround.coordinator.connections.worker_socket import WorkerSocket
from fewround.protocol.codec import encode_value
from fewround.protocol.messages import Cancellation, Task, Token, decode_coordinator_message
from tests.support.stores import run_in_event_loop

TOKEN = Token(1, "job", 2, "")
REQUEST_BYTES = 2**23
CONNECTION_COUNT = 8


@run_in_event_loop
async def test_connections_share_a_request_and_later_messages_follow_it():
    request, workers, reads = Raw(encode_value(os.urandom(REQUEST_BYTES))), asyncio.Queue(), []
    messages = (
        Task(TOKEN, 3, (0, 0.5), "claims", (), request, is_summable=True),
        Cancellation(TOKEN, 3),
    )

    async def accept_worker(handshake):
        worker = WorkerSocket(handshake)
        await worker.answer_handshake(None)
        worker.observe_reads(lambda: reads.append(worker))
        handshake.transport.get_extra_info("socket").setsockopt(
            socket.SOL_SOCKET, socket.SO_SNDBUF, 2**16
        )
        workers.put_nowait(worker)
        await worker.receive_frame()
        return worker.response

    application = web.Application()
    application.router.add_get("/", accept_worker)
    async with TestServer(application) as server, aiohttp.ClientSession() as client:
        url = server.make_url("/")
        clients = [await client.ws_connect(url, max_msg_size=0) for _ in range(CONNECTION_COUNT)]
        senders = [await workers.get() for _ in clients]
        tracemalloc.start()
        for worker in senders:
            assert worker.send_task(messages[0]) > REQUEST_BYTES
            worker.send_frame(encode_value(messages[1]))
        peak_bytes = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
        assert peak_bytes < REQUEST_BYTES
        await senders[0].response.ping()  # between two fragments
        for connection in clients:
            for expected in messages:
                assert decode_coordinator_message(await connection.receive_bytes()) == expected
        assert set(reads) == set(senders)
