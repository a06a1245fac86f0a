"""`fewround store backup` and `fewround store restore`."""

import asyncio
import json
import os
import random
import shutil
import tracemalloc
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fewround.cli import store_commands
from fewround.cli.main import main
from fewround.cli.node_commands import load_coordinator_configuration
from fewround.cluster.formats import format_toml
from fewround.coordinator.commits.transaction import commit_dataset
from fewround.protocol.api import CommitRequest, DatasetCreation
from fewround.protocol.datasets import Inventory
from fewround.store.backup import read_backup, restore_backup, write_backup
from fewround.store.etcd import EtcdStore
from fewround.store.factory import open_store
from fewround.store.interface import StoreFormatError, StoreFullError
from fewround.store.sqlite import SqliteStore
from tests.support.cluster import run_command
from tests.support.etcd import run_etcd
from tests.support.stores import (
    SUBMISSION,
    create_file,
    create_status,
    open_repository,
    run_in_event_loop,
)

RESULT = random.Random(5).randbytes(1_500_000)


class Site:
    """A coordinator's configuration file, and the commands on its store."""

    def __init__(self, directory, etcd_endpoints=()):
        directory.mkdir()
        self.path = directory / "coordinator.toml"
        settings = {"name": "c", "host": "127.0.0.1", "port": 0, "state_directory": "state"}
        tokens = {"client_tokens": ["a"], "worker_tokens": ["b"]}
        self.path.write_bytes(format_toml(settings | tokens | {"etcd_endpoints": etcd_endpoints}))

    def open_repository(self):
        return open_repository(open_store(load_coordinator_configuration(self.path)))

    async def run_command(self, *words):
        words = ["store", *map(str, words), "--config", str(self.path)]
        return await asyncio.to_thread(main, words)


async def create_backup(site, path):
    """Back up a running store, and return a revision from after the backup."""
    async with site.open_repository() as repository:
        await repository.create_dataset(DatasetCreation(name="claims", worker_count=1))
        inventories = {"a": Inventory((create_file("x"), create_file("y")))}
        await commit_dataset(repository, "claims", CommitRequest(), inventories)
        await repository.finish_job(create_status("finished"), RESULT)
        await repository.save_job(create_status("running", "running"), SUBMISSION)
        assert await site.run_command("backup", path, "--json") == 0
        await repository.finish_job(create_status("later"), b"{}")
        return repository.store_revision


@pytest.mark.parametrize("etcd_role", ["source", "target"])
@run_in_event_loop
async def test_backup_moves_between_stores(tmp_path, empty_etcd, etcd_role, capsys):
    source, target = (
        Site(tmp_path / role, empty_etcd.endpoints if role == etcd_role else [])
        for role in ("source", "target")
    )
    backup = tmp_path / "backup.zip"
    store_revision = await create_backup(source, backup)
    output = capsys.readouterr().out  # after the audit line of the commit in `create_backup`
    assert json.loads(output[output.index("{") :]) == {"dataset_count": 1, "job_count": 2}
    assert backup.stat().st_mode & 0o777 == 0o600
    assert await target.run_command("restore", backup) == 0
    async with target.open_repository() as repository:
        assert not repository.is_behind(store_revision)
        assert set(repository.jobs) == {"finished", "running"}
        assert await repository.load_result("finished") == RESULT
        assert await repository.load_submission("running") == SUBMISSION
        snapshot_id = repository.datasets["claims"].latest_snapshot
        snapshot = await repository.load_snapshot("claims", snapshot_id)
        assert [block.path for block in snapshot.blocks] == ["x", "y"]
        restored_revision = repository.store_revision
    async with source.open_repository() as repository:
        assert repository.is_behind(restored_revision)


@pytest.mark.parametrize("uses_etcd", [False, True])
@run_in_event_loop
async def test_restore_needs_stopped_coordinators_and_overwrite(
    tmp_path, empty_etcd, uses_etcd, capsys, monkeypatch
):
    site = Site(tmp_path / "site", empty_etcd.endpoints if uses_etcd else [])
    backup = tmp_path / "backup.zip"
    await create_backup(site, backup)
    assert await site.run_command("restore", backup) == 1
    assert "--overwrite" in capsys.readouterr().err
    async with site.open_repository() as repository:
        with monkeypatch.context() as patch:
            patch.setattr(store_commands, "_LEADERSHIP_TIMEOUT_SECONDS", 0.3)
            assert await site.run_command("restore", backup, "--overwrite") == 1
        assert "Stop all coordinators" in capsys.readouterr().err
        assert await repository.load_result("later") == b"{}"
    assert await site.run_command("restore", backup, "--overwrite") == 0
    async with site.open_repository() as restored:
        assert set(restored.jobs) == {"finished", "running"}
        assert restored.epoch > repository.epoch


@run_in_event_loop
async def test_damaged_backup_changes_nothing(tmp_path, capsys):
    site, backup = Site(tmp_path / "site"), tmp_path / "backup.zip"
    await create_backup(site, backup)
    content = backup.read_bytes()
    for damaged in (b"", content[:-100], content[:900_000] + b"xxxx" + content[900_004:]):
        backup.write_bytes(damaged)
        assert await site.run_command("restore", backup, "--overwrite") == 1
        assert "not an intact file" in capsys.readouterr().err
    async with site.open_repository() as repository:
        assert "later" in repository.jobs


@run_in_event_loop
async def test_interrupted_restore_is_not_served_and_can_be_repeated(tmp_path, monkeypatch):
    backup, target = tmp_path / "backup.zip", Site(tmp_path / "target")
    await create_backup(Site(tmp_path / "source"), backup)
    write = SqliteStore.write

    async def fail_at_last_chunk(store, leadership_number, values, *arguments, **keywords):
        if "results/finished/000005" in values:
            raise StoreFullError("full")
        await write(store, leadership_number, values, *arguments, **keywords)

    with monkeypatch.context() as patch:
        patch.setattr(SqliteStore, "write", fail_at_last_chunk)
        assert await target.run_command("restore", backup) == 1
    with pytest.raises(StoreFormatError, match="interrupted"):
        await target.open_repository().__aenter__()
    assert await target.run_command("restore", "--accept-current") == 1
    assert await target.run_command("backup", backup) == 1
    assert await target.run_command("restore", backup) == 0
    async with target.open_repository() as repository:
        assert await repository.load_result("finished") == RESULT


@run_in_event_loop
async def test_empty_store_is_behind_until_it_is_accepted(tmp_path):
    store_revision = await create_backup(Site(tmp_path / "lost"), tmp_path / "backup.zip")
    site = Site(tmp_path / "empty")
    assert await site.run_command("backup", tmp_path / "backup.zip") == 1
    async with site.open_repository() as repository:
        assert repository.is_behind(store_revision)
    assert await site.run_command("restore", "--accept-current") == 0
    async with site.open_repository() as repository:
        assert not repository.is_behind(store_revision)


@run_in_event_loop
async def test_coordinator_names_a_corrupt_record_without_a_traceback(tmp_path):
    site = Site(tmp_path / "site")
    store = open_store(load_coordinator_configuration(site.path))
    async with open_repository(store):
        await store.write(store.leadership_number, {"datasets/claims": b"\x81"})
    process = run_command("coordinator", "--config", site.path, exit_code=1)
    assert "entry datasets/claims is corrupt" in process.stderr


@pytest.mark.parametrize("state", ["empty", "old", "restored", "damaged"])
@run_in_event_loop
async def test_backup_replaces_only_an_ancestor_of_an_intact_store(tmp_path, state, capsys):
    site, backup, directory = (
        Site(tmp_path / "site"),
        tmp_path / "backup.zip",
        tmp_path / "site/state",
    )
    await create_backup(site, backup)
    early_backup = shutil.copy(backup, tmp_path / "early.zip")
    shutil.copytree(directory, tmp_path / "image")
    async with site.open_repository() as repository:
        await repository.finish_job(create_status("latest"), b"{}")
    assert await site.run_command("backup", backup) == 0
    expected = backup.read_bytes()
    if state in ("empty", "old"):
        shutil.rmtree(directory)
    if state == "old":
        (tmp_path / "image").rename(directory)
    if state == "restored":
        assert await site.run_command("restore", early_backup, "--overwrite") == 0
    async with open_repository(store := SqliteStore(directory)) as repository:
        for number in range(20):  # the revision passes that of the backup
            await repository.finish_job(create_status(str(number)), b"{}")
        if state == "damaged":
            await store.write(store.leadership_number, {"results/finished/000001": b"damaged"})
    assert await site.run_command("backup", backup) == 1
    assert ("corrupt" if state == "damaged" else "later state") in capsys.readouterr().err
    assert backup.read_bytes() == expected
    assert await site.run_command("restore", backup, "--overwrite") == 0
    async with site.open_repository() as repository:
        assert await repository.load_result("latest") == b"{}"
        assert await site.run_command("backup", backup) == 0


@pytest.mark.parametrize("changes", [({"head": b"\x99"},), ({"iead": b""}, ["head"])])
@run_in_event_loop
async def test_store_with_a_damaged_or_missing_head_is_replaced_only_with_overwrite(
    tmp_path, changes
):
    site, backup = Site(tmp_path / "site"), tmp_path / "backup.zip"
    await create_backup(site, backup)
    async with open_repository(store := SqliteStore(tmp_path / "site/state")):
        await store.write(store.leadership_number, *changes)
    assert await site.run_command("restore", backup) == 1
    assert await site.run_command("restore", backup, "--overwrite") == 0
    assert await site.run_command("backup", backup) == 0


@pytest.mark.parametrize("uses_etcd", [False, True])
@run_in_event_loop
async def test_backup_that_does_not_fit_leaves_the_store_unchanged(
    tmp_path, uses_etcd, monkeypatch, capsys
):
    await create_backup(Site(tmp_path / "source"), backup := tmp_path / "backup.zip")
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=len(RESULT) // 2))
    with run_etcd(tmp_path, quota_backend_bytes=len(RESULT)) as etcd:
        site = Site(tmp_path / "target", etcd.endpoints if uses_etcd else [])
        async with site.open_repository() as repository:
            await repository.finish_job(create_status("kept"), b"{}")
        assert await site.run_command("restore", backup, "--overwrite") == 1
        assert "Nothing was written" in capsys.readouterr().err
        async with site.open_repository() as repository:
            assert await repository.load_result("kept") == b"{}"


@run_in_event_loop
async def test_backup_whose_pages_do_not_fit_leaves_the_store_unchanged(tmp_path):
    """Two entries of this size take two pages."""
    source = Site(tmp_path / "source")
    async with source.open_repository() as repository:
        for index in range(1000):
            await repository.finish_job(create_status(f"job-{index}"), os.urandom(2100))
    assert await source.run_command("backup", tmp_path / "backup.zip") == 0
    with run_etcd(tmp_path, quota_backend_bytes=3_800_000) as etcd:
        site = Site(tmp_path / "target", etcd.endpoints)
        async with site.open_repository() as repository:
            await repository.finish_job(create_status("kept"), b"{}")
        assert await site.run_command("restore", tmp_path / "backup.zip", "--overwrite") == 1
        async with site.open_repository() as repository:
            assert await repository.load_result("kept") == b"{}"


@run_in_event_loop
async def test_restore_supersedes_only_the_writes_before_it(tmp_path):
    real, rehearsal = Site(tmp_path / "real"), Site(tmp_path / "rehearsal")
    earlier_revision = await create_backup(real, tmp_path / "backup.zip")
    assert await rehearsal.run_command("restore", tmp_path / "backup.zip") == 0
    async with real.open_repository() as current, rehearsal.open_repository() as restored:
        await current.finish_job(create_status("latest"), b"{}")
        assert not restored.is_behind(earlier_revision)
        assert restored.is_behind(current.store_revision)


@run_in_event_loop
async def test_coordinator_names_a_truncated_database_without_a_traceback(tmp_path):
    await create_backup(site := Site(tmp_path / "site"), tmp_path / "backup.zip")
    os.truncate(tmp_path / "site/state/store.sqlite", len(RESULT) // 2)
    process = run_command("coordinator", "--config", site.path, exit_code=1)
    assert "is corrupt" in process.stderr and "Traceback" not in process.stderr


@run_in_event_loop
async def test_backup_and_restore_do_not_hold_all_results_in_memory(tmp_path):
    store, path = SqliteStore(tmp_path / "state"), tmp_path / "backup.zip"
    async with open_repository(store) as repository:
        for index in range(800):
            await repository.finish_job(create_status(f"job-{index}"), RESULT[:30_000])
        tracemalloc.start()
        try:
            await write_backup(store, path)
            await restore_backup(store, read_backup(path), overwrite=True)
            peak_bytes = tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()
    assert peak_bytes < path.stat().st_size / 2


@run_in_event_loop
async def test_restore_makes_small_writes_to_etcd(tmp_path, empty_etcd):
    """A member keeps thousands of them in memory."""
    source, target = SqliteStore(tmp_path / "state"), EtcdStore(empty_etcd.endpoints)
    async with open_repository(source) as repository:
        for index in range(12):
            await repository.finish_job(create_status(f"job-{index}"), RESULT[:100_000])
        await write_backup(source, path := tmp_path / "backup.zip")
    target.write = AsyncMock(wraps=target.write)
    await target.acquire_leadership("restore")
    await restore_backup(target, read_backup(path), overwrite=False)
    await target.close()
    sizes = [sum(map(len, call.args[1].values())) for call in target.write.call_args_list]
    assert sum(sizes) > 1_200_000 and max(sizes) <= 2**18


@run_in_event_loop
async def test_restore_continues_after_a_lost_lease(tmp_path, empty_etcd):
    await create_backup(Site(tmp_path / "source"), path := tmp_path / "backup.zip")
    target = EtcdStore(empty_etcd.endpoints)
    write, revoked = target.write, []

    async def revoke_and_write(number, values, *arguments, **keywords):
        if "results/finished/000002" in values and not revoked:
            revoked.append(await target._revoke_lease(target._lease))
        await write(number, values, *arguments, **keywords)

    target.write = revoke_and_write
    await target.acquire_leadership("restore")
    await restore_backup(target, read_backup(path), overwrite=False)
    async with open_repository(target) as repository:
        assert revoked and await repository.load_result("finished") == RESULT
