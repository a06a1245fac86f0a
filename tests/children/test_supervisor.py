"""The supervisor and the channel that a worker's children and a coordinator's relays share."""

import asyncio
import os
import signal
import socket
import sys
import time

import psutil
import pytest

from fewround.children.calls import CallChannel, ChannelClosedError
from fewround.children.supervisor import spawn_child, supervise_child
from fewround.cluster.processes import wait_until
from tests.support.stores import run_in_event_loop

CHILD_MODULE = """
import asyncio, time
from fewround.children import calls, supervisor

async def serve_parent(parent):
    await calls.CallChannel(parent, time).send_heartbeats(0.05)

def main(parent, start_seconds):
    time.sleep(start_seconds)
    asyncio.run(serve_parent(parent))

supervisor.run_spawned_child(main)
"""
LONG_SECONDS = 600


@pytest.fixture
def start_child(tmp_path, monkeypatch):
    (tmp_path / "child_module.py").write_text(CHILD_MODULE)
    monkeypatch.setenv("PYTHONPATH", os.pathsep.join([str(tmp_path), *sys.path]))

    def start_child(start_seconds, start_timeout, silence_timeout):
        process_id, connection = spawn_child("child_module", start_seconds)
        channel = CallChannel(connection, None)
        supervision = supervise_child("child", process_id, channel, start_timeout, silence_timeout)
        return process_id, channel, asyncio.create_task(supervision)

    return start_child


@run_in_event_loop
@pytest.mark.parametrize("fault", ["killed", "blocked", "stopped at start", "slow start"])
async def test_failed_child_is_killed_and_its_calls_fail(start_child, fault):
    process_id, channel, supervision = start_child(
        start_seconds=LONG_SECONDS if "start" in fault else 0,
        start_timeout=0.5 if fault == "slow start" else LONG_SECONDS,
        silence_timeout=0.5 if fault in ("blocked", "stopped at start") else LONG_SECONDS,
    )
    if fault in ("killed", "stopped at start"):
        os.kill(process_id, signal.SIGKILL if fault == "killed" else signal.SIGSTOP)
    for _ in range(2):  # before and after the channel closes
        with pytest.raises(ChannelClosedError):
            await asyncio.wait_for(channel.call_method("sleep", LONG_SECONDS), 60)
    await supervision
    assert wait_until(lambda: not psutil.pid_exists(process_id), 30)


@run_in_event_loop
async def test_slow_start_and_paused_parent_kill_no_child(start_child):
    process_id, channel, supervision = start_child(1.5, LONG_SECONDS, silence_timeout=1)
    await channel.started.wait()
    os.kill(process_id, signal.SIGSTOP)
    time.sleep(1.5)  # both processes pause, as in a suspended machine
    os.kill(process_id, signal.SIGCONT)
    await asyncio.sleep(0.3)
    assert await channel.call_method("ctime", 0) == time.ctime(0)
    supervision.cancel()
    await asyncio.wait([supervision])
    assert wait_until(lambda: not psutil.pid_exists(process_id), 30)


@run_in_event_loop
async def test_calls_keep_their_order_and_an_exception_closes_the_channel():
    first, second = socket.socketpair()
    received, values = [], [b"a", bytes(2**23), b"b"]
    caller, _callee = CallChannel(first, None), CallChannel(second, received)
    for value in values:  # before the transport is open
        caller.send_notification("append", value)
    assert await caller.call_method("copy") == values
    with pytest.raises(ChannelClosedError):
        await caller.call_method("index", "absent")


@run_in_event_loop
async def test_cancellation_reaches_the_other_end():
    first, second = socket.socketpair()
    queue = asyncio.Queue()
    caller, _callee = CallChannel(first, None), CallChannel(second, queue)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(caller.call_method("get"), 0.05)
    await caller.call_method("put", 1)
    assert await caller.call_method("qsize") == 1
