"""A worker's saved hash samples: which ranges a commit's task reads, and what its reply covers."""

from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest
from msgspec import Raw

from fewround.blocks.caches.derived_store import DerivedStore
from fewround.passes.row_hashes import HashRequest
from fewround.protocol.codec import encode_value
from fewround.protocol.hash_samples import HASH_LIMIT, HashSettings, merge_hash_samples
from fewround.protocol.messages import Task, Token
from fewround.protocol.schema import decode_schema
from fewround.worker import tasks
from fewround.worker.hash_samples import HashSampleService
from fewround.worker.idle import IdleQueue
from fewround.worker.runner import TaskRunner
from fewround.worker.segment_planner import SegmentPlanner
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
    planner = SegmentPlanner(
        IdleQueue(engine), data.scanner, DerivedStore(), data.root / "usage", 0
    )
    service = tasks.TaskService(engine, 1, planner, lambda task: read_ranges.extend(task.ranges))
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
async def test_unwritable_state_directory_costs_only_reads(data):
    (data.root / "state").mkdir(exist_ok=True)
    (data.root / "state" / "samples").touch()
    ranges = list_ranges(data)
    expected = await start_worker(data)[0].run_task(create_task(ranges))
    samples, read_ranges = start_worker(data)
    reply = await samples.run_task(create_task(ranges))
    assert reply.aggregate.samples == expected.aggregate.samples
    assert read_ranges == list(ranges)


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


def create_columns(generator, row_count):
    numbers = generator.integers(-300, 300, row_count) * generator.choice([1, 10**9])
    nulls = generator.random(row_count) < generator.choice([0, 0.2, 1], p=[0.6, 0.35, 0.05])
    return {
        "id": generator.permutation(row_count) // generator.choice([1, 2]),
        "number": pa.array(numbers, mask=nulls),
        "share": numbers / generator.choice([1, 4, 10]),
        "short": (numbers / 10).astype(np.float32),
        "text": pa.array(numbers.astype(str), pa.string(), mask=nulls),
        "flag": numbers > 0,
        "day": pa.array((numbers % 1000).astype(np.int32), pa.date32()),
    }


@pytest.mark.parametrize("seed", range(8))
@run_in_event_loop
async def test_small_files_have_the_same_samples_together_as_alone(tmp_path, seed):
    data, generator = DataDirectory(tmp_path), np.random.default_rng(seed)
    for index in range(6):
        columns = create_columns(generator, int(generator.choice([3, 300])))
        if seed == 4:  # only their digests keep every digit
            columns["long"] = [Decimal(10**20 + index)] * len(columns["id"])
        if seed == 5 and index == 3:
            columns["id"] = ["none"] * len(columns["id"])
        path = f"month={index % 2}/{index}" if seed % 2 else str(index)
        data.write_file(path, columns, compression="gzip" if seed == 6 else "zstd")
    ranges = [(entry.block_id, 0, entry.row_count) for entry in data.scan_files().values()]
    schema = decode_schema(data.scanner.find_files(DATASET, ranges[0][0])[0].schema)
    settings = HashSettings(1, (), {name: column.type for name, column in schema.items()})
    request, engine = Raw(encode_value(HashRequest(settings, 2**61))), TaskRunner(data.reader)

    async def compute_samples(*selected):
        reply = await engine.run_task(Task(TOKEN, 0, (0, 0.0), DATASET, selected, request))
        return reply.aggregate.samples

    expected = [sample for rows in ranges for sample in await compute_samples(rows)]
    assert await compute_samples(*ranges) == expected
    assert len(expected) == 6


@run_in_event_loop
async def test_files_are_read_in_path_order_so_that_a_fit_finds_their_merged_columns(data):
    ranges, (samples, read_ranges) = list_ranges(data), start_worker(data)
    await samples.run_task(create_task(ranges[::-1]))
    assert read_ranges == list(ranges)
