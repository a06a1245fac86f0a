"""Leadership and writes while coordinators and real etcd members fail."""

import asyncio
import ctypes
import fcntl
import json
import os
import shutil
import signal
import subprocess
import sys
import termios
import time
from base64 import b64encode
from contextlib import ExitStack, nullcontext

import pytest

from fewround.children.supervisor import spawn_child
from fewround.cli.node_commands import load_coordinator_configuration
from fewround.cluster.ports import reserve_ports
from fewround.store import etcd_gateway, etcd_lease
from fewround.store.etcd import EtcdStore
from fewround.store.factory import open_store
from fewround.store.interface import LeadershipLostError, StoreUnavailableError
from fewround.store.repository import Repository
from tests.support.cluster import run_command, wait_until
from tests.support.etcd import find_program, run_etcd
from tests.support.stores import create_status, open_repository, read_entries, run_in_event_loop

# Stops itself while it leads. Its lease renewal cannot end the leadership, so only etcd can fence
# it.
PAUSED_LEADER = """
import asyncio, os, signal, sys
from fewround.store.etcd import EtcdStore
from fewround.store.interface import LeadershipLostError

async def main(endpoint, action):
    store = EtcdStore([endpoint])
    await store.acquire_leadership("paused")
    store._leadership.end = lambda: None
    os.kill(os.getpid(), signal.SIGSTOP)
    try:
        if action == "write":
            await store.write(store.leadership_number, {"key": b"stale"}, use_reserve=True)
        else:
            await store.confirm_leadership()
    except LeadershipLostError:
        os._exit(7)
    os._exit(0)

asyncio.run(main(*sys.argv[1:]))
"""


async def finish_job_in_any_leadership(store, repository, job_id):
    """Act as a coordinator does: after a loss of leadership, reload the state and continue."""
    while job_id not in repository.jobs:
        try:
            await repository.finish_job(create_status(job_id), job_id.encode())
        except LeadershipLostError:
            await store.acquire_leadership("coordinator")
            repository = await Repository.open(store)
    return repository


@pytest.mark.parametrize("action", ["write", "confirm"])
@run_in_event_loop
async def test_paused_former_leader_can_neither_write_nor_confirm(empty_etcd, action):
    paused = subprocess.Popen([sys.executable, "-c", PAUSED_LEADER, *empty_etcd.endpoints, action])
    store = EtcdStore(empty_etcd.endpoints)
    try:
        assert os.WIFSTOPPED(os.waitpid(paused.pid, os.WUNTRACED)[1])
        await store.acquire_leadership("successor")
        await store.write(store.leadership_number, {"key": b"current"})
        paused.send_signal(signal.SIGCONT)
        assert await asyncio.to_thread(paused.wait) == 7
        assert await read_entries(store) == {"key": b"current"}
    finally:
        paused.kill()
        paused.wait()
        await store.close()


@run_in_event_loop
async def test_leader_keeps_its_lease_while_its_event_loop_is_busy(empty_etcd):
    async with open_repository(EtcdStore(empty_etcd.endpoints)) as repository:
        time.sleep(4)  # twice the lease
        await repository.confirm_leadership()


@pytest.mark.parametrize(("is_computing", "keeps_lease"), [(True, True), (False, False)])
@run_in_event_loop
async def test_leader_without_the_interpreter_lock_keeps_its_lease_only_while_it_computes(
    empty_etcd, is_computing, keeps_lease, monkeypatch
):
    def spawn_started_guard(*arguments):
        """Return when the guard has read a heartbeat. The leader's thread renews meanwhile."""
        guard_id, heartbeats = spawn_child(*arguments)
        heartbeats.send(b".")
        wait_until(lambda: not any(fcntl.ioctl(heartbeats, termios.TIOCOUTQ, bytes(4))))
        return guard_id, heartbeats

    monkeypatch.setattr(etcd_lease, "spawn_child", spawn_started_guard)
    async with open_repository(EtcdStore(empty_etcd.endpoints)) as repository:
        await asyncio.sleep(3)  # the guard starts
        if is_computing:  # a loop of C functions, which never releases the lock
            next(filter((time.monotonic() + 4).__lt__, iter(time.monotonic, None)))
        else:
            ctypes.PyDLL(None).sleep(4)
        with nullcontext() if keeps_lease else pytest.raises(LeadershipLostError):
            await repository.confirm_leadership()


@run_in_event_loop
async def test_leader_notices_that_its_lease_has_ended(empty_etcd):
    store = EtcdStore(empty_etcd.endpoints)
    async with open_repository(store):
        entry = empty_etcd.call_method("kv/range", {"key": b64encode(b"fewround/leader").decode()})
        empty_etcd.call_method("lease/revoke", {"ID": entry["kvs"][0]["lease"]})
        await store.wait_for_leadership_loss()
        with pytest.raises(LeadershipLostError):
            await store.write(store.leadership_number, {"key": b"value"})


@run_in_event_loop
async def test_write_with_a_lost_response_applies_once(empty_etcd, monkeypatch):
    send_request, transactions = etcd_gateway.EtcdGateway._send_request, []

    async def lose_first_response(gateway, url, body, timeout):
        response = await send_request(gateway, url, body, timeout)
        if url.endswith("kv/txn"):
            transactions.append(json.loads(body))
            if len(transactions) == 1:
                raise StoreUnavailableError("the response was lost")
        return response

    store = EtcdStore(empty_etcd.endpoints)
    async with open_repository(store):
        monkeypatch.setattr(etcd_gateway.EtcdGateway, "_send_request", lose_first_response)
        await store.write(store.leadership_number, {"key": b"first"})
        await store.write(store.leadership_number, {"key": b"second"})
        assert len(transactions) == 3
        assert "succeeded" not in empty_etcd.call_method(
            "kv/txn", transactions[0]
        )  # a delayed duplicate
        assert await read_entries(store, "key") == {"key": b"second"}


@run_in_event_loop
async def test_unknown_outcome_ends_the_leadership(empty_etcd, monkeypatch):
    call = etcd_gateway.EtcdGateway.call_method

    async def lose_every_response(gateway, method, *arguments):
        response = await call(gateway, method, *arguments)
        if method == "kv/txn":
            raise StoreUnavailableError("the response was lost")
        return response

    store = EtcdStore(empty_etcd.endpoints)
    async with open_repository(store) as repository:
        with monkeypatch.context() as patch, pytest.raises(LeadershipLostError, match="unknown"):
            patch.setattr(etcd_gateway.EtcdGateway, "call_method", lose_every_response)
            await repository.finish_job(create_status("job"), b"{}")
        await store.wait_for_leadership_loss()
        assert "job" not in repository.jobs
    async with open_repository(store) as repository:
        assert await repository.load_result("job") == b"{}"


@run_in_event_loop
async def test_pages_come_from_one_point_in_time(create_store):
    store = create_store()
    async with open_repository(store):
        await store.write(store.leadership_number, {f"key/{n}": b"old" for n in range(6)})
        values = []
        async for page in store.iterate_range("key/", "key0", 2):
            values += [value for _, value in page]
            await store.write(store.leadership_number, {f"key/{n}": b"new" for n in range(8)})
        assert values == [b"old"] * 6


@run_in_event_loop
async def test_acknowledged_writes_survive_paused_killed_and_replaced_members(tmp_path):
    with run_etcd(tmp_path, member_count=3) as cluster:
        leader = cluster.find_leader()
        store = EtcdStore(cluster.endpoints[leader:] + cluster.endpoints[:leader])
        async with open_repository(store) as repository:
            cluster.pause(leader)
            repository = await finish_job_in_any_leadership(store, repository, "leader-paused")
            cluster.resume(leader)
            cluster.kill(0)
            repository = await finish_job_in_any_leadership(store, repository, "member-killed")

            shutil.rmtree(cluster.members[0].data_directory)
            await asyncio.to_thread(replace_first_member, cluster)
            cluster.kill(1)  # a quorum now needs the new member
            repository = await finish_job_in_any_leadership(store, repository, "member-replaced")

            for index in (0, 2):
                cluster.kill(index)
        successor = EtcdStore(cluster.endpoints)
        acquisition = asyncio.create_task(successor.acquire_leadership("successor"))
        for index in (0, 1):
            cluster.start(index)
        await acquisition
        async with open_repository(successor) as repository:
            results = [await repository.load_result(job_id) for job_id in repository.jobs]
            assert results == [b"leader-paused", b"member-killed", b"member-replaced"]


def replace_first_member(cluster):
    """Follow the procedure in docs/store.md."""
    member = cluster.members[0]

    def run_until_accepted(*words):
        wait_until(lambda: cluster.run_etcdctl("member", *words, index=1).returncode == 0)

    listing = cluster.run_etcdctl("member", "list", index=1).stdout
    line = next(line for line in listing.splitlines() if member.name in line)
    run_until_accepted("remove", line.partition(",")[0])
    run_until_accepted("add", member.name, "--peer-urls", member.peer_url)
    cluster.start(0, is_joining=True)
    cluster.wait_until_ready()


@run_in_event_loop
async def test_deployment_uses_mutual_tls(tmp_path):
    root = tmp_path / "deployment"
    with reserve_ports(9) as ports, ExitStack() as stack:
        words = [f"--coordinator=127.0.0.1:{ports.pop()}" for _ in range(3)]
        words += [f"--etcd=127.0.0.1:{ports.pop()}:{ports.pop()}" for _ in range(3)]
        run_command("init", root, *words)
        for path in root.glob("*/etcd.json"):
            path.write_text(json.dumps(json.loads(path.read_text()) | {"data-dir": "data"}))
            stack.callback(shutil.rmtree, path.parent / "data")
            command = [find_program("etcd"), "--config-file", path]
            member = subprocess.Popen(command, cwd=path.parent, stderr=subprocess.DEVNULL)
            stack.enter_context(member)
            stack.callback(member.kill)
        configuration = load_coordinator_configuration(root / "coordinator-1/coordinator.toml")
        async with open_repository(open_store(configuration)) as repository:
            await repository.finish_job(create_status("job"), b"{}")
            assert await repository.load_result("job") == b"{}"

        without_certificate = configuration.ca_file, None, None
        gateway = etcd_gateway.EtcdGateway(configuration.etcd_endpoints, without_certificate)
        with pytest.raises(StoreUnavailableError):
            await gateway.call_method("maintenance/status", timeout=0.5)
        await gateway.close()
