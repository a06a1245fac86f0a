"""A step for the strengths of two wide factors, from the exact gradient of REML.

The exact determinant is not known, so there is no line search. Each round takes one limited step of
Fisher scoring in the variances, the reciprocals of the strengths. A *reduction* is the share by
which it lowers a variance; to first order, that is the change of the log strength.
"""

import math

import numpy as np
from scipy.optimize import lsq_linear

from fewround.programs.newton.credibility_dispersion import FitFigures, estimate_dispersion
from fewround.programs.wide.posterior import Posterior
from fewround.programs.wide.probes import INITIAL_PAIR_COUNT, Probes
from fewround.programs.wide.strengths import (
    LinearModel,
    differentiate_criterion,
    list_log_limits,
    multiply_each_penalty,
)
from fewround.programs.wide.sums import WideSums
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps

_SOLUTION_TOLERANCE = 1e-3
# Of the deviance. After a step with a larger decrease, the round's Pearson sum is stale.
_SETTLED_DECREASE = 1e-4
_LOG_STEP_LIMIT, _RADIUS_GROWTH = 3.0, 1.3
_SAMPLING_SHARE = 0.3  # of a step: the standard deviation that probes may add
_NEGLIGIBLE_DECREASE = 1e-8  # of the criterion, which is flat near a variance of 0
_MAXIMUM_GAIN, _MAXIMUM_LOG_STEP = 10.0, 0.5  # of the dispersion's response to a step
_DIFFERENCE_STEP = 1e-3
_RIDGE = 1e-8  # of the information at a unit diagonal, which is singular for equal terms


class ExactSteps:
    """The state that the rounds of one fit share."""

    def __init__(self) -> None:
        self.pair_count = INITIAL_PAIR_COUNT  # it never falls, so that all steps see one criterion
        self._radius, self._previous = _LOG_STEP_LIMIT, np.zeros(1)

    def solve_model(self, probes: Probes, sums: WideSums) -> Steps[LinearModel]:
        """Return the model whose origin is Newton's step, by the exact information of `probes`."""
        objective = probes.curvature.objective
        residual = sums.gradient - objective.multiply_penalty(sums.estimate)
        step = yield from probes.curvature.solve(residual[:, None], _SOLUTION_TOLERANCE)
        point = sums.estimate + step[:, 0]
        score = objective.multiply_penalty(point)
        return LinearModel(point, score, sums.estimate, sums.gradient, sums.deviance, sums.pearson)

    def compute_changes(
        self, probes: Probes, model: LinearModel, tolerance: float
    ) -> Steps[FloatArray | None]:
        """Return the changes of the log strengths: 0 within `tolerance`, and None if too early.

        `model` is that of `solve_model`. A reversal halves the limit of the steps.
        """
        objective, point = probes.curvature.objective, model.origin
        residual = model.gradient - objective.multiply_penalty(model.estimate)
        decrease = residual @ (point - model.estimate)
        dense = objective.dense
        has_feedback = dense.has_estimated_dispersion and dense.family.curvature_rate > 0
        if has_feedback and decrease > _SETTLED_DECREASE * model.deviance:
            return None
        parts = multiply_each_penalty(objective, point)
        overlaps = parts.T @ (yield from probes.curvature.solve(parts, _SOLUTION_TOLERANCE))
        equations = _Equations(probes, model, point, overlaps)
        changes = yield from equations.solve(self.pair_count, tolerance)
        self.pair_count = probes.pair_count
        if not changes.any():
            return changes
        self._radius *= _RADIUS_GROWTH
        if (changes * self._previous).sum() < 0:
            self._radius = max(np.abs(self._previous).max() / 2, 10 * tolerance)
        self._previous = changes * min(self._radius / np.abs(changes).max(), 1.0)
        return self._previous

    def is_stationary(
        self, probes: Probes, posterior: Posterior, model: LinearModel, tolerance: float
    ) -> Steps[bool]:
        """Return whether exact traces keep the strengths, which the completion has estimated."""
        point = model.find_minimum(posterior)
        parts = multiply_each_penalty(posterior.objective, point)
        equations = _Equations(probes, model, point, parts.T @ posterior.curvature.solve(parts))
        return not (yield from equations.solve(self.pair_count, tolerance)).any()


class _Equations:
    """`point` is the minimum of `model`, and `overlaps` are those of `differentiate_criterion`."""

    def __init__(
        self, probes: Probes, model: LinearModel, point: FloatArray, overlaps: FloatArray
    ) -> None:
        self._probes, self._model, self._point = probes, model, point
        self._objective = objective = probes.curvature.objective
        self._squares = point @ multiply_each_penalty(objective, point)
        self._overlaps = (overlaps + overlaps.T) / 2
        limits = list_log_limits(objective, probes.curvature.information).T
        changes = np.clip(limits - np.log(objective.strengths), -_LOG_STEP_LIMIT, _LOG_STEP_LIMIT)
        self._limits = -np.expm1(-changes)  # of the reductions
        self._is_free = objective.is_estimated & (changes[0] < changes[1]) & (self._squares > 0)
        # The average information, at unit dispersion.
        self._information, weights = np.diag(self._squares), objective.dense_weights
        coefficients = objective.dense.transform @ point[: objective.layout.dense_count]
        dense = slice(len(weights))
        self._information[dense, dense] = objective.dense_shares * coefficients**2 @ weights.T
        self._information -= self._overlaps

    def solve(self, pair_count: int, tolerance: float) -> Steps[FloatArray]:
        """Return the changes of the log strengths, or zeros if they are within `tolerance`.

        It draws at least `pair_count` pairs of probes, and more while their error matters.
        """
        while True:
            yield from self._probes.draw_pairs(pair_count)
            changes, gradient = self._compute_changes(0.0)
            errors = self._probes.estimate_trace_errors()
            deviations = np.linalg.norm(
                [self._compute_changes(item)[0] - changes for item in np.diag(errors)], axis=0
            )
            is_moved = _is_material(changes, gradient, tolerance)
            limit = max(_SAMPLING_SHARE * np.abs(changes).max() * is_moved, tolerance / 2)
            if not _is_material(deviations, errors, limit):
                return changes * is_moved
            pair_count = 2 * self._probes.pair_count

    def _compute_changes(self, trace_errors: FloatArray | float) -> tuple[FloatArray, FloatArray]:
        """Return the step, with the response of the dispersion to it, and the gradient."""
        posterior = self._probes.correct_posterior()
        figures = self._model.describe_fit(posterior, self._point)
        dispersion = estimate_dispersion(self._objective.dense, figures)
        gradient, hessian = differentiate_criterion(
            posterior, self._squares, self._overlaps, dispersion
        )
        squares = self._squares / dispersion
        # Fisher's information has the degrees of freedom in the place of the squares.
        ratios = np.maximum(squares - gradient, 1e-3 * squares) / np.maximum(squares, 1e-300)
        information = self._information / dispersion * np.sqrt(np.outer(ratios, ratios))
        gradient = gradient + trace_errors
        step = self._compute_reductions(gradient, information)
        moved = self._compute_reductions(gradient - _DIFFERENCE_STEP * squares, information)
        response, slope = (
            self._compute_response(figures, dispersion, hessian, item)
            for item in (step, (moved - step) / _DIFFERENCE_STEP)
        )
        log_change = response / max(1 - slope, 1 / _MAXIMUM_GAIN)
        log_change = min(max(log_change, -_MAXIMUM_LOG_STEP), _MAXIMUM_LOG_STEP)
        step = self._compute_reductions(gradient - log_change * squares, information)
        return -np.log1p(-step), gradient

    def _compute_reductions(self, gradient: FloatArray, information: FloatArray) -> FloatArray:
        """Return the minimum of the quadratic model within the limits."""
        reductions = np.zeros(len(gradient))
        if not (is_free := self._is_free).any():
            return reductions
        information = information[np.ix_(is_free, is_free)]
        scales = np.sqrt(np.maximum(information.diagonal(), 1e-30))
        values, vectors = np.linalg.eigh(information / scales / scales[:, None])
        roots = np.sqrt(np.maximum(values, _RIDGE))
        targets = -(gradient[is_free] / scales) @ vectors / roots
        limits = self._limits[:, is_free]
        solved = lsq_linear((vectors * roots).T, targets, tuple(limits * scales), "bvls", 1e-14).x
        reductions[is_free] = np.clip(solved / scales, *limits)
        return reductions

    def _compute_response(
        self, figures: FitFigures, dispersion: float, hessian: FloatArray, step: FloatArray
    ) -> float:
        """Return the change of the log dispersion, to first order in `step`."""
        step = _DIFFERENCE_STEP * step
        deviance = 2 * float(self._overlaps.sum(axis=0) @ step)
        penalty = float(self._squares @ step) - deviance
        degrees_of_freedom = penalty / dispersion - float(hessian.sum(axis=0) @ step)
        moved = figures._replace(
            deviance=figures.deviance + deviance,
            pearson=figures.pearson * (1 + deviance / figures.deviance),
            penalty_square=figures.penalty_square + penalty,
            degrees_of_freedom=figures.degrees_of_freedom + degrees_of_freedom,
        )
        ratio = estimate_dispersion(self._objective.dense, moved) / dispersion
        return math.log(ratio) / _DIFFERENCE_STEP


def _is_material(changes: FloatArray, slopes: FloatArray, limit: float) -> bool:
    """Return whether a change exceeds `limit`, where the criterion is not flat."""
    sizes = np.abs(changes)
    return bool(((sizes > limit) & (sizes * np.abs(slopes) > _NEGLIGIBLE_DECREASE)).any())
