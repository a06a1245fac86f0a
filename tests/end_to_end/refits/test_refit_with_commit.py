"""`refit --commit` on a real cluster: one job and one key for both steps."""

import shutil

import pytest

from fewround import ClientError, CommitRefusedError, Fit, RefusalError
from tests.support.cluster import wait_until
from tests.support.fits import create_policies
from tests.support.refit_clusters import (
    NEW,
    OLD,
    POOLED,
    TERMS,
    assert_is_pooled_fit,
    create_dataset,
    start_cluster,
    write_block,
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("refit-with-commit")) as running:
        yield running


def fit_and_write_delivery(cluster, dataset):
    create_dataset(cluster, dataset)
    fit = cluster.client.fit(dataset, f"claims ~ {TERMS}", exposure="exposure")
    write_block(cluster, dataset, "c", NEW)
    return fit


def list_snapshot_row_counts(cluster, dataset):
    return [entry["row_count"] for entry in cluster.client.get_dataset(dataset)["snapshots"]]


def test_one_key_covers_the_commit_and_the_refit(cluster, tmp_path):
    first, path = fit_and_write_delivery(cluster, "keyed"), tmp_path / "second.json"
    words = ("refit", first.job_id, "--commit", "--idempotency-key", "monday", "--expect-rows")
    text = cluster.run_command(*words, len(POOLED), "--output", path).stdout
    second = Fit.load(path)
    assert_is_pooled_fit(second)
    snapshot = second.result.manifest.snapshot
    assert f"Committed snapshot {snapshot}" in text
    assert [change.path for change in second.result.commit.changes] == ["c.parquet"]
    assert cluster.client.get_job(second.job_id)["snapshot"] == snapshot

    write_block(cluster, "keyed", "d", create_policies(100, seed=5))
    assert cluster.run_command(*words, len(POOLED)).stdout == text
    options = {"commit": True, "expect_rows": len(POOLED), "idempotency_key": "monday"}
    assert cluster.client.refit(first, **options).job_id == second.job_id
    assert "Use a new key" in cluster.run_command(*words, len(POOLED) + 100, exit_code=1).stderr
    assert list_snapshot_row_counts(cluster, "keyed") == [len(POOLED), len(OLD)]

    cluster.client.commit_dataset("keyed")
    cluster.client.delete_job(second.job_id)  # the commit keeps the key
    assert cluster.client.refit(first, **options).result.manifest.snapshot == snapshot


def test_refused_commit_refits_nothing_and_can_be_retried(cluster):
    first = fit_and_write_delivery(cluster, "incomplete")
    row_count = len(POOLED) + 100
    words = ("refit", first.job_id, "--commit", "--expect-rows", row_count)
    outcome = cluster.run_command(*words, "--idempotency-key", "tuesday", exit_code=3)
    assert "unexpected_row_count" in outcome.stderr
    job = cluster.client.list_jobs(1)[0]
    assert (job["status"], job["reason"]["code"]) == ("refused", "commit_refused")
    with pytest.raises(CommitRefusedError) as raised:
        cluster.client.refit(first, commit=True, expect_rows=row_count)
    assert raised.value.outcome["obstacles"][0]["code"] == "unexpected_row_count"
    write_block(cluster, "incomplete", "d", create_policies(100, seed=5))
    assert "Dry run" in cluster.run_command(*words, "--dry-run").stdout
    assert list_snapshot_row_counts(cluster, "incomplete") == [len(OLD)]
    assert cluster.run_json(*words, "--idempotency-key", "tuesday")["row_count"] == row_count


def test_delayed_removal_drops_no_file_of_a_later_commit(cluster):
    first = fit_and_write_delivery(cluster, "delayed")
    parent = cluster.client.commit_dataset("delayed")["snapshot"]
    write_block(cluster, "delayed", "c", create_policies(len(NEW), seed=5))
    later = cluster.client.commit_dataset("delayed", remove="c.parquet", expect_rows=len(POOLED))
    with pytest.raises(CommitRefusedError) as raised:
        options = {"remove": "c.parquet", "expect_rows": len(OLD), "parent": parent}
        cluster.client.refit(first, commit=True, **options)
    assert raised.value.outcome["obstacles"][0]["code"] == "stale_parent"
    assert cluster.client.get_dataset("delayed")["snapshot"] == later["snapshot"]


def test_night_has_one_round_which_starts_before_the_commit_is_saved(cluster):
    first = cluster.client.refit(fit_and_write_delivery(cluster, "overlap"), snapshot="latest")
    refit = cluster.client.refit(first, commit=True)
    assert_is_pooled_fit(refit)
    manifest = refit.result.manifest
    assert (
        manifest.started_at < cluster.client.get_dataset("overlap")["snapshots"][0]["committed_at"]
    )
    assert [(entry.name, entry.bytes) for entry in manifest.exchanges] == [("holders", 0)]


def test_round_of_a_refused_commit_leaves_no_trace(cluster):
    create_dataset(cluster, "repeated")
    first = cluster.client.fit("repeated", f"claims ~ {TERMS}", exposure="exposure")
    write_block(cluster, "repeated", "c", OLD[:4000])
    with pytest.raises(CommitRefusedError) as raised:
        cluster.client.refit(first, commit=True)
    assert raised.value.outcome["obstacles"][0]["code"] == "repeated_rows"
    assert list_snapshot_row_counts(cluster, "repeated") == [len(OLD)]
    assert not any(worker["task_count"] for worker in cluster.client.get_status()["workers"])
    write_block(cluster, "repeated", "c", NEW)
    assert_is_pooled_fit(cluster.client.refit(first, commit=True))


def test_refusal_of_the_early_round_follows_the_commit(cluster):
    first = fit_and_write_delivery(cluster, "negative")
    write_block(cluster, "negative", "c", NEW.assign(exposure=-NEW.exposure))
    with pytest.raises(RefusalError, match="Exposure is negative"):
        cluster.client.refit(first, commit=True)
    assert list_snapshot_row_counts(cluster, "negative") == [len(POOLED), len(OLD)]


def test_invalid_request_commits_nothing(cluster):
    first = fit_and_write_delivery(cluster, "invalid")
    for options in (("--expect-rows", 0), ("--dry-run",), ("--commit", "--snapshot", "latest")):
        assert (
            "--commit" in cluster.run_command("refit", first.job_id, *options, exit_code=2).stderr
        )
    with pytest.raises(TypeError, match="commit=True"):
        cluster.client.refit(first, expect_rows=1)
    body = {"kind": "refit", "dataset": "invalid", "fit": first.job_id, "commit": {}}
    for change in ({"snapshot": "latest"}, {"commit": {"dry_run": True}}, {"fit": "unknown"}):
        with pytest.raises(ClientError):
            cluster.client.submit(body | change)
    assert list_snapshot_row_counts(cluster, "invalid") == [len(OLD)]
    assert_is_pooled_fit(Fit(cluster.client.run(body)))


@pytest.mark.parametrize("step", ["commit", "refit"])
def test_job_survives_a_failover_in_either_step(tmp_path, step):
    with start_cluster(tmp_path, coordinator_count=3) as cluster:
        first, client = fit_and_write_delivery(cluster, "failover"), cluster.client
        options = {"expect_rows": len(POOLED), "idempotency_key": "night"}
        if step == "refit":  # the job repeats this commit, so only its refit needs "first"
            client.commit_dataset("failover", **options)
        cluster.pause("second" if step == "commit" else "first")
        job_id = client.submit_refit(first, commit=True, **options)["job_id"]
        if step == "refit":
            wait_until(lambda: client.get_job(job_id)["snapshot"], 20)
            write_block(cluster, "failover", "later", create_policies(100, seed=5))
        cluster.kill(cluster.get_leader())
        cluster.resume("second" if step == "commit" else "first")
        refit = client.get_fit(job_id)
        assert list_snapshot_row_counts(cluster, "failover") == [len(POOLED), len(OLD)]
    shutil.rmtree(tmp_path / "state")  # etcd preallocates large files
    assert_is_pooled_fit(refit)
    assert refit.result.manifest.epoch > first.result.manifest.epoch
