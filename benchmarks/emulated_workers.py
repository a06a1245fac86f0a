"""Processes with many workers' connections, which compute each request once and repeat the reply.

Every worker reports its own files and those of its neighbour, and answers with the sums of one
small real dataset. So they measure the coordinator's time only: no estimate is right. A night
costs them only its delivery.
"""

import asyncio
import functools
import gc
import multiprocessing
import sys
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

import aiohttp
import numpy as np
import uvloop
import xxhash
from msgspec import Raw
from msgspec.structs import replace

from fewround.blocks.reading.reader import BlockReader
from fewround.blocks.scanning.scanner import Scanner
from fewround.node import limit_library_threads
from fewround.passes.registry import PROTOCOL_VERSION, inspect_request
from fewround.passes.row_hashes import HashRequest
from fewround.protocol import messages
from fewround.protocol.aggregate import Aggregate, compact_aggregate
from fewround.protocol.codec import encode_value
from fewround.protocol.datasets import FileEntry
from fewround.protocol.file_table import find_changed_groups, hash_files
from fewround.protocol.hash_samples import (
    HASH_LIMIT,
    LOWEST_HASH_COUNT,
    HashSample,
    add_rate_margin,
)
from fewround.protocol.packing import get_file_range, hash_range
from fewround.protocol.request_deltas import RequestDeltas
from fewround.tls import create_worker_context
from fewround.worker.runner import TaskRunner
from fewround.worker.uploads import Uploader

_REPORT_DELAY_SECONDS = 2.0  # from a worker's last task to the report of its own ranges
_KEPT_REPLY_COUNT = 16
_SLICED_FRAME_BYTES, _SLICE_BYTES = 2**21, 2**18
_NO_FILES = np.zeros(0, np.int64)
_FILE_RECORD = np.dtype([("id", "V16"), ("rows", "i8"), ("key", "u8"), ("digest", "u8")])


def create_shared_integer():
    return multiprocessing.Value("i", 0, lock=False)


@dataclass(frozen=True)
class EmulatedDataset:
    """Each worker owns `initial_count` files, and one more for each night."""

    worker_count: int
    initial_count: int
    initial_file_rows: int
    delivered_file_rows: int
    # The sums are multiplied to each task's row count, as a run's verification requires.
    scales_sums: bool = False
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
        self.files = {}  # by worker index
        self.store_revision = None
        self._replies = {}
        self._inspected = None, False
        self._lock = asyncio.Lock()

    async def yield_to_heartbeats(self):
        """Let one worker in each iteration of the event loop start a long computation."""
        async with self._lock:
            await asyncio.sleep(0)

    def is_hashing(self, task):
        """Return whether `task` has a `HashRequest`. Each exchange's request is decoded once."""
        if task.token != self._inspected[0]:
            self._inspected = task.token, isinstance(inspect_request(task.request), HashRequest)
        return self._inspected[1]

    def compute_reply(self, task):
        if task.token not in self._replies:
            task = replace(task, ranges=self.ranges, packed_ranges=None)
            self._replies[task.token] = asyncio.ensure_future(self._encode_reply(task))
            if len(self._replies) > _KEPT_REPLY_COUNT:
                del self._replies[next(iter(self._replies))]
        return self._replies[task.token]

    async def _encode_reply(self, task):
        """Return a function of a task's row count, whose result is the encoded aggregate."""
        reply = await self.runner.run_task(task)
        aggregate = await asyncio.to_thread(compact_aggregate, reply.aggregate)

        @functools.cache  # real workers encode theirs at the same time
        def encode_aggregate(scale):
            return Raw(encode_value(replace(aggregate, sums=aggregate.sums * scale)))

        real_count, is_scaled = messages.count_rows(self.ranges), self.dataset.scales_sums
        if not is_scaled:  # a wide reply would stop the heartbeats of all workers
            await asyncio.to_thread(encode_aggregate, 1)
        return lambda row_count: encode_aggregate(row_count / real_count if is_scaled else 1)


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


class WorkerFiles(Sequence):
    """One worker's files in path order. Like a real worker's scan, they outlast its connections."""

    def __init__(self, dataset, index):
        self.dataset, self.owners = dataset, dataset.list_owners(index)
        self.count = self.moved_count = 0  # of each owner's files
        self.records = np.zeros(0, _FILE_RECORD)
        self.key_order, self.rows_by_key, self.digest = _NO_FILES, _NO_FILES, 0
        self.own_positions = _NO_FILES  # of the files in its last task
        self.connections = set()

    def __len__(self):
        return len(self.records)

    def __getitem__(self, position):
        index, offset = divmod(position, len(self.owners))
        return self.dataset.create_file(self.owners[offset], index)

    @property
    def version(self):
        return f"{self.count}/{self.moved_count}"

    @property
    def is_current(self):
        dataset = self.dataset
        counts = dataset.initial_count + dataset.night.value, dataset.moved_count.value
        return counts == (self.count, self.moved_count)

    def list_files(self, start, stop):
        """Return each owner's files `start` to `stop`."""
        return tuple(
            map(self.__getitem__, range(start * len(self.owners), stop * len(self.owners)))
        )

    def update_records(self):
        if self.is_current:
            return
        dataset = self.dataset
        first = self.count if self.moved_count == dataset.moved_count.value else 0
        self.count = dataset.initial_count + dataset.night.value
        self.moved_count, files = dataset.moved_count.value, self.list_files(first, self.count)
        added = [
            (bytes.fromhex(file.block_id), file.row_count, hash_range(get_file_range(file)), digest)
            for file, digest in zip(files, hash_files(files), strict=True)
        ]
        kept = self.records[: first * len(self.owners)]
        self.records = np.concatenate((kept, np.array(added, _FILE_RECORD)))
        order = np.append(self.key_order if first else _NO_FILES, np.arange(len(kept), len(self)))
        self.key_order = order[self.records["key"][order].argsort(kind="stable")]
        self.rows_by_key = self.records["rows"][self.key_order]
        self.digest = int(self.records["digest"].sum())


class EmulatedWorker:
    def __init__(self, state, index, socket):
        self.state, self.index, self.socket = state, index, socket
        self.files = state.files.setdefault(index, WorkerFiles(state.dataset, index))
        self.sent_counts = None  # `count` and `moved_count` of this connection's last inventory
        self.known_groups = ()
        self.reported_positions, self.report_timer = _NO_FILES, None
        self.request_deltas, self.uploader = RequestDeltas(), Uploader(self.send_frame)
        self.send_lock = asyncio.Lock()
        self.tasks = asyncio.TaskGroup()
        self.requests = set()  # the scans and tasks in progress
        self.started_tasks = {}  # by token and index, the start time and the row count

    async def run(self):
        self.files.connections.add(self)
        async with self.tasks:
            self.first_report = self.tasks.create_task(self.report_own_ranges())
            try:
                async for frame in self.socket:
                    if frame.type is not aiohttp.WSMsgType.BINARY:
                        break
                    await self.handle_message(messages.decode_coordinator_message(frame.data))
            finally:
                self.files.connections.remove(self)
            raise ConnectionError

    def record_own_files(self, bits, key_order):
        self.files.own_positions = key_order[bits.view(np.bool_)]
        for other in self.files.connections - {self}:
            other.tasks.create_task(other.report_own_ranges())

    async def report_own_ranges(self):
        files, known = self.files, self.reported_positions
        own = self.reported_positions = files.own_positions
        added, removed = (
            np.setdiff1d(*arrays, assume_unique=True) for arrays in ((own, known), (known, own))
        )
        if len(removed) > 10:
            await self.state.yield_to_heartbeats()
        if len(added) or len(removed):
            ranges = tuple(get_file_range(files[position]) for position in removed.tolist())
            added_ids = files.records["id"][added].tobytes()
            await self.send_message(messages.OwnRanges("claims", (), ranges, added_ids))

    async def handle_message(self, message):
        match message:
            case messages.RegistrationRequest():
                self.tasks.create_task(self.send_registration())
            case messages.HeartbeatRequest(sent_at):
                progress = tuple(self.describe_progress())
                await self.send_message(messages.Heartbeat(progress, probed_at=sent_at))
            case messages.LeaderState(store_revision):
                self.state.store_revision = store_revision
            case messages.RevisionRequest(store_revision):
                self.state.store_revision = store_revision
                await self.send_message(messages.RevisionReply(store_revision.revision))
            case messages.Scan():
                self.start_request(message.scan_id, self.answer_scan(message))
            case messages.UploadGrant():
                await self.uploader.record_grant(message)
            case messages.Task(token, index):
                message = self.request_deltas.unpack_task(message)
                is_hashing = self.state.is_hashing(message)
                answer = self.answer_hash_request if is_hashing else self.run_task
                self.start_request((token, index), answer(message))

    def start_request(self, key, coroutine):
        if key in self.requests:  # a retransmission
            coroutine.close()
            return
        self.requests.add(key)
        self.tasks.create_task(coroutine).add_done_callback(lambda _: self.requests.discard(key))

    async def answer_scan(self, scan):
        files, self.known_groups = self.files, scan.known_groups or self.known_groups
        is_moved = files.moved_count != self.state.dataset.moved_count.value
        if is_moved or not (self.sent_counts or self.known_groups):
            await self.state.yield_to_heartbeats()
        files.update_records()
        reply = messages.ScanReply(scan.scan_id, scan.dataset, scan.job_id, files.version, None)
        if files.version != scan.known_version:
            listed, delta = self.list_changes()
            inventory = replace(self.state.inventory, files=listed)
            reply = replace(reply, inventory=inventory, delta=delta)
            self.sent_counts = files.count, files.moved_count
        await self.send_message(reply)

    def list_changes(self):
        """Return the files and the delta of the next inventory."""
        files = self.files
        if self.sent_counts:
            count, moved_count = self.sent_counts
            moved = files.list_files(moved_count, files.moved_count)
            paths = tuple(file.path.removeprefix("archive/") for file in moved)
            delta = messages.InventoryDelta(f"{count}/{moved_count}", paths, files.digest)
            return moved + files.list_files(count, files.count), delta
        if not self.known_groups:
            return files.list_files(0, files.count), None
        changed = find_changed_groups(files, files.records["digest"], self.known_groups)
        listed = tuple(files[position] for group in changed.values() for position in group)
        return listed, messages.InventoryDelta(None, (), files.digest, tuple(changed))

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
            if packed.version != self.files.version:
                await self.send_message(messages.TaskRequest(task.token, task.index))
                return
            bits = np.unpackbits(np.frombuffer(packed.file_bits, np.uint8), count=len(self.files))
            row_count = int(self.files.rows_by_key @ bits) + messages.count_rows(
                packed.other_ranges
            )
            if self.report_timer:
                self.report_timer.cancel()
            self.report_timer = asyncio.get_running_loop().call_later(
                _REPORT_DELAY_SECONDS, self.record_own_files, bits, self.files.key_order
            )
        future = self.state.compute_reply(task)
        if seconds:
            self.started_tasks[task.token, task.index] = time.monotonic(), row_count
            await asyncio.sleep(seconds)
            del self.started_tasks[task.token, task.index]
        aggregate = (await asyncio.shield(future))(row_count)
        if 2**17 < len(aggregate) < messages.MINIMUM_UPLOAD_BYTES:
            await self.state.yield_to_heartbeats()
        fields = task.token, task.index, row_count, seconds
        tag = "SummableContribution" if task.is_summable else "Contribution"
        head = encode_value((tag, *fields, None))[:-1]  # the aggregate is its last field
        await self.uploader.send_reply(
            messages.Contribution(*fields, Aggregate()),
            len(head) + len(aggregate),
            lambda: head + aggregate,
        )

    def describe_progress(self):
        yield from self.uploader.waiting_tasks
        for (token, index), (start_time, row_count) in self.started_tasks.items():
            seconds = min(time.monotonic() - start_time, self.state.task_seconds)
            done_count = int(row_count * seconds / self.state.task_seconds)
            identity = token.job_id, token.exchange_index, index
            yield messages.TaskProgress(*identity, seconds, done_count)

    async def send_registration(self):
        await self.first_report
        await self.send_message(messages.Registration(self.state.store_revision, ()))
        await asyncio.sleep(self.index / self.state.dataset.worker_count)
        while True:
            self.state.dataset.check_presence(self.index)
            await self.send_message(messages.Heartbeat(tuple(self.describe_progress())))
            await asyncio.sleep(messages.IDLE_HEARTBEAT_SECONDS)

    async def send_message(self, message):
        await self.send_frame(encode_value(message))

    async def send_frame(self, content):
        """A TLS connection keeps a buffer as large as its largest write, so slice large frames."""
        async with self.send_lock:
            if len(content) < _SLICED_FRAME_BYTES:
                await self.socket.send_bytes(content)
                return
            transport = self.socket._writer.transport
            transport.write(b"\x82\xff" + len(content).to_bytes(8) + bytes(4))  # its mask is zero
            for start in range(0, len(content), _SLICE_BYTES):
                while transport.get_write_buffer_size() and not transport.is_closing():
                    await asyncio.sleep(0.001)
                if transport.is_closing():
                    raise ConnectionError
                transport.write(content[start : start + _SLICE_BYTES])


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
    sys.setswitchinterval(0.0005)  # one computation must not delay the sockets of all workers
    gc.disable()  # a collection would pause hundreds of workers at once
    uvloop.run(serve())
