"""Errors and tests at the active constraints, against statsmodels with those as equations."""

import numpy as np
import pandas as pd
import pytest
from scipy.interpolate import BSpline, PPoly
from scipy.linalg import null_space
from scipy.stats import chi2

import fewround
from tests.support.combinations import verify_on_frame
from tests.support.fits import MODELS, create_policies, fit_statsmodels

POLICIES = create_policies().assign(band=lambda frame: frame.age // 6)


def fit_frame(family, terms, frame=POLICIES):
    response, settings = MODELS[family]
    return fewround.fit(frame, f"{response} ~ {terms}", family=family, tolerance=1e-4, **settings)


def get_term_test(fit, name):
    return next((test for test in fit.result.term_tests if test.term == name), None)


@pytest.mark.parametrize("family", MODELS)
@pytest.mark.parametrize("term", ["decreasing(C(band))", "fused(C(band), groups=4)"])
def test_errors_are_those_of_the_model_with_merged_levels(family, term):
    frame = POLICIES.assign(band=POLICIES.band.replace({3: 4, 4: 3, 8: 11, 11: 8}))
    fit = fit_frame(family, f"{term} + area + log(density)", frame)
    effects, errors = (x.filter(like=term).to_numpy() for x in (fit.params, fit.bse))
    groups = np.cumsum(np.diff(effects, prepend=0) != 0)
    frame["merged"] = np.append(0, groups)[frame.band - 3]
    expected = fit_statsmodels(frame, family, "C(merged) + area + log(density)")
    by_group = np.append(0, expected.bse.filter(like="merged"))
    assert list(errors) == pytest.approx(list(by_group[groups]), rel=2e-3, abs=0)
    for name in ("Intercept", "area[T.C]", "log(density)"):
        assert fit.bse[name] == pytest.approx(expected.bse[name], rel=2e-3)
    (entry,) = fit.result.penalty.constraints
    assert (entry.term, entry.free_count, entry.coefficient_count) == (term, groups[-1], 11)
    assert entry.free_count < 11
    values = expected.params.filter(like="merged")
    statistic = values @ np.linalg.solve(
        expected.cov_params().loc[values.index, values.index], values
    )
    if term.startswith("fused"):
        assert get_term_test(fit, term) is None
    else:
        test = get_term_test(fit, term)
        assert (test.statistic, test.degrees_of_freedom) == (
            pytest.approx(statistic, 5e-3),
            len(values),
        )
        assert test.p_value == pytest.approx(chi2.sf(test.statistic, len(values)))
    assert not verify_on_frame(fit, frame)


def test_inactive_constraints_leave_the_unconstrained_errors():
    terms = "{}(cut(age, [0, 40, 65, inf])) + {}(log(density)) + {}(C(area){})"
    fit = fit_frame("gamma", terms.format("decreasing", "increasing", "bounded", ", lower=-1"))
    expected = fit_frame("gamma", "cut(age, [0, 40, 65, inf]) + log(density) + C(area)")
    assert list(fit.bse) == pytest.approx(list(expected.bse), rel=1e-3)
    statistics = [[test.statistic for test in x.result.term_tests] for x in (fit, expected)]
    assert statistics[0] == pytest.approx(statistics[1], rel=2e-3)
    assert "No constraint is active" in fit.summary()
    assert "unconstrained" not in fit.summary()


@pytest.mark.parametrize("term", ["increasing(age)", "increasing(bs(age, df=6))"])
def test_term_that_its_constraints_remove_has_no_error_or_test(term):
    fit, expected = (fit_frame("gamma", terms) for terms in (f"area + {term}", "area"))
    assert list(fit.bse[:4]) == pytest.approx(list(expected.bse), rel=1e-3)
    assert not fit.bse[4:].any()
    test = get_term_test(fit, term)
    assert (test.degrees_of_freedom, test.p_value) == (0, None)
    for text in (fit.summary(), fit.render_report()):
        assert "Standard errors and tests are at the active constraints" in text
        assert "unconstrained standard errors" in text
    assert not verify_on_frame(fit, POLICIES)


@pytest.mark.parametrize("phase", [0, 3])
@pytest.mark.parametrize("seed", range(6))
def test_curve_is_flat_wherever_the_fitted_one_is(seed, phase):
    generator = np.random.default_rng(seed)
    x = np.append(generator.random(3000), [0, 1])
    frame = pd.DataFrame(
        {"x": x, "y": x + 0.3 * np.sin(9 * x + phase) + generator.normal(0, 0.5, len(x))}
    )
    knots = np.linspace(0, 1, 5 + seed)
    term = f"bs(x, knots={knots[1:-1].tolist()})"
    fit = fewround.fit(frame, f"y ~ increasing({term})", family="gaussian")
    spline = BSpline(np.pad(knots, 3, "edge"), np.eye(len(knots) + 2), 3)
    slope = PPoly.from_spline((spline.t, np.append(0, fit.params[1:]), 3)).derivative()
    points = np.append(
        np.linspace(0, 1, 6 * len(knots) - 5), slope.derivative().roots(False, False)
    )
    points = points[np.isfinite(points)]
    rows = spline(points[slope(points) < 1e-7], 1)
    rows[:, 0], matrix = 0, spline(x)
    matrix[:, 0] = 1
    basis = null_space(rows, 1e-7)
    assert fit.result.penalty.constraints[0].free_count == basis.shape[1] - 1 < len(knots) + 1
    covariance = basis @ np.linalg.inv(basis.T @ matrix.T @ matrix @ basis) @ basis.T
    assert list(fit.bse) == pytest.approx(
        list(np.sqrt(fit.scale * covariance.diagonal())), 1e-3, 1e-8
    )
    assert not verify_on_frame(fit, frame)
    # With a Gaussian response, the Wald statistic is the decrease of the deviance.
    statistic = (fit.null_deviance - fit.deviance) / fit.scale
    assert fit.result.term_tests[-1].statistic == pytest.approx(statistic, rel=1e-4)


def test_credibility_keeps_its_posterior_errors_beside_a_constraint():
    terms = "C(area, credibility=50) + C(code, credibility=auto)"
    fit, expected = (fit_frame("poisson", terms + x) for x in (" + increasing(age)", ""))
    assert list(fit.bse[:-1]) == pytest.approx(list(expected.bse), rel=5e-3)
    assert "posterior intervals at the active constraints" in fit.render_report()


def test_tied_levels_have_no_shift_in_a_comparison():
    first = fit_frame("poisson", "increasing(C(band, Treatment(7)))")
    second = fit_frame("poisson", "C(band)")
    for pair in ((first, second), (second, first)):
        shifts = pair[0].compare(pair[1]).coefficients["shift"].dropna()
        assert shifts.abs().max() < 50


def test_comparison_lists_a_coefficient_that_left_its_bound_first():
    first = fit_frame("poisson", "bounded(area, upper=0.3) + age")
    page = first.render_comparison(fit_frame("poisson", "area + age + log(density)"))
    table = page[page.index('<section id="coefficients">') :]
    assert table.index("[T.D]") < min(table.index("[T.B]"), table.index("Intercept"))


def test_wrong_error_fails_the_recomputation():
    fit = fit_frame("poisson", "decreasing(C(band))")
    assert any(
        "standard error" in x
        for x in verify_on_frame(fit, POLICIES.assign(exposure=POLICIES.exposure * 1.5))
    )
