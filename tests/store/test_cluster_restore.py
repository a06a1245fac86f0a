"""An old store under a running cluster is detected, and a restore makes it serve again."""

import json
import shutil
import signal
import socket
import time
import urllib.error
import urllib.request
from unittest.mock import Mock

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fewround import Client
from fewround.cli.main import main
from fewround.cluster.local import stop_cluster
from fewround.cluster.processes import send_signal
from fewround.coordinator.leadership.leader import Leader
from fewround.coordinator.leadership.standby import DatasetCaches
from fewround.protocol.api import DatasetCreation
from fewround.protocol.messages import Registration
from fewround.store.records import HeldBlock
from fewround.store.revision_file import REVISION_FILE_NAME
from fewround.store.sqlite import SqliteStore
from tests.coordinator.processes import (
    create_submission,
    get_worker_states,
    read_error_code,
    send_request,
)
from tests.support.cluster import run_cluster, run_command, wait_until
from tests.support.commits import X
from tests.support.leaders import Connection
from tests.support.shared_clusters import create_rows, run_shared_cluster
from tests.support.stores import open_repository, run_in_event_loop

FIT = ("fit", "claims", "--formula", "claims ~ age", "--output")


def read_status_error(cluster):
    settings = json.loads(cluster.configuration_path.read_text())
    headers = {"Authorization": f"Bearer {settings['token']}"}
    request = urllib.request.Request(f"{settings['coordinators'][0]}/v1/jobs", headers=headers)
    try:
        urllib.request.urlopen(request, timeout=10).close()
    except urllib.error.HTTPError as error:
        return json.load(error)["error"]["code"]
    except OSError:
        return "unreachable"
    return None


@pytest.fixture
def worker_count():
    return 2


@pytest.fixture
def cluster(request, tmp_path, worker_count):
    rows = {"claims": [n % 3 for n in range(300)], "age": [n % 7 for n in range(300)]}
    table = pa.table(rows | {"policy_id": range(300)})
    row_count = len(table) // worker_count
    for index in range(worker_count):
        (directory := tmp_path / f"data/w{index}/claims").mkdir(parents=True)
        pq.write_table(
            table.slice(row_count * index, row_count), directory / f"part-{index}.parquet"
        )
    count = getattr(request, "param", 1)
    with run_cluster(tmp_path / "data", tmp_path / "state", coordinator_count=count) as running:
        yield running
    shutil.rmtree(tmp_path / "state")  # etcd preallocates large files


@pytest.mark.parametrize("worker_count", [1, 2])
def test_lost_store_is_detected_and_restored(cluster, tmp_path):
    backup, options = tmp_path / "backup", ("--config", tmp_path / "state/coordinator.toml")
    cluster.run_command(*FIT, tmp_path / "before.json")
    expected = (tmp_path / "before.json").read_bytes()
    run_command("store", "backup", backup, *options)

    cluster.kill("coordinator-1")
    for path in (tmp_path / "state").rglob("store.sqlite*"):
        path.unlink()
    cluster.restart("coordinator-1")
    wait_until(lambda: read_status_error(cluster) == "store_behind")
    assert "later state" in run_command("store", "backup", backup, *options, exit_code=1).stderr
    wait_until(lambda: main(["store", "backup", *map(str, (tmp_path / "dated", *options))]) == 1)
    assert (tmp_path / "dated").exists()

    cluster.kill("coordinator-1")
    run_command("store", "restore", backup, *options)
    cluster.recover()
    cluster.run_command("show", json.loads(expected)["job_id"], "--output", tmp_path / "shown.json")
    assert (tmp_path / "shown.json").read_bytes() == expected
    cluster.run_command(*FIT, tmp_path / "after.json")
    assert json.loads((tmp_path / "after.json").read_bytes())["row_count"] == 300


def test_cold_start_waits_for_a_majority_of_the_workers(cluster):
    cluster.kill("coordinator-1")
    cluster.kill("w1")
    cluster.restart("w0", "coordinator-1")
    wait_until(lambda: cluster.client.get_status()["workers"][0]["state"] == "ready")
    assert "fewround store confirm" in cluster.run_command("status").stdout
    assert read_status_error(cluster) == "starting"
    cluster.restart("w1")
    wait_until(lambda: read_status_error(cluster) is None)


def test_restart_on_sqlite_waits_for_a_majority_of_the_workers(cluster):
    cluster.kill("w1")
    cluster.restart("coordinator-1")
    wait_until(lambda: read_status_error(cluster) != "unreachable")
    wait_until(lambda: cluster.client.get_status()["workers"][0]["state"] == "ready")
    assert read_status_error(cluster) == "starting"
    cluster.client.confirm_store()
    assert read_status_error(cluster) is None


@pytest.mark.parametrize("was_paused", [False, True])
def test_restart_on_sqlite_with_one_worker_that_kept_running_needs_a_confirmation(
    cluster, was_paused
):
    """An old image of the store would see the same workers."""
    leave_one_worker(cluster, was_paused)
    cluster.restart("coordinator-1")
    wait_until(lambda: read_status_error(cluster) != "unreachable")
    wait_until(lambda: cluster.client.get_status()["workers"][0]["state"] == "ready")
    assert read_status_error(cluster) == "starting"
    cluster.run_command("store", "confirm")
    assert read_status_error(cluster) is None


def leave_one_worker(cluster, was_paused):
    if was_paused:
        cluster.pause("w0")
        time.sleep(3)
        cluster.resume("w0")
        cluster.run_command(*FIT[:-1])
    cluster.kill("w1")
    time.sleep(3 * was_paused)


def wait_for_ready_worker(cluster):
    wait_until(lambda: read_status_error(cluster) != "unreachable")
    wait_until(lambda: any(x["state"] == "ready" for x in cluster.client.get_status()["workers"]))


def restart_coordinators(cluster):
    """Leave one coordinator, whose process has followed no leader."""
    for index in (3, 2, 1):
        cluster.kill(f"coordinator-{index}")
    cluster.restart("coordinator-1")


@pytest.mark.parametrize("cluster", [3], indirect=True)
@pytest.mark.parametrize("was_paused", [False, True])
def test_restart_on_etcd_with_one_worker_that_kept_running_needs_a_confirmation(
    cluster, was_paused
):
    """An old image of etcd would see the same workers."""
    leave_one_worker(cluster, was_paused)
    restart_coordinators(cluster)
    wait_for_ready_worker(cluster)
    assert read_status_error(cluster) == "starting"
    cluster.run_command("store", "confirm")
    assert read_status_error(cluster) is None


@pytest.mark.parametrize("cluster", [3], indirect=True)
def test_worker_that_missed_a_write_in_a_short_pause_does_not_confirm_the_store(cluster):
    cluster.run_command(*FIT[:-1])
    cluster.pause("w0")
    restart_coordinators(cluster)
    wait_for_ready_worker(cluster)
    cluster.client.confirm_store()
    cluster.client.create_dataset("later", 1)
    for name in ("coordinator-1", "w1"):
        cluster.kill(name)
    cluster.restart("coordinator-1")
    cluster.resume("w0")
    wait_until(lambda: read_status_error(cluster) != "unreachable")
    wait_until(lambda: cluster.client.get_status()["workers"][0]["state"] == "ready")
    assert "fewround store confirm" in cluster.run_command("status").stdout
    assert read_status_error(cluster) == "starting"


def test_cluster_up_confirms_the_store_without_deleted_workers(cluster):
    stop_cluster(cluster.state_directory)
    shutil.move(cluster.data_root / "w1/claims/part-1.parquet", cluster.data_root / "w0/claims")
    shutil.rmtree(cluster.data_root / "w1")
    cluster.recover()
    assert read_status_error(cluster) is None
    assert cluster.run_json(*FIT[:-1])["row_count"] == 300


@pytest.mark.parametrize("cluster", [3], indirect=True)
def test_failover_needs_only_one_worker(cluster):
    cluster.run_command(*FIT[:-1])
    cluster.kill("w1")
    for _ in range(2):
        cluster.kill(cluster.get_leader())
        wait_until(lambda: cluster.client.get_status()["is_store_confirmed"])


def create_later_dataset(cluster):
    """Return the error's code, or None if the write is confirmed."""
    return read_error_code(cluster, "/v1/datasets", {"name": "later", "worker_count": 1})


def copy_store(cluster, image):
    cluster.pause("coordinator-1")
    shutil.copytree(cluster.get_node("coordinator-1").state_directory, image)
    cluster.resume("coordinator-1")


def replace_store(cluster, image):
    cluster.kill("coordinator-1")
    shutil.rmtree(directory := cluster.get_node("coordinator-1").state_directory)
    image.rename(directory)


def test_old_image_is_detected_after_a_write_that_most_workers_missed(cluster, tmp_path):
    """The write is confirmed only after one of the workers has returned."""
    for name in ("w0", "w1", "coordinator-1"):
        cluster.kill(name)
    shutil.copytree(cluster.get_node("coordinator-1").state_directory, tmp_path / "image")
    cluster.restart("coordinator-1")
    cluster.client.confirm_store()
    assert create_later_dataset(cluster) == "too_few_workers"
    assert "later" not in cluster.client.list_datasets()
    cluster.restart("w0")
    cluster.client.create_dataset("later", 1)
    cluster.kill("w0")
    replace_store(cluster, tmp_path / "image")
    cluster.restart("w0", "w1", "coordinator-1")
    wait_until(lambda: read_status_error(cluster) in (None, "store_behind"))
    assert read_status_error(cluster) == "store_behind"


@pytest.mark.parametrize("worker_count", [3])
def test_write_waits_for_paused_workers_and_a_confirmation_replaces_them(cluster):
    for name in ("w0", "w1", "w2"):
        cluster.pause(name)
    assert create_later_dataset(cluster) == "too_few_workers"
    for name in ("w0", "w1"):
        cluster.kill(name)
    cluster.resume("w2")
    wait_for_ready_worker(cluster)
    assert create_later_dataset(cluster) == "too_few_workers"
    cluster.run_command("store", "confirm")
    assert create_later_dataset(cluster) is None


def stop_node(cluster, name):
    send_signal(node := cluster.get_node(name), signal.SIGTERM)
    wait_until(lambda: not node.is_running())


@pytest.mark.parametrize("worker_count", [4])
def test_cold_start_needs_no_particular_worker_after_an_orderly_shutdown(cluster):
    for index in range(4):
        cluster.client.create_dataset(f"before-{index}", 1)  # it waits for the quorum's change
        stop_node(cluster, f"w{index}")
        wait_until(lambda x=f"w{index}": get_worker_states(cluster)[x] != "ready")
    stop_node(cluster, "coordinator-1")
    cluster.restart("coordinator-1", "w0", "w1", "w2")
    wait_until(lambda: read_status_error(cluster) is None)
    cluster.client.create_dataset("later", 1)


def test_listing_does_not_wait_for_a_write_that_no_worker_has_saved(cluster):
    for name in ("w0", "w1"):
        cluster.pause(name)
    body = {"name": "filing", "snapshot": "latest"}
    assert read_error_code(cluster, "/v1/datasets/claims/tags", body) == "too_few_workers"
    assert read_status_error(cluster) is None


@pytest.mark.parametrize("worker_count", [3])
def test_unconfirmed_write_blocks_no_earlier_result_drain_or_submission(cluster):
    submission = create_submission(model={"formula": "claims ~ age", "family": "poisson"})
    cluster.client.wait(job_id := cluster.client.submit(submission)["job_id"])
    for name in ("w0", "w1"):
        cluster.pause(name)
    assert create_later_dataset(cluster) == "too_few_workers"
    assert read_error_code(cluster, f"/v1/jobs/{job_id}/result") is None
    for method in ("PUT", "DELETE"):
        assert read_error_code(cluster, "/v1/workers/w0/drain", method=method) is None
    model = {"formula": "claims ~ 1", "family": "poisson"}
    assert read_error_code(cluster, "/v1/jobs", create_submission(model=model)) is None


@pytest.mark.parametrize(("cluster", "worker_count"), [(3, 3)], indirect=["cluster"])
def test_new_leader_does_not_confirm_its_predecessors_write_without_the_quorum(cluster):
    for name in ("w0", "w1"):
        cluster.pause(name)
    path, body = "/v1/datasets", {"name": "later", "worker_count": 1}
    assert read_error_code(cluster, path, body, node=cluster.get_leader()) == "too_few_workers"
    for name in ("w0", "w1", cluster.get_leader()):
        cluster.kill(name)
    wait_until(lambda: cluster.client.get_status()["is_store_confirmed"])
    assert read_error_code(cluster, path, body, node=cluster.get_leader()) == "too_few_workers"
    cluster.restart("w0")
    wait_until(lambda: read_error_code(cluster, path, body, node=cluster.get_leader()) is None)


def test_copy_of_an_answered_confirmation_does_not_confirm_a_later_leaders_store(cluster):
    options = {"method": "POST", "headers": {"Request-Id": "a1b2c3"}}
    assert read_error_code(cluster, "/v1/store/confirm", **options) is None
    for name in ("coordinator-1", "w0"):
        cluster.kill(name)
    cluster.restart("coordinator-1")
    wait_for_ready_worker(cluster)
    assert read_error_code(cluster, "/v1/store/confirm", **options) == "conflict"
    assert read_status_error(cluster) == "starting"
    assert b"have not reported: w0" in send_request(cluster, "/v1/jobs")[1]


@pytest.mark.parametrize("worker_count", [3])
def test_detected_old_store_stays_refused_without_the_worker_that_revealed_it(cluster, tmp_path):
    cluster.kill("w0")
    copy_store(cluster, tmp_path / "image")
    cluster.client.create_dataset("later", 1)
    replace_store(cluster, tmp_path / "image")
    cluster.restart("coordinator-1")
    wait_until(lambda: read_status_error(cluster) == "store_behind")
    for name in ("w1", "w2"):
        cluster.kill(name)
    cluster.restart("coordinator-1", "w0")
    wait_until(lambda: read_status_error(cluster) not in ("unreachable", "not_leader"))
    assert read_status_error(cluster) == "store_behind"
    assert read_error_code(cluster, "/v1/store/confirm", {}) == "store_behind"


def test_worker_without_its_state_does_not_confirm_a_store(cluster, tmp_path):
    cluster.kill("w0")
    copy_store(cluster, tmp_path / "image")
    cluster.client.create_dataset("later", 1)
    cluster.kill("w1")
    shutil.rmtree(cluster.get_node("w1").state_directory)
    replace_store(cluster, tmp_path / "image")
    cluster.restart("w0", "w1", "coordinator-1")
    wait_until(lambda: set(get_worker_states(cluster).values()) == {"ready"})
    assert read_status_error(cluster) == "starting"


def test_old_image_is_not_confirmed_by_a_running_worker_that_missed_a_write(cluster, tmp_path):
    cluster.run_command(*FIT[:-1])
    cluster.pause("w0")
    cluster.kill("coordinator-1")
    directory = cluster.get_node("coordinator-1").state_directory
    shutil.copytree(directory, tmp_path / "image")
    cluster.restart("coordinator-1")
    wait_until(lambda: read_status_error(cluster) != "unreachable")
    wait_until(lambda: any(x["state"] == "ready" for x in cluster.client.get_status()["workers"]))
    cluster.client.confirm_store()  # w1 is no majority
    cluster.client.create_dataset("later", 1)
    for name in ("coordinator-1", "w1"):
        cluster.kill(name)
    shutil.rmtree(directory)
    (tmp_path / "image").rename(directory)
    cluster.restart("coordinator-1")
    cluster.resume("w0")
    wait_until(lambda: read_status_error(cluster) != "unreachable")
    wait_until(lambda: cluster.client.get_status()["workers"][0]["state"] == "ready")
    assert read_status_error(cluster) == "starting"


def wait_for_verdict(cluster, *workers):
    """Return the leader's answer once `workers` have reported their revisions."""

    def has_reports():
        if (error := read_status_error(cluster)) in (None, "store_behind"):
            return True
        states = get_worker_states(cluster) if error == "starting" else {}
        return all(states.get(name) == "ready" for name in workers)

    wait_until(has_reports)
    time.sleep(0.5)  # the leader decides in its next tick
    return read_status_error(cluster)


def start_from_image(cluster, image, *workers):
    """Return the answer of a cold start with only `workers`."""
    for name in ("coordinator-1", *cluster.worker_names):
        cluster.kill(name)
    replace_store(cluster, image)
    cluster.restart("coordinator-1", *workers)
    return wait_for_verdict(cluster, *workers)


def kill_workers(cluster, *workers):
    for name in workers:
        cluster.pause(name)
    for name in workers:
        cluster.kill(name)
    wait_until(lambda: all(get_worker_states(cluster).get(name) != "ready" for name in workers))


@pytest.fixture
def shared_cluster(tmp_path):
    (location := tmp_path / "mount").mkdir()
    for month in range(6):
        pq.write_table(create_rows(month, 100), location / f"{month}.parquet")
    with run_shared_cluster(tmp_path, [f"file://{location}"]) as running:
        running.client.create_dataset("claims", location=f"file://{location}")
        running.client.commit_dataset("claims")
        yield running


def test_workers_of_a_shared_dataset_that_missed_a_write_do_not_confirm_an_image(
    shared_cluster, tmp_path
):
    copy_store(cluster := shared_cluster, tmp_path / "image")
    kill_workers(cluster, "worker-0", "worker-1")
    assert create_later_dataset(cluster) is None
    assert start_from_image(cluster, tmp_path / "image", "worker-0", "worker-1") == "starting"
    cluster.restart("worker-2")
    wait_until(lambda: read_status_error(cluster) == "store_behind")


def replace_shared_workers(cluster, image):
    """After the copy to `image`, a worker outside its quorum confirms a write alone."""
    kill_workers(cluster, "worker-2")
    cluster.client.create_dataset("earlier", 1)  # it waits for the quorum's change
    kill_workers(cluster, "worker-0", "worker-1")
    assert create_later_dataset(cluster) == "too_few_workers"
    copy_store(cluster, image)
    cluster.restart("worker-2")
    cluster.client.create_dataset("later", 1)


def test_new_worker_replaces_all_workers_of_a_shared_dataset(shared_cluster, tmp_path):
    replace_shared_workers(cluster := shared_cluster, tmp_path / "image")
    cluster.restart("coordinator-1")
    wait_until(lambda: read_status_error(cluster) is None)
    assert cluster.run_json(*FIT[:-1])["row_count"] == 600


def mark_unobservable(reason):
    """journal/write-quorum.md has a history with the same evidence and a current store."""
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


def check_refusal(error):
    if error is None:
        pytest.fail("The old image is served.")


@mark_unobservable("no running node has seen the replacement")
def test_replaced_workers_of_a_shared_dataset_do_not_confirm_an_image(shared_cluster, tmp_path):
    replace_shared_workers(shared_cluster, tmp_path / "image")
    check_refusal(start_from_image(shared_cluster, tmp_path / "image", "worker-0", "worker-1"))


@mark_unobservable("no running node has seen the retirement")
@pytest.mark.parametrize("worker_count", [3])
def test_retired_workers_do_not_confirm_an_image(cluster, tmp_path):
    copy_store(cluster, tmp_path / "image")
    kill_workers(cluster, "w0", "w1")
    for name in ("w0", "w1"):
        cluster.run_command("dataset", "retire", "claims", name, "--allow-loss")
    cluster.client.create_dataset("later", 1)
    check_refusal(start_from_image(cluster, tmp_path / "image", "w0", "w1"))


@mark_unobservable("no disk has a trace of the later write")
def test_workers_from_images_of_the_same_time_do_not_confirm_an_image(cluster, tmp_path):
    paths = [cluster.get_node(x).state_directory / REVISION_FILE_NAME for x in ("w0", "w1")]
    wait_until(lambda: all(path.exists() for path in paths))
    contents = [path.read_bytes() for path in paths]
    copy_store(cluster, tmp_path / "image")
    cluster.client.create_dataset("later", 1)
    kill_workers(cluster, "w0", "w1")
    for path, content in zip(paths, contents, strict=True):
        path.write_bytes(content)
    check_refusal(start_from_image(cluster, tmp_path / "image", "w0", "w1"))


def kill_workers_in_turn(cluster, *workers):
    for name in workers:
        cluster.client.create_dataset(f"before-{name}", 1)  # it waits for the quorum's change
        kill_workers(cluster, name)


@pytest.mark.parametrize("worker_count", [4])
def test_cold_start_needs_no_worker_that_has_left_the_quorum(cluster):
    kill_workers_in_turn(cluster, "w0", "w1")
    cluster.client.create_dataset("later", 1)
    cluster.restart("coordinator-1")
    assert wait_for_verdict(cluster, "w2", "w3") is None


@mark_unobservable("the absent worker may have confirmed a write alone")
@pytest.mark.parametrize("worker_count", [4])
def test_cold_start_needs_no_particular_worker_after_the_leader_was_killed(cluster):
    kill_workers_in_turn(cluster, "w0", "w1", "w2", "w3")
    cluster.restart("coordinator-1", "w0", "w1", "w2")
    if wait_for_verdict(cluster, "w0", "w1", "w2"):
        pytest.fail("The current store is not served.")


def set_coordinator_port(cluster, port):
    """Only the nodes that start afterwards use `port`, so a running worker is cut off."""
    cluster.local.topology.coordinator_ports["coordinator-1"] = port
    cluster.local.save_topology()
    cluster.local.save_client_configuration()
    cluster.client = Client(cluster.configuration_path)


def test_old_image_is_not_confirmed_by_a_worker_that_was_cut_off(cluster, tmp_path):
    cluster.run_command(*FIT[:-1])
    original_port = cluster.local.topology.coordinator_ports["coordinator-1"]
    with socket.create_server(("127.0.0.1", 0)) as server:
        cluster.kill("coordinator-1")
        directory = cluster.get_node("coordinator-1").state_directory
        shutil.copytree(directory, tmp_path / "image")
        set_coordinator_port(cluster, server.getsockname()[1])
    cluster.restart("coordinator-1", "w1")
    wait_until(lambda: read_status_error(cluster) != "unreachable")
    wait_until(lambda: any(x["state"] == "ready" for x in cluster.client.get_status()["workers"]))
    cluster.client.confirm_store()  # w1 has restarted, so it does not confirm the store alone
    cluster.client.create_dataset("later", 1)
    for name in ("coordinator-1", "w1"):
        cluster.kill(name)
    shutil.rmtree(directory)
    (tmp_path / "image").rename(directory)
    set_coordinator_port(cluster, original_port)
    cluster.restart("coordinator-1")
    wait_until(lambda: read_status_error(cluster) != "unreachable")
    wait_until(lambda: cluster.client.get_status()["workers"][0]["state"] == "ready")
    assert read_status_error(cluster) == "starting"


@run_in_event_loop
async def test_half_of_the_workers_do_not_confirm_an_old_image(tmp_path):
    async with open_repository(SqliteStore(tmp_path / "store")) as repository:
        await repository.create_dataset(DatasetCreation(name="claims", worker_count=2))
        blocks = {X.block_id: HeldBlock(X.block_id, X.path, X.row_count, ("other", "worker"))}
        members = "other", "worker"
        await repository.commit_snapshot(
            repository.datasets["claims"], blocks, members, committed_members=members
        )
        registration = Registration(repository.store_revision, ())
    shutil.copytree(tmp_path / "store", tmp_path / "image")
    async with open_repository(SqliteStore(tmp_path / "store")) as repository:
        await repository.create_dataset(DatasetCreation(name="later", worker_count=1))
    async with open_repository(SqliteStore(tmp_path / "image")) as repository:
        connections = {"worker": Connection()}  # it was cut off from the later write
        caches = DatasetCaches(tmp_path, connections)
        leader = Leader("leader", repository, connections, 0.0, Mock(latest=None), caches)
        leader.handle_message(connections["worker"], registration, 0)
        assert not leader._has_quorum()
