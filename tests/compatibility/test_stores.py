"""A cluster continues from a store, a backup and worker state of format version 1."""

import json
import shutil
import zipfile

import pyarrow.parquet as pq
import pytest

from fewround import Fit
from fewround.client.errors import CommitRefusedError
from fewround.store.records import STORE_FORMAT_VERSION
from fewround.store.revision_file import RevisionFile
from fewround.store.term import decode_head
from tests.support.cluster import run_cluster, run_command
from tests.support.fixtures import FAMILY_FITS, FORMAT_1, get_result_path, read_result

EXPECTED_DATASET = json.loads((FORMAT_1 / "expected/dataset.json").read_bytes())
UNFINISHED_JOB_ID = (FORMAT_1 / "expected/unfinished-job.txt").read_text().strip()


def restore_backup(cluster):
    for node in cluster.local.list_nodes("coordinator"):
        cluster.kill(node.name)
    options = ("--overwrite", "--config", cluster.state_directory / "coordinator.toml")
    run_command("store", "restore", FORMAT_1 / "backup.zip", *options)
    cluster.recover()


@pytest.fixture(scope="module", params=["store", "backup-in-sqlite", "backup-in-etcd"])
def cluster(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp(request.param)
    data_root, state_directory = directory / "data", directory / "state"
    if request.param == "store":
        shutil.copytree(FORMAT_1 / "state", state_directory)
        shutil.copytree(FORMAT_1 / "data", data_root)
    else:
        for worker in EXPECTED_DATASET["members"]:
            (data_root / worker).mkdir(parents=True)
    coordinator_count = 3 if request.param == "backup-in-etcd" else 1
    with run_cluster(data_root, state_directory, coordinator_count=coordinator_count) as running:
        if request.param != "store":
            shutil.copytree(FORMAT_1 / "data", data_root, dirs_exist_ok=True)
            restore_backup(running)
        yield running


def assert_same_estimates(fit, name):
    stored = Fit.load(get_result_path(name))
    assert list(fit.params.index) == list(stored.params.index)
    assert ((fit.params - stored.params) / stored.bse).abs().max() < 0.02  # two tolerances


def test_every_result_has_its_stored_bytes(cluster):
    paths = sorted((FORMAT_1 / "results").iterdir())
    job_ids = [read_result(path.stem)["job_id"] for path in paths]
    assert len(job_ids) == 9
    assert {*job_ids, UNFINISHED_JOB_ID} <= {job["job_id"] for job in cluster.client.list_jobs()}
    for job_id, path in zip(job_ids, paths, strict=True):
        assert cluster.client.wait(job_id) == path.read_bytes(), path.name


def test_snapshots_tombstones_and_pieces_are_unchanged(cluster):
    dataset = cluster.client.get_dataset("claims")
    assert {key: dataset[key] for key in EXPECTED_DATASET} == EXPECTED_DATASET
    assert cluster.client.commit_dataset("claims")["snapshot"] == EXPECTED_DATASET["snapshot"]


def test_first_commit_compares_rows_with_the_stored_snapshot(cluster):
    directory = cluster.data_root / "first/claims/year=2031"
    table = pq.ParquetFile(directory / "b.parquet").read()
    pq.write_table(table[:50], directory / "retry.parquet")
    try:
        with pytest.raises(CommitRefusedError, match=r"retry\.parquet \(rows of year=2031/b"):
            cluster.client.commit_dataset("claims", dry_run=True)
    finally:
        (directory / "retry.parquet").unlink()


def test_unfinished_job_resumes(cluster):
    assert_same_estimates(cluster.client.get_fit(UNFINISHED_JOB_ID), "gamma")


def test_idempotency_key_returns_the_stored_job(cluster):
    stored = read_result("poisson")
    model = stored["model"] | {"link": None}
    assert (
        cluster.client.fit("claims", **model, idempotency_key="poisson").job_id == stored["job_id"]
    )


def test_stored_fit_starts_another(cluster):
    stored = read_result("poisson")
    fit = cluster.client.fit(
        "claims", **stored["model"], start=stored["job_id"], design_from=stored["job_id"]
    )
    assert fit.nobs == stored["row_count"]
    assert_same_estimates(fit, "poisson")


@pytest.mark.parametrize("name", FAMILY_FITS)
def test_stored_fit_recomputes(cluster, name):
    fit = Fit.load(get_result_path(name))
    assert fit.verify(cluster.client.recompute(fit)) == []


def test_stored_fit_evaluates(cluster):
    fit, expected = Fit.load(get_result_path("poisson")), read_result("evaluation")
    evaluation = cluster.client.evaluate(fit, where="hash(policy_id) % 5 == 0", by=["garage"])
    for key in ("row_count", "actual", "expected", "deviance", "gini"):
        assert evaluation[key] == pytest.approx(expected[key], rel=1e-9)


def test_store_gets_the_current_format_version(cluster, tmp_path):
    """An earlier release must refuse it from then on, since it would drop a dataset's key."""
    path = tmp_path / "backup.zip"
    run_command("store", "backup", path, "--config", cluster.state_directory / "coordinator.toml")
    with zipfile.ZipFile(path) as archive:
        assert decode_head(archive.read("head.entry")).format_version == STORE_FORMAT_VERSION


def test_worker_remembers_the_store_revision():
    path = FORMAT_1 / "state/worker/first/store-mark.json"
    assert RevisionFile(path).latest.revision == json.loads(path.read_bytes())["revision"]
