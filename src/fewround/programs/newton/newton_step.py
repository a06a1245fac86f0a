"""The step that a round's sums give, and its certificate: plain, in a subspace or penalized."""

import math
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from fewround.model.design.penalty import Penalty
from fewround.model.matrices import Decomposition
from fewround.passes.newton.row_extremes import RowExtremesRequest
from fewround.programs.newton.certificate import Certificate, certify_score
from fewround.programs.newton.credibility_dispersion import estimate_credibility_dispersion
from fewround.programs.newton.curvature import bound_curvature_rate, certify_within_range
from fewround.programs.newton.objective import Objective
from fewround.programs.newton.penalized_certificate import certify_penalized_step
from fewround.programs.newton.penalized_step import PenalizedStep, SubspaceDecomposition
from fewround.programs.newton.quadratic_model import create_quadratic_model
from fewround.programs.newton.round_sums import RoundSums, Score
from fewround.programs.newton.rounding import bound_rounding
from fewround.programs.newton.steps import adjust_penalized_step, adjust_step, shorten_step
from fewround.programs.newton.strengths import (
    are_strengths_stationary,
    detect_smooth_strength_change,
    record_strength_changes,
    solve_with_strengths,
)
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange

_OVERFLOW_CHANGE = 700.0  # its exponential is finite, and beyond every tolerance
_MAXIMUM_CORRECTED_CHANGE = 50.0
# A quadratic model that predicts this multiple of the deviance as its decrease has saturated rows.
# Its strengths would fall without bound, so their logarithms change by at most the second number.
_INVALID_DECREASE_RATIO, _INVALID_LOG_CHANGE = 100.0, 2.0


@dataclass(frozen=True, slots=True)
class NewtonStep:
    """The minimum of the quadratic model of `sums`."""

    objective: Objective  # with any strengths that `sums` estimate
    sums: RoundSums
    step: FloatArray  # from `sums.estimate`
    decomposition: Decomposition  # of the information in the free directions, with any penalty's
    certificate: Certificate | None = None
    penalized: PenalizedStep | None = None
    has_stationary_strengths: bool = True  # False if the next round may estimate other ones
    has_smooth_strength_change: bool = False  # possibly within the tolerance of stationarity

    @property
    def estimate(self) -> FloatArray:
        return self.sums.estimate + self.step

    @property
    def decrease(self) -> float:
        """The decrease of the deviance that the quadratic model predicts for the step.

        With a penalty, it is a lower bound on that of the penalized deviance.
        """
        if self.penalized is not None:
            return self.penalized.initial_slope
        return float(self.sums.gradient @ self.step)

    def compute_squared_length(self) -> float:
        return max(float(self.step @ self.sums.hessian @ self.step), 0.0)

    def bound_change(self) -> float:
        step = self.step if self.penalized is None else self.penalized.independent_step
        return self.objective.bound_change(step)

    def compute_coefficients(self) -> FloatArray:
        """Return the user's coefficients at `estimate`, with a penalty's exact zeros and ties."""
        transform = self.objective.transform
        if self.penalized is None:
            return transform @ self.estimate
        return self.penalized.penalty.compute_coefficients(transform, self.penalized.point)

    def compute_trial_estimate(self) -> FloatArray:
        """Return the estimate of the next round, if this step is not the last."""
        objective, sums = self.objective, self.sums
        if objective.subspace is not None:  # an adjustment would leave the subspace
            return self.estimate
        if objective.penalty is None:
            step = adjust_step(objective, sums.hessian, self.step)
        else:
            step = adjust_penalized_step(objective, sums.hessian, self.step, self.bound_change())
            # Zeroing a curve's negative differences would move it too far for a descent direction.
            if np.isfinite(step).all() and objective.penalty.violates_curves(sums.estimate + step):
                step = shorten_step(self.step, self.bound_change())
        estimate = sums.estimate + step
        is_finite = np.isfinite(estimate).all()
        return objective.project_estimate(estimate) if is_finite else sums.estimate

    def predict_deviance(
        self, sums: RoundSums, has_other_levels: bool = False
    ) -> tuple[float, float]:
        """Return the deviance of the rows of `sums` at the exact estimate, and an error bound.

        They may be other rows than those of `self.sums`, within the same predictor bounds. With
        `has_other_levels` they are no rows of the data, so no measured extreme covers them.
        """
        assert self.certificate is not None
        step, root = self.estimate - sums.estimate, self.decomposition.inverse_root
        distance, score_change = self.certificate.distance, sums.hessian @ step
        deviance = sums.deviance - float((2 * sums.gradient - score_change) @ step)
        # The remaining distance to the exact estimate, in the norm of `sums.hessian`.
        remainder = distance * math.sqrt(np.linalg.norm(root.T @ sums.hessian @ root))
        length = math.sqrt(max(float(step @ score_change), 0.0)) + remainder
        change = self.certificate.log_weight_change
        if has_other_levels:
            bounds = self.objective.bounds
            shift = bounds.bound_magnitude(step)
            shift += distance * bounds.bound_norm(np.linalg.norm(root, axis=1))
            rate = bound_curvature_rate(self.objective.family, bounds, sums.estimate)
            change = max(change, min(rate * shift, _OVERFLOW_CHANGE))
        error = 2 * distance * float(np.linalg.norm((sums.gradient - score_change) @ root))
        error += 2 * length * self.certificate.rounding.score_error
        return max(deviance, 0.0), error + remainder**2 + length**2 * change * math.exp(change) / 3


def compute_newton_step(objective: Objective, sums: RoundSums) -> NewtonStep:
    """With a subspace, the certificate is valid only if that contains `sums.estimate`."""
    if objective.penalty is not None:
        return _compute_penalized_step(objective, objective.penalty, sums)
    hessian, basis = sums.hessian, objective.subspace
    if basis is None:
        decomposition = Decomposition(hessian)
        step = decomposition.solve(sums.gradient)
    else:
        shift = objective.project_estimate(sums.estimate) - sums.estimate
        decomposition = Decomposition(basis.T @ hessian @ basis if basis.size else np.ones((1, 1)))
        decomposition.inverse_root = basis @ decomposition.inverse_root[: basis.shape[1]]
        step = shift + decomposition.solve(sums.gradient - hessian @ shift)
    certificate = None
    if decomposition.is_well_conditioned and not sums.is_sampled:
        certificate = certify_within_range(objective, sums, decomposition.inverse_root, step)
    return NewtonStep(objective, sums, step, decomposition, certificate)


def _compute_penalized_step(objective: Objective, penalty: Penalty, sums: RoundSums) -> NewtonStep:
    estimate_dispersion = partial(estimate_credibility_dispersion, objective, sums)
    model = create_quadratic_model(penalty, sums.estimate, sums.gradient, sums.hessian)
    solve = partial(
        solve_with_strengths,
        model=model,
        get_dispersion=estimate_dispersion,
        determinant_gradient=objective.laplace_term.gradient if objective.laplace_term else None,
        is_exact=not objective.family.curvature_rate,
    )
    step = solve(penalty)
    if (
        step
        and penalty.has_estimated_strength
        and objective.family.curvature_rate
        and step.deviance_decrease > _INVALID_DECREASE_RATIO * sums.deviance
        and (step := solve(penalty.limit_strength_changes(_INVALID_LOG_CHANGE)))
    ):
        strengths = [group.strength for group in step.penalty.groups]
        step = replace(step, penalty=penalty.replace_strengths(strengths))
    if step is None:
        return NewtonStep(objective, sums, np.zeros(len(model.score)), Decomposition(sums.hessian))
    if sums.is_sampled:
        objective = replace(objective, penalty=step.penalty)
        return NewtonStep(objective, sums, step.step, step.decomposition, None, step)
    if penalty.has_estimated_strength:
        objective = replace(objective, penalty=record_strength_changes(penalty, step.penalty))
    certificate, decomposition = certify_penalized_step(objective, sums, step)
    is_stationary = are_strengths_stationary(
        penalty, step, objective.bound_change(step.independent_step)
    )
    has_change = detect_smooth_strength_change(penalty, step.penalty)
    return NewtonStep(
        objective, sums, step.step, decomposition, certificate, step, is_stationary, has_change
    )


def certify_with_row_extremes(objective: Objective, step: NewtonStep) -> Steps[NewtonStep]:
    """Return the `step` of `objective`, with a certificate that uses one more pass over the rows.

    `PredictorBounds` combines the extremes of all terms, which no row may have together.
    """
    decomposition, root = step.decomposition, step.decomposition.inverse_root
    if not (decomposition.is_well_conditioned and objective.family.curvature_rate):
        return step
    if isinstance(decomposition, SubspaceDecomposition):
        root = decomposition.compute_independent_root()
    request = RowExtremesRequest(objective.design, step.sums.estimate, root)
    extremes = yield from run_exchange("ranges", request)
    objective = replace(objective, laplace_term=step.objective.laplace_term)
    return compute_newton_step(objective, replace(step.sums, row_extremes=(request, extremes)))


def correct_step(step: NewtonStep, score: Score) -> NewtonStep:
    """Return an unpenalized `step`, corrected by the exact `score` at its end and its own Hessian.

    Along the correction each row's information is within a factor exp(`change`) of that in the
    Hessian, so the remaining score is at most the correction's norm times exp(`change`) - 1.
    """
    objective, root = step.objective, step.decomposition.inverse_root
    correction, certificate = step.decomposition.solve(score.gradient), None
    change = max(map(objective.bound_change, (step.step, correction, step.step + correction)))
    if change < _MAXIMUM_CORRECTED_CHANGE:
        score_norm = float(np.linalg.norm(score.gradient @ root)) * math.expm1(change)
        rate = objective.family.curvature_rate
        rounding = bound_rounding(objective, step.sums, root, abs(step.step) + abs(correction))
        certificate = certify_score(objective.bounds, rate, root, change, score_norm, rounding)
    return replace(step, step=step.step + correction, certificate=certificate)
