"""Processes with many workers' connections, which compute each request once and repeat the reply.

Every worker reports its own files and those of its neighbour, and answers with the sums of one
small real dataset. So they measure the coordinator's time only: no estimate is right. A night
costs them only its delivery.
"""

import asyncio
import gc
import multiprocessing
import time
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Any

import aiohttp
import numpy as np
import uvloop
import xxhash
from msgspec.structs import replace

from fewround.node import limit_library_threads
from fewround.passes.registry import PROTOCOL_VERSION, inspect_request
from fewround.passes.row_hashes import HashRequest
from fewround.protocol import messages
from fewround.protocol.aggregate import Aggregate
from fewround.protocol.codec import encode_value
from fewround.protocol.datasets import FileEntry
from fewround.protocol.file_table import compute_files_digest
from fewround.protocol.hash_samples import (
    HASH_LIMIT,
    LOWEST_HASH_COUNT,
    HashSample,
    add_rate_margin,
)
from fewround.protocol.packing import NO_KEYS, get_file_range, hash_ranges
from fewround.storage.reader import BlockReader
from fewround.storage.scanner import Scanner
from fewround.tls import create_worker_context
from fewround.worker.runner import TaskRunner

_REPORT_DELAY_SECONDS = 2.0  # from a worker's last task to the report of its own ranges
_NO_FILES = np.zeros(0, np.int64)


def create_shared_integer():
    return multiprocessing.Value("i", 0, lock=False)


@dataclass(frozen=True)
class EmulatedDataset:
    """Each worker owns `initial_count` files, and one more for each night."""

    worker_count: int
    initial_count: int
    initial_file_rows: int
    delivered_file_rows: int
    night: Any = field(default_factory=create_shared_integer)
    # Each owner's files below this index have moved to another directory.
    moved_count: Any = field(default_factory=create_shared_integer)
    # This many workers with an even index are disconnected, so every file keeps a copy.
    absent_count: Any = field(default_factory=create_shared_integer)

    @property
    def row_count(self):
        initial_rows = self.initial_count * self.initial_file_rows
        return self.worker_count * (initial_rows + self.night.value * self.delivered_file_rows)

    def create_file(self, owner, index):
        block_id = f"{xxhash.xxh3_128_hexdigest(b'%d/%d' % (owner, index))[:28]}{owner:04x}"
        rows = self.initial_file_rows if index < self.initial_count else self.delivered_file_rows
        directory = "archive/" if index < self.moved_count.value else ""
        path = f"{directory}night-{index:05}/part-{owner:04}.parquet"
        return FileEntry(path, block_id, rows)

    def check_presence(self, worker_index):
        if worker_index in range(0, 2 * self.absent_count.value, 2):
            raise ConnectionError

    def list_owners(self, worker_index):
        return sorted({worker_index, (worker_index + 1) % self.worker_count})

    def list_files(self, worker_index, start, stop):
        """Return the worker's copies of each owner's files `start` to `stop`, in path order."""
        owners = self.list_owners(worker_index)
        return tuple(self.create_file(x, index) for index in range(start, stop) for x in owners)


class SharedState:
    """What the emulated workers of one process share."""

    def __init__(self, data_directory, state_directory, dataset, task_seconds):
        self.dataset, self.task_seconds = dataset, task_seconds
        state_directory.mkdir()
        scanner = Scanner(data_directory, state_directory)
        self.inventory = scanner.scan_dataset("claims")
        self.ranges = tuple((file.block_id, 0, file.row_count) for file in self.inventory.files)
        self.runner = TaskRunner(BlockReader(scanner, 2**28), state_directory / "sums")
        self.generator = np.random.default_rng()
        # By worker index: the numbers of the files in its last task, and its open connections.
        self.own_numbers, self.workers = {}, defaultdict(set)
        self._replies = {}
        self._lock = asyncio.Lock()

    async def yield_to_heartbeats(self):
        """Let one worker in each iteration of the event loop start a long computation."""
        async with self._lock:
            await asyncio.sleep(0)

    def compute_reply(self, task):
        if task.token not in self._replies:
            task = replace(task, ranges=self.ranges, packed_ranges=None)
            self._replies[task.token] = asyncio.ensure_future(self.runner.run_task(task))
        return self._replies[task.token]


def create_samples(ranges, maximum_hash, generator):
    """Return random samples, in which no two ranges share a row."""
    row_counts = np.array([[stop - start] for _, start, stop in ranges])
    mean = row_counts.max() * (maximum_hash / HASH_LIMIT)
    gaps = generator.exponential(size=(len(ranges), int(mean + 6 * mean**0.5) + LOWEST_HASH_COUNT))
    hashes = (np.minimum(gaps.cumsum(1) / row_counts, 0.999) * HASH_LIMIT).astype("u8")
    hashes |= np.arange(hashes.shape[1], dtype="u8") % np.uint64(1024)
    counts = (hashes <= maximum_hash).sum(1).tolist()
    samples = []
    for rows, row, count in zip(ranges, hashes, counts, strict=True):
        arrays, digest = (row[:count].tobytes(), b"\1" * count), int(rows[0][:15], 16)
        lowest = tuple(row[:LOWEST_HASH_COUNT].tolist())
        sample = HashSample(maximum_hash, *arrays, digest, HASH_LIMIT - 1, lowest)
        samples.append((rows, sample))
    return samples


class EmulatedWorker:
    def __init__(self, state, index, socket):
        self.state, self.index, self.socket = state, index, socket
        # Of the last inventory: each owner's file count, the digest, and the files in key order.
        self.sent_count, self.digest = 0, 0
        self.moved_count = 0
        self.file_keys, self.file_rows, self.file_numbers = NO_KEYS, _NO_FILES, _NO_FILES
        self.reported_numbers, self.report_timer = _NO_FILES, None
        self.tasks = asyncio.TaskGroup()
        self.requests = set()  # the scans and tasks in progress
        self.started_tasks = {}  # by token and index, the start time and the row count

    async def run(self):
        self.state.workers[self.index].add(self)
        async with self.tasks:
            self.first_report = self.tasks.create_task(self.report_own_ranges())
            try:
                async for frame in self.socket:
                    if frame.type is not aiohttp.WSMsgType.BINARY:
                        break
                    await self.handle_message(messages.decode_coordinator_message(frame.data))
            finally:
                self.state.workers[self.index].remove(self)
            raise ConnectionError

    def record_own_files(self, bits, numbers):
        self.state.own_numbers[self.index] = numbers[bits.view(np.bool_)]
        for other in self.state.workers[self.index] - {self}:
            other.tasks.create_task(other.report_own_ranges())

    async def report_own_ranges(self):
        dataset, known = self.state.dataset, self.reported_numbers
        own = self.reported_numbers = self.state.own_numbers.get(self.index, _NO_FILES)
        if len(own) > len(known) + 10:
            await self.state.yield_to_heartbeats()
        added, removed = (
            tuple(
                get_file_range(
                    dataset.create_file(x % dataset.worker_count, x // dataset.worker_count)
                )
                for x in np.setdiff1d(*arrays, assume_unique=True).tolist()
            )
            for arrays in ((own, known), (known, own))
        )
        if added or removed:
            await self.send_message(messages.OwnRanges("claims", added, removed))

    async def handle_message(self, message):
        match message:
            case messages.RegistrationRequest():
                self.tasks.create_task(self.send_registration())
            case messages.HeartbeatRequest(sent_at):
                progress = tuple(self.describe_progress())
                await self.send_message(messages.Heartbeat(progress, probed_at=sent_at))
            case messages.Scan():
                self.start_request(message.scan_id, self.answer_scan(message))
            case messages.Task(token, index):
                is_hashing = isinstance(inspect_request(message.request), HashRequest)
                answer = self.answer_hash_request if is_hashing else self.run_task
                self.start_request((token, index), answer(message))

    def start_request(self, key, coroutine):
        if key in self.requests:  # a retransmission
            coroutine.close()
            return
        self.requests.add(key)
        self.tasks.create_task(coroutine).add_done_callback(lambda _: self.requests.discard(key))

    @property
    def version(self):
        return f"{self.sent_count}/{self.moved_count}"

    async def answer_scan(self, scan):
        dataset = self.state.dataset
        moved_count = dataset.moved_count.value
        if not self.sent_count or moved_count != self.moved_count:
            await self.state.yield_to_heartbeats()
        count = dataset.initial_count + dataset.night.value
        version = f"{count}/{moved_count}"
        reply = messages.ScanReply(scan.scan_id, scan.dataset, scan.job_id, version, None)
        if version != scan.known_version or version != self.version:
            files = dataset.list_files(self.index, self.sent_count, count)
            self.record_files(files, count)
            if self.sent_count:
                moved = dataset.list_files(self.index, self.moved_count, moved_count)
                removed = [replace(x, path=x.path.removeprefix("archive/")) for x in moved]
                self.digest += compute_files_digest(moved) - compute_files_digest(removed)
                files, paths = moved + files, tuple(file.path for file in removed)
                delta = messages.InventoryDelta(self.version, paths, self.digest % 2**64)
                reply = replace(reply, delta=delta)
            reply = replace(reply, inventory=replace(self.state.inventory, files=files))
            self.sent_count, self.moved_count = count, moved_count
        await self.send_message(reply)

    def record_files(self, files, count):
        dataset = self.state.dataset
        numbers = np.add.outer(
            np.arange(self.sent_count, count) * dataset.worker_count,
            dataset.list_owners(self.index),
        )
        self.digest = (self.digest + compute_files_digest(files)) % 2**64
        keys = np.concatenate((self.file_keys, hash_ranges(map(get_file_range, files))))
        rows = np.concatenate((self.file_rows, np.array([x.row_count for x in files], np.int64)))
        order = keys.argsort(kind="stable")
        self.file_keys, self.file_rows = keys[order], rows[order]
        self.file_numbers = np.append(self.file_numbers, numbers)[order]

    async def answer_hash_request(self, task):
        request, ranges = inspect_request(task.request), task.ranges
        if len(ranges) > 10:
            await self.state.yield_to_heartbeats()
        if not request.reads_files:  # only the owner has saved a sample
            ranges = [rows for rows in ranges if rows[0].endswith(f"{self.index:04x}")]
        maximum_hash = add_rate_margin(request.maximum_hash)
        samples = create_samples(ranges, maximum_hash, self.state.generator) if ranges else []
        row_count, aggregate = messages.count_rows(task.ranges), Aggregate(samples=samples)
        await self.send_message(
            messages.Contribution(task.token, task.index, row_count, 0.0, aggregate)
        )

    async def run_task(self, task):
        row_count, seconds = messages.count_rows(task.ranges), self.state.task_seconds
        if packed := task.packed_ranges:
            if packed.version != self.version:
                await self.send_message(messages.TaskRequest(task.token, task.index))
                return
            bits = np.unpackbits(
                np.frombuffer(packed.file_bits, np.uint8), count=len(self.file_rows)
            )
            row_count = int(self.file_rows @ bits) + messages.count_rows(packed.other_ranges)
            if self.report_timer:
                self.report_timer.cancel()
            self.report_timer = asyncio.get_running_loop().call_later(
                _REPORT_DELAY_SECONDS, self.record_own_files, bits, self.file_numbers
            )
        future = self.state.compute_reply(task)
        if seconds:
            self.started_tasks[task.token, task.index] = time.monotonic(), row_count
            await asyncio.sleep(seconds)
            del self.started_tasks[task.token, task.index]
        reply = await asyncio.shield(future)
        if reply.aggregate.sums.nbytes > 2**17:
            await self.state.yield_to_heartbeats()
        await self.send_message(
            replace(reply, index=task.index, row_count=row_count, seconds=seconds)
        )

    def describe_progress(self):
        for (token, index), (start_time, row_count) in self.started_tasks.items():
            seconds = min(time.monotonic() - start_time, self.state.task_seconds)
            done_count = int(row_count * seconds / self.state.task_seconds)
            identity = token.job_id, token.exchange_index, index
            yield messages.TaskProgress(*identity, seconds, done_count)

    async def send_registration(self):
        await self.first_report
        await self.send_message(messages.Registration(None, ()))
        await asyncio.sleep(self.index / self.state.dataset.worker_count)
        while True:
            self.state.dataset.check_presence(self.index)
            await self.send_message(messages.Heartbeat())
            await asyncio.sleep(messages.IDLE_HEARTBEAT_SECONDS)

    async def send_message(self, message):
        await self.socket.send_bytes(encode_value(message))


async def maintain_connection(client, url, state, index):
    query = {"protocol": PROTOCOL_VERSION, "name": f"worker-{index:04}", "instance": "0"}
    options = {"params": query, "max_msg_size": 0, "heartbeat": messages.PING_SECONDS}
    while True:
        try:
            state.dataset.check_presence(index)
            async with client.ws_connect(url + messages.CONNECT_PATH, **options) as socket:
                await EmulatedWorker(state, index, socket).run()
        except* (OSError, aiohttp.ClientError):
            await asyncio.sleep(0.5)


def run_workers(urls, token, ca_file, indices, *state_arguments):
    async def serve():
        state = SharedState(*state_arguments)
        connector = aiohttp.TCPConnector(ssl=create_worker_context(ca_file), limit=0)
        headers = {"Authorization": f"Bearer {token}"}
        async with aiohttp.ClientSession(connector=connector, headers=headers) as client:
            await asyncio.gather(
                *(maintain_connection(client, url, state, i) for url in urls for i in indices)
            )

    limit_library_threads()
    gc.disable()  # a collection would pause hundreds of workers at once
    uvloop.run(serve())
