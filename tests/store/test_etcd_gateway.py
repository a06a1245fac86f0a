import asyncio
from base64 import b64decode, b64encode

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from fewround.store import etcd_gateway
from fewround.store.etcd import EtcdStore
from fewround.store.interface import StoreUnavailableError
from tests.support.stores import run_in_event_loop


@run_in_event_loop
async def test_burst_uses_few_connections_and_leaves_a_failed_member_once(monkeypatch):
    gateway = etcd_gateway.EtcdGateway(["failed", "healthy"], None)
    urls, open_counts, open_count = [], [], 0

    async def send_request(url, body, timeout):
        nonlocal open_count
        urls.append(url)
        open_counts.append(open_count := open_count + 1)
        await asyncio.sleep(0)
        open_count -= 1
        if url.startswith("failed"):
            raise StoreUnavailableError("no answer")
        return body

    monkeypatch.setattr(gateway, "_send_request", send_request)
    replies = await asyncio.gather(*(gateway.read_range([x]) for x in range(50)))
    assert replies == [b"[%d]" % index for index in range(50)]
    limit = etcd_gateway._MAXIMUM_ATTEMPT_COUNT
    assert (max(open_counts), urls.count("failed/v3/kv/range")) == (limit, limit)


@run_in_event_loop
async def test_queued_reads_delay_no_write(monkeypatch):
    gateway = etcd_gateway.EtcdGateway(["member"], None)
    reads_may_end = asyncio.Event()

    async def send_request(url, body, timeout):
        if url.endswith("range"):
            await reads_may_end.wait()
        return url

    monkeypatch.setattr(gateway, "_send_request", send_request)
    reads = asyncio.gather(*(gateway.read_range({}) for _ in range(50)))
    await asyncio.sleep(0)
    assert await asyncio.wait_for(gateway.call_method("kv/txn"), 60) == "member/v3/kv/txn"
    reads_may_end.set()
    await reads


@pytest.mark.parametrize("direction", ["upload", "download"])
@run_in_event_loop
async def test_transfer_may_take_longer_than_the_timeout_of_its_call(direction):
    async def answer_slowly(request):
        await request.read()
        await asyncio.sleep(0.8 * (direction == "upload"))
        await (response := web.StreamResponse()).prepare(request)
        for _ in range(16):
            await response.write(b" ")
            await asyncio.sleep(0.05 * (direction == "download"))
        await response.write(b"{}")
        return response

    async with RawTestServer(answer_slowly) as server:
        gateway = etcd_gateway.EtcdGateway([str(server.make_url(""))], None)
        request = {"value": bytes(500_000 * (direction == "upload"))}
        assert await gateway.call_method("kv/put", request, timeout=0.4) == {}
        await gateway.close()


@run_in_event_loop
async def test_range_is_read_in_pages_that_fit_the_gateways_limit():
    keys = [f"{index:03}" for index in range(70)]

    async def read_range(request):
        """Answer as etcd 3.4.16 does for values of 256 KiB."""
        fields = await request.json()
        rest = [x for x in keys if f"fewround/data/{x}".encode() >= b64decode(fields["key"])]
        if len(page := rest[: fields["limit"]]) >= 16:
            message = f"grpc: received message larger than max ({len(page) << 18} vs. 4194304)"
            return web.json_response({"message": message, "code": 8}, status=429)
        entries = [{"key": b64encode(f"fewround/data/{x}".encode()).decode()} for x in page]
        return web.json_response({"header": {"revision": 1}, "kvs": entries, "more": page != rest})

    async with RawTestServer(read_range) as server:
        store = EtcdStore([str(server.make_url(""))])
        assert [x async for page in store.iterate_range("", "a", 64) for x, _ in page] == keys
        await store.close()
