"""`credibility=auto` finds the maximum of REML, at any size and from any start or row order."""

import numpy as np
import pandas as pd
import pytest
from scipy.optimize import minimize

import fewround
from tests.support.extended_precision import fit_reference
from tests.support.nested_models import create_nested_model, measure_drift
from tests.support.wide_models import create_sparse_rows

FORMULA = "claims ~ C(region, credibility=auto) * year"


def create_totals(seed, claim_count, trend_deviation):
    generator = np.random.default_rng(seed)
    region, time = np.indices((5, 4)).reshape(2, -1)
    levels, trends = generator.normal(size=(2, 5)) * [[0.3], [trend_deviation]]
    frame = pd.DataFrame({"region": region, "year": 2015 + 3 * time, "exposure": claim_count / 20})
    rates = np.exp(levels[region] + trends[region] * (frame.year - 2020))
    return frame.assign(claims=generator.poisson(frame.exposure * rates))


@pytest.mark.parametrize("claim_count", [2e4, 4e8])
@pytest.mark.parametrize("has_free_levels", [False, True])
def test_strengths_of_trends_by_region(claim_count, has_free_levels):
    frame = create_totals(0, claim_count, 0.05)
    formula = "claims ~ C(region) + year + C(region, credibility=auto):year"
    fit = fewround.fit(frame, formula if has_free_levels else FORMULA, exposure="exposure")
    levels, year = np.eye(5)[frame.region], frame.year.to_numpy()[:, None]
    matrix = np.c_[levels * year, levels[:, int(has_free_levels) :], np.ones(len(frame)), year]

    def compute_criterion(logs):
        ridge_weights = np.pad(np.exp(logs).repeat(5), (0, matrix.shape[1] - 5 * len(logs)))
        rates = frame.claims / frame.exposure
        return fit_reference(matrix, rates, frame.exposure, ridge_weights).reml_criterion

    true_logs = -2 * np.log([0.05] if has_free_levels else [0.05, 0.05 * 2020])
    expected = np.exp(minimize(compute_criterion, true_logs).x)
    strengths = [entry.strength for entry in fit.result.penalty.credibility]
    np.testing.assert_allclose(strengths[::-1], expected, rtol=0.01)


def check_agreement(first, second):
    np.testing.assert_allclose(first.bse, second.bse, rtol=0.02)
    assert (np.abs(first.params - second.params) / first.bse).max() < 0.02


@pytest.mark.parametrize("seed", range(6))
def test_flat_criterion_gives_one_answer(seed):
    frame = create_totals(seed, 4e4, 0.0)
    first = fewround.fit(frame, FORMULA, exposure="exposure")
    check_agreement(first, fewround.fit(frame, FORMULA, exposure="exposure", start=first))
    check_agreement(first, fewround.fit(frame[::-1], FORMULA, exposure="exposure"))


@pytest.mark.parametrize("seed", [54, 62, 152])
def test_sparse_levels_do_not_depend_on_the_start(seed):
    generator, formula = np.random.default_rng(seed), "y ~ C(level, credibility={})"
    frame = pd.DataFrame({"level": generator.integers(0, 100, 500)})
    frame["y"] = (generator.random(500) < 0.1).astype(int)
    first, start = (
        fewround.fit(frame, formula.format(x), family="binomial") for x in ("auto", 0.1)
    )
    check_agreement(
        first, fewround.fit(frame, formula.format("auto"), family="binomial", start=start)
    )


def test_overshoot_of_the_pilot_does_not_remove_all_shrinkage():
    """At saturated levels, the quadratic model predicts a decrease of 10⁵ times the deviance."""
    rows = create_sparse_rows(18_000, (150, 100), (1.5, 1.5), period_count=60, rate=0.03)
    rows = rows.assign(make=rows.vehicle // 20, age=(rows.age + 10) % 72)
    model = create_nested_model(rows, "has_claim", "s(age)", is_crossed=True)
    dense, wide = (
        fewround.fit(rows, formula, **model.options)
        for formula in (model.dense_formula, model.wide_formula)
    )
    assert measure_drift(dense, wide) < 0.05
