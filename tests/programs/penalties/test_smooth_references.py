"""Smooth terms agree with mgcv's `gam` by REML, and with a dense fit at their strengths."""

import numpy as np
import pandas as pd
import pytest

import fewround
from fewround.model.design.saved import load_model
from fewround.results.curves import evaluate_variable
from tests.support.fremtpl import DATA_PATH, MISSING_MESSAGE
from tests.support.smooths import (
    FAMILIES,
    POINTS,
    REFERENCES,
    ROWS,
    fit_dense_smooths,
    load_references,
    predict_link,
)

CYCLE = "lower_bound=0, upper_bound=24"
POISSON_TERMS = {
    "curves": "fuel + s(age, k=12) + s(value) + s(exposure, k=5)",
    "tensor": "te(age, value, k=[7, 5])",
    "interaction": "s(age) + s(value) + ti(age, value)",
    "three_margins": "te(age, value, hour, k=4)",
    "cycle": f"s(hour, bs='cc', k=8, {CYCLE})",
    "cycle_of_range": "s(hour, bs='cc')",
    "cyclic_margin": (
        "te(age, hour, bs=['cr', 'cc'], k=[6, 7], lower_bound=[None, 0], upper_bound=[None, 24])"
    ),
    "credibility": "s(age) + C(district, credibility=auto)",
}
MODELS = {
    **{name: (f"claims ~ {x}", {"exposure": "exposure"}) for name, x in POISSON_TERMS.items()},
    **{
        name: (f"{response} ~ fuel + s(age) + te(value, hour, k=[5, 6])", options)
        for name, (response, options) in FAMILIES.items()
        if name != "poisson"
    },
    "no_intercept": ("margin ~ 0 + s(age)", {"family": "gaussian"}),
}
DENSE_TERMS = {"s(hour)": ["hour"], "te(age, value)": ["age", "value"]}


def compute_predictor_errors(fit, rows):
    """Return the standard errors of the predictors of a model whose terms are all smooth."""
    design = load_model(fit.result)[0]
    matrix = np.ones((len(rows), len(design.terms)))
    columns = {name: rows[name].to_numpy() for name in ("age", "value", "hour")}
    for term in design.terms:
        if term.variable_index is not None:
            variable = design.variables[term.variable_index]
            matrix[:, term.parameter_indices[0]] = evaluate_variable(variable, columns)
    return np.sqrt(np.sum(matrix @ fit.cov_params().to_numpy() * matrix, axis=1))


@pytest.mark.parametrize("name", MODELS)
def test_predictions_agree_with_mgcv(name):
    (formula, options), reference = MODELS[name], REFERENCES[name]
    fit = fewround.fit(ROWS, formula, **options)
    differences = (predict_link(fit, POINTS) - reference["predictors"]) / reference["errors"]
    assert np.abs(differences).max() < 0.02
    assert fit.edf == pytest.approx(reference["edf"], rel=0.02)


@pytest.mark.parametrize("name", ["tensor", "interaction", "cycle", "cyclic_margin"])
def test_standard_errors_agree_with_mgcv(name):
    fit = fewround.fit(ROWS, MODELS[name][0], exposure="exposure")
    errors = compute_predictor_errors(fit, POINTS)
    np.testing.assert_allclose(errors, REFERENCES[name]["errors"], rtol=0.01)


@pytest.mark.parametrize("family", FAMILIES)
@pytest.mark.parametrize("row_count", [400, 5000])
def test_fit_equals_the_dense_fit_at_its_strengths(family, row_count):
    (response, options), rows = FAMILIES[family], ROWS[:row_count]
    fit = fewround.fit(rows, f"{response} ~ s(hour) + te(age, value)", **options)
    dense = fit_dense_smooths(fit, rows, response, DENSE_TERMS)
    errors = dense.errors * np.sqrt(fit.scale)
    bound = fit.result.manifest.diagnostics.drift_bound
    assert np.abs((predict_link(fit, rows) - dense.predictors) / errors).max() < 2 * bound + 1e-4
    np.testing.assert_allclose(compute_predictor_errors(fit, rows), errors, rtol=0.01)
    assert fit.edf == pytest.approx(dense.edf, rel=0.03)  # the dense information is the expected
    if family in ("poisson", "logit"):
        assert np.abs(dense.reml_gradient).max() < 0.02


@pytest.mark.parametrize("family", FAMILIES)
@pytest.mark.parametrize("start_kind", ["reversed", "overfitted"])
def test_bad_start_gives_the_same_fit(family, start_kind):
    (response, options), rows = FAMILIES[family], ROWS[:3000]
    formula = f"{response} ~ s(hour) + te(age, value)"
    if start_kind == "reversed":
        other_rows = rows.assign(age=103 - rows.age, value=1 / rows.value, hour=23 - rows.hour)
        start = fewround.fit(other_rows, formula, **options)
    else:
        overfitted = f"{response} ~ s(hour, strength=1e-6) + te(age, value, strength=1e-6)"
        start = fewround.fit(rows[:300], overfitted, **options)
    fit, expected = (fewround.fit(rows, formula, start=x, **options) for x in (start, None))
    dense = fit_dense_smooths(expected, rows, response, DENSE_TERMS)
    differences = (predict_link(fit, rows) - dense.predictors) / dense.errors / np.sqrt(fit.scale)
    assert np.abs(differences).max() < 0.03


@pytest.mark.skipif(not DATA_PATH.exists(), reason=MISSING_MESSAGE)
def test_holdout_of_fremtpl_agrees_with_mgcv():
    """From its default start, mgcv ends at the lower of two maxima of REML."""
    default, reference = (load_references(f"fremtpl-{x}.json") for x in ("default", "straight"))
    assert reference["negative_reml"] < default["negative_reml"]
    rows = pd.read_parquet(DATA_PATH)
    smooths = "s(VehAge, k=12) + s(log(Density)) + te(DrivAge, BonusMalus, k=[8, 6])"
    formula, holdout = f"ClaimNb ~ Area + VehBrand + VehGas + {smooths}", "IDpol % 5 == 0"
    fit = fewround.fit(rows, formula, exposure="Exposure", holdout=holdout)
    assert fit.result.holdout.deviance == pytest.approx(default["holdout_deviance"], rel=1e-3)
    assert fit.result.holdout.deviance == pytest.approx(reference["holdout_deviance"], rel=1e-5)
    points = rows.query(holdout).iloc[reference["indices"]]
    differences = (predict_link(fit, points) - reference["predictors"]) / reference["errors"]
    assert np.abs(differences).max() < 0.02
