"""Paused and busy workers, changing files and a full store, on real processes."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

import pytest

from fewround.cluster.processes import is_paused
from fewround.coordinator.core.admission import MAXIMUM_RUNNING_JOB_COUNT
from fewround.coordinator.core.worker_registry import SILENT_SECONDS
from tests.coordinator.processes import (
    TABLE,
    check_result,
    create_distinct_options,
    create_submission,
    get_worker_states,
    load_faulty_node,
    read_error_code,
    read_log,
    restart_with_faults,
    send_request,
    set_faults,
    submit_fit,
    wait_for_state,
)
from tests.end_to_end.portfolio import FORMULA, create_table, write_blocks, write_table
from tests.support.cluster import run_cluster, wait_until


@pytest.fixture(scope="module")
def faulty_cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("faults")
    write_blocks(TABLE, root / "data")
    write_blocks(TABLE, root / "data", "replicated", replicas=2)
    with run_cluster(root / "data", root / "state") as running:
        restart_with_faults(running, "w0")
        restart_with_faults(running, "coordinator-1")
        yield running


@pytest.fixture
def cluster(faulty_cluster):
    yield faulty_cluster
    set_faults(faulty_cluster)
    faulty_cluster.recover()


def list_exchange_names(manifest):
    """Return the names up to the first round, without the inventory scan."""
    names = [entry["name"] for entry in manifest["exchanges"][1:]] + ["round"]
    assert len(set(names)) == len(names)
    return names


@pytest.mark.parametrize("are_levels_cached", [False, True])
def test_paused_worker_is_routed_around_in_every_phase(cluster, are_levels_cached):
    def run_fit(exchange_name):
        if not are_levels_cached:
            restart_with_faults(cluster, "coordinator-1")
        set_faults(cluster, pause_at_exchange=exchange_name)
        if exchange_name == "holders":  # the scan
            cluster.pause("w0")
        return check_result(cluster, submit_fit(cluster, "replicated"))["manifest"]

    check_result(cluster, submit_fit(cluster, "replicated"))
    manifest = run_fit("holders")
    assert manifest["silent_workers"] == ["w0"]
    names = list_exchange_names(manifest)
    assert ("levels" in names) != are_levels_cached
    for name in names:
        for _ in range(20):  # on a busy machine, w0 may be late before it reaches the exchange
            cluster.recover()
            manifest = run_fit(name)
            if is_paused(cluster.get_node("w0")):
                break
        assert is_paused(cluster.get_node("w0"))
        assert all("w0" not in block["workers"] for block in manifest["blocks"])
        set_faults(cluster)
        cluster.recover()


def create_uncommitted_dataset(cluster, name, replica_count):
    write_blocks(TABLE, cluster.data_root, name, replicas=replica_count)
    cluster.client.create_dataset(name, 3, replica_count)


def test_commit_is_routed_around_a_worker_that_pauses_while_hashing(cluster):
    create_uncommitted_dataset(cluster, "routed", 2)
    set_faults(cluster, pause_at_exchange="hashes")
    assert cluster.client.commit_dataset("routed")["row_count"] == len(TABLE)
    assert is_paused(cluster.get_node("w0"))


@pytest.mark.parametrize("step", ["scan", "hashes"])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_commit_waits_for_a_sole_holder_that_is_briefly_silent(cluster, step, is_restarted):
    name = f"{step}-{is_restarted}"
    create_uncommitted_dataset(cluster, name, 1)
    set_faults(cluster, pause_at_exchange=step)
    with ThreadPoolExecutor(1) as executor:
        # The imports of a replacement would lengthen the silence by an unknown time.
        with load_faulty_node(cluster, "w0") if is_restarted else nullcontext():
            if step == "scan":
                cluster.pause("w0")
            commit = executor.submit(cluster.client.commit_dataset, name)
            wait_until(lambda: is_paused(cluster.get_node("w0")))
            time.sleep(SILENT_SECONDS + 0.5)
            assert not commit.done()
            set_faults(cluster)
        cluster.resume("w0")
        assert commit.result()["row_count"] == len(TABLE)


def test_file_rewritten_before_a_round_never_gives_a_mixed_answer(cluster):
    path = cluster.data_root / "w0/claims/0.parquet"
    content = path.read_bytes()
    set_faults(cluster, pause_at_exchange="round")
    job_id = submit_fit(cluster)
    wait_until(lambda: is_paused(cluster.get_node("w0")))
    write_table(create_table(2000, seed=1), path)
    set_faults(cluster)
    cluster.restart("w0")  # it has no decoded rows of the committed version
    wait_until(lambda: get_worker_states(cluster)["w0"] == "ready")
    wait_until(lambda: "['0.parquet']" in str(cluster.client.get_job(job_id)["reason"]))
    path.write_bytes(content)
    check_result(cluster, job_id)

    restart_with_faults(cluster, "w0")
    set_faults(cluster, pause_at_exchange="round")
    job_id = submit_fit(cluster)
    wait_until(lambda: is_paused(cluster.get_node("w0")))
    write_table(create_table(2000, seed=1), path)
    set_faults(cluster)
    cluster.recover()  # it may finish on the rows that it has decoded
    wait_until(lambda: cluster.client.get_job(job_id)["status"] != "running")
    refusal = json.loads(cluster.client.wait(submit_fit(cluster)))
    assert refusal["reason"]["code"] == "uncommitted_changes"
    path.write_bytes(content)
    check_result(cluster, job_id)


def test_busy_worker_sends_heartbeats_and_yields_to_a_higher_priority(cluster):
    set_faults(cluster, spin_at_priority=0)
    job_id = submit_fit(cluster)
    wait_until(lambda: cluster.client.get_status()["workers"][0]["task_count"])
    time.sleep(4.5)  # longer than a worker may be silent
    assert cluster.client.get_job(job_id)["status"] == "running"
    check_result(cluster, submit_fit(cluster, priority=1, options=create_distinct_options()))
    assert cluster.client.get_job(job_id)["status"] == "running"
    set_faults(cluster)
    check_result(cluster, job_id)


def test_refit_and_other_clients_start_before_the_backlog_of_a_client(cluster):
    client = cluster.client
    previous = client.refit(check_result(cluster, submit_fit(cluster))["job_id"])
    set_faults(cluster, spin_at_priority=0)
    *running_ids, backlog_id = (
        submit_fit(cluster, options=create_distinct_options())
        for _ in range(MAXIMUM_RUNNING_JOB_COUNT + 1)
    )
    words = "fit", "claims", "--formula", FORMULA, "--exposure", "exposure", "--no-wait"
    command_id = cluster.run_command(*words).stdout.strip()
    submission = create_submission(options=create_distinct_options())
    http_id = json.loads(send_request(cluster, "/v1/jobs", submission)[1])["job_id"]
    refit_id = client.submit_refit(previous)["job_id"]

    def count_tasks():
        return max(worker["task_count"] for worker in client.get_status()["workers"])

    wait_until(lambda: count_tasks() == MAXIMUM_RUNNING_JOB_COUNT + 1)
    for job_id in (backlog_id, command_id, http_id):
        wait_for_state(cluster, job_id, "queued")
    for job_id in (refit_id, running_ids.pop(), running_ids.pop()):
        client.cancel_job(job_id)
    for job_id in (command_id, http_id):
        wait_for_state(cluster, job_id, "running")
    assert client.get_job(backlog_id)["status"] == "queued"
    set_faults(cluster)
    for job_id in (*running_ids, backlog_id, command_id, http_id):
        check_result(cluster, job_id)


def test_cancelled_job_frees_its_worker_and_can_be_deleted(cluster):
    set_faults(cluster, spin_at_priority=1)
    job_id = submit_fit(cluster, priority=1, idempotency_key="cancelled")
    wait_until(lambda: cluster.client.get_status()["workers"][0]["task_count"])
    assert read_error_code(cluster, f"/v1/jobs/{job_id}", method="DELETE") == "conflict"
    assert cluster.client.cancel_job(job_id)["status"] == "cancelled"
    complete_id = submit_fit(cluster, idempotency_key="cancelled")
    check_result(cluster, complete_id)
    assert cluster.client.cancel_job(complete_id)["status"] == "complete"
    cluster.client.delete_job(job_id)
    assert read_error_code(cluster, f"/v1/jobs/{job_id}/result") == "not_found"


def test_concurrent_retries_of_a_submission_create_one_job(cluster):
    submission = create_submission(idempotency_key="retried")
    with ThreadPoolExecutor(8) as executor:
        responses = executor.map(lambda _: send_request(cluster, "/v1/jobs", submission), range(8))
        [job_id] = {json.loads(content)["job_id"] for _, content in responses}
    check_result(cluster, job_id)
    assert submit_fit(cluster, idempotency_key="retried", priority=5, delay_timeout=1) == job_id
    assert read_error_code(cluster, "/v1/jobs", submission | {"snapshot": "latest"}) == "conflict"


def test_full_store_rejects_new_jobs_and_loses_nothing(cluster):
    saved_id, deleted_id = submit_fit(cluster), submit_fit(cluster)
    expected, _ = cluster.client.wait(saved_id), cluster.client.wait(deleted_id)
    set_faults(cluster, spin_at_priority=0)
    job_id = submit_fit(cluster)
    set_faults(cluster, is_disk_full=True)
    wait_until(lambda: "is full" in str(cluster.client.get_job(job_id)["reason"]))
    assert send_request(cluster, f"/v1/jobs/{job_id}/result")[0] == 202
    assert read_error_code(cluster, "/v1/jobs", create_submission()) == "store_full"
    assert cluster.client.wait(saved_id) == expected
    cluster.client.delete_job(deleted_id)
    set_faults(cluster)
    check_result(cluster, job_id)


def test_status_metrics_and_logs_name_a_late_worker_and_its_job(cluster):
    cluster.pause("w1")
    job_id = submit_fit(cluster)
    wait_for_state(cluster, job_id, "delayed")
    wait_until(lambda: get_worker_states(cluster) == {"w0": "ready", "w1": "late", "w2": "ready"})
    text = cluster.run_command("status").stdout
    assert all(part in text for part in ("late: w1", job_id, "1.parquet"))
    metrics = send_request(cluster, "/metrics")[1].decode().splitlines()
    assert {"fewround_leader 1.0", 'fewround_active_jobs{status="delayed"} 1.0'} <= set(metrics)
    assert 'fewround_workers{state="late"} 0.0' not in metrics
    cluster.resume("w1")
    check_result(cluster, job_id)
    assert b'finished_jobs_total{status="complete"}' in send_request(cluster, "/metrics")[1]
    entries = [each for each in read_log(cluster, "coordinator-1") if each.get("job_id") == job_id]
    assert [entry["event"] for entry in entries] == ["job_accepted", "job_finished"]
    assert entries[0].keys() >= {"node", "level", "timestamp"}
    assert read_log(cluster, "w1")[0]["node"] == "w1"
