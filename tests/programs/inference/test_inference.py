"""Every reported figure against statsmodels on the pooled rows."""

import json

import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
from formulaic import model_matrix

from fewround.protocol.specification import FitOptions
from tests.support import fremtpl
from tests.support.fits import create_statsmodels_family
from tests.support.portfolios import (
    FAMILY_FIELDS,
    FORMULA,
    create_frame,
    fit_blocks,
    get_values,
    split_rows,
)


def fit_statsmodels(frame, formula, family, weights=None, offset=None, scale=None):
    response, matrix = model_matrix(formula, frame)
    model = sm.GLM(
        response.to_numpy()[:, 0],
        matrix,
        create_statsmodels_family(family),
        var_weights=weights and frame[weights],
        offset=offset and frame[offset],
    )
    return model.fit(tol=1e-12, scale=scale), matrix.model_spec.term_indices


@pytest.mark.parametrize("layout", ["skewed", "partitioned"])
@pytest.mark.parametrize("family", FAMILY_FIELDS)
def test_figures_match_statsmodels(family, layout):
    frame = create_frame(family)
    is_skewed = layout == "skewed"
    blocks = split_rows(frame) if is_skewed else [block for _, block in frame.groupby("a")]
    formula = FORMULA if is_skewed else "y ~ C(a) + C(b) * x + z + I(z ** 2)"
    roles = {"weights": "w", "offset": "o"} if is_skewed else {}
    check_figures(frame, blocks, formula, family, **roles)


@pytest.mark.skipif(not fremtpl.DATA_PATH.exists(), reason=fremtpl.MISSING_MESSAGE)
@pytest.mark.parametrize("family", FAMILY_FIELDS)
def test_figures_of_fremtpl_match_statsmodels(family):
    """The file has no claim amounts, so gamma fits the frequency of policies with a claim."""
    frame = pd.read_parquet(fremtpl.DATA_PATH)[::4].copy()  # all rows take statsmodels a minute
    frame["log_exposure"] = np.log(frame.Exposure)
    frequency = frame.ClaimNb / frame.Exposure
    response, roles = {
        "poisson": (frame.ClaimNb, {"offset": "log_exposure"}),
        "negative_binomial": (frame.ClaimNb, {"offset": "log_exposure"}),
        "binomial": (frame.ClaimNb.clip(upper=1), {"offset": "log_exposure"}),
    }.get(family, (frequency, {"weights": "Exposure"}))
    frame = frame.assign(y=response)
    frame = frame[frame.y > 0] if family == "gamma" else frame
    blocks = [block for _, region in frame.groupby("Region") for block in split_rows(region)]
    formula = "y ~ C(Area) + C(VehGas) + VehAge + BonusMalus + log(Density)"
    check_figures(frame, blocks, formula, family, **roles)


def check_figures(frame, blocks, formula, family, **roles):
    expected, term_indices = fit_statsmodels(frame, formula, family, **roles)

    result = fit_blocks(blocks, formula, family, options=FitOptions(tolerance=1e-5), **roles)

    json.dumps(result, allow_nan=False)
    assert list(get_values(result, "name")) == list(expected.params.index)
    assert np.abs((get_values(result, "estimate") - expected.params) / expected.bse).max() < 1e-5
    intervals = expected.conf_int()
    for field, values in {
        "standard_error": expected.bse,
        "statistic": expected.tvalues,
        "p_value": expected.pvalues,
        "lower": intervals[0],
        "upper": intervals[1],
    }.items():
        assert get_values(result, field) == pytest.approx(values.to_numpy(), rel=1e-3, abs=1e-4)
    relativities = (
        [None] * len(expected.params) if family == "gaussian" else np.exp(expected.params)
    )
    assert list(get_values(result, "relativity")) == pytest.approx(list(relativities))
    assert np.allclose(result["covariance"], expected.cov_params(), rtol=2e-3, atol=1e-6)
    assert result["deviance"] == pytest.approx(expected.deviance, rel=1e-8)
    assert result["null_deviance"] == pytest.approx(expected.null_deviance, rel=1e-6)
    assert result["pearson_chi2"] == pytest.approx(expected.pearson_chi2, rel=1e-4)
    assert result["dispersion"] == pytest.approx(expected.scale, rel=1e-4)
    assert result["residual_degrees_of_freedom"] == expected.df_resid
    scale = result["likelihood_dispersion"]
    log_likelihood = expected.model.loglike(expected.params, scale=scale)
    assert result["log_likelihood"] == pytest.approx(log_likelihood, rel=1e-7)
    for field, penalty in (("aic", 2), ("bic", np.log(len(frame)))):
        criterion = penalty * len(expected.params) - 2 * log_likelihood
        assert result[field] == pytest.approx(criterion, rel=1e-7)
    weights = expected.model.var_weights
    ratio = (weights @ expected.model.endog) / (weights @ expected.mu)
    assert result["actual_over_expected"] == pytest.approx(ratio, rel=1e-6)
    assert [test["term"] for test in result["term_tests"]][1:] == list(map(str, term_indices))[1:]
    for test, indices in zip(result["term_tests"], term_indices.values(), strict=True):
        wald = expected.wald_test(np.eye(len(expected.params))[indices], scalar=True)
        assert test["degrees_of_freedom"] == len(indices)
        assert test["statistic"] == pytest.approx(wald.statistic, rel=2e-3, abs=1e-4)
        assert test["p_value"] == pytest.approx(wald.pvalue, abs=1e-4)


def test_quasi_poisson_scales_standard_errors_only():
    frame = create_frame("negative_binomial")
    expected, _ = fit_statsmodels(frame, FORMULA, "poisson", scale="X2")

    result = fit_blocks(split_rows(frame), dispersion="pearson")

    assert result["dispersion"] == pytest.approx(expected.scale, rel=1e-3)
    assert result["dispersion"] > 1.2
    assert get_values(result, "standard_error") == pytest.approx(expected.bse.to_numpy(), rel=0.01)
    assert result["log_likelihood"] == pytest.approx(fit_blocks([frame])["log_likelihood"])


@pytest.mark.parametrize("family", ["poisson", "gamma", "tweedie", "gaussian"])
def test_rows_with_zero_weight_are_not_observations(family):
    frame = create_frame(family)
    frame.loc[::4, "w"] = 0.0
    observations = frame[frame.w > 0]
    expected, _ = fit_statsmodels(observations, FORMULA, family, weights="w", scale="X2")

    result = fit_blocks(split_rows(frame), family=family, weights="w", dispersion="pearson")

    assert result["residual_degrees_of_freedom"] == expected.df_resid
    assert result["dispersion"] == pytest.approx(expected.scale, rel=1e-3)
    assert get_values(result, "standard_error") == pytest.approx(expected.bse.to_numpy(), rel=0.01)
    penalty = result["bic"] + 2 * result["log_likelihood"]
    assert penalty == pytest.approx(np.log(len(observations)) * len(expected.params))


@pytest.mark.parametrize("weight", [0.0, 1.0])
def test_rows_without_exposure_change_only_the_row_count(weight):
    frame = create_frame("tweedie")
    empty_rows = frame[:500].assign(y=0.0, e=0.0, w=weight)
    fields = {"exposure": "e", "weights": "w", "options": FitOptions(tolerance=1e-5)}

    expected = fit_blocks([frame], family="tweedie", **fields)
    result = fit_blocks([frame, empty_rows], family="tweedie", **fields)

    assert result["row_count"] == expected["row_count"] + 500
    for field in ("deviance", "null_deviance", "dispersion", "bic", "residual_degrees_of_freedom"):
        assert result[field] == pytest.approx(expected[field], rel=1e-5)
