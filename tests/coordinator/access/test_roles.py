"""Each role against each route, submitters and audit lines, on one coordinator."""

import asyncio
import json
import re
import socket
from unittest.mock import AsyncMock, Mock
from urllib.parse import quote

import pytest
from structlog.testing import capture_logs

from fewround import ClientError
from fewround.client.errors import CommitRefusedError
from fewround.configuration import ROLES, NamedToken
from fewround.coordinator.access import audit
from fewround.coordinator.http import review_routes
from fewround.coordinator.server import create_application
from fewround.errors import RefusalError
from fewround.protocol.messages import CONNECT_PATH
from tests.coordinator.processes import (
    TABLE,
    create_submission,
    get_worker_states,
    read_error_code,
    read_log,
    send_request,
)
from tests.end_to_end.portfolio import FORMULA, create_table, write_blocks, write_table
from tests.support.cluster import run_cluster, wait_until
from tests.support.named_tokens import (
    create_client,
    list_audit_lines,
    read_log_text,
    run_cluster_with_tokens,
    run_named_command,
)
from tests.support.stores import run_in_event_loop

ROLES_BY_NAME = {
    "reader": "read",
    "alice": "submit",
    "bob": "submit",
    "scheduler": "commit",
    "nightly": "administer",
    "operator": "administer",
}
TOKENS = {name: f"secret-of-{name}" for name in ROLES_BY_NAME}
EXPECTED_ROLES = {
    "GET /healthz": None,
    "GET /readyz": None,
    "GET /openapi.json": None,
    f"GET {CONNECT_PATH}": "worker",
    "GET /ui": None,
    "GET /ui/{file}": None,
    "GET /metrics": "read",
    "GET /v1/dashboard": "read",
    "GET /v1/status": "read",
    "GET /v1/workers": "read",
    "GET /v1/jobs": "read",
    "GET /v1/jobs/{job_id}": "read",
    "GET /v1/jobs/{job_id}/result": "read",
    "GET /v1/jobs/{job_id}/blocks": "read",
    "GET /v1/jobs/{job_id}/report": "read",
    "GET /v1/jobs/{job_id}/tables": "read",
    "GET /v1/jobs/{job_id}/export": "read",
    "GET /v1/jobs/{job_id}/verification": "read",
    "GET /v1/jobs/{job_id}/comparison/{second_job_id}": "read",
    "GET /v1/jobs/{job_id}/comparison/{second_job_id}/report": "read",
    "GET /v1/datasets": "read",
    "GET /v1/datasets/{name}": "read",
    "GET /v1/datasets/{name}/snapshots/latest": "read",
    "GET /v1/datasets/{name}/workers/{worker}/missing": "read",
    "GET /v1/datasets/{name}/plans/repair": "read",
    "GET /v1/datasets/{name}/plans/rebalance": "read",
    "GET /v1/models": "read",
    "GET /v1/models/{name}": "read",
    "GET /v1/models/{name}/results": "read",
    "GET /v1/models/{name}/results/{delivery}": "read",
    "GET /v1/models/{name}/results/{delivery}/report": "read",
    "GET /v1/models/{name}/coefficients": "read",
    "GET /v1/runs/{run_id}": "read",
    "POST /v1/jobs": "submit",
    "POST /v1/jobs/{job_id}/cancel": "submit",
    "DELETE /v1/jobs/{job_id}": "administer",
    "POST /v1/jobs/{job_id}/accept": "administer",
    "POST /v1/models": "commit",
    "PATCH /v1/models/{name}": "administer",
    "DELETE /v1/models/{name}": "administer",
    "POST /v1/models/{name}/results": "administer",
    "POST /v1/runs": "commit",
    "POST /v1/datasets": "administer",
    "POST /v1/datasets/{name}/commits": "commit",
    "DELETE /v1/datasets/{name}/workers/{worker}": "administer",
    "PUT /v1/workers/{worker}/drain": "administer",
    "DELETE /v1/workers/{worker}/drain": "administer",
    "POST /v1/store/confirm": "administer",
    "PUT /v1/uploads/{digest}": "commit",
    "GET /v1/datasets/{name}/history": "read",
    "GET /v1/datasets/{name}/files": "read",
    "GET /v1/datasets/{name}/diff": "read",
    "POST /v1/datasets/{name}/block-states": "read",
    "POST /v1/datasets/{name}/tags": "administer",
    "DELETE /v1/datasets/{name}/tags/{tag}": "administer",
    "POST /v1/datasets/{name}/reverts": "administer",
    "POST /v1/datasets/{name}/vacuum": "administer",
    "PATCH /v1/datasets/{name}": "administer",
    "DELETE /v1/datasets/{name}": "administer",
}
ROUTES = [(x.method, x.resource.canonical) for x in create_application().router.routes()]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("access")
    for dataset in ("claims", "growing", "retiring"):
        write_blocks(TABLE, root / "data", dataset, worker_count=2)
    tokens = [NamedToken(name, role, TOKENS[name]) for name, role in ROLES_BY_NAME.items()]
    with run_cluster_with_tokens(root, tokens) as running:
        yield running


@pytest.mark.parametrize(("method", "route"), ROUTES)
def test_each_role_on_each_route(cluster, method, route):
    required = EXPECTED_ROLES[f"{method.replace('HEAD', 'GET')} {route}"]
    topology, path = cluster.local.topology, re.sub("{.*?}", "unknown", route)
    callers = [(role, TOKENS[name]) for name, role in ROLES_BY_NAME.items()]
    callers += [
        ("administer", topology.client_token),
        ("worker", topology.worker_token),
        (None, ""),
    ]
    for role, token in callers:
        status_code, content = send_request(cluster, path, method=method, token=token)
        if required is None or role == required:
            assert status_code in (200, 400, 404, 426), role
        elif role not in ROLES or required not in ROLES:
            assert status_code == 401, role
        elif ROLES.index(role) > ROLES.index(required):
            assert status_code in (200, 400, 404), role
        else:
            assert status_code == 403, role
            assert f"needs the role {required!r}" in json.loads(content)["error"]["message"]


def test_job_and_its_result_show_the_submitter(cluster):
    fit = create_client(cluster, "alice").fit("claims", FORMULA, exposure="exposure")
    reader = create_client(cluster, "reader")
    assert reader.get_job(fit.job_id)["submitter"] == "alice"
    for manifest in ("full", "compact"):
        assert reader.get_fit(fit.job_id, manifest=manifest).result.manifest.submitter == "alice"
    assert fit.verify() == []
    assert re.search(r"Submitter<.*?>alice<", reader.render_report(fit.job_id), re.S)
    assert "(submitted by alice)" in run_named_command(cluster, "reader", "show", fit.job_id).stdout
    assert re.search(f"{fit.job_id} .* alice ", run_named_command(cluster, "reader", "jobs").stdout)
    assert list_audit_lines(cluster, "job_accepted", job_id=fit.job_id, submitter="alice")

    error_text = run_named_command(cluster, "alice", "delete", fit.job_id, exit_code=1).stderr
    assert "needs the role 'administer', and token 'alice' has the role 'submit'" in error_text
    request = f"DELETE /v1/jobs/{fit.job_id}"
    assert list_audit_lines(cluster, "request_refused", request=request, submitter="alice")
    create_client(cluster, "operator").delete_job(fit.job_id)
    [line] = list_audit_lines(cluster, "job_deleted", job_id=fit.job_id)
    assert (line["submitter"], line["job_submitter"]) == ("operator", "alice")


@pytest.mark.parametrize("words", [["report"], ["tables", "--per-value"]])
def test_reader_gets_a_report_without_an_evaluation(cluster, tmp_path, words):
    fit = create_client(cluster, "alice").fit("claims", FORMULA, exposure="exposure")
    words = [*words, fit.job_id, "--output", tmp_path / "output"]
    assert "has no exposures" in run_named_command(cluster, "reader", *words).stderr
    assert "region" in (tmp_path / "output").read_text()
    if words[0] == "report":  # this evaluation is requested
        process = run_named_command(cluster, "reader", *words, "--where", "age > 30", exit_code=1)
        assert "needs the role 'submit'" in process.stderr


def test_job_that_commits_needs_the_role_commit(cluster):
    alice, nightly = create_client(cluster, "alice"), create_client(cluster, "nightly")
    fit = alice.refit(alice.fit("growing", FORMULA, exposure="exposure"))
    write_table(create_table(500, seed=1), cluster.data_root / "w0/growing/new.parquet")
    with pytest.raises(ClientError, match="A job that commits needs the role 'commit'"):
        alice.refit(fit, commit=True, expect_rows=12_500)
    with pytest.raises(CommitRefusedError):
        nightly.refit(fit, commit=True, expect_rows=1)
    [line] = list_audit_lines(cluster, "commit_refused", dataset="growing", submitter="nightly")
    assert line["codes"] == ["unexpected_row_count"]

    snapshot = nightly.refit(fit, commit=True, expect_rows=12_500).result.manifest.snapshot
    snapshots = alice.get_dataset("growing")["snapshots"]
    assert [entry["submitter"] for entry in snapshots] == ["nightly", None]
    text = run_named_command(cluster, "reader", "dataset", "show", "growing").stdout
    assert "(submitted by nightly)" in text
    [line] = list_audit_lines(cluster, "snapshot_committed", snapshot=snapshot)
    assert (line["submitter"], line["row_count"]) == ("nightly", 12_500)
    nightly.commit_dataset("growing")
    assert list_audit_lines(cluster, "commit_unchanged", snapshot=snapshot, submitter="nightly")


def test_submitter_cancels_only_its_own_jobs(cluster):
    alice = create_client(cluster, "alice")
    cluster.pause("w1")
    try:
        first, second = (alice.submit(create_submission())["job_id"] for _ in range(2))
        with pytest.raises(ClientError, match="another submitter needs the role 'administer'"):
            create_client(cluster, "bob").cancel_job(first)
        assert alice.get_job(first)["status"] != "cancelled"
        for name, job_id in (("alice", first), ("operator", second)):
            assert create_client(cluster, name).cancel_job(job_id)["submitter"] == "alice"
            fields = {"job_id": job_id, "status": "cancelled", "submitter": name}
            assert list_audit_lines(cluster, "job_finished", **fields)
    finally:
        cluster.resume("w1")
        wait_until(lambda: set(get_worker_states(cluster).values()) == {"ready"})


def test_only_administrators_share_idempotency_keys(cluster):
    def submit_job(name):
        client = create_client(cluster, name) if name else cluster.client
        return client.submit(create_submission(idempotency_key="night"))["job_id"]

    job_ids = {name: submit_job(name) for name in ("alice", "bob", "nightly")}
    assert len(set(job_ids.values())) == 3
    assert submit_job("operator") == submit_job(None) == job_ids["nightly"]
    cluster.client.wait(job_ids["bob"])
    cluster.client.delete_job(job_ids["bob"])
    assert submit_job("alice") == job_ids["alice"]


def test_refusal_creation_and_retirement_are_logged(cluster):
    with pytest.raises(RefusalError) as refusal:
        create_client(cluster, "bob").fit("claims", "claims ~ absent")
    fields = {"job_id": refusal.value.job_id, "code": refusal.value.reason.code}
    assert list_audit_lines(cluster, "job_finished", status="refused", submitter="bob", **fields)
    operator = create_client(cluster, "operator")
    operator.create_dataset("created", 1)
    assert list_audit_lines(cluster, "dataset_created", dataset="created", submitter="operator")
    operator.retire_worker("retiring", "w1", allow_loss=True)
    assert list_audit_lines(cluster, "worker_retired", worker="w1", submitter="operator")
    with pytest.raises(ClientError, match="is draining"):
        operator.drain_worker("w1")
    operator.undo_drain("w1")
    for event in ("drain_started", "drain_undone"):
        assert list_audit_lines(cluster, event, worker="w1", submitter="operator")


def test_rejected_tokens_are_logged_without_the_token(cluster):
    token, name = "secret-mistyped", 'w\n{"event": "forged"}\x1b' + "x" * 1000
    assert read_error_code(cluster, f"/v1/jobs/{token}/tables", token=token) == "unauthorized"
    path = f"{CONNECT_PATH}?name={quote(name)}"
    assert read_error_code(cluster, path, token=token) == "unauthorized"
    address = "127.0.0.1", cluster.local.topology.coordinator_ports["coordinator-1"]
    with socket.create_connection(address) as connection:  # a token file with CRLF line endings
        header = f"Authorization: Bearer {TOKENS['alice']}\r\r\n"
        connection.sendall(f"GET /v1/jobs HTTP/1.1\r\nHost: a\r\n{header}\r\n".encode())
        assert b" 400 " in connection.recv(100)
    assert "secret" not in read_log_text(cluster)
    assert list_audit_lines(cluster, "worker_token_rejected", worker=name[:200], address=address[0])


def test_rejected_client_tokens_are_logged_at_a_bounded_rate(tmp_path):
    write_blocks(TABLE, tmp_path / "data", worker_count=1)
    with run_cluster(tmp_path / "data", tmp_path / "state") as running:
        for _ in range(100):
            assert read_error_code(running, "/v1/jobs/a", token="wrong") == "unauthorized"
    lines = [line for line in read_log(running, "coordinator-1") if line["level"] == "warning"]
    rejections = [line for line in lines if line["event"] == "client_token_rejected"]
    assert [(x["address"], x["route"]) for x in rejections] == [
        ("127.0.0.1", "GET /v1/jobs/{job_id}")
    ] * 60
    assert [line["line_count"] for line in lines if line["event"] == "lines_omitted"] == [40]


@run_in_event_loop
async def test_rate_limit_is_per_source_and_interval(monkeypatch):
    monkeypatch.setattr(audit, "_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(audit, "_MAXIMUM_LINE_COUNT", 1)
    log = audit.RejectionLog()
    with capture_logs() as lines:
        for _ in range(2):
            for name in ("alice", "alice", "bob"):
                log.log_rejection("request_refused", name)
            await asyncio.sleep(0.01)
    expected = [
        ("request_refused", "alice"),
        ("request_refused", "bob"),
        ("lines_omitted", "alice"),
    ]
    assert [(line["event"], line["submitter"]) for line in lines] == expected * 2


@pytest.mark.parametrize("padding", ["", "x" * 175])
def test_pasted_token_is_not_logged(cluster, padding):
    path = f"/v1/jobs/{padding}{TOKENS['operator']}/cancel"
    assert read_error_code(cluster, path, method="POST") == "not_found"
    assert "secret" not in read_log_text(cluster)
    assert f"/v1/jobs/{padding}[token]" in read_log_text(cluster)


@pytest.mark.parametrize(("path", "status_code"), [("/v1/status", 405), ("/v1/x", 404)])
def test_write_to_an_unknown_route_is_logged(cluster, path, status_code):
    assert send_request(cluster, path, method="DELETE", token=TOKENS["bob"])[0] == status_code
    assert list_audit_lines(cluster, "request_refused", request=f"DELETE {path}", submitter="bob")


@run_in_event_loop
async def test_reports_take_two_threads_and_none_for_a_closed_connection(monkeypatch):
    may_finish = asyncio.Event()

    async def wait_for_finish(*_):
        await may_finish.wait()

    monkeypatch.setattr(review_routes, "_get_report", render := AsyncMock(wraps=wait_for_finish))
    handler = review_routes.create_review_routes()[0].handler
    request = Mock(**{"transport.is_closing.return_value": False})
    calls = [asyncio.create_task(handler(request, None)) for _ in range(40)]
    await asyncio.sleep(0)
    request.transport = None
    may_finish.set()
    await asyncio.gather(*calls, return_exceptions=True)
    assert render.await_count == 2


def test_changes_of_a_history_are_audited(cluster):
    client, name = create_client(cluster, "operator"), "audited"
    write_blocks(TABLE, cluster.data_root, name, worker_count=2)
    client.create_dataset(name, 2)
    client.commit_dataset(name)
    client.tag_snapshot(name, "filed")
    client.delete_tag(name, "filed")
    client.vacuum_dataset(name, 2, dry_run=True)
    client.vacuum_dataset(name, 1)
    client.alter_dataset(name, replica_count=2)
    client.delete_dataset(name)
    for event, fields in {
        "tag_added": {"tag": "filed"},
        "tag_deleted": {"tag": "filed"},
        "dataset_vacuumed": {"keep": 1, "erase": []},
        "dataset_altered": {"replica_count": 2},
        "dataset_deleted": {},
    }.items():
        (line,) = list_audit_lines(cluster, event, dataset=name)
        assert line.items() >= {"submitter": "operator", **fields}.items()
