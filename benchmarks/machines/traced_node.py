"""Runs `fewround ARGUMENTS`, and appends the node's timeline to a file, as JSON lines.

Usage: python -m machines.traced_node TRACE_FILE worker|coordinator ARGUMENTS

A line is [time, kind, key, details]. A coordinator records each scan and task when it is sent,
and when its reply is handled. A worker records their start and end with the machine's counters,
which it also samples periodically.
"""

import functools
import os
import resource
import sys
import threading
import time
from collections import deque
from pathlib import Path

import msgspec

from fewround.__main__ import run_process
from fewround.protocol.messages import Contribution, Scan, ScanReply, Task

SAMPLE_SECONDS = 0.25
COUNTER_NAMES = ("process", "busy", "disk", "stolen", "read_megabytes")
records = deque()


def read_counters():
    """Return the cumulative values of COUNTER_NAMES. The first four are core-seconds."""
    with Path("/proc/stat").open("rb", buffering=0) as file:
        ticks = list(map(int, file.read(200).split()[1:9]))
    busy = sum(ticks[:3]) + sum(ticks[5:7])
    seconds = [count / os.sysconf("SC_CLK_TCK") for count in (busy, ticks[4], ticks[7])]
    read_megabytes = resource.getrusage(resource.RUSAGE_SELF).ru_inblock * 512 // 10**6
    return [round(time.process_time(), 4), *seconds, read_megabytes]


def add_record(kind, key, *details):
    records.append((round(time.time(), 4), kind, key, details))


def get_key(message):
    if isinstance(message, Scan | ScanReply):
        return f"scan/{message.scan_id}"
    return f"{message.token.job_id}/{message.token.exchange_index}/{message.index}"


def write_records(path):
    with path.open("ab", buffering=0) as file:
        while True:
            add_record("sample", None, *read_counters())
            lines = [records.popleft() for _ in range(len(records))]
            file.write(msgspec.json.Encoder().encode_lines(lines))
            time.sleep(SAMPLE_SECONDS)


def trace_worker():
    from fewround.passes.registry import inspect_request
    from fewround.worker.session import Session

    def wrap_method(method):
        @functools.wraps(method)
        async def run_request(session, message):
            is_scan = isinstance(message, Scan)
            name = "Scan" if is_scan else type(inspect_request(message.request)).__name__
            add_record("start", get_key(message), *read_counters(), name.removesuffix("Request"))
            try:
                await method(session, message)
            finally:
                add_record("end", get_key(message), *read_counters())

        return run_request

    Session._run_task, Session._run_scan = map(wrap_method, (Session._run_task, Session._run_scan))


def trace_coordinator():
    from fewround.coordinator.core.events import MessageReceived, Send
    from fewround.coordinator.core.machine import Core

    handle_event = Core.handle_event

    def handle_traced_event(core, event):
        message = event.message if isinstance(event, MessageReceived) else None
        if isinstance(message, Contribution | ScanReply):
            add_record("reply", get_key(message), event.worker, getattr(message, "row_count", 0))
        instructions = handle_event(core, event)
        for item in instructions:
            if isinstance(item, Send) and isinstance(item.message, Task | Scan):
                add_record("sent", get_key(item.message), item.worker)
        return instructions

    Core.handle_event = handle_traced_event


def main():
    path = Path(sys.argv.pop(1))
    {"worker": trace_worker, "coordinator": trace_coordinator}[sys.argv[1]]()
    threading.Thread(target=write_records, args=[path], daemon=True).start()
    run_process()


if __name__ == "__main__":
    main()
