"""The move to the next estimate when a Newton step is not yet certified.

These rules only choose where the next sums are evaluated, so they cannot affect a certificate.
"""

import math

import numpy as np

from fewround.model.design.predictor_bounds import PredictorBounds
from fewround.model.families.families import Family
from fewround.programs.newton.objective import Objective
from fewround.protocol.aggregate import FloatArray

# Limits on the change of the predictor: the exact shift of a cell, and the root mean square.
_CELL_STEP_LIMIT = 5.0
_MEAN_STEP_LIMIT = 2.0
_MINIMUM_RATIO = 1e-11
# A penalized step is taken as it is up to this change of a predictor.
_PLAIN_CHANGE = 3.0
# A lasso's step is unbounded in a column whose rows have saturated, and its square would overflow.
_LARGEST_CHANGE = 1e12


def get_variance_power(family: Family) -> float | None:
    """Return p if the family has a log link and a variance proportional to mean**p."""
    return {"poisson": 1.0, "gamma": 2.0, "tweedie": family.parameter}.get(family.name)


def solve_shift(newton_shift: FloatArray, lower_share: float) -> FloatArray:
    """Return the shift of the predictor that fits a group of rows, given its Newton step.

    The loss of a group is A exp(-m t) / m + B exp((1 - m) t) / (1 - m) in the shift t, where
    m = `lower_share` is the variance power minus 1, so its minimum is at t = log(A / B).
    """
    upper = np.maximum((1 - lower_share) * newton_shift, _MINIMUM_RATIO - 1)
    lower = np.maximum(-lower_share * newton_shift, _MINIMUM_RATIO - 1)
    return np.asarray(np.log1p(upper) - np.log1p(lower))


def adjust_step(objective: Objective, hessian: FloatArray, step: FloatArray) -> FloatArray:
    """Return a Newton step corrected for the curvature in each cell, and limited in size."""
    family, bounds = objective.family, objective.bounds
    column_weights = hessian @ bounds.constant
    total = float(column_weights @ bounds.constant if bounds.has_constant else hessian.max())
    if family.curvature_rate == 0 or not total > 0:
        return step
    # The shift of all rows comes first. It scales the information, and so the rest of the step.
    lower_share, exact_limit = get_shift_model(family, objective.totals.mean_response)
    newton_shift = float(np.clip(column_weights @ step / total, -exact_limit, exact_limit))
    shift = float(solve_shift(np.array(newton_shift), lower_share))
    growth = max(1 + (1 - lower_share) * newton_shift, _MINIMUM_RATIO) * math.exp(
        -lower_share * shift
    )
    step = (step - newton_shift * bounds.constant) / growth

    weights = bounds.sum_cells(column_weights)
    weights = np.where(weights > 1e-12 * total, weights, 0.0)
    step = step + _correct_cells(bounds, step, hessian @ step, weights, lower_share, exact_limit)
    size = math.sqrt(max(float(step @ hessian @ step), 0.0) / total) / _MEAN_STEP_LIMIT
    return np.asarray(step / max(size, 1.0) + shift * bounds.constant)


def adjust_penalized_step(
    objective: Objective, hessian: FloatArray, step: FloatArray, change: float
) -> FloatArray:
    """Only a step with a large `change` is adjusted, since `adjust_step` ignores the penalty."""
    if change > _PLAIN_CHANGE:
        return adjust_step(objective, hessian, shorten_step(step, change))
    return step


def shorten_step(step: FloatArray, change: float) -> FloatArray:
    """Scale `step` so that its `change` is at most `_LARGEST_CHANGE`."""
    return step * (_LARGEST_CHANGE / max(change, _LARGEST_CHANGE))


def get_shift_model(family: Family, mean: float) -> tuple[float, float]:
    """Return the `lower_share` of `solve_shift`, and the largest Newton step that it models."""
    power = get_variance_power(family)
    if power is not None:
        return power - 1, math.inf
    if family.link == "probit":  # its loss is nearly quadratic
        return 0.5, 0.0
    return mean if family.name == "binomial" else mean / (mean + family.parameter), 0.5


def _correct_cells(
    bounds: PredictorBounds,
    step: FloatArray,
    scores: FloatArray,
    weights: FloatArray,
    lower_share: float,
    exact_limit: float,
) -> FloatArray:
    """Replace the part of each cell's shift that its own parameter makes by the exact shift.

    The error of a Newton step is mostly in rare levels, where this removes its leading term.
    """
    shifts = bounds.sum_cells(scores) / np.where(weights > 0, weights, np.inf)
    modelled = np.clip(shifts, -exact_limit, exact_limit)
    exact = np.clip(solve_shift(modelled, lower_share), -_CELL_STEP_LIMIT, _CELL_STEP_LIMIT)
    own_shifts = bounds.center_cells(bounds.gather_cells(step), weights)
    shares = np.clip(own_shifts / np.where(shifts == 0, np.inf, shifts), 0.0, 1.0)
    return bounds.combine_cells(shares * (exact - modelled))
