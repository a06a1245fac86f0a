"""The download of a result is charged at its real size, once, until it has been sent."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from fewround.coordinator import memory_account, result_memory
from fewround.coordinator.http.downloads import create_result_response
from fewround.coordinator.memory_account import get_memory_account
from tests.support.stores import run_in_event_loop

CONTENT = bytes(range(256)) * 2**12


async def start_download(job_id, load, block_count=10_000):
    dataset = Mock(snapshots={"1": Mock(summary=Mock(block_count=block_count))})
    repository = Mock(
        measure_result=AsyncMock(return_value=1000),
        jobs={job_id: Mock(status="complete", dataset="claims", snapshot="1")},
        datasets={"claims": dataset},
    )
    return (await create_result_response(repository, job_id, load, is_full=True)).body


@run_in_event_loop
async def test_clients_of_a_full_result_share_one_charged_copy():
    load = AsyncMock(return_value=CONTENT)
    bodies = await asyncio.gather(*(start_download("job", load) for _ in range(20)))
    for body in bodies:
        assert (load.await_count, get_memory_account().used_bytes) == (1, len(CONTENT))
        assert await body.as_bytes() == CONTENT
    assert get_memory_account().used_bytes == 0


@run_in_event_loop
async def test_full_result_is_rendered_only_once_its_blocks_fit():
    may_end, block_count = asyncio.Event(), memory_account._CAPACITY_BYTES // 500

    async def load_slowly():
        await may_end.wait()
        return CONTENT

    load = AsyncMock(side_effect=load_slowly)
    downloads = asyncio.gather(*(start_download(job_id, load, block_count) for job_id in "ab"))
    for _ in range(10):
        await asyncio.sleep(0)
    assert load.await_count == 1
    may_end.set()
    assert [await body.as_bytes() for body in await downloads] == [CONTENT] * 2


@run_in_event_loop
async def test_stalled_client_loses_its_copy_only_to_a_waiting_request(monkeypatch):
    monkeypatch.setattr(result_memory, "TRANSFER_TIMEOUT_SECONDS", 0.01)
    monkeypatch.setattr(memory_account, "_SMALL_CAPACITY_BYTES", len(CONTENT))
    load = AsyncMock(return_value=CONTENT)
    slow = await start_download("slow", load)
    await asyncio.sleep(0.02)
    assert await slow.as_bytes() == CONTENT
    stalled = await start_download("stalled", load)
    other = await asyncio.wait_for(start_download("other", load), 60)
    assert await other.as_bytes() == CONTENT
    with pytest.raises(ConnectionResetError):
        await stalled.as_bytes()
    assert get_memory_account().used_bytes == 0
