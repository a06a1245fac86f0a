"""Jobs during a worker's restarts, and repeated keys in a full store."""

import subprocess
from base64 import b64encode
from contextlib import contextmanager

import msgspec
import numpy as np
import pandas as pd
import pytest

from fewround import ClientError
from fewround.cluster import processes
from fewround.cluster.formats import format_toml
from fewround.worker.attempts import ATTEMPTS_FILE_NAME
from tests.support.cluster import COMMAND, is_listening, run_cluster, run_command, wait_until
from tests.support.etcd import run_etcd

QUOTA_BYTES = 8 * 2**20


def write_rows(path, seed, row_count=2000):
    generator = np.random.default_rng(seed)
    columns = {
        "x": generator.uniform(size=row_count),
        "y": generator.poisson(0.3, row_count),
        "region": np.arange(row_count) % 1970,
    }
    path.parent.mkdir(parents=True, exist_ok=True)
    pd.DataFrame(columns).to_parquet(path)


def fill_etcd(etcd):
    """Use 86% of `QUOTA_BYTES`. Without defragmentation, free pages would reach the quota."""
    value = b64encode(bytes(60_000)).decode()
    used_bytes = 0
    while used_bytes < 0.86 * QUOTA_BYTES:
        for index in range((QUOTA_BYTES - used_bytes) // 400_000):
            key = b64encode(b"filler/%d/%d" % (used_bytes, index)).decode()
            etcd.call_method("kv/put", {"key": key, "value": value})
        etcd.call_method("maintenance/defragment")
        used_bytes = int(etcd.call_method("maintenance/status")["dbSizeInUse"])


@contextmanager
def run_node(role, configuration_path):
    """Run a node until the end of the block, and then send it SIGKILL."""
    with subprocess.Popen([*COMMAND, role, "--config", configuration_path]) as process:
        try:
            yield
        finally:
            process.kill()


def test_wide_fit_survives_a_worker_kill_in_each_of_three_exchanges(tmp_path):
    for index in range(2):
        write_rows(tmp_path / f"data/w0/claims/{index}.parquet", index, 10**6)
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        cluster.kill("w0")
        path = tmp_path / "worker.toml"
        settings = cluster.create_worker_settings("w0", thread_count=1, cache_bytes=2**27)
        path.write_bytes(format_toml(settings))
        options = "--formula", "y ~ bs(x, df=20) + C(region)", "--tolerance", 0.00001, "--no-wait"
        job_id = cluster.run_json("fit", "claims", *options)["job_id"]
        interrupted = set()

        def get_exchange():
            progress = cluster.client.get_job(job_id)["progress"] or {}
            return progress.get("phase"), progress.get("round_count")

        def has_advanced():
            exchange = get_exchange()
            is_new = exchange[0] in ("summary", "round") and exchange not in interrupted
            return is_new or cluster.client.get_job(job_id)["finished_at"] is not None

        def has_memory_growth():
            content = (cluster.get_node("w0").state_directory / ATTEMPTS_FILE_NAME).read_bytes()
            return b"/memory" + bytes([len(interrupted) + 1]) in content

        for timeout in (2, 2, 0.1):
            with run_node("worker", path):
                wait_until(has_advanced)
                processes.wait_until(has_memory_growth, timeout)
            interrupted.add(get_exchange())
        with run_node("worker", path):
            cluster.client.wait(job_id)
        status = cluster.client.get_job(job_id)
    assert status["status"] == "complete", status["error"]


def test_repeated_key_returns_its_job_from_a_full_store(tmp_path):
    write_rows(tmp_path / "data/w0/claims/1.parquet", 1)
    with (
        run_etcd(tmp_path / "etcd", quota_backend_bytes=QUOTA_BYTES) as etcd,
        run_cluster(tmp_path / "data", tmp_path / "state") as cluster,
    ):
        cluster.kill("w0")
        node, client = cluster.get_node("coordinator-1"), cluster.client
        submission = {"dataset": "claims", "model": {"formula": "y ~ x"}, "idempotency_key": "a"}
        job_id = client.submit(submission)["job_id"]
        cluster.kill("coordinator-1")
        settings = msgspec.structs.asdict(cluster.local.create_coordinator_configuration(node))
        path, backup_path = tmp_path / "coordinator.toml", tmp_path / "store.zip"
        path.write_bytes(format_toml(settings))
        run_command("store", "backup", backup_path, "--config", path)
        path.write_bytes(format_toml(settings | {"etcd_endpoints": etcd.endpoints}))
        run_command("store", "restore", backup_path, "--config", path)
        fill_etcd(etcd)
        with run_node("coordinator", path):
            wait_until(lambda: is_listening(cluster.local.topology.coordinator_urls[0]))
            client.confirm_store()
            with pytest.raises(ClientError, match="85% of its quota"):
                client.submit(submission | {"idempotency_key": "b"})
            for _ in range(40):
                assert client.submit(submission)["job_id"] == job_id
