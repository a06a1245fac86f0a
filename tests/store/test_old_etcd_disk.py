"""A member from an old disk and one that missed a write form a majority. The third has it."""

import asyncio
import shutil
from contextlib import suppress

import pytest
from structlog.testing import capture_logs

from fewround.cluster.processes import wait_until
from fewround.store.backup import read_backup, restore_backup, write_backup
from fewround.store.etcd import EtcdStore
from fewround.store.repository import Repository
from fewround.store.sqlite import SqliteStore
from tests.support.etcd import run_etcd
from tests.support.stores import create_status, open_repository, read_entries, run_in_event_loop


async def read_members(*endpoints):
    store = EtcdStore(endpoints)
    try:
        return await read_entries(store)
    finally:
        await store.close()


async def save_result(endpoints, job_id):
    async with open_repository(EtcdStore(endpoints)) as repository:
        await repository.finish_job(create_status(job_id), b"result")


def lose_write(cluster, image, has_equal_terms):
    """Leave the job `confirmed` on member 0 alone, start all members, and return its entries.

    Member 0 follows the new log if both have the same term at its last entry, and else stalls.
    """
    asyncio.run(save_result(cluster.endpoints, "earlier"))
    cluster.kill(1)
    shutil.copytree(cluster.members[1].data_directory, image)
    cluster.start(1)
    cluster.wait_until_ready()
    status = cluster.call_method("maintenance/status", index=2 if has_equal_terms else 0)
    with suppress(OSError, ValueError):  # during an election, the test has the other case
        request = {"targetID": status["header"]["member_id"]}
        cluster.call_method("maintenance/transfer-leadership", request, cluster.find_leader())
    cluster.kill(2)
    asyncio.run(save_result(cluster.endpoints[:2], "confirmed"))
    entries = asyncio.run(read_members(*cluster.endpoints[:2]))
    assert wait_until(lambda: cluster.is_ready(0), 120)
    cluster.call_method("maintenance/defragment")  # it writes the member's pending changes
    for index in (0, 1):
        cluster.kill(index)
    shutil.rmtree(cluster.members[1].data_directory)
    image.rename(cluster.members[1].data_directory)
    for index in (1, 2):
        cluster.start(index)
    for _ in range(3):  # member 0 skips as many entries of the new log as it has applied
        asyncio.run(wait_for_campaigns(cluster.endpoints[1:]))
    cluster.start(0)
    wait_until(lambda: cluster.is_ready(0), 3)
    return entries


async def wait_for_campaigns(endpoints):
    store = EtcdStore(endpoints)
    for _ in range(3):
        await store.acquire_leadership("coordinator")
    await store.close()


@pytest.mark.parametrize("has_equal_terms", [True, False])
def test_third_member_restores_the_write_after_the_majority_has_had_a_leader(
    tmp_path, has_equal_terms
):
    async def restore_result():
        source, target = EtcdStore(cluster.endpoints[:1]), SqliteStore(tmp_path / "state")
        await write_backup(source, tmp_path / "backup")
        await source.close()
        await target.acquire_leadership("restore")
        await restore_backup(target, read_backup(tmp_path / "backup"), overwrite=False)
        result = await (await Repository.open(target)).load_result("confirmed")
        await target.close()
        return result

    with run_etcd(tmp_path, member_count=3) as cluster:
        expected = lose_write(cluster, tmp_path / "image", has_equal_terms)
        asyncio.run(save_result(cluster.endpoints[1:], "later"))
        wait_until(lambda: cluster.is_ready(0), 1)
        for index in range(3):
            cluster.kill(index)
        cluster.settings["force-new-cluster"] = True
        cluster.start(0)
        assert wait_until(lambda: cluster.is_ready(0), 120)
        assert asyncio.run(read_members(cluster.endpoints[0])) == expected
        assert asyncio.run(restore_result()) == b"result"


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="etcd's log has lost it")
def test_majority_regains_the_write_without_an_operator(tmp_path):
    with run_etcd(tmp_path, member_count=3) as cluster:
        lose_write(cluster, tmp_path / "image", has_equal_terms=True)
        if "jobs/confirmed/" not in asyncio.run(read_members(*cluster.endpoints[1:])):
            pytest.fail("The majority lacks the job.")


@run_in_event_loop
async def test_no_coordinator_leads_through_a_member_whose_head_no_majority_has(tmp_path):
    """Its writes would give the other members a current head, and hide what they lack."""
    with run_etcd(tmp_path / "a") as intact, run_etcd(tmp_path / "b") as old:
        await save_result(intact.endpoints, "confirmed")
        store = EtcdStore([*intact.endpoints, *old.endpoints])
        with capture_logs() as lines:
            acquisition = asyncio.create_task(store.acquire_leadership("coordinator"))
            while not (acquisition.done() or any("old disk" in x.get("error", "") for x in lines)):
                await asyncio.sleep(0.05)
        is_leading = acquisition.done()
        acquisition.cancel()
        await store.close()
    assert not is_leading
