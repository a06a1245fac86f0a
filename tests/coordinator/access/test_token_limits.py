"""A token's list of datasets on every route and body, its priority, and the role commit."""

import json
import re
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from fewround import ClientError, Fit
from fewround.client.errors import RunError
from fewround.cluster.formats import format_toml
from fewround.configuration import NamedToken
from fewround.coordinator.http.route_table import JOB_PARAMETERS
from fewround.coordinator.server import create_routes
from fewround.protocol.job_kinds import JOB_KINDS
from fewround.protocol.saved_fits import SavedFit, extract_saved_fit
from tests.coordinator.processes import get_worker_states, send_request
from tests.support.cluster import create_environment, wait_until
from tests.support.named_tokens import (
    create_client,
    run_cluster_with_tokens,
    run_named_command,
)
from tests.support.runs import FORMULA, ROW_COUNT, Portfolio, assert_is_pooled_fit, create_rows

TOKENS = [
    NamedToken("owner", "administer", "token-of-owner", datasets=("motor", "absent")),
    NamedToken("scheduler", "commit", "token-of-scheduler", ("nights", "script"), max_priority=20),
    NamedToken("student", "submit", "token-of-student", max_priority=-5),
]
ROUTES = [route for route in create_routes() if route.required_role]
SCRIPT_PATH = Path(__file__).parents[3] / "deploy/nightly.sh"
MODEL = {"formula": FORMULA, "exposure": "exposure"}
# Their paths name no dataset, model, job or run. A limited token gets 403 on any other such route.
LIST_ROUTES = {"/v1/jobs", "/v1/datasets", "/v1/models", "/v1/status", "/v1/dashboard"}
ROUTES_WITHOUT_DATASETS = {"/v1/workers", "/v1/uploads/{digest}"}
BODY_ROUTES = {"/v1/jobs", "/v1/models", "/v1/runs"}


def create_portfolio(cluster, name):
    (directory := cluster.data_root.parent / name).mkdir()
    portfolio = Portfolio(cluster, directory)
    portfolio.create_model()
    portfolio.run = cluster.client.run_models(name, delivery=portfolio.deliver("1", create_rows(1)))
    portfolio.job_id = portfolio.run["results"][0]["job_id"]
    return portfolio


@pytest.fixture(scope="module")
def world(tmp_path_factory):
    root = tmp_path_factory.mktemp("limits")
    (root / "data/w0").mkdir(parents=True)
    with run_cluster_with_tokens(root, TOKENS) as cluster:
        own, other = (create_portfolio(cluster, name) for name in ("motor", "secret"))
        saved = extract_saved_fit(cluster.client.get_fit(other.job_id).result)
        yield SimpleNamespace(cluster=cluster, own=own, other=other, saved_fit=saved)


def send_limited_request(world, method, path, body=None):
    status_code, content = send_request(
        world.cluster,
        path,
        body and msgspec.json.encode(body),
        method=method,
        token=TOKENS[0].token,
    )
    return status_code, content.decode(errors="replace")


def get_subjects(portfolio):
    return {
        "dataset": portfolio.dataset,
        "model": portfolio.get_name("a"),
        "job": portfolio.job_id,
        "run": portfolio.run["run_id"],
    }


def format_path(route, portfolio, **values):
    subjects = {name: get_subjects(portfolio)[kind] for name, kind in route.subjects.items()}
    return re.sub(r"\{(\w+)\}", lambda x: (subjects | values).get(x[1], "1"), route.pattern)


def assert_is_hidden(world, response, sent=""):
    """The response is a refusal, and has no name of the other dataset beyond those in `sent`."""
    status_code, text = response
    assert status_code in (403, 404) and "token 'owner'" in text.lower(), text
    names = [name for name in get_subjects(world.other).values() if name not in sent]
    assert [name for name in names if name in text] == []


@pytest.mark.parametrize("route", ROUTES, ids=lambda route: f"{route.method} {route.pattern}")
def test_no_route_reaches_another_dataset(world, route):
    own_path = format_path(route, world.own)
    unchecked = set(re.findall(r"\{(\w+)\}", route.pattern)) - route.subjects.keys()
    assert unchecked <= {"delivery", "digest", "tag", "worker"}
    for name, kind in route.subjects.items():
        other = get_subjects(world.other)[kind]
        for value in (other, other[:-1]):  # the error for a misspelled name suggests no other
            path = format_path(route, world.own, **{name: value})
            assert_is_hidden(world, send_limited_request(world, route.method, path), path)
    for name in set(JOB_PARAMETERS).intersection(route.query):
        path = f"{own_path}?{name}={world.own.job_id}&{name}={world.other.job_id}"
        assert_is_hidden(world, send_limited_request(world, route.method, path), path)
    if route.subjects:
        if route.method == "GET":
            status_code, text = send_limited_request(world, "GET", own_path)
            assert "token 'owner'" not in text and "secret" not in text and status_code < 500
    elif route.method == "GET" and route.pattern in LIST_ROUTES:
        assert "secret" in send_request(world.cluster, own_path)[1].decode()
        status_code, text = send_limited_request(world, "GET", own_path)
        assert status_code == 200 and "motor" in text and "secret" not in text
    elif route.pattern in ROUTES_WITHOUT_DATASETS:
        assert "motor" not in send_request(world.cluster, own_path, method=route.method)[1].decode()
    elif not (route.method == "POST" and route.pattern in BODY_ROUTES):
        assert_is_hidden(world, send_limited_request(world, route.method, own_path))


def test_every_query_parameter_is_a_checked_job_or_names_nothing():
    names = {name for route in ROUTES for name in route.query} - set(JOB_PARAMETERS)
    snapshots = {"snapshot", "parent", "from", "to"}  # of the path's dataset
    settings = {"wait", "limit", "manifest", "if_silent", "allow_loss", "per_value"}
    settings |= {"known_revision", "known_digest", "match", "order"}
    settings |= {"format", "table", "column", "round", "base"}
    assert names == snapshots | settings


def create_submission(world, kind):
    """Return the required fields of a job on the token's own dataset."""
    values = {"dataset": "motor", "model": MODEL, "fit": world.own.job_id}
    values["output_dataset"] = "absent"
    fields = msgspec.structs.fields(kind.submission_type)
    body = {field.name: values[field.name] for field in fields if field.required}
    if kind.name == "recompute":
        body["fit"] = {}
    if kind.fit_id_field:
        body |= {kind.fit_id_field: world.own.job_id, "severity": world.own.job_id}
        body |= {"baseline": world.own.job_id}
    return body | {"kind": kind.name}


@pytest.mark.parametrize("kind", JOB_KINDS.values(), ids=list(JOB_KINDS))
def test_no_field_of_a_submission_reaches_another_dataset(world, kind):
    body, changes = create_submission(world, kind), []
    for field in msgspec.structs.fields(kind.submission_type):
        if "dataset" in field.name:
            changes.append({field.name: "secret"})
        if SavedFit.__name__ in str(field.type):
            changes.append({"job_id": None} if field.name == "fit" and kind.fit_id_field else {})
            changes[-1][field.name] = world.saved_fit
        if "job_id" in field.name or ("SavedFit" in str(field.type) and "str" in str(field.type)):
            changes.append({field.name: world.other.job_id})
    assert len(changes) > len(kind.fit_fields)
    for change in changes:
        response = send_limited_request(world, "POST", "/v1/jobs", body | change)
        assert_is_hidden(world, response, str(change))


def test_no_field_of_a_model_or_a_run_reaches_another_dataset(world):
    model, run = {"name": "motor.new", "dataset": "motor", "model": MODEL}, {"snapshot": "latest"}
    designs = [{"design_from": fit} for fit in (world.other.job_id, world.saved_fit)]
    components = {"models": {"first": world.other.job_id}}
    designs.append({"model": MODEL | components})
    for document in (world.saved_fit, {"manifest": {"dataset": "secret"}}):
        designs.append({"model": MODEL | {"models": {"first": document}}})
    content = msgspec.json.encode(world.cluster.client.get_fit(world.other.job_id).result).decode()
    night = {"delivery": "9", "night": "9", "content": content, "allow_other_model": True}
    for method, path, body in [
        ("POST", "/v1/models/motor.a/results", night),
        ("POST", "/v1/jobs", {"dataset": "motor", "model": MODEL | components}),
        ("PATCH", "/v1/models/motor.a", {"model_options": components}),
        *(("POST", "/v1/models", model | change) for change in [{"dataset": "secret"}, *designs]),
        *(("PATCH", "/v1/models/motor.a", change) for change in designs),
        ("POST", "/v1/runs", run | {"dataset": "secret"}),
        ("POST", "/v1/runs", run | {"dataset": "motor", "models": ["secret.a"]}),
        ("POST", "/v1/runs", run | {"dataset": "motor", "models": ["unknown"]}),
    ]:
        assert_is_hidden(world, send_limited_request(world, method, path, body), str(body))
    world.cluster.client.create_model("motor.misnamed", "secret", FORMULA)
    for path, body in [
        ("/v1/models", model | {"name": "motor.misnamed", "replace": True}),
        ("/v1/runs", run | {"dataset": "motor", "request_id": world.other.run["run_id"]}),
    ]:
        status_code, text = send_limited_request(world, "POST", path, body)
        assert status_code == 409 and "in use for another dataset" in text
    world.cluster.client.delete_model("motor.misnamed")


def test_a_token_that_cannot_register_a_model_learns_no_name(world):
    client, messages = create_client(world.cluster, "scheduler"), set()
    if "nights" not in world.cluster.client.list_datasets():
        world.cluster.client.create_dataset("nights", 1)
    for name in (world.other.get_name("a"), "unused"):
        with pytest.raises(ClientError) as caught:
            client.create_model(name, "nights", FORMULA)
        messages.add(str(caught.value))
    assert len(messages) == 1
    assert client.get_status()["workers"] == []  # its only worker is one of other datasets


def test_a_limited_administrator_learns_no_name(world):
    def register_model(name):
        body = {"name": name, "dataset": "motor", "model": MODEL, "replace": True}
        return send_limited_request(world, "POST", "/v1/models", body)

    used, unused = map(register_model, ("secret.a", "secret.z"))
    assert used[0] == 403 and "'motor.secret-a'" in used[1]
    assert (unused[0], re.sub(r"(secret.)z", r"\1a", unused[1])) == used
    assert register_model("motor.fleet.a")[0] == 403  # that of a dataset `motor.fleet`
    world.cluster.client.create_model("earlier", "motor", FORMULA)
    for name in ("motor.secret-a", "earlier"):
        assert register_model(name)[0] == 200
        world.cluster.client.delete_model(name)


def test_a_listed_dataset_that_is_absent_reveals_no_other(world):
    status_code, text = send_limited_request(world, "GET", "/v1/datasets/absent")
    assert status_code == 404 and "secret" not in text


def test_equal_jobs_share_neither_a_key_nor_a_result_across_datasets(world):
    cluster, owner = world.cluster, create_client(world.cluster, "owner")
    submission = {"model": MODEL, "idempotency_key": "night", "snapshot": "latest"}
    cluster.pause("w0")
    try:
        other_id = cluster.client.submit(submission | {"dataset": "secret"})["job_id"]
        own_id = owner.submit(submission | {"dataset": "motor"})["job_id"]
        assert [job["job_id"] for job in owner.get_status()["jobs"]] == [own_id]
        assert cluster.client.submit(submission | {"dataset": "secret"})["job_id"] == other_id
    finally:
        cluster.resume("w0")
        wait_until(lambda: get_worker_states(cluster) == {"w0": "ready"})
    assert owner.get_fit(own_id).result.manifest.dataset == "motor"
    cluster.client.fit("secret", FORMULA, exposure="exposure")
    assert [job["job_id"] for job in owner.list_jobs(limit=1)] == [own_id]


def test_a_priority_above_the_limit_is_refused_and_the_default_is_lowered(world):
    student, submission = create_client(world.cluster, "student"), {"dataset": "motor"}
    submission["kind"] = "describe"
    assert student.submit(submission)["priority"] == -5
    assert student.submit(submission | {"priority": -6})["priority"] == -6
    words = "fit", "motor", "--formula", FORMULA, "--priority", 0
    message = run_named_command(world.cluster, "student", *words, exit_code=1).stderr
    assert "The priority is 0, and token 'student' allows at most -5" in message


def test_the_role_commit_runs_nights_and_publishes_no_held_result(world):
    cluster, portfolio = world.cluster, create_portfolio(world.cluster, "nights")
    scheduler = create_client(cluster, "scheduler")
    words = portfolio.list_words("--delivery", portfolio.deliver("2", create_rows(2)), "--json")
    run = json.loads(run_named_command(cluster, "scheduler", *words).stdout)
    assert_is_pooled_fit(portfolio.load_fit("2"), portfolio.get_rows())
    job = scheduler.get_job(run["results"][0]["job_id"])
    assert (job["submitter"], job["submitter_role"], job["priority"]) == ("scheduler", "commit", 20)

    path = portfolio.deliver("3", create_rows(3, rate=3))
    with pytest.raises(ClientError, match="allows at most 20"):
        scheduler.run_models("nights", delivery=path, priority=21)
    with pytest.raises(RunError):
        scheduler.run_models("nights", delivery=path)
    held = scheduler.get_model("nights.a")["latest"]
    assert held["status"] == "held"
    for publish in (
        lambda: scheduler.accept_job(held["job_id"]),
        lambda: scheduler.run_models("nights", delivery=path, accept_job=held["job_id"]),
        lambda: scheduler.update_model("nights.a", max_rate_change=None),
        lambda: scheduler.create_model("nights.a", "nights", FORMULA, replace=True),
        lambda: scheduler.create_model("nights.b", "nights", FORMULA),
    ):
        with pytest.raises(ClientError, match="needs the role 'administer'"):
            publish()
    with pytest.raises(RunError):  # an administrator's repetition has the same job
        cluster.client.run_models("nights", delivery=path)
    assert scheduler.get_model("nights.a")["latest"]["job_id"] == held["job_id"]


def test_the_role_commit_runs_the_nightly_script_of_a_registered_model(world, tmp_path):
    cluster, directory = world.cluster, world.cluster.data_root / "w0/script"
    directory.mkdir()
    cluster.client.create_dataset("script", 1)
    (tmp_path / "model.toml").write_bytes(format_toml(MODEL))
    for night, name in enumerate(["cluster", "scheduler", "scheduler"], 1):
        create_rows(night).to_parquet(directory / f"{night}.parquet")
        command = [SCRIPT_PATH, "script", tmp_path / "model.toml", tmp_path / "fits", str(night)]
        environment = create_environment(cluster.state_directory / f"{name}.json")
        environment["PATH"] = f"{Path(sys.executable).parent}:{environment['PATH']}"
        command += ["--expect-rows", str(night * ROW_COUNT)]
        subprocess.run(command, env=environment | {"MAX_RATE_CHANGE": "0.2"}, check=True)
    assert Fit.load(tmp_path / "fits/3.json").result.manifest.submitter == "scheduler"
