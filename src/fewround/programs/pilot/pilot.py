"""The estimate of a fit's first round, from local fits or from the pooled sample."""

import math
from dataclasses import dataclass, field, replace
from typing import Literal

import numpy as np
from msgspec import structs

from fewround.model.design.design import Design
from fewround.model.design.penalty import Penalty, is_penalized
from fewround.passes.pilot.sampling import Sampling
from fewround.passes.pilot.settings import Settings
from fewround.passes.pilot.tails import list_heavy_variables
from fewround.programs.newton.objective import Objective
from fewround.programs.newton.penalized_step import solve_penalized_step
from fewround.programs.newton.quadratic_model import create_quadratic_model
from fewround.programs.pilot.chord_steps import Chord, create_chord
from fewround.programs.pilot.local_fits import run_local_fits, solve_summary_fits
from fewround.programs.pilot.sample_steps import BIAS_LIMIT, Refinement, refine_estimate
from fewround.programs.pilot.sampling_interval import BREAK_EVEN_INTERVAL, PilotNoise
from fewround.programs.pilot.summary import Summary, summarize_rows
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps
from fewround.protocol.results import PilotEntry

_PENALIZED_STEP_COUNT_LIMIT = 6
# In events: the ridge that keeps the initial penalized coefficients finite under a lasso.
_INITIAL_RIDGE = 1.0


@dataclass(frozen=True, slots=True)
class Pilot:
    objective: Objective  # with any credibility that the sample estimates
    estimate: FloatArray
    entry: PilotEntry  # for the manifest
    is_unbiased: bool = False  # whether sampling causes nearly all of its error
    noise: PilotNoise = field(default_factory=PilotNoise)
    chord: Chord | None = None  # if a partial score should have no Hessian
    # The arguments of `run_rounds`.
    hessian_sampling: Sampling | None = None
    tail_sampling: Sampling | None = None


def adapt_settings(settings: Settings, design: Design, order: Literal[0, 1, 2] | None) -> Settings:
    """Return the settings for `design`, and for the `order` that the user requested."""
    if order is not None:  # its pairs are used unless they are biased
        return structs.replace(settings, order=order, negligible_anchor_bias=0.0)
    if list_heavy_variables(design):
        # Each worker's own extreme rows would determine its local fit, so their pairs do not add
        # up. Without local fits, a small task needs no denser sample.
        return structs.replace(settings, has_local_fits=False, minimum_sample_row_count=1)
    return settings


def fits_in_summary(design: Design, sampling: Sampling, settings: Settings) -> bool:
    """Return whether the summary's exchange should also have the local fits.

    A dense sample needs a shared anchor instead, whose pairs can save a round.
    """
    is_sparse = sampling.interval >= BREAK_EVEN_INTERVAL
    return is_sparse and settings.has_local_fits and not is_penalized(design)


def find_pilot(objective: Objective, summary: Summary, settings: Settings) -> Steps[Pilot]:
    """Run the local fits, then Newton steps on the pooled sample while they can save a round."""
    if objective.penalty is not None:
        return (yield from _find_penalized_pilot(objective, objective.penalty, summary))
    sampling, tail_sampling, chord = summary.sampling, None, None
    bias_limit = _choose_bias_limit(objective, summary)
    local, bias, noise = solve_summary_fits(objective, summary), math.inf, PilotNoise()
    if not local and summary.is_abridged:
        summary = yield from summarize_rows(objective.design, sampling, accepts_quorum=True)
    estimate = local.estimate if local else summary.compute_anchor(objective)
    names = ["refinement"] * settings.refinement_limit
    entry = PilotEntry(method="pooled_sample", **structs.asdict(settings))
    if settings.has_local_fits:
        anchor_count = local.sums.task_count if local else 0
        local = local or (yield from run_local_fits(objective, sampling, settings, estimate))
        share = summary.measure_sampling_share(objective.bounds) if anchor_count else 1.0
        noise = PilotNoise(local.sums.row_count / sampling.pooled_row_count, anchor_count, share)
        estimate, bias = local.estimate, local.bias
        names = names if local.is_sparse and bias >= bias_limit else []
        chord = create_chord(objective, sampling, local.sums)
        entry.method, entry.pairs = "local_fits", local.pairs
        entry.sample_row_count = local.sums.sample_row_count
        entry.evaluated_row_count = local.sums.evaluated_row_count
        entry.local_fit_count = local.sums.fit_count
        entry.unconverged_fit_count = local.sums.unconverged_fit_count
    else:
        names, entry.order = ["pilot", *names], None
        tail_sampling = sampling if sampling.interval > 1 else None
    steps = Refinement(objective, estimate)
    if chord and names:
        steps = yield from chord.refine_estimate(estimate, len(names))
        chord = chord if math.isfinite(steps.bias) else None
    if not chord:
        chords = steps
        steps = yield from refine_estimate(objective, sampling, chords.estimate, names)
        names = ["refinement"] * chords.exchange_count + names
        steps = replace(
            steps,
            exchange_count=chords.exchange_count + steps.exchange_count,
            evaluated_row_count=chords.evaluated_row_count + steps.evaluated_row_count,
        )
    entry.sampling_interval = sampling.interval
    entry.sample_row_count = entry.sample_row_count or steps.sample_row_count
    entry.evaluated_row_count = (entry.evaluated_row_count or 0) + steps.evaluated_row_count
    entry.refinement_count = names[: steps.exchange_count].count("refinement")
    entry.score_share, entry.is_first_hessian_sampled = 0.0, False
    is_unbiased = min(bias, steps.bias) < bias_limit
    noise = PilotNoise() if steps.exchange_count else noise
    return Pilot(
        objective, steps.estimate, entry, is_unbiased, noise, chord, tail_sampling=tail_sampling
    )


def _choose_bias_limit(objective: Objective, summary: Summary) -> float:
    """A sample of segments is so sparse that a refinement could not get closer than its noise."""
    if not (summary.segment_share and objective.bounds.has_constant):
        return BIAS_LIMIT
    event_share = objective.totals.event_count / summary.sampling.pooled_row_count
    variance = (summary.measure_interval(objective.bounds) - 1) * event_share
    return max(BIAS_LIMIT, math.sqrt(variance))


def _find_penalized_pilot(objective: Objective, penalty: Penalty, summary: Summary) -> Steps[Pilot]:
    """Local fits would move toward the unpenalized estimate, which may be distant or infinite."""
    start = _compute_shrunk_estimate(objective, penalty, summary)
    names = ["pilot", *["refinement"] * (_PENALIZED_STEP_COUNT_LIMIT - 1)]
    is_quadratic = objective.family.curvature_rate == 0
    steps = yield from refine_estimate(
        objective, summary.sampling, start, [] if is_quadratic else names
    )
    entry = PilotEntry(
        method="penalized_sample",
        order=None,
        sampling_interval=summary.sampling.interval,
        sample_row_count=steps.sample_row_count,
        refinement_count=max(steps.exchange_count - 1, 0),
    )
    return Pilot(steps.objective, steps.estimate, entry)


def _compute_shrunk_estimate(
    objective: Objective, penalty: Penalty, summary: Summary
) -> FloatArray:
    """Return the penalized minimum of a quadratic that is centred on a finite initial estimate."""
    # The information at the null model is about `scale` times the cross products.
    scale = objective.event_information * objective.totals.event_count / summary.weight_total
    ridge = np.where(penalty.is_restricted, _INITIAL_RIDGE * objective.event_information / scale, 0)
    estimate = summary.compute_anchor(objective, ridge)
    model = create_quadratic_model(penalty, estimate, np.zeros(len(estimate)), scale * summary.gram)
    step = solve_penalized_step(penalty, model)
    return penalty.project_estimate(estimate) if step is None else estimate + step.step
