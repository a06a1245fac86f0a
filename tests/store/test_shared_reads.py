"""Concurrent confirmations of a leadership share reads, and none gets an outdated value."""

import asyncio

import pytest

from fewround.store.etcd import EtcdStore
from fewround.store.shared_reads import SharedRead
from tests.support.stores import run_in_event_loop


class SlowRegister:
    """A read gets the value at its start, and ends when the test releases it."""

    def __init__(self):
        self.value, self.read_count = 0, 0
        self.started_reads, self.releases = asyncio.Semaphore(0), asyncio.Semaphore(0)

    async def read(self):
        value = self.value
        self.read_count += 1
        self.started_reads.release()
        await self.releases.acquire()
        if isinstance(value, Exception):
            raise value
        return value


@run_in_event_loop
async def test_callers_during_a_read_share_the_next_one():
    register = SlowRegister()
    shared = SharedRead(register.read)
    first = asyncio.create_task(shared.read_value())
    await register.started_reads.acquire()
    register.value = 1
    later = asyncio.gather(*(shared.read_value() for _ in range(200)))
    for _ in range(2):
        register.releases.release()
    assert (await first, await later, register.read_count) == (0, [1] * 200, 2)


@run_in_event_loop
async def test_cancelled_caller_and_failed_read_affect_no_later_caller():
    register = SlowRegister()
    shared = SharedRead(register.read)
    register.value = OSError("no answer")
    cancelled, remaining = (asyncio.create_task(shared.read_value()) for _ in range(2))
    await register.started_reads.acquire()
    cancelled.cancel()
    register.value = 1
    for _ in range(2):
        register.releases.release()
    with pytest.raises(OSError, match="no answer"):
        await remaining
    assert await shared.read_value() == 1


@run_in_event_loop
async def test_concurrent_confirmations_read_etcd_once(empty_etcd, monkeypatch):
    store = EtcdStore(empty_etcd.endpoints)
    read_fence, read_count = store._read_fence, 0

    async def count_read():
        nonlocal read_count
        read_count += 1
        return await read_fence()

    monkeypatch.setattr(store, "_read_fence", count_read)
    await store.acquire_leadership("coordinator")
    read_count = 0
    await asyncio.gather(*(store.confirm_leadership() for _ in range(200)))
    await store.close()
    assert read_count == 1
