"""A cluster continues from a store, a backup and worker state of each format version."""

import json
import shutil
import zipfile

import pyarrow.parquet as pq
import pytest

from fewround import ClientError, Fit
from fewround.client.errors import CommitRefusedError
from fewround.store.entries import decode_head
from fewround.store.records import STORE_FORMAT_VERSION
from fewround.store.revision_file import RevisionFile
from tests.support.cluster import run_cluster, run_command
from tests.support.fixtures import (
    FITS,
    FORMAT_1,
    FORMAT_2,
    FORMAT_3,
    FORMAT_4,
    FORMAT_5,
    get_result_path,
    read_result,
)
from tests.support.manifests import convert_to_compact

SOURCES = [(FORMAT_1, source) for source in ("store", "backup-in-sqlite", "backup-in-etcd")]
SOURCES += [(FORMAT_2, "store"), (FORMAT_2, "backup-in-etcd")]
SOURCES += [(FORMAT_3, "store"), (FORMAT_3, "backup-in-etcd")]
SOURCES += [(FORMAT_4, "store"), (FORMAT_4, "backup-in-etcd")]
SOURCES += [(FORMAT_5, "store"), (FORMAT_5, "backup-in-etcd")]
RESULT_COUNTS = {FORMAT_1: 9, FORMAT_2: 17, FORMAT_3: 18, FORMAT_4: 18, FORMAT_5: 18}


def read_expected_dataset(directory):
    return json.loads((directory / "expected/dataset.json").read_bytes())


def read_unfinished_job_id(directory):
    return (directory / "expected/unfinished-job.txt").read_text().strip()


@pytest.fixture(scope="module", params=SOURCES, ids=lambda pair: f"{pair[0].name}-{pair[1]}")
def source(request):
    return request.param


@pytest.fixture(scope="module")
def directory(source):
    return source[0]


@pytest.fixture(scope="module")
def cluster(source, tmp_path_factory):
    directory, kind = source
    root = tmp_path_factory.mktemp(kind)
    data_root, state_directory = root / "data", root / "state"
    if kind == "store":
        shutil.copytree(directory / "state", state_directory)
        shutil.copytree(directory / "data", data_root)
    else:
        for worker in read_expected_dataset(directory)["members"]:
            (data_root / worker).mkdir(parents=True)
    coordinator_count = 3 if kind == "backup-in-etcd" else 1
    with run_cluster(data_root, state_directory, coordinator_count=coordinator_count) as running:
        if kind != "store":
            shutil.copytree(directory / "data", data_root, dirs_exist_ok=True)
            running.restore_store(directory / "backup.zip")
        # The store knows that the tombstoned file was just copied.
        running.client.commit_dataset("claims", expect_rows=1600)
        yield running


def assert_same_estimates(fit, name, directory):
    stored = Fit.load(get_result_path(name, directory))
    assert list(fit.params.index) == list(stored.params.index)
    assert ((fit.params - stored.params) / stored.bse).abs().max() < 0.02  # two tolerances


def test_every_result_has_its_stored_bytes(cluster, directory):
    paths = sorted((directory / "results").iterdir())
    job_ids = [read_result(path.stem, directory)["job_id"] for path in paths]
    assert len(job_ids) == RESULT_COUNTS[directory]
    listed_ids = {job["job_id"] for job in cluster.client.list_jobs()}
    assert {*job_ids, read_unfinished_job_id(directory)} <= listed_ids
    for job_id, path in zip(job_ids, paths, strict=True):
        assert cluster.client.wait(job_id) == path.read_bytes(), path.name


def test_every_complete_result_has_a_compact_form(cluster, directory):
    for path in (directory / "results").iterdir():
        if (document := json.loads(path.read_bytes()))["status"] == "complete":
            compact = json.loads(cluster.client.wait(document["job_id"], manifest="compact"))
            assert compact == convert_to_compact(document), path.name
            assert document["kind"] != "fit" or Fit(compact).verify() == [], path.name


def test_snapshots_tombstones_and_pieces_are_unchanged(cluster, directory):
    dataset, expected = cluster.client.get_dataset("claims"), read_expected_dataset(directory)
    expected["snapshots"] = [{"submitter": None} | snapshot for snapshot in expected["snapshots"]]
    assert {key: dataset[key] for key in expected} == expected
    outcome = cluster.client.commit_dataset("claims", expect_rows=expected["row_count"])
    assert (outcome["status"], outcome["snapshot"]) == ("unchanged", expected["snapshot"])
    with pytest.raises(CommitRefusedError, match="removed files may have been delivered again"):
        cluster.client.commit_dataset("claims")


def test_commit_without_changes_keeps_its_key(cluster, directory):
    """Earlier formats did not store such a key."""
    options = {"expect_rows": 1599, "idempotency_key": "unchanged"}
    has_key = directory in (FORMAT_3, FORMAT_4, FORMAT_5)
    with pytest.raises(ClientError, match="other options" if has_key else "1,599"):
        cluster.client.commit_dataset("claims", **options)


def test_first_commit_compares_rows_with_the_stored_snapshot(cluster):
    partition = cluster.data_root / "first/claims/year=2031"
    table = pq.ParquetFile(partition / "b.parquet").read()
    pq.write_table(table[:50], partition / "retry.parquet")
    try:
        with pytest.raises(CommitRefusedError, match=r"retry\.parquet \(rows of year=2031/b"):
            row_count = cluster.client.get_dataset("claims")["row_count"] + 50
            cluster.client.commit_dataset("claims", expect_rows=row_count, dry_run=True)
    finally:
        (partition / "retry.parquet").unlink()


def test_unfinished_job_resumes(cluster, directory):
    fit = cluster.client.get_fit(read_unfinished_job_id(directory))
    assert_same_estimates(fit, "gamma", directory)


def test_idempotency_key_returns_the_stored_job(cluster, directory):
    stored = read_result("poisson", directory)
    model = stored["model"] | {"link": None}
    assert (
        cluster.client.fit("claims", **model, idempotency_key="poisson").job_id == stored["job_id"]
    )


def test_stored_fit_starts_another(cluster, directory):
    stored = read_result("poisson", directory)
    fit = cluster.client.fit(
        "claims", **stored["model"], start=stored["job_id"], design_from=stored["job_id"]
    )
    assert fit.nobs == stored["row_count"]
    assert_same_estimates(fit, "poisson", directory)


def test_stored_fits_recompute(cluster, directory):
    for name in FITS[directory]:
        fit = Fit.load(get_result_path(name, directory))
        assert fit.verify(cluster.client.recompute(fit)) == [], name


def test_stored_fits_refit(cluster, directory):
    for name in FITS[directory]:
        stored = read_result(name, directory)
        refit = cluster.client.refit(stored["job_id"])
        expected = [row["estimate"] for row in stored["coefficients"]]
        assert list(refit.params) == pytest.approx(expected, rel=1e-3, abs=5e-3), name
        assert refit.result.manifest.refit.full_read_cause != "levels", name


def test_stored_fit_evaluates(cluster, directory):
    fit = Fit.load(get_result_path("poisson", directory))
    expected = read_result("evaluation", directory)
    evaluation = cluster.client.evaluate(fit, where="hash(policy_id) % 5 == 0", by=["garage"])
    for key in ("row_count", "actual", "expected", "deviance", "gini"):
        assert evaluation[key] == pytest.approx(expected[key], rel=1e-9)


def test_store_gets_the_current_format_version(cluster, tmp_path):
    """An earlier release must refuse it from then on, since it would drop a dataset's key."""
    path = tmp_path / "backup.zip"
    run_command("store", "backup", path, "--config", cluster.state_directory / "coordinator.toml")
    with zipfile.ZipFile(path) as archive:
        assert decode_head(archive.read("head.entry")).format_version == STORE_FORMAT_VERSION


def test_worker_remembers_the_store_revision(directory):
    path = directory / "state/worker/first/store-mark.json"
    assert RevisionFile(path).latest.revision == json.loads(path.read_bytes())["revision"]
