"""The exact minimum of a convex quadratic plus kinks in single coordinates.

Each iteration solves for the free coordinates, each between its present kinks. It frees and fixes
many at once, so a cold start takes about ten factorizations and a warm start one or two.
"""

import numpy as np
from scipy.linalg.lapack import dposv

from fewround.model.design.kinks import Kinks
from fewround.protocol.aggregate import FloatArray

# Added to the unit diagonal. Along an aliased direction the step then runs to the next kink.
_DAMPING = 1e-13
_MAXIMUM_DAMPING = 1e-7
# A score must exceed its slope by this share of the terms that it sums.
_SCORE_ROUNDING = 1e-13
_TRIAL_LENGTHS = (1.0, 0.5, 0.25, 0.1, 0.03)


def minimize_kinked_quadratic(
    matrix: FloatArray, score: FloatArray, origin: FloatArray, kinks: Kinks, start: FloatArray
) -> FloatArray | None:
    """Return the u that minimizes d'`matrix` d / 2 - `score`'d plus `kinks`, for d = u - `origin`.

    The search begins at `start`. The result is None if `matrix` is indefinite.
    """
    scales = np.sqrt(np.where(matrix.diagonal() > 0, matrix.diagonal(), 1.0))
    scaled = matrix / scales / scales[:, None]
    point, is_face_optimal = np.clip(start, kinks.lower, kinks.upper), False
    moves = np.zeros(len(point))  # the direction in which each coordinate leaves its kink, or 0
    for _ in range(100 + 10 * len(point)):
        residual = score - matrix @ (point - origin)
        left, right = kinks.compute_slopes(point)
        if is_face_optimal:
            margin = _SCORE_ROUNDING * (np.abs(score) + scales * (scales @ np.abs(point - origin)))
            moves = (left < right) * (
                1.0 * (residual > right + margin) - (residual < left - margin)
            )
            if not moves.any():
                break
        active = np.flatnonzero((left == right) | (moves != 0))
        target = (residual - np.where(moves < 0, left, right))[active] / scales[active]
        if (step := _solve_damped(face := scaled[np.ix_(active, active)], target)) is None:
            return None
        values, step = point[active], step / scales[active]
        lower, upper = (ends[active] for ends in kinks.find_segments(point, moves))
        ends = np.clip(values + step, lower, upper)
        is_crossing = ends != values + step
        is_face_optimal = not is_crossing.any()
        if is_face_optimal:
            point[active] = ends
        elif (is_blocked := is_crossing & (ends == values)).any():
            moves[active[is_blocked]] = 0.0
            continue
        else:
            point[active] = _advance_to_kinks(face, target, scales[active], values, step, ends)
        moves[:] = 0.0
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
    matrix: FloatArray,
    target: FloatArray,
    scales: FloatArray,
    values: FloatArray,
    step: FloatArray,
    ends: FloatArray,
) -> FloatArray:
    """Return the best of several points along `step`, at which no value passes its entry of `ends`.

    One of them is the first kink, which always lowers the objective. `matrix` and `target` are in
    units of `scales`.
    """
    is_crossing = ends != values + step
    kinks = np.full(len(values), np.inf)
    kinks[is_crossing] = (ends - values)[is_crossing] / step[is_crossing]
    lengths = np.array([kinks.min(), *_TRIAL_LENGTHS])[:, None]
    changes = np.where(lengths >= kinks, ends - values, lengths * step) * scales
    objectives = np.sum(changes * (changes @ matrix / 2 - target), axis=1)
    objectives[lengths[:, 0] < kinks.min()] = np.inf
    length = lengths[objectives.argmin()]
    points = np.clip(values + length * step, np.minimum(values, ends), np.maximum(values, ends))
    return np.where(length >= kinks, ends, points)
