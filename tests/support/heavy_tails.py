"""Seeded problems with heavy-tailed columns, and a dense solver that is robust to them."""

from dataclasses import dataclass

import numpy as np
import pandas as pd
from formulaic import model_matrix
from scipy.optimize import brentq
from scipy.special import expit

from tests.support.portfolios import FAMILY_FIELDS, draw_response, split_rows

FORMULAS = [
    "y ~ x",
    "y ~ x + I(x ** 2)",
    "y ~ x + I(x ** 2) + I(x ** 3)",
    "y ~ C(a) * x + z",
    "y ~ x * z",
    "y ~ 0 + x + z",
]
# Two orders of magnitude below the product's limit, whose columns have other centres.
CONDITION_LIMIT = 1e8


@dataclass(frozen=True)
class Problem:
    family: str
    formula: str
    frame: pd.DataFrame
    splits: list[list[pd.DataFrame]]


def draw_column(generator, row_count):
    normal = generator.normal(size=row_count)
    draws = [
        lambda: np.exp(normal),
        lambda: np.exp(2 * normal),
        lambda: generator.pareto(1.2, row_count),
        lambda: generator.standard_t(1.5, row_count),
        lambda: normal * np.where(generator.random(row_count) < 0.005, 300, 1),
        lambda: np.exp(normal) * (generator.random(row_count) < 0.1),
    ]
    return draws[generator.integers(len(draws))]()


def create_problem(family, seed, row_count=None):
    """The response follows the inverse hyperbolic sine of `x`, so every formula is misspecified."""
    generator = np.random.default_rng([seed, list(FAMILY_FIELDS).index(family)])
    row_count = row_count or generator.choice([200, 1000, 5000])
    frame = pd.DataFrame({name: draw_column(generator, row_count) for name in "xz"})
    frame["a"] = generator.integers(3, size=row_count)
    slope = generator.choice([-2, -1, -0.3, 0.3, 1])
    predictor = slope * np.arcsinh(frame.x) + 0.2 * np.arcsinh(frame.z) + 0.3 * frame.a - 0.5
    frame["y"] = draw_response(family, np.minimum(predictor, 12), generator)
    splits = [[frame], split_rows(frame, (1, 1, 1)), split_rows(frame.sort_values("x"))]
    return Problem(family, FORMULAS[seed % len(FORMULAS)], frame, splits)


def compute_derivatives(family, y, predictor):
    """Return each row's score, and its observed and expected information."""
    if family == "gaussian":
        return y - predictor, np.ones(len(y)), np.ones(len(y))
    if family in ("binomial", "negative_binomial"):
        shape = FAMILY_FIELDS[family].get("shape")
        logit, trials = (predictor - np.log(shape), y + shape) if shape else (predictor, 1)
        success, failure = expit(logit), expit(-logit)
        observed = trials * success * failure
        score = y * failure - (trials - y) * success
        return score, observed, shape * success if shape else observed
    power = {"poisson": 1, "gamma": 2}.get(family) or FAMILY_FIELDS[family]["power"]
    upper = np.where(y > 0, y * np.exp((1 - power) * predictor), 0)
    lower = np.exp((2 - power) * predictor)
    return upper - lower, (power - 1) * upper + (2 - power) * lower, lower


def compute_condition_number(matrix, weights):
    gram = (matrix.T * weights) @ matrix
    return np.linalg.cond(gram / np.sqrt(np.outer(gram.diagonal(), gram.diagonal())))


@np.errstate(all="ignore")
def solve_problem(problem):
    """Return the estimate and its unit-dispersion standard errors by name, with the predictors.

    Return None if the estimate is not finite or a condition number exceeds `CONDITION_LIMIT`.
    """
    left, right = model_matrix(problem.formula, problem.frame)
    y, matrix = left.to_numpy(float)[:, 0], right.to_numpy(float)
    estimate = np.zeros(matrix.shape[1])
    for _ in range(300):
        predictor = matrix @ estimate
        score, observed, expected = compute_derivatives(problem.family, y, predictor)
        hessian = (matrix.T * observed) @ matrix
        try:
            step = np.linalg.solve(hessian, score @ matrix)
        except np.linalg.LinAlgError:
            return None
        changes = matrix @ step
        if np.abs(changes).max() < 1e-6:
            break

        def compute_slope(length, predictor=predictor, changes=changes):
            scores = compute_derivatives(problem.family, y, predictor + length * changes)[0]
            return np.nan_to_num(scores @ changes, nan=-1e300)

        if not compute_slope(0) > 0:
            return None
        is_short = compute_slope(1) >= 0
        estimate += step * (1 if is_short else brentq(compute_slope, 0, 1, disp=False))
    else:
        return None
    if not max(compute_condition_number(matrix, w) for w in (1, observed)) < CONDITION_LIMIT:
        return None
    errors = np.sqrt(np.linalg.inv((matrix.T * expected) @ matrix).diagonal())
    return pd.DataFrame({"estimate": estimate + step, "error": errors}, right.columns), predictor
