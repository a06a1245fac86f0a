"""`cluster up` and `cluster down`."""

import json
import os
import shutil
import socket
import subprocess
import sys
import urllib.request
from http.client import HTTPException
from pathlib import Path
from unittest.mock import Mock

import msgspec
import psutil
import pytest

from fewround.cli.node_commands import load_coordinator_configuration
from fewround.cluster import launcher
from fewround.cluster.launcher import select_worker_cores
from fewround.cluster.local import create_topology, stop_cluster
from fewround.cluster.ports import bind_free_port, reserve_ports
from fewround.cluster.processes import stop_nodes
from fewround.cluster.state import LocalNode, load_cluster
from fewround.tls import create_client_context
from tests.end_to_end.portfolio import (
    FIT,
    assert_matches_pooled_fit,
    create_table,
    write_blocks,
    write_table,
)
from tests.support.cluster import RunningCluster, run_cluster, run_command, wait_until

TABLE = create_table()


@pytest.fixture
def state(tmp_path):
    yield tmp_path / "state"
    if (tmp_path / "state" / "layout.json").exists():
        stop_cluster(tmp_path / "state")


def run_cluster_up(state, *options, exit_code=0):
    words = ["cluster", "up", state.parent / "data", "--state-dir", state, "--json", *options]
    return json.loads(run_command(*words, exit_code=exit_code).stdout)


def read_pids(state):
    nodes = json.loads((state / "cluster.json").read_text())["nodes"]
    return {(node["role"], node["name"]): node["pid"] for node in nodes}


def read_version(url, context):
    with urllib.request.urlopen(f"{url}/version", timeout=10, context=context) as response:
        return json.load(response)


def is_alive(pid):
    return psutil.pid_exists(pid) and psutil.Process(pid).status() != "zombie"


@pytest.mark.parametrize(
    ("worker_count", "expected"),
    [(1, [[0, 1, 4, 5]]), (2, [[0, 1], [4, 5]]), (3, [[0, 1, 4, 5]] * 3), (5, [[0, 1, 4, 5]] * 5)],
)
def test_workers_get_their_own_cores_only_if_the_shares_are_equal(worker_count, expected):
    shares = [select_worker_cores([0, 1, 4, 5], worker_count, i) for i in range(worker_count)]
    assert shares == expected


def test_every_worker_gets_as_many_threads_as_its_share_has_cores(tmp_path, monkeypatch):
    mask, thread_counts = {0: range(8)}, []
    monkeypatch.setattr(os, "sched_getaffinity", mask.get)
    monkeypatch.setattr(os, "sched_setaffinity", mask.__setitem__)
    monkeypatch.setattr("fewround.resources._read_limits", lambda *_: [])
    monkeypatch.setattr("fewround.worker.precompilation.compile_kernels", Mock())
    monkeypatch.setattr(launcher, "gc", Mock())
    monkeypatch.setattr(
        launcher, "fork_node", lambda _, run: thread_counts.append(run.args[0].thread_count)
    )
    nodes = [LocalNode(tmp_path, "worker", name) for name in ("w0", "w1")]
    topology = Mock(
        worker_names=["w0", "w1"], coordinator_urls=["http://localhost:1"], data_root="."
    )
    topology.allowed_locations = []
    launcher.launch_workers(Mock(topology=topology, root=tmp_path), nodes)
    assert thread_counts == [4, 4]


def test_up_starts_only_stopped_nodes_and_down_stops_paused_ones(tmp_path, state):
    write_blocks(TABLE, tmp_path / "data", replicas=2)
    assert run_cluster_up(state, "--replicas", 2)["commits"]["claims"]["row_count"] == len(TABLE)
    cluster, pids = RunningCluster(state), read_pids(state)
    assert set(pids) == {("coordinator", "coordinator-1"), *(("worker", f"w{i}") for i in range(3))}
    assert all(path.stat().st_mode & 0o077 == 0 for path in [state, *state.rglob("*")])
    cores = sorted(os.sched_getaffinity(0))
    assert os.sched_getaffinity(pids["worker", "w1"]) == set(select_worker_cores(cores, 3, 1))
    document = cluster.run_json(*FIT)

    cluster.kill("w0")
    cluster.kill("coordinator-1")
    cluster.pause("w1")
    write_table(TABLE[:10], tmp_path / "data/w0/claims/new.parquet")
    report = run_cluster_up(state)
    assert (report["started"], report["paused"]) == (["coordinator-1", "w0"], ["w1"])
    assert report["commits"] == {}
    assert {name for (_, name), _ in pids.items() - read_pids(state).items()} == {
        "coordinator-1",
        "w0",
    }
    assert json.loads(cluster.client.wait(document["job_id"])) == document  # on the same port

    pids = read_pids(state)
    run_command("cluster", "down", "--state-dir", state)
    assert not any(map(is_alive, pids.values()))
    run_command("store", "backup", tmp_path / "backup", "--config", state / "coordinator.toml")
    run_cluster_up(state)
    assert cluster.run_json("show", document["job_id"]) == document
    assert cluster.run_json(*FIT, exit_code=3)["reason"]["code"] == "uncommitted_changes"


def test_reused_pid_and_occupied_port(tmp_path, state):
    write_blocks(TABLE, tmp_path / "data", worker_count=1)
    with run_cluster(tmp_path / "data", state) as cluster:
        port = cluster.local.topology.coordinator_ports["coordinator-1"]
    command = [sys.executable, "-c", "input()"]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as unrelated:
        cluster.get_node("w0").pid_path.write_text(str(unrelated.pid))
        assert stop_cluster(state) == []
        with socket.create_server(("127.0.0.1", port)):
            message = run_cluster_up(state, exit_code=1)["error"]["message"]
        assert "coordinator-1 exited" in message
        assert "address already in use" in message.lower()
        assert cluster.get_node("w0").read_pid() != unrelated.pid
        unrelated.communicate(b"\n")
    assert unrelated.returncode == 0


def test_refused_first_commit_exits_with_3_and_can_be_resolved(tmp_path, state):
    write_table(TABLE[:5000], tmp_path / "data/site a/claims/part-0.parquet")
    write_table(TABLE[5000:], tmp_path / "data/site b/claims/part-0.parquet")
    write_table(TABLE, tmp_path / "data/site b/not a dataset/part-0.parquet")
    (outcome,) = run_cluster_up(state, exit_code=3)["commits"].values()
    assert "--worker-local-paths" in outcome["obstacles"][0]["message"]
    assert run_cluster_up(state, "--worker-local-paths")["started"] == []
    assert_matches_pooled_fit(RunningCluster(state).run_json(*FIT), TABLE)
    error = run_cluster_up(state, "--coordinators", 3, exit_code=1)["error"]
    assert "created with --coordinators 1" in error["message"]
    RunningCluster(state).pause("coordinator-1")
    assert "paused: coordinator-1" in run_cluster_up(state, exit_code=1)["error"]["message"]


def test_three_coordinators_survive_a_kill_a_pause_and_a_lost_etcd_disk(tmp_path, state):
    write_blocks(TABLE, tmp_path / "data")
    run_cluster_up(state, "--coordinators", 3)
    cluster = RunningCluster(state)
    roles = [role for role, _ in read_pids(state)]
    assert (roles.count("coordinator"), roles.count("etcd")) == (3, 3)
    cluster.kill("w0")
    with cluster.start_command(*FIT, "--json") as process:
        wait_until(lambda: cluster.client.get_status()["jobs"])
        cluster.kill(cluster.get_leader())
        cluster.pause(cluster.get_leader())
        cluster.restart("w0")
        document = json.loads(process.communicate()[0])
    assert_matches_pooled_fit(document, TABLE)

    cluster.kill("etcd-1")
    shutil.rmtree(cluster.get_node("etcd-1").state_directory)
    cluster.recover()
    cluster.kill("etcd-2")  # the quorum now needs the replaced member
    assert_matches_pooled_fit(cluster.run_json(*FIT), TABLE)
    assert cluster.run_json("show", document["job_id"]) == document
    assert len(cluster.client.list_jobs()) == 2
    cluster.pause("etcd-3")
    pids = read_pids(state)
    run_command("cluster", "down", "--state-dir", state)
    assert not any(map(is_alive, pids.values()))


def test_local_etcd_requires_the_private_certificate(tmp_path, state):
    write_blocks(TABLE, tmp_path / "data")
    with run_cluster(tmp_path / "data", state, coordinator_count=3) as cluster:
        member = cluster.local.get_etcd_member("etcd-1")
        assert Path(member.tls_files.key_file).stat().st_mode & 0o077 == 0
        for url in (member.client_url, member.peer_url):
            with pytest.raises(OSError):
                read_version(url, create_client_context(member.tls_files.ca_file))
            with pytest.raises((OSError, HTTPException)):
                read_version(url.replace("https", "http"), None)
            context = create_client_context(*msgspec.structs.astuple(member.tls_files))
            assert "etcdserver" in read_version(url, context)
        options = ("--config", state / "coordinator.toml", "--json")
        backup = run_command("store", "backup", tmp_path / "backup.zip", *options)
        assert json.loads(backup.stdout)["dataset_count"] == 1


def test_topology_without_etcd_scheme_starts_no_open_etcd(tmp_path, state):
    write_blocks(TABLE, tmp_path / "data")
    state.mkdir()
    with reserve_ports(9) as ports:
        topology = msgspec.structs.asdict(create_topology(3, ports))
        del topology["etcd_scheme"]
        (state / "layout.json").write_text(json.dumps(topology))
        assert "store backup" in run_cluster_up(state, exit_code=1)["error"]["message"]
    assert stop_cluster(state) == []


def test_declared_dataset_is_neither_changed_nor_committed(tmp_path, state):
    (tmp_path / "data/w0").mkdir(parents=True)
    run_cluster_up(state)
    client = RunningCluster(state).client
    client.create_dataset("claims", 3, 2)
    write_table(TABLE, tmp_path / "data/w0/claims/part.parquet")
    assert run_cluster_up(state)["commits"] == {}
    description = client.get_dataset("claims")
    assert [description[x] for x in ("worker_count", "replica_count", "snapshot")] == [3, 2, None]
    (tmp_path / "copy").mkdir()
    copied = load_coordinator_configuration(
        shutil.copy(state / "coordinator.toml", tmp_path / "copy")
    )
    assert Path(copied.state_directory).is_relative_to(tmp_path / "copy")


def test_worker_behind_a_broken_link_is_awaited(tmp_path, state):
    write_table(TABLE[:6000], tmp_path / "data/w0/claims/_batch=1/part.parquet")
    (tmp_path / "data/w1").symlink_to(tmp_path / "volume")
    assert run_cluster_up(state, exit_code=3)["commits"]["claims"]["status"] == "refused"
    write_table(TABLE[6000:], tmp_path / "volume/claims/_batch=2/part.parquet")
    assert run_cluster_up(state)["commits"]["claims"]["row_count"] == len(TABLE)


def test_printed_remedies_replace_a_damaged_member_and_restore_a_lost_quorum(tmp_path, state):
    write_blocks(TABLE, tmp_path / "data")
    snapshot = run_cluster_up(state, "--coordinators", 3)["commits"]["claims"]["snapshot"]
    options = (tmp_path / "backup.zip", "--config", state / "coordinator.toml")
    run_command("store", "backup", *options)
    RunningCluster(state).kill("etcd-1")
    (state / "etcd/etcd-1/member/snap/db").write_bytes(b"damaged" * 10_000)
    assert f"move {state}/etcd/etcd-1 " in run_cluster_up(state, exit_code=1)["error"]["message"]
    shutil.rmtree(state / "etcd/etcd-1")
    run_cluster_up(state)

    stop_cluster(state)
    for name in ("etcd-2", "etcd-3"):
        shutil.rmtree(state / "etcd" / name)
    assert f"{state}/etcd away" in run_cluster_up(state, exit_code=1)["error"]["message"]
    shutil.rmtree(state / "etcd")
    assert run_cluster_up(state, exit_code=1)["error"]["code"] == "store_behind"
    stop_nodes(load_cluster(state).list_nodes("coordinator"))
    run_command("store", "restore", *options, "--overwrite")
    assert run_cluster_up(state)["commits"] == {}
    assert RunningCluster(state).client.get_dataset("claims")["snapshot"] == snapshot


def test_unusable_directories_are_named(tmp_path, state):
    assert "is not a directory" in run_cluster_up(state, exit_code=1)["error"]["message"]
    write_table(TABLE, tmp_path / "data" / "claims.parquet")
    assert "DATA_ROOT/WORKER/DATASET/" in run_cluster_up(state, exit_code=1)["error"]["message"]
    process = run_command("cluster", "down", "--state-dir", tmp_path, exit_code=1)
    assert "not the state directory" in process.stderr


def test_reserved_port_admits_a_server_but_no_second_reservation():
    with reserve_ports(1) as (port,):
        with pytest.raises(OSError, match="no free loopback port"):
            bind_free_port(iter([port]))
        with socket.create_server(("127.0.0.1", port)) as server:
            assert server.getsockname()[1] == port
