"""The proven distance of a round's estimate from the pooled fit (docs/wide-method.md).

It needs a *minorant*: a matrix L and a number c with H + S >= c L at the estimate of some sums.
"""

import math
from dataclasses import dataclass, replace
from typing import Literal

import numpy as np

from fewround.model.matrices import EPSILON, compute_semidefinite_root
from fewround.passes.newton.row_extremes import RowExtremesRequest
from fewround.passes.wide.level_sums import FULL_MANTISSA_BITS
from fewround.programs.newton.interfaces import Curvature
from fewround.programs.newton.rounding import count_roundings
from fewround.programs.wide.curvature import WideCurvature
from fewround.programs.wide.information import Information
from fewround.programs.wide.objective import WideObjective
from fewround.programs.wide.sums import WideSums
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange

MinorantKind = Literal["exact", "ridge", "hubs"]

_MAXIMUM_CHANGE = 20.0


@dataclass(frozen=True)
class Minorant:
    kind: MinorantKind
    estimate: FloatArray
    curvature: Curvature  # L
    share: float  # c; it is 0 if rounding or the lack of a prior leaves no bound
    rounding: float  # the relative error of L in any direction, which `share` includes
    deviations: FloatArray  # upper bounds on the roots of the diagonal of (H + S)⁻¹
    dense_row_norm: float = math.inf  # bounds that of any row's dense columns, in (H + S)⁻¹

    def bound_row_norm(self, objective: WideObjective) -> float:
        levels = self.deviations.copy()
        levels[: objective.structure.dense_count] = 0.0
        measured = self.dense_row_norm + objective.bound_norm(levels)
        return min(measured, objective.bound_norm(self.deviations))


@dataclass(frozen=True)
class WideCertificate:
    """Norms use H + S at the certified estimate."""

    distance: float  # to the pooled estimate
    log_weight_change: float  # bounds |log| of each row's information, pooled over the present one


def create_minorant(
    objective: WideObjective, information: Information, curvature: WideCurvature
) -> Minorant:
    """`curvature` must be that of `information`."""
    share, limits = 1.0, np.full(objective.structure.size, np.inf)
    kind: MinorantKind = "hubs" if information.options.hubs else "exact"
    if len(information.blocks) == 2 and kind == "exact":
        kind = "ridge"
        if information.heavy:
            curvature = information.complete_blocks(objective)
        share, limits = _bound_cross_table(objective, information, curvature)
    rounding = bound_matrix_rounding(objective, information, curvature)
    share *= max(1 - rounding, 0.0)
    if share:
        deviations = np.sqrt(curvature.compute_inverse_diagonal() / share)
        limits = np.minimum(deviations, limits / math.sqrt(1 - rounding))
    return Minorant(kind, information.estimate, curvature, share, rounding, limits)


def measure_dense_rows(objective: WideObjective, minorant: Minorant) -> Steps[Minorant]:
    """Return `minorant` with its `dense_row_norm`, as `certify_with_row_extremes` finds it."""
    if not minorant.share:
        return minorant
    dense, count = objective.dense, objective.structure.dense_count
    inverse = minorant.curvature.solve(np.eye(objective.structure.size, count))[:count]
    root = compute_semidefinite_root((inverse + inverse.T) / 2 / minorant.share)
    request = RowExtremesRequest(dense.design, minorant.estimate[:count], root)
    squares = (yield from run_exchange("ranges", request)).squared_norms
    # The root's product has a relative error of about `EPSILON` in each entry.
    margin = math.sqrt(EPSILON) * count * dense.bounds.bound_norm(np.linalg.norm(root, axis=1))
    return replace(minorant, dense_row_norm=math.sqrt(squares.maximum) + margin)


def _bound_cross_table(
    objective: WideObjective, information: Information, completion: WideCurvature
) -> tuple[float, FloatArray]:
    """Return a c with H + S >= c `completion`, and the limits that the priors set on deviations.

    Without the dense parameters, the two differ in one cross block. H is semidefinite, so that
    block is at most the geometric mean of the blocks' information, each at most m / (1 + m) of
    its penalized information.
    """
    limits, ratios = np.full(objective.structure.size, np.inf), []
    for block, sums in zip(objective.structure.blocks, information.blocks, strict=True):
        weights, ratio = sums.gram.diagonal(), 0.0
        for item in block.terms:
            if item.prior is None:
                ratio = math.inf
                continue
            start, strength = (
                item.parameters.start - block.parameters.start,
                objective.get_strength(item),
            )
            own_weights = weights[start : start + len(item.design_indices)]
            ratio += item.prior.bound_information(own_weights) / strength
            limits[item.parameters] = item.prior.deviations / math.sqrt(strength)
        ratios.append(max(ratio, EPSILON))
    conditional = np.sqrt(completion.overlap.diagonal())
    limits[: len(conditional)] = conditional * (1 + sum(map(math.sqrt, ratios)))
    return -math.expm1(-sum(math.log1p(1 / ratio) for ratio in ratios) / 2), limits


def bound_matrix_rounding(
    objective: WideObjective, information: Information, curvature: WideCurvature
) -> float:
    """Bound the relative error of `curvature` in any direction, from its sums and its solver.

    Each sum is within a share of the product of its two columns' norms, and a row has an entry for
    each term. The inflations bound those norms by the quadratic form itself.
    """
    structure, options, errors = objective.structure, information.options, []
    term_count = len(structure.split.design.terms)
    addend_count = count_roundings(options.is_precise)
    if not options.is_precise:  # the border is not compensated
        addend_count += max(block.row_counts.max() for block in structure.blocks)
    sum_error = EPSILON * (addend_count + structure.dense_count)
    is_rounded = options.mantissa_bits < FULL_MANTISSA_BITS
    border_error = 2.01 * 2.0**-options.mantissa_bits * is_rounded
    squares = [sums.rounded_squares for sums in information.blocks]
    is_joint = len(curvature.parts) < len(squares)
    for part, rounded_squares in zip(
        curvature.parts, [np.sum(squares, axis=0)] if is_joint else squares, strict=True
    ):
        dense, levels, solver = part.dense_inflation, part.level_inflation, part.solver
        error = 0.0
        if options.hubs:  # the level block has a cross table, so its diagonal may exceed it
            term_limit = max(len(block.terms) for block in structure.blocks)
            levels = term_limit * float(part.level_diagonal @ solver.diagonal)
            error += border_error / 4 * levels
        error += sum_error * term_count * (dense + levels)
        rounded = abs(part.inverse.diagonal()[: structure.dense_count] @ rounded_squares)
        error += 2 * border_error * math.sqrt(term_count * rounded * abs(levels))
        error += (
            EPSILON * structure.dense_count * (len(solver.diagonal) + structure.dense_count) * dense
        )
        if not solver.is_diagonal:
            error += EPSILON * solver.addend_count * solver.compute_inflation()
        errors.append(error)
    return max(errors) * (2 * len(errors) - 1)  # a completion adds three inverses


def certify_estimate(
    objective: WideObjective,
    minorant: Minorant,
    sums: WideSums,
    total_weight: float,
) -> WideCertificate | None:
    """Return the certificate of the estimate of `sums`, or None.

    `total_weight` is the sum of the rows' information at the estimate of a border.
    """
    estimate, gradient = sums.estimate, sums.gradient
    change = objective.bound_change(estimate - minorant.estimate)
    if not (minorant.share and change < _MAXIMUM_CHANGE):
        return None
    structure, rate, growth = (
        objective.structure,
        objective.dense.family.curvature_rate,
        math.exp(change / 2),
    )
    residual = gradient - objective.multiply_penalty(estimate)
    square = abs(float(residual @ minorant.curvature.solve(residual)))
    row_norm = growth * minorant.bound_row_norm(objective)
    # The errors of the sums over rows, of those over a parent's levels, and of the penalty.
    addend_count = count_roundings(sums.is_precise) + structure.dense_count
    error = addend_count * sums.score_magnitude + structure.size * np.abs(gradient).sum()
    rounding = EPSILON * (
        error * row_norm + growth * _sum_penalty_terms(objective, minorant, estimate)
    )
    # A row's own error has a norm of at most that of its predictor's.
    predictor = (
        len(structure.split.design.terms) * objective.bound_norm(np.abs(estimate)) + 4 * rate
    )
    rounding += EPSILON * predictor * math.sqrt(total_weight) * growth
    score_norm = growth * math.sqrt(square / minorant.share) + rounding
    if not (contraction := rate * row_norm * score_norm) < 1:
        return None
    residual_change = -math.log1p(-contraction)
    ratio = residual_change / contraction if contraction else 1.0
    return WideCertificate(score_norm * ratio, residual_change)


def _sum_penalty_terms(objective: WideObjective, minorant: Minorant, estimate: FloatArray) -> float:
    """Bound the norm of the rounding error of the penalty's gradient, in units of `EPSILON`."""
    sizes, deviations, count = (
        np.abs(estimate),
        minorant.deviations,
        objective.structure.dense_count,
    )
    total = count * deviations[:count] @ np.abs(objective.dense_penalty) @ sizes[:count]
    for item, prior in objective.shrunk_terms:
        products = np.diff(prior.matrix.indptr) * (abs(prior.matrix) @ sizes[item.parameters])
        total += objective.get_strength(item) * (deviations[item.parameters] @ products)
    return float(total)
