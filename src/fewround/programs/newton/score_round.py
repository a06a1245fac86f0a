"""A first round that sums only the score over all rows, and takes its Hessian from the sample.

It has no certificate and only selects the estimate of the next round, which is a full one.
"""

from fewround.model.matrices import (
    Decomposition,
    unpack_triangle,
)
from fewround.passes.newton.score import ScoreRequest
from fewround.passes.pilot.sampling import Sampling
from fewround.programs.newton.context import FitContext
from fewround.programs.newton.steps import adjust_step
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import ROUND_NAME, Steps, run_exchange


def run_score_round(
    context: FitContext, sampling: Sampling, estimate: FloatArray
) -> Steps[FloatArray]:
    """Return the estimate after the round's step, or `estimate` if the sums give no step."""
    request = ScoreRequest(context.design, sampling, estimate)
    details = {"estimate": (context.transform @ estimate).tolist()}
    sums = yield from run_exchange(ROUND_NAME, request, details=details)
    hessian = unpack_triangle(sums.hessian)
    decomposition = Decomposition(hessian)
    if sums.overflow_count or not decomposition.is_well_conditioned:
        return estimate
    step = decomposition.solve(sums.gradient)
    step = adjust_step(context.family, context.mean_response, context.bounds, hessian, step)
    return estimate + step
