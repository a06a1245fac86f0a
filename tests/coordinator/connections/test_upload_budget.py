"""A process receives a bounded amount of large replies at once, and leaves no worker waiting."""

import asyncio
import contextlib

import aiohttp
from aiohttp import web
from aiohttp.test_utils import TestServer

from fewround.coordinator.connections import upload_budget
from fewround.coordinator.connections.upload_budget import Upload, UploadBudget
from fewround.coordinator.connections.worker_socket import WorkerSocket
from fewround.protocol.aggregate import Aggregate
from fewround.protocol.codec import encode_value
from fewround.protocol.messages import (
    MINIMUM_UPLOAD_BYTES,
    Contribution,
    Token,
    UploadRequest,
    decode_coordinator_message,
)
from fewround.worker.uploads import Uploader
from tests.support.stores import run_in_event_loop

REPLY = Contribution(Token(1, "job", 2, ""), 3, 100, 0.25, Aggregate())
CONTENT = bytes(MINIMUM_UPLOAD_BYTES)
TIMEOUT_SECONDS = 30


def start_uploads(count, byte_count=2**20):
    budget, granted = UploadBudget(), []
    uploads = [Upload(byte_count, lambda i=index: granted.append(i)) for index in range(count)]
    for upload in uploads:
        budget.add_upload(upload)
    return budget, uploads, granted


async def wait_until(condition):
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while not condition():
            await asyncio.sleep(0.005)


@run_in_event_loop
async def test_finished_and_withdrawn_uploads_free_their_bytes():
    budget, uploads, granted = start_uploads(20)
    assert granted == list(range(16))
    for index in (16, 0, 0, 1):
        budget.finish_upload(uploads[index])
    assert granted[16:] == [17, 18]


@run_in_event_loop
async def test_uploads_above_the_budget_are_granted_three_at_a_time():
    assert start_uploads(5, 2**27)[2] == [0, 1, 2]


@run_in_event_loop
async def test_stalled_uploads_lose_their_grants_and_complete_ones_keep_them(monkeypatch):
    monkeypatch.setattr(upload_budget, "_STALL_SECONDS", 0)
    _, uploads, granted = start_uploads(20)
    for upload in uploads[2:]:
        upload.is_complete = True
    await wait_until(lambda: len(granted) >= 18)
    await asyncio.sleep(0.05)
    assert granted == list(range(18))


@contextlib.asynccontextmanager
async def serve_uploads(monkeypatch):
    """Yield a function that connects a worker, and the received frames. One upload runs at once."""
    monkeypatch.setattr(upload_budget, "_BUDGET_BYTES", 1)
    monkeypatch.setattr(upload_budget, "_MINIMUM_UPLOAD_COUNT", 1)
    monkeypatch.setattr(upload_budget, "_STALL_SECONDS", 2 * TIMEOUT_SECONDS)
    frames, readers = [], []

    async def receive_frames(request):
        worker = WorkerSocket(request)
        await worker.answer_handshake(None)
        while (content := await worker.receive_frame()) is not None:
            frames.append(content)
        worker.close()
        return worker.response

    async def pass_grants(socket, uploader):
        async for frame in socket:
            await uploader.record_grant(decode_coordinator_message(frame.data))

    async def connect_worker(holds_grant=False):
        socket = await client.ws_connect(server.make_url("/"))
        if holds_grant:
            await socket.send_bytes(encode_value(UploadRequest(1, len(CONTENT))))
            await socket.receive()
        uploader = Uploader(socket.send_bytes)
        readers.append(asyncio.create_task(pass_grants(socket, uploader)))
        return socket, uploader

    application = web.Application()
    application.router.add_get("/", receive_frames)
    async with TestServer(application) as server, aiohttp.ClientSession() as client:
        yield connect_worker, frames


def start_reply(uploader):
    return asyncio.create_task(uploader.send_reply(REPLY, len(CONTENT), lambda: CONTENT))


@run_in_event_loop
async def test_reply_waits_until_the_holder_of_the_grant_disconnects(monkeypatch):
    async with serve_uploads(monkeypatch) as (connect_worker, frames):
        holder, _ = await connect_worker(holds_grant=True)
        socket, uploader = await connect_worker()
        replies = [start_reply(uploader), start_reply(uploader)]
        await wait_until(lambda: uploader.waiting_tasks)
        await socket.send_bytes(b"heartbeat")
        await wait_until(lambda: frames)
        assert frames == [b"heartbeat"]
        assert [(task.index, task.row_count) for task in uploader.waiting_tasks] == [(3, 100)] * 2
        await holder.close()
        await wait_until(lambda: len(frames) == 3 and all(task.done() for task in replies))
        assert frames[1:] == [CONTENT] * 2 and not uploader.waiting_tasks


@run_in_event_loop
async def test_cancelled_reply_is_not_sent_and_returns_its_grant(monkeypatch):
    async with serve_uploads(monkeypatch) as (connect_worker, frames):
        holder, _ = await connect_worker(holds_grant=True)
        (socket, cancelled), (_, other) = await connect_worker(), await connect_worker()
        reply = start_reply(cancelled)
        await wait_until(lambda: cancelled.waiting_tasks)
        await socket.send_bytes(b"heartbeat")
        await wait_until(lambda: frames)  # so its request is the first in the queue
        reply.cancel()
        reply = start_reply(other)
        await holder.close()
        await wait_until(lambda: reply.done() and len(frames) > 1)
        assert frames == [b"heartbeat", CONTENT]
