"""Jobs that the state of the workers' files refuses, and the remedies in their messages."""

import json

import pytest

from fewround import RefusalError
from tests.end_to_end.portfolio import FORMULA, create_table, write_table
from tests.support.cluster import run_cluster, wait_until

FIRST, SECOND, RESTATED = (create_table(3000, seed) for seed in range(3))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("remedies")
    for name in ("w0", "w1"):
        (root / "data" / name).mkdir(parents=True)
    with run_cluster(root / "data", root / "state") as running:
        yield running


def fit_dataset(cluster, name, **options):
    return cluster.client.fit(name, FORMULA, exposure="exposure", **options)


def create_dataset(cluster, name):
    """Commit one file on each worker, and return the path of the first."""
    write_table(SECOND, cluster.data_root / "w1" / name / "second.parquet")
    path = write_table(FIRST, cluster.data_root / "w0" / name / "first.parquet")
    cluster.client.create_dataset(name, 2, row_identity="none")
    cluster.client.commit_dataset(name)
    return path


def test_job_on_replaced_files_is_refused_at_once(cluster, tmp_path):
    path = create_dataset(cluster, "replaced")
    fit = fit_dataset(cluster, "replaced")
    write_table(RESTATED, path)
    cluster.client.commit_dataset("replaced", remove=path.name, expect_rows=6000)

    words = ["evaluate", fit.job_id]
    refusal = cluster.run_command(*words, exit_code=3, timeout=60)
    assert "first.parquet" in refusal.stderr and "--snapshot latest" in refusal.stderr
    cluster.run_command("evaluate", fit.job_id, "--snapshot", "latest")

    page = tmp_path / "report.html"
    report = cluster.run_command("report", fit.job_id, "--output", page, "--json")
    assert json.loads(report.stdout)["evaluation_job_id"] is None
    assert "first.parquet" in report.stderr and "log(age)" in page.read_text()
    assert "region" in cluster.run_command("tables", fit.job_id, "--per-value").stdout
    cluster.run_command("report", fit.job_id, "--where", "age > 30", "--output", page, exit_code=3)

    write_table(FIRST, cluster.data_root / "w1/replaced/restored.parquet")
    cluster.run_command(*words)


def test_job_on_removed_files_waits_for_a_member_until_it_is_retired(cluster):
    path = create_dataset(cluster, "retired")
    snapshot = cluster.client.get_dataset("retired")["snapshot"]
    path.unlink()
    cluster.client.commit_dataset("retired", remove=path.name, expect_rows=3000)
    cluster.kill("w1")
    try:
        with pytest.raises(RefusalError, match="No reachable worker"):
            fit_dataset(cluster, "retired", snapshot=snapshot, delay_timeout=1)
        cluster.client.retire_worker("retired", "w1", allow_loss=True)
        with pytest.raises(RefusalError, match="A later commit has replaced or removed"):
            fit_dataset(cluster, "retired", snapshot=snapshot, delay_timeout=60)
    finally:
        cluster.recover()


def test_commit_ends_the_delay_of_a_job_whose_file_it_replaces(cluster):
    path = create_dataset(cluster, "delayed")
    snapshot = cluster.client.get_dataset("delayed")["snapshot"]
    write_table(RESTATED, path)
    submission = {"dataset": "delayed", "snapshot": snapshot, "model": {"formula": FORMULA}}
    job_id = cluster.client.submit({"kind": "fit", **submission})["job_id"]
    wait_until(lambda: cluster.client.get_job(job_id)["status"] == "delayed")
    cluster.client.commit_dataset("delayed", remove=path.name, expect_rows=6000)
    wait_until(lambda: cluster.client.get_job(job_id)["status"] == "refused")


def test_remedies_of_uncommitted_files_work(cluster):
    path = create_dataset(cluster, "uncommitted")
    snapshot = cluster.client.get_dataset("uncommitted")["snapshot"]
    write_table(RESTATED, path.with_name("third.parquet"))
    with pytest.raises(RefusalError, match=f"dataset commit uncommitted.*--snapshot {snapshot}"):
        fit_dataset(cluster, "uncommitted")
    assert fit_dataset(cluster, "uncommitted", snapshot=snapshot).document["row_count"] == 6000

    path.with_name("notes.txt").write_text("not Parquet")
    cluster.client.commit_dataset("uncommitted", expect_rows=9000)
    with pytest.raises(RefusalError, match="begin its name with '_'") as refusal:
        fit_dataset(cluster, "uncommitted")
    assert "dataset commit" not in refusal.value.reason.message
    path.with_name("notes.txt").rename(path.with_name("_notes.txt"))
    assert fit_dataset(cluster, "uncommitted").document["row_count"] == 9000
