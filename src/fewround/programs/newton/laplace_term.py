"""The change of the information with the estimate, in the marginal likelihood of smooth terms.

A round's quadratic model holds the information fixed, but the Laplace approximation has log|H + S|
at the estimate of each strength. Without that term, predictions from few events are up to 0.2
standard errors from those of mgcv's `gam` (journal/smooths.md).
"""

from dataclasses import replace

from fewround.passes.newton.determinant_gradient import DeterminantGradientRequest
from fewround.programs.newton.newton_step import NewtonStep, compute_newton_step
from fewround.programs.newton.objective import Objective
from fewround.programs.newton.penalized_step import SubspaceDecomposition
from fewround.protocol.exchange import Steps, run_exchange

# With more events for each degree of freedom, the term is not worth a pass over the rows.
_MAXIMUM_EVENT_COUNT = 2000
# In events, as a predicted decrease of the deviance: a shorter step keeps the last gradient.
_NEGLIGIBLE_DECREASE = 0.2
# A step beyond both is never the last, and ends too far from the estimate for a useful gradient:
# in events for each degree of freedom, and as a change of a row's log information.
_LONG_DECREASE, _LONG_CHANGE = 4.0, 0.1


def add_laplace_term(objective: Objective, step: NewtonStep) -> Steps[NewtonStep]:
    """Return the `step` of `objective`, with the gradient of log|H + S| at its end if needed."""
    penalty, penalized, decomposition = objective.penalty, step.penalized, step.decomposition
    if (
        penalty is None
        or penalized is None
        or not any(group.is_smooth and group.is_estimated for group in penalty.groups)
        or not (
            objective.family.curvature_rate and isinstance(decomposition, SubspaceDecomposition)
        )
        or step.sums.is_sampled
        or not decomposition.is_well_conditioned
    ):
        return step
    degrees_of_freedom = penalized.degrees_of_freedom.sum()
    decrease = step.decrease / objective.event_information
    if (
        objective.totals.event_count > _MAXIMUM_EVENT_COUNT * degrees_of_freedom
        or (decrease > _LONG_DECREASE * degrees_of_freedom and step.bound_change() > _LONG_CHANGE)
        or (decrease < _NEGLIGIBLE_DECREASE and objective.determinant_gradient is not None)
    ):
        return step
    root = decomposition.compute_independent_root()
    request = DeterminantGradientRequest(objective.design, step.estimate, root @ root.T)
    result = yield from run_exchange("laplace", request)
    if result.overflow_count:
        return step
    return compute_newton_step(replace(objective, determinant_gradient=result.gradient), step.sums)
