"""The step that a round's sums give, and its certification."""

import math
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from fewround.model.design.penalty import Penalty
from fewround.model.matrices import Decomposition
from fewround.programs.newton.accuracy import Solution, assess_step
from fewround.programs.newton.context import FitContext
from fewround.programs.newton.credibility import record_strength_changes, solve_with_credibility
from fewround.programs.newton.credibility_dispersion import estimate_credibility_dispersion
from fewround.programs.newton.curvature import certify_within_range
from fewround.programs.newton.penalized_step import (
    PenalizedStep,
    SubspaceDecomposition,
    certify_penalized_step,
    create_quadratic_model,
)
from fewround.programs.newton.round_sums import RoundSums
from fewround.protocol.aggregate import FloatArray


@dataclass(frozen=True, slots=True)
class NewtonStep:
    context: FitContext  # its design has the working parameters of the other fields
    sums: RoundSums
    decomposition: Decomposition  # of `sums.hessian`
    step: FloatArray  # from `sums.estimate`
    solution: Solution | None  # None if the step has no certificate
    penalized: PenalizedStep | None = None

    @property
    def drift_bound(self) -> float | None:
        if self.solution is None or math.isinf(self.solution.drift_bound):
            return None
        return self.solution.drift_bound

    @property
    def decrease(self) -> float:
        """The decrease of the deviance that the quadratic model predicts for the step.

        With a penalty, it is a lower bound on that of the penalized deviance.
        """
        if self.penalized is not None:
            return self.penalized.initial_slope
        return float(self.sums.gradient @ self.step)


def compute_newton_step(context: FitContext, sums: RoundSums) -> NewtonStep:
    """Minimize the quadratic model of the deviance, and bound the errors of the result."""
    if context.penalty is not None:
        return _compute_penalized_step(context, context.penalty, sums)
    family, decomposition = context.family, Decomposition(sums.hessian)
    step = decomposition.solve(sums.gradient)
    certificate = certify_within_range(
        family, context.bounds, sums.estimate, sums.hessian, decomposition.inverse_root, step
    )
    if certificate is None or not decomposition.is_well_conditioned:
        return NewtonStep(context, sums, decomposition, step, None)
    degrees_of_freedom = (
        context.residual_degrees_of_freedom if context.has_estimated_dispersion else None
    )
    solution = assess_step(
        family, context.transform, sums, decomposition, step, certificate, degrees_of_freedom
    )
    return NewtonStep(context, sums, decomposition, step, solution)


def _compute_penalized_step(context: FitContext, penalty: Penalty, sums: RoundSums) -> NewtonStep:
    """The step's context has the credibility that `sums` estimate."""
    family, row_count = context.family, context.summary.informative_row_count
    estimate_dispersion = partial(estimate_credibility_dispersion, context, sums)
    model = create_quadratic_model(penalty, sums.estimate, sums.gradient, sums.hessian)
    step = solve_with_credibility(penalty, model, estimate_dispersion)
    if step is None:
        return NewtonStep(
            context, sums, Decomposition(sums.hessian), np.zeros(len(model.score)), None
        )
    context = replace(context, penalty=record_strength_changes(penalty, step.penalty))
    certificate, decomposition = certify_penalized_step(family, context.bounds, sums.hessian, step)
    if certificate is None:
        return NewtonStep(context, sums, decomposition, step.step, None, step)
    degrees_of_freedom = expected = None
    if context.has_estimated_dispersion:
        degrees_of_freedom = max(row_count - float(step.degrees_of_freedom.sum()), 1e-9)
    if not family.is_canonical:
        information = penalty.to_parameters.T @ sums.expected_hessian @ penalty.to_parameters
        expected = SubspaceDecomposition(step.penalty, information, decomposition.is_included)
    solution = assess_step(
        family,
        context.transform,
        sums,
        decomposition,
        step.step,
        certificate,
        degrees_of_freedom,
        expected,
    )
    coefficients = step.penalty.compute_coefficients(context.transform, step.point)
    solution = replace(solution, coefficients=coefficients, penalized=step)
    if penalty.has_estimated_strength:
        solution = replace(solution, credibility_dispersion=estimate_dispersion(step))
    return NewtonStep(context, sums, decomposition, step.step, solution, step)
