"""A node's log and its watchdog."""

import errno
import json
import os
import signal
import subprocess
import sys

from fewround import log_output

SPINNING_NODE = """
import asyncio
from fewround import node

async def spin_forever():
    await asyncio.sleep(0)
    while True:
        pass

node._MAXIMUM_STALL_CPU_SECONDS = 0.1
node.run_node("node", spin_forever())
"""
WARNING_NODE = """
import logging, warnings
from fewround import node

async def log_messages():
    warnings.warn("first\\nsecret")
    logging.getLogger("library").error("second\\nsecret")

node.run_node("node", log_messages(), ["secret"])
"""
RESET_NODE = """
import asyncio
from fewround import node

async def report_errors():
    for text in ("unable to perform operation on <TCPTransport>; the handler is closed", "other"):
        context = {"message": "Fatal error on SSL protocol", "exception": RuntimeError(text)}
        asyncio.get_running_loop().call_exception_handler(context)

node.run_node("node", report_errors())
"""
STARTING_NODE = """
import structlog
from fewround import node

node.configure_logging("node")
structlog.get_logger().error("scan_failed", detail="x" * 2**21)
"""


def test_stalled_log_does_not_block_a_starting_node():
    reader, writer = os.pipe()
    with os.fdopen(reader), os.fdopen(writer, "w") as pipe:
        subprocess.run([sys.executable, "-c", STARTING_NODE], stderr=pipe, timeout=60, check=True)


def test_messages_of_libraries_are_json_lines_without_tokens():
    log = subprocess.run(
        [sys.executable, "-c", WARNING_NODE], capture_output=True, check=True
    ).stderr
    assert [json.loads(line)["event"] for line in log.splitlines()] == ["library_message"] * 2
    assert b"secret" not in log


def test_write_of_uvloop_after_a_reset_is_not_logged():
    log = subprocess.run([sys.executable, "-c", RESET_NODE], capture_output=True, check=True).stderr
    (line,) = log.splitlines()
    assert json.loads(line)["message"].endswith("RuntimeError: other")


def test_stalled_log_drops_and_counts_lines(monkeypatch):
    monkeypatch.setattr(log_output, "_MAXIMUM_QUEUED_WRITE_COUNT", 1000)
    reader, writer = os.pipe()
    log_file, lines = log_output.ThreadedLogFile(writer, "node"), []
    for index in range(3000):
        log_file.write(json.dumps({"index": index, "text": "x" * 2000}).encode() + b"\n")
    with os.fdopen(reader) as pipe:
        while "index" in (line := json.loads(pipe.readline())):
            lines.append(line["index"])
    os.close(writer)
    assert line["event"] == "log_lines_dropped"
    assert lines == list(range(3000 - line["line_count"]))


def test_log_lines_wait_for_a_full_disk(monkeypatch):
    reader, writer = os.pipe()
    errors, write = [OSError(errno.ENOSPC, "full")] * 2, os.write

    def write_after_errors(descriptor, content):
        if descriptor == writer and errors:
            raise errors.pop()
        return write(descriptor, content[:3])

    monkeypatch.setattr(os, "write", write_after_errors)
    log_file = log_output.ThreadedLogFile(writer, "node")
    for line in (b"first\n", b"second\n"):
        log_file.write(line)
    with os.fdopen(reader) as pipe:
        assert [pipe.readline(), pipe.readline(), errors] == ["first\n", "second\n", []]
    os.close(writer)


def test_node_that_computes_without_its_event_loop_ends():
    process = subprocess.run([sys.executable, "-c", SPINNING_NODE], timeout=120, check=False)
    assert process.returncode == -signal.SIGVTALRM
