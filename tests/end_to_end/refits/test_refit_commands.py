"""Refits on a real cluster: CLI, Python, HTTP, deleted jobs, a failover and the nightly script."""

import pickle
import shutil

import numpy as np
import pandas as pd
import pytest

from fewround import ClientError, Fit, RateChangeError, RefusalError
from fewround.client.submissions import encode_fit_reference
from tests.support.cluster import run_cluster
from tests.support.fits import create_policies
from tests.support.fixtures import FAMILY_FITS, FORMAT_1, get_result_path
from tests.support.refit_clusters import (
    NEW,
    OLD,
    POOLED,
    TERMS,
    assert_is_pooled_fit,
    create_dataset,
    write_block,
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root = tmp_path_factory.mktemp("refits")
    shutil.copytree(FORMAT_1 / "data", root / "data")
    (root / "data/first/claims/year=2031/d.parquet").unlink()  # the first snapshot's version
    with run_cluster(root / "data", root / "state") as running:
        yield running


def fit_and_deliver(cluster, dataset, delivery=NEW):
    """Return a fit of `OLD`, after the commit of `delivery`."""
    create_dataset(cluster, dataset)
    fit = cluster.client.fit(dataset, f"claims ~ {TERMS}", exposure="exposure")
    write_block(cluster, dataset, "c", delivery)
    cluster.client.commit_dataset(dataset)
    return fit


def test_refit_of_a_job_has_the_experience_of_the_new_blocks(cluster, tmp_path):
    first = fit_and_deliver(cluster, "by-job")
    words = ("refit", first.job_id, "--idempotency-key", "night", "--priority", 5)
    text = cluster.run_command(*words, "--output", tmp_path / "second.json").stdout
    second = Fit.load(tmp_path / "second.json")
    assert_is_pooled_fit(second)
    manifest, blocks = second.result.manifest, second.result.changes.new_blocks
    assert (manifest.refit.job_id, manifest.refit.snapshot) == (
        first.job_id,
        first.result.manifest.snapshot,
    )
    assert (blocks.block_count, blocks.actual) == (1, NEW.claims.sum())
    assert blocks.expected == pytest.approx(first.predict(NEW).sum())
    assert not {"rate_change", "new_blocks"} & {entry.name for entry in manifest.exchanges}
    for part in ("Largest shifts", "Change in the mean rate", "1 new block (2,000 rows)"):
        assert part in text
    assert cluster.run_command("show", second.job_id).stdout == text
    assert cluster.client.refit(first, idempotency_key="night").job_id == second.job_id
    status = cluster.client.get_job(second.job_id)
    assert (status["kind"], status["priority"]) == ("refit", 5)
    assert status["formula"] == f"claims ~ {TERMS}"
    assert second.job_id in cluster.client.render_report(second.job_id)
    cluster.run_command("verify", second.job_id, "--recompute")

    third = Fit(cluster.client.run({"kind": "refit", "dataset": "by-job", "fit": second.job_id}))
    assert (third.result.changes.new_blocks.block_count, len(third.result.manifest.rounds)) == (
        0,
        1,
    )
    earlier = cluster.client.refit(third, snapshot=first.result.manifest.snapshot)
    assert_is_pooled_fit(earlier, OLD)


def test_result_file_outlives_its_job(cluster, tmp_path):
    first, path = fit_and_deliver(cluster, "deleted"), tmp_path / "first.json"
    first.save(path)
    cluster.client.delete_job(first.job_id)
    assert "no job" in cluster.run_command("refit", first.job_id, exit_code=1).stderr
    assert_is_pooled_fit(Fit(cluster.run_json("refit", path)))
    assert_is_pooled_fit(cluster.client.refit(path))
    evaluation = cluster.run_json("evaluate", path, "--snapshot", "latest")
    assert evaluation["fit_job_id"] == first.job_id
    assert evaluation["expected"] == pytest.approx(first.predict(POOLED).sum())
    model = ("--formula", f"claims ~ {TERMS}", "--exposure", "exposure")
    for option in ("--design-from", "--start"):
        assert_is_pooled_fit(Fit(cluster.run_json("fit", "deleted", *model, option, path)))
    assert not {"manifest", "covariance"} & encode_fit_reference(first).keys()
    assert "overwrite" in cluster.run_command("refit", path, "--output", path, exit_code=2).stderr


def test_month_without_claims_is_saved_and_exits_with_3(cluster, tmp_path):
    delivery = NEW.assign(claims=0)
    first, path = fit_and_deliver(cluster, "claim-free", delivery), tmp_path / "held.json"
    words = ("refit", first.job_id, "--output", path, "--max-rate-change")
    message = cluster.run_command(*words, "5%", exit_code=3).stderr
    for part in ("the limit is 5.00%", "the limit is 1.50", "Files: c.parquet (actual 0.0,"):
        assert part in message
    held, frame = Fit.load(path), pd.concat([OLD, delivery], ignore_index=True)
    assert_is_pooled_fit(held, frame)
    assert cluster.client.get_job(held.job_id)["status"] == "complete"
    changes = held.result.changes
    assert changes.rate_change == pytest.approx(
        frame.claims.sum() / first.predict(frame).sum() - 1, abs=1e-5
    )
    assert changes.new_blocks.ratio == 0
    assert "beyond the rate change limit of 5.00%" in held.render_report()
    assert "breaks 1 limit.\nDelivery ratio" in cluster.run_command(*words, 0.2, exit_code=3).stderr
    cluster.run_command(*words, 0.2, "--max-delivery-ratio", 1000)
    cluster.run_command(*words, 0.2, "--max-delivery-ratio", 0.5, exit_code=2)
    cluster.run_command(*words, 5, exit_code=2)
    with pytest.raises(RateChangeError) as raised:
        cluster.client.refit(first, max_rate_change=0.05)
    assert pickle.loads(pickle.dumps(raised.value)).fit.result.changes.exceeds_max_rate_change
    with pytest.raises(RateChangeError, match="Delivery ratio"):
        cluster.client.refit(first, max_delivery_ratio=2)
    assert held.verify() == []
    cluster.client.refit(held, max_rate_change=0.05)  # each remedy of the message works
    write_block(cluster, "claim-free", "c", NEW)
    cluster.client.commit_dataset("claim-free", remove=["c.parquet"], expect_rows=len(frame))
    cluster.run_command(*words, "5%")


def test_broken_limit_names_the_bad_files_among_small_ones(cluster):
    first = fit_and_deliver(cluster, "small-files", NEW[:100])
    for index in range(8):
        frame = create_policies(400, seed=10 + index)
        frame["claims"] *= 6 if index in (2, 5) else 1
        write_block(cluster, "small-files", f"part-{index}", frame, ("first", "second")[index // 4])
    cluster.client.commit_dataset("small-files")
    with pytest.raises(RateChangeError) as raised:
        cluster.client.refit(first, max_rate_change=0.05)
    mean, _, delivery = raised.value.fit.result.changes.limits
    assert mean.files == delivery.files
    assert {item.path: item.actual for item in delivery.files} == {
        f"part-{index}.parquet": 6 * create_policies(400, seed=10 + index).claims.sum()
        for index in (2, 5)
    }


def test_fit_of_another_model_has_the_limits_of_a_refit(cluster):
    first = fit_and_deliver(cluster, "remodelled", NEW.eval("exposure = 12 * exposure"))
    formula, settings = "claims ~ C(area) + fuel", {"family": "negative_binomial", "shape": 9}
    words = ("fit", "remodelled", "--formula", formula, "--exposure", "exposure")
    limit = ("--max-rate-change", "5%")
    assert "need --previous" in cluster.run_command(*words, *limit, exit_code=2).stderr
    outcome = cluster.run_command(*words, *limit, "--previous", first.job_id, exit_code=3)
    assert f"Changes against job {first.job_id}" in outcome.stdout
    for part in ("breaks 3 limits", "Files: c.parquet", "Terms: age"):
        assert part in outcome.stderr
    with pytest.raises(RateChangeError) as raised:
        cluster.client.fit("remodelled", formula, previous=first, max_rate_change=0, **settings)
    assert raised.value.fit.verify() == []
    assert first.job_id in raised.value.fit.render_report()
    body = {"kind": "fit", "dataset": "remodelled", "model": {"formula": formula}}
    with pytest.raises(ClientError, match="need a `previous` fit"):
        cluster.client.run(body | {"max_delivery_ratio": 2})
    with pytest.raises(RateChangeError) as raised:
        cluster.client.run(body | {"max_delivery_ratio": 2, "previous": first.job_id})
    document = raised.value.fit.document
    statuses = [item["status"] for item in document["changes"]["limits"]]
    assert statuses == ["not_set", "not_set", "broken"]


def test_invalid_requests_are_explained(cluster):
    first = fit_and_deliver(cluster, "invalid")
    with pytest.raises(ClientError, match="a complete fit is required"):
        cluster.client.refit(cluster.client.evaluate(first)["job_id"])
    with pytest.raises(ClientError, match="either `job_id` or `fit`"):
        cluster.client.submit({"kind": "evaluate", "dataset": "invalid"})
    saved = encode_fit_reference(first)
    saved["coefficients"].pop()
    with pytest.raises(RefusalError, match="damaged"):
        cluster.client.run({"kind": "refit", "dataset": "invalid", "fit": saved})
    write_block(cluster, "invalid", "d", create_policies(100, seed=5))
    assert "uncommitted_changes" in cluster.run_command("refit", first.job_id, exit_code=3).stderr


@pytest.mark.parametrize("name", FAMILY_FITS)
def test_result_of_format_1_is_refitted_in_another_store(cluster, name):
    saved = Fit.load(get_result_path(name))
    refit = cluster.client.refit(get_result_path(name))
    assert np.abs((refit.params - saved.params) / saved.bse).max() < 0.02
    assert refit.params.index.equals(saved.params.index)
    assert refit.verify(cluster.client.recompute(refit)) == []
    assert refit.result.changes.new_blocks is None
    assert "new blocks are unknown" in refit.summary()


def test_refit_survives_a_failover_and_the_deletion_of_its_fit(tmp_path):
    for worker in ("first", "second"):
        (tmp_path / "data" / worker).mkdir(parents=True)
    with run_cluster(tmp_path / "data", tmp_path / "state", coordinator_count=3) as cluster:
        first = fit_and_deliver(cluster, "failover")
        cluster.pause("second")
        job_id = cluster.client.submit_refit(first.job_id, max_rate_change=0.5)["job_id"]
        cluster.client.delete_job(first.job_id)
        cluster.kill(cluster.get_leader())
        cluster.resume("second")
        refit = cluster.client.get_fit(job_id)
    shutil.rmtree(tmp_path / "state")  # etcd preallocates large files
    assert_is_pooled_fit(refit)
    assert refit.result.manifest.epoch > first.result.manifest.epoch
    assert refit.result.changes.new_blocks.actual == NEW.claims.sum()
    assert refit.result.changes.max_rate_change == 0.5
