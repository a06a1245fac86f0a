"""A correction of the pilot by the score of thinned rows, in place of a first round.

It only selects the estimate of the first round, so a poor correction costs time and nothing else.
"""

from dataclasses import replace

from msgspec import structs

from fewround.passes.newton.sums import Thinned
from fewround.programs.newton.sampled_steps import take_score_step
from fewround.programs.pilot.pilot import Pilot
from fewround.programs.pilot.sampling_interval import RoundForecast
from fewround.programs.pilot.summary import Summary
from fewround.protocol.exchange import QUORUM_SHARE, Steps

# A larger share of the rows saves too little of a round to risk another.
_MAXIMUM_SCORE_SHARE = 0.6


def correct_pilot(pilot: Pilot, summary: Summary, tolerance: float) -> Steps[Pilot]:
    """Return `pilot` after a partial score, or with a first round that sums only the score."""
    if not pilot.is_unbiased:
        return pilot
    forecast = RoundForecast(pilot.objective, summary, tolerance, pilot.noise)
    sampling, plan = summary.sampling, forecast.plan_score(pilot.estimate)
    if plan is None:
        return pilot
    if plan.share > _MAXIMUM_SCORE_SHARE:
        entry = structs.replace(pilot.entry, score_share=1.0, is_first_hessian_sampled=True)
        return replace(pilot, entry=entry, hessian_sampling=sampling)
    rows, quorum_share = Thinned(plan.share), max(plan.quorum_share, QUORUM_SHARE)
    if pilot.chord:
        step = yield from pilot.chord.take_step(
            "partial_score", pilot.estimate, rows, quorum_share=quorum_share
        )
        estimate, row_count = step.estimate, step.thinned_row_count
    else:
        estimate, row_count = yield from take_score_step(
            "partial_score",
            pilot.objective,
            sampling,
            pilot.estimate,
            rows,
            accepts_quorum=True,
            quorum_share=quorum_share,
        )
    entry = structs.replace(
        pilot.entry, score_share=min(row_count / sampling.pooled_row_count, 1.0)
    )
    return replace(pilot, estimate=estimate, entry=entry)
