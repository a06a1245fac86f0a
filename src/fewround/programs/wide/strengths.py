"""The marginal likelihood of a wide model's strengths, on the quadratic model of a round.

Its value and gradient are exact for the curvature. Second derivatives that involve a wide term are
the average information, which needs only solutions instead of products of sparse inverses.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from itertools import compress
from typing import Any, NamedTuple

import numpy as np

from fewround.model.matrices import invert_nearly_diagonal, transform_symmetric
from fewround.passes.wide.level_sums import FULL_MANTISSA_BITS
from fewround.programs.newton.credibility_dispersion import FitFigures, estimate_dispersion
from fewround.programs.newton.strength_search import (
    CRITERION_TOLERANCE,
    Criterion,
    StrengthSearch,
    list_cluster_logs,
    measure_cluster_spreads,
)
from fewround.programs.wide.exact_curvature import ExactCurvature
from fewround.programs.wide.fisher_scoring import FisherScoring
from fewround.programs.wide.information import Information
from fewround.programs.wide.level_solver import SingularMatrixError
from fewround.programs.wide.objective import WideObjective
from fewround.programs.wide.posterior import Posterior, create_posterior
from fewround.programs.wide.refusals import create_strength_refusal
from fewround.programs.wide.structure import Block
from fewround.programs.wide.sums import multiply_cross_table
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps

_STRENGTH_RANGE = (1e-12, 1e5)  # as multiples of the mean information of a term's coefficients
_LOWEST_CENTERED_STRENGTH = 1e-16  # of a ridge whose mean does not alias the intercept
_DENSE_STRENGTH_RANGE = (1e-13, 1e5)  # a smooth's mean is that of its smoothest curve
# Of the log information: a bound for all rows, and the root mean square.
_MODELLED_CHANGE, _MODELLED_MEAN_CHANGE = 10.0, 0.3
# As multiples of the median information: those that shrink almost nothing, unless singular.
_WEAK_STRENGTHS = (1e-10, 1e-8, 1e-6, 1e-3)
_MAXIMUM_GRADIENT_SHARE = 0.05  # of a term's degrees of freedom; about the log strength's error
# Of the criterion: the gain of a higher maximum, and the loss beyond which the other factor's
# effects are not fitted to compare it.
_HIGHER_MAXIMUM_MARGIN, _COMPARED_MAXIMUM_MARGIN = 0.01, 10.0
_COMPARISON_TOLERANCE = 1e-2  # of a solution, whose square is the error of the gain
# Degrees of freedom as shares of a term's rank. Below the first, no coefficient reaches 0.05
# standard errors. A doubtful variance of 0 is searched again from the second.
_NEGLIGIBLE_SHARE, _REOPENED_SHARE = 2e-4, 0.1
# The relative errors of a gradient at a variance of 0, in degrees of freedom for each row.
_COMPLETION_MARGIN, _DISPERSION_MARGIN, _MAXIMUM_MARGIN = 2.0, 4.0, 0.5
_SCORED_LOG_STEP_RANGE, _NEAR_LOG_STEP = (-3.0, 5.0), 0.05
_ALTERNATION_LIMIT = 20
_MAXIMUM_GAIN, _MAXIMUM_LOG_STEP = 5.0, 0.5  # of one extrapolation of the log dispersion
_MINIMUM_LOG_STEP = 0.5  # of strengths toward a maximum at which the model is not valid
_LOG_DISPERSION_TOLERANCE = 1e-3
_PENALTY_ROUNDING = 1e-15  # of the criterion, relative to the smooth terms' penalty at the origin
_TRACE_ROUNDING = 1e-14  # relative, at a strength far above the information


@dataclass(frozen=True)
class LinearModel:
    """The unpenalized score at `origin`, and a round's sums near it."""

    origin: FloatArray
    score: FloatArray
    estimate: FloatArray
    gradient: FloatArray
    deviance: float
    pearson: float

    def find_minimum(self, posterior: Posterior) -> FloatArray:
        residual = self.score - posterior.objective.multiply_penalty(self.origin)
        return self.origin + posterior.curvature.solve(residual)

    def is_valid(self, posterior: Posterior, information: Information) -> bool:
        """Return whether the minimum is so near that the model says something about strengths.

        The bound alone is too loose if terms cancel, as levels and their uncentred slopes do.
        """
        objective, point = posterior.objective, self.find_minimum(posterior)
        step = point - self.estimate
        square = abs(float((self.gradient - objective.multiply_penalty(point)) @ step))
        change = objective.dense.family.curvature_rate * math.sqrt(
            square / information.total_weight
        )
        return change <= _MODELLED_MEAN_CHANGE or objective.bound_change(step) <= _MODELLED_CHANGE

    def estimate_dispersion(self, posterior: Posterior) -> float:
        """Return the dispersion for the strengths of `posterior`, at its minimum."""
        if not (dense := posterior.objective.dense).has_estimated_dispersion:
            return 1.0
        return estimate_dispersion(
            dense, self.describe_fit(posterior, self.find_minimum(posterior))
        )

    def describe_fit(self, posterior: Posterior, point: FloatArray) -> FitFigures:
        """`point` is the minimum at the strengths of `posterior`."""
        score = posterior.objective.multiply_penalty(point)
        deviance = self.deviance - float((self.gradient + score) @ (point - self.estimate))
        return FitFigures(
            max(deviance, 1e-6 * self.deviance),
            self.pearson,
            float(point @ score),
            posterior.degrees_of_freedom,
            posterior.free_count,
        )


def estimate_strengths(
    posterior: Posterior, information: Information, model: LinearModel
) -> Posterior:
    """Return the posterior at the nearest maximum, or as far toward it as `model` is valid."""
    found, objective = _maximize_likelihood(posterior, information, model), posterior.objective
    while not model.is_valid(found, information):
        ratios = np.sqrt(found.objective.strengths / objective.strengths)
        found = create_posterior(
            objective.replace_strengths(objective.strengths * ratios), information
        )
        if np.abs(np.log(ratios)).max() < _MINIMUM_LOG_STEP:
            break
    return found


def find_higher_maximum(
    posterior: Posterior, information: Information, model: LinearModel
) -> Steps[Posterior | None]:
    """Return the posterior at a higher maximum than the nearest, if another start reaches one.

    Each search keeps the effects of the other factor. The completion depends on the dense
    strengths, so it cannot compare distant ones. Without shrunk dense terms, other starts only
    cost time (journal/stationary-strengths.md).
    """
    objective, dispersion = posterior.objective, model.estimate_dispersion(posterior)
    for block in objective.structure.blocks if dispersion > 0 and objective.dense_groups else ():
        if objective.mark_estimated_strengths(block).any():
            initial = Posterior(objective, information.complete_blocks(objective, block))
            likelihood = _Likelihood(initial, information, model, dispersion, block)
            if found := (yield from likelihood.find_higher_posterior()):
                return create_posterior(found.objective, information)
    return None


def reopen_variances(
    posterior: Posterior, information: Information, model: LinearModel
) -> Posterior | None:
    """Return the posterior with a small variance for each term whose variance of 0 is in doubt.

    At 0, probes do not resolve the completion's error in the gradient. A Pearson dispersion falls
    as a variance rises, so both can have a second solution, which a dense fit reaches first.
    """
    objective, point = posterior.objective, model.find_minimum(posterior)
    figures, row_count = (
        model.describe_fit(posterior, point),
        objective.dense.totals.observation_count,
    )
    if not (dispersion := estimate_dispersion(objective.dense, figures)) > 0:
        return None
    margins = np.zeros(len(objective.ranks))
    if len(objective.structure.blocks) == 2:
        margins += _COMPLETION_MARGIN * posterior.degrees_of_freedom / row_count
    lowered = figures._replace(pearson=figures.pearson / 2)
    if estimate_dispersion(objective.dense, lowered) < dispersion:
        margins += _DISPERSION_MARGIN * objective.ranks / row_count
    degrees_of_freedom = objective.ranks - posterior.traces
    gradient = _compute_gradient(posterior, point, dispersion)
    is_doubtful = (
        (objective.is_estimated & ~objective.is_smooth & (margins > _NEGLIGIBLE_SHARE))
        & (degrees_of_freedom < _NEGLIGIBLE_SHARE * objective.ranks)
        & (degrees_of_freedom > 100 * estimate_trace_rounding(objective, information))
        & (gradient > -np.minimum(margins, _MAXIMUM_MARGIN) * degrees_of_freedom)
    )
    if not is_doubtful.any():
        return None
    ratios = np.where(is_doubtful, degrees_of_freedom / (_REOPENED_SHARE * objective.ranks), 1.0)
    return create_posterior(objective.replace_strengths(objective.strengths * ratios), information)


def check_stationary_strengths(
    posterior: Posterior, information: Information, estimate: FloatArray, dispersion: float
) -> Steps[None]:
    """Refuse final strengths at which a limit or a singular matrix has stopped the search."""
    if names := (yield from list_moving_terms(posterior, information, estimate, dispersion)):
        raise create_strength_refusal(names)


def list_moving_terms(
    posterior: Posterior, information: Information, estimate: FloatArray, dispersion: float
) -> Steps[list[str]]:
    """Return the terms whose estimated strength is no stationary point of the criterion."""
    objective = posterior.objective
    names = _name_moving_terms(
        posterior, information, _compute_gradient(posterior, estimate, dispersion)
    )
    if not (names and objective.laplace_term and information.blocks[1:]):
        return names
    # The completion's slopes of the Laplace term can be too inexact.
    exact = ExactCurvature(objective, information, posterior.curvature)
    parts = multiply_each_penalty(objective, estimate)
    solutions = yield from exact.solve(parts, _COMPARISON_TOLERANCE)
    gradient = _compute_gradient(posterior, estimate, dispersion, solutions)
    return _name_moving_terms(posterior, information, gradient)


def _name_moving_terms(
    posterior: Posterior, information: Information, gradient: FloatArray
) -> list[str]:
    objective = posterior.objective
    shares = gradient / np.maximum(objective.ranks - posterior.traces, 1.0)
    has_no_variance = (
        np.log(objective.strengths) > list_log_limits(objective, information)[:, 1] - 1
    )
    errors = np.where(has_no_variance, shares, np.abs(shares)) * objective.is_estimated
    is_moving = (errors > _MAXIMUM_GRADIENT_SHARE).tolist()
    return list(dict.fromkeys(compress(objective.strength_names, is_moving)))


def _compute_gradient(
    posterior: Posterior, point: FloatArray, dispersion: float, solutions: FloatArray | None = None
) -> FloatArray:
    """`solutions` are those of `multiply_solutions`, if the curvature's own are not exact."""
    parts = multiply_each_penalty(posterior.objective, point)
    solutions = posterior.curvature.solve(parts) if solutions is None else solutions
    products = multiply_solutions(posterior.objective, point, parts, solutions)
    return differentiate_criterion(posterior, products, dispersion)[0]


def _maximize_likelihood(
    posterior: Posterior, information: Information, model: LinearModel
) -> Posterior:
    dispersion, previous_residual, damping = 0.0, 0.0, 1.0
    for _ in range(_ALTERNATION_LIMIT):
        if not (target := model.estimate_dispersion(posterior)) > 0:
            break
        residual = math.log(target / (dispersion or target))
        if dispersion and abs(residual) < _LOG_DISPERSION_TOLERANCE:
            break
        if residual * previous_residual < 0:  # as in `newton.strengths`
            damping *= previous_residual / (previous_residual - residual)
        elif previous_residual:
            # Levels with few rows make the alternation slow, so the secant extrapolates it.
            gain = 1 / max(1 - residual / previous_residual, 1 / _MAXIMUM_GAIN)
            damping = min(damping * gain, max(_MAXIMUM_LOG_STEP / abs(residual), damping))
        dispersion = (dispersion or target) * math.exp(damping * residual)
        previous_residual = residual
        posterior = _Likelihood(posterior, information, model, dispersion).find_posterior()
    return posterior


class _Likelihood(StrengthSearch):
    _log_step_tolerance = 1e-3  # half of a stationary change; a trial factorizes the levels

    def __init__(
        self,
        posterior: Posterior,
        information: Information,
        model: LinearModel,
        dispersion: float,
        block: Block | None = None,
    ) -> None:
        """With `block`, the effects and the strengths of the other factor are constants."""
        self._initial = self._latest = posterior
        self._information, self._model, self._dispersion = information, model, dispersion
        objective, self._block = posterior.objective, block
        self._is_estimated = objective.mark_estimated_strengths(block)
        limits = list_log_limits(objective, information).T
        self._limits = np.where(self._is_estimated, limits, np.log(objective.strengths))
        self._scored_logs: dict[bytes, FloatArray] = {}  # by the logs from which a step starts
        lower, upper = self._limits[:, self._is_estimated]
        super().__init__(lower, upper, np.ones(len(lower), np.bool_))

    def find_posterior(self) -> Posterior:
        criterion = self.find_local_maximum(self._get_logs(self._initial))
        return self._initial if criterion is None else self._create_posterior(criterion.logs)

    def find_higher_posterior(self) -> Steps[Posterior | None]:
        if (nearest := self.find_local_maximum(self._get_logs(self._initial))) is None:
            return None
        objective = self._initial.objective
        logs = _average_information(objective, self._information, np.median)
        is_smooth = objective.is_smooth
        starts = (np.where(is_smooth, logs, logs + math.log(x)) for x in _WEAK_STRENGTHS)
        starts = (start[self._is_estimated] for start in starts)
        if (start := next((x for x in starts if self._evaluate_likelihood(x)), None)) is None:
            return None
        maxima = [nearest]
        for logs in self._list_starts(start, is_smooth[self._is_estimated]):
            other = self.find_local_maximum(logs, min(maxima, key=lambda item: item.value))
            if other and all(abs(other.value - x.value) > _HIGHER_MAXIMUM_MARGIN for x in maxima):
                maxima += [other] * (other.value < nearest.value + _COMPARED_MAXIMUM_MARGIN)
        cluster_logs = _list_dense_cluster_logs(objective, self._information)
        best = min(maxima, key=lambda item: item.value)
        other = self.search_clusters(best, list(compress(cluster_logs, self._is_estimated)))
        maxima += [other] * (other.value < best.value - _HIGHER_MAXIMUM_MARGIN)
        values = [item.value for item in maxima]
        for index, item in enumerate(maxima if maxima[1:] and self._information.blocks[1:] else ()):
            values[index] += yield from self._measure_other_factor(item.logs)
        is_higher = min(values) < values[0] - _HIGHER_MAXIMUM_MARGIN
        return self._create_posterior(maxima[int(np.argmin(values))].logs) if is_higher else None

    def _measure_other_factor(self, logs: FloatArray) -> Steps[float]:
        """Return the change of the criterion at `logs` if the other factor's effects are free.

        The deviance is exact for the model. The determinant is that of the completion.
        """
        posterior, model, information = self._create_posterior(logs), self._model, self._information
        objective, structure = posterior.objective, posterior.objective.structure
        try:
            joint = create_posterior(objective, information)
        except SingularMatrixError:
            return math.inf
        index = int(self._block is structure.blocks[1])
        own, other = (structure.blocks[x].parameters for x in (index, 1 - index))
        point = model.find_minimum(posterior)
        change, residual = (point - model.origin)[:, None], np.zeros((structure.size, 1))
        residual[other, 0] = (model.score - objective.multiply_penalty(point))[other]
        residual[other] -= information.blocks[1 - index].border @ change[: structure.dense_count]
        residual[other] -= yield from multiply_cross_table(
            structure, information, index, change[own], FULL_MANTISSA_BITS
        )
        curvature = ExactCurvature(objective, information, joint.curvature)
        step = yield from curvature.solve(residual, _COMPARISON_TOLERANCE)
        decrease = float(np.vdot(residual, step)) / self._dispersion
        return joint.log_determinant - posterior.log_determinant - decrease

    def _get_logs(self, posterior: Posterior) -> FloatArray:
        return np.log(posterior.objective.strengths[self._is_estimated])

    def _create_posterior(self, logs: FloatArray) -> Posterior:
        for known in (self._initial, self._latest):
            if np.abs(self._get_logs(known) - logs).max() < 1e-12:
                return known
        strengths = self._initial.objective.strengths.copy()
        strengths[self._is_estimated] = np.exp(logs)
        objective = self._initial.objective.replace_strengths(strengths)
        if self._block is None:
            self._latest = create_posterior(objective, self._information)
        else:
            self._latest = Posterior(
                objective, self._information.complete_blocks(objective, self._block)
            )
        return self._latest

    def _take_step(self, criterion: Criterion) -> Criterion | None:
        """Try Fisher scoring first, unless the maximum is near."""
        logs = self._scored_logs[criterion.logs.tobytes()]
        if np.abs(logs - criterion.logs).max() > _NEAR_LOG_STEP:
            trial = self._evaluate_likelihood(logs)
            if trial is not None and trial.value < criterion.value - CRITERION_TOLERANCE:
                return trial
        return super()._take_step(criterion)

    def _evaluate_likelihood(self, logs: FloatArray) -> Criterion | None:
        logs = np.clip(logs, self._lower, self._upper)
        try:
            posterior = self._create_posterior(logs)
        except SingularMatrixError:
            return None
        objective, model = posterior.objective, self._model
        # Beside an outlier, a strength can be e^50 times that of the origin, and the value cancels.
        if _PENALTY_ROUNDING * _sum_smooth_penalties(objective, model.origin) > self._dispersion:
            return None
        point = model.find_minimum(posterior)
        parts = multiply_each_penalty(objective, point)
        products = multiply_solutions(objective, point, parts, posterior.curvature.solve(parts))
        squares, overlaps, _ = products
        gradient, hessian = differentiate_criterion(posterior, products, self._dispersion)
        limits = np.clip(self._limits - np.log(objective.strengths), *_SCORED_LOG_STEP_RANGE)
        scoring = FisherScoring(objective, point, squares, overlaps, limits)
        changes = -np.log1p(-scoring.compute_reductions(gradient, self._dispersion))
        self._scored_logs[logs.tobytes()] = logs + changes[self._is_estimated]
        score, totals = parts.sum(axis=1), objective.dense_weights.sum(axis=0)
        deviance = point @ score - (model.score + score) @ (point - model.origin)
        wide = slice(len(objective.dense_groups), None)
        prior = np.log(totals[totals > 0]).sum()
        prior += np.log(objective.strengths[wide]) @ objective.ranks[wide]
        value = deviance / self._dispersion + posterior.log_determinant - prior
        value += objective.compute_determinant_changes(point - model.origin)
        chosen = self._is_estimated
        degrees_of_freedom = np.maximum(objective.ranks - posterior.traces, 1e-9)
        ratios = self._dispersion * degrees_of_freedom / np.maximum(squares, 1e-100)
        derivatives = gradient[chosen], hessian[np.ix_(chosen, chosen)]
        return Criterion(logs, float(value), *derivatives, logs + np.log(ratios[chosen]))


class PenaltyProducts(NamedTuple):
    """Of the penalty S of each strength, at the minimum θ."""

    squares: FloatArray  # θ'Sθ
    overlaps: FloatArray  # θ'S H⁻¹ Sθ, of each two
    determinant_slopes: FloatArray  # the Laplace term's part of the criterion's gradient


def multiply_solutions(
    objective: WideObjective, point: FloatArray, parts: FloatArray, solutions: FloatArray
) -> PenaltyProducts:
    """`parts` are those of `multiply_each_penalty`, and `solutions` are H⁻¹ times them."""
    overlaps = parts.T @ solutions + objective.compute_alias_overlaps(parts)
    slopes = objective.compute_determinant_changes(-solutions)
    return PenaltyProducts(point @ parts, (overlaps + overlaps.T) / 2, slopes)


def differentiate_criterion(
    posterior: Posterior, products: PenaltyProducts, dispersion: float
) -> tuple[FloatArray, FloatArray]:
    """Return the gradient and the Hessian of a `Criterion` of all strengths.

    The Hessian omits the Laplace term, except where that scales with the gradient.
    """
    weights, shares = posterior.objective.dense_weights, posterior.objective.dense_shares
    squares, overlaps = products.squares / dispersion, products.overlaps / dispersion
    gradient = squares + posterior.traces - posterior.objective.ranks + products.determinant_slopes
    hessian, dense = np.diag(squares - gradient) - overlaps, slice(len(weights))
    hessian[dense, dense] = (
        np.diag(gradient[dense])
        - 2 * overlaps[dense, dense]
        - weights @ posterior.dense_covariance**2 @ weights.T
        + shares @ shares.T
    )
    return gradient, hessian


def multiply_each_penalty(objective: WideObjective, point: FloatArray) -> FloatArray:
    """Return a column for each strength: its part of the penalty's gradient at `point`."""
    parts = np.zeros((len(point), len(objective.strengths)))
    transform, count = objective.dense.transform, objective.structure.dense_count
    dense = objective.dense_weights * (transform @ point[:count]) @ transform
    parts[:count, : len(dense)] = dense.T
    for index, (item, prior) in enumerate(objective.shrunk_terms, len(dense)):
        product = prior.matrix @ point[item.parameters]
        parts[item.parameters, index] = objective.strengths[index] * product
    return parts


def _sum_smooth_penalties(objective: WideObjective, point: FloatArray) -> float:
    coefficients = objective.dense.transform @ point[: objective.structure.dense_count]
    penalties = objective.dense_weights @ coefficients**2
    return float(penalties @ objective.is_smooth[: len(penalties)])


def list_log_limits(objective: WideObjective, information: Information) -> FloatArray:
    """Return the lower and the upper limit of each log strength."""
    ranges = [_DENSE_STRENGTH_RANGE] * len(objective.dense_groups)
    for item, prior in objective.shrunk_terms:
        # A graph's smoothest effects have a penalty of about 1 / size.
        factor = math.sqrt(len(item.design_indices)) if prior.is_graph else 1
        is_conditioned = prior.centered is not None and not prior.is_graph
        lowest = _LOWEST_CENTERED_STRENGTH if is_conditioned else _STRENGTH_RANGE[0]
        ranges.append((lowest, _STRENGTH_RANGE[1] * factor))
    limits: FloatArray = np.log(ranges) + _average_information(objective, information)[:, None]
    spreads = measure_cluster_spreads(_list_dense_cluster_logs(objective, information))
    limits[: len(spreads), 0] -= spreads
    return limits


def estimate_trace_rounding(objective: WideObjective, information: Information) -> FloatArray:
    """Return the rounding error of each trace, which grows with the information per strength."""
    ratios = np.exp(_average_information(objective, information)) / objective.strengths
    return np.asarray(_TRACE_ROUNDING * objective.ranks * (1 + ratios))


def _average_information(
    objective: WideObjective,
    information: Information,
    average: Callable[[FloatArray], Any] = np.mean,
) -> FloatArray:
    """Return the log information of each strength's coefficients, per unit of their weights."""
    averages = map(average, _list_dense_ratios(objective, information))
    sizes = (len(item.design_indices) for item, _ in objective.shrunk_terms)
    return np.log([*averages, *(information.total_weight / size for size in sizes)])


def _list_dense_ratios(objective: WideObjective, information: Information) -> list[FloatArray]:
    """Return the information per unit of weight of each dense group's coefficients."""
    inverse = invert_nearly_diagonal(objective.dense.transform)
    dense = np.maximum(transform_symmetric(information.dense, inverse).diagonal(), 1e-250)
    return [dense[group.indices] / group.weights for group in objective.dense_groups]


def _list_dense_cluster_logs(
    objective: WideObjective, information: Information
) -> list[list[float]]:
    return list_cluster_logs(objective.dense_groups, _list_dense_ratios(objective, information))
