"""Each request that writes takes effect once, and only while its token allows it."""

import json
import secrets
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest

from fewround.client.errors import CommitRefusedError
from fewround.configuration import NamedToken
from fewround.coordinator.http.middleware import ROUTES
from fewround.coordinator.server import create_application
from tests.coordinator.processes import TABLE, create_submission, read_error_code
from tests.end_to_end.portfolio import write_blocks
from tests.support.cluster import wait_until
from tests.support.named_tokens import run_cluster_with_tokens, set_tokens

OPERATOR = NamedToken("operator", "administer", "secret-operator")
MODEL_PATH, TAG_PATH = "/v1/models/frequency", "/v1/datasets/claims/tags"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("repeated-writes")
    write_blocks(TABLE, root / "data", worker_count=1)
    with run_cluster_with_tokens(root, [OPERATOR]) as running:
        yield running


def create_request(cluster, method, path, body=None):
    """Return a function that sends one more copy of the request, and returns its status code."""
    topology = cluster.local.topology
    headers = {"Authorization": f"Bearer {topology.client_token}"}
    headers["Request-Id"] = secrets.token_hex(16)
    content = None if body is None else json.dumps(body).encode()

    def send_copy():
        url = topology.coordinator_urls[0] + path
        try:
            request = urllib.request.Request(url, content, headers, method=method)
            with urllib.request.urlopen(request, timeout=60) as response:
                return response.status
        except urllib.error.HTTPError as error:
            return error.code

    return send_copy


def create_model(cluster):
    cluster.client.create_model("frequency", "claims", "claims ~ age", replace=True)


def test_each_route_that_writes_has_a_receipt_a_request_id_or_an_immutable_target():
    routes = [route for route in create_application()[ROUTES].values() if route.may_write]
    for route in routes:
        if route.deduplication == "request_id":
            assert all("request_id" in body.__struct_fields__ for body in route.body_types)
    assert {(x.method, x.path) for x in routes if x.deduplication == "immutable_target"} == {
        ("POST", "/v1/jobs/{job_id}/cancel"),
        ("DELETE", "/v1/jobs/{job_id}"),
        ("PUT", "/v1/uploads/{digest}"),
    }
    assert all(route.access is not None for route in routes)  # else `require_leader` is skipped


@pytest.mark.parametrize("first_limit", [None, 0.05], ids=["change", "no_change"])
def test_delayed_update_does_not_undo_a_later_one(cluster, first_limit):
    create_model(cluster)
    send_copy = create_request(cluster, "PATCH", MODEL_PATH, {"max_rate_change": first_limit})
    assert [send_copy(), send_copy()] == [200, 200]
    cluster.client.update_model("frequency", max_rate_change=0.01)
    assert send_copy() == 409
    assert cluster.client.get_model("frequency")["max_rate_change"] == 0.01


def test_delayed_deletion_keeps_a_later_model(cluster):
    create_model(cluster)
    copies = [create_request(cluster, "DELETE", MODEL_PATH) for _ in range(2)]
    assert [send_copy() for send_copy in copies] == [200, 404]
    create_model(cluster)
    assert [send_copy() for send_copy in copies] == [409, 409]
    assert cluster.client.get_model("frequency")


def test_delayed_requests_neither_restore_a_tag_nor_end_a_later_drain(cluster):
    add_tag = create_request(cluster, "POST", TAG_PATH, {"name": "filing", "snapshot": "latest"})
    undo_drain = create_request(cluster, "DELETE", "/v1/workers/w0/drain")
    assert [add_tag(), add_tag(), undo_drain()] == [200, 200, 200]
    cluster.client.delete_tag("claims", "filing")
    assert create_request(cluster, "PUT", "/v1/workers/w0/drain")() == 200
    assert [add_tag(), undo_drain()] == [409, 409]
    assert cluster.client.get_status()["workers"][0]["is_draining"]
    cluster.client.undo_drain("w0")


def test_delayed_submission_of_a_deleted_job_starts_no_other(cluster):
    submission = create_submission(idempotency_key="once", request_id=secrets.token_hex(16))
    send_copy = create_request(cluster, "POST", "/v1/jobs", submission)
    assert send_copy() == 200
    [job] = cluster.client.list_jobs()
    cluster.client.wait(job["job_id"])
    cluster.client.delete_job(job["job_id"])
    assert send_copy() == 409
    assert cluster.client.list_jobs() == []


@pytest.mark.parametrize("tag", ["filing-{year}", "{", "50%25", "a b?c#d", "été"])
def test_each_tag_can_be_deleted(cluster, tag):
    cluster.client.tag_snapshot("claims", tag)
    cluster.client.delete_tag("claims", tag)
    assert cluster.client.get_history("claims")["snapshots"][0]["tags"] == []


def test_delivery_cannot_take_the_name_of_a_tag_or_an_invalid_one(cluster):
    cluster.client.tag_snapshot("claims", "audit")
    with pytest.raises(CommitRefusedError, match="tag"):
        cluster.client.commit_dataset("claims", delivery_name="audit")
    cluster.client.delete_tag("claims", "audit")
    for name in ("latest", "é" * 200):
        body = {"deliveries": [{"dataset": "claims", "name": name}]}
        assert read_error_code(cluster, "/v1/datasets/claims/commits", body) == "invalid_request"
    outcome = cluster.client.commit_dataset("claims", idempotency_key="../fire/night")
    assert outcome["delivery"].startswith("key-")


@pytest.mark.parametrize(
    ("tokens", "expected"),
    [([], "unauthorized"), ([NamedToken("operator", "read", OPERATOR.token)], "forbidden")],
)
def test_token_that_changes_during_a_commit_does_not_commit(cluster, tokens, expected):
    def read_code():
        return read_error_code(cluster, TAG_PATH, {}, token=OPERATOR.token)

    set_tokens(cluster, named_tokens=[OPERATOR])
    wait_until(lambda: read_code() == "invalid_request")
    body = {"name": f"after-{expected}"}
    cluster.pause("w0")
    with ThreadPoolExecutor() as executor:
        path = "/v1/datasets/claims/commits"
        commit = executor.submit(read_error_code, cluster, path, body, token=OPERATOR.token)
        set_tokens(cluster, named_tokens=tokens)
        wait_until(lambda: read_code() == expected)
        cluster.resume("w0")
        assert commit.result() == expected
    assert body["name"] not in json.dumps(cluster.client.get_history("claims"))
