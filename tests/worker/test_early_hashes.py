"""A worker hashes the restated files of its own series between a commit's scan and its task."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from fewround.passes.row_hashes import HashRequest
from fewround.protocol.hash_samples import HashSettings
from fewround.protocol.schema import ColumnType, decode_schema
from fewround.worker import early_hashes
from tests.support.blocks import DATASET
from tests.support.segment_workers import ROW_COUNT, SegmentWorker, draw_month, get_path
from tests.support.stores import run_in_event_loop


def create_request(worker, key_columns=(), **column_types):
    schemas = (decode_schema(file.schema) for file in worker.data.scanner.list_files())
    types = {name: item.type for schema in schemas for name, item in schema.items()}
    return HashRequest(HashSettings(1, key_columns, types | column_types), 2**52)


async def hash_rows(worker, request, ranges):
    """Return the rows that the task has decoded, after comparing it with a plain pass."""
    task, worker.decoded_row_count = worker.create_task(request, ranges), 0
    reply = await worker.samples.run_task(task)
    expected = await worker._run_plain_task(task)
    assert dict(reply.aggregate.samples) == dict(expected.aggregate.samples)
    return worker.decoded_row_count


async def scan_for_commit(worker):
    """Return the rows that the early task has decoded."""
    worker.decoded_row_count = 0
    worker.samples.start_early_task(DATASET)
    await asyncio.gather(*worker.samples._early_calls.values())
    return worker.decoded_row_count


async def start_worker(directory, monkeypatch, key_columns=()):
    """It owns cohort 0, and has a replica of cohort 1."""
    worker = SegmentWorker(directory, monkeypatch)
    ranges, _ = worker.write_months([0], range(12)), worker.write_months([1], range(12))
    assert await scan_for_commit(worker) == 0
    await hash_rows(worker, create_request(worker, key_columns), ranges)
    await worker.run_job(ranges)
    return worker, ranges


@run_in_event_loop
@pytest.mark.parametrize("key_columns", [(), ("policy", "month")])
async def test_restated_file_is_decoded_once_before_its_task(tmp_path, monkeypatch, key_columns):
    worker, ranges = await start_worker(tmp_path, monkeypatch, key_columns)
    restated = worker.write_months([0, 1], [3], claim_version=1)[:1]
    new = worker.write_months([2], [3])
    assert await scan_for_commit(worker) == ROW_COUNT
    assert await scan_for_commit(worker) == 0
    decoded_count = await hash_rows(worker, create_request(worker, key_columns), restated + new)
    assert decoded_count == (0 if key_columns else ROW_COUNT)
    assert restated[0][0] in worker.reader.list_cached_blocks() or key_columns
    assert await worker.run_job(ranges[:3] + ranges[4:] + restated) == 0


@run_in_event_loop
async def test_task_that_arrives_at_once_waits_for_the_early_one(tmp_path, monkeypatch):
    worker, _ = await start_worker(tmp_path, monkeypatch)
    restated = worker.write_months([0], [2, 3], claim_version=1)
    worker.samples.start_early_task(DATASET)
    await asyncio.sleep(0)
    async with asyncio.timeout(60):
        assert await hash_rows(worker, create_request(worker), restated) == 2 * ROW_COUNT
        await asyncio.gather(*worker.samples._early_calls.values())


@run_in_event_loop
@pytest.mark.parametrize("name", ["a", "added"])
async def test_early_sample_does_not_serve_other_column_types(tmp_path, monkeypatch, name):
    worker, _ = await start_worker(tmp_path, monkeypatch)
    columns = draw_month(0, 3, 1) | {name: np.full(ROW_COUNT, "01.50")}
    restated = worker.write_files({get_path(0, 3): columns})
    await scan_for_commit(worker)
    request = create_request(worker, **{name: ColumnType("number" if name == "added" else "text")})
    assert await hash_rows(worker, request, restated) >= ROW_COUNT


@run_in_event_loop
async def test_failed_early_task_leaves_the_file_to_the_commit(tmp_path, monkeypatch):
    worker, _ = await start_worker(tmp_path, monkeypatch)
    restated = worker.write_months([0], [3], claim_version=1)
    with monkeypatch.context() as patch:
        patch.delattr(HashRequest, "add_batch")
        await scan_for_commit(worker)
    assert await hash_rows(worker, create_request(worker), restated) == ROW_COUNT


@run_in_event_loop
@pytest.mark.parametrize("cause", ["restart", "row_count", "share"])
async def test_large_delivery_or_a_restart_gets_no_early_task(tmp_path, monkeypatch, cause):
    worker, _ = await start_worker(tmp_path, monkeypatch)
    if cause == "restart":
        await worker.restart_process()
    elif cause == "row_count":
        monkeypatch.setattr(early_hashes, "_MAXIMUM_CORE_ROW_COUNT", ROW_COUNT)
    worker.write_months([0], range(3 if cause == "share" else 2), claim_version=1)
    assert await scan_for_commit(worker) == 0


@run_in_event_loop
async def test_early_samples_outlast_a_restart_after_their_commit(tmp_path, monkeypatch):
    worker, _ = await start_worker(tmp_path, monkeypatch)
    restated, request = worker.write_months([0], [3], claim_version=1), create_request(worker)
    await scan_for_commit(worker)
    assert await hash_rows(worker, request, restated) == 0
    await worker.restart_process()
    task = worker.create_task(replace(request, reads_files=False), restated)
    assert tuple(dict((await worker.samples.run_task(task)).aggregate.samples)) == tuple(restated)
