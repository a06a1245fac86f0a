"""The exact minimum of a convex quadratic plus a kink at zero in each coordinate.

Each iteration solves for the non-zero coordinates at their present signs. It adds and removes many
coordinates at once, so a cold start takes about ten factorizations and a warm start one or two.
"""

import numpy as np
from scipy.linalg.lapack import dposv

from fewround.protocol.aggregate import FloatArray

# Added to the unit diagonal. Along an aliased direction the step then runs to the next kink.
_DAMPING = 1e-13
_MAXIMUM_DAMPING = 1e-7
# A score must exceed its slope by this share of the terms that it sums.
_SCORE_ROUNDING = 1e-13
_TRIAL_LENGTHS = (1.0, 0.5, 0.25, 0.1, 0.03)


def minimize_kinked_quadratic(
    matrix: FloatArray,
    score: FloatArray,
    origin: FloatArray,
    positive_slopes: FloatArray,
    negative_slopes: FloatArray,
    start: FloatArray,
) -> FloatArray | None:
    """Return the u that minimizes d'`matrix` d / 2 - `score`'d plus kinks, for d = u - `origin`.

    The kinks add `positive_slopes` * max(u, 0) + `negative_slopes` * max(-u, 0), and an infinite
    slope forbids that sign. The search begins at `start`. The result is None if `matrix` is
    indefinite.
    """
    has_kink = positive_slopes + negative_slopes > 0
    scales = np.sqrt(np.where(matrix.diagonal() > 0, matrix.diagonal(), 1.0))
    scaled = matrix / scales / scales[:, None]
    point = np.where(np.isinf(np.where(start > 0, positive_slopes, negative_slopes)), 0.0, start)
    point = np.where(has_kink, point, start)
    signs, is_face_optimal = np.sign(point) * has_kink, False
    for _ in range(100 + 10 * len(point)):
        residual = score - matrix @ (point - origin)
        if is_face_optimal:
            margin = _SCORE_ROUNDING * (np.abs(score) + scales * (scales @ np.abs(point - origin)))
            is_zero = has_kink & (signs == 0)
            added = is_zero * (
                1.0 * (residual > positive_slopes + margin) - (-residual > negative_slopes + margin)
            )
            if not added.any():
                break
            signs = signs + added
        active = np.flatnonzero((signs != 0) | ~has_kink)
        slopes = np.where(signs > 0, positive_slopes, np.where(signs < 0, -negative_slopes, 0.0))
        face, target = scaled[np.ix_(active, active)], ((residual - slopes) / scales)[active]
        step = _solve_damped(face, target)
        if step is None:
            return None
        values = point[active] * scales[active]
        is_crossing = signs[active] * (values + step) < 0
        is_face_optimal = not is_crossing.any()
        if is_face_optimal:
            point[active] += step / scales[active]
        elif (is_blocked := is_crossing & (values == 0)).any():
            signs[active[is_blocked]] = 0.0
            continue
        else:
            values = _advance_to_kinks(face, target, values, step, signs[active])
            point[active] = values / scales[active]
        signs = np.sign(point) * has_kink
    return point


def _solve_damped(matrix: FloatArray, vector: FloatArray) -> FloatArray | None:
    damping = _DAMPING
    while len(vector) and damping <= _MAXIMUM_DAMPING:
        damped = matrix + damping * np.eye(len(vector))
        _, solution, error_code = dposv(damped.T, vector, lower=True, overwrite_a=True)
        if not error_code:
            return np.asarray(solution)
        damping *= 100
    return None if len(vector) else vector


def _advance_to_kinks(
    matrix: FloatArray, target: FloatArray, values: FloatArray, step: FloatArray, signs: FloatArray
) -> FloatArray:
    """Return the best of several points along `step`, with values that change sign set to zero.

    One of them is the first kink, which always lowers the objective.
    """
    is_crossing = signs * (values + step) < 0
    kinks = np.full(len(values), np.inf)
    kinks[is_crossing] = -values[is_crossing] / step[is_crossing]
    lengths = np.array([kinks.min(), *_TRIAL_LENGTHS])[:, None]
    changes = np.where(lengths >= kinks, -values, lengths * step)
    objectives = np.sum(changes * (changes @ matrix / 2 - target), axis=1)
    objectives[lengths[:, 0] < kinks.min()] = np.inf
    return np.asarray(values + changes[objectives.argmin()])
