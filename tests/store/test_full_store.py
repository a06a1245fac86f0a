"""A full store gives a clear error, loses nothing, and accepts deletions."""

import asyncio
import errno
import random
import sqlite3
from base64 import b64encode
from functools import partial

import pytest

from fewround.coordinator.connections.worker_settings import WorkerSettings, list_drained_workers
from fewround.store import etcd_space
from fewround.store.etcd import EtcdStore
from fewround.store.interface import StoreFullError
from fewround.store.sqlite import SqliteStore
from fewround.store.sqlite_reserve import DiskReserve
from tests.support.etcd import run_etcd
from tests.support.stores import (
    SUBMISSION,
    create_status,
    open_repository,
    read_entries,
    run_in_event_loop,
)

QUOTA_BYTES = 32 * 2**20


class LimitedSqliteStore(SqliteStore):
    """SQLite reports its page limit with the same error as a full disk."""

    def _open_connection(self):
        connection = super()._open_connection()
        connection.execute(f"PRAGMA max_page_count = {QUOTA_BYTES // 4096}")
        return connection


def create_result(number):
    return random.Random(number).randbytes(2_500_000)


async def fill_delete_and_continue(store):
    async with open_repository(store) as repository:
        with pytest.raises(StoreFullError, match=r"Nothing was written.*fewround delete"):
            for number in range(100):  # far more than the quota holds
                await repository.finish_job(create_status(str(number)), create_result(number))
        assert len(repository.jobs) == number >= 8
        assert await read_entries(store, f"results/{number}/") == {}
    async with open_repository(store) as repository:  # a leadership can begin in a full store
        for deleted in range(3):
            await repository.delete_job(str(deleted))
        await repository.finish_job(create_status(str(number)), create_result(number))
        for kept in range(3, number + 1):
            assert await repository.load_result(str(kept)) == create_result(kept)


@run_in_event_loop
async def test_full_sqlite(tmp_path):
    await fill_delete_and_continue(LimitedSqliteStore(tmp_path))


@run_in_event_loop
async def test_full_etcd(tmp_path):
    with run_etcd(tmp_path, quota_backend_bytes=QUOTA_BYTES) as cluster:
        await fill_delete_and_continue(EtcdStore(cluster.endpoints))
        assert "alarms" not in cluster.call_method("maintenance/alarm")


@run_in_event_loop
async def test_etcd_without_a_quota_accepts_writes(tmp_path):
    with run_etcd(tmp_path, quota_backend_bytes=-1) as cluster:
        async with open_repository(EtcdStore(cluster.endpoints)) as repository:
            await repository.finish_job(create_status("job"), create_result(0))
            assert await repository.load_result("job") == create_result(0)


def raise_space_alarm(cluster):
    """Fill etcd with old revisions of one key, as a client that never compacts does."""
    request = {"key": "eA==", "value": b64encode(bytes(2**20)).decode()}
    with pytest.raises(OSError):
        while True:
            cluster.call_method("kv/put", request)
    assert cluster.call_method("maintenance/alarm")["alarms"][0]["alarm"] == "NOSPACE"


@run_in_event_loop
async def test_space_alarm_is_cleared_by_a_candidate_and_by_a_leader(tmp_path):
    with run_etcd(tmp_path, quota_backend_bytes=8 * 2**20) as cluster:
        raise_space_alarm(cluster)
        async with open_repository(EtcdStore(cluster.endpoints)) as repository:
            await repository.finish_job(create_status("first"), b"{}")
            await asyncio.to_thread(raise_space_alarm, cluster)
            await repository.delete_job("first")
            await repository.finish_job(create_status("second"), b"{}")
        assert "alarms" not in cluster.call_method("maintenance/alarm")


@run_in_event_loop
async def test_leader_compacts_old_revisions(empty_etcd, monkeypatch):
    monkeypatch.setattr(etcd_space, "_MAINTENANCE_INTERVAL_SECONDS", 0.05)
    async with open_repository(EtcdStore(empty_etcd.endpoints)) as repository:
        request = {"key": "AA=="}
        request["revision"] = empty_etcd.call_method("kv/range", request)["header"]["revision"]
        await repository.finish_job(create_status("job"), b"{}")
        with pytest.raises(OSError) as rejection:
            while True:
                await asyncio.to_thread(empty_etcd.call_method, "kv/range", request)
        assert b"compacted" in rejection.value.read()
        assert await repository.load_result("job") == b"{}"


def simulate_full_store(monkeypatch):
    def raise_no_space(_):
        raise OSError(errno.ENOSPC, "No space left on device")

    async def reject_write(*_):
        raise StoreFullError("full")

    monkeypatch.setattr(DiskReserve, "fill_file", raise_no_space)
    monkeypatch.setattr(etcd_space.EtcdSpace, "admit_write", reject_write)


@run_in_event_loop
async def test_full_store_saves_the_refusal_of_a_saved_drain(create_store, monkeypatch):
    async with open_repository(create_store()) as repository:
        settings = WorkerSettings(repository)
        await settings.save_draining("w0", True)
        simulate_full_store(monkeypatch)
        with pytest.raises(StoreFullError):
            await settings.save_draining("w1", True)
        await settings.save_refused_drain("w0", {"claims": ["part-0"]})
        assert settings.draining_workers == {"w0"}
        assert not list_drained_workers(repository)


@run_in_event_loop
async def test_full_store_cancels_and_deletes_an_unfinished_job(create_store, monkeypatch):
    async with open_repository(create_store()) as repository:
        await repository.save_job(create_status("job", "running"), SUBMISSION)
        simulate_full_store(monkeypatch)
        with pytest.raises(StoreFullError):
            await repository.finish_job(create_status("job"), b"{}")
        await repository.finish_job(create_status("job", "cancelled"), b"{}")
        await repository.delete_job("job")
        assert not repository.jobs


def test_reserve_releases_only_the_space_that_an_operation_needs(tmp_path):
    """Another program takes whatever is left after each operation."""
    reserve = DiskReserve(path := tmp_path / "reserve")
    reserve.fill_file()

    def write_log(initial_size):
        if initial_size - path.stat().st_size < 100_000:
            error = sqlite3.OperationalError("database or disk is full")
            error.sqlite_errorcode = sqlite3.SQLITE_FULL
            raise error

    for _ in range(32):
        reserve.run_operation(partial(write_log, path.stat().st_size))
    with pytest.raises(sqlite3.OperationalError):
        reserve.run_operation(partial(write_log, path.stat().st_size))


@run_in_event_loop
async def test_rejected_writes_do_not_end_a_read_of_a_full_etcd(tmp_path):
    async def retry_write():
        with pytest.raises(StoreFullError):
            await store.write(store.leadership_number, {"large": bytes(2**20)})

    with run_etcd(tmp_path, quota_backend_bytes=2**20) as cluster:
        async with open_repository(store := EtcdStore(cluster.endpoints)) as repository:
            await repository.finish_job(create_status("job"), b"{}")
            await retry_write()
            pages = [await retry_write() async for _ in store.iterate_range("", "~", 1)]
            assert len(pages) == 3
