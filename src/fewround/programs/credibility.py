"""The strengths of `credibility=auto` terms, which maximize a marginal likelihood.

A term's coefficients are normal with variance dispersion / strength, and the others have a flat
prior. The likelihood is a round's quadratic model, so the integral is exact and needs no rows.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from scipy.linalg.lapack import dpotrf, dtrtri

from fewround.model.penalty import Penalty
from fewround.programs.penalized_step import PenalizedStep, QuadraticModel, solve_penalized_step
from fewround.protocol.aggregate import FloatArray

# Limits on a strength, as multiples of the mean information of its term's coefficients.
_STRENGTH_RANGE = (1e-8, 1e5)
_LOG_STEP_LIMIT = 3.0
_GRADIENT_TOLERANCE = 1e-4  # in degrees of freedom
_ITERATION_LIMIT = 60
# The active coordinates and the dispersion depend on the strengths, and the reverse.
_ALTERNATION_LIMIT = 10


def solve_with_credibility(
    penalty: Penalty, model: QuadraticModel, get_dispersion: Callable[[PenalizedStep], float]
) -> PenalizedStep | None:
    """Return the step with estimated strengths, whose search starts from those of `penalty`."""
    step = solve_penalized_step(penalty, model)
    if not any(group.is_estimated for group in penalty.groups):
        return step
    for _ in range(_ALTERNATION_LIMIT):
        if step is None or not (dispersion := get_dispersion(step)) > 0:
            break
        strengths = _MarginalLikelihood(step, dispersion).find_strengths()
        if strengths is None:
            break
        step = solve_penalized_step(penalty.replace_strengths(strengths), model, step.point)
    return step


@dataclass(frozen=True, slots=True)
class _Criterion:
    """Minus twice the log marginal likelihood, with its derivatives in the log strengths."""

    value: float
    gradient: FloatArray
    hessian: FloatArray


class _MarginalLikelihood:
    """Over the coordinates that are active in `step`, at their signs there."""

    def __init__(self, step: PenalizedStep, dispersion: float) -> None:
        penalty, active = step.penalty, np.flatnonzero(step.is_active)
        self._groups = [group for group in penalty.groups if group.is_estimated]
        self._penalty, self._dispersion = penalty, dispersion
        self._point = step.point[active]
        self._matrix = (step.model.information + penalty.matrix)[np.ix_(active, active)]
        # Each group's coefficients are its matrix here times the active coordinates.
        self._maps = [penalty.accumulation[np.ix_(g.indices, active)] for g in self._groups]
        self._grams = [matrix.T @ matrix for matrix in self._maps]
        self._ranks = np.array([matrix.any(axis=0).sum() for matrix in self._maps])
        self._initial = np.array([group.strength for group in self._groups])
        information = step.model.information.diagonal()
        means = np.array([max(information[g.indices].mean(), 1e-300) for g in self._groups])
        self._lower, self._upper = (np.log(means * limit) for limit in _STRENGTH_RANGE)

    def find_strengths(self) -> list[float] | None:
        """Return the strength of every group, or None if the present ones are the maximum."""
        initial = logs = np.log(self._initial)
        criterion = self._evaluate(logs)
        for _ in range(_ITERATION_LIMIT):
            if criterion is None:
                return None
            change = self._compute_change(logs, criterion)
            while np.abs(change).max() > 1e-6:
                trial_logs = np.clip(logs + change, self._lower, self._upper)
                trial = self._evaluate(trial_logs)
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

    def _evaluate(self, logs: FloatArray) -> _Criterion | None:
        strengths = np.exp(logs)
        added = sum(
            x * gram for x, gram in zip(strengths - self._initial, self._grams, strict=True)
        )
        factor, error_code = dpotrf(self._matrix + added, lower=True)
        if error_code:
            return None
        root = dtrtri(factor, lower=True)[0].T
        pull = added @ self._point
        point = self._point - root @ (pull @ root)
        roots = [np.sqrt(x) * (m @ root) for x, m in zip(strengths, self._maps, strict=True)]
        effects = [np.sqrt(x) * (m @ point) for x, m in zip(strengths, self._maps, strict=True)]
        pulls = np.array([effect @ part for effect, part in zip(effects, roots, strict=True)])
        sizes = np.array([effect @ effect for effect in effects]) / self._dispersion
        sizes += [np.vdot(part, part) for part in roots]
        overlaps = np.array([[np.sum((a @ b.T) ** 2) for a in roots] for b in roots])
        value = pull @ point / self._dispersion + 2 * np.log(factor.diagonal()).sum()
        return _Criterion(
            float(value - self._ranks @ logs),
            sizes - self._ranks,
            np.diag(sizes) - 2 * pulls @ pulls.T / self._dispersion - overlaps,
        )
