"""A worker's damaged report closes at most its connection, and changes no commit or fit."""

import asyncio
import contextlib
import random

import aiohttp
import msgspec
import pytest

from fewround.blocks.scanning.scanner import scan_directory
from fewround.passes.registry import PROTOCOL_VERSION
from fewround.protocol import messages
from fewround.protocol.codec import encode_value
from fewround.protocol.file_table import compute_files_digest
from fewround.protocol.packing import get_file_range
from tests.coordinator.processes import (
    TABLE,
    check_result,
    get_worker_states,
    read_log,
    send_request,
    submit_fit,
)
from tests.end_to_end.portfolio import create_table, write_blocks, write_table
from tests.support.cluster import run_cluster, wait_until
from tests.support.fuzzing import damage_document, draw_edits

NEW_ROWS = create_table(100, seed=1).drop_columns("band")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("messages")
    write_blocks(TABLE, root / "data", block_count=3, worker_count=1)
    with run_cluster(root / "data", root / "state") as running:
        write_table(NEW_ROWS, root / "data/w0/claims/new.parquet")  # it has another schema
        yield running


def create_reports(inventory):
    """Return a whole inventory, a difference from it, and the other reports, as built-in types."""
    ranges = tuple(map(get_file_range, inventory.files))
    digest = compute_files_digest(inventory.files)
    delta = messages.InventoryDelta("first", (inventory.files[0].path,), digest)
    added = msgspec.structs.replace(inventory, files=inventory.files[:1])
    reports = {
        "ranges": messages.OwnRanges("claims", ranges[:2], ranges[2:3]),
        "heartbeat": messages.Heartbeat((), True, 1.0),
        "first": messages.ScanReply(0, "claims", None, "first", inventory),
        "next": messages.ScanReply(0, "claims", None, "next", added, delta=delta),
    }
    return msgspec.msgpack.decode(encode_value(reports))


async def serve_reports(socket, reports):
    """Act as a replica that disconnects at its first task."""
    scan_replies = iter([reports["first"]])
    await socket.send_bytes(msgspec.msgpack.encode(reports["ranges"]))
    async for frame in socket:
        match messages.decode_coordinator_message(frame.data):
            case messages.RegistrationRequest():
                reply = messages.Registration(None, ())
            case messages.Scan(scan_id=scan_id, job_id=job_id):
                tag, _, dataset, _, *fields = next(scan_replies, reports["next"])
                reply = [tag, scan_id, dataset, job_id, *fields]
            case messages.Task():
                break
            case _:
                reply = reports["heartbeat"]
        with contextlib.suppress(ConnectionError):
            await socket.send_bytes(msgspec.msgpack.encode(reply))
    await socket.close()


async def run_with_replica(cluster, reports, run_requests):
    topology = cluster.local.topology
    async with aiohttp.ClientSession() as session:
        socket = await session.ws_connect(
            f"http://127.0.0.1:{topology.coordinator_ports['coordinator-1']}{messages.CONNECT_PATH}",
            params={"protocol": PROTOCOL_VERSION, "name": "replica", "instance": "0"},
            headers={"Authorization": f"Bearer {topology.worker_token}"},
        )
        serving = asyncio.create_task(serve_reports(socket, reports))
        await asyncio.to_thread(
            wait_until,
            lambda: serving.done() or get_worker_states(cluster).get("replica") == "ready",
        )
        await asyncio.to_thread(run_requests)
        await socket.close()
        await serving


def test_damaged_report_fails_no_request(cluster):
    reports = create_reports(scan_directory(cluster.data_root / "w0/claims"))
    epoch, failures = cluster.client.get_status()["epoch"], []

    def run_requests():
        body = {"dry_run": True, "expect_rows": len(TABLE) + len(NEW_ROWS)}
        status_code, content = send_request(cluster, "/v1/datasets/claims/commits", body)
        assert status_code == 200, content
        check_result(cluster, submit_fit(cluster, snapshot="latest"))

    inventory_path = ("first", 5)
    edits = [
        ((*inventory_path, "schemas", 0), b"\xc1"),
        ((*inventory_path, "schemas", 1), b"\x81\xa3age\x80"),
        ((*inventory_path, "files", 3, 4), 2),  # schema_index
        *draw_edits(reports, 30, random.Random(0)),
    ]
    for path, value in edits:
        if len(path) > 1 and value is not ...:
            try:
                damaged = damage_document(reports, path, value)
                asyncio.run(run_with_replica(cluster, damaged, run_requests))
            except AssertionError as error:
                failures.append((path, value, error))
    assert failures == []
    assert cluster.client.get_status()["epoch"] == epoch
    assert [line for line in read_log(cluster, "coordinator-1") if "exception" in line] == []
