"""Equal jobs share one computation, and each keeps its own status, result and cancellation."""

import json

import pytest
from msgspec.structs import replace

from fewround import Fit
from fewround.coordinator.core.admission import MAXIMUM_RUNNING_JOB_COUNT
from fewround.coordinator.jobs.equal_jobs import compute_sharing_key
from fewround.protocol.api import RecomputationSubmission
from tests.coordinator.processes import (
    TABLE,
    check_result,
    create_submission,
    restart_with_faults,
    set_faults,
    submit_fit,
    wait_for_state,
)
from tests.end_to_end.portfolio import FORMULA, write_blocks
from tests.support.cluster import run_cluster, wait_until
from tests.support.stores import SUBMISSION, create_status


@pytest.fixture(scope="module")
def running_cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("equal-jobs")
    write_blocks(TABLE, root / "data")
    with run_cluster(root / "data", root / "state") as running:
        restart_with_faults(running, "coordinator-1")
        yield running


@pytest.fixture
def cluster(running_cluster):
    """Each job stops before its second exchange, until the test clears the faults."""
    set_faults(running_cluster, block_at_exchange_count=1)
    yield running_cluster
    set_faults(running_cluster)
    running_cluster.recover()


def has_exchanges(cluster, job_id):
    return (cluster.state_directory / f"exchanges-{job_id}.txt").exists()


def start_fit(cluster, **fields):
    """Return the id of a job, once it has done an exchange of its own."""
    job_id = submit_fit(cluster, **fields)
    wait_until((cluster.state_directory / f"blocked-{job_id}-1").exists)
    return job_id


def create_model(index):
    return create_submission()["model"] | {"where": f"age > {index}"}


def test_equal_jobs_take_no_slot_and_get_results_of_their_own(cluster):
    first = start_fit(cluster)
    job_ids = [submit_fit(cluster, client=str(x)) for x in range(2 * MAXIMUM_RUNNING_JOB_COUNT)]
    other = start_fit(cluster, model=create_model(1))
    wait_for_state(cluster, job_ids[-1], "running")
    assert cluster.client.cancel_job(job_ids.pop())["status"] == "cancelled"
    set_faults(cluster)
    source = check_result(cluster, first)
    assert "computed_by" not in source["manifest"] | check_result(cluster, other)["manifest"]
    cluster.client.delete_job(first)
    for job_id in job_ids:
        document = check_result(cluster, job_id)
        assert (document["job_id"], document["manifest"]["computed_by"]) == (job_id, first)
        assert document["coefficients"] == source["coefficients"]
        assert Fit(document).verify() == []
        assert not has_exchanges(cluster, job_id)
    document["manifest"]["computed_by"] = other
    assert "token" in Fit(document).verify()[0]
    assert "computed_by" not in check_result(cluster, submit_fit(cluster))["manifest"]


def test_jobs_continue_when_the_one_that_computes_is_cancelled(cluster):
    first, job_ids = start_fit(cluster), [submit_fit(cluster) for _ in range(3)]
    cluster.client.cancel_job(first)
    set_faults(cluster)
    manifests = [check_result(cluster, job_id)["manifest"] for job_id in job_ids]
    assert {manifest.get("computed_by") for manifest in manifests} <= {None, *job_ids}


def test_job_does_not_wait_for_an_equal_one_of_a_lower_priority(cluster):
    job_ids = start_fit(cluster), start_fit(cluster, priority=1)
    set_faults(cluster)
    for job_id in job_ids:
        check_result(cluster, job_id)


def test_each_job_keeps_its_delay_timeout(cluster):
    first, second = start_fit(cluster), submit_fit(cluster, delay_timeout=0.2)
    cluster.kill("w0")
    set_faults(cluster)
    assert json.loads(cluster.client.wait(second))["reason"]["code"] == "unreachable_blocks"
    assert cluster.client.get_job(first)["status"] == "delayed"
    cluster.recover()
    check_result(cluster, first)


def test_run_starts_while_analysts_fill_every_slot(cluster):
    cluster.client.create_model("nightly", "claims", FORMULA, exposure="exposure")
    job_ids = [start_fit(cluster, model=create_model(x)) for x in range(MAXIMUM_RUNNING_JOB_COUNT)]
    queued = submit_fit(cluster)
    set_faults(cluster, block_at_exchange_count=1, unblocked_priority=1)
    cluster.run_command("run", "claims", "--snapshot", "latest")
    assert cluster.client.get_job(queued)["status"] == "queued"
    assert {cluster.client.get_job(job_id)["status"] for job_id in job_ids} == {"running"}
    set_faults(cluster)
    for job_id in (*job_ids, queued):
        check_result(cluster, job_id)


def test_key_covers_all_that_determines_a_result():
    key = compute_sharing_key(status := create_status("job"), SUBMISSION)
    scheduling = {"priority": 5, "client": "other", "idempotency_key": "key", "delay_timeout": 1}
    assert compute_sharing_key(status, replace(SUBMISSION, snapshot="tag", **scheduling)) == key
    assert compute_sharing_key(replace(status, snapshot="other"), SUBMISSION) != key
    options = replace(SUBMISSION.options, tolerance=0.001)
    for fields in ({"dataset": "other"}, {"options": options}, {"start": "job"}):
        assert compute_sharing_key(status, replace(SUBMISSION, **fields)) != key
    assert compute_sharing_key(replace(status, model="nightly"), SUBMISSION) is None
    assert compute_sharing_key(status, RecomputationSubmission(dataset="claims", fit={})) is None
