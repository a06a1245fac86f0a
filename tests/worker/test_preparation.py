"""The stored results that an idle worker computes after a job."""

import asyncio

import numpy as np
from msgspec import Raw

from fewround.passes.refit.stored_binding import StoredBindingRequest
from fewround.protocol.codec import encode_value
from fewround.protocol.messages import Task, Token
from fewround.storage.block_results import BlockResults
from fewround.worker import preparation
from fewround.worker.idle import IdleQueue
from fewround.worker.runner import TaskRunner
from tests.support.blocks import DATASET, DataDirectory
from tests.support.designs import create_levels_request
from tests.support.stores import run_in_event_loop


@run_in_event_loop
async def test_every_finished_jobs_entries_are_stored_for_all_blocks(tmp_path, monkeypatch):
    monkeypatch.setattr(preparation, "_DELAY_SECONDS", 0.0)
    data, root = DataDirectory(tmp_path), tmp_path / "sums"
    for index in range(3):
        data.write_file(
            str(index), {"y": np.ones(10), "x": np.arange(10) + index, "z": np.ones(10)}
        )
    ranges = [(entry.block_id, 0, 10) for entry in data.scan_files().values()]
    queue = IdleQueue(TaskRunner(data.reader, root))
    service, stores = preparation.Preparation(data.scanner, queue, root), []
    for job_id, formula in (("first", "y ~ x"), ("second", "y ~ z"), ("repeated", "y ~ x")):
        request = StoredBindingRequest(create_levels_request(formula))
        content = Raw(encode_value(request))
        service.record_task(
            Task(Token(1, job_id, 0, ""), 0, (0, 0.0), DATASET, (ranges[0],), content)
        )
        key = DATASET.encode() + encode_value(request.get_key())
        stores.append(BlockResults(root, key, lambda _: True))
    service.retain_jobs(set())
    async with asyncio.timeout(60):
        while not all(store.load_entry(rows) for store in stores for rows in ranges):
            await asyncio.sleep(0.01)
    assert data.reader.list_cached_blocks() == set()
