import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from fewround.blocks.caches.column_cache import ColumnCache
from fewround.passes.contract import ColumnRequest
from fewround.protocol.codec import encode_value
from fewround.protocol.messages import Task, Token
from fewround.protocol.rows import Batch
from fewround.worker import read_timeout, runner
from fewround.worker.priority import CoreQueue, TaskCancelledError
from fewround.worker.runner import TaskRunner
from tests.support.blocks import DATASET, DataDirectory
from tests.support.designs import create_levels_request
from tests.support.stores import run_in_event_loop


def test_higher_priority_pauses_a_running_task_until_it_ends():
    queue = CoreQueue()
    ordinary = queue.add_entry((0, 1.0))
    queue.wait_for_core(ordinary)
    urgent = queue.add_entry((-1, 2.0))
    with ThreadPoolExecutor(1) as executor:
        waiting = executor.submit(queue.wait_for_core, ordinary)
        queue.wait_for_core(urgent)
        with pytest.raises(TimeoutError):
            waiting.result(timeout=0.05)
        queue.release_entry(urgent)
        waiting.result()
    queue.release_entry(ordinary)
    with pytest.raises(TaskCancelledError):
        queue.wait_for_core(ordinary)


class BlockingReader:
    """A read of the block "blocked" returns only after `is_released` is set."""

    def __init__(self):
        self.is_released = threading.Event()
        self.cache = ColumnCache(0)

    def iterate_batches(self, dataset, block_id, start, stop, column_names):
        if block_id == "blocked":
            self.is_released.wait(60)
        yield Batch(block_id, start, stop - start, {}, ())


class ReadingRequest(ColumnRequest, frozen=True):
    def create_result(self):
        return ()

    def list_columns(self):
        return []

    def add_batch(self, result, batch):
        pass


@pytest.fixture
def reader(monkeypatch):
    monkeypatch.setattr(runner, "decode_request", lambda _: ReadingRequest())
    reader = BlockingReader()
    yield reader
    reader.is_released.set()


def create_task(block_id, priority=0, job_id="job"):
    return Task(Token(1, job_id, 0, ""), 0, (-priority, 0.0), "claims", ((block_id, 0, 1),), b"")


@run_in_event_loop
async def test_task_of_high_priority_runs_however_many_tasks_are_paused(reader):
    task_runner = TaskRunner(reader)
    paused = [
        asyncio.create_task(task_runner.run_task(create_task("blocked"))) for _ in range(1030)
    ]
    await asyncio.sleep(0)
    reply = await asyncio.wait_for(task_runner.run_task(create_task("a", priority=1)), 30)
    assert reply.row_count == 1
    assert not any(task.done() for task in paused)
    for task in paused:
        task.cancel()


@run_in_event_loop
async def test_read_that_hangs_fails_its_task_and_frees_the_core(reader, monkeypatch):
    task_runner = TaskRunner(reader)
    with monkeypatch.context() as patch:
        patch.setattr(read_timeout, "READ_TIMEOUT_SECONDS", 0.1)
        failure = await task_runner.run_task(create_task("blocked"))
    assert "check its disk" in failure.message
    assert (await task_runner.run_task(create_task("a"))).row_count == 1


@run_in_event_loop
async def test_error_in_merged_small_files_names_its_block(tmp_path):
    data = DataDirectory(tmp_path)
    for name, values in {"a": [1, 2], "b": [3, None, None], "c": [4, 5]}.items():
        data.write_file(name, {"y": values})
    entries = data.scan_files()
    ranges = tuple((entry.block_id, 0, entry.row_count) for entry in entries.values())
    request = encode_value(create_levels_request("y ~ 1"))
    task = Task(Token(1, "job", 0, ""), 0, (0, 0.0), DATASET, ranges, request)
    contribution = await TaskRunner(data.reader).run_task(task)
    errors = [(e.code, e.block_id, e.row_count) for e in contribution.aggregate.errors]
    assert errors == [("null_value", entries["b"].block_id, 2)]


@run_in_event_loop
@pytest.mark.parametrize("ending", ["job ends", "timeout"])
async def test_core_stays_reserved_between_the_tasks_of_a_job_of_higher_priority(
    reader, monkeypatch, ending
):
    monkeypatch.setattr(runner, "_RESERVATION_SECONDS", 60 if ending == "job ends" else 0.01)
    task_runner = TaskRunner(reader)
    await task_runner.run_task(create_task("a", priority=1, job_id="urgent"))
    ordinary = asyncio.create_task(task_runner.run_task(create_task("a")))
    if ending == "job ends":
        for job_id in ("urgent", "equal"):
            task = create_task("a", priority=1, job_id=job_id)
            assert (await asyncio.wait_for(task_runner.run_task(task), 30)).row_count == 1
        assert not (await asyncio.wait([ordinary], timeout=0.05))[0]
        task_runner.retain_jobs({"job"})
    assert (await asyncio.wait_for(ordinary, 30)).row_count == 1


def write_blocks_beyond_cache(directory, block_count):
    """The cache holds three of the blocks."""
    data = DataDirectory(directory, cache_bytes=3 * 82_000)
    for index in range(block_count):
        data.write_file(str(index), {"y": np.random.default_rng(index).random(10_000)})
    return data, [entry.block_id for entry in data.scan_files().values()]


@run_in_event_loop
async def test_full_cache_at_once_replaces_only_blocks_that_no_active_job_reads(tmp_path):
    data, block_ids = write_blocks_beyond_cache(tmp_path, 5)
    request = encode_value(create_levels_request("y ~ 1"))
    task_runner = TaskRunner(data.reader)

    async def read_blocks(job_id, *indices):
        for index in indices:
            ranges = ((block_ids[index], 0, 10_000),)
            await task_runner.run_task(
                Task(Token(1, job_id, 0, ""), 0, (0, 0), DATASET, ranges, request)
            )
        return {block_ids.index(block_id) for block_id in data.reader.list_cached_blocks()}

    assert await read_blocks("active", 0, 1) == {0, 1}
    assert await read_blocks("finished", 2) == {0, 1, 2}
    task_runner.retain_jobs({"active"})
    assert await read_blocks("new", 3, 4) == {0, 1, 3}


@run_in_event_loop
async def test_borrowed_blocks_replace_only_each_other(tmp_path):
    data, block_ids = write_blocks_beyond_cache(tmp_path, 6)
    request = encode_value(create_levels_request("y ~ 1"))
    task_runner = TaskRunner(data.reader)

    async def read_block(index, is_borrowed):
        ranges, borrowed = ((block_ids[index], 0, 10_000),), (block_ids[index],) * is_borrowed
        await task_runner.run_task(
            Task(Token(1, "job", 0, ""), 0, (0, 0), DATASET, ranges, request, None, borrowed)
        )
        return {i for i, key in enumerate(block_ids) if (key, 0, 10_000, "y") in data.reader.cache}

    await read_block(0, False)
    await read_block(1, False)
    assert await read_block(2, True) == {0, 1, 2}
    assert await read_block(3, True) == {0, 1, 3}
    assert await read_block(4, False) == {0, 1, 4}
    assert await read_block(5, True) == {0, 1, 4}
    task_runner.retain_jobs(set())
    await read_block(0, False)
    await read_block(1, False)
    task_runner.retain_jobs(set())  # block 4 has gone to another worker
    assert await read_block(5, True) == {0, 1, 5}


@run_in_event_loop
async def test_borrowed_block_replaces_one_that_the_last_job_did_not_use(tmp_path):
    data, block_ids = write_blocks_beyond_cache(tmp_path, 4)
    request = encode_value(create_levels_request("y ~ 1"))
    task_runner = TaskRunner(data.reader)

    async def read_blocks(job_id, indices, borrowed_ids=()):
        for index in indices:
            token, ranges = Token(1, job_id, 0, ""), ((block_ids[index], 0, 10_000),)
            await task_runner.run_task(
                Task(token, 0, (0, 0), DATASET, ranges, request, None, borrowed_ids)
            )
        return {i for i, key in enumerate(block_ids) if (key, 0, 10_000, "y") in data.reader.cache}

    await read_blocks("long", [0, 1, 2])
    assert await read_blocks("long", [3], block_ids[3:]) == {0, 1, 2}
    await read_blocks("short", [0, 2])
    task_runner.retain_jobs({"long"})
    assert await read_blocks("long", [3], block_ids[3:]) == {0, 2, 3}
