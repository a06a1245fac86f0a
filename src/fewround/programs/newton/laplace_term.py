"""The change of the information with the estimate, in the marginal likelihood of smooth terms.

A round's quadratic model holds the information fixed, but the Laplace approximation has log|H + S|
at the estimate of each strength. Without that term, predictions from few events are up to 0.2
standard errors from those of mgcv's `gam` (journal/smooths.md).
"""

import math
from dataclasses import replace

import numpy as np

from fewround.passes.newton.determinant_gradient import DeterminantGradientRequest
from fewround.programs.newton.newton_step import NewtonStep, compute_newton_step
from fewround.programs.newton.objective import LaplaceTerm, Objective
from fewround.programs.newton.penalized_step import SubspaceDecomposition
from fewround.protocol.exchange import Steps, run_exchange

# With more events for each degree of freedom, the term is not worth a pass over the rows.
_MAXIMUM_EVENT_COUNT = 2000
# In events, as a predicted decrease of the deviance: a shorter step keeps the last gradient.
_NEGLIGIBLE_DECREASE = 0.2
# The gradient also depends on the strengths: it is summed again after this change of their effect.
_STALE_DEGREES_OF_FREEDOM = 0.1
_REFINED_LOG_CHANGE = 1.0  # of a strength in each later round, since the gradient holds only nearby
# A step beyond both is never the last, and ends too far from the estimate for a useful gradient:
# in events for each degree of freedom, and as a change of a row's log information.
_LONG_DECREASE, _LONG_CHANGE = 4.0, 0.1


def needs_laplace_term(objective: Objective, degrees_of_freedom: float) -> bool:
    """Return whether a fit of `objective` with so many degrees of freedom has the term."""
    groups = objective.penalty.groups if objective.penalty else ()
    return (
        any(group.is_smooth and group.is_estimated for group in groups)
        and objective.family.curvature_rate > 0
        and objective.totals.event_count <= _MAXIMUM_EVENT_COUNT * degrees_of_freedom
    )


def add_laplace_term(objective: Objective, step: NewtonStep) -> Steps[NewtonStep]:
    """Return the `step` of `objective`, with the gradient of log|H + S| at its end if needed."""
    penalty, penalized, decomposition = objective.penalty, step.penalized, step.decomposition
    if (
        penalty is None
        or penalized is None
        or not isinstance(decomposition, SubspaceDecomposition)
        or step.sums.is_sampled
        or not needs_laplace_term(objective, math.inf)
        or not decomposition.is_well_conditioned
    ):
        return step
    degrees_of_freedom = penalized.degrees_of_freedom.sum()
    decrease = step.decrease / objective.event_information
    earlier, is_settled, is_stale = objective.laplace_term, False, False
    if earlier is not None:
        is_settled = decrease < _NEGLIGIBLE_DECREASE
        changes = penalized.degrees_of_freedom - earlier.degrees_of_freedom
        is_stale = np.abs(changes).sum() > _STALE_DEGREES_OF_FREEDOM
    if (
        not needs_laplace_term(objective, degrees_of_freedom)
        or (decrease > _LONG_DECREASE * degrees_of_freedom and step.bound_change() > _LONG_CHANGE)
        or (is_settled and not is_stale)
    ):
        return step
    root = decomposition.compute_independent_root()
    request = DeterminantGradientRequest(objective.design, step.estimate, root @ root.T)
    result = yield from run_exchange("laplace", request)
    if result.overflow_count:
        return step
    if is_settled:
        penalty = penalty.limit_strength_changes(_REFINED_LOG_CHANGE)
    term = LaplaceTerm(result.gradient, penalized.degrees_of_freedom)
    return compute_newton_step(replace(objective, penalty=penalty, laplace_term=term), step.sums)
