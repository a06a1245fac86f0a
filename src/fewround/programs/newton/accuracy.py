"""The stop rule: bounds on the errors of everything that a fit reports."""

import math
from dataclasses import dataclass

import numpy as np

from fewround.model.matrices import EPSILON, Decomposition, multiply_nearly_diagonal
from fewround.programs.newton.certificate import Certificate
from fewround.programs.newton.credibility_dispersion import estimate_credibility_dispersion
from fewround.programs.newton.driver import Iteration, Verdict
from fewround.programs.newton.newton_step import NewtonStep
from fewround.programs.newton.penalized_step import PenalizedStep, SubspaceDecomposition
from fewround.programs.newton.quadratic_model import create_quadratic_model
from fewround.programs.newton.round_sums import RoundSums
from fewround.programs.newton.rounding import (
    bound_relative_error,
    compute_resolution,
    compute_user_magnitudes,
)
from fewround.protocol.aggregate import FloatArray

# Standard errors are within 1%.
MAXIMUM_LOG_ERROR = math.log(1.01)
_RELATIVE_DEVIANCE_ERROR = 1e-5
_ABSOLUTE_DEVIANCE_ERROR = 0.02
TOTAL_ERROR = 4e-5  # relative; a rate change is the ratio of two totals, and is within 1e-4
DRIFT_ROUNDING = 1e-6
# The residuals of an exact fit are within this many rounding errors of the predictor: in working
# parameters, and in the user's, whose uncentred terms can be larger.
_EXACT_FIT_RESIDUAL, _EXACT_FIT_USER_RESIDUAL = 1024.0, 64.0


@dataclass(frozen=True, slots=True)
class Solution:
    """The estimate after a Newton step, with bounds on its errors against the pooled fit."""

    estimate: FloatArray  # working parameters, at the centres of the last round
    coefficients: FloatArray  # the user's
    covariance_root: FloatArray  # R such that R Rᵀ is the covariance of `estimate`
    sums: RoundSums  # before the step
    deviance: float
    pearson: float
    dispersion: float
    decomposition: Decomposition  # of the information before the step
    drift_bound: float  # in standard errors
    log_standard_error_bound: float
    deviance_error_bound: float
    is_exact_fit: bool  # the residuals are rounding errors, so the standard errors are too
    penalized: PenalizedStep | None = None
    credibility_dispersion: float | None = None  # at which strengths were estimated
    total_error: float = 0.0  # the relative second-order excess of the fitted total

    def is_accurate(self, tolerance: float, share: float = 1.0) -> bool:
        """Return whether each bound is within `share` of its limit.

        That of the standard errors is linear in the step, so it may use the square root of `share`.
        """
        deviance_tolerance = get_deviance_tolerance(self.deviance, self.dispersion)
        return self.is_exact_fit or (
            self.drift_bound <= share * tolerance
            and self.log_standard_error_bound <= math.sqrt(share) * MAXIMUM_LOG_ERROR
            and self.deviance_error_bound <= share * deviance_tolerance
            and self.total_error <= share * TOTAL_ERROR
        )


def get_deviance_tolerance(deviance: float, dispersion: float) -> float:
    """The absolute part follows a dispersion below 1, so that small units do not loosen it."""
    return _RELATIVE_DEVIANCE_ERROR * deviance + _ABSOLUTE_DEVIANCE_ERROR * min(dispersion, 1.0)


class AccuracyRule:
    """The stop rule of a fit. It keeps the solution of the last step."""

    def __init__(self, tolerance: float) -> None:
        self.tolerance = tolerance
        self.solution: Solution | None = None

    @property
    def drift_bound(self) -> float | None:
        bound = self.solution.drift_bound if self.solution else math.inf
        return None if math.isinf(bound) else bound

    def __call__(self, iteration: Iteration, step: NewtonStep) -> Verdict:
        self.solution = solution = assess_step(step)
        is_accurate = solution is not None and solution.is_accurate(self.tolerance)
        return Verdict(is_accurate and step.has_stationary_strengths, self.drift_bound)


def assess_step(newton: NewtonStep) -> Solution | None:
    """Return the result of a step, or None if it has no certificate."""
    if (certificate := newton.certificate) is None:
        return None
    objective, sums, step, penalized = newton.objective, newton.sums, newton.step, newton.penalized
    family, transform, decomposition = objective.family, objective.transform, newton.decomposition
    root = decomposition.inverse_root
    is_quadratic = family.curvature_rate == 0
    score_change = sums.hessian @ step
    decrement = math.sqrt(max(float(step @ score_change), 0.0))
    # Without a penalty the step leaves no score, and the decrease is the squared decrement.
    decrease = float((2 * sums.gradient - score_change) @ step)
    remaining_score = float(np.linalg.norm((sums.gradient - score_change) @ root))
    change = certificate.log_weight_change
    resolution = compute_resolution(family.curvature_rate, sums, np.abs(sums.estimate))
    sum_error = bound_relative_error(objective, sums) * abs(sums.magnitude)
    rounding = resolution + EPSILON * decomposition.condition_bound * decrement
    deviance = max(sums.deviance - decrease, 0.0)
    deviance_error = (
        decrement**2 * change * math.exp(change) / 3
        + 2 * (certificate.score_norm + remaining_score) * certificate.distance
        + 2 * (decrement + remaining_score) * rounding
        + 2 * decrement * certificate.rounding.score_error
        + sum_error
    )
    pearson = deviance if is_quadratic else max(sums.pearson, 0.0)

    dispersion, log_error = 1.0, change / 2
    if objective.has_estimated_dispersion:
        parameter_count = float(penalized.degrees_of_freedom.sum()) if penalized else len(step)
        dispersion = objective.estimate_dispersion(pearson, parameter_count)
        if is_quadratic:
            residual_error = deviance_error / math.sqrt(pearson) if pearson else math.inf
        else:
            residual_error = _bound_residual_change(sums, root, step, certificate)
            log_error += bound_log_ratio(sum_error, pearson) / 2
        log_error += change + bound_log_ratio(residual_error, math.sqrt(pearson))

    expected_root = root
    if not family.is_canonical:
        expected_root = _decompose_expected_information(newton).inverse_root
    # The certificate is in units of the observed information at unit dispersion.
    observed, expected = (
        np.linalg.norm(multiply_nearly_diagonal(transform, x), axis=1)
        for x in (root, expected_root)
    )
    ratio = (observed / np.where(expected > 0, expected, 1.0)).max()
    drift_bound = math.inf
    if dispersion > 0 and log_error < 50:
        scale = math.exp(log_error) * float(ratio) / math.sqrt(dispersion)
        drift_bound = scale * (certificate.distance + rounding) + DRIFT_ROUNDING
    is_exact_fit = objective.has_estimated_dispersion and _is_exact_fit(
        newton, resolution, sum_error
    )
    credibility_dispersion = None
    if penalized and penalized.penalty.has_estimated_strength:
        credibility_dispersion = estimate_credibility_dispersion(objective, sums, penalized)
    total_error = 0.0
    if family.is_canonical and not is_quadratic:  # the other families sum their fitted means
        total = objective.totals.mean_response * objective.totals.weight_total
        total_error = decrement**2 / (2 * total)
    return Solution(
        estimate=newton.estimate,
        coefficients=newton.compute_coefficients(),
        covariance_root=math.sqrt(dispersion) * expected_root,
        sums=sums,
        deviance=deviance,
        pearson=pearson,
        dispersion=dispersion,
        decomposition=decomposition,
        drift_bound=0.0 if is_exact_fit else drift_bound,
        log_standard_error_bound=0.0 if is_exact_fit else log_error,
        deviance_error_bound=deviance_error,
        is_exact_fit=is_exact_fit,
        penalized=penalized,
        credibility_dispersion=credibility_dispersion,
        total_error=total_error,
    )


def _decompose_expected_information(newton: NewtonStep) -> Decomposition:
    """With a penalty, it includes the penalty's curvature, as `newton.decomposition` does."""
    information, observed = newton.sums.expected_hessian, newton.decomposition
    if newton.penalized is None or not isinstance(observed, SubspaceDecomposition):
        return Decomposition(information)
    penalty = newton.penalized.penalty
    model = create_quadratic_model(penalty, newton.sums.estimate, newton.sums.gradient, information)
    return SubspaceDecomposition(penalty, model, observed.is_included)


def _is_exact_fit(newton: NewtonStep, resolution: float, pearson_error: float) -> bool:
    objective, sums, pearson = newton.objective, newton.sums, max(newton.sums.pearson, 0.0)
    if not math.sqrt(pearson + pearson_error) <= _EXACT_FIT_RESIDUAL * resolution:
        return False
    magnitudes = compute_user_magnitudes(objective.transform, sums.estimate)
    resolution = compute_resolution(objective.family.curvature_rate, sums, magnitudes)
    return math.sqrt(pearson) <= _EXACT_FIT_USER_RESIDUAL * resolution


def _bound_residual_change(
    sums: RoundSums, root: FloatArray, step: FloatArray, certificate: Certificate
) -> float:
    """Bound the norm of the change of the means, in Pearson units, up to the pooled estimate."""
    step_norm = math.sqrt(max(float(step @ sums.expected_hessian @ step), 0.0))
    norm_ratio = math.sqrt(max(np.sum(root * (sums.expected_hessian @ root)), 0.0))
    return math.exp(certificate.log_weight_change) * (step_norm + norm_ratio * certificate.distance)


def bound_log_ratio(error: float, value: float) -> float:
    """Bound |log(v / value)| for any v within `error` of `value`."""
    return -math.log1p(-error / value) if error < value else math.inf
