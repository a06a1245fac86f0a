"""The minimum of a penalized quadratic model over all monotonic curves of its splines.

`minimize_kinked_quadratic` finds the minimum over curves with ordered coefficients. From there,
each iteration projects the splines' Newton point on their constraints, in the norm that remains
when the other active coordinates follow, and then solves for those coordinates.
"""

import math
from typing import NamedTuple

import numpy as np
from scipy.linalg import solve_triangular

from fewround.model.design.penalty import Penalty
from fewround.model.matrices import Decomposition
from fewround.programs.newton.active_set import minimize_kinked_quadratic
from fewround.programs.newton.quadratic_model import QuadraticModel
from fewround.protocol.aggregate import FloatArray

_ITERATION_LIMIT, _PROJECTION_ITERATION_LIMIT = 30, 200
_REFINEMENT_LIMIT = 6
_TRIAL_LENGTHS = (1.0, 0.5, 0.25, 0.1, 0.03, 0.01, 0.001)
_ROUNDING = 1e-12  # relative to the norm of the Newton point
# A projection is repeated with this share of `_bound_rounding` if its zeros and shifts leave a
# residual above the limit.
_STRICT_ROUNDING_SHARE, _RESIDUAL_LIMIT = 1e-3, 1e-6
# In rounding errors of a slope. A tangency with less curvature keeps its cutting planes, which
# leave the curve within about the square root of that many rounding errors.
_MINIMUM_CURVATURES = (1e4, 1e6, 1e8, 1e10, 1e12, 1e14)
_RIDGE_SHARE = 1e-12  # of the information of a nearly dependent difference
_SHIFT_SHARES = (0.0, 1e-6, 1e-4, 1e-3, 0.01, 0.1, 0.5, 2.0)  # of the rounding errors


class _Projection(NamedTuple):
    values: FloatArray
    score: FloatArray  # that the constraints balance
    residual: float  # the norm of the score that they do not balance
    error: float  # of `values`, beyond `residual`, in the same norm


def minimize_over_curves(
    penalty: Penalty, model: QuadraticModel, point: FloatArray
) -> tuple[FloatArray, FloatArray, float]:
    """Return the minimum from the feasible `point`, and the score that its constraints balance.

    The last value bounds the part of the minimum's error that the remaining score does not show.
    """
    is_curve, matrix = penalty.is_curve, model.information + penalty.matrix
    balanced = np.zeros(len(point))
    for _ in range(_ITERATION_LIMIT):
        is_active = is_curve | penalty.kinks.find_free_coordinates(point)
        ridge = np.zeros(len(point))
        decomposition = Decomposition(matrix[np.ix_(is_active, is_active)])
        root = decomposition.inverse_root[is_curve[is_active]]
        if not decomposition.is_well_conditioned:
            # Across a long gap between rows, only the constraints bound the single differences.
            dependent = decomposition.find_dependent_columns(decomposition.condition_limit)
            indices = np.flatnonzero(is_active)[dependent]
            ridge[indices] = (_RIDGE_SHARE * matrix.diagonal() * is_curve)[indices]
            if (inverse := model.invert_information(penalty, is_active, ridge)) is None:
                break
            root = inverse[0][is_curve]
        root = np.linalg.qr(root.T).R.T
        score = model.compute_score(penalty, point) - penalty.curve_slopes
        newton_point = solve_triangular(root, point[is_curve], lower=True)
        newton_point += (score - ridge * (point - model.origin))[is_curve] @ root
        if (projection := _project_on_constraints(penalty, root, newton_point)) is None:
            break
        if ridge.any():
            projection = _allow_for_ridge(
                penalty, projection, ridge[is_curve], model.origin[is_curve], root, newton_point
            )
        values = projection.values
        for length in _TRIAL_LENGTHS:
            trial = _follow_curves(
                penalty, model, point, (1 - length) * point[is_curve] + length * values
            )
            if trial is None:
                return point, balanced, 0.0
            is_same_face = np.equal(
                penalty.kinks.compute_slopes(trial), penalty.kinks.compute_slopes(point)
            )
            if length == 1 and is_same_face[:, ~is_curve].all():  # the projection's norm was exact
                balanced[is_curve] = projection.score
                if ridge.any():  # `error` is then the whole distance, which the score overstates
                    balanced = model.compute_score(penalty, trial) - penalty.curve_slopes
                return trial, balanced * is_curve, projection.error
            change, kink_change = trial - point, (np.abs(trial) - np.abs(point)) * ~is_curve
            if (matrix @ change / 2 - score) @ change + penalty.lasso_weights @ kink_change < 0:
                point = trial
                break
        else:
            break
    return point, balanced, 0.0


def _allow_for_ridge(
    penalty: Penalty,
    projection: _Projection,
    ridge: FloatArray,
    center: FloatArray,
    root: FloatArray,
    newton_point: FloatArray,
) -> _Projection:
    """Return `projection`, whose `error` now bounds the distance from the minimum without `ridge`.

    Its square is at most the product of the distances of `values` from that minimum and from the
    ridge's `center`, both under `ridge`, so it vanishes as rounds converge. The differences of a
    monotonic spline of degree k have a norm of at most k 2^k times their sum (Scherer and Shadrin).
    """
    values, directions = projection.values, penalty.directions[penalty.is_curve]
    error = _compute_error(projection, root, newton_point)
    degree = penalty.curve_constraints.polynomials.shape[1]
    norm_bound = degree * 2**degree * abs(directions @ values) * math.sqrt(ridge.max())
    norm_bound += math.sqrt(ridge @ values**2)
    error += math.sqrt(norm_bound * math.sqrt(ridge @ (values - center) ** 2))
    return projection._replace(error=float(error))


def _bound_rounding(root: FloatArray, newton_point: FloatArray) -> FloatArray:
    """Return the rounding error of each value of a projection."""
    size = float(np.linalg.norm(newton_point)) or 1.0
    return np.asarray(_ROUNDING * size * np.linalg.norm(root, axis=1))


def _project_on_constraints(
    penalty: Penalty, root: FloatArray, newton_point: FloatArray
) -> _Projection | None:
    """Return the feasible `root @ z` whose z is nearest to `newton_point`."""
    best, least_error = None, math.inf
    for share in (1.0, _STRICT_ROUNDING_SHARE):
        errors = share * _bound_rounding(root, newton_point)
        projection = _project_within_errors(penalty, root, newton_point, errors)
        if projection and (error := _compute_error(projection, root, newton_point)) < least_error:
            best, least_error = projection, error
        if least_error <= _RESIDUAL_LIMIT:
            break
    return best


def _compute_error(projection: _Projection, root: FloatArray, newton_point: FloatArray) -> float:
    """Return `projection.error` plus the residual of its final `values`."""
    nearest = solve_triangular(root, projection.values, lower=True)
    return projection.error + float(
        np.linalg.norm(nearest - newton_point + projection.score @ root)
    )


def _project_within_errors(
    penalty: Penalty, root: FloatArray, newton_point: FloatArray, errors: FloatArray
) -> _Projection | None:
    """Return the projection for the rounding `errors` of its values.

    Newton steps cannot locate a tangency whose curvature is small beside the rounding of `root`.
    So each attempt refines fewer of them, until that can no longer lower the error.
    """
    best, least_error = None, math.inf
    for curvature in _MINIMUM_CURVATURES:
        excess = curvature - _MINIMUM_CURVATURES[0]  # below the first, a piece counts as flat
        error = _ROUNDING * math.sqrt(excess) * float(np.linalg.norm(newton_point))
        if error >= least_error:
            break
        result = _refine_projection(penalty, root, newton_point, errors, curvature)
        if result is not None and result[2] + error < least_error:
            best, least_error = _Projection(*result, error), result[2] + error
    return best


def _refine_projection(
    penalty: Penalty,
    root: FloatArray,
    newton_point: FloatArray,
    errors: FloatArray,
    minimum_curvature: float,
) -> tuple[FloatArray, FloatArray, float] | None:
    """Return the `values`, `score` and `residual` of a `_Projection`.

    Where a slope touches zero, cutting planes locate that tangency only to the square root of the
    rounding error, so Newton steps with the constraint's curvature follow. The score is always that
    of the returned curve's own tangencies: the certificate sees any remaining error as a residual.
    The result is None unless it is feasible, and complementary to the score, to rounding.
    """
    size = float(np.linalg.norm(newton_point)) or 1.0
    rows, metric_root = root[:0], np.eye(len(root))
    for _ in range(_REFINEMENT_LIMIT):
        solution = _solve_by_cutting_planes(
            penalty, root @ metric_root, newton_point @ metric_root, rows, errors
        )
        if solution is None:
            return None
        values = root @ (nearest := metric_root @ solution[0])
        rows, curvature_roots = _merge_tangent_rows(
            penalty, solution[1], values, errors, minimum_curvature
        )
        multipliers = _solve_multipliers(rows @ root, nearest - newton_point)
        score = -multipliers @ rows
        residual = float(np.linalg.norm(nearest - newton_point + score @ root))
        if not len(curvature_roots) or residual <= _ROUNDING * size:
            break
        weighted = np.sqrt(multipliers[: len(curvature_roots), None]) * curvature_roots @ root
        triangle = np.linalg.qr(np.vstack([weighted, np.eye(len(root))])).R
        metric_root = solve_triangular(triangle, np.eye(len(root)))
    if abs(score @ values) > np.abs(score) @ errors:
        return None
    # `errors` can exceed the violation that `Penalty.project_estimate` tolerates.
    values, directions = values * (np.abs(values) > errors), penalty.directions[penalty.is_curve]
    trials = (values + share * directions * errors for share in _SHIFT_SHARES)
    return next(filter(penalty.curve_constraints.is_feasible, trials), values), score, residual


def _solve_by_cutting_planes(
    penalty: Penalty, root: FloatArray, target: FloatArray, rows: FloatArray, errors: FloatArray
) -> tuple[FloatArray, FloatArray] | None:
    """Return the z nearest to `target` with a feasible `root @ z`, and its active constraints.

    It starts with the constraints `rows`, and adds those that are violated beyond `errors`.
    """
    for _ in range(_PROJECTION_ITERATION_LIMIT):
        multipliers = _solve_multipliers(normals := rows @ root, -target)
        # `multipliers @ normals` would cancel if two of the normals are nearly opposite.
        basis = np.linalg.qr(normals[multipliers > 0].T).Q
        values = root @ (nearest := target - basis @ (target @ basis))
        rows, critical = rows[multipliers > 0], penalty.curve_constraints.list_critical_rows(values)
        if not (is_violated := critical @ values < -np.abs(critical) @ errors).any():
            return nearest, rows
        rows = np.vstack([rows, critical[is_violated]])
    return None


def _solve_multipliers(normals: FloatArray, target: FloatArray) -> FloatArray:
    """Return the m >= 0 whose `m @ normals` is nearest to `target`."""
    from scipy.optimize import nnls  # 0.2 s, which other models do not need

    if not len(normals):
        return np.zeros(0)
    norms, size = np.linalg.norm(normals, axis=1), float(np.linalg.norm(target)) or 1.0
    multipliers = nnls(normals.T / norms, target / size, maxiter=100 * len(normals))[0]
    return np.asarray(multipliers * size / norms)


def _merge_tangent_rows(
    penalty: Penalty,
    rows: FloatArray,
    values: FloatArray,
    errors: FloatArray,
    minimum_curvature: float,
) -> tuple[FloatArray, FloatArray]:
    """Replace the active `rows` around each tangency of `values` by the constraint at it.

    Return the rows, tangencies first, and for each tangency the k whose -kk' is its Hessian.
    """
    tangents, derivatives, second_derivatives = penalty.curve_constraints.evaluate_local_minima(
        values
    )
    margins, curvatures = np.abs(tangents) @ errors, second_derivatives @ values
    is_tangency = (tangents @ values < margins) & (curvatures > minimum_curvature * margins)
    tangents, margins = tangents[is_tangency], margins[is_tangency]
    curvature_roots = derivatives[is_tangency] / np.sqrt(curvatures[is_tangency, None])
    # Within this distance of a tangency's row, the slope rises by at most eight margins.
    radii = 4 * np.sqrt(margins) * np.linalg.norm(curvature_roots, axis=1)
    for tangent, radius in zip(tangents, radii, strict=True):
        scales = np.linalg.norm(tangent) / np.linalg.norm(rows, axis=1, keepdims=True)
        rows = rows[np.linalg.norm(scales * rows - tangent, axis=1) > radius]
    return np.vstack([tangents, rows]), curvature_roots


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
        penalty.kinks.select_coordinates(is_other),
        point[is_other],
    )
    if others is None:
        return None
    point[is_other] = others
    return point
