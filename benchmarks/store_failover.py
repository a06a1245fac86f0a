"""How long a fault stops writes, with three coordinator processes on three etcd members.

Usage: python -m benchmarks.store_failover DIRECTORY [--repeats 5] [--busy-processes 16]

Each leader saves a job every 20 ms and prints the time. The reported figure is the longest gap
between two saved jobs. The case "none" counts failovers that no fault has caused.
"""

import argparse
import asyncio
import itertools
import os
import re
import signal
import statistics
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from fewround.store.etcd import EtcdStore
from fewround.store.interface import StoreError
from fewround.store.repository import Repository
from tests.support.cluster import wait_until
from tests.support.etcd import run_etcd
from tests.support.stores import create_status

FAULTS = {  # the signal for the leading coordinator, and that for etcd's leader
    "none": (None, None),
    "coordinator killed": (signal.SIGKILL, None),
    "coordinator paused": (signal.SIGSTOP, None),
    "etcd leader killed": (None, signal.SIGKILL),
    "etcd leader paused": (None, signal.SIGSTOP),
    "both paused": (signal.SIGSTOP, signal.SIGSTOP),
}
OBSERVATION_SECONDS = 9


async def save_jobs(index, endpoints):
    store = EtcdStore(endpoints)
    while True:
        with suppress(StoreError):
            await store.acquire_leadership(index)
            repository = await Repository.open(store)
            while True:
                await repository.finish_job(
                    create_status(str(repository.store_revision.revision)), b"{}"
                )
                os.write(1, f"saved {time.time()} {index} {repository.epoch}\n".encode())
                await asyncio.sleep(0.02)


def start_process(stack, *words, **options):
    process = stack.enter_context(subprocess.Popen([sys.executable, *words], **options))
    stack.callback(process.kill)
    return process


def read_saves(path):
    lines = re.findall(r"saved (\S+) (\d) (\d+)\n", path.read_text())
    return [(float(saved_at), int(index), int(epoch)) for saved_at, index, epoch in lines]


def measure_fault(directory, coordinator_signal, etcd_signal, busy_process_count):
    """Return the longest gap in seconds, and the number of failovers."""
    with ExitStack() as stack:
        cluster = stack.enter_context(run_etcd(directory, member_count=3))
        leader, path = cluster.find_leader(), directory / "saves.log"
        endpoints = cluster.endpoints[leader:] + cluster.endpoints[:leader]  # the worst order
        log = stack.enter_context(path.open("ab"))
        module = ("-m", "benchmarks.store_failover", "unused", "--coordinator")
        coordinators = [
            start_process(stack, *module, str(index), *endpoints, stdout=log) for index in range(3)
        ]
        wait_until(lambda: len(read_saves(path)) > 50)
        for _ in range(busy_process_count):
            start_process(stack, "-c", "while True: pass")
        if etcd_signal:
            cluster.processes[leader].send_signal(etcd_signal)
        if coordinator_signal:
            coordinators[read_saves(path)[-1][1]].send_signal(coordinator_signal)
        time.sleep(OBSERVATION_SECONDS)
        saves = read_saves(path)
        times = [*(saved_at for saved_at, _, _ in saves), time.time()]
        return max(b - a for a, b in itertools.pairwise(times)), saves[-1][2] - saves[0][2]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for etcd")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--busy-processes", type=int, default=0)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument("--coordinator", nargs="+", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.coordinator:
        asyncio.run(save_jobs(arguments.coordinator[0], arguments.coordinator[1:]))
    print(f"{'fault':<22}{'median s':>10}{'worst s':>10}{'failovers':>11}")
    for fault in arguments.faults:
        runs = [
            measure_fault(
                arguments.directory / f"{fault}-{number}", *FAULTS[fault], arguments.busy_processes
            )
            for number in range(arguments.repeats)
        ]
        gaps, failovers = zip(*runs, strict=True)
        median = statistics.median(gaps)
        print(f"{fault:<22}{median:>10.2f}{max(gaps):>10.2f}{sum(failovers):>11}", flush=True)


if __name__ == "__main__":
    main()
