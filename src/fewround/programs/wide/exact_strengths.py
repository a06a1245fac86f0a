"""A step for the strengths of two wide factors, from the exact gradient of REML.

The exact determinant is not known, so there is no line search. Each round takes one limited step of
Fisher scoring.
"""

import math

import numpy as np

from fewround.programs.newton.credibility_dispersion import FitFigures, estimate_dispersion
from fewround.programs.wide.fisher_scoring import FisherScoring
from fewround.programs.wide.posterior import Posterior
from fewround.programs.wide.probes import INITIAL_PAIR_COUNT, Probes
from fewround.programs.wide.strengths import (
    LinearModel,
    PenaltyProducts,
    differentiate_criterion,
    estimate_trace_rounding,
    list_log_limits,
    multiply_each_penalty,
    multiply_solutions,
)
from fewround.programs.wide.sums import WideSums
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps

_SOLUTION_TOLERANCE = 1e-3
# Of the deviance. After a step with a larger decrease, the round's Pearson sum is stale.
_SETTLED_DECREASE = 1e-4
_LOG_STEP_LIMIT = 3.0
_SAMPLING_SHARE = 0.3  # of a step: the standard deviation that probes may add
_NEGLIGIBLE_DECREASE = 1e-8  # of the criterion, which is flat near a variance of 0
_RISING_GRADIENT_SHARE = 0.01  # of a term's square; beyond it, even a variance near 0 must rise
_LIMIT_LOG_DISTANCE = 1.0  # a strength this near its upper limit has no variance
_MAXIMUM_GAIN, _MAXIMUM_LOG_STEP = 10.0, 0.5  # of the dispersion's response to a step
_DIFFERENCE_STEP = 1e-3


class ExactSteps:
    """The state that the rounds of one fit share."""

    def __init__(self) -> None:
        self.pair_count = INITIAL_PAIR_COUNT  # it never falls, so that all steps see one criterion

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

        `model` is that of `solve_model`.
        """
        objective, point = probes.curvature.objective, model.origin
        residual = model.gradient - objective.multiply_penalty(model.estimate)
        decrease = residual @ (point - model.estimate)
        dense = objective.dense
        has_feedback = dense.has_estimated_dispersion and dense.family.curvature_rate > 0
        if has_feedback and decrease > _SETTLED_DECREASE * model.deviance:
            return None
        parts = multiply_each_penalty(objective, point)
        solutions = yield from probes.curvature.solve(parts, _SOLUTION_TOLERANCE)
        products = multiply_solutions(objective, point, parts, solutions)
        equations = _Equations(probes, model, point, products)
        changes = yield from equations.find_changes(self.pair_count, tolerance)
        self.pair_count = probes.pair_count
        return changes

    def is_stationary(
        self, probes: Probes, posterior: Posterior, model: LinearModel, tolerance: float
    ) -> Steps[bool]:
        """Return whether exact traces keep the strengths, which the completion has estimated."""
        point = model.find_minimum(posterior)
        parts = multiply_each_penalty(posterior.objective, point)
        solutions = posterior.curvature.solve(parts)
        products = multiply_solutions(posterior.objective, point, parts, solutions)
        equations = _Equations(probes, model, point, products)
        return not (yield from equations.find_changes(self.pair_count, tolerance)).any()


class _Equations:
    """`point` is the minimum of `model`, and `products` are those of its penalties."""

    def __init__(
        self, probes: Probes, model: LinearModel, point: FloatArray, products: PenaltyProducts
    ) -> None:
        self._probes, self._model, self._point = probes, model, point
        self._objective = objective = probes.curvature.objective
        self._products, (self._squares, self._overlaps, _) = products, products
        information = probes.curvature.information
        limits = list_log_limits(objective, information).T - np.log(objective.strengths)
        figures = model.describe_fit(probes.completed_posterior, point)
        self._scaled_squares = self._squares / estimate_dispersion(objective.dense, figures)
        # The criterion does not depend on a term that fixed terms determine, and its derivatives
        # are rounding errors. As in a dense fit, such a term gets no variance.
        is_flat = self._scaled_squares < estimate_trace_rounding(objective, information)
        is_flat &= probes.mark_weak_terms() & objective.is_estimated & ~objective.is_smooth
        self._flat_changes = limits[1] * (is_flat & (limits[1] > _LIMIT_LOG_DISTANCE))
        # Each range includes 0, so that a strength beyond its limits is not fixed.
        lower, upper = np.clip(limits, -_LOG_STEP_LIMIT, _LOG_STEP_LIMIT) * ~is_flat
        changes = np.array([np.minimum(lower, 0), np.maximum(upper, 0)])
        self._scoring = FisherScoring(objective, point, self._squares, self._overlaps, changes)

    def find_changes(self, pair_count: int, tolerance: float) -> Steps[FloatArray]:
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
            is_rising = gradient > _RISING_GRADIENT_SHARE * self._scaled_squares
            is_moved = bool((is_rising & (changes < -tolerance)).any())
            is_moved |= _is_material(changes, gradient, tolerance)
            limit = max(_SAMPLING_SHARE * np.abs(changes).max() * is_moved, tolerance / 2)
            if not _is_material(deviations, errors, limit):
                return np.asarray(changes * is_moved + self._flat_changes)
            pair_count = 2 * self._probes.pair_count

    def _compute_changes(self, trace_errors: FloatArray | float) -> tuple[FloatArray, FloatArray]:
        """Return the step, with the response of the dispersion to it, and the gradient."""
        posterior = self._probes.correct_posterior()
        figures = self._model.describe_fit(posterior, self._point)
        dispersion = estimate_dispersion(self._objective.dense, figures)
        gradient, hessian = differentiate_criterion(posterior, self._products, dispersion)

        def compute_step(log_change: float) -> FloatArray:
            change = trace_errors - log_change * self._squares / dispersion
            return self._scoring.compute_reductions(gradient, dispersion, change)

        step, moved = compute_step(0.0), compute_step(_DIFFERENCE_STEP)
        response, slope = (
            self._compute_response(figures, dispersion, hessian, item)
            for item in (step, (moved - step) / _DIFFERENCE_STEP)
        )
        log_change = response / max(1 - slope, 1 / _MAXIMUM_GAIN)
        log_change = min(max(log_change, -_MAXIMUM_LOG_STEP), _MAXIMUM_LOG_STEP)
        return -np.log1p(-compute_step(log_change)), gradient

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
