"""The repository's behaviour, on both stores."""

import asyncio
import gc
import random
import shutil

import msgspec
import pytest
from msgspec.structs import replace

from fewround.block_ids import pack_ids
from fewround.key_sets import KeySet
from fewround.protocol.api import DatasetCreation
from fewround.store import changelog
from fewround.store.interface import ConflictError, LeadershipLostError, StoreFormatError
from fewround.store.records import HeldBlock
from fewround.store.repository import Repository
from fewround.store.sqlite import SqliteStore
from tests.support.stores import (
    SUBMISSION,
    create_status,
    hash_content,
    open_repository,
    read_entries,
    run_in_event_loop,
)

CREATION = DatasetCreation(name="claims", worker_count=2)
LARGE_RESULT = random.Random(1).randbytes(3_000_000)


def create_blocks(numbers, holder="a"):
    blocks = (HeldBlock(hash_content(n), f"part-{n}", n + 1, (holder,)) for n in numbers)
    return {block.id: block for block in blocks}


@run_in_event_loop
async def test_jobs_and_results_survive_into_the_next_leadership(create_store):
    async with open_repository(create_store()) as first:
        await first.save_job(create_status("running", "running"), SUBMISSION)
        await first.save_job(create_status("small", "queued"), SUBMISSION)
        await first.finish_job(create_status("small"), b"{}")
        await first.finish_job(create_status("large"), LARGE_RESULT)
    async with open_repository(create_store()) as second:
        assert second.epoch == first.epoch + 1
        assert second.store_revision.revision > first.store_revision.revision
        assert second.jobs == first.jobs
        assert await second.load_submission("running") == SUBMISSION
        assert await second.load_result("small") == b"{}"
        assert await second.load_result("large") == LARGE_RESULT
        for load, job_id in [(second.load_result, "running"), (second.load_submission, "small")]:
            with pytest.raises(KeyError):
                await load(job_id)


@run_in_event_loop
async def test_finished_job_never_changes(create_store):
    async with open_repository(create_store()) as repository:
        await repository.finish_job(create_status("job"), b"first")
        await repository.save_job(create_status("job", "running"), SUBMISSION)
        with pytest.raises(ConflictError):
            await repository.finish_job(create_status("job", "cancelled"), b"second")
        assert repository.jobs["job"].status == "complete"
        assert await repository.load_result("job") == b"first"


@run_in_event_loop
async def test_deletion_removes_only_the_entries_of_that_job(create_store):
    store = create_store()
    async with open_repository(store) as repository:
        await repository.finish_job(create_status("job-10"), b"kept")
        expected_keys = (await read_entries(store)).keys()
        await repository.finish_job(create_status("job-1"), LARGE_RESULT)
        await repository.delete_job("job-1")
        assert (await read_entries(store)).keys() == expected_keys
        assert list(repository.jobs) == ["job-10"]


@run_in_event_loop
async def test_concurrent_and_cancelled_writes_leave_memory_equal_to_the_store(create_store):
    async with open_repository(create_store()) as first:
        tasks = [
            asyncio.create_task(first.finish_job(create_status(f"job-{n}"), b"%d" % n))
            for n in range(30)
        ]
        await asyncio.sleep(0)
        for task in tasks[:-1:2]:
            task.cancel()
        await asyncio.wait(tasks)
    async with open_repository(create_store()) as second:
        assert second.jobs == first.jobs
        assert [int(await second.load_result(f"job-{n}")) for n in range(30)] == list(range(30))


@run_in_event_loop
async def test_failure_of_a_cancelled_write_is_not_logged(create_store, monkeypatch):
    reports, is_cancelled = [], asyncio.Event()
    asyncio.get_running_loop().set_exception_handler(lambda _, context: reports.append(context))

    async def fail_write(*_):
        await is_cancelled.wait()
        raise LeadershipLostError("deposed")

    monkeypatch.setattr(store := create_store(), "_write_in_leadership", fail_write)
    write = asyncio.create_task(store.write(1, {"key": b""}))
    await asyncio.sleep(0)
    write.cancel()
    await asyncio.wait([write])
    del write
    is_cancelled.set()
    await asyncio.sleep(0.01)
    gc.collect()
    await store.close()
    assert reports == []


@run_in_event_loop
async def test_only_one_process_leads(create_store):
    standby = create_store()
    async with open_repository(create_store()):
        acquisition = asyncio.create_task(standby.acquire_leadership("standby"))
        await asyncio.sleep(0.4)
        assert not acquisition.done()
        with pytest.raises(LeadershipLostError):
            await standby.confirm_leadership()
    await acquisition
    await standby.confirm_leadership()
    loss = asyncio.create_task(standby.wait_for_leadership_loss())
    await standby.close()
    await loss


@run_in_event_loop
async def test_repository_of_an_earlier_term_is_fenced_on_the_same_store_object(create_store):
    store = create_store()
    async with open_repository(store) as earlier:
        await store.acquire_leadership("coordinator")
        later = await Repository.open(store)
        with pytest.raises(LeadershipLostError):
            await earlier.finish_job(create_status("job"), b"stale")
        with pytest.raises(LeadershipLostError):
            await earlier.confirm_leadership()
        await later.confirm_leadership()
        assert await read_entries(store, "jobs/") == {}


@run_in_event_loop
async def test_every_snapshot_is_rebuilt_from_checkpoints_and_differences(
    create_store, monkeypatch
):
    monkeypatch.setattr(changelog, "_BATCH_SIZE", 4)
    generator = random.Random(2)
    expected, numbers = {}, set(range(60))
    async with open_repository(create_store()) as first:
        await first.create_dataset(CREATION)
        for night in range(25):
            numbers = set(generator.sample(sorted(numbers), 57)) | {
                100 + night,
                200 + night,
                300 + night,
            }
            for holder in "ab"[: 1 + (night % 5 == 0)]:  # new holders alone make no snapshot
                blocks = create_blocks(numbers, holder)
                dataset = await first.commit_snapshot(first.datasets["claims"], blocks, "ab")
            expected[dataset.latest_snapshot] = sorted((b.path, b.id) for b in blocks.values())
    assert len({record.checkpoint_sequence for record in dataset.snapshots.values()}) > 2
    async with open_repository(create_store()) as second:
        assert second.datasets["claims"] == dataset
        assert list(second.datasets["claims"].snapshots) == list(expected)
        assert len(expected) == 25
        assert await second.load_blocks(dataset) == blocks
        for snapshot_id, entries in expected.items():
            snapshot = await second.load_snapshot("claims", snapshot_id)
            assert [(block.path, block.id) for block in snapshot.blocks] == entries
            assert snapshot is await second.load_snapshot("claims", snapshot_id)
        all_ids = {block_id for entries in expected.values() for _, block_id in entries}
        assert await second.load_committed_ids("claims") == all_ids
        with pytest.raises(KeyError):
            await second.load_snapshot("claims", "unknown")


@run_in_event_loop
async def test_checkpoints_of_idle_time_leave_none_to_the_commits(create_store, monkeypatch):
    monkeypatch.setattr(changelog, "_MINIMUM_IDLE_BLOCK_COUNT", 0)
    expected = {}
    async with open_repository(create_store()) as first:
        await first.create_dataset(CREATION)
        for night in range(25):
            blocks = create_blocks(range(5 * night, 5 * night + 100), "a")
            dataset = await first.commit_snapshot(first.datasets["claims"], blocks, "a")
            assert dataset.checkpoint_sequence < dataset.sequence or not night
            expected[dataset.latest_snapshot] = set(blocks)
            if changelog.is_checkpoint_due(dataset):
                await first.write_checkpoint("claims")
    assert dataset.sequence > 27
    async with open_repository(create_store()) as second:
        assert await second.load_blocks(second.datasets["claims"]) == blocks
        for snapshot_id, keys in expected.items():
            assert set((await second.load_snapshot("claims", snapshot_id)).table) == keys
        assert await second.load_committed_ids("claims") == set().union(*expected.values())


@run_in_event_loop
async def test_one_of_two_concurrent_commits_succeeds(create_store):
    async with open_repository(create_store()) as repository:
        await repository.create_dataset(CREATION)
        dataset = repository.datasets["claims"]
        commits = (repository.commit_snapshot(dataset, create_blocks([n]), "a") for n in (1, 2))
        winner, loser = await asyncio.gather(*commits, return_exceptions=True)
        assert isinstance(loser, ConflictError)
        assert await repository.load_blocks(winner) == create_blocks([1])


@run_in_event_loop
async def test_dataset_settings_are_fixed_by_the_first_snapshot(tmp_path):
    async with open_repository(SqliteStore(tmp_path)) as repository:
        await repository.create_dataset(replace(CREATION, replica_count=2))
        await repository.create_dataset(CREATION)
        dataset = await repository.commit_snapshot(
            repository.datasets["claims"], create_blocks([1]), "a"
        )
        await repository.create_dataset(CREATION)
        with pytest.raises(ConflictError, match="replica_count=1"):
            await repository.create_dataset(replace(CREATION, replica_count=2))
        assert repository.datasets["claims"] is dataset


@run_in_event_loop
async def test_old_copy_is_behind_however_many_writes_follow(tmp_path):
    async with open_repository(SqliteStore(tmp_path / "current")) as current:
        shared_revision = current.store_revision
        shutil.copytree(tmp_path / "current", tmp_path / "old")
        await current.finish_job(create_status("lost"), b"{}")
        store_revisions = [current.store_revision]
    async with open_repository(SqliteStore(tmp_path / "current")) as current:
        store_revisions.append(current.store_revision)
        assert not any(map(current.is_behind, [shared_revision, *store_revisions]))
    async with open_repository(SqliteStore(tmp_path / "old")) as old:
        for number in range(5):
            await old.finish_job(create_status(f"job-{number}"), b"{}")
        assert not old.is_behind(shared_revision)
        assert all(map(old.is_behind, store_revisions))
    async with open_repository(SqliteStore(tmp_path / "empty")) as empty:
        assert empty.is_behind(shared_revision)


@run_in_event_loop
async def test_later_format_version_is_refused_unchanged(create_store):
    store, head = create_store(), {"head": msgspec.msgpack.encode({"format_version": 7})}
    await store.acquire_leadership("later release")
    await store.write(store.leadership_number, head)
    with pytest.raises(StoreFormatError, match="format version 7"):
        await Repository.open(store)
    assert await read_entries(store) == head
    await store.close()


@run_in_event_loop
async def test_corrupt_or_missing_chunk_is_an_error(tmp_path):
    store = SqliteStore(tmp_path)
    async with open_repository(store) as repository:
        for job_id in ("corrupt", "truncated"):
            await repository.finish_job(create_status(job_id), LARGE_RESULT)
        key, chunk = next(iter((await read_entries(store, "results/corrupt/")).items()))
        changed = chunk[:5000] + bytes([chunk[5000] ^ 1]) + chunk[5001:]
        await store.write(store.leadership_number, {key: changed}, ["results/truncated/000011"])
    async with open_repository(SqliteStore(tmp_path)) as repository:  # without cached results
        for job_id in repository.jobs:
            with pytest.raises(StoreFormatError, match="corrupt"):
                await repository.load_result(job_id)


def test_identity_set_distinguishes_identities_with_an_equal_half():
    loaded = [f"{high:016x}{low:016x}" for high in (0, 5, 2**64 - 1) for low in (2**64 - 1, 0)]
    identities = KeySet.from_sorted(pack_ids(sorted(loaded)))
    original, identities = identities, identities.add_packed(bytes.fromhex(hash_content(1)))
    assert original == set(loaded)
    assert all(identity in identities for identity in loaded)
    assert f"{5:016x}{2**64 - 2:016x}" not in identities
    assert f"{6:016x}{0:016x}" not in identities
    assert identities - set(loaded) == {hash_content(1)}
