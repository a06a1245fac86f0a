"""A correction of the pilot by the score of a part of the rows, in place of a first round.

It only selects the estimate of the first round, so a poor correction costs time and nothing else.
"""

import math
from dataclasses import replace

from msgspec import structs

from fewround.passes.newton.sums import Run
from fewround.passes.pilot.drawn_rows import SEGMENT_COUNT
from fewround.programs.newton.sampled_steps import compute_score_step
from fewround.programs.pilot.pilot import Pilot
from fewround.programs.pilot.sampling_interval import RoundForecast
from fewround.programs.pilot.summary import Summary
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps

# The two runs of a partial score are half a batch apart, so that sorted rows make them differ.
RUN_DISTANCE = SEGMENT_COUNT // 2
# A larger share of the rows saves too little of a round to risk another.
_MAXIMUM_SCORE_SHARE = 0.6
# A smaller one costs less than the exchange does anyway, and leaves no margin for similar rows.
_MINIMUM_SCORE_SHARE = 1 / 32


def correct_pilot(pilot: Pilot, summary: Summary, tolerance: float) -> Steps[Pilot]:
    """Return `pilot` after a partial score, or with a first round that sums only the score."""
    forecast = RoundForecast(pilot.objective, summary, tolerance)
    if not pilot.is_unbiased or not (share := forecast.choose_score_share(pilot.estimate)):
        return pilot
    if share <= _MAXIMUM_SCORE_SHARE:
        run_length = math.ceil(RUN_DISTANCE * max(share, _MINIMUM_SCORE_SHARE))
        estimate = yield from _take_partial_step(forecast, pilot.estimate, run_length)
        if estimate is not None:
            entry = structs.replace(pilot.entry, score_share=run_length / RUN_DISTANCE)
            return replace(pilot, estimate=estimate, entry=entry)
    entry = structs.replace(pilot.entry, score_share=1.0, is_first_hessian_sampled=True)
    return replace(pilot, entry=entry, hessian_sampling=summary.sampling)


def _take_partial_step(
    forecast: RoundForecast, estimate: FloatArray, run_length: int
) -> Steps[FloatArray | None]:
    """Correct `estimate` by the score of two runs of rows, in place of a first round.

    Return None if the runs disagree, as they do if adjacent rows are similar.
    """
    runs = [Run(start, run_length) for start in (0, RUN_DISTANCE)]
    result = yield from compute_score_step(
        "partial_score", forecast.objective, forecast.summary.sampling, estimate, runs
    )
    if result is None:
        return None
    step, (first, second) = result
    # This has the distribution of the error of their mean.
    error = math.sqrt(1 - run_length / RUN_DISTANCE) * (first - second) / 2
    is_accurate = forecast.predict_certificate(step.decomposition.solve(error))
    return step.compute_trial_estimate() if is_accurate else None
