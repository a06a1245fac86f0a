"""A crash at any write leaves all of an operation or none, and no unreachable chunk."""

import itertools
import random
import shutil

import pytest

from fewround.protocol.api import DatasetCreation
from fewround.store.interface import LeadershipLostError
from fewround.store.records import HeldBlock
from fewround.store.sqlite import SqliteStore
from tests.support.stores import (
    SUBMISSION,
    create_status,
    open_repository,
    read_entries,
    run_in_event_loop,
)

GENERATOR = random.Random(3)
RESULT = GENERATOR.randbytes(2_500_000)
BLOCKS = {
    block_id: HeldBlock(block_id, GENERATOR.randbytes(400).hex(), 1, ("a",))
    for block_id in (GENERATOR.randbytes(16).hex() for _ in range(5000))
}


async def finish_job(repository):
    await repository.finish_job(create_status("job"), RESULT)


async def commit_snapshot(repository):
    await repository.commit_snapshot(repository.datasets["claims"], BLOCKS, "a")


async def read_state(store):
    entries = await read_entries(store)
    return {key: value for key, value in entries.items() if not key.startswith(("head", "terms/"))}


def crash_after_writes(store, write_count):
    write, counter = store.write, itertools.count()

    async def write_or_crash(*arguments, **keywords):
        if next(counter) >= write_count:
            raise LeadershipLostError("crashed")
        await write(*arguments, **keywords)

    store.write = write_or_crash


@pytest.mark.parametrize("operation", [finish_job, commit_snapshot])
@run_in_event_loop
async def test_interrupted_operation_leaves_no_trace(create_store, operation):
    store = create_store()
    async with open_repository(store) as repository:
        await repository.create_dataset(DatasetCreation(name="claims", worker_count=1))
        await repository.save_job(create_status("job", "running"), SUBMISSION)
        expected = await read_state(store)
    for write_count in itertools.count():
        store = create_store()
        async with open_repository(store) as repository:
            assert await read_state(store) == expected
            crash_after_writes(store, write_count)
            try:
                await operation(repository)
                break
            except LeadershipLostError:
                continue
    assert write_count >= 3
    async with open_repository(create_store()) as repository:
        if operation is finish_job:
            assert await repository.load_result("job") == RESULT
        else:
            assert await repository.load_blocks(repository.datasets["claims"]) == BLOCKS


@run_in_event_loop
async def test_sqlite_log_cut_at_any_length_has_a_prefix_of_the_writes(tmp_path):
    """A power loss keeps the log up to its last fsync, and any part of what follows."""
    store, log_path = SqliteStore(tmp_path / "state"), tmp_path / "state/store.sqlite-wal"
    results = [GENERATOR.randbytes(size) for size in (100, 1_500_000, 30_000)]
    async with open_repository(store) as repository:
        assert store._connection.execute("PRAGMA synchronous").fetchone() == (2,)  # FULL
        store._connection.execute("PRAGMA wal_autocheckpoint = 0")  # the log only grows
        await repository.save_job(create_status("0", "running"), SUBMISSION)
        acknowledged_lengths = []
        for number, result in enumerate(results):
            await repository.finish_job(create_status(str(number)), result)
            acknowledged_lengths.append(log_path.stat().st_size)
        database, log = (tmp_path / "state/store.sqlite").read_bytes(), log_path.read_bytes()

    cuts = random.Random(4).sample(range(acknowledged_lengths[0], len(log)), 12)
    for length in [*cuts, *acknowledged_lengths, *(n - 1 for n in acknowledged_lengths[1:])]:
        directory = tmp_path / "crashed"
        directory.mkdir()
        (directory / "store.sqlite").write_bytes(database)
        (directory / "store.sqlite-wal").write_bytes(log[:length])
        store = SqliteStore(directory)
        async with open_repository(store) as repository:
            count = sum(acknowledged <= length for acknowledged in acknowledged_lengths)
            assert [await repository.load_result(job) for job in repository.jobs] == results[:count]
            chunk_keys = await read_entries(store, "results/")
            assert {key.split("/")[1] for key in chunk_keys} == repository.jobs.keys()
        shutil.rmtree(directory)


@run_in_event_loop
async def test_ordinary_operation_is_one_transaction(create_store):
    async with open_repository(create_store()) as repository:
        revision = repository.store_revision.revision
        await repository.create_dataset(DatasetCreation(name="claims", worker_count=1))
        blocks = dict(itertools.islice(BLOCKS.items(), 800))
        await repository.commit_snapshot(repository.datasets["claims"], blocks, "a")
        await repository.save_job(create_status("job", "running"), SUBMISSION)
        await repository.finish_job(create_status("job"), RESULT[:500_000])
        await repository.delete_job("job")
        assert repository.store_revision.revision == revision + 5
