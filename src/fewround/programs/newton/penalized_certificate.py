"""The certificate of a penalized step, without the coordinates proven to stay at their kinks."""

import math
from dataclasses import replace

import numpy as np

from fewround.model.design.penalty import Mask
from fewround.model.matrices import (
    MAXIMUM_CONDITION,
    compute_column_norms,
    transform_symmetric,
)
from fewround.programs.newton.certificate import Certificate
from fewround.programs.newton.curvature import certify_within_range
from fewround.programs.newton.objective import Objective
from fewround.programs.newton.penalized_step import PenalizedStep, SubspaceDecomposition
from fewround.programs.newton.round_sums import RoundSums
from fewround.protocol.aggregate import FloatArray

# In standard deviations of its score: with less slack, a coordinate may leave its kink.
_INITIAL_SLACK = 1e-7
_SLACK_ATTEMPT_LIMIT = 3
_CONE_SHARES = (0.1, 1e-3, 1e-5)  # see `_decompose_on_cone`


def certify_penalized_step(
    objective: Objective, sums: RoundSums, step: PenalizedStep
) -> tuple[Certificate | None, SubspaceDecomposition]:
    """Bound the distance to the pooled penalized fit, in the norm of the returned decomposition.

    The certificate is that of the problem in which a coordinate cannot leave its kink to a side
    with enough slack. It holds for the whole problem, because no score can change by that slack
    within its distance.
    """
    penalty, model, score = step.penalty, step.model, step.smooth_score
    lower, upper = penalty.kinks.compute_slopes(step.point)
    residual = score - np.clip(score, lower, upper)  # the solver's rounding error
    slack, opposite_slack = np.sort([upper - score, score - lower], axis=0)
    # The constraints of a curve are not those of single coordinates, so none of them is fixed.
    residual[penalty.is_curve] = (score - penalty.curve_slopes - step.curve_score)[penalty.is_curve]
    slack[penalty.is_curve] = opposite_slack[penalty.is_curve] = 0.0
    deviations = compute_column_norms(model.information)
    couplings = np.sqrt(penalty.matrix.diagonal()) * (penalty.directions != 0)
    required = _INITIAL_SLACK * deviations
    for _ in range(_SLACK_ATTEMPT_LIMIT):
        is_free, signs = step.is_active | (slack <= required), np.zeros(len(score))
        decomposition = step.decomposition
        if (is_free != step.is_active).any():
            decomposition = SubspaceDecomposition(penalty, model, is_free)
        if not decomposition.is_well_conditioned:
            signs = np.where(upper - score == slack, 1.0, -1.0) * (opposite_slack > required)
            decomposition = _decompose_on_cone(step, is_free, signs * is_free) or decomposition
        if not decomposition.is_well_conditioned:
            break
        root = decomposition.compute_independent_root()
        error = float(np.linalg.norm(residual @ decomposition.coordinate_root)) + step.curve_error
        certificate = certify_within_range(objective, sums, root, step.independent_step, error)
        if certificate is None:
            break
        growth = math.exp(certificate.log_weight_change)
        change = (certificate.score_norm + growth * certificate.distance) * deviations
        change += certificate.distance * couplings
        if np.where(is_free, (signs == 0) | (opposite_slack >= change), slack >= change).all():
            return certificate, decomposition
        required = 2 * change
    return None, decomposition


def _decompose_on_cone(
    step: PenalizedStep, is_free: Mask, signs: FloatArray
) -> SubspaceDecomposition | None:
    """Decompose an M with d'M d <= d'H d for every d that has the nonzero `signs`, or return None.

    Two equal columns make H singular. But if both are 0 and can only rise, one cannot replace the
    other, and the minimum is unique. M lowers the products of columns that would have to cancel.
    """
    if np.count_nonzero(signs) < 2:
        return None
    penalty, model, block = step.penalty, step.model, np.ix_(is_free, is_free)
    norms = compute_column_norms(matrix := (model.information + penalty.matrix)[block])
    if not norms.all():
        return None
    values, vectors = np.linalg.eigh(matrix / np.outer(norms, norms))
    aliases = vectors[:, values * MAXIMUM_CONDITION <= values[-1]] * norms[:, None]
    products, reduction = np.outer(signs, signs)[block], np.zeros_like(model.hessian)
    reduction[block] = products * np.maximum(-products * (aliases @ aliases.T), 0.0)
    reduction = transform_symmetric(reduction, penalty.to_coordinates)
    for share in _CONE_SHARES:
        lowered = replace(
            model, hessian=model.hessian - share * reduction, basis=penalty.to_parameters
        )
        if (decomposition := SubspaceDecomposition(penalty, lowered, is_free)).is_well_conditioned:
            return decomposition
    return None
