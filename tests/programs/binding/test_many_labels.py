"""`levels` and `fallback` apply before the limit on a factor's levels."""

import numpy as np
import pandas as pd
import pytest

import fewround
from tests.support.cluster import run_cluster

KEPT = ["M0", "M1", "M2"]
TERM = f"C(model, levels={[*KEPT, 'other']}, fallback='other')"


def create_rows(label_count, seed=0):
    """Half of the rows have a label of `KEPT`. Only those, and one other label, have claims."""
    generator = np.random.default_rng(seed)
    indices = np.concatenate([np.arange(label_count), np.arange(label_count) % len(KEPT)])
    claims = generator.poisson(1 + indices % 3) * (indices < len(KEPT)) + 500 * (indices == 7)
    labels, ages = [f"M{index}" for index in indices], generator.random(len(indices))
    rows = pd.DataFrame(
        {"model": labels, "age": ages, "claims": claims, "policy": range(len(ages))}
    )
    return rows.assign(grouped=rows.model.where(rows.model.isin(KEPT), "other"))


def assert_equal_prices(fit, rows, **options):
    expected = fewround.fit(rows, "claims ~ grouped + age", **options)
    assert list(fit.predict(rows)) == pytest.approx(list(expected.predict(rows)), rel=0.005)


@pytest.mark.parametrize(
    "options", [{}, {"holdout": "policy % 5 == 0"}, {"folds": 2, "fold_by": "policy"}]
)
def test_listed_levels_are_fitted(options):
    rows = create_rows(3000).eval("claims = claims + policy % 2")
    fit = fewround.fit(rows, f"claims ~ {TERM} + age", **options)
    assert_equal_prices(fit, rows, **options)
    (merged,) = fit.result.merged_levels
    assert merged.level is None
    assert merged.row_count == len(rows.query("grouped == 'other'")) or "holdout" in options
    assert "each unlisted label counts as 'other'" in fit.summary()
    assert fit.verify() == []


def test_fallback_alone_merges_the_labels_without_a_claim():
    rows = create_rows(3000)
    fit = fewround.fit(rows, "claims ~ C(model, fallback='M7') + age")
    assert len(fit.params) == 5
    assert_equal_prices(fit, rows)


def test_too_many_levels_with_a_claim_are_refused_with_the_remedy():
    with pytest.raises(fewround.RefusalError, match=r"more than 100,000 levels.*levels=\[\.\.\.\]"):
        fewround.fit(create_rows(101_000).assign(claims=1), "claims ~ C(model, fallback='M7')")


def test_saved_fit_is_evaluated_and_tested_on_many_labels():
    fit, rows = fewround.fit(create_rows(100), f"claims ~ {TERM}"), create_rows(3000)
    evaluation = fewround.evaluate(fit, rows)
    assert evaluation["expected"] == pytest.approx(fit.predict(rows).sum())
    assert [group["label"] for group in evaluation["tables"][0]["groups"]] == [*KEPT, "other"]
    fit = fewround.fit(rows, f"claims ~ {TERM}", design_from=fit)
    assert fewround.terms(fit, rows, "age")["terms"][0]["degrees_of_freedom"] == 1
    assert "(unlisted)" in fit.render_report(fewround.evaluate(fit, rows))


def test_factor_with_credibility_is_evaluated_on_many_labels():
    fit, rows = fewround.fit(create_rows(20), "claims ~ C(model, credibility=5)"), create_rows(3000)
    assert fewround.evaluate(fit, rows)["expected"] == pytest.approx(fit.predict(rows).sum())


def test_long_label_counts_as_the_fallback():
    rows = create_rows(20).replace({"model": {"M9": "M" * 2000}})
    assert_equal_prices(fewround.fit(rows, f"claims ~ {TERM} + age"), rows)


def test_errors_in_the_rows_are_still_refused():
    rows = create_rows(3000)
    with pytest.raises(fewround.RefusalError, match="Use one type for both"):
        fewround.fit(rows.assign(model=rows.policy), f"claims ~ {TERM}")
    with pytest.raises(fewround.RefusalError, match="has nulls"):
        fewround.fit(rows.replace({"model": {"M2999": None}}), f"claims ~ {TERM}")


def test_refits_continue_when_the_labels_exceed_the_limit(tmp_path):
    """The labels exceed it first in the union of the files, and then in one file."""
    (directory := tmp_path / "data/w0/claims").mkdir(parents=True)
    frames = [create_rows(count, seed) for seed, count in enumerate((1500, 1500, 1500, 3000, 50))]
    for seed, frame in enumerate(frames):
        frame["model"] = frame.model.where(frame.grouped != "other", frame.model + f"-{seed}")
    frames[0].to_parquet(directory / "0.parquet")
    with run_cluster(tmp_path / "data", tmp_path / "state") as cluster:
        fit = cluster.client.fit("claims", f"claims ~ {TERM} + age")
        for index, frame in enumerate(frames[1:], 1):
            frame.to_parquet(directory / f"{index}.parquet")
            cluster.client.commit_dataset("claims")
            fit, rows = cluster.client.refit(fit), pd.concat(frames[: index + 1])
            assert_equal_prices(fit, rows)
            assert fit.result.merged_levels[0].row_count == (rows.grouped == "other").sum()
        assert cluster.client.evaluate(fit)["ratio"] == pytest.approx(1, abs=1e-3)
        assert fit.verify(cluster.client.recompute(fit)) == []
