"""A member from an old disk and one that missed a write form a majority. The third has it."""

import asyncio
import shutil

import pytest
from structlog.testing import capture_logs

from fewround.store.backup import read_backup, restore_backup, write_backup
from fewround.store.etcd import EtcdStore
from fewround.store.repository import Repository
from fewround.store.sqlite import SqliteStore
from tests.support.etcd import run_etcd
from tests.support.stores import create_status, open_repository, read_entries, run_in_event_loop


async def lose_write(cluster, image):
    """Leave the result of the job `confirmed` on member 0 alone, and start all members again."""
    store = EtcdStore(cluster.endpoints)
    async with open_repository(store):
        pass
    cluster.kill(1)
    shutil.copytree(cluster.members[1].data_directory, image)
    cluster.start(1)
    cluster.wait_until_ready()
    cluster.kill(2)
    async with open_repository(EtcdStore(cluster.endpoints[:2])) as repository:
        await repository.finish_job(create_status("confirmed"), b"result")
    cluster.call_method("maintenance/defragment")  # it writes the member's pending changes
    for index in (0, 1):
        cluster.kill(index)
    shutil.rmtree(cluster.members[1].data_directory)
    image.rename(cluster.members[1].data_directory)
    for index in (1, 2):
        cluster.start(index)
    for _ in range(20):  # member 0 skips as many entries of the new log as it has applied
        while not cluster.is_ready(1):
            await asyncio.sleep(0.1)
        cluster.call_method("kv/put", {"key": "AQ=="}, index=1)
    cluster.start(0)
    cluster.wait_until_ready()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("old-disk")
    with run_etcd(directory, member_count=3) as running:
        asyncio.run(lose_write(running, directory / "image"))
        yield running


async def read_member(cluster, index):
    store = EtcdStore([cluster.endpoints[index]])
    try:
        return await read_entries(store)
    finally:
        await store.close()


@run_in_event_loop
async def test_no_coordinator_leads_through_the_only_member_with_the_write(cluster):
    """Its writes would give the other members a current head, and hide what they lack."""
    store = EtcdStore(cluster.endpoints)
    with capture_logs() as lines:
        acquisition = asyncio.create_task(store.acquire_leadership("coordinator"))
        while not (acquisition.done() or any("old disk" in x.get("error", "") for x in lines)):
            await asyncio.sleep(0.05)
    is_leading = acquisition.done()
    acquisition.cancel()
    await store.close()
    assert not is_leading


@run_in_event_loop
async def test_backup_of_that_member_has_the_write_after_the_majority_has_had_a_leader(
    cluster, tmp_path
):
    expected = await read_member(cluster, 0)
    async with open_repository(EtcdStore(cluster.endpoints[::-1])) as repository:
        await repository.save_newer_node("worker")
    assert await read_member(cluster, 0) == expected
    source, target = EtcdStore(cluster.endpoints[:1]), SqliteStore(tmp_path / "state")
    await write_backup(source, tmp_path / "backup")
    await source.close()
    await target.acquire_leadership("restore")
    await restore_backup(target, read_backup(tmp_path / "backup"), overwrite=False)
    assert await (await Repository.open(target)).load_result("confirmed") == b"result"
    await target.close()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="etcd's log has lost the write")
@run_in_event_loop
async def test_majority_regains_the_write_without_an_operator(cluster):
    async with open_repository(EtcdStore(cluster.endpoints[::-1])) as repository:
        assert "confirmed" in repository.jobs
