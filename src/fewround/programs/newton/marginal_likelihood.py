"""The marginal likelihood of the estimated strengths of a penalty, and its maximum.

The shrunk coefficients are normal with variance dispersion / ridge weight, and the others have a
flat prior. The likelihood is a round's quadratic model, so the integral is exact and needs no rows.
"""

import math
from dataclasses import dataclass

import numpy as np

from fewround.model.design.penalty import Penalty
from fewround.programs.newton.bordered_information import BorderedInformation
from fewround.programs.newton.penalized_step import PenalizedStep
from fewround.protocol.aggregate import FloatArray

# As multiples of the mean information per unit of weight of a group's coefficients: the limits on
# its strength, and one that shrinks almost nothing. An uncentred slope has far less information.
_STRENGTH_RANGE, _WEAK_STRENGTH = (1e-19, 1e5), 1e-13
_LOG_STEP_LIMIT, _LOG_STEP_TOLERANCE = 3.0, 1e-4
_GRADIENT_TOLERANCE = 1e-8  # in degrees of freedom
_CRITERION_TOLERANCE = 1e-6  # a smaller difference of the criterion is a tie
_SAME_MAXIMUM_LOG_DISTANCE = 0.2  # a search that comes this near a known maximum ends
_FLAT_CURVATURE = 0.05  # below it, a rising strength takes the longest step
_ITERATION_LIMIT = 60
_REFINEMENT_COUNT = 2


@dataclass(frozen=True, slots=True)
class _Criterion:
    """Minus twice the log marginal likelihood, with its derivatives in the log strengths."""

    logs: FloatArray
    value: float
    gradient: FloatArray
    hessian: FloatArray
    moment_logs: FloatArray  # at which each group's penalty would equal its degrees of freedom


class MarginalLikelihood:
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
        self._lower, self._upper, weak = (
            np.clip(means + math.log(share), centers - radii, centers + radii)
            for share in (*_STRENGTH_RANGE, _WEAK_STRENGTH)
        )
        # Without shrinkage, the sparse corners of a tensor product would dominate its moments.
        self._is_smooth = np.array([group.is_smooth for group in groups])
        self._start = np.where(self._is_smooth, [np.median(np.log(x)) for x in ratios], weak)

    def find_strengths(self, is_global: bool) -> list[float] | None:
        """Return the strength of every group, or None if the present ones are the maximum."""
        initial = np.log([group.strength for group in self._groups])
        if (best := self._find_local_maximum(initial)) is None:
            return None
        for start in self._list_starts() if is_global else ():
            other = self._find_local_maximum(start, best)
            if other and other.value < best.value - _CRITERION_TOLERANCE:
                best = other
        if np.abs(best.logs - initial).max() < _LOG_STEP_TOLERANCE:
            return None
        estimated = iter(np.exp(best.logs).tolist())
        return [next(estimated) if g.is_estimated else g.strength for g in self._penalty.groups]

    def _list_starts(self) -> list[FloatArray]:
        """Return moment estimates: of all groups, and without each one that has credibility.

        Groups that can explain the same variation, such as levels and their uncentred slopes, give
        the likelihood a maximum for each explanation.
        """
        points = [self._start]
        if len(self._groups) > 1:
            is_omitted = np.eye(len(self._groups))[~self._is_smooth]
            points += list(np.where(is_omitted, self._upper, self._start))
        return [
            np.where(criterion.logs == self._upper, self._upper, criterion.moment_logs)
            for criterion in filter(None, map(self._evaluate_likelihood, points))
        ]

    def _find_local_maximum(
        self, logs: FloatArray, known: _Criterion | None = None
    ) -> _Criterion | None:
        if (criterion := self._evaluate_likelihood(logs)) is None:
            return None
        for _ in range(_ITERATION_LIMIT):
            if known and np.abs(criterion.logs - known.logs).max() < _SAME_MAXIMUM_LOG_DISTANCE:
                return known
            if (trial := self._take_step(criterion)) is None:
                break
            criterion = trial
        # The criterion is flat near a variance of 0, so the search can stop anywhere short of it.
        has_rank = (self._weights * self._is_counted).any(axis=1)
        for is_moved in np.diag((criterion.logs < self._upper) & has_rank):
            if (criterion.hessian.diagonal()[is_moved] < 1).any():
                trial = self._evaluate_likelihood(np.where(is_moved, self._upper, criterion.logs))
                if trial is not None and trial.value < criterion.value + _CRITERION_TOLERANCE:
                    criterion = trial
        return criterion

    def _take_step(self, criterion: _Criterion) -> _Criterion | None:
        """Return a lower criterion along Newton's step, or None at a minimum."""
        change, changes = self._compute_change(criterion), []
        # Toward a variance of 0 the criterion falls like exp(-log), so Newton's step is only 1.
        is_flat = (np.abs(change - 1) < 0.2) & (criterion.hessian.diagonal() < _FLAT_CURVATURE)
        if is_flat.any():
            changes.append(np.where(is_flat, _LOG_STEP_LIMIT, change))
        while np.abs(change).max() > _LOG_STEP_TOLERANCE:
            changes.append(change)
            change = change / 4
        trials = filter(None, (self._evaluate_likelihood(criterion.logs + x) for x in changes))
        return next((trial for trial in trials if trial.value < criterion.value), None)

    def _compute_change(self, criterion: _Criterion) -> FloatArray:
        """Return Newton's step, with negative curvature reversed and limits respected."""
        logs, gradient, change = criterion.logs, criterion.gradient, np.zeros(len(self._groups))
        is_free = np.where(gradient > 0, logs > self._lower + 1e-9, logs < self._upper - 1e-9)
        if (np.abs(gradient) > _GRADIENT_TOLERANCE)[is_free].any():
            values, vectors = np.linalg.eigh(criterion.hessian[np.ix_(is_free, is_free)])
            components = gradient[is_free] @ vectors / np.maximum(np.abs(values), 1e-12)
            change[is_free] = -vectors @ np.clip(components, -_LOG_STEP_LIMIT, _LOG_STEP_LIMIT)
        return change

    def _evaluate_likelihood(self, logs: FloatArray) -> _Criterion | None:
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
        return _Criterion(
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
