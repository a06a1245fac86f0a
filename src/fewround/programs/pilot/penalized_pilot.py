"""The pilot of a penalized fit: penalized Newton steps on the pooled sample.

Local fits would move toward the unpenalized estimate, which may be distant or infinite.
"""

from dataclasses import replace
from typing import Any

import numpy as np

from fewround.model.design.penalty import Penalty
from fewround.model.matrices import unpack_triangle
from fewround.passes.newton.sample_sums import SampleSumsRequest
from fewround.programs.newton.context import FitContext
from fewround.programs.newton.credibility import solve_with_credibility
from fewround.programs.newton.initial_estimate import compute_initial_estimate
from fewround.programs.newton.penalized_step import create_quadratic_model, solve_penalized_step
from fewround.programs.newton.steps import adjust_penalized_step
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange

_STEP_COUNT_LIMIT = 6
# The pilot ends with a step that changes no predictor by more than this. Its error is about half
# the square, which one round reduces to the certificate's limit.
_FINAL_CHANGE = 0.5
# In events: the ridge that keeps the initial penalized coefficients finite under a lasso.
_INITIAL_RIDGE = 1.0


def find_penalized_pilot(
    context: FitContext, penalty: Penalty
) -> Steps[tuple[FitContext, FloatArray, dict[str, Any]]]:
    """Return the context with the pilot's credibility, the estimate and its manifest entry."""
    estimate = _compute_shrunk_estimate(context, penalty)
    # The dispersion is unknown before a round, but is about the information of one event.
    dispersion = context.event_information if context.has_estimated_dispersion else 1.0
    step_count = row_count = 0
    while context.family.curvature_rate and step_count < _STEP_COUNT_LIMIT:
        request = SampleSumsRequest(context.design, context.sampling, estimate[None])
        name = "refinement" if step_count else "pilot"
        sums = yield from run_exchange(name, request, accepts_quorum=True)
        step_count, row_count = step_count + 1, sums.sample_row_count
        gradient, hessian = sums.gradients[0], unpack_triangle(sums.hessians[0])
        if sums.overflow_counts[0]:
            break
        model = create_quadratic_model(penalty, estimate, gradient, hessian)
        if (step := solve_with_credibility(penalty, model, lambda _: dispersion)) is None:
            break
        adjusted = adjust_penalized_step(
            context.family,
            context.mean_response,
            context.bounds,
            step.penalty,
            hessian,
            estimate,
            step.step,
        )
        if not np.isfinite(adjusted).all():
            break
        penalty, estimate = step.penalty, adjusted
        if (
            context.family.curvature_rate * context.bounds.bound_magnitude(step.step)
            < _FINAL_CHANGE
        ):
            break
    entry = {
        "method": "penalized_sample",
        "order": None,
        "sampling_interval": context.sampling.interval,
        "sample_row_count": row_count,
        "refinement_count": max(step_count - 1, 0),
    }
    return replace(context, penalty=penalty), estimate, entry


def _compute_shrunk_estimate(context: FitContext, penalty: Penalty) -> FloatArray:
    """Return the penalized minimum of a quadratic that is centred on a finite initial estimate."""
    summary = context.summary
    # The information at the null model is about `scale` times the cross products.
    scale = context.event_information * context.event_count / summary.weight_total
    ridge = np.diag(penalty.is_restricted * (_INITIAL_RIDGE * context.event_information / scale))
    initial_estimate = compute_initial_estimate(
        context.design, context.family, context.bounds, replace(summary, gram=summary.gram + ridge)
    )
    model = create_quadratic_model(
        penalty, initial_estimate, np.zeros(len(initial_estimate)), scale * summary.gram
    )
    step = solve_penalized_step(penalty, model)
    return (
        penalty.project_estimate(initial_estimate) if step is None else initial_estimate + step.step
    )
