"""A monotonic spline is the best one that never falls, whether or not its coefficients do."""

import numpy as np
import pandas as pd
import pytest
from scipy.interpolate import BSpline
from scipy.optimize import LinearConstraint, minimize
from scipy.signal import argrelmin

import fewround
from tests.support.panels import recompute_panel
from tests.support.rows import create_source

ORACLE_PRECISION = 1e-3  # in standard errors: it constrains the slope only on a grid


def fit_with_constraints(matrix, response, family, constraints, slopes):
    """Return the least deviance / 2 + `slopes` @ b with `constraints` @ b >= 0, and that b."""

    def evaluate_objective(point):
        predictors = matrix @ point
        means = predictors if family == "gaussian" else np.exp(predictors)
        losses = (response - means) ** 2 / 2
        if family == "poisson":
            losses = response * (np.log(np.maximum(response, 1)) - predictors - 1) + means
        gradient = (means - response) @ matrix + slopes
        return (losses.sum() + slopes @ point) / len(matrix), gradient / len(matrix)

    options = {"constraints": LinearConstraint(constraints, 0), "method": "SLSQP", "tol": 1e-13}
    start = np.zeros(matrix.shape[1])
    result = minimize(evaluate_objective, start, jac=True, options={"maxiter": 1000}, **options)
    return result.fun * len(matrix), result.x


def measure_drift(family, sign, alpha, seed, row_count=4000):
    """Check a fit's objective. Return its drift from the reference, and its diagnostics."""
    generator, degree = np.random.default_rng(seed), 3 + seed % 2
    knots = [0.5] if seed < 3 else [0.2, 0.4, 0.6, 0.8]
    x = np.linspace(0, 1, row_count)
    level = np.minimum(generator.poisson(2 * x), 3)
    effects = [3 * (x - 0.3) ** 3, x + 0.3 * np.sin(9 * x), 1.0 * (x > 0.5)][seed % 3]
    effects = sign * (effects + np.array([0, 0.1, 0, 0.2])[level])
    y = (
        generator.poisson(np.exp(2 + effects))
        if family == "poisson"
        else generator.normal(effects, 0.3)
    )
    direction, frame = "increasing" if sign > 0 else "decreasing", pd.DataFrame({"x": x, "y": y})
    formula = f"y ~ {direction}(bs(x, knots={knots}, degree={degree})) + {direction}(C(level))"
    options = {"alpha": alpha, "l1_ratio": 1.0} if alpha else {}
    fit = fewround.fit(frame.assign(level=level), formula, family=family, **options)

    assert np.diff(sign * fit.predict(frame.assign(level=0))).min() > -1e-10
    curves = BSpline(
        np.pad([0, *knots, 1], degree, "edge"), np.eye(len(knots) + degree + 1)[:, 1:], degree
    )
    matrix = sign * np.c_[np.ones(len(x)), np.eye(4)[level, 1:], curves(x)]
    identity = np.eye(matrix.shape[1])
    rows = [np.diff(identity[1:4], axis=0), identity[1 : None if alpha else 2]]
    points, grid = np.linspace(0, 1, 101), np.linspace(0, 1, 200_001)
    grid_slopes = curves(grid, 1)
    for width in (1e-2, 1e-3, 1e-4, 5e-5):  # add constraints around the slope's local minima
        rows.append(np.pad(curves(points, 1), ((0, 0), (4, 0))))
        expected, estimate = fit_with_constraints(
            matrix, y, family, np.vstack(rows), alpha * len(x) * (1 - identity[0])
        )
        minima = grid[argrelmin(np.minimum(grid_slopes @ estimate[4:], -1e-12))]
        points = np.add.outer(minima, np.linspace(-width, width, 41)).ravel().clip(0, 1)
    actual = fit.result.deviance / 2 + alpha * len(x) * np.abs(fit.params[1:]).sum()
    assert actual == pytest.approx(expected, abs=0.02)
    names = ["Intercept", *(x for term in ("level", "bs(") for x in fit.params.index if term in x)]
    weights = np.exp(matrix @ estimate) if family == "poisson" else 1 / fit.result.dispersion
    standard_errors = np.sqrt(np.linalg.inv(matrix.T * weights @ matrix).diagonal())
    drift = np.abs(fit.params[names] - sign * estimate) / standard_errors
    return drift.max(), fit.result.manifest.diagnostics


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("alpha", [0, 1e-4])
@pytest.mark.parametrize(("family", "sign"), [("gaussian", 1), ("poisson", -1)])
def test_curve_beside_a_monotonic_factor_is_the_constrained_minimum(family, sign, alpha, seed):
    drift, diagnostics = measure_drift(family, sign, alpha, seed)
    assert max(drift, diagnostics.drift_bound) <= diagnostics.tolerance
    assert diagnostics.round_count <= 2


def test_drift_bound_covers_a_curve_whose_slope_touches_zero():
    drift, diagnostics = measure_drift("gaussian", 1, alpha=0, seed=1, row_count=400_000)
    assert drift - ORACLE_PRECISION <= diagnostics.drift_bound


@pytest.mark.parametrize("tangency", [0.3137, 0.5, 0.50002, 0.9])
@pytest.mark.parametrize(("degree", "is_refined"), [(3, True), (4, True), (5, True), (3, False)])
def test_drift_bound_covers_the_distance_to_a_known_minimum(
    monkeypatch, degree, tangency, is_refined
):
    """The residual's score is a multiple of the constraint at `tangency`, as optimality needs."""
    if not is_refined:
        monkeypatch.setattr("fewround.programs.newton.monotonic_curves._REFINEMENT_LIMIT", 1)
    x = np.linspace(0, 1, 2000)
    curves = BSpline(np.pad([0, 0.5, 1], degree, "edge"), np.eye(degree + 2), degree)
    basis, triangle = np.linalg.qr(curves(x))
    normal = basis @ np.linalg.solve(triangle.T, curves(tangency, 1))
    noise = np.random.default_rng(0).normal(size=len(x))
    expected = 300 * (x - tangency) ** 3
    y = expected - 40 * normal / np.linalg.norm(normal) + noise - basis @ (noise @ basis)
    frame = pd.DataFrame({"x": x, "y": y})
    formula = f"y ~ increasing(bs(x, knots=[0.5], degree={degree}))"
    fit = fewround.fit(frame, formula, family="gaussian")
    drift = np.linalg.norm(fit.predict(frame) - expected) / np.sqrt(fit.result.dispersion)
    drift_bound = fit.result.manifest.diagnostics.drift_bound
    assert drift <= drift_bound <= (1e-5 if is_refined else 0.01)


def test_fold_without_the_largest_values_converges():
    generator = np.random.default_rng(3)
    x, count = generator.lognormal(9, 2, 2000), generator.poisson(0.6, 2000)
    y = generator.poisson(0.2 * (x / 8000) ** 0.1 * (1 + 0.2 * count))
    frame = pd.DataFrame({"x": x, "y": y, "id": np.arange(2000)})
    fit = fewround.fit(frame, "y ~ increasing(bs(x, df=5))", folds=5, fold_by="id")
    for fold in fit.result.cross_validation.folds:
        assert fold.drift_bound <= 10 * fit.result.manifest.diagnostics.tolerance


@pytest.mark.parametrize("count", [0, 3])
@pytest.mark.parametrize(("degree", "value"), [(3, 1e8), (3, 999_999_999), (3, 1e12), (4, 1e9)])
def test_spline_with_one_distant_value_is_fitted(degree, value, count):
    generator = np.random.default_rng(0)
    x = generator.lognormal(9, 0.5, 20_000)
    y = generator.poisson(0.2 * (x / 8000) ** 0.1)
    x[:20], y[1:20] = value, count
    frame = pd.DataFrame({"x": x, "y": y})
    knots = np.quantile(x, [1 / 3, 2 / 3]).round().tolist()
    fit = fewround.fit(frame, f"y ~ increasing(bs(x, knots={knots}, degree={degree}))")
    assert fit.verify() == []
    assert recompute_panel([create_source(frame)], fit.document)["drift"] < 0.01
    points = np.r_[np.linspace(x.min(), knots[1], 300), np.linspace(knots[1], value, 300)]
    assert np.diff(fit.predict({"x": points})).min() > -1e-9
    all_knots = np.pad([x.min(), *knots, value], degree, "edge")
    curves = BSpline(all_knots, np.eye(degree + 3), degree)
    slopes = curves(np.delete(points, 300), 1)
    slopes /= np.linalg.norm(slopes, axis=1, keepdims=True)
    expected, _ = fit_with_constraints(curves(x), y, "poisson", slopes, np.zeros(degree + 3))
    assert -0.02 < fit.result.deviance / 2 - expected < 1e-3  # the reference can stop early


def test_spline_with_one_distant_value_is_fitted_with_quantile_knots():
    generator = np.random.default_rng(0)
    x = generator.lognormal(9, 0.5, 20_000)
    y = generator.poisson(0.2 * (x / 8000) ** 0.1)
    x[:20] = 999_999_999
    assert fewround.fit({"x": x, "y": y}, "y ~ increasing(bs(x, df=5))").verify() == []


def test_quintic_spline_with_a_long_flat_part_is_fitted():
    generator = np.random.default_rng(0)
    x = np.sort(generator.gamma(3, 4000, 3000))
    y = generator.poisson(30 * np.exp(np.linspace(-1, 1, 3000) ** 2))
    fit = fewround.fit({"x": x, "y": y}, "y ~ decreasing(bs(x, df=20, degree=5))")
    knots = np.quantile(x, np.linspace(0, 1, 17))
    curves = BSpline(np.pad(knots, 5, "edge"), np.eye(21), 5)
    slopes = -1000 * curves(np.linspace(knots[:-1], knots[1:], 100).ravel(), 1)
    expected, _ = fit_with_constraints(curves(x), y, "poisson", slopes, np.zeros(21))
    assert fit.result.deviance / 2 == pytest.approx(expected, abs=0.02)


@pytest.mark.parametrize("seed", [0, 27])
def test_quartic_spline_across_gaps_is_fitted(seed):
    generator = np.random.default_rng(seed)
    x = np.sort(generator.random(500) + generator.choice([0, 5, 50, 300], 500))
    y = generator.poisson(0.3 * np.exp(np.linspace(0, 1, 500)))
    assert fewround.fit({"x": x, "y": y}, "y ~ increasing(bs(x, df=13, degree=4))").verify() == []


@pytest.mark.parametrize("seed", [0, 1])
def test_quartic_spline_across_gaps_is_fitted_with_a_lasso(seed):
    generator = np.random.default_rng(seed)
    x = np.sort(generator.random(5000) + generator.choice([0, 5, 50, 300], 5000))
    expected = np.linspace(0, 2, 5000)
    rows = {"x": x, "y": generator.normal(expected, 0.01)}
    options = {"family": "gaussian", "alpha": 1e-3, "l1_ratio": 1}
    fit = fewround.fit(rows, "y ~ increasing(bs(x, df=13, degree=4))", **options)
    assert fit.verify() == []
    assert fit.predict(rows).mean() == pytest.approx(rows["y"].mean(), abs=1e-4)
    assert np.diff(fit.predict({"x": np.linspace(x[0], x[-1], 100_000)})).min() > -1e-9
