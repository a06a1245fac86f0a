"""`bounded()`, against the optimality conditions on a dense matrix and against SciPy."""

import math

import numpy as np
import pytest
from formulaic import model_matrix
from scipy.optimize import minimize

import fewround
from fewround import RefusalError
from fewround.model.design.kinks import Kinks
from fewround.programs.newton.active_set import minimize_kinked_quadratic
from tests.support.combinations import refit_on_sources, verify_on_frame
from tests.support.fits import MODELS, create_policies, fit_statsmodels, split_frame

POLICIES = create_policies()
TERMS = (
    "bounded(C(area), lower=log(0.8), upper=0.3) + bounded(log(density), upper=0.05)"
    " + bounded(age, -0.03, -0.002) + fuel"
)
LOWER = np.array([-np.inf, *[math.log(0.8)] * 3, -np.inf, -0.03, -np.inf])
UPPER = np.array([np.inf, 0.3, 0.3, 0.3, 0.05, -0.002, np.inf])


@pytest.mark.parametrize("family", MODELS)
def test_estimate_is_the_constrained_maximum(family):
    response, settings = MODELS[family]
    fit = fewround.fit(POLICIES, f"{response} ~ {TERMS}", family=family, tolerance=1e-4, **settings)
    model = fit_statsmodels(POLICIES, family, "C(area) + log(density) + age + fuel").model
    estimate = fit.params.to_numpy()
    assert ((estimate >= LOWER) & (estimate <= UPPER)).all()
    sides = 1 * (estimate == UPPER) - (estimate == LOWER)
    assert list(sides[2:6]) == [-1, 1, 1, 0]
    score = model.score(estimate, scale=fit.scale)
    information = -model.hessian(estimate, scale=fit.scale, observed=False)
    covariance = np.linalg.inv(information[np.ix_(sides == 0, sides == 0)])
    errors = np.sqrt(covariance.diagonal())
    assert (score * sides)[sides != 0].min() > 0
    assert np.abs(covariance @ score[sides == 0] / errors).max() < 2e-4
    assert list(fit.bse[sides == 0]) == pytest.approx(list(errors), rel=2e-3)
    assert not fit.bse[sides != 0].any()
    assert not verify_on_frame(fit, POLICIES)


@pytest.mark.parametrize("seed", range(40))
def test_active_set_method_reaches_the_minimum(seed):
    generator, size = np.random.default_rng(seed), 12
    root = generator.normal(size=(size, size + 2)) * generator.lognormal(0, 1, (size, 1))
    matrix, score, origin = root @ root.T, generator.normal(0, 8, size), generator.normal(size=size)
    ends = np.sort(generator.choice([-np.inf, -0.7, -0.2, 0, 0.1, 0.9, np.inf], (2, size)), axis=0)
    lower, upper = np.minimum(ends[0], 0.9), np.maximum(ends[1], -0.7)
    weights = generator.choice([0, 0, 1, 5], size).astype(float)
    start = generator.normal(size=size)
    point = minimize_kinked_quadratic(matrix, score, origin, Kinks(weights, lower, upper), start)

    def compute_objective(parts):
        change = parts[:size] - parts[size:] - origin
        gradient = matrix @ change - score
        value = change @ (gradient - score) / 2 + np.tile(weights, 2) @ parts
        return value, np.append(gradient + weights, weights - gradient)

    bounds = np.maximum([np.append(lower, -upper), np.append(upper, -lower)], 0).T
    expected = minimize(compute_objective, bounds[:, 0], jac=True, bounds=bounds, tol=1e-14)
    assert ((point >= lower) & (point <= upper)).all()
    assert compute_objective(np.maximum(np.append(point, -point), 0))[0] <= expected.fun + 1e-9


def test_bounds_apply_to_shrunk_coefficients():
    term = "bounded(C(area, credibility=100), lower=-0.2, upper=0.2)"
    fit = fewround.fit(POLICIES, f"claims ~ {term}", exposure="exposure", tolerance=1e-4)
    matrix = np.c_[np.ones(len(POLICIES)), model_matrix("0 + area", POLICIES)]
    estimate = fit.params.to_numpy()
    score = (POLICIES.claims - POLICIES.exposure * np.exp(matrix @ estimate)) @ matrix
    score -= np.append(0, 100 * estimate[1:])
    assert list(estimate[3:]) == [-0.2, 0.2]
    assert list(score[:3]) == pytest.approx([0, 0, 0], abs=0.02)
    assert score[3] < -1 < 1 < score[4]


def test_lower_bound_gives_a_level_without_claims_an_estimate():
    frame = POLICIES.assign(claims=POLICIES.claims * (POLICIES.area != "D"))
    fit = fewround.fit(frame, "claims ~ bounded(area, lower=log(0.5))", exposure="exposure")
    assert fit.params.iloc[-1] == math.log(0.5)
    assert "at least -0.69315 (relativity at least 0.5)" in fit.summary()
    assert "relativity at least 0.5" in fit.render_report()
    with pytest.raises(RefusalError) as error:
        fewround.fit(frame, "claims ~ bounded(area, upper=1)", exposure="exposure")
    assert error.value.reason.code == "separation"


def test_refit_keeps_the_bounds():
    first = fewround.fit(POLICIES[:3000], f"claims ~ {TERMS}", exposure="exposure")
    refit = refit_on_sources(first, split_frame(POLICIES))
    expected = fewround.fit(POLICIES, f"claims ~ {TERMS}", exposure="exposure")
    assert ((refit.params - expected.params).abs() <= 0.02 * expected.bse).all()


@pytest.mark.parametrize(
    ("formula", "message"),
    [
        ("claims ~ bounded(area)", "needs lower, upper or both"),
        ("claims ~ bounded(area, -inf, inf)", "needs lower, upper or both"),
        ("claims ~ bounded(area, lower=1e200)", "needs lower, upper or both"),
        ("claims ~ bounded(area, lower=0.1, upper=0.1)", "lower must be less than upper"),
        ("claims ~ bounded(area, lower='a')", "expected a number"),
        ("claims ~ bounded(area, lower=log(0))", "needs a positive number"),
        ("claims ~ bounded(area, lower=1 / 2)", r"a number, or log\(\) of a number"),
        ("claims ~ bounded(area, minimum=0)", "expected bounded"),
        ("claims ~ bounded(C(area), 0.8, 1.25)", r"write lower=log\(0.8\), upper=log\(1.25\)"),
        ("claims ~ bounded(bs(age, df=4), 0)", "one factor, number or cut"),
        ("claims ~ bounded(increasing(age), 0)", "without another constraint"),
        ("claims ~ increasing(bounded(age, 0))", "a monotonic term is one factor"),
        ("claims ~ fused(bounded(C(power), 0), groups=2)", "without another penalty"),
        ("claims ~ bounded(area, 0):age", "cannot be part of an interaction"),
        ("bounded(claims, 0) ~ age", "the response must be a number"),
        ("claims ~ bounded(C(policy % 2500), -1, 1)", "a bounded term"),
    ],
)
def test_invalid_term_is_refused(formula, message):
    with pytest.raises(RefusalError, match=message):
        fewround.fit(POLICIES, formula)
