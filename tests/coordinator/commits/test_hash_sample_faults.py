"""The exchanges of a commit, when a worker dies, pauses, reconnects or fails before it replies."""

import asyncio
import math
from collections import Counter
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from types import SimpleNamespace

import pytest

from fewround.coordinator.commits.hashing import exchanges
from fewround.coordinator.commits.hashing.collector import HashSampleCollector
from fewround.coordinator.commits.hashing.exchanges import DELAY_TIMEOUT_SECONDS, group_blocks
from fewround.coordinator.commits.hashing.index_cache import HashIndexCache
from fewround.coordinator.connections.queries import WorkerQueries
from fewround.coordinator.core.events import (
    MessageReceived,
    TimeElapsed,
    WorkerConnected,
    WorkerDisconnected,
)
from fewround.coordinator.driver import Driver
from fewround.coordinator.errors import ApiError
from fewround.datasets.schema_rule import SchemaChange
from fewround.hash_index.index import compute_maximum_hash
from fewround.limits import MAXIMUM_MESSAGE_BYTES
from fewround.passes.registry import decode_request
from fewround.passes.row_hashes import HashRequest
from fewround.protocol.aggregate import Aggregate
from fewround.protocol.datasets import FileEntry, FileProblem, Inventory
from fewround.protocol.hash_samples import HASH_LIMIT, HashSample, HashSettings, add_rate_margin
from fewround.protocol.messages import (
    Contribution,
    Heartbeat,
    Scan,
    ScanReply,
    Task,
    TaskFailure,
    count_rows,
)
from fewround.store.records import DatasetRecord, HeldBlock
from tests.support.commits import create_difference, list_held_blocks

# Two files with equal digests, so that a comparison which has both samples refuses the commit.
INVENTORY = Inventory(tuple(FileEntry(name, 32 * name, 10**6) for name in "ab"))
TICK_SECONDS = 0.1


class FakeWorkers:
    """Every worker holds every file. A fault of "faulty" begins with its first task."""

    def __init__(self, names, inject_fault=None, inventory=INVENTORY):
        self.driver, self.inject_fault = Driver(1, self.send_message), inject_fault
        self.inventories = dict.fromkeys(names, inventory)
        self.saved_ids = {name: set() for name in names}
        self.messages, self.read_counts = [], Counter()
        self.paused_until, self.reconnects_at, self.is_hung = 0.0, None, False
        self.failure_message, self.reply_count = None, 1
        self.queries = WorkerQueries(
            {x: SimpleNamespace(send_message=partial(self.answer_query, x)) for x in names}
        )
        for name in names:
            self.driver.handle_event(WorkerConnected(name))
            reply = ScanReply(0, "claims", None, "version", inventory)
            self.driver.core.get_locations("claims").record_scan(name, reply)

    @property
    def now(self):
        return self.driver.core.registry.now

    def send_message(self, name, message):
        self.messages.append((name, message))
        return 0

    def answer_query(self, name, message):
        if name != "faulty" or self.now >= self.paused_until:
            self.queries.handle_message(name, self.create_reply(name, message))

    def advance_clock(self):
        if self.inject_fault and any(name == "faulty" for name, _ in self.messages):
            self.inject_fault = self.inject_fault(self)
        if self.reconnects_at is not None and self.now >= self.reconnects_at:
            self.reconnects_at = None
            self.driver.handle_event(WorkerConnected("faulty"))
        messages, self.messages = self.messages, []
        for name, message in [*messages, *((name, None) for name in self.inventories)]:
            if name == "faulty" and self.now < self.paused_until:
                self.messages += [(name, message)] if message else []
            elif self.driver.core.registry.get_liveness(name):
                reply = self.create_reply(name, message)
                for _ in range(self.reply_count):
                    self.driver.handle_message(MessageReceived(name, reply), 0)
        self.driver.handle_event(TimeElapsed(TICK_SECONDS))

    def create_reply(self, name, message):
        if isinstance(message, Scan):
            version = str(message.scan_id)
            return ScanReply(message.scan_id, "claims", None, version, self.inventories[name])
        if not isinstance(message, Task) or (name == "faulty" and self.is_hung):
            return Heartbeat()
        block_ids = {rows[0] for rows in message.ranges}
        if name == "faulty" and self.failure_message:
            return TaskFailure(message.token, message.index, None, self.failure_message)
        if lost_ids := block_ids - {file.block_id for file in self.inventories[name].files}:
            return TaskFailure(message.token, message.index, min(lost_ids), "no such file")
        request = decode_request(message.request)
        if request.reads_files:
            self.read_counts.update(block_ids - self.saved_ids[name])
            self.saved_ids[name] |= block_ids
        digests = {rows: int(rows[1] == 0) for rows in message.ranges}
        samples = [
            (rows, HashSample(request.maximum_hash, b"", b"", digest, HASH_LIMIT - 1))
            for rows, digest in digests.items()
            if rows[0] in self.saved_ids[name]
        ]
        row_count, aggregate = count_rows(message.ranges), Aggregate(samples=samples)
        return Contribution(message.token, message.index, row_count, 0.1, aggregate)

    def compare_rows(self, is_committed=False):
        """Return the obstacles of a commit of the workers' files."""
        count = len(self.inventories)
        dataset = DatasetRecord(
            name="claims", worker_count=count, replica_count=count, worker_local_paths=False
        )
        previous = list_held_blocks(dataset, self.inventories) if is_committed else {}
        difference = create_difference(dataset, dict(self.inventories), previous)

        async def run_comparison(directory):
            collector = HashSampleCollector(HashIndexCache(Path(directory)), self.queries)
            arguments = self.driver, "store", difference, SchemaChange(difference)
            call = asyncio.create_task(collector.compare_rows(*arguments))
            while not call.done():
                await asyncio.sleep(0)
                if self.driver.core.jobs:
                    self.advance_clock()
            return call.result().obstacles

        with TemporaryDirectory() as directory:
            obstacles = asyncio.run(asyncio.wait_for(run_comparison(directory), 30))
        assert not self.driver.core.jobs
        assert not self.inject_fault, "The worker 'faulty' received no message"
        return obstacles


def kill_worker(workers):
    workers.messages = [entry for entry in workers.messages if entry[0] != "faulty"]
    workers.driver.handle_event(WorkerDisconnected("faulty"))


def restart_worker(workers):
    kill_worker(workers)
    workers.reconnects_at = workers.now + 30


def reconnect_worker(workers):
    """The worker is back before the clock advances, without the request that it was sent."""
    kill_worker(workers)
    workers.driver.handle_event(WorkerConnected("faulty"))


def pause_worker(workers):
    workers.paused_until = float("inf")


def pause_worker_briefly(workers):
    workers.paused_until = workers.now + 30
    workers.reply_count = 2  # a retransmission is answered too


def hang_tasks(workers):
    workers.is_hung = True


def fail_tasks(workers):
    workers.failure_message = "MemoryError"


def damage_files(workers):
    problems = tuple(FileProblem(name, f"Page of {name} is damaged.") for name in "ab")
    workers.inventories["faulty"] = Inventory(problems=problems)


@pytest.mark.parametrize(
    "inject_fault", [kill_worker, pause_worker, hang_tasks, fail_tasks, damage_files]
)
def test_replica_takes_over(inject_fault):
    workers = FakeWorkers(["faulty", "replica"], inject_fault)
    assert [obstacle.code for obstacle in workers.compare_rows()] == ["repeated_rows"]
    assert workers.now < 3


def test_replica_takes_over_the_hung_task_of_a_single_small_file():
    workers = FakeWorkers(
        ["faulty", "replica"], hang_tasks, Inventory((FileEntry("a", 32 * "a", 9),))
    )
    assert not workers.compare_rows()
    assert workers.now < 3


@pytest.mark.parametrize(
    ("inject_fault", "cause", "maximum_seconds"),
    [
        (kill_worker, "does not answer", DELAY_TIMEOUT_SECONDS + 1),
        (pause_worker, "does not answer", DELAY_TIMEOUT_SECONDS + 5),
        (fail_tasks, "MemoryError", 3),
        (damage_files, "a on faulty (Page of a is damaged), b on faulty (Page of b", 1),
    ],
)
def test_failed_sole_holder_refuses_the_commit(inject_fault, cause, maximum_seconds):
    workers = FakeWorkers(["faulty"], inject_fault)
    (obstacle,) = workers.compare_rows()
    assert obstacle.code == "comparison_failed"
    assert (obstacle.paths, obstacle.workers) == (("a", "b"), ("faulty",))
    assert cause in obstacle.message
    assert workers.now < maximum_seconds


@pytest.mark.parametrize("inject_fault", [reconnect_worker, restart_worker, pause_worker_briefly])
def test_sole_holder_that_returns_supplies_its_samples(inject_fault):
    obstacles = FakeWorkers(["faulty"], inject_fault).compare_rows()
    assert [obstacle.code for obstacle in obstacles] == ["repeated_rows"]


def test_commit_without_new_files_does_not_wait_for_a_holder():
    workers = FakeWorkers(["faulty"], kill_worker)
    assert not workers.compare_rows(is_committed=True)
    assert workers.now < 1


def test_end_of_the_leadership_ends_the_wait():
    def end_leadership(workers):
        pause_worker(workers)
        workers.driver.abort_scans()

    with pytest.raises(ApiError, match="the leadership has ended"):
        FakeWorkers(["faulty"], end_leadership).compare_rows()


@pytest.mark.parametrize("holder", ["w0", "w1", "w2"])
def test_new_leader_reads_only_the_files_whose_sample_no_holder_has_saved(holder):
    workers = FakeWorkers(["w0", "w1", "w2"])
    workers.saved_ids[holder].add(32 * "a")
    assert not workers.compare_rows(is_committed=True)
    assert workers.read_counts == {32 * "b": 1}


def test_replica_reads_the_files_whose_samples_a_paused_holder_has_saved():
    workers = FakeWorkers(["faulty", "replica"])
    workers.saved_ids["faulty"] = {32 * "a", 32 * "b"}
    pause_worker(workers)
    assert not workers.compare_rows(is_committed=True)
    assert workers.saved_ids["replica"] == {32 * "a", 32 * "b"}


def test_blocks_that_exceed_one_reply_are_compared_across_exchanges(monkeypatch):
    monkeypatch.setattr(exchanges, "_MAXIMUM_REPLY_HASHES", 1000)
    obstacles = FakeWorkers(["w0"]).compare_rows()
    assert [(obstacle.code, obstacle.paths) for obstacle in obstacles] == [
        ("repeated_rows", ("a", "b"))
    ]


@pytest.mark.parametrize(("worker_count", "exchange_count"), [(1, 10), (4, 6), (800, 1)])
def test_replies_of_a_first_commit_of_40_billion_rows_are_bounded(worker_count, exchange_count):
    holders = [tuple({f"w{(i + k) % worker_count}" for k in (0, 1)}) for i in range(40_000)]
    blocks = [HeldBlock(str(index), "", 10**6, names) for index, names in enumerate(holders)]
    maximum_hash = compute_maximum_hash(40 * 10**9)
    sample_bytes = 9 * 10**6 * add_rate_margin(maximum_hash) / HASH_LIMIT + 150
    groups = group_blocks(blocks, maximum_hash)
    assert len(groups) <= exchange_count
    assert sorted(block.id for group in groups for block in group) == sorted(b.id for b in blocks)
    for group in groups:
        block_counts = Counter(name for block in group for name in block.holders)
        assert max(block_counts.values()) * sample_bytes < MAXIMUM_MESSAGE_BYTES / 4


def test_samples_are_reported_once_while_another_reply_is_missing():
    workers = FakeWorkers(["faulty", "healthy"])
    workers.paused_until = math.inf
    blocks = [HeldBlock(x.block_id, x.path, x.row_count, ()) for x in INVENTORY.files]

    async def collect_samples():
        source, reported = exchanges.HashExchanges(workers.driver, "claims", 60), []
        source.on_samples = reported.extend
        call = asyncio.create_task(
            source.collect_samples(HashRequest(HashSettings(0, ()), 1), blocks)
        )
        while not workers.read_counts:
            await asyncio.sleep(0)
            workers.advance_clock()
        while not reported:
            await asyncio.sleep(0.01)
        await asyncio.sleep(3 * exchanges._ARRIVAL_POLL_SECONDS)
        assert (len(reported), call.done()) == (1, False)
        workers.paused_until = 0
        workers.advance_clock()
        assert len(await call) == 2

    asyncio.run(asyncio.wait_for(collect_samples(), 30))
