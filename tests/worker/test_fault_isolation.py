"""A task that ends the process, a reply that cannot be encoded or a hung read affects no other."""

import asyncio
import os
import shutil
import subprocess
import sys
import threading
from itertools import chain, repeat
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from msgspec import Raw
from msgspec.structs import replace

from fewround.coordinator.core.events import MessageReceived, RefuseJob
from fewround.protocol.aggregate import Aggregate
from fewround.protocol.codec import encode_value
from fewround.protocol.datasets import Inventory
from fewround.protocol.messages import (
    Contribution,
    ScanReply,
    Task,
    TaskFailure,
    Token,
    decode_worker_message,
)
from fewround.worker import disk_maintenance, first_scans, read_timeout
from fewround.worker.attempts import TaskAttempts
from fewround.worker.disk_maintenance import DiskMaintenance
from fewround.worker.engine import CHILD_FAILURE_PREFIX
from fewround.worker.hash_samples import HashSampleService
from fewround.worker.priority import CoreQueue
from fewround.worker.retained_tasks import RetainedTasks
from fewround.worker.session import Session, encode_message
from tests.support.blocks import DATASET, DataDirectory
from tests.support.core_scenarios import Scenario
from tests.support.leaders import wait_until
from tests.support.stores import run_in_event_loop

TASK = Task(Token(1, "job", 0, ""), 0, (0, 0.0), "claims", (), Raw(encode_value("request")))
OTHER_TASK = replace(TASK, token=Token(1, "other", 0, ""), request=Raw(encode_value("other")))
REPLY = Contribution(TASK.token, 0, 0, 0.0, Aggregate())


async def interrupt_tasks(path, method, tasks, is_killed=True, run_seconds=0):
    """Start `tasks` in a new process, end it, and return those that have run."""
    attempts, started = TaskAttempts(path), []

    async def run_forever(task):
        started.append(task)
        await asyncio.Event().wait()

    calls = [asyncio.create_task(getattr(attempts, method)(x, run_forever)) for x in tasks]
    while not (started or all(call.done() for call in calls)):
        await asyncio.sleep(0.02)
    if run_seconds:
        await asyncio.sleep(run_seconds)
    attempts._writer.submit(int).result()
    shutil.copy(path, path.with_name("at-kill"))
    for call in calls:
        call.cancel()
    await asyncio.wait(calls)
    attempts._writer.shutdown()
    if is_killed:
        path.with_name("at-kill").replace(path)
    return started


@pytest.mark.parametrize(
    ("method", "is_killed", "expected_count"),
    [("run_job_task", True, 3), ("run_idle_task", True, 2), ("run_job_task", False, 6)],
)
@run_in_event_loop
async def test_task_ends_few_processes(tmp_path, method, is_killed, expected_count):
    runs = [await interrupt_tasks(tmp_path / "file", method, [TASK], is_killed) for _ in range(6)]
    assert sum(map(len, runs)) == expected_count
    assert await interrupt_tasks(tmp_path / "file", method, [OTHER_TASK]) == [OTHER_TASK]


@run_in_event_loop
async def test_only_the_task_that_ran_alone_fails(tmp_path):
    for _ in range(3):
        await interrupt_tasks(tmp_path / "file", "run_job_task", [TASK, OTHER_TASK])
    attempts, run_task = TaskAttempts(tmp_path / "file"), AsyncMock(return_value=REPLY)
    assert "ended 3 times" in (await attempts.run_job_task(TASK, run_task)).message
    assert await attempts.run_job_task(OTHER_TASK, run_task) is REPLY


@pytest.mark.parametrize("tasks", [(TASK, OTHER_TASK), (OTHER_TASK, TASK)])
@run_in_event_loop
async def test_last_attempt_overlaps_no_new_task(tmp_path, tasks):
    for _ in range(2):
        await interrupt_tasks(tmp_path / "file", "run_job_task", [TASK])
    attempts, events = TaskAttempts(tmp_path / "file"), []

    async def run_task(_):
        events.append("start")
        await asyncio.sleep(0.05)
        events.append("end")

    await asyncio.gather(*(attempts.run_job_task(task, run_task) for task in tasks))
    assert events == ["start", "end"] * 2


@run_in_event_loop
async def test_job_ends_few_processes_across_its_exchanges(tmp_path):
    tasks = [replace(TASK, token=Token(1, "job", index, "")) for index in range(6)]
    runs = [await interrupt_tasks(tmp_path / "file", "run_job_task", [task]) for task in tasks]
    assert sum(map(len, runs)) == 3


@pytest.mark.parametrize(("threshold_bytes", "expected_count"), [(0, 3), (2**40, 6)])
@run_in_event_loop
async def test_completed_exchange_clears_ends_without_memory_growth(
    tmp_path, monkeypatch, threshold_bytes, expected_count
):
    monkeypatch.setattr("fewround.worker.job_attempts._MEMORY_GROWTH_BYTES", threshold_bytes)
    tasks, end_count = [replace(TASK, token=Token(1, "job", index, "")) for index in range(7)], 0
    for index in range(6):
        end_count += len(await interrupt_tasks(tmp_path / "file", "run_job_task", [tasks[index]]))
        attempts = TaskAttempts(tmp_path / "file")
        for task in tasks[index : index + 2]:
            await attempts.run_job_task(task, AsyncMock(return_value=REPLY))
        attempts._writer.shutdown()
    assert end_count == expected_count


@pytest.mark.parametrize(
    ("growth_mebibytes", "expected_count"),
    [(16, 6), (40, 6), (190, 6), (1024, 3)],
)
@run_in_event_loop
async def test_kills_do_not_fail_a_progressing_job_within_its_memory_budget(
    tmp_path, monkeypatch, growth_mebibytes, expected_count
):
    monkeypatch.setattr("psutil.Process.memory_info", memory_info := Mock())
    tasks, end_count = [replace(TASK, token=Token(1, "job", index, "")) for index in range(7)], 0
    for index in range(6):
        memory_info.side_effect = chain([Mock(rss=0)], repeat(Mock(rss=growth_mebibytes * 2**20)))
        end_count += len(
            await interrupt_tasks(
                tmp_path / "file", "run_job_task", [tasks[index]], run_seconds=0.05
            )
        )
        attempts = TaskAttempts(tmp_path / "file")
        for task in tasks[index : index + 2]:
            await attempts.run_job_task(task, AsyncMock(return_value=REPLY))
        attempts._writer.shutdown()
    assert end_count == expected_count


@run_in_event_loop
async def test_kill_between_exchanges_keeps_the_record_of_progress(tmp_path):
    for index in range(3):
        task = replace(TASK, token=Token(1, "job", index, ""))
        await interrupt_tasks(tmp_path / "file", "run_job_task", [task])
        attempts = TaskAttempts(tmp_path / "file")
        reply = await attempts.run_job_task(task, AsyncMock(return_value=REPLY))
        attempts._writer.shutdown()
        assert reply is REPLY


@run_in_event_loop
async def test_kills_do_not_fail_a_job_that_progresses_within_one_exchange(tmp_path):
    for index in range(3):
        task = replace(TASK, index=index)
        await interrupt_tasks(tmp_path / "file", "run_job_task", [task])
        attempts = TaskAttempts(tmp_path / "file")
        reply = await attempts.run_job_task(task, AsyncMock(return_value=REPLY))
        attempts._writer.shutdown()
        assert reply is REPLY


@run_in_event_loop
async def test_success_beside_a_fatal_task_clears_no_end(tmp_path):
    """The end could destroy the unsent reply each time, so both tasks would repeat for ever."""

    async def run_fatal_task(_):
        await attempts.run_job_task(replace(TASK, index=1), AsyncMock(return_value=REPLY))
        attempts._writer.submit(int).result()
        shutil.copy(tmp_path / "file", tmp_path / "at-kill")

    await interrupt_tasks(tmp_path / "file", "run_job_task", [TASK])
    attempts = TaskAttempts(tmp_path / "file")
    await attempts.run_job_task(TASK, run_fatal_task)
    attempts._writer.shutdown()
    assert TaskAttempts(tmp_path / "at-kill")._jobs.count_ends("job") == 2


@run_in_event_loop
async def test_kills_do_not_fail_a_job_within_one_exchange(tmp_path):
    """The worker cannot tell them from a fatal task, so the job is refused and may be repeated."""
    for _ in range(3):
        await interrupt_tasks(tmp_path / "file", "run_job_task", [TASK])
    attempts, run_task = TaskAttempts(tmp_path / "file"), AsyncMock(return_value=REPLY)
    scenario = Scenario(only="abcd")
    scenario.start_exchange()
    for _ in range(3):
        reply = await attempts.run_job_task(scenario.tasks["only"][-1], run_task)
        scenario.handle_event(MessageReceived("only", reply))
        scenario.advance_time(1.2)
    (refusal,) = scenario.outputs
    assert isinstance(refusal, RefuseJob) and refusal.reason.retryable
    assert "ended 3 times" in refusal.reason.message and len(refusal.reason.terms) == 4
    assert await attempts.run_job_task(OTHER_TASK, run_task) is REPLY


STOPPED_WORKER = """
import asyncio, os, pathlib, signal, sys, time
from fewround import node
from fewround.protocol.messages import Task, Token
from fewround.worker import attempts

def save_slowly(*arguments, save=attempts.save_cached_value, **options):
    time.sleep(0.3)
    save(*arguments, **options)

async def stop_during_task(_):
    while not path.exists():
        await asyncio.sleep(0.01)
    os.kill(os.getpid(), signal.SIGTERM)
    await asyncio.Event().wait()

attempts.save_cached_value, path = save_slowly, pathlib.Path(sys.argv[1])
task, counts = Task(Token(1, "job", 0, ""), 0, (0, 0.0), "", (), b""), attempts.TaskAttempts(path)
node.run_node("worker", counts.run_job_task(task, stop_during_task))
os._exit(0)
"""


def test_shutdown_with_a_slow_disk_counts_as_no_end(tmp_path):
    subprocess.run([sys.executable, "-c", STOPPED_WORKER, tmp_path / "x"], timeout=300, check=True)
    assert not TaskAttempts(tmp_path / "x").has_ended(TASK)


@run_in_event_loop
async def test_task_of_higher_priority_finishes_during_a_last_attempt(tmp_path):
    for _ in range(2):
        await interrupt_tasks(tmp_path / "file", "run_job_task", [TASK])
    attempts, urgent_task = TaskAttempts(tmp_path / "file"), replace(OTHER_TASK, rank=(-1, 0.0))

    async def run_urgent_task(_):
        return await attempts.run_job_task(urgent_task, AsyncMock(return_value=REPLY))

    async with asyncio.timeout(30):
        assert await attempts.run_job_task(TASK, run_urgent_task) is REPLY


@run_in_event_loop
async def test_last_attempt_admits_higher_priority_and_is_not_charged_for_it(tmp_path):
    for _ in range(2):
        await interrupt_tasks(tmp_path / "file", "run_job_task", [TASK])
    attempts = TaskAttempts(tmp_path / "file")._jobs
    async with asyncio.timeout(30), attempts.admit_attempt(TASK):
        async with attempts.admit_attempt(replace(OTHER_TASK, rank=(-1, 0.0))):
            assert attempts.list_charged_keys() == {"other"}
        assert attempts.list_charged_keys() == {"job"}


@run_in_event_loop
async def test_idle_task_that_ended_children_does_not_run_again(tmp_path):
    attempts = TaskAttempts(tmp_path / "file")
    run_task = AsyncMock(return_value=TaskFailure(TASK.token, 0, None, CHILD_FAILURE_PREFIX))
    for _ in range(2):
        await attempts.run_idle_task(TASK, run_task)
    assert run_task.await_count == 1


@run_in_event_loop
async def test_any_exception_in_a_task_gives_a_reply(tmp_path):
    worker, socket = Mock(attempts=TaskAttempts(tmp_path / "file")), AsyncMock()
    worker.retained_tasks = RetainedTasks()
    worker.preparation.record_task.side_effect = ValueError("a row's value")
    await Session(worker, socket)._run_task(TASK)
    reply = decode_worker_message(socket.send_bytes.call_args.args[0])
    assert reply.message == "ValueError; the worker's log has the details"


def test_reply_that_the_coordinator_would_reject_is_replaced():
    infinite = replace(REPLY, aggregate=Aggregate(sums=np.array([np.inf])))
    assert isinstance(decode_worker_message(encode_message(infinite)), TaskFailure)
    inventory = Inventory(temporary_paths=("donn\udce9es",))
    reply = decode_worker_message(encode_message(ScanReply(1, "claims", None, "v", inventory)))
    assert "UnicodeEncodeError" in reply.inventory.problems[0].message


@run_in_event_loop
async def test_slow_read_gives_up_its_core_until_it_ends(monkeypatch):
    monkeypatch.setattr(read_timeout, "SLOW_READ_SECONDS", 0.01)
    queue, read = CoreQueue(), asyncio.Future()
    hung, other = queue.add_entry((0, 0.0)), queue.add_entry((0, 1.0))
    started_at = read_timeout.time.monotonic()
    waiting = asyncio.create_task(
        read_timeout.wait_for_reader(
            read, lambda: started_at, lambda: queue.set_blocked(hung, True)
        )
    )
    assert await asyncio.to_thread(other.may_proceed.wait, 60)
    read.set_result(1)
    assert await waiting == 1
    queue.wait_for_core(hung)
    assert not other.may_proceed.is_set()


def test_hung_read_of_saved_samples_is_a_miss(tmp_path, monkeypatch):
    monkeypatch.setattr(read_timeout, "STATE_TIMEOUT_SECONDS", 0.01)
    (tmp_path / "samples").mkdir()
    os.mkfifo(tmp_path / "samples/claims")
    assert HashSampleService(Mock(), tmp_path, Mock())._find_samples(TASK, Mock()) == {}
    os.close(os.open(tmp_path / "samples/claims", os.O_RDWR))


def test_hung_first_scan_delays_no_other_dataset_and_keeps_the_disk_cache(tmp_path, monkeypatch):
    data, is_mounted, is_scanned = DataDirectory(tmp_path), threading.Event(), threading.Event()
    data.write_file("a", {"x": [1]})
    (data.scanner.data_directory / "archive").mkdir()
    scan_dataset = {"archive": is_mounted.wait, DATASET: is_scanned.set}
    monkeypatch.setattr(data.scanner, "scan_dataset", lambda name: scan_dataset[name]())
    monkeypatch.setattr(first_scans, "_STALL_SECONDS", 0.05)
    scans = first_scans.run_first_scans(data.scanner)
    maintenance = DiskMaintenance(data.scanner, Mock(), Mock(), scans.done)
    assert is_scanned.wait(60)
    assert maintenance._list_held_blocks(frozenset()) is None
    is_mounted.set()
    scans.result(60)
    assert maintenance._list_held_blocks(frozenset()) is not None


@run_in_event_loop
async def test_checks_of_the_disk_continue_after_an_error(monkeypatch):
    monkeypatch.setattr(disk_maintenance, "_CHECK_SECONDS", 0.001)
    store = Mock(shrink_to_quota=Mock(side_effect=chain([ValueError()], repeat(False))))
    maintenance = DiskMaintenance(Mock(), store, Mock(catalog=Mock(records=[])), lambda: True)
    maintenance._list_held_blocks = Mock(side_effect=chain([ValueError()], repeat(None)))
    checks = asyncio.create_task(maintenance.run_checks())
    mocks = store.shrink_to_quota, maintenance._list_held_blocks
    await wait_until(lambda: checks.done() or all(mock.call_count > 1 for mock in mocks))
    assert checks.cancel()
