"""The proven distance from a Newton iterate to the pooled estimate (see docs/method.md)."""

import math
from dataclasses import dataclass

import numpy as np

from fewround.model.design.predictor_bounds import IndexArray, PredictorBounds
from fewround.protocol.aggregate import FloatArray

# Beyond this change of a predictor, the bound is too large for any tolerance.
_MAXIMUM_PREDICTOR_CHANGE = 20.0
# The rounding error of a remainder's weight, which is a difference, relative to the total weight.
_WEIGHT_ROUNDING = 1e-12


@dataclass(frozen=True, slots=True)
class Rounding:
    """Bounds on the errors that a round's sums have from rounding."""

    hessian_error: float = 0.0  # relative, in any direction
    score_error: float = 0.0  # the H⁻¹-norm of the error of g - H d
    # A row with a larger H⁻¹-norm has no information that `score_error` could change.
    row_norm_limit: float = math.inf


@dataclass(frozen=True, slots=True)
class Certificate:
    """Bounds for θ + d, where d is the Newton step at θ. Norms use the information H at θ.

    a and R are in units of 1 / M, where M is the family's curvature rate.
    """

    score_norm: float  # ε: bounds the H⁻¹-norm of the score at θ + d
    distance: float  # s / R: bounds the H-norm of θ + d minus the pooled estimate
    log_weight_change: float  # a + s: bounds |log| of each row's information, pooled over θ's
    rounding: Rounding  # the other fields include it


def certify_step(
    bounds: PredictorBounds,
    curvature_rate: float,
    hessian: FloatArray,
    inverse_root: FloatArray,
    step: FloatArray,
    *,
    is_level_wise: bool = True,
    solver_error: float = 0.0,
    rounding: Rounding = Rounding(),
    maximum_row_norm: float = math.inf,
) -> Certificate | None:
    """Return the certificate for a loss with |f'''| <= `curvature_rate` * f'', or None.

    A certificate proves that the pooled estimate exists. With a penalty, `inverse_root` includes
    its curvature, and `solver_error` is the norm of the score that `step` leaves in the model.
    """
    if curvature_rate == 0:  # the loss is quadratic, so the step is exact
        return certify_score(bounds, 0.0, inverse_root, 0.0, solver_error, rounding)
    change = curvature_rate * bounds.bound_magnitude(step)
    if not change < _MAXIMUM_PREDICTOR_CHANGE:
        return None
    decrement = math.sqrt(max(float(step @ hessian @ step), 0.0))
    score_norm = decrement * float(_compute_remainder_ratio(np.array(change)))
    if is_level_wise and bounds.has_constant:
        level_wise_norm = _bound_score_by_level(bounds, curvature_rate, hessian, step, decrement)
        score_norm = min(score_norm, level_wise_norm)
    score_norm += solver_error
    return certify_score(
        bounds, curvature_rate, inverse_root, change, score_norm, rounding, maximum_row_norm
    )


def certify_score(
    bounds: PredictorBounds,
    curvature_rate: float,
    inverse_root: FloatArray,
    change: float,
    score_norm: float,
    rounding: Rounding,
    maximum_row_norm: float = math.inf,
) -> Certificate | None:
    """Return the certificate of an estimate whose score has at most `score_norm`, or None.

    `change` bounds |log| of each row's information there over that in `inverse_root`.
    `maximum_row_norm` is a measured bound on the norm of each row times `inverse_root`.
    """
    if not rounding.hessian_error < 1:
        return None
    change -= math.log1p(-rounding.hessian_error)
    score_norm *= 1 + rounding.hessian_error
    row_norm = bounds.bound_norm(np.linalg.norm(inverse_root, axis=1))
    row_norm = curvature_rate * min(row_norm, maximum_row_norm)
    rounding_change = min(row_norm, curvature_rate * rounding.row_norm_limit) * rounding.score_error
    contraction = math.exp(change) * (row_norm * score_norm + rounding_change)
    if not contraction < 1:
        return None
    residual_change = -math.log1p(-contraction)
    score_norm += rounding.score_error
    distance = math.exp(change) * score_norm * (residual_change / contraction if contraction else 1)
    return Certificate(score_norm, distance, change + residual_change, rounding)


def _compute_remainder_ratio(change: FloatArray) -> FloatArray:
    """Return an upper bound on (eᵘ - 1 - u) / u that is accurate for any u >= 0."""
    large = np.maximum(change, 1e-3)
    return np.where(change < 1e-3, change / 2 + change**2 / 5, np.expm1(large) / large - 1)


def _bound_score_by_level(
    bounds: PredictorBounds,
    curvature_rate: float,
    hessian: FloatArray,
    step: FloatArray,
    decrement: float,
) -> float:
    """Bound the score with the lightest cells, which have the largest steps, taken separately."""
    weights = np.maximum(bounds.sum_cells(hessian @ bounds.constant), 0.0)
    weights += _WEIGHT_ROUNDING * (bounds.constant @ hessian @ bounds.constant)
    # The heaviest cell of each term stays, so that the remaining rows always have a cell.
    by_term = np.lexsort((weights, bounds.cell_terms))
    is_removable = bounds.is_indicator.copy()
    is_removable[by_term[np.append(bounds.term_starts[1:], len(weights)) - 1]] = False
    removed = np.flatnonzero(is_removable)
    removed = removed[np.argsort(weights[removed])]

    cell_above, rest_above = _bound_after_removals(bounds, step, removed)
    cell_below, rest_below = _bound_after_removals(bounds, -step, removed)
    cell_changes = np.maximum(cell_above, cell_below)
    cell_remainders = cell_changes * _compute_remainder_ratio(curvature_rate * cell_changes)
    cell_squares = weights[removed] * cell_remainders**2
    rest_changes = np.maximum(rest_above, rest_below)
    rest_norms = decrement * _compute_remainder_ratio(curvature_rate * rest_changes)
    return math.sqrt((np.append(0.0, np.cumsum(cell_squares)) + rest_norms**2).min())


def _bound_after_removals(
    bounds: PredictorBounds, step: FloatArray, removed: IndexArray
) -> tuple[FloatArray, FloatArray]:
    """Bound x'`step` from above as the cells in `removed` are taken out in order.

    Return the bound for the remaining rows of each removed cell, and the bound for all remaining
    rows after each number of removals, from none to all.
    """
    maxima = bounds.compute_cell_maxima(step)
    kept_maxima = maxima.copy()
    kept_maxima[removed] = -np.inf
    positions, terms = np.arange(len(removed)), bounds.cell_terms[removed]
    table = np.full((len(bounds.term_starts), len(removed) + 1), -np.inf)
    table[terms, positions] = maxima[removed]
    table[:, -1] = np.maximum.reduceat(kept_maxima, bounds.term_starts)
    term_maxima = np.maximum.accumulate(table[:, ::-1], axis=1)[:, ::-1]
    rest = term_maxima.sum(axis=0)
    return rest[:-1] - term_maxima[terms, positions] + maxima[removed], rest
