"""A log replays exactly what was saved whole, and never takes space that another write needs."""

import asyncio
import itertools
import os
import random
from contextlib import asynccontextmanager

import numpy as np
import pytest
from msgspec.structs import replace

from fewround.coordinator.core.events import AcceptedContribution, ResumeProgram
from fewround.coordinator.core.parts import Part
from fewround.coordinator.jobs.attempts import JobAttempts
from fewround.coordinator.jobs.resumption import entries, exchange_log
from fewround.coordinator.jobs.resumption.exchange_log import ExchangeLog, LogBudget
from fewround.coordinator.jobs.resumption.parts import PartsEncoder, restore_parts
from fewround.coordinator.manifests.documents import ExchangeRecord
from fewround.protocol.aggregate import Aggregate, compact_aggregate
from fewround.protocol.datasets import Block, Snapshot
from fewround.protocol.exchange import ROUND_NAME, Exchange, Request
from fewround.protocol.manifest_parts import assign_slots
from fewround.protocol.messages import Token
from fewround.store.backup import read_backup, write_backup
from fewround.store.etcd import EtcdStore
from fewround.store.records import EXCHANGE_LOG_PREFIX
from fewround.store.sqlite import SqliteStore
from tests.support.etcd import run_etcd
from tests.support.stores import (
    SUBMISSION,
    create_status,
    hash_content,
    open_repository,
    read_entries,
    run_in_event_loop,
)

BLOCKS = tuple(Block(hash_content(index), f"{index}.pq", 100 * index) for index in range(200))
SNAPSHOT = Snapshot("claims", "s", BLOCKS)
ROUND = Exchange(ROUND_NAME, Request())


def draw_contributions(generator, token=None, seconds=0.0):
    """Return a tiling of the snapshot in which some blocks are divided, and workers repeat."""
    groups = [[] for _ in range(generator.randint(1, 8))]
    for block in BLOCKS[1:]:
        cuts = generator.sample(range(1, block.row_count), generator.choice([0] * 9 + [1, 3]))
        for start, stop in itertools.pairwise([0, *sorted(cuts), block.row_count]):
            generator.choice(groups).append((block.id, start, stop))
    return [
        AcceptedContribution(
            f"w{generator.randrange(4)}", token, Part(ranges), Aggregate(), seconds
        )
        for ranges in groups
    ]


def add_round(log, index, value_count=4, seconds=0.0):
    token = Token(1, "job", index, f"request-{index}")
    contributions = draw_contributions(random.Random(index), token, seconds)
    result = ResumeProgram("job", token, contributions, SNAPSHOT.row_count, {}, ["w0"])
    reply = Aggregate(np.random.default_rng(index).random(value_count))
    log.add_exchange(ROUND, token.digest, reply, ExchangeRecord(ROUND, result, 1, 2))


def replay_rounds(log):
    """Return the records of the rounds that `log` has, after a check of their replies."""
    records = []
    while log.has_replayable_exchanges:
        reply, record = log.replay_exchange(ROUND, f"request-{len(records)}")
        assert (reply.sums == np.random.default_rng(len(records)).random(reply.sums.size)).all()
        records.append(record)
    return records


@asynccontextmanager
async def open_log(store, budget=None):
    """Yield the log of one job under a new leader, and that leader's repository."""
    async with open_repository(store) as repository:
        attempts = JobAttempts(repository, (), lambda _: False)
        await attempts.resume_jobs(list(repository.jobs))
        await repository.save_job(create_status("job", "queued"), SUBMISSION)
        log = ExchangeLog(repository, budget or LogBudget(), attempts, "job", SNAPSHOT)
        await log.load_exchanges()
        yield log, repository
        log.close()


def list_rows(contributions):
    return [(item.worker, sorted(item.ranges)) for item in contributions]


@pytest.mark.parametrize("seed", range(20))
def test_restored_parts_equal_the_encoded_ones(seed):
    generator, encoder, log = random.Random(seed), PartsEncoder(SNAPSHOT), []
    contributions = draw_contributions(generator)
    for _ in range(6):
        if generator.random() < 0.3:
            contributions = draw_contributions(generator)
        elif len(contributions) > 1:  # a few ranges move
            first, second, *others = contributions
            moved = generator.sample(list(first.ranges), 2)
            contributions = [
                *others,
                replace(first, ranges=Part(set(first.ranges).difference(moved))),
                replace(second, ranges=Part([*second.ranges, *moved])),
            ]
        log += filter(None, [encoder.encode_parts(contributions)])
        restored = restore_parts(log, SNAPSHOT)
        slots = assign_slots([(item.worker, item.ranges.row_count) for item in contributions])
        assert [sorted(restored[x]) for x in slots] == [x for _, x in list_rows(contributions)]


@run_in_event_loop
async def test_each_leader_continues_the_log_of_the_earlier_ones(tmp_path):
    for count in range(3):
        async with open_log(SqliteStore(tmp_path)) as (log, _):
            records = replay_rounds(log)
            assert len(records) == count
            add_round(log, count, value_count=entries.CHUNK_BYTES // 4)
            await log.save_exchanges()
    log.restore_rows(records)
    for index, record in enumerate(records):
        expected = draw_contributions(random.Random(index))
        assert list_rows(record.result.contributions) == list_rows(expected)
        assert record.result.token == Token(1, "job", index, f"request-{index}")


@run_in_event_loop
async def test_sparse_reply_fits_a_small_budget_and_is_replayed_dense(tmp_path):
    sums = np.eye(1000).ravel()
    async with open_log(SqliteStore(tmp_path), LogBudget(sums.nbytes // 20)) as (log, _):
        log.add_exchange(ROUND, "request-0", compact_aggregate(Aggregate(sums)), None)
        await log.save_exchanges()
    async with open_log(SqliteStore(tmp_path)) as (log, _):
        reply, _ = log.replay_exchange(ROUND, "request-0")
    assert reply.pattern is None and np.array_equal(reply.sums, sums)


@pytest.mark.parametrize(
    ("exchange", "digest"),
    [
        (ROUND, "another request"),
        (Exchange(ROUND_NAME, Request(), block_ids=frozenset("a")), "request-1"),
        (Exchange(ROUND_NAME, Request(), new_block_ids=frozenset("a")), "request-1"),
        (Exchange(ROUND_NAME, Request(), accepts_quorum=True), "request-1"),
    ],
)
@run_in_event_loop
async def test_another_request_replaces_the_rest_of_the_log(tmp_path, exchange, digest):
    async with open_log(SqliteStore(tmp_path)) as (log, _):
        for index in range(4):
            add_round(log, index)
        await log.save_exchanges()
    async with open_log(SqliteStore(tmp_path)) as (log, _):
        assert log.replay_exchange(ROUND, "request-0")
        assert log.replay_exchange(exchange, digest) is None
        assert not log.has_replayable_exchanges
        add_round(log, 1)
        await log.save_exchanges()
    async with open_log(SqliteStore(tmp_path)) as (log, _):
        assert len(replay_rounds(log)) == 2


@run_in_event_loop
async def test_batch_without_its_last_chunk_is_ignored(tmp_path, monkeypatch):
    async with open_log(SqliteStore(tmp_path)) as (log, _):
        add_round(log, 0)
        await log.save_exchanges()
        with monkeypatch.context() as patch:
            split_batch = exchange_log.split_batch
            patch.setattr(exchange_log, "split_batch", lambda x: list(split_batch(x))[:-1])
            add_round(log, 1, value_count=entries.CHUNK_BYTES // 4)
            await log.save_exchanges()
    for count in (1, 2):
        async with open_log(SqliteStore(tmp_path)) as (log, _):
            assert len(replay_rounds(log)) == count
            add_round(log, count)
            await log.save_exchanges()


@pytest.mark.parametrize("cause", ["release", "damage"])
@run_in_event_loop
async def test_unusable_log_is_replaced(tmp_path, monkeypatch, cause):
    async with open_log(store := SqliteStore(tmp_path)) as (log, _):
        add_round(log, 0)
        await log.save_exchanges()
        if cause == "damage":
            [(key, value)] = (await read_entries(store, EXCHANGE_LOG_PREFIX)).items()
            await store.write(store.leadership_number, {key: value[:-9] + bytes(9)})
        else:
            monkeypatch.setattr(entries, "PROTOCOL_VERSION", "later")
    for count in (0, 1):
        async with open_log(SqliteStore(tmp_path)) as (log, _):
            assert len(replay_rounds(log)) == count
            add_round(log, count)
            await log.save_exchanges()


@run_in_event_loop
async def test_only_long_work_is_saved_and_the_final_status_deletes_it(tmp_path):
    async with open_log(store := SqliteStore(tmp_path / "store")) as (log, repository):
        add_round(log, 0, seconds=0.01)
        assert log._writer is None
        add_round(log, 1, seconds=5.0)
        await log._writer
        assert await read_entries(store, EXCHANGE_LOG_PREFIX)
        await write_backup(store, tmp_path / "backup.zip")
        assert not any(EXCHANGE_LOG_PREFIX in key for key in read_backup(tmp_path / "backup.zip"))
        add_round(log, 2)
        await asyncio.gather(
            repository.finish_job(create_status("job"), b"{}"), log.save_exchanges()
        )
        assert await read_entries(store, EXCHANGE_LOG_PREFIX) == {}


@pytest.mark.parametrize("limit", ["job", "total"])
@run_in_event_loop
async def test_log_ends_at_its_limit_and_keeps_its_beginning(tmp_path, monkeypatch, limit):
    budget = LogBudget(20_000 if limit == "total" else 10**6)
    initial_bytes = budget.free_bytes
    monkeypatch.setattr(exchange_log, "MAXIMUM_JOB_BYTES", 20_000 if limit == "job" else 10**6)
    async with open_log(SqliteStore(tmp_path), budget) as (log, _):
        for index, value_count in enumerate([1000, 1000, 1000, 1]):
            add_round(log, index, value_count)
        await log.save_exchanges()
    assert budget.free_bytes == initial_bytes
    async with open_log(SqliteStore(tmp_path)) as (log, _):
        assert len(replay_rounds(log)) == 2


@run_in_event_loop
async def test_logs_stop_at_the_quota_and_yield_their_space_to_a_result(tmp_path):
    with run_etcd(tmp_path, quota_backend_bytes=2**24) as etcd:
        async with open_log(store := EtcdStore(etcd.endpoints)) as (log, repository):
            for index in range(40):  # 20 MiB
                add_round(log, index, value_count=2**16)
                await log.save_exchanges()
            assert 2**23 < sum(map(len, (await read_entries(store)).values())) < 2**24
            assert not etcd.call_method("maintenance/alarm", {"action": "GET"}).get("alarms")
            await repository.finish_job(create_status("other"), result := os.urandom(2**22))
            assert await repository.load_result("other") == result
            assert not await repository.extend_exchange_log("job", 1, b"a chunk after a gap")
            assert await read_entries(store, EXCHANGE_LOG_PREFIX) == {}


def test_digest_accepts_a_quorum_share_that_numpy_has_computed():
    exchanges = (Exchange("summary", Request(), quorum_share=x) for x in (0.8, np.float64(0.8)))
    assert len({entries.compute_exchange_digest(exchange, "") for exchange in exchanges}) == 1
