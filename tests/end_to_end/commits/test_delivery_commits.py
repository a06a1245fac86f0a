"""Delivery files through the commands, Python and their uploads."""

import hashlib
import json
import re
import shutil
import subprocess

import pyarrow.parquet as pq
import pytest

from fewround import Client, ClientError, CommitRefusedError, DeliveryWriter
from fewround.client import connection
from fewround.limits import MAXIMUM_UPLOAD_BYTES
from tests.support.cluster import create_environment, run_cluster
from tests.support.manual import DOCS_DIRECTORY
from tests.support.producers import FORMULA, MONTH_ROW_COUNT, Producer, create_month


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("deliveries")
    (root / "data/worker-1").mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as cluster:
        yield cluster


@pytest.fixture
def producer(cluster, request):
    return Producer(cluster, request.node.name)


def test_a_backlog_commits_in_any_order(cluster, producer):
    name = producer.dataset
    paths = [producer.write_delivery("n1", 1), producer.write_delivery("n2", 1, 2)]
    shutil.rmtree(producer.directory / "_retained")
    refusal = cluster.run_command("dataset", "commit", name, "--delivery", paths[1], exit_code=3)
    assert "out_of_order" in refusal.stdout
    words = "dataset", "commit", name, "--delivery", paths[1], "--delivery", paths[0]
    text = cluster.run_command(*words).stdout
    assert "as a backlog:\n  n1\n" in text and "4,000 rows in 2 blocks" in text
    assert cluster.run_json(*words)["snapshot"] in text


def test_a_commit_needs_every_part(cluster, producer):
    paths = []
    for index in range(2):
        options = {"part_index": index, "part_count": 2}
        with DeliveryWriter(producer.directory, producer.dataset, "n1", **options) as writer:
            writer.write_table(create_month(str(index)))
        paths.append(writer.path)
    words = "dataset", "commit", producer.dataset, "--delivery"
    assert "each part once" in cluster.run_command(*words, paths[0], exit_code=3).stdout
    assert cluster.run_json(*words, *paths)["row_count"] == 2 * MONTH_ROW_COUNT


def test_a_malformed_delivery_names_its_line_and_changes_nothing(cluster, producer, tmp_path):
    lines = producer.write_delivery("n1", 1, 2).read_text().splitlines(keepends=True)
    words = "dataset", "commit", producer.dataset, "--delivery", tmp_path / "bad.jsonl"
    assert "cannot read" in cluster.run_command(*words, exit_code=2).stderr
    for content, cause in (
        (lines[:2], "bad.jsonl, line 2: the file ends without"),
        ([*lines[:2], '{"add": 1}\n'], "bad.jsonl, line 3: "),
        ([], "the file is empty"),
    ):
        words[-1].write_text("".join(content))
        assert cause in cluster.run_command(*words, exit_code=2).stderr
    words[-1].write_text("".join(lines))
    assert "`name` cannot be" in cluster.run_command(*words, "--name", "n", exit_code=2).stderr
    assert cluster.client.get_history(producer.dataset)["snapshots"] == []


def test_a_reviewed_proposal_commits(cluster, producer, tmp_path):
    name, path = producer.dataset, tmp_path / "proposal.jsonl"
    producer.commit_delivery("n1", 1, 2)
    (old,) = producer.directory.glob("month=1/*")
    pq.write_table(create_month("corrected"), old)
    pq.write_table(create_month("stray"), old.with_name("stray.parquet"))
    process = cluster.run_command(
        "dataset", "commit", name, "--dry-run", "--output", path, exit_code=3
    )
    assert "ambiguous_changes" in process.stdout
    lines = path.read_text().splitlines()
    header = json.loads(lines[0]) | {"row_count": 2 * MONTH_ROW_COUNT}
    path.write_text("\n".join([json.dumps(header), *(s for s in lines[1:] if "stray" not in s)]))
    assert any('"remove"' in line and old.name in line for line in lines)
    outcome = cluster.run_json("dataset", "commit", name, "--delivery", path)
    assert [change["kind"] for change in outcome["changes"]] == ["replaced"]


def test_a_scan_has_a_name_unless_deliveries_are_required(cluster, producer):
    name = producer.dataset
    producer.write_delivery("unused", 1)
    assert cluster.run_json("dataset", "commit", name, "--name", "n1")["delivery"] == "n1"
    cluster.run_command("dataset", "create", name, "--workers", 1, "--require-deliveries")
    producer.previous = "n1"
    path = producer.write_delivery("n2", 2)
    assert "delivery_required" in cluster.run_command("dataset", "commit", name, exit_code=3).stdout
    assert cluster.run_json("dataset", "commit", name, "--delivery", path)["block_count"] == 2


def test_a_refit_commits_a_delivery(cluster, producer):
    producer.commit_delivery("n1", 1)
    fit = cluster.client.fit(producer.dataset, FORMULA)
    refit = cluster.client.refit(fit, commit=True, delivery=producer.write_delivery("n2", 1, 2))
    assert refit.nobs == 2 * MONTH_ROW_COUNT


def test_a_new_leader_gets_the_segments_again(cluster, producer, monkeypatch):
    path, client = producer.write_delivery("n1", 1, 2, 3), Client(cluster.configuration_path)
    monkeypatch.setattr(connection, "MAXIMUM_UPLOAD_BYTES", 100)  # segments end within lines
    methods, send_request = [], client._transport.send_request

    def restart_before_commit(method, *arguments):
        if method == "POST" and "POST" not in methods:
            cluster.restart("coordinator-1")
        methods.append(method)
        return send_request(method, *arguments)

    monkeypatch.setattr(client._transport, "send_request", restart_before_commit)
    assert client.commit_dataset(producer.dataset, delivery=path)["block_count"] == 3
    assert methods == 2 * (["PUT"] * -(-path.stat().st_size // 100) + ["POST"])


def test_an_upload_must_have_its_digest_and_size(cluster):
    large = bytes(MAXIMUM_UPLOAD_BYTES + 1)
    for content, digested, cause in ((b"a", b"b", "SHA-256"), (large, large, "at most")):
        path = f"/v1/uploads/{hashlib.sha256(digested).hexdigest()}"
        with pytest.raises(ClientError, match=cause):
            cluster.client._transport.send_request("PUT", path, content)


def test_the_http_example_commits(cluster, tmp_path):
    shutil.copy(Producer(cluster, "claims").write_delivery("n1", 1), tmp_path / "night.jsonl")
    blocks = re.findall(r"```\w*sh\n(.*?)```", (DOCS_DIRECTORY / "http-api.md").read_text(), re.S)
    script = [*blocks[0].splitlines()[:2], *(block for block in blocks if "/uploads/" in block)]
    environment = create_environment(cluster.configuration_path)
    subprocess.run(["bash", "-euc", "\n".join(script)], cwd=tmp_path, env=environment, check=True)
    assert cluster.client.get_history("claims")["snapshots"][0]["deliveries"] == ["n1"]


def test_only_a_stated_parent_lets_a_list_undo_a_later_commit(cluster, producer):
    producer.commit_delivery("n1", 1)
    listed = cluster.client.list_files(producer.dataset)["files"]
    files = {f"./{file['path']}": file["id"] for file in listed}
    producer.previous = None
    latest = producer.commit_delivery("other", 2)
    options = {"files": files, "delivery_name": "n2", "previous": "n1"}
    with pytest.raises(CommitRefusedError, match=f"month=2/.* --parent {latest}"):
        cluster.client.commit_dataset(producer.dataset, **options)
    cluster.client.commit_dataset(producer.dataset, parent=latest, **options)
    assert cluster.client.list_files(producer.dataset)["files"] == listed
