"""Coordinators and workers read their tokens again when their files change."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from fewround import ClientError
from fewround.cluster.formats import format_toml
from fewround.configuration import NamedToken
from tests.coordinator.processes import (
    TABLE,
    create_submission,
    get_worker_states,
    read_error_code,
    send_request,
)
from tests.end_to_end.portfolio import write_blocks
from tests.support.cluster import COMMAND, wait_until
from tests.support.named_tokens import (
    create_client,
    get_token_path,
    list_audit_lines,
    read_log_text,
    run_cluster_with_tokens,
    set_tokens,
)

ALICE, BOB = NamedToken("alice", "submit", "secret-a"), NamedToken("bob", "read", "secret-b")


@pytest.fixture
def cluster(tmp_path):
    write_blocks(TABLE, tmp_path / "data", worker_count=1)
    with run_cluster_with_tokens(tmp_path, [ALICE]) as running:
        yield running


def is_accepted(cluster, named):
    return read_error_code(cluster, "/v1/status", token=named.token) is None


def test_issue_and_revocation_need_no_restart_and_an_invalid_file_keeps_its_tokens(cluster):
    epoch, path = cluster.client.get_status()["epoch"], get_token_path(cluster)
    alice = create_client(cluster, "alice")
    cluster.pause("w0")
    job_id = alice.submit(create_submission(snapshot="latest"))["job_id"]
    with ThreadPoolExecutor() as executor:
        request = f"/v1/jobs/{job_id}/result?wait=60"
        waiting = executor.submit(read_error_code, cluster, request, token=ALICE.token)
        set_tokens(cluster, named_tokens=[BOB])
        wait_until(lambda: is_accepted(cluster, BOB))
        cluster.resume("w0")
        assert waiting.result() == "unauthorized"
    with pytest.raises(ClientError, match="valid client token"):
        alice.get_status()
    assert list_audit_lines(cluster, "tokens_reloaded", changed_names=["alice", "bob"])

    text = path.read_text()
    for invalid in (text.replace('"read"', '"secret-c"'), f"{text}\n["):
        path.write_text(invalid)
        wait_until(lambda: b"token_file_valid 0.0" in send_request(cluster, "/metrics")[1])
        assert is_accepted(cluster, BOB)
        path.write_text(text)
        wait_until(lambda: b"token_file_valid 1.0" in send_request(cluster, "/metrics")[1])
    read_error_code(cluster, f"/v1/jobs/{BOB.token}/cancel", method="POST")
    assert "token_file_invalid" in read_log_text(cluster) and "secret" not in read_log_text(cluster)
    assert cluster.client.get_status()["epoch"] == epoch


def test_invalid_file_does_not_keep_a_removed_token(cluster):
    path, text = get_token_path(cluster), get_token_path(cluster).read_text()
    removed = text.replace("secret-a", "secret-c")
    truncated = text[: text.index("secret-a") + 3]
    for invalid in (
        f"retention_day = 30\n{removed}",
        f'{removed}\n[ # was "secret-a"',
        truncated,
        None,
    ):
        path.write_text(invalid) if invalid else path.unlink()
        wait_until(lambda: not is_accepted(cluster, ALICE))
        assert read_error_code(cluster, "/v1/status") == (None if invalid else "unauthorized")
        path.write_text(text)
        wait_until(lambda: is_accepted(cluster, ALICE))


def test_a_client_takes_the_renewed_token_from_its_file(cluster):
    alice, renewed = create_client(cluster, "alice"), NamedToken("alice", "submit", "secret-new")
    set_tokens(cluster, named_tokens=[renewed])
    wait_until(lambda: is_accepted(cluster, renewed))
    assert alice.list_datasets() == ["claims"]


def test_a_revoked_worker_is_disconnected_until_its_file_has_the_new_token(cluster, tmp_path):
    cluster.kill("w0")
    path, settings = tmp_path / "worker.toml", cluster.create_worker_settings("w0")
    path.write_bytes(format_toml(settings))
    with subprocess.Popen([*COMMAND, "worker", "--config", path]) as worker:
        try:
            wait_until(lambda: get_worker_states(cluster) == {"w0": "ready"})
            set_tokens(cluster, worker_tokens=["renewed"])
            wait_until(lambda: cluster.client.list_workers()["rejected_workers"])
            assert get_worker_states(cluster) == {"w0": "missing"}
            path.write_bytes(format_toml(settings | {"token": "renewed"}))
            job_id = cluster.client.submit(create_submission(snapshot="latest"))["job_id"]
            assert json.loads(cluster.client.wait(job_id))["status"] == "complete"
            assert cluster.client.list_workers()["rejected_workers"] == []
        finally:
            worker.kill()
