"""An old store under a running cluster is detected, and a restore makes it serve again."""

import json
import urllib.error
import urllib.request

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.cluster import run_cluster, run_command, wait_until

FIT = ("fit", "claims", "--formula", "claims ~ age", "--output")


def read_status_error(cluster):
    settings = json.loads(cluster.configuration_path.read_text())
    headers = {"Authorization": f"Bearer {settings['token']}"}
    request = urllib.request.Request(f"{settings['coordinators'][0]}/v1/jobs", headers=headers)
    try:
        urllib.request.urlopen(request, timeout=10).close()
    except urllib.error.HTTPError as error:
        return json.load(error)["error"]["code"]
    except OSError:
        return "unreachable"
    return None


@pytest.fixture
def cluster(tmp_path):
    directory = tmp_path / "data/worker/claims"
    directory.mkdir(parents=True)
    rows = {"claims": [n % 3 for n in range(300)], "age": [n % 7 for n in range(300)]}
    pq.write_table(pa.table(rows), directory / "part.parquet")
    with run_cluster(tmp_path / "data", tmp_path / "state") as running:
        yield running


def test_lost_store_is_detected_and_restored(cluster, tmp_path):
    backup, options = tmp_path / "backup", ("--config", tmp_path / "state/coordinator.toml")
    cluster.run_command(*FIT, tmp_path / "before.json")
    expected = (tmp_path / "before.json").read_bytes()
    run_command("store", "backup", backup, *options)

    cluster.kill("coordinator-1")
    for path in (tmp_path / "state").rglob("store.sqlite*"):
        path.unlink()
    cluster.restart("coordinator-1")
    wait_until(lambda: read_status_error(cluster) == "store_behind")

    cluster.kill("coordinator-1")
    run_command("store", "restore", backup, *options)
    cluster.recover()
    cluster.run_command("show", json.loads(expected)["job_id"], "--output", tmp_path / "shown.json")
    assert (tmp_path / "shown.json").read_bytes() == expected
    cluster.run_command(*FIT, tmp_path / "after.json")
    assert json.loads((tmp_path / "after.json").read_bytes())["row_count"] == 300
