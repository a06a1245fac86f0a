"""`shape="auto"` with a penalty, with folds and with a holdout."""

import numpy as np
import pandas as pd
import pytest
from scipy import optimize, stats

import fewround

OPTIONS = {"family": "negative_binomial", "shape": "auto"}


def create_frame(seed, row_count=1000):
    generator = np.random.default_rng(seed)
    x, noise = generator.lognormal(size=(2, row_count))
    y = generator.poisson(0.6 * x**0.6 * generator.gamma(1.5, 1 / 1.5, row_count))
    level, fold = generator.zipf(1.4, row_count) % 25, np.arange(row_count) % 3
    return pd.DataFrame({"x": x, "noise": noise, "level": level, "fold": fold, "y": y})


def compute_log_likelihood(frame, means, shape):
    return stats.nbinom.logpmf(frame.y, shape, shape / (shape + means)).sum()


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize(
    "terms", ["bs(x, df=4) + C(level, credibility=10)", "x + I(x**2) + C(level, credibility=auto)"]
)
def test_shape_maximizes_the_likelihood_of_a_penalized_fit_to_a_skewed_column(terms, seed):
    frame = create_frame(seed)
    fit = fewround.fit(frame, f"y ~ {terms}", **OPTIONS)
    means = fit.predict(frame)
    expected = optimize.minimize_scalar(
        lambda shape: -compute_log_likelihood(frame, means, shape), bounds=(0.1, 50)
    ).x
    assert fit.result.model.shape == pytest.approx(expected, rel=0.005)


@pytest.mark.parametrize("slope", [-30.0, 30.0])
def test_shape_does_not_depend_on_a_start_with_outlying_means(slope):
    frame = create_frame(0)
    start = fewround.fit(frame[frame.x < 1].eval(f"y = exp({slope} * x)"), "y ~ x", family="gamma")
    fits = [fewround.fit(frame, "y ~ x", **OPTIONS, start=item) for item in (None, start)]
    assert fits[1].result.model.shape == pytest.approx(fits[0].result.model.shape, rel=0.005)


def test_held_out_log_likelihood_ranks_models_with_different_shapes():
    frame = create_frame(0, 6000)
    options = {**OPTIONS, "folds": 3, "fold_by": "level", "holdout": "fold == 0"}
    true, noise = (
        fewround.fit(frame, formula, **options) for formula in ("y ~ log(x)", "y ~ log(noise)")
    )
    assert true.result.holdout.log_likelihood > noise.result.holdout.log_likelihood + 100
    validations = true.result.cross_validation, noise.result.cross_validation
    assert validations[0].log_likelihood > validations[1].log_likelihood + 100
    text = true.summary()
    assert f"Cross-validated log-likelihood {validations[0].log_likelihood:,.2f}" in text
    assert f"rows: log-likelihood {true.result.holdout.log_likelihood:,.2f}" in text


@pytest.mark.parametrize("shape", ["auto", 0.7])
def test_held_out_log_likelihood_is_that_of_the_held_out_rows(shape):
    frame, formula = create_frame(1), "y ~ log(x)"
    options = {**OPTIONS, "shape": shape, "tolerance": 1e-4}
    result = fewround.fit(frame, formula, **options, folds=3, fold_by="fold").result
    total = 0.0
    for fold, rows in frame.groupby("fold"):
        fit = fewround.fit(frame, formula, **options, holdout=f"fold == {fold}")
        expected = compute_log_likelihood(rows, fit.predict(rows), fit.result.model.shape)
        assert fit.result.holdout.log_likelihood == pytest.approx(expected)
        assert fewround.evaluate(fit, frame)["log_likelihood"] == pytest.approx(expected)
        total += expected
    assert result.cross_validation.log_likelihood == pytest.approx(total, abs=0.05)
