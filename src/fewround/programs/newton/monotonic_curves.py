"""The minimum of a penalized quadratic model over all monotonic curves of its splines.

`minimize_kinked_quadratic` finds the minimum over curves with ordered coefficients. From there,
each iteration projects the splines' Newton point on their constraints, in the norm that remains
when the other active coordinates follow, and then solves for those coordinates.
"""

import numpy as np
from scipy.linalg import solve_triangular

from fewround.model.design.penalty import Penalty
from fewround.model.matrices import Decomposition
from fewround.programs.newton.active_set import minimize_kinked_quadratic
from fewround.programs.newton.quadratic_model import QuadraticModel
from fewround.protocol.aggregate import FloatArray

_ITERATION_LIMIT, _PROJECTION_ITERATION_LIMIT = 30, 200
_TRIAL_LENGTHS = (1.0, 0.5, 0.25, 0.1, 0.03, 0.01, 0.001)
_ROUNDING = 1e-12  # relative to the norm of the Newton point


def minimize_over_curves(
    penalty: Penalty, model: QuadraticModel, point: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the minimum from the feasible `point`, and the score that its constraints balance."""
    is_curve, matrix = penalty.is_curve, model.information + penalty.matrix
    balanced = np.zeros(len(point))
    for _ in range(_ITERATION_LIMIT):
        is_active = is_curve | ~penalty.has_kink | (point != 0)
        root = Decomposition(matrix[np.ix_(is_active, is_active)]).inverse_root[is_curve[is_active]]
        root = np.linalg.qr(root.T).R.T
        score = model.compute_score(penalty, point) - penalty.curve_slopes
        newton_point = solve_triangular(root, point[is_curve], lower=True) + score[is_curve] @ root
        if (projection := _project_on_constraints(penalty, root, newton_point)) is None:
            break
        values, constraint_score = projection
        for length in _TRIAL_LENGTHS:
            trial = _follow_curves(
                penalty, model, point, (1 - length) * point[is_curve] + length * values
            )
            if trial is None:
                return point, balanced
            has_same_signs = (np.sign(trial) == np.sign(point))[penalty.has_kink & ~is_curve].all()
            if length == 1 and has_same_signs:  # the projection was in the exact norm
                balanced[is_curve] = constraint_score
                return trial, balanced
            change, kink_change = trial - point, (np.abs(trial) - np.abs(point)) * ~is_curve
            if (matrix @ change / 2 - score) @ change + penalty.lasso_weights @ kink_change < 0:
                point = trial
                break
        else:
            break
    return point, balanced


def _project_on_constraints(
    penalty: Penalty, root: FloatArray, newton_point: FloatArray
) -> tuple[FloatArray, FloatArray] | None:
    """Return the feasible `root @ z` whose z is nearest to `newton_point`, and its score.

    Each iteration adds the most violated constraints. The result is None unless it is feasible and
    optimal to rounding, since the certificate relies on that.
    """
    from scipy.optimize import nnls  # 0.2 s, which other models do not need

    constraints, size = penalty.curve_constraints, float(np.linalg.norm(newton_point)) or 1.0
    errors = _ROUNDING * size * np.linalg.norm(root, axis=1)
    margins = np.abs(constraints) @ errors
    rows, multipliers, nearest = constraints[:0], np.zeros(0), newton_point
    for _ in range(_PROJECTION_ITERATION_LIMIT):
        slacks = constraints @ (values := root @ nearest) / margins
        if not len(violated := np.flatnonzero(slacks < -1)):
            score = -multipliers @ rows
            is_optimal = abs(score @ values) <= np.abs(score) @ errors
            return (values * (np.abs(values) > errors), score) if is_optimal else None
        groups = np.array_split(violated, min(len(violated), len(values)))
        added = constraints[[group[slacks[group].argmin()] for group in groups]]
        rows = np.vstack(
            [rows[multipliers > 0], added / np.linalg.norm(added @ root, axis=1)[:, None]]
        )
        multipliers = size * nnls((rows @ root).T, -newton_point / size, maxiter=100 * len(rows))[0]
        nearest = newton_point + multipliers @ (rows @ root)
    return None


def _follow_curves(
    penalty: Penalty, model: QuadraticModel, start: FloatArray, values: FloatArray
) -> FloatArray | None:
    """Return the minimum whose coordinates of curves are `values`, or None if there is none."""
    point, is_other = start.copy(), ~penalty.is_curve
    point[penalty.is_curve] = values
    others = minimize_kinked_quadratic(
        (model.information + penalty.matrix)[np.ix_(is_other, is_other)],
        model.compute_score(penalty, point)[is_other],
        point[is_other],
        penalty.positive_slopes[is_other],
        penalty.negative_slopes[is_other],
        point[is_other],
    )
    if others is None:
        return None
    point[is_other] = others
    return point
