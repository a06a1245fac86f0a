"""A monotonic spline is the best one that never falls, whether or not its coefficients do."""

import numpy as np
import pandas as pd
import pytest
from scipy.interpolate import BSpline
from scipy.optimize import LinearConstraint, minimize

import fewround


def fit_with_constraints(matrix, response, family, constraints, slopes):
    """Return the least deviance / 2 + `slopes` @ b, for b with `constraints` @ b >= 0."""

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
    return result.fun * len(matrix)


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("alpha", [0, 1e-4])
@pytest.mark.parametrize(("family", "sign"), [("gaussian", 1), ("poisson", -1)])
def test_curve_beside_a_monotonic_factor_is_the_constrained_minimum(family, sign, alpha, seed):
    generator, degree = np.random.default_rng(seed), 3 + seed % 2
    knots = [0.5] if seed < 3 else [0.2, 0.4, 0.6, 0.8]
    x = np.linspace(0, 1, 4000)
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
    rows = [
        np.pad(curves(np.linspace(0, 1, 2001), 1), ((0, 0), (4, 0))),
        np.diff(identity[1:4], axis=0),
    ]
    constraints = np.vstack([*rows, identity[1 : None if alpha else 2]])
    expected = fit_with_constraints(
        matrix, y, family, constraints, alpha * len(x) * (1 - identity[0])
    )
    actual = fit.result.deviance / 2 + alpha * len(x) * np.abs(fit.params[1:]).sum()
    assert actual == pytest.approx(expected, abs=0.02)
