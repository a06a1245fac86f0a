"""The step that a round's sums give, and its certification."""

import math
from dataclasses import dataclass

from fewround.model.matrices import Decomposition
from fewround.programs.accuracy import Solution, assess_step
from fewround.programs.context import FitContext
from fewround.programs.curvature import certify_within_range
from fewround.programs.round_sums import RoundSums
from fewround.protocol.aggregate import FloatArray


@dataclass(frozen=True, slots=True)
class NewtonStep:
    context: FitContext  # its design has the working parameters of the other fields
    sums: RoundSums
    decomposition: Decomposition  # of `sums.hessian`
    step: FloatArray  # from `sums.estimate`
    solution: Solution | None  # None if the step has no certificate

    @property
    def drift_bound(self) -> float | None:
        if self.solution is None or math.isinf(self.solution.drift_bound):
            return None
        return self.solution.drift_bound

    @property
    def decrease(self) -> float:
        """The decrease of the deviance that the quadratic model predicts for the step."""
        return float(self.sums.gradient @ self.step)


def compute_newton_step(context: FitContext, sums: RoundSums) -> NewtonStep:
    """Minimize the quadratic model of the deviance, and bound the errors of the result."""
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
