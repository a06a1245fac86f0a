"""A worker's child processes: they give the answers of one process, whatever happens to them."""

import asyncio
import os
import signal
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import psutil
import pytest
from msgspec.structs import replace

from fewround.cluster.processes import wait_until
from fewround.passes.row_hashes import HashRequest
from fewround.protocol.codec import encode_value
from fewround.protocol.hash_samples import HASH_LIMIT, HashSettings, merge_hash_samples
from fewround.protocol.messages import Task, Token
from fewround.worker import assignment, pool, service
from fewround.worker.child import spawn_replacement
from fewround.worker.engine import EngineSettings
from fewround.worker.runner import TaskRunner
from tests.support.blocks import DATASET, DataDirectory
from tests.support.designs import create_levels_request
from tests.support.stores import run_in_event_loop

REQUEST = create_levels_request("y ~ x + C(label)")


@pytest.fixture
def data(tmp_path, monkeypatch):
    monkeypatch.setattr(assignment, "_MINIMUM_PART_ROW_COUNT", 10)
    data = DataDirectory(tmp_path)
    for index, name in enumerate("abc"):
        columns = {"y": np.arange(1000) % 3, "x": [10**index] * 1000, "label": [name] * 1000}
        data.write_file(name, columns)
    return data


def create_task(data):
    ranges = tuple((entry.block_id, 0, entry.row_count) for entry in data.scan_files().values())
    return Task(Token(1, "job", 0, ""), 0, (0, 0.0), DATASET, ranges, encode_value(REQUEST))


def create_pool(data):
    settings = EngineSettings("w0", str(data.root / "data"), str(data.root / "state"), 2**26)
    processes = [spawn_replacement(settings) for _ in range(2)]
    return pool.EnginePool(data.scanner, settings, processes), [pid for pid, _ in processes]


async def check_answer(reply, data, task):
    expected = await TaskRunner(data.reader).run_task(task)
    assert reply.row_count == expected.row_count == 3000
    np.testing.assert_allclose(reply.aggregate.sums, expected.aggregate.sums, rtol=1e-12)
    assert reply.aggregate.labels == expected.aggregate.labels
    assert reply.aggregate.maxima == expected.aggregate.maxima


@run_in_event_loop
@pytest.mark.parametrize(("spare_bytes", "expected_count"), [(0, 1), (2500, 2), (3000, 3)])
async def test_children_take_turns_if_their_matrices_exceed_the_spare_memory(
    data, monkeypatch, spare_bytes, expected_count
):
    directories = str(data.root / "data"), str(data.root / "state")
    settings = EngineSettings("w0", *directories, 2**26, spare_bytes=spare_bytes)
    engine = pool.EnginePool(
        data.scanner, settings, [spawn_replacement(settings) for _ in range(3)]
    )
    running, counts, call_child = [], [], engine._call_child

    async def count_calls(index, task):
        running.append(index)
        counts.append(len(running))
        try:
            return await call_child(index, task)
        finally:
            running.remove(index)

    monkeypatch.setattr(pool, "estimate_matrix_bytes", lambda _: 1000)
    monkeypatch.setattr(engine, "_call_child", count_calls)
    task = create_task(data)
    await check_answer(await engine.run_task(task), data, task)
    assert (len(counts), max(counts)) == (3, expected_count)


@run_in_event_loop
async def test_children_follow_files_that_move_change_and_disappear(data):
    (engine, _), task = create_pool(data), create_task(data)
    block_ids = [block_id for block_id, _, _ in task.ranges]
    await check_answer(await engine.run_task(task), data, task)
    (data.directory / "b").rename(data.directory / "moved")
    await check_answer(await engine.run_task(task), data, task)
    assert await engine.list_cached_blocks() == set(block_ids)
    data.write_file("c", {"y": [1]})
    assert (await engine.run_task(task)).block_id == block_ids[2]
    assert await engine.list_cached_blocks() == set(block_ids[:2])


@run_in_event_loop
@pytest.mark.parametrize("fault", ["killed while idle", "killed during a task", "paused"])
async def test_failed_child_is_replaced_and_its_rows_count_once(data, monkeypatch, fault):
    monkeypatch.setattr(pool, "_TIMEOUT_SECONDS", (120, 2 if fault == "paused" else 100))
    (engine, process_ids), task = create_pool(data), create_task(data)
    await engine.run_task(task)
    os.kill(process_ids[0], signal.SIGKILL if fault == "killed while idle" else signal.SIGSTOP)
    reply = asyncio.create_task(engine.run_task(task))
    if fault == "killed during a task":
        assert not (await asyncio.wait([reply], timeout=0.1))[0]
        os.kill(process_ids[0], signal.SIGKILL)
    await check_answer(await asyncio.wait_for(reply, 100), data, task)
    assert not psutil.pid_exists(process_ids[0])


@pytest.mark.parametrize(
    ("has_memory_growth", "waits_for_start"), [(True, True), (False, True), (False, False)]
)
@run_in_event_loop
async def test_job_fails_alone_only_if_its_memory_ends_children(
    data, monkeypatch, has_memory_growth, waits_for_start
):
    threshold_bytes = 0 if has_memory_growth else 2**40
    monkeypatch.setattr("fewround.worker.job_attempts._MEMORY_GROWTH_BYTES", threshold_bytes)
    call_method, fatal_tokens = pool.CallChannel.call_method, set()

    async def end_child_once_per_exchange(channel, name, *arguments):
        token = arguments[0].token if name == "run_task" else None
        if token and channel is engine._children[0].channel:
            if token.job_id == "other":
                await asyncio.sleep(0.2)  # so that it overlaps every attempt that is not isolated
            elif token not in fatal_tokens:
                fatal_tokens.add(token)
                if waits_for_start:
                    await channel.started.wait()
                    await asyncio.sleep(0.05)  # exceeds the interval of the memory samples
                os.kill(process_ids[0], signal.SIGKILL)
        return await call_method(channel, name, *arguments)

    def record_replacement(settings):
        process_ids[0], connection = spawn_replacement(settings)
        return process_ids[0], connection

    monkeypatch.setattr(pool.CallChannel, "call_method", end_child_once_per_exchange)
    monkeypatch.setattr(pool, "spawn_replacement", record_replacement)
    (engine, process_ids), task = create_pool(data), create_task(data)
    for index in range(5):
        tasks = [replace(task, token=Token(1, job_id, index, "")) for job_id in ("other", "job")]
        other_reply, reply = await asyncio.gather(*map(engine.run_task, tasks))
        await check_answer(other_reply, data, task)
    assert len(fatal_tokens) == (3 if has_memory_growth else 5)
    if has_memory_growth:
        assert "child process ended 3 times" in reply.message and reply.is_crash
    else:
        await check_answer(reply, data, task)


@run_in_event_loop
async def test_task_fails_with_a_reason_if_no_child_can_start(data, monkeypatch):
    monkeypatch.setattr(sys, "executable", "/bin/false")
    engine, _ = create_pool(data)
    assert "child process ended 3 times" in (await engine.run_task(create_task(data))).message


@run_in_event_loop
async def test_cancelled_task_leaves_the_children_serving(data):
    (engine, process_ids), task = create_pool(data), create_task(data)
    for seconds in (0, 0.001, 0.002, 0.005):
        cancelled = asyncio.create_task(engine.run_task(task))
        await asyncio.sleep(seconds)
        cancelled.cancel()
        await check_answer(await engine.run_task(task), data, task)
    assert all(map(psutil.pid_exists, process_ids))


@run_in_event_loop
async def test_hash_samples_equal_those_of_one_process(data):
    data.write_file("large", {"x": np.arange(2e5) % 150_000}, row_group_size=40_000)
    request = encode_value(HashRequest(HashSettings(7, ()), HASH_LIMIT // 10))
    (engine, process_ids), task = create_pool(data), replace(create_task(data), request=request)
    expected = dict((await TaskRunner(data.reader).run_task(task)).aggregate.samples)
    large = [sample for rows, sample in expected.items() if rows[0] == task.ranges[3][0]]
    assert len(large) > 1
    assert merge_hash_samples(large).counts.max() == 2
    os.kill(process_ids[0], signal.SIGKILL)
    reply = await engine.run_task(task)
    assert (reply.row_count, len(reply.aggregate.samples)) == (203_000, len(expected))
    assert dict(reply.aggregate.samples) == expected
    assert await engine.list_cached_blocks() == {task.ranges[3][0]}  # the others are too small
    failure = await engine.run_task(replace(task, ranges=(*task.ranges, ("gone", 0, 5))))
    assert failure.block_id == "gone"
    assert "No file" in failure.message


@run_in_event_loop
async def test_listing_of_segments_does_not_wait_for_a_paused_child(data, monkeypatch):
    monkeypatch.setattr(pool, "_TIMEOUT_SECONDS", (1000, 1000))
    monkeypatch.setattr(pool, "_LISTING_TIMEOUT_SECONDS", 0.5)
    (engine, process_ids), task = create_pool(data), create_task(data)
    await engine.run_task(task)
    os.kill(process_ids[0], signal.SIGSTOP)
    try:
        assert await asyncio.wait_for(engine.list_segments(), 60) == []
    finally:
        os.kill(process_ids[0], signal.SIGCONT)
    await check_answer(await engine.run_task(task), data, task)


@run_in_event_loop
async def test_child_that_is_paused_before_its_first_answer_is_replaced(data, monkeypatch):
    monkeypatch.setattr(pool, "_TIMEOUT_SECONDS", (120, 2))
    (engine, process_ids), task = create_pool(data), create_task(data)
    os.kill(process_ids[0], signal.SIGSTOP)
    await check_answer(await asyncio.wait_for(engine.run_task(task), 100), data, task)
    assert not psutil.pid_exists(process_ids[0])


@pytest.mark.parametrize(
    ("memory_gib", "thread_count", "expected_count"),
    [(128, None, 32), (128, 4, 4), (128, 64, 32), (4, None, 13), (1, None, 1)],
)
def test_core_count_fits_the_machine(monkeypatch, memory_gib, thread_count, expected_count):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(32))
    monkeypatch.setattr(service, "read_memory_limit", lambda: memory_gib * 2**30)
    configuration = Mock(cache_bytes=2**30, thread_count=thread_count)
    core_count, settings = service._divide_resources(configuration)
    assert (core_count, settings.cache_bytes) == (expected_count, 2**30 // expected_count)


PARENT_SCRIPT = """
import asyncio, os, signal
from fewround.children import calls, supervisor
from fewround.worker import child, engine

settings = engine.EngineSettings("w0", ".", ".", 0)
processes = [supervisor.fork_child(child.run_child, settings), child.spawn_replacement(settings)]

async def main():
    for process_id, connection in processes:
        await calls.CallChannel(connection, None).call_method("list_cached_blocks")
        os.kill(process_id, signal.SIGSTOP)  # so that it cannot notice the end of its channel
    print(*dict(processes), flush=True)
    os.kill(os.getpid(), signal.SIGKILL)

asyncio.run(main())
"""


def test_no_child_outlives_a_killed_worker():
    def has_ended(process_id):
        try:
            return psutil.Process(process_id).status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    with subprocess.Popen([sys.executable, "-c", PARENT_SCRIPT], stdout=subprocess.PIPE) as parent:
        process_ids = list(map(int, parent.stdout.readline().split()))
    assert len(process_ids) == 2
    assert wait_until(lambda: all(map(has_ended, process_ids)), 30)


@run_in_event_loop
async def test_children_log_through_the_worker_and_do_not_hold_its_log_file(data, capsys):
    engine, process_ids = create_pool(data)
    outputs = [Path(f"/proc/{pid}/fd/{number}") for pid in process_ids for number in (1, 2)]
    assert not any(path.samefile(f"/proc/self/fd/{path.name}") for path in outputs)
    for path in outputs:
        path.write_text("a child's line\n")
    await engine.run_task(create_task(data))
    assert capsys.readouterr().err.count("a child's line\n") == len(outputs)
