"""The strengths of `credibility=auto` terms, which maximize a marginal likelihood.

A term's coefficients are normal with variance dispersion / strength, and the others have a flat
prior. The likelihood is a round's quadratic model, so the integral is exact and needs no rows.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np
from scipy.linalg.lapack import dpotrf, dpotri

from fewround.model.design.penalty import Penalty
from fewround.model.matrices import multiply_nearly_diagonal, transform_symmetric
from fewround.programs.newton.penalized_step import (
    PenalizedStep,
    QuadraticModel,
    solve_penalized_step,
)
from fewround.protocol.aggregate import FloatArray

# Limits on a strength, as multiples of the mean information of its term's coefficients.
_STRENGTH_RANGE = (1e-8, 1e5)
_LOG_STEP_LIMIT = 3.0
_GRADIENT_TOLERANCE = 1e-4  # in degrees of freedom
_ITERATION_LIMIT = 60
# The active coordinates and the dispersion depend on the strengths, and the reverse.
_ALTERNATION_LIMIT = 20
_LOG_DISPERSION_TOLERANCE = 1e-3


def solve_with_credibility(
    penalty: Penalty, model: QuadraticModel, get_dispersion: Callable[[PenalizedStep], float]
) -> PenalizedStep | None:
    """Return the step with estimated strengths, whose search starts from those of `penalty`."""
    step = solve_penalized_step(penalty, model)
    if not penalty.has_estimated_strength:
        return step
    dispersion, previous_residual, damping = 0.0, 0.0, 1.0
    for _ in range(_ALTERNATION_LIMIT):
        if step is None or not (target := get_dispersion(step)) > 0:
            break
        dispersion = dispersion or target
        residual = math.log(target / dispersion)
        # Lower strengths can raise the dispersion so steeply that plain alternation cycles.
        if residual * previous_residual < 0:
            damping *= previous_residual / (previous_residual - residual)
        dispersion, previous_residual = dispersion * math.exp(damping * residual), residual
        strengths = _MarginalLikelihood(step, dispersion, penalty).find_strengths()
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


@dataclass(frozen=True, slots=True)
class _Criterion:
    """Minus twice the log marginal likelihood, with its derivatives in the log strengths."""

    value: float
    gradient: FloatArray
    hessian: FloatArray


class _MarginalLikelihood:
    """Over the coordinates that are active in `step`, at their signs there."""

    def __init__(self, step: PenalizedStep, dispersion: float, previous: Penalty) -> None:
        """`previous` has the strengths of the last round, and the limits on their changes."""
        penalty, active = step.penalty, np.flatnonzero(step.is_active)
        self._groups = [group for group in penalty.groups if group.is_estimated]
        self._penalty, self._dispersion = penalty, dispersion
        self._point = step.point[active]
        self._matrix = (step.model.information + penalty.matrix)[np.ix_(active, active)]
        # A group's sum of squares is a quadratic form in its active coordinates.
        self._positions = [np.flatnonzero(np.isin(active, g.indices)) for g in self._groups]
        self._forms = []
        for group in self._groups:
            accumulation = penalty.accumulation[np.ix_(group.indices, group.indices)]
            form = transform_symmetric(np.eye(len(accumulation)), accumulation)
            order = np.argsort(group.indices)
            order = order[step.is_active[group.indices[order]]]
            self._forms.append(form[np.ix_(order, order)])
        self._ranks = np.array([len(positions) for positions in self._positions])
        self._initial = np.array([group.strength for group in self._groups])
        information = step.model.information.diagonal()
        means = np.array([max(information[g.indices].mean(), 1e-300) for g in self._groups])
        centers, radii = np.transpose(
            [(math.log(g.strength), g.log_change_limit) for g in previous.groups if g.is_estimated]
        )
        self._lower, self._upper = (
            np.clip(np.log(means * limit), centers - radii, centers + radii)
            for limit in _STRENGTH_RANGE
        )

    def find_strengths(self) -> list[float] | None:
        """Return the strength of every group, or None if the present ones are the maximum."""
        initial = logs = np.log(self._initial)
        criterion = self._evaluate_likelihood(logs)
        for _ in range(_ITERATION_LIMIT):
            if criterion is None:
                return None
            change = self._compute_change(logs, criterion)
            while np.abs(change).max() > 1e-6:
                trial_logs = np.clip(logs + change, self._lower, self._upper)
                trial = self._evaluate_likelihood(trial_logs)
                if trial is not None and trial.value < criterion.value:
                    logs, criterion = trial_logs, trial
                    break
                change /= 4
            else:
                break
        if logs is initial:
            return None
        estimated = iter(np.exp(logs).tolist())
        return [next(estimated) if g.is_estimated else g.strength for g in self._penalty.groups]

    def _compute_change(self, logs: FloatArray, criterion: _Criterion) -> FloatArray:
        """Return Newton's step, with negative curvature reversed and limits respected."""
        gradient, change = criterion.gradient, np.zeros(len(logs))
        is_free = np.where(gradient > 0, logs > self._lower + 1e-9, logs < self._upper - 1e-9)
        # The criterion is flat at a large strength, so a small gradient toward less is followed.
        tolerances = _GRADIENT_TOLERANCE * np.where(criterion.hessian.diagonal() < 0, 1e-4, 1.0)
        if (np.abs(gradient) > tolerances)[is_free].any():
            values, vectors = np.linalg.eigh(criterion.hessian[np.ix_(is_free, is_free)])
            components = gradient[is_free] @ vectors / np.maximum(np.abs(values), 1e-12)
            change[is_free] = -vectors @ np.clip(components, -_LOG_STEP_LIMIT, _LOG_STEP_LIMIT)
        return change

    def _evaluate_likelihood(self, logs: FloatArray) -> _Criterion | None:
        strengths, matrix = np.exp(logs), self._matrix.copy()
        blocks, pull = list(zip(self._positions, self._forms, strict=True)), np.zeros(len(matrix))
        for (positions, form), change in zip(blocks, strengths - self._initial, strict=True):
            matrix[np.ix_(positions, positions)] += change * form
            pull[positions] = change * (form @ self._point[positions])
        factor, error_code = dpotrf(matrix.T, lower=True, overwrite_a=True)
        if error_code or not len(matrix):
            return None
        log_determinant = 2 * np.log(factor.diagonal()).sum()
        inverse = dpotri(factor, lower=True, overwrite_c=True)[0]
        inverse = inverse + np.tril(inverse, -1).T
        point = self._point - inverse @ pull
        # With S the penalty of one group: S @ point, and the group's rows of S @ inverse.
        pulls, products = np.zeros((len(blocks), len(point))), []
        for index, (positions, form) in enumerate(blocks):
            pulls[index, positions] = strengths[index] * (form @ point[positions])
            products.append(strengths[index] * multiply_nearly_diagonal(form, inverse[positions]))
        pairs = list(zip(products, self._positions, strict=True))
        sizes = pulls @ point / self._dispersion + [np.trace(a[:, i]) for a, i in pairs]
        overlaps = np.array([[np.sum(a[:, j] * b[:, i].T) for a, i in pairs] for b, j in pairs])
        return _Criterion(
            float(pull @ point / self._dispersion + log_determinant - self._ranks @ logs),
            sizes - self._ranks,
            np.diag(sizes) - 2 * pulls @ inverse @ pulls.T / self._dispersion - overlaps,
        )
