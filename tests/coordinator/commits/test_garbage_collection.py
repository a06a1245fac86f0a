"""Full garbage collections, which would stall a large commit."""

import asyncio
import gc

from fewround import node
from tests.support.stores import run_in_event_loop


@run_in_event_loop
async def test_full_collection_waits_until_the_node_is_idle(monkeypatch):
    monkeypatch.setattr(node, "_IDLE_POLL_SECONDS", 0)
    thresholds, is_idle = gc.get_threshold(), False
    task = asyncio.create_task(node.collect_garbage_while_idle(lambda: is_idle))
    try:
        await asyncio.sleep(0)
        gc.collect()
        for _ in range(20):
            gc.collect(1)
            await asyncio.sleep(0)
        assert 20 <= gc.get_count()[2] < gc.get_threshold()[2]
        is_idle = True
        await asyncio.sleep(0.01)
        assert gc.get_count()[2] < 10
    finally:
        task.cancel()
        gc.set_threshold(*thresholds)
