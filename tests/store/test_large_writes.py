"""Records and writes that exceed one request to etcd."""

import asyncio
import random

import msgspec
import pytest
from msgspec.structs import replace

from fewround.store.backup import read_backup, restore_backup
from fewround.store.interface import LeadershipLostError
from fewround.store.verification import verify_entries
from tests.support.fixtures import FORMAT_3
from tests.support.stores import (
    SUBMISSION,
    create_status,
    open_repository,
    read_entries,
    run_in_event_loop,
)

LARGE_TEXT = random.Random(0).randbytes(2_000_000).hex()


@run_in_event_loop
async def test_large_record_is_saved_replaced_and_deleted(create_store):
    store, status = create_store(), replace(create_status("job", "running"), formula=LARGE_TEXT)
    async with open_repository(store) as repository:
        await repository.save_job(status, SUBMISSION)
        key_count = len(await read_entries(store, "jobs/"))
        await repository.save_job(status, SUBMISSION)
    async with open_repository(store) as repository:
        assert repository.jobs == {"job": status}
        await repository.finish_job(replace(status, status="failed"), b"{}")
        assert len(await read_entries(store, "jobs/")) == key_count
        verify_entries(await read_entries(store))
        await repository.delete_job("job")
        assert await read_entries(store, "jobs/") == {}


@run_in_event_loop
async def test_large_record_of_an_earlier_format_is_restored(create_store):
    store, entries = create_store(), dict(read_backup(FORMAT_3 / "backup.zip"))
    key = next(key for key in entries if key.startswith("jobs/"))
    job = msgspec.msgpack.decode(entries[key]) | {"formula": LARGE_TEXT}
    await store.acquire_leadership("restore")
    await restore_backup(store, entries | {key: msgspec.msgpack.encode(job)}, overwrite=False)
    async with open_repository(store) as repository:
        assert repository.jobs[job["job_id"]].formula == LARGE_TEXT


@run_in_event_loop
async def test_next_leader_deletes_more_staged_blobs_than_one_transaction_holds(
    create_store, monkeypatch
):
    store = create_store()
    write = store.write

    async def fail_last_transaction(number, values, *arguments, **keywords):
        if "jobs/job/" in values:
            raise LeadershipLostError("crashed")
        await write(number, values, *arguments, **keywords)

    monkeypatch.setattr(store, "write", fail_last_transaction)
    async with open_repository(store) as repository:
        status = replace(create_status("job"), assignment_log="job")
        with pytest.raises(LeadershipLostError):
            await repository.finish_job(status, b"{}", dict.fromkeys(range(300), b"entry"))
    async with open_repository(store):
        assert await read_entries(store, "assignments/") == {}


@run_in_event_loop
async def test_many_large_records_are_saved_and_replaced_in_one_write(create_store):
    """An atomic run saves 90 results, each of which may name hundreds of deliveries."""
    store = create_store()
    async with open_repository(store) as repository:
        for offset in (0, 1):
            text = LARGE_TEXT[offset : offset + 100_000]
            statuses = [replace(create_status(f"job{index}"), formula=text) for index in range(90)]
            await repository._store.write({f"jobs/{job.job_id}/": job for job in statuses}, {})
    async with open_repository(store) as repository:
        assert repository.jobs == {job.job_id: job for job in statuses}
        assert len(await read_entries(store, "jobs/")) == 2 * 90


@pytest.mark.parametrize("ending", ["complete", "cancelled", "abandoned", "crashed"])
@run_in_event_loop
async def test_other_writes_pass_between_the_transactions_of_a_large_result(create_store, ending):
    store, result = create_store(), random.Random(0).randbytes(8_000_000)
    async with open_repository(store) as repository:
        await repository.save_job(status := create_status("large", "running"), SUBMISSION)
        saving = asyncio.create_task(repository.finish_job(create_status("large"), result))
        while not (saving.done() or repository._store.head.staged_prefixes):
            await asyncio.sleep(0)
        await repository.finish_job(create_status("small"), b"{}")
        assert repository.jobs["large"].status == "running"
        if ending == "cancelled":
            await repository.finish_job(replace(status, status="cancelled"), result := b"{}")
        elif ending != "complete":
            saving.cancel()
        await asyncio.gather(saving, return_exceptions=True)
        await repository._stage_result(create_status("small"), None)  # it follows any open write
        if ending == "abandoned":
            await repository.delete_job("small")
            assert await read_entries(store, "results/") == {}
        verify_entries(await read_entries(store))
    async with open_repository(store) as repository:
        if ending in ("abandoned", "crashed"):
            assert await read_entries(store, "results/large/") == {}
        else:
            assert await repository.load_result("large") == result
            assert len(await read_entries(store, "results/large/")) == len(result) // 2**18 + 1
