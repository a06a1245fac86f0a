"""The marginal likelihood of the estimated strengths of a penalty, and its maximum.

The shrunk coefficients are normal with variance dispersion / ridge weight, and the others have a
flat prior. The likelihood is a round's quadratic model, so the integral is exact and needs no rows.
"""

import math

import numpy as np

from fewround.model.design.penalty import Penalty, PenaltyGroup
from fewround.programs.newton.bordered_information import BorderedInformation
from fewround.programs.newton.penalized_step import PenalizedStep
from fewround.programs.newton.strength_search import (
    LOG_STEP_TOLERANCE,
    Criterion,
    StrengthSearch,
    list_cluster_logs,
    measure_cluster_spreads,
)
from fewround.protocol.aggregate import FloatArray

# As multiples of the mean information per unit of weight of a group's coefficients: the limits on
# its strength, and one that shrinks almost nothing. An uncentred slope has far less information.
_STRENGTH_RANGE, _WEAK_STRENGTH = (1e-19, 1e5), 1e-13
_REFINEMENT_COUNT = 2
# In one round. Far below its information, the criterion of a redundant term is rounding error.
_MAXIMUM_LOG_DECREASE = 32.0
# A smooth term may gain these degrees of freedom for each unit of the limit on its change.
_NEGLIGIBLE_DEGREES_OF_FREEDOM = 0.1
_OUTLIER_WEIGHT_RATIO = 1e12  # of a term's weights; even such a small gain moves an outlier far


def _find_negligible_logs(
    step: PenalizedStep, groups: list[PenaltyGroup], radii: FloatArray
) -> FloatArray:
    """Return the log strength above which each smooth term is so straight that no limit is needed.

    Its curves' degrees of freedom are then inversely proportional to the strength.
    """
    logs = np.full(len(groups), np.inf)
    for index, (group, radius) in enumerate(zip(groups, radii, strict=True)):
        limit = _NEGLIGIBLE_DEGREES_OF_FREEDOM * min(radius, 1.0)
        # The weight of a single curve cannot show that its number has no outlier.
        is_regular = 1 < group.weights.max() / group.weights.min() < _OUTLIER_WEIGHT_RATIO
        if (
            group.is_smooth
            and is_regular
            and 0 < (total := step.degrees_of_freedom[group.indices].sum()) < limit
        ):
            logs[index] = math.log(group.strength * total / limit)
    return logs


class MarginalLikelihood(StrengthSearch):
    """Over the coordinates that are active in `step`, at their signs there."""

    def __init__(
        self,
        step: PenalizedStep,
        information: BorderedInformation,
        dispersion: float,
        previous: Penalty,
        determinant_gradient: FloatArray | None,
    ) -> None:
        """`previous` has the strengths of the last round, and the limits on their changes.

        `determinant_gradient`, in working parameters, adds the change of the information with them.
        """
        self._penalty, self._information, self._dispersion = step.penalty, information, dispersion
        self._groups = groups = [group for group in step.penalty.groups if group.is_estimated]
        self._weights = np.zeros((len(groups), len(step.point)))
        for row, group in zip(self._weights, groups, strict=True):
            row[group.indices] = group.weights
        self._is_estimated = self._weights.sum(axis=0) > 0
        self._fixed_weights = np.where(self._is_estimated, 0.0, step.penalty.ridge_weights)
        self._is_counted = self._is_estimated & step.is_active
        # At its minimum, the score less the slopes of any kinks balances the quadratic penalty.
        self._origin = step.point
        self._score = information.multiply_penalty(step.penalty.ridge_weights, step.point)
        self._determinant_gradient = np.zeros(len(step.point))
        if determinant_gradient is not None:
            self._determinant_gradient = determinant_gradient @ step.model.basis
        diagonal = np.maximum(step.model.information_diagonal, 1e-250)
        ratios = [diagonal[group.indices] / group.weights for group in groups]
        means = np.log([ratio.mean() for ratio in ratios])
        centers, radii = np.transpose(
            [(math.log(g.strength), g.log_change_limit) for g in previous.groups if g.is_estimated]
        )
        lowest = np.minimum(centers - radii, _find_negligible_logs(step, groups, radii))
        self._cluster_logs = list_cluster_logs(groups, ratios)
        spreads = measure_cluster_spreads(self._cluster_logs)
        lowest = np.maximum(lowest, centers - _MAXIMUM_LOG_DECREASE - spreads)
        lower, upper, weak = (means + math.log(x) for x in (*_STRENGTH_RANGE, _WEAK_STRENGTH))
        lower, upper, weak = np.clip([lower - spreads, upper, weak], lowest, centers + radii)
        super().__init__(lower, upper, (self._weights * self._is_counted).any(axis=1))
        # Without shrinkage, the sparse corners of a tensor product would dominate its moments.
        self._is_smooth = np.array([group.is_smooth for group in groups])
        self._start = np.where(self._is_smooth, [np.median(np.log(x)) for x in ratios], weak)

    def find_strengths(self, is_global: bool) -> list[float] | None:
        """Return the strength of every group, or None if the present ones are the maximum."""
        initial = np.log([group.strength for group in self._groups])
        if (best := self.find_local_maximum(initial)) is None:
            return None
        if is_global:
            best = self.find_highest_maximum(best, self._start, self._is_smooth)
            best = self.search_clusters(best, self._cluster_logs)
        if np.abs(best.logs - initial).max() < LOG_STEP_TOLERANCE:
            return None
        estimated = iter(np.exp(best.logs).tolist())
        return [next(estimated) if g.is_estimated else g.strength for g in self._penalty.groups]

    def _evaluate_likelihood(self, logs: FloatArray) -> Criterion | None:
        logs, information = np.clip(logs, self._lower, self._upper), self._information
        parts = np.exp(logs)[:, None] * self._weights
        weights = parts.sum(axis=0) + self._fixed_weights
        if (inverse := information.invert(weights)) is None:
            return None
        change, score = np.zeros(len(weights)), self._score
        for _ in range(_REFINEMENT_COUNT):
            change += inverse.solve(
                score - information.multiply_penalty(weights, self._origin + change)
            )
            score = self._score - information.multiply_information(change)
        scales = np.sqrt(weights)
        # The posterior means and covariances, in units of the prior deviations.
        means = scales * information.convert_to_coefficients(self._origin + change)
        deviance = float(means @ means - (self._score + score) @ change)
        means /= math.sqrt(self._dispersion)
        # The determinant's gradient t adds -t'(H + S)⁻¹S b to the derivative of a group's penalty.
        bias = information.convert_to_coefficients(inverse.solve(self._determinant_gradient))
        shifted = means - math.sqrt(self._dispersion) * scales * bias
        root = scales[:, None] * information.convert_to_coefficients(inverse.root)
        diagonal, shares = weights * inverse.diagonal, parts / np.where(weights > 0, weights, 1.0)
        row_squares = np.einsum("ij,ij->i", root, root)
        squares, traces = shares @ (means * shifted), shares @ (diagonal + row_squares)
        ranks = shares @ self._is_counted
        products = (shares * means) @ root @ ((shares * shifted) @ root).T
        overlaps = products + products.T + self._sum_squared_products(shares, root)
        own_overlaps = (
            diagonal * (diagonal + 2 * row_squares + 2 * means * shifted) - self._is_counted
        )
        overlaps += (shares * own_overlaps) @ shares.T
        gradient = squares + traces - ranks
        prior = float(np.log(weights[self._is_counted]).sum())
        determinant = inverse.log_determinant + float(self._determinant_gradient @ change)
        return Criterion(
            logs,
            deviance / self._dispersion + determinant - prior,
            gradient,
            np.diag(gradient) - overlaps,
            logs + np.log(np.maximum(ranks - traces, 1e-9) / np.maximum(squares, 1e-100)),
        )

    def _sum_squared_products(self, shares: FloatArray, root: FloatArray) -> FloatArray:
        """Return `shares @ (root @ root.T) ** 2 @ shares.T`, without the block of the levels."""
        levels, is_other = self._information.level_indices, self._is_estimated.copy()
        is_other[levels] = False
        other_shares, other_root = shares[:, is_other], root[is_other]
        sums: FloatArray = other_shares @ (other_root @ other_root.T) ** 2 @ other_shares.T
        if shares[:, levels].any():
            level_shares, level_root = shares[:, levels[0]], root[levels]  # they have one group
            gram = level_root.T @ level_root
            mixed = other_shares @ np.einsum("ij,ij->i", other_root @ gram, other_root)
            sums += np.outer(level_shares, mixed) + np.outer(mixed, level_shares)
            sums += np.vdot(gram, gram) * np.outer(level_shares, level_shares)
        return sums
