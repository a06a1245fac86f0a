"""`/openapi.json` against a running server: every operation and every kind of job."""

import copy
import json
import re
import urllib.error
import urllib.request
from contextlib import suppress
from urllib.parse import parse_qs, urlsplit

import pytest
from jsonschema import Draft202012Validator
from openapi_spec_validator import validate

from fewround import ClientError, RefusalError
from fewround.client.transport import Transport
from fewround.coordinator.server import create_application
from fewround.protocol.job_kinds import JOB_KINDS
from fewround.protocol.messages import CONNECT_PATH
from tests.coordinator.processes import send_request
from tests.support.cluster import run_cluster
from tests.support.runs import FORMULA, Portfolio, create_rows

MODEL = {"formula": FORMULA, "exposure": "exposure"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("openapi")
    (root / "data/w0").mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


@pytest.fixture(scope="module")
def document(cluster):
    return json.loads(send_request(cluster, "/openapi.json", token="")[1])


def list_operations(document):
    return {(method.upper(), path) for path, item in document["paths"].items() for method in item}


class CheckedServer:
    """Sends requests, and checks them and their responses against the OpenAPI document."""

    def __init__(self, cluster, document):
        self.document, self.topology = document, cluster.local.topology
        self.served, self.job_kinds = set(), set()
        self.components = copy.deepcopy(document["components"])
        for schema in self.components["schemas"].values():  # an undocumented field is an error
            if "properties" in schema:
                schema["additionalProperties"] = False

    def list_errors(self, schema, value):
        validator = Draft202012Validator(schema | {"components": self.components})
        errors = validator.iter_errors(value)
        return [f"{x.json_path}: {x.message[-200:]}" for y in errors for x in y.context or [y]]

    def send_request(self, method, path, body=b""):
        url = urlsplit(path)
        patterns = [
            pattern
            for pattern, item in self.document["paths"].items()
            if method.lower() in item and re.fullmatch(re.sub("{.*?}", "[^/]+", pattern), url.path)
        ]
        (pattern,) = patterns
        operation = self.document["paths"][pattern][method.lower()]
        assert parse_qs(url.query).keys() <= {x["name"] for x in operation["parameters"]}
        body = json.dumps(body).encode() if isinstance(body, dict) else body
        if body and (expected := operation["requestBody"]["content"].get("application/json")):
            assert self.list_errors(expected["schema"], json.loads(body)) == [], path
        token = self.topology.client_token
        headers = {"Authorization": f"Bearer {token}"} if operation["security"] else {}
        address = self.topology.coordinator_urls[0] + path
        request = urllib.request.Request(address, body or None, headers, method=method)
        try:
            response = urllib.request.urlopen(request, timeout=60)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            content = response.read()
        described = self.components["responses"]["Error"]
        if response.status < 400:
            described = operation["responses"][str(response.status)]
            self.served.add((method, pattern))
        if schema := described["content"][response.headers.get_content_type()].get("schema"):
            value = json.loads(content)
            assert self.list_errors(schema, value) == [], path
            if pattern == "/v1/jobs/{job_id}" and value.get("status") == "complete":
                self.job_kinds.add(value["kind"])
        return response.status, content


def test_the_document_is_valid_and_has_every_route(document):
    validate(document)
    routes = {(x.method, x.resource.canonical) for x in create_application().router.routes()}
    assert list_operations(document) == {route for route in routes if route[0] != "HEAD"}
    assert "\\\\A" not in json.dumps(document)


def test_the_server_and_the_client_follow_the_document(cluster, document, tmp_path, monkeypatch):
    server, client = CheckedServer(cluster, document), cluster.client

    def send_checked_request(_, method, path, body=b""):
        status_code, content = server.send_request(method, path, body)
        if status_code >= 400:
            raise ClientError(**json.loads(content)["error"])
        return status_code, content

    monkeypatch.setattr(Transport, "send_request", send_checked_request)
    (directory := tmp_path / "motor").mkdir()
    portfolio = Portfolio(cluster, directory)
    portfolio.create_model()
    client.run_models("motor", delivery=portfolio.deliver("1", create_rows(1)))
    run = client.submit_run("motor", delivery=portfolio.deliver("2", create_rows(2, rate=3)))
    (held,) = client.wait_for_run(run)["results"]
    client.accept_job(held["job_id"])
    client.update_model("motor.a", keep_count=5)
    night = {"delivery": "0", "night": "0", "commit": run["snapshot"]}
    server.send_request("POST", "/v1/models/motor.a/results", night)

    fit = client.fit("motor", "claims ~ C(area) + s(age, k=4)", exposure="exposure")
    client.evaluate(fit, by="area", baseline=held["job_id"])
    client.describe("motor", by="area", response="claims")
    client.terms(held["job_id"])
    client.recompute(fit)
    client.predict(fit, output_dataset="prices")
    with suppress(RefusalError):
        client.fit("motor", "claims ~ unknown")
    cluster.pause("w0")
    submission = {"dataset": "motor", "snapshot": "latest", "model": MODEL}
    job_id = json.loads(server.send_request("POST", "/v1/jobs", submission)[1])["job_id"]
    assert server.send_request("GET", f"/v1/jobs/{job_id}/result")[0] == 202
    client.cancel_job(job_id)
    cluster.resume("w0")
    for job in client.list_jobs():
        client.get_job(job["job_id"])
        client.wait(job["job_id"], manifest="compact")
    client.delete_job(job_id)

    client.tag_snapshot("motor", "filed")
    client.classify_blocks("motor", ["0" * 32])
    client.commit_dataset("motor", dry_run=True)
    values = {"job_id": held["job_id"], "second_job_id": fit.job_id, "run_id": run["run_id"]}
    values |= {"worker": "w0", "delivery": "1", "file": "main.js"}
    for method, pattern in list_operations(document):
        name = "motor.a" if pattern.startswith("/v1/models") else "motor"
        if method == "GET":
            server.send_request(method, pattern.format(name=name, **values))
    client.delete_tag("motor", "filed")
    client.revert_delivery("motor", "2")
    client.vacuum_dataset("motor", 1, dry_run=True)
    client.alter_dataset("motor", worker_count=2)
    server.send_request("PUT", "/v1/workers/w0/drain")
    client.undo_drain("w0")
    client.confirm_store()
    client.retire_worker("motor", "w0", allow_loss=True)
    client.delete_model("motor.a")
    for job in client.list_jobs():
        client.delete_job(job["job_id"])
    client.delete_dataset("motor")
    assert list_operations(document) - server.served == {("GET", CONNECT_PATH)}
    assert server.job_kinds == JOB_KINDS.keys()


@pytest.mark.parametrize(
    "change",
    [{"kind": "unknown"}, {"priority": 1001}, {"dataset": "a/b"}, {"model": {}}, {"extra": 1}],
)
def test_the_document_and_the_server_reject_the_same_submissions(cluster, document, change):
    body = {"dataset": "motor", "model": MODEL} | change
    content = document["paths"]["/v1/jobs"]["post"]["requestBody"]["content"]["application/json"]
    validator = Draft202012Validator(content["schema"] | {"components": document["components"]})
    assert not validator.is_valid(body)
    assert send_request(cluster, "/v1/jobs", body)[0] == 400
