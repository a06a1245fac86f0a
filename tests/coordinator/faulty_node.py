"""Runs a node of a local cluster with faults that are selected by the JSON file `faults.json`.

Arguments: the cluster's state directory, the node's role and the node's name.
Without a fault, the node behaves as in production. A worker's forked children inherit the faults.
"""

import asyncio
import errno
import json
import os
import signal
import sys
import time
from pathlib import Path

from fewround.cluster import launcher
from fewround.cluster.state import LocalNode, load_cluster
from fewround.coordinator.jobs.execution import Execution
from fewround.coordinator.leadership import replica_checks
from fewround.passes.registry import decode_request
from fewround.passes.row_hashes import HashRequest
from fewround.store.etcd_gateway import EtcdGateway
from fewround.store.sqlite import SqliteStore
from fewround.worker import service
from fewround.worker.runner import TaskRunner
from fewround.worker.session import Session

ROOT = Path(sys.argv[1])
run_exchange, run_task = Execution._run_exchange, Session._run_task
compute, send_request = TaskRunner._compute_aggregate, EtcdGateway._send_request
create_reserve, open_socket = SqliteStore._create_reserve, service._open_socket


def read_fault(name):
    return json.loads((ROOT / "faults.json").read_text()).get(name)


def get_names_path(job_id):
    return ROOT / f"exchanges-{job_id}.txt"


async def block_or_crash(execution):
    """A blocked job creates a file. A crash waits for any write of the job's log."""
    job, count = execution._job, len(execution.records)
    while count == read_fault("block_at_exchange_count") and not (
        (priority := read_fault("unblocked_priority")) and job.priority >= priority
    ):
        (ROOT / f"blocked-{job.job_id}-{count}").touch()
        await asyncio.sleep(0.02)
    own_count = sum(x.result.token.epoch == execution._driver.core.epoch for x in execution.records)
    if own_count == read_fault("crash_after_exchange_count"):
        await asyncio.gather(*filter(None, [execution._log._writer]))
        await asyncio.sleep(0.1)  # for the count of the crashes
        os.kill(os.getpid(), signal.SIGKILL)


async def delay_and_send_request(gateway, *arguments):
    if seconds := (read_fault("store_delays") or {}).get(sys.argv[3]):
        await asyncio.sleep(seconds)
    return await send_request(gateway, *arguments)


async def record_and_run_exchange(execution, exchange):
    """A task does not have its exchange's name, so the coordinator lists the names in a file."""
    await block_or_crash(execution)
    with get_names_path(execution._job.job_id).open("a") as file:
        print(exchange.name, file=file)
    return await run_exchange(execution, exchange)


def read_exchange_name(task):
    if isinstance(decode_request(task.request), HashRequest):
        return "hashes"
    return get_names_path(task.token.job_id).read_text().splitlines()[task.token.exchange_index]


async def pause_and_run_task(session, task):
    if (name := read_fault("pause_at_exchange")) and name == read_exchange_name(task):
        os.kill(os.getpid(), signal.SIGSTOP)
    await run_task(session, task)


def compute_with_faults(runner, request, rows, *arguments):
    if read_fault("is_task_failing"):
        raise RuntimeError("injected failure")
    while read_fault("spin_at_priority") == -rows.entry.rank[0]:
        rows.check_interrupt()
        deadline = time.monotonic() + 0.05
        while time.monotonic() < deadline:
            pass
    return compute(runner, request, rows, *arguments)


def create_reserve_unless_full(store):
    if read_fault("is_disk_full"):
        raise OSError(errno.ENOSPC, "No space left on device")
    create_reserve(store)


async def open_socket_unless_blocked(client, url, query):
    if f":{read_fault('blocked_port')}/" in url:
        raise ConnectionRefusedError
    return await open_socket(client, url, query)


if offset := read_fault("clock_offset_seconds"):
    time.time = lambda read_clock=time.time: read_clock() + offset
if interval := read_fault("replica_scan_seconds"):
    replica_checks._SCAN_INTERVAL_SECONDS = interval
service._open_socket = open_socket_unless_blocked
EtcdGateway._send_request = delay_and_send_request
Execution._run_exchange, Session._run_task = record_and_run_exchange, pause_and_run_task
TaskRunner._compute_aggregate = compute_with_faults
SqliteStore._create_reserve = create_reserve_unless_full
if sys.argv[2] == "worker":
    service.compile_kernels()
print("loaded", flush=True)
if sys.stdin.read() == "start":
    launcher.launch_nodes(load_cluster(ROOT), [LocalNode(ROOT, *sys.argv[2:])])
os._exit(0)
