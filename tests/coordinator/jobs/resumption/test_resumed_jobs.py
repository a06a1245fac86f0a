"""Every kind of job continues under a new process, and repeats no exchange that was saved."""

import itertools
import json
import signal

import pytest

from fewround import Fit
from fewround.cluster.processes import send_signal
from tests.coordinator.processes import (
    TABLE,
    check_result,
    create_submission,
    launch_faulty_node,
    read_log,
    restart_with_faults,
    set_faults,
    submit_fit,
)
from tests.end_to_end.portfolio import FORMULA, assert_matches_pooled_fit, write_blocks
from tests.support.cluster import run_cluster, wait_until

LEADER = "coordinator-1"
MODEL_OPTIONS = [
    {"alpha": "auto", "l1_ratio": 1, "folds": 3, "fold_by": "age % 3"},
    {"formula": "claims ~ C(region, credibility=auto) + bs(age, df=4)", "holdout": "band == 8"},
    {"formula": "claims ~ C(region) + s(age, k=5)"},
    {"formula": "claims ~ C(region) + increasing(C(band))", "where": "region in ('east', 'west')"},
    {"covariance": "robust"},
]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("resumption")
    write_blocks(TABLE, root / "data", replicas=2)
    with run_cluster(root / "data", root / "state") as running:
        restart_with_faults(running, LEADER)
        yield running


def list_started_exchanges(cluster, job_id):
    path = cluster.state_directory / f"exchanges-{job_id}.txt"
    return path.read_text().split() if path.exists() else []


def list_tokens(document):
    entries = document["manifest"]["exchanges"][1:] + document["manifest"]["rounds"]
    return [entry["token"].split("/") for entry in entries]


def is_finished(cluster, job_id):
    return bool(cluster.client.get_job(job_id)["finished_at"])


def wait_for_blocked_jobs(cluster, job_ids, exchange_count):
    def is_blocked(job_id):
        return (cluster.state_directory / f"blocked-{job_id}-{exchange_count}").exists()

    wait_until(lambda: all(is_blocked(item) or is_finished(cluster, item) for item in job_ids))


def test_stopped_leaders_repeat_no_exchange_of_any_kind_of_job(cluster):
    """Each process has another hash seed, so this also finds a request that has a set."""
    fit_id = check_result(cluster, submit_fit(cluster))["job_id"]
    cluster.client.create_model("nightly", "claims", FORMULA, exposure="exposure", where="age > 1")
    model = create_submission()["model"]
    submissions = [create_submission(model=model | options) for options in MODEL_OPTIONS]
    set_faults(cluster, block_at_exchange_count=1)
    job_ids = [
        cluster.client.submit({"dataset": "claims"} | fields)["job_id"]
        for fields in (
            *submissions,
            {"kind": "refit", "fit": fit_id},
            {"kind": "terms", "fit": fit_id},
        )
    ]
    run = cluster.start_command("run", "claims", "--snapshot", "latest")
    wait_until(lambda: any(job["model"] for job in cluster.client.list_jobs()))
    job_ids += [job["job_id"] for job in cluster.client.list_jobs() if job["model"]]
    for exchange_count in (1, 3, 5, 8):
        if exchange_count > 1:
            send_signal(node := cluster.get_node(LEADER), signal.SIGTERM)
            wait_until(lambda: not node.is_running())
            set_faults(cluster, block_at_exchange_count=exchange_count)
            launch_faulty_node(cluster, LEADER)
        wait_for_blocked_jobs(cluster, job_ids, exchange_count)
    set_faults(cluster)
    documents = [json.loads(cluster.client.wait(job_id)) for job_id in job_ids]
    assert "exchange_log_diverged" not in {line["event"] for line in read_log(cluster, LEADER)}
    for document in documents:
        assert document["status"] == "complete", document
        tokens = list_tokens(document)
        assert len(list_started_exchanges(cluster, document["job_id"])) == len(tokens)
        assert sorted(int(token[2]) for token in tokens) == list(range(len(tokens)))
        assert int(tokens[0][0]) < document["manifest"]["epoch"] or len(tokens) == 1
    for submission, document in zip(submissions, documents, strict=False):
        expected = json.loads(cluster.client.wait(cluster.client.submit(submission)["job_id"]))
        assert Fit(document).verify() == []
        assert Fit(document).params.to_dict() == pytest.approx(
            Fit(expected).params.to_dict(), abs=1e-3
        )
    assert_matches_pooled_fit(documents[-1], TABLE)
    assert (run.communicate(), run.returncode)[1] == 0
    assert cluster.client.get_model("nightly")["published"]["job_id"] == job_ids[-1]


def test_job_that_makes_progress_outlives_any_number_of_crashes(cluster):
    """Without progress, the fifth crash would fail it."""
    node, model = cluster.get_node(LEADER), create_submission()["model"] | MODEL_OPTIONS[0]
    restart_with_faults(cluster, LEADER)
    set_faults(cluster, crash_after_exchange_count=1)
    job_id = submit_fit(cluster, model=model)
    for crash_count in itertools.count(1):
        wait_until(lambda: not node.is_running())
        if crash_count == 6:
            break
        launch_faulty_node(cluster, LEADER)
    restart_with_faults(cluster, LEADER)
    document = json.loads(cluster.client.wait(job_id))
    assert Fit(document).verify() == []
    assert len({token[0] for token in list_tokens(document)}) == 6  # the first leader saved none
