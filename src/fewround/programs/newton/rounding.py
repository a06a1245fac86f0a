"""Bounds on the effects of the rounding errors of a round's sums (see docs/method.md)."""

import math

import numpy as np

from fewround.model.matrices import (
    EPSILON,
    compute_column_norms,
    get_addend_limit,
    invert_nearly_diagonal,
)
from fewround.programs.newton.certificate import Rounding
from fewround.programs.newton.objective import Objective
from fewround.programs.newton.round_sums import RoundSums
from fewround.protocol.aggregate import FloatArray

# The roundings of a sum outside its partial sums: in a row's terms, and in merging cells and tasks.
_OTHER_ROUNDING_COUNT, _OTHER_PRECISE_ROUNDING_COUNT = 2048, 128
# The slots of segments have twice the addends, and up to twice the magnitude of the result. The
# sparse rows add and subtract up to three times that magnitude. See docs/method.md.
MERGING_FACTOR = 8
_NEGLIGIBLE_INFORMATION = 1e-10  # of a row, as a share of that of one event
_LARGE_INFLATION = 1e3  # from here on, the spectral norm is worth its cost


def count_roundings(is_precise: bool) -> int:
    """Return the most roundings in a sum over plain rows, for any number of rows."""
    other_count = _OTHER_PRECISE_ROUNDING_COUNT if is_precise else _OTHER_ROUNDING_COUNT
    return get_addend_limit(is_precise) + other_count


def bound_relative_error(objective: Objective, sums: RoundSums) -> float:
    """Bound the error of each of `sums`, as a share of the sum of its addends' magnitudes."""
    addend_count = min(get_addend_limit(sums.is_precise), objective.totals.observation_count)
    other_count = _OTHER_PRECISE_ROUNDING_COUNT if sums.is_precise else _OTHER_ROUNDING_COUNT
    factor = MERGING_FACTOR if sums.is_merged else 1
    return factor * EPSILON / 2 * (addend_count + other_count + len(sums.estimate))


def bound_rounding(
    objective: Objective, sums: RoundSums, inverse_root: FloatArray, step: FloatArray
) -> Rounding:
    """Return the errors after `step`, in the norm of `inverse_root @ inverse_root.T`."""
    deviations, term_count = np.linalg.norm(inverse_root, axis=1), len(objective.design.terms)

    def bound_amplification(information: FloatArray) -> float:
        """A row has at most `term_count` nonzero columns."""
        norms = compute_column_norms(information)
        inflation = float(np.linalg.norm(norms * deviations))
        if _LARGE_INFLATION < inflation < math.inf:
            inflation = float(np.linalg.norm(norms[:, None] * inverse_root, 2))
        return min(float(norms @ deviations), math.sqrt(term_count) * inflation)

    observed = expected = bound_amplification(sums.hessian)
    if not objective.family.is_canonical:
        expected = bound_amplification(sums.expected_hessian)
    deviance = max(sums.deviance, 0.0)
    # An outlier can dominate the Pearson statistic, but |f'| <= sqrt(2 f f'') + M f / 3.
    row_norm = objective.family.curvature_rate * objective.bounds.bound_norm(deviations)
    score_magnitude = min(
        expected * math.sqrt(abs(sums.pearson)),
        observed * math.sqrt(deviance) + row_norm * deviance / 6,
    )
    score_magnitude += expected * math.sqrt(abs(sums.magnitude - sums.deviance))  # of any shift
    score_magnitude += observed * float(compute_column_norms(sums.hessian) @ np.abs(step))
    error = bound_relative_error(objective, sums)
    return Rounding(
        error * observed**2,
        error * score_magnitude,
        (_NEGLIGIBLE_INFORMATION * objective.event_information) ** -0.5,
    )


def compute_resolution(curvature_rate: float, sums: RoundSums, magnitudes: FloatArray) -> float:
    """Return the H-norm of the predictors' rounding error, for parameters of `magnitudes`."""
    column_norms = compute_column_norms(sums.hessian)
    return float(EPSILON * (magnitudes @ column_norms + curvature_rate * column_norms.max()))


def compute_user_magnitudes(transform: FloatArray, estimate: FloatArray) -> FloatArray:
    """Return, for each working parameter, the size of the coefficients' terms that add up to it."""
    return np.asarray(np.abs(invert_nearly_diagonal(transform)) @ np.abs(transform @ estimate))
