"""Damaged records, heads and backups are detected before they are used."""

import asyncio
import shutil
import zipfile

import msgspec
import pytest
from msgspec.structs import replace

from fewround.protocol.api import DatasetCreation
from fewround.store.backup import read_backup, restore_backup, write_backup
from fewround.store.entries import decode_head, has_checksum
from fewround.store.interface import LeadershipLostError, StoreCorruptionError, StoreFormatError
from fewround.store.records import RECORD_TYPES, HeldBlock, SnapshotRecord
from fewround.store.repository import Repository
from fewround.store.sqlite import SqliteStore
from fewround.store.verification import select_entries, verify_entries
from tests.support.fixtures import FITS, FORMAT_3
from tests.support.stores import (
    SUBMISSION,
    create_status,
    hash_content,
    open_repository,
    read_entries,
    run_in_event_loop,
)


async def create_entries(store):
    async with open_repository(store) as repository:
        await repository.create_dataset(DatasetCreation(name="claims", worker_count=1))
        block = HeldBlock(hash_content(1), "part", 10, ("a",))
        await repository.commit_snapshot(repository.datasets["claims"], {block.id: block}, "a")
        await repository.save_job(create_status("running", "running"), SUBMISSION)
        await repository.finish_job(create_status("finished"), b"{}")
    async with open_repository(store):
        return await read_entries(store)


def flip_each_bit(content):
    for index in range(8 * len(content)):
        damaged = bytearray(content)
        damaged[index // 8] ^= 1 << index % 8
        yield bytes(damaged)


@run_in_event_loop
async def test_every_flipped_bit_of_a_record_or_the_head_is_detected(tmp_path):
    entries = await create_entries(SqliteStore(tmp_path))
    verify_entries(entries)
    for key, value in select_entries(entries, "head", *RECORD_TYPES).items():
        for damaged in flip_each_bit(value):
            with pytest.raises(StoreCorruptionError, match=key):
                verify_entries(entries | {key: damaged})


@run_in_event_loop
async def test_every_missing_entry_of_a_dataset_or_job_is_detected(tmp_path):
    entries = await create_entries(SqliteStore(tmp_path))
    for missing in entries.keys() - select_entries(entries, "terms/").keys():
        with pytest.raises(StoreCorruptionError):
            verify_entries({key: value for key, value in entries.items() if key != missing})


@run_in_event_loop
async def test_no_flipped_bit_of_a_backup_directory_gives_other_entries(tmp_path):
    store, path = SqliteStore(tmp_path), tmp_path / "backup.zip"
    expected = await create_entries(store)
    await write_backup(store, path)
    content, error_count = path.read_bytes(), 0
    start = content.index(b"PK\1\2")
    with path.open("r+b", buffering=0) as file:
        for directory in flip_each_bit(content[start:]):
            file.seek(start)
            file.write(directory)
            try:
                assert read_backup(path) == expected
            except StoreFormatError:
                error_count += 1
    assert error_count > 1000


@run_in_event_loop
async def test_store_with_entries_but_without_a_head_is_not_led(tmp_path):
    await create_entries(store := SqliteStore(tmp_path))
    async with open_repository(store):
        await store.write(store.leadership_number, {}, ["head"])
        with pytest.raises(StoreCorruptionError, match="head"):
            await Repository.open(store)


@pytest.mark.parametrize("directory", FITS, ids=lambda directory: directory.name)
@run_in_event_loop
async def test_earlier_format_stays_in_a_restore_and_gets_checksums_from_a_leader(
    create_store, directory
):
    store, entries = create_store(), dict(read_backup(directory / "backup.zip"))
    await store.acquire_leadership("restore")
    await restore_backup(store, entries, overwrite=False)
    restored = await read_entries(store)
    assert (
        decode_head(restored.pop("head")).format_version
        == decode_head(entries.pop("head")).format_version
    )
    assert restored == entries
    async with open_repository(store):
        verify_entries(migrated := await read_entries(store))
    assert all(map(has_checksum, select_entries(migrated, *RECORD_TYPES).values()))


@pytest.mark.parametrize("changes", [{"sequence": 1}, {"checkpoint_sequence": 3}], ids=str)
@run_in_event_loop
async def test_damaged_snapshot_record_without_a_checksum_is_detected(tmp_path, changes):
    store, entries = SqliteStore(tmp_path), dict(read_backup(FORMAT_3 / "backup.zip"))
    key = "snapshots/claims/0000000002/"
    record = msgspec.msgpack.decode(entries[key], type=SnapshotRecord)
    entries[key] = msgspec.msgpack.encode(replace(record, **changes))
    await store.acquire_leadership("coordinator")
    await store.write(store.leadership_number, entries)
    with pytest.raises(StoreCorruptionError):
        repository = await Repository.open(store)
        await repository.commit_snapshot(repository.datasets["claims"], {}, "a")
        await (await Repository.open(store)).load_snapshot("claims", record.summary.id)
    await store.close()


@pytest.mark.parametrize("name", ["", "store.sqlite", "store.sqlite-wal", "store.lock"])
@run_in_event_loop
async def test_moved_store_acknowledges_nothing(tmp_path, name):
    async with (
        open_repository(SqliteStore(tmp_path / "writer")) as writer,
        open_repository(SqliteStore(tmp_path / "reader")) as reader,
    ):
        for directory in ("writer", "reader"):
            shutil.move(tmp_path / directory / name, tmp_path / f"moved-{directory}")
        with pytest.raises(LeadershipLostError, match="moved"):
            await writer.finish_job(create_status("job"), b"{}")
        with pytest.raises(LeadershipLostError, match="moved"):
            await reader.confirm_leadership()


@run_in_event_loop
async def test_log_of_a_moved_database_is_kept_until_the_database_returns(tmp_path):
    store, path = SqliteStore(tmp_path), tmp_path / "store.sqlite"
    await store.acquire_leadership("coordinator")
    await store.write(store.leadership_number, {"key": b"value"})
    moved_path = path.rename(tmp_path / "moved")
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(store.acquire_leadership("coordinator"), 0.5)
    await store.close()
    with pytest.raises(StoreFormatError, match="Put the store back"):
        await (restarted := SqliteStore(tmp_path)).acquire_leadership("coordinator")
    await restarted.close()
    moved_path.rename(path)
    await store.acquire_leadership("coordinator")
    assert await read_entries(store) == {"key": b"value"}
    await store.close()


@run_in_event_loop
async def test_damaged_result_in_a_backup_of_format_3_fails_only_that_job(tmp_path):
    store, entries = SqliteStore(tmp_path), dict(read_backup(FORMAT_3 / "backup.zip"))
    key = min(select_entries(entries, "results/"))
    with zipfile.ZipFile(path := tmp_path / "backup.zip", "w") as archive:
        for name, value in (entries | {key: entries[key][::-1]}).items():
            archive.writestr(f"{name}.entry", value)
    await store.acquire_leadership("restore")
    await restore_backup(store, read_backup(path), overwrite=False)
    async with open_repository(store) as repository:
        assert "claims" in repository.datasets
        with pytest.raises(StoreCorruptionError):
            await repository.load_result(key.split("/")[1])
        with pytest.raises(StoreFormatError, match="delete that job"):
            await write_backup(store, tmp_path / "next.zip")
