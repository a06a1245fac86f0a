"""Progress and released ranges, on real files."""

import asyncio

import numpy as np
import pytest
from msgspec import Raw

from fewround.blocks.caches.derived_store import DerivedStore
from fewround.blocks.reading.reader import BlockReader
from fewround.protocol.aggregate import unpack_result
from fewround.protocol.codec import encode_value
from fewround.protocol.messages import Task, Token
from fewround.worker import tasks
from fewround.worker.idle import IdleQueue
from fewround.worker.runner import TaskRunner
from fewround.worker.segment_planner import SegmentPlanner
from tests.support.blocks import DATASET, DataDirectory
from tests.support.designs import create_levels_request
from tests.support.stores import run_in_event_loop

FILE_COUNT, ROW_COUNT = 12, 70_000
REQUEST = create_levels_request("y ~ x")


class Site:
    """File `i` has the value `i` in every row of `x`."""

    def __init__(self, directory):
        self.data, self.path = DataDirectory(directory), directory / "usage"
        for index in range(FILE_COUNT):
            self.data.write_file(
                f"{index:02d}", {"y": np.ones(ROW_COUNT), "x": np.full(ROW_COUNT, index)}
            )
        entries = self.data.scan_files()
        self.ranges = tuple((entries[name].block_id, 0, ROW_COUNT) for name in sorted(entries))

    def start_worker(self):
        self.reader = BlockReader(self.data.scanner, 2**28)
        engine = TaskRunner(self.reader)
        planner = SegmentPlanner(
            IdleQueue(engine), self.data.scanner, DerivedStore(), self.path, 2**28
        )
        return tasks.TaskService(engine, 1, planner)

    def create_task(self, job_id="job", submitted_at=0.0):
        return Task(
            Token(1, job_id, 0, ""),
            0,
            (0, submitted_at),
            DATASET,
            self.ranges,
            Raw(encode_value(REQUEST)),
        )


@pytest.fixture
def site(tmp_path, monkeypatch):
    monkeypatch.setattr(tasks, "_MINIMUM_STEP_ROWS_PER_CORE", ROW_COUNT)
    return Site(tmp_path)


@run_in_event_loop
async def test_steps_count_each_row_once(site):
    service, task = site.start_worker(), site.create_task()
    call = asyncio.create_task(service.run_task(task))
    await asyncio.sleep(0)
    (running,) = service._running.values()
    assert running.steps and running.pending
    reply = await call
    result = unpack_result(reply.aggregate, REQUEST.create_result())
    assert reply.row_count == result.selected_row_count == FILE_COUNT * ROW_COUNT
    assert result.summaries[0].extremes.maximum == FILE_COUNT - 1


@run_in_event_loop
async def test_task_behind_another_job_reports_no_time(site):
    service = site.start_worker()
    calls = [
        asyncio.create_task(service.run_task(site.create_task(str(time), time))) for time in (1, 2)
    ]
    await asyncio.sleep(0)
    first, second = service.describe_progress()
    assert first.seconds > 0 == second.seconds
    assert [reply.row_count for reply in await asyncio.gather(*calls)] == [
        FILE_COUNT * ROW_COUNT
    ] * 2
