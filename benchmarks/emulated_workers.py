"""Processes with many workers' connections, which compute each request once and repeat the reply.

Every worker claims `FILE_COUNT` files of its own and those of its neighbour, and answers with the
sums of one small real dataset. So they measure the coordinator's time only: no answer is right.
"""

import asyncio
import functools
import time
from pathlib import Path

import aiohttp
import numpy as np
import uvloop
import xxhash
from msgspec.structs import replace

from fewround.node import limit_library_threads
from fewround.passes.registry import PROTOCOL_VERSION, decode_request
from fewround.passes.row_hashes import HashRequest
from fewround.protocol import messages
from fewround.protocol.aggregate import Aggregate
from fewround.protocol.codec import encode_value
from fewround.protocol.datasets import FileEntry, Inventory
from fewround.protocol.hash_samples import HASH_LIMIT, HashSample
from fewround.protocol.inventory_deltas import InventoryDeltas
from fewround.protocol.packing import unpack_ranges
from fewround.storage.reader import BlockReader
from fewround.storage.scanner import Scanner
from fewround.tls import create_worker_context
from fewround.worker.runner import TaskRunner

FILE_COUNT = 40
FILE_ROWS = 500  # of the real dataset


class SharedState:
    """What the emulated workers of one process share."""

    def __init__(self, data_directory, state_directory, night, arguments):
        self.night, self.task_seconds = night, arguments.task_seconds
        self.worker_count, self.file_rows = arguments.workers, arguments.file_rows
        Path(state_directory).mkdir()
        scanner = Scanner(data_directory, Path(state_directory))
        files = scanner.scan_dataset("claims").files
        self.ranges = tuple((file.block_id, 0, file.row_count) for file in files)
        self.runner = TaskRunner(BlockReader(scanner, 2**28))
        self.replies = {}
        self.lock = asyncio.Lock()

    async def wait_for_turn(self, reply):
        """Large replies are sent one at a time, so that the other workers' heartbeats continue."""
        await asyncio.gather(asyncio.shield(reply), asyncio.sleep(self.task_seconds))
        if reply.result().aggregate.sums.nbytes > 2**17:
            async with self.lock:
                await asyncio.sleep(0.001)

    def compute_reply(self, task):
        if task.token not in self.replies:
            coroutine = self.runner.run_task(replace(task, ranges=self.ranges))
            self.replies[task.token] = asyncio.ensure_future(coroutine)
        return self.replies[task.token]


@functools.cache
def create_file(owner, index, night, row_count):
    """Each night restates the first file of each worker."""
    block_id = xxhash.xxh3_128_hexdigest(f"{owner}/{index}/{night}".encode())
    changed_at = time.time() - 3600 + night
    path = f"part-{owner:04}-{index:03}.parquet"
    return FileEntry(path, block_id, row_count, changed_at, None, 1e9 + night)


@functools.cache
def create_inventory(index, worker_count, night, file_rows):
    owners = sorted({index, (index + 1) % worker_count})
    files = (
        create_file(o, i, 0 if i else night, file_rows) for o in owners for i in range(FILE_COUNT)
    )
    return Inventory(tuple(files))


def create_sample(row_range, maximum_hash):
    seed, count = int(row_range[0][:15], 16), row_range[2] * maximum_hash // HASH_LIMIT
    hashes = np.sort(np.random.default_rng(seed).integers(maximum_hash, size=count, dtype="u8"))
    return HashSample(maximum_hash, hashes.tobytes(), b"\1" * count, seed, HASH_LIMIT - 1, True)


class EmulatedWorker:
    def __init__(self, state, index, socket):
        self.state, self.index, self.socket = state, index, socket
        self.deltas = InventoryDeltas()
        self.tasks = asyncio.TaskGroup()

    async def run(self):
        async with self.tasks:
            async for frame in self.socket:
                await self.handle_message(messages.decode_coordinator_message(frame.data))
            raise ConnectionError

    async def handle_message(self, message):
        match message:
            case messages.RegistrationRequest():
                await self.send_message(messages.Registration(None, ()))
                self.tasks.create_task(self.send_idle_heartbeats())
            case messages.Scan(scan_id, dataset, known_version, job_id):
                version = str(self.state.night.value)
                inventory = None if version == known_version else self.get_inventory(version)
                reply = messages.ScanReply(
                    scan_id, dataset, job_id, time.time(), version, inventory
                )
                await self.send_message(self.deltas.pack_reply(reply))
            case messages.Task(token, index, ranges=ranges) if isinstance(
                decode_request(message.request), HashRequest
            ):
                maximum_hash = decode_request(message.request).maximum_hash
                samples = [(rows, create_sample(rows, maximum_hash)) for rows in ranges]
                row_count, aggregate = messages.count_rows(ranges), Aggregate(samples=samples)
                reply = messages.Contribution(token, index, row_count, 0.0, aggregate)
                await self.send_message(reply)
            case messages.Task():
                self.tasks.create_task(self.run_task(message))

    def get_inventory(self, version):
        return create_inventory(
            self.index, self.state.worker_count, int(version), self.state.file_rows
        )

    async def run_task(self, task):
        ranges = task.ranges
        if packed := task.packed_ranges:
            ranges = unpack_ranges(packed, self.get_inventory(packed.version))
        reply = self.state.compute_reply(task)
        row_count, start_time = messages.count_rows(ranges), time.monotonic()
        finished = asyncio.create_task(self.state.wait_for_turn(reply))
        while (await asyncio.wait([finished], timeout=messages.BUSY_HEARTBEAT_SECONDS))[1]:
            seconds = min(time.monotonic() - start_time, self.state.task_seconds)
            rows = int(row_count * seconds / (self.state.task_seconds or 1))
            token = task.token
            progress = messages.TaskProgress(
                token.job_id, token.exchange_index, task.index, seconds, rows
            )
            await self.send_message(messages.Heartbeat((progress,)))
        fields = {"index": task.index, "row_count": row_count, "seconds": self.state.task_seconds}
        await self.send_message(replace(reply.result(), **fields))

    async def send_idle_heartbeats(self):
        await asyncio.sleep(self.index / self.state.worker_count)
        while True:
            await self.send_message(messages.Heartbeat())
            await asyncio.sleep(messages.IDLE_HEARTBEAT_SECONDS)

    async def send_message(self, message):
        await self.socket.send_bytes(encode_value(message))


async def maintain_connection(client, url, state, index):
    query = {"protocol": PROTOCOL_VERSION, "name": f"worker-{index:04}", "instance": "0"}
    while True:
        try:
            async with client.ws_connect(url + messages.CONNECT_PATH, params=query) as socket:
                await EmulatedWorker(state, index, socket).run()
        except* (OSError, aiohttp.ClientError):
            await asyncio.sleep(0.2)


def run_workers(url, token, ca_file, indices, *state_arguments):
    async def serve():
        state = SharedState(*state_arguments)
        connector = aiohttp.TCPConnector(ssl=create_worker_context(ca_file), limit=0)
        headers = {"Authorization": f"Bearer {token}"}
        async with aiohttp.ClientSession(connector=connector, headers=headers) as client:
            await asyncio.gather(*(maintain_connection(client, url, state, i) for i in indices))

    limit_library_threads()
    uvloop.run(serve())
