"""A worker's saved hash samples: which ranges a commit's task reads, and what its reply covers."""

import numpy as np
import pytest
from msgspec import Raw

from fewround.passes.row_hashes import HashRequest
from fewround.protocol.codec import encode_value
from fewround.protocol.hash_samples import HASH_LIMIT, HashSettings, merge_hash_samples
from fewround.protocol.messages import Task, Token
from fewround.worker import tasks
from fewround.worker.hash_samples import HashSampleService
from fewround.worker.idle import IdleQueue
from fewround.worker.runner import TaskRunner
from fewround.worker.warm_up import WarmUp
from tests.support.blocks import DATASET, DataDirectory
from tests.support.stores import run_in_event_loop

ROW_COUNT = 1000
TOKEN = Token(1, "commit", 0, "")


@pytest.fixture
def data(tmp_path):
    data = DataDirectory(tmp_path)
    for index in range(8):
        data.write_file(str(index), {"x": index * ROW_COUNT + np.arange(ROW_COUNT)})
    return data


def list_ranges(data):
    return tuple((entry.block_id, 0, ROW_COUNT) for entry in data.scan_files().values())


def start_worker(data):
    """Return the service, and the list of the ranges that it is asked to read."""
    engine, read_ranges = TaskRunner(data.reader), []
    warm_up = WarmUp(IdleQueue(engine), data.scanner, data.root / "warm-up", 0)
    service = tasks.TaskService(engine, 1, warm_up, lambda task: read_ranges.extend(task.ranges))
    return HashSampleService(data.scanner, data.root / "state", service), read_ranges


def create_task(ranges, salt=1, maximum_hash=HASH_LIMIT // 4, **fields):
    request = HashRequest(HashSettings(salt, ()), maximum_hash, **fields)
    return Task(TOKEN, 0, (0, 0.0), DATASET, ranges, Raw(encode_value(request)))


@run_in_event_loop
@pytest.mark.parametrize("change", [{"salt": 2}, {"maximum_hash": 2**62}, {"search_hashes": (1,)}])
async def test_restarted_worker_reads_only_the_ranges_without_a_sufficient_sample(data, change):
    ranges = list_ranges(data)
    first = await start_worker(data)[0].run_task(create_task(ranges[:3]))
    samples, read_ranges = start_worker(data)
    saved = await samples.run_task(create_task(ranges, reads_files=False))
    assert (saved.row_count, saved.aggregate.samples) == (8000, first.aggregate.samples)
    reply = await samples.run_task(create_task(ranges))
    assert [rows for rows, _ in reply.aggregate.samples] == list(ranges)
    assert read_ranges == list(ranges[3:])
    await samples.run_task(create_task(ranges, **change))
    assert read_ranges[5:] == list(ranges)


@run_in_event_loop
async def test_ranges_of_one_block_have_separate_samples(data):
    (whole, *_), (samples, _) = list_ranges(data), start_worker(data)
    ranges = ((whole[0], 0, 300), (whole[0], 300, ROW_COUNT))
    parts = dict((await samples.run_task(create_task(ranges))).aggregate.samples)
    [(_, expected)] = (await samples.run_task(create_task((whole,)))).aggregate.samples
    assert tuple(parts) == ranges
    merged = merge_hash_samples(list(parts.values()))
    assert (merged.digest, merged.packed_hashes) == (expected.digest, expected.packed_hashes)


@run_in_event_loop
async def test_query_returns_the_saved_parts_of_a_block_and_discards_nothing(data):
    (whole, *_), (samples, read_ranges) = list_ranges(data), start_worker(data)
    part = whole[0], 300, ROW_COUNT
    await samples.run_task(create_task((part,)))
    other = await samples.run_task(create_task((whole,), salt=2, reads_files=False))
    saved = await samples.run_task(create_task((whole,), reads_files=False))
    assert (other.aggregate.samples, list(dict(saved.aggregate.samples))) == ([], [part])
    assert read_ranges == [part]
