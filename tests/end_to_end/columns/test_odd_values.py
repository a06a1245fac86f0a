"""A request or a file with an odd value affects only the jobs that use that value."""

import json
import os
import sys

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fewround.blocks.scanning.scanner import scan_directory
from fewround.cli.main import main
from fewround.errors import RefusalError
from fewround.protocol.codec import encode_value
from tests.coordinator.processes import read_log
from tests.support.cluster import run_cluster

FORMULA, ESCAPE_SEQUENCE = "claims ~ C(region) + age", "\x1b[2K"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("odd")
    (root / "data/w0/claims").mkdir(parents=True)
    columns = {
        "claims": [index % 3 for index in range(600)],
        "age": [float(index) for index in range(600)],
        "region": ["A", f"B{ESCAPE_SEQUENCE}"] * 300,
        "holder": pa.array([b"Smith", b"M\xfcller"] * 300).view(pa.string()),
    }
    pq.write_table(pa.table(columns), root / "data/w0/claims/a.parquet")
    with run_cluster(root / "data", root / "state") as running:
        yield running


def test_invalid_text_refuses_only_the_jobs_that_read_it(cluster):
    with pytest.raises(RefusalError, match="Text must be UTF-8"):
        cluster.client.fit("claims", "claims ~ C(holder)", delay_timeout=5)
    assert cluster.client.fit("claims", FORMULA, delay_timeout=5).verify() == []


def test_start_that_overflows_disconnects_no_worker(cluster):
    result = json.loads(cluster.client.wait(cluster.client.fit("claims", FORMULA).job_id))
    start = {key: result[key] for key in ("job_id", "model", "design")}
    start |= {key: result["manifest"][key] for key in ("dataset", "snapshot")} | {"options": {}}
    start["coefficients"] = [{"name": x["name"], "estimate": 1e308} for x in result["coefficients"]]
    job = cluster.client.submit(
        {"dataset": "claims", "model": {"formula": FORMULA}, "start": start}
    )
    assert (
        "extreme or edited" in json.loads(cluster.client.wait(job["job_id"]))["reason"]["message"]
    )
    assert "worker_disconnected" not in [x["event"] for x in read_log(cluster, "coordinator-1")]


@pytest.mark.parametrize("is_terminal", [False, True])
def test_tables_escape_labels_only_on_a_terminal(cluster, capsys, monkeypatch, is_terminal):
    job_id = cluster.client.fit("claims", FORMULA).job_id
    monkeypatch.setattr(sys.stdout, "isatty", lambda: is_terminal)
    assert main(["tables", job_id, "--config", str(cluster.configuration_path)]) == 0
    assert (ESCAPE_SEQUENCE in capsys.readouterr().out) is not is_terminal


def test_broken_link_whose_name_is_not_utf8_is_reported(tmp_path):
    (tmp_path / os.fsdecode(b"donn\xe9es.parquet")).symlink_to("absent")
    inventory = scan_directory(tmp_path)
    assert [problem.path for problem in inventory.problems] == ["donn\\xe9es.parquet"]
    assert b"broken symbolic link" in encode_value(inventory)
