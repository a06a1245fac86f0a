"""Every pair of model features gives right figures in each review, or a reasoned refusal."""

import itertools
import random
import re
import shlex

import numpy as np
import pandas as pd
import pytest
from scipy.special import xlogy

import fewround
from fewround import RefusalError
from tests.support.combinations import create_rows, refit_on_sources, verify_on_frame
from tests.support.rows import create_source

ROWS = create_rows(1500)
FOLDS = {"folds": 2, "fold_by": "household"}
FAMILIES = {
    "poisson": ("claims", {"exposure": "exposure"}),
    "probit": ("has_claim", {"family": "binomial", "link": "probit"}),
    "cloglog": ("has_claim", {"family": "binomial", "link": "cloglog", "offset": "log(exposure)"}),
    "gamma": ("cost", {"family": "gamma"}),
    "shape": ("counts", {"family": "negative_binomial", "shape": "auto", "exposure": "exposure"}),
}
TERMS = {
    "bs": "bs(age, df=4)",
    "cr": "cr(log(density), df=3)",
    "dates": "C(day)",
    "monotonic": "decreasing(bs(age, df=4))",
    "credibility": "C(power, credibility=auto)",
}
OPTIONS = {
    "model": {"covariance": "model"},
    "robust": {"covariance": "robust"},
    "cluster": {"cluster": "household"},
    "lasso": {"alpha": 3e-3, "l1_ratio": 1.0},
    "path": {"alpha": [1e-2, 1e-3], **FOLDS},
    "folds": FOLDS,
}
SELECTIONS = {
    "all": {},
    "zero_weights": {"weights": "frequency"},
    "holdout": {"where": "age > 20", "holdout": "policy % 5 == 0"},
}
DIMENSIONS = (FAMILIES, TERMS, OPTIONS, SELECTIONS, ["inline", "named"], ["1", "0"])


def cover_pairs():
    """Return few combinations that together have every pair of values of two dimensions."""
    cases = list(itertools.product(*DIMENSIONS))
    random.Random(0).shuffle(cases)
    pairs = {case: set(itertools.combinations(case, 2)) for case in cases}
    uncovered, selected = set().union(*pairs.values()), []
    while uncovered:
        selected.append(max(cases, key=lambda case: len(pairs[case] & uncovered)))
        uncovered -= pairs[selected[-1]]
    return selected


def get_expected_refusal(family, term, option):
    if option in ("robust", "cluster") and term in ("monotonic", "credibility"):
        return "ignore the bias"
    if option == "path" and (family == "shape" or term == "credibility"):
        return "needs a fixed credibility and a fixed shape"
    return None


def compute_deviance(fit, rows, response):
    model, y, mean = fit.result.model, rows[response], fit.predict(rows)
    match model.family:
        case "poisson":
            halves = xlogy(y, y / mean) - y + mean
        case "binomial":
            halves = -xlogy(y, mean) - xlogy(1 - y, 1 - mean)
        case "gamma":
            halves = y / mean - 1 - np.log(y / mean)
        case _:
            ratio = (y + model.shape) / (mean + model.shape)
            halves = xlogy(y, y / mean) - (y + model.shape) * np.log(ratio)
    return 2 * (halves * rows.get(model.weights, 1.0)).sum()


def check_figures(fit, response):
    result, rows = fit.result, ROWS
    if result.holdout:
        rows, held_out = ROWS.query("age > 20 and policy % 5 > 0"), "age > 20 and policy % 5 == 0"
        expected = compute_deviance(fit, ROWS.query(held_out), response)
        assert result.holdout.deviance == pytest.approx(expected)
    weights = rows.get(result.model.weights, pd.Series(1.0, rows.index))
    assert fit.deviance == pytest.approx(compute_deviance(fit, rows, response), rel=1e-4)
    ratio = weights @ rows[response] / (weights @ fit.predict(rows))
    assert result.actual_over_expected == pytest.approx(ratio, rel=1e-3)
    assert fit.df_resid == pytest.approx(np.count_nonzero(weights) - fit.edf)
    assert fit.aic + 2 * fit.llf == pytest.approx(2 * (fit.edf + bool(result.shape_estimate)))
    evaluation = fewround.evaluate(fit, ROWS, where=result.model.fitted_condition)
    assert evaluation["deviance"] == pytest.approx(fit.deviance, rel=1e-4)
    assert not re.search(r"\b(nan|None)\b", fit.render_report(evaluation) + fit.summary())


@pytest.mark.parametrize("case", cover_pairs(), ids="-".join)
def test_combination_is_right_or_refused(case):
    family, term, option, selection, naming, intercept = case
    response, options = FAMILIES[family]
    options = options | OPTIONS[option] | SELECTIONS[selection]
    smaller_formula, text = f"{response} ~ {intercept} + area", TERMS[term]
    formula = f"{smaller_formula} + {'extra' if naming == 'named' else text}"
    definitions = {"terms": {"extra": text}} if naming == "named" else {}
    if message := get_expected_refusal(family, term, option):
        with pytest.raises(RefusalError, match=message):
            fewround.fit(ROWS, formula, **options, **definitions)
        return
    fit = fewround.fit(ROWS, formula, **options, **definitions)
    assert verify_on_frame(fit, ROWS) == []
    check_figures(fit, response)

    tables = fit.get_rating_tables(per_value=True)
    is_biased = option in ("lasso", "path")
    assert fit.bse.isna().all() == tables.filter(like="lower").isna().all(axis=None) == is_biased
    assert ("relativity" in tables) == (family != "probit")

    smaller = fewround.fit(ROWS, smaller_formula, **options, start=fit, design_from=fit)
    has_test = option in ("model", "folds") and not fit.result.penalty
    assert bool(smaller.compare(fit)["deviance_test"]) == (has_test and family != "shape")
    if is_biased:
        with pytest.raises(RefusalError, match="not valid with alpha"):
            fewround.terms(fit, ROWS)
    else:
        change = fewround.terms(fit, ROWS)["terms"][-1]
        is_testable = option in ("model", "folds") and change["degrees_of_freedom"] > 0
        assert (change["p_value"] is not None) == is_testable
        # The smaller model has another shape, and the change includes that of the penalty.
        if family != "shape" and term != "credibility":
            expected = smaller.deviance - fit.deviance
            assert change["deviance_change"] == pytest.approx(expected, abs=0.03)

    check_refits(fit, formula, options | definitions)


def check_refits(fit, formula, options):
    """The second refit takes the first one's stored sums, if the model has any."""
    frames, refit = [ROWS], fit
    sources = [create_source(ROWS)]
    for seed in (1, 2):
        frames.append(create_rows(30, seed))
        sources.append(create_source(frames[-1]))
        refit = refit_on_sources(refit, sources)
    options = options | {"alpha": fit.result.model.alpha, "folds": None, "fold_by": None}
    pooled = fewround.fit(pd.concat(frames), formula, **options, design_from=fit, tolerance=1e-3)
    for name in ("nobs", "deviance", "null_deviance", "aic", "bic", "scale", "df_resid"):
        assert getattr(refit, name) == pytest.approx(getattr(pooled, name), rel=1e-3), name
    assert refit.pearson_chi2 == pytest.approx(pooled.pearson_chi2, rel=1e-2)
    assert list(refit.params) == pytest.approx(list(pooled.params), abs=5e-3)
    tolerance = 0.01 + 5 * (refit.result.sketch_error or 0)
    assert list(refit.bse) == pytest.approx(list(pooled.bse), rel=tolerance, abs=1e-3, nan_ok=True)
    assert bool(refit.result.holdout) == bool(pooled.result.holdout)
    assert "Coefficients" in fit.render_comparison(refit)


@pytest.mark.parametrize(
    ("earlier", "later"),
    [
        ("C(fuel)", "C(area)"),
        ("C(area)", "age"),
        ("C(power)", "C(age // 20 + 4, fallback=5)"),
        ("poly(age, 2)", "poly(density, 2)"),
        ("bs(age, df=4)", "bs(density, df=4)"),
    ],
)
def test_redefined_name_takes_nothing_from_the_earlier_fit(earlier, later):
    first, expected = (fewround.fit(ROWS, "claims ~ t", terms={"t": x}) for x in (earlier, later))
    fit = fewround.fit(ROWS, "claims ~ t", terms={"t": later}, design_from=first, start=first)
    assert fit.params.to_dict() == pytest.approx(expected.params.to_dict(), abs=0.01)
    assert fit.deviance == pytest.approx(expected.deviance, abs=0.01)


def test_name_keeps_its_levels_when_its_definition_gains_a_fallback():
    first = fewround.fit(ROWS, "claims ~ t", terms={"t": "C(area)"}, where="area != 'D'")
    terms = {"t": "C(area, fallback='B')"}
    fit = fewround.fit(ROWS, "claims ~ t", terms=terms, design_from=first)
    assert list(fit.params.index) == ["Intercept", "t[T.B]", "t[T.C]"]


def test_tables_of_a_holdout_fit_name_the_evaluation_that_they_need():
    fit = fewround.fit(ROWS, "claims ~ area", where="area != 'A'", holdout="age > 60")
    with pytest.raises(RefusalError, match="with --where") as refusal:
        fit.get_rating_tables(fewround.evaluate(fit, ROWS))
    (where,) = shlex.split(str(refusal.value).partition("--where")[2].removesuffix("."))
    tables = fit.get_rating_tables(fewround.evaluate(fit, ROWS, where=where))
    assert tables.exposure.sum() == fit.nobs


def test_recomputation_without_the_cluster_column_is_refused():
    fit = fewround.fit(ROWS, "claims ~ area", cluster="household")
    with pytest.raises(RefusalError, match="household"):
        verify_on_frame(fit, ROWS.drop(columns="household"))
