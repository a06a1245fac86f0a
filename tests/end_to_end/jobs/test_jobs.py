"""The job commands and the Python client, on one cluster with one replica."""

import json
import signal

import pyarrow.compute as pc
import pytest

from fewround import RefusalError
from tests.end_to_end.portfolio import (
    FIT,
    FORMULA,
    assert_matches_pooled_fit,
    create_table,
    write_blocks,
)
from tests.support.cluster import run_cluster, wait_until

TABLE = create_table()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("jobs")
    write_blocks(TABLE, root / "data")
    with run_cluster(root / "data", root / "state") as running:
        yield running


@pytest.fixture
def cluster_without_worker(cluster):
    cluster.kill("w1")
    yield cluster
    cluster.recover()


def test_fit_prints_a_table_and_writes_the_stored_bytes(cluster, tmp_path):
    text = cluster.run_command(*FIT, "--output", tmp_path / "fit.json").stdout
    content = (tmp_path / "fit.json").read_bytes()
    document = json.loads(content)
    assert_matches_pooled_fit(document, TABLE)
    rows = {line.split()[0]: line.split() for line in text.splitlines() if line}
    for coefficient in document["coefficients"]:
        assert float(rows[coefficient["name"]][1]) == pytest.approx(coefficient["estimate"], 1e-5)
    assert f"took {len(document['manifest']['rounds'])} round" in text

    job_id = document["job_id"]
    assert cluster.run_command("show", job_id, "--output", tmp_path / "again.json").stdout == text
    assert (tmp_path / "again.json").read_bytes() == content == cluster.client.wait(job_id)
    assert cluster.run_json("show", job_id) == document


def test_model_file_and_every_job_option_reach_the_fit(cluster, tmp_path):
    earlier = cluster.run_json(*FIT, "--order", 2, "--tolerance", 0.001)
    assert earlier["manifest"]["pilot"]["order"] == 2
    assert earlier["manifest"]["diagnostics"]["drift_bound"] <= 0.001
    path = tmp_path / "model.toml"
    path.write_text(f'formula = "{FORMULA}"\nexposure = "exposure"\nwhere = "age >= 30"\n')
    document = cluster.run_json(
        *("fit", "claims", "--model", path, "--dispersion", "pearson", "--priority", -5),
        *("--start", earlier["job_id"], "--design-from", earlier["job_id"]),
        *("--snapshot", earlier["manifest"]["snapshot"]),
    )
    assert_matches_pooled_fit(document, TABLE.filter(pc.field("age") >= 30), dispersion="pearson")
    assert cluster.client.get_job(document["job_id"])["priority"] == -5


@pytest.mark.parametrize(
    "model",
    [
        {"family": "tweedie", "power": 1.5, "weights": "exposure"},
        {"family": "negative_binomial", "shape": 2, "offset": "band"},
    ],
)
def test_family_options(cluster, model):
    options = [f"--{key}={value}" for key, value in model.items()]
    assert_matches_pooled_fit(cluster.run_json(*FIT, "--link=log", *options), TABLE, **model)


def test_python_client_returns_a_fit_or_raises_the_refusal(cluster):
    fit = cluster.client.fit("claims", FORMULA, exposure="exposure")
    assert_matches_pooled_fit(fit.document, TABLE)
    with pytest.raises(RefusalError, match="Did you mean 'region'") as refusal:
        cluster.client.fit("claims", "claims ~ C(regoin)")
    assert refusal.value.reason.code == "invalid_model"
    with pytest.raises(TypeError, match="Did you mean 'exposure'"):
        cluster.client.fit("claims", FORMULA, exposur="exposure")


def test_refusal_exits_with_3_and_has_no_coefficients(cluster, tmp_path):
    words = ["fit", "claims", "--formula", "claims ~ age + I(2 * age)"]
    process = cluster.run_command(*words, "--output", tmp_path / "fit.json", exit_code=3)
    document = json.loads((tmp_path / "fit.json").read_text())
    assert (document["status"], document["reason"]["code"]) == ("refused", "aliasing")
    assert "coefficients" not in document
    assert document["reason"]["message"] in process.stderr
    assert cluster.run_json("show", document["job_id"], exit_code=3) == document


def test_mistakes_name_the_nearest_match_or_the_limit(cluster):
    process = cluster.run_command("fit", "cliams", "--formula", FORMULA, exit_code=1)
    assert "Did you mean 'claims'?" in process.stderr
    assert "tolerance" in cluster.run_command(*FIT, "--tolerance", 5, exit_code=2).stderr
    assert cluster.run_json("show", "absent", exit_code=1)["error"]["code"] == "not_found"


def test_idempotency_key_returns_one_job_until_it_is_deleted(cluster):
    words = [*FIT, "--idempotency-key", "night-1"]
    job_id = cluster.run_command(*words, "--no-wait").stdout.removesuffix("\n")
    assert cluster.run_json(*words)["job_id"] == job_id
    assert cluster.run_json(*words, "--order", 0, exit_code=1)["error"]["code"] == "conflict"
    assert cluster.run_json("jobs", "--limit", 1)["jobs"][0]["job_id"] == job_id
    assert job_id in cluster.run_command("jobs").stdout
    cluster.run_command("delete", job_id)
    cluster.run_command("delete", job_id, exit_code=1)
    assert cluster.run_json(*words)["job_id"] != job_id


def test_lost_worker_delays_the_fit_until_it_returns(cluster_without_worker):
    cluster = cluster_without_worker
    with cluster.start_command(*FIT, "--json") as process:
        notice = next(line for line in process.stderr if "unreachable_blocks" in line)
        assert "is delayed" in notice
        status = cluster.run_command("status").stdout
        assert "missing: w1" in status
        assert "unreachable_blocks" in status
        cluster.recover()
        assert_matches_pooled_fit(json.loads(process.communicate()[0]), TABLE)
    assert process.returncode == 0


def test_delay_timeout_refuses_and_the_same_key_starts_again(cluster_without_worker):
    cluster = cluster_without_worker
    words = [*FIT, "--delay-timeout", 2, "--idempotency-key", "night-2"]
    reason = cluster.run_json(*words, exit_code=3)["reason"]
    assert (reason["code"], reason["retryable"]) == ("unreachable_blocks", True)
    assert sorted(reason["terms"]) == ["1.parquet", "4.parquet"]
    cluster.recover()
    assert_matches_pooled_fit(cluster.run_json(*words), TABLE)


def test_interrupt_says_how_to_resume_or_cancel(cluster_without_worker, tmp_path):
    cluster = cluster_without_worker
    with cluster.start_command(*FIT) as process:
        job_id = next(line for line in process.stderr if "is delayed" in line).split()[1]
        process.send_signal(signal.SIGINT)
        message = process.stderr.read()
    assert process.returncode == 1
    assert f"`fewround show {job_id} --wait`" in message
    assert f"`fewround cancel {job_id}`" in message
    assert "Traceback" not in message

    assert cluster.run_json("show", job_id)["status"] == "delayed"
    cluster.run_command("show", job_id, "--output", tmp_path / "fit.json", exit_code=1)
    assert not (tmp_path / "fit.json").exists()
    cluster.run_command("delete", job_id, exit_code=1)
    assert cluster.run_json("cancel", job_id)["status"] == "cancelled"
    assert "cancelled" in cluster.run_command("show", job_id, "--wait", exit_code=1).stderr


def test_waiting_client_outlasts_a_restart_of_the_coordinator(cluster_without_worker):
    cluster = cluster_without_worker
    with cluster.start_command(*FIT, "--json") as process:
        wait_until(lambda: cluster.client.get_status()["jobs"])
        cluster.kill("coordinator-1")
        next(line for line in process.stderr if "Waiting for a coordinator" in line)
        cluster.recover()
        assert_matches_pooled_fit(json.loads(process.communicate()[0]), TABLE)
