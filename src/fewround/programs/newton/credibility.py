"""The strengths of `credibility=auto` terms, which maximize a marginal likelihood.

A term's coefficients are normal with variance dispersion / strength, and the others have a flat
prior. The likelihood is a round's quadratic model, so the integral is exact and needs no rows.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from fewround.model.design.penalty import Penalty
from fewround.model.matrices import multiply_nearly_diagonal
from fewround.programs.newton.penalized_step import (
    PenalizedStep,
    solve_penalized_step,
)
from fewround.programs.newton.quadratic_model import QuadraticModel
from fewround.protocol.aggregate import FloatArray

# As multiples of the mean information of a term's coefficients: the limits on its strength, and a
# strength that shrinks almost nothing. That information overstates an uncentred slope's by far.
_STRENGTH_RANGE, _WEAK_STRENGTH = (1e-19, 1e5), 1e-13
_LOG_STEP_LIMIT, _LOG_STEP_TOLERANCE = 3.0, 1e-4
_GRADIENT_TOLERANCE = 1e-8  # in degrees of freedom
_CRITERION_TOLERANCE = 1e-6  # a smaller difference of the criterion is a tie
# Of a log strength between rounds. A standard error changes by at most half as much.
_STATIONARY_LOG_CHANGE = 2e-3
_ITERATION_LIMIT = 60
# The active coordinates and the dispersion depend on the strengths, and the reverse.
_ALTERNATION_LIMIT = 20
_LOG_DISPERSION_TOLERANCE = 1e-3


def solve_with_credibility(
    penalty: Penalty, model: QuadraticModel, get_dispersion: Callable[[PenalizedStep], float]
) -> PenalizedStep | None:
    """Return the step with estimated strengths. `penalty` has those of the last round."""
    step = solve_penalized_step(penalty, model)
    if not penalty.has_estimated_strength:
        return step
    dispersion, previous_residual, damping = 0.0, 0.0, 1.0
    for index in range(_ALTERNATION_LIMIT):
        if step is None or not (target := get_dispersion(step)) > 0:
            break
        dispersion = dispersion or target
        residual = math.log(target / dispersion)
        # Lower strengths can raise the dispersion so steeply that plain alternation cycles.
        if residual * previous_residual < 0:
            damping *= previous_residual / (previous_residual - residual)
        dispersion, previous_residual = dispersion * math.exp(damping * residual), residual
        strengths = _MarginalLikelihood(step, dispersion, penalty).find_strengths(index == 0)
        if strengths is not None:
            step = solve_penalized_step(penalty.replace_strengths(strengths), model, step.point)
        elif abs(residual) < _LOG_DISPERSION_TOLERANCE:
            break
    return step


def record_strength_changes(previous: Penalty, penalty: Penalty) -> Penalty:
    """Halve the limit on the change of each strength that reverses, so that no cycle persists."""
    groups = []
    for old, new in zip(previous.groups, penalty.groups, strict=True):
        change = math.log(new.strength / old.strength)
        limit = old.log_change_limit / (2 if change * old.log_change < 0 else 1)
        groups.append(replace(new, log_change=change or old.log_change, log_change_limit=limit))
    return replace(penalty, groups=tuple(groups))


def are_strengths_stationary(previous: Penalty, step: PenalizedStep, weight_change: float) -> bool:
    """Return whether sums at the end of `step` would give its strengths again.

    They do if the last round has kept them, or if the step changes each row's log information
    by so little, `weight_change`, that even a strongly shrunk term does not notice.
    """
    for old, new in zip(previous.groups, step.penalty.groups, strict=True):
        if abs(math.log(new.strength / old.strength)) > _STATIONARY_LOG_CHANGE:
            credibility = max(float(step.degrees_of_freedom[new.indices].mean()), 1e-5)
            if weight_change > _STATIONARY_LOG_CHANGE * credibility:
                return False
    return True


@dataclass(frozen=True, slots=True)
class _Criterion:
    """Minus twice the log marginal likelihood, with its derivatives in the log strengths."""

    logs: FloatArray
    value: float
    gradient: FloatArray
    hessian: FloatArray
    moment_logs: FloatArray  # at which each group's penalty would equal its degrees of freedom


class _MarginalLikelihood:
    """Over the coordinates that are active in `step`, at their signs there."""

    def __init__(self, step: PenalizedStep, dispersion: float, previous: Penalty) -> None:
        """`previous` has the strengths of the last round, and the limits on their changes."""
        self._penalty, self._dispersion, self._is_active = step.penalty, dispersion, step.is_active
        self._groups = [group for group in step.penalty.groups if group.is_estimated]
        # At its minimum, the score less the slopes of any kinks balances the quadratic penalty.
        self._model = replace(step.model, origin=step.point, score=step.penalty.matrix @ step.point)
        self._ranks = np.array([np.count_nonzero(step.is_active[g.indices]) for g in self._groups])
        information = step.model.information.diagonal()
        means = np.log([max(information[g.indices].mean(), 1e-250) for g in self._groups])
        centers, radii = np.transpose(
            [(math.log(g.strength), g.log_change_limit) for g in previous.groups if g.is_estimated]
        )
        self._lower, self._upper, self._weak = (
            np.clip(means + math.log(share), centers - radii, centers + radii)
            for share in (*_STRENGTH_RANGE, _WEAK_STRENGTH)
        )

    def find_strengths(self, is_global: bool) -> list[float] | None:
        """Return the strength of every group, or None if the present ones are the maximum."""
        initial = np.log([group.strength for group in self._groups])
        if (best := self._find_local_maximum(initial)) is None:
            return None
        for start in self._list_starts() if is_global else ():
            other = self._find_local_maximum(start)
            if other and other.value < best.value - _CRITERION_TOLERANCE:
                best = other
        if np.abs(best.logs - initial).max() < _LOG_STEP_TOLERANCE:
            return None
        return self._list_strengths(best.logs)

    def _list_strengths(self, logs: FloatArray) -> list[float]:
        estimated = iter(np.exp(logs).tolist())
        return [next(estimated) if g.is_estimated else g.strength for g in self._penalty.groups]

    def _list_starts(self) -> list[FloatArray]:
        """Return moment estimates from the unshrunk effects: of all groups, and without each one.

        Groups that can explain the same variation, such as levels and their uncentred slopes, give
        the likelihood a maximum for each explanation.
        """
        points = [self._weak]
        if len(self._groups) > 1:
            points += list(np.where(np.eye(len(self._groups)), self._upper, self._weak))
        return [
            np.where(criterion.logs == self._upper, self._upper, criterion.moment_logs)
            for criterion in filter(None, map(self._evaluate_likelihood, points))
        ]

    def _find_local_maximum(self, logs: FloatArray) -> _Criterion | None:
        if (criterion := self._evaluate_likelihood(logs)) is None:
            return None
        for _ in range(_ITERATION_LIMIT):
            change = self._compute_change(criterion)
            while np.abs(change).max() > _LOG_STEP_TOLERANCE:
                trial = self._evaluate_likelihood(criterion.logs + change)
                if trial is not None and trial.value < criterion.value:
                    criterion = trial
                    break
                change /= 4
            else:
                break
        # The criterion is flat near a variance of 0, so the search can stop anywhere short of it.
        for is_moved in np.diag((criterion.logs < self._upper) & (self._ranks > 0)):
            if (criterion.hessian.diagonal()[is_moved] < 1).any():
                trial = self._evaluate_likelihood(np.where(is_moved, self._upper, criterion.logs))
                if trial is not None and trial.value < criterion.value + _CRITERION_TOLERANCE:
                    criterion = trial
        return criterion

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
        logs, model = np.clip(logs, self._lower, self._upper), self._model
        penalty = self._penalty.replace_strengths(self._list_strengths(logs))
        if (inverse := model.invert_information(penalty, self._is_active)) is None:
            return None
        root, log_determinant = inverse
        point = model.find_minimum(penalty, root)
        change = point - model.origin
        deviance = (model.multiply_information(change) - 2 * model.score) @ change
        deviance += point @ penalty.matrix @ point
        # The groups' posterior means and covariances, in units of their prior deviations.
        indices = np.concatenate([group.indices for group in self._groups])
        sizes = np.array([len(group.indices) for group in self._groups])
        members, scales = (
            np.eye(len(sizes)).repeat(sizes, 1),
            np.sqrt(penalty.ridge_weights[indices]),
        )
        means = scales * (penalty.accumulation @ point)[indices] / math.sqrt(self._dispersion)
        root = scales[:, None] * multiply_nearly_diagonal(penalty.accumulation, root)[indices]
        covariance = root @ root.T
        squares, traces = members @ means**2, members @ covariance.diagonal()
        overlaps = members @ (covariance * (covariance + 2 * np.outer(means, means))) @ members.T
        return _Criterion(
            logs,
            float(deviance / self._dispersion + log_determinant - self._ranks @ logs),
            squares + traces - self._ranks,
            np.diag(squares + traces) - overlaps,
            logs + np.log(np.maximum(self._ranks - traces, 1e-9) / np.maximum(squares, 1e-100)),
        )
