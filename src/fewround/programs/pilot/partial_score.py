"""A correction of the pilot by the score of a part of the rows, in place of a first round.

It only selects the estimate of the first round, so a poor correction costs time and nothing else.
"""

import math
from typing import Any

from fewround.model.matrices import Decomposition, unpack_triangle
from fewround.passes.newton.partial_score import RUN_DISTANCE, PartialScoreRequest
from fewround.programs.newton.context import FitContext
from fewround.programs.newton.steps import adjust_step
from fewround.programs.pilot.sampling_interval import predict_certificate
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange

# A larger share saves too little of a round to risk another.
_MAXIMUM_SHARE = 0.6
# A smaller one costs less than the exchange does anyway, and leaves no margin for similar rows.
_MINIMUM_SHARE = 1 / 32


def correct_pilot(
    context: FitContext, estimate: FloatArray, pilot: dict[str, Any], tolerance: float
) -> Steps[FloatArray]:
    """Return the estimate of the first round, and update the manifest's entry `pilot`."""
    share, corrected = pilot["score_share"], None
    if 0 < share <= _MAXIMUM_SHARE:
        run_length = math.ceil(RUN_DISTANCE * max(share, _MINIMUM_SHARE))
        corrected = yield from _take_partial_step(context, estimate, run_length, tolerance)
    if corrected is None:
        pilot["score_share"] = float(share > 0)
        return estimate
    pilot.update(score_share=run_length / RUN_DISTANCE, is_first_hessian_sampled=False)
    return corrected


def _take_partial_step(
    context: FitContext, estimate: FloatArray, run_length: int, tolerance: float
) -> Steps[FloatArray | None]:
    """Return None if the two runs disagree, as they do if adjacent rows are similar."""
    request = PartialScoreRequest(context.design, context.sampling, estimate, run_length)
    sums = yield from run_exchange("partial_score", request)
    hessian = unpack_triangle(sums.hessian)
    decomposition = Decomposition(hessian)
    if sums.overflow_count or not decomposition.is_well_conditioned:
        return None
    first, second = sums.gradients
    # This has the distribution of the error of their mean.
    error = math.sqrt(1 - run_length / RUN_DISTANCE) * (first - second) / 2
    if not predict_certificate(context, decomposition.solve(error), tolerance):
        return None
    step = decomposition.solve((first + second) / 2)
    return estimate + adjust_step(
        context.family, context.mean_response, context.bounds, hessian, step
    )
