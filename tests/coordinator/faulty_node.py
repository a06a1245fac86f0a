"""Runs a node of a local cluster with faults that are selected by the JSON file `faults.json`.

Arguments: the cluster's state directory, the node's role and the node's name.
"""

import errno
import json
import os
import signal
import sys
import time
from pathlib import Path

from fewround.cluster import launcher
from fewround.cluster.state import LocalNode, load_cluster
from fewround.coordinator.levels_cache import LevelsCache
from fewround.store.sqlite import SqliteStore
from fewround.worker import service
from fewround.worker.runner import TaskRunner

ROOT = Path(sys.argv[1])
run_task, compute = TaskRunner.run_task, TaskRunner._compute_aggregate
create_reserve, open_socket = SqliteStore._create_reserve, service._open_socket


def read_fault(name):
    return json.loads((ROOT / "faults.json").read_text()).get(name)


async def pause_and_run_task(runner, task):
    if read_fault("pause_at_exchange") == task.token.exchange_index:
        os.kill(os.getpid(), signal.SIGSTOP)
    return await run_task(runner, task)


def spin_and_compute(runner, request, rows, cache):
    while read_fault("spin_at_priority") == -rows.entry.rank[0]:
        rows.check_interrupt()
        deadline = time.monotonic() + 0.05
        while time.monotonic() < deadline:
            pass
    return compute(runner, request, rows, cache)


def create_reserve_unless_full(store):
    if read_fault("is_disk_full"):
        raise OSError(errno.ENOSPC, "No space left on device")
    create_reserve(store)


async def open_socket_unless_blocked(client, url, query):
    if f":{read_fault('blocked_port')}/" in url:
        raise ConnectionRefusedError
    return await open_socket(client, url, query)


service._open_socket = open_socket_unless_blocked
TaskRunner.run_task, TaskRunner._compute_aggregate = pause_and_run_task, spin_and_compute
SqliteStore._create_reserve = create_reserve_unless_full
# Faults are set by an exchange's index, so every fit must have all exchanges.
LevelsCache.find_reply = lambda *_: None
os.sched_getaffinity = lambda _: {0}  # a worker with one core
launcher.launch_nodes(load_cluster(ROOT), [LocalNode(ROOT, *sys.argv[2:])])
os._exit(0)
