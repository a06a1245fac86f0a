"""The pilot: the solution of the workers' pooled linear models of the score."""

import functools
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal

import numpy as np
from msgspec import structs

from fewround.model.matrices import Decomposition, unpack_triangle
from fewround.passes.local_fits import PairSums, PilotRequest
from fewround.passes.sampling import Sampling
from fewround.passes.settings import Settings
from fewround.programs.context import FitContext
from fewround.programs.steps import adjust_step
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange

# In claims: a parameter that the pilot's rows say nothing about stays at the anchor.
_POOLED_RIDGE = 1e-6
# A pilot whose bias is below this many standard errors is not replaced or refined.
_BIAS_LIMIT = 1.0
# A sample of at most this share of the rows is sparse: a refinement on it is worth an exchange.
_SPARSE_SAMPLE_SHARE = 0.125

Pairs = Literal["extrapolated", "anchor"]


@dataclass(frozen=True, slots=True)
class PairSolution:
    estimate: FloatArray
    # The error of the linear models at `estimate`, in standard errors of the overall level. For
    # local fits it is large when the workers' rows follow different models.
    bias: float


@dataclass(frozen=True, slots=True)
class Pilot:
    estimate: FloatArray
    is_biased: bool
    pairs: Pairs  # which pairs it solves
    local_fit_count: int
    unconverged_fit_count: int
    sample_row_count: int
    evaluated_row_count: int  # sampled rows times the passes over them
    refinement_count: int


def run_pilot(
    context: FitContext, sampling: Sampling, settings: Settings, anchor: FloatArray
) -> Steps[Pilot]:
    """Run the local fits, then Newton steps on the pooled sample while they can save a round."""
    request = PilotRequest(context.design, sampling, settings, anchor, context.claim_information)
    local = yield from run_exchange("pilot", request, accepts_quorum=True)
    row_count, evaluated_count = local.sample_row_count, local.evaluated_row_count
    is_sparse = row_count <= _SPARSE_SAMPLE_SHARE * context.summary.informative_row_count
    pairs, solution = _select_pairs(context, settings, anchor, local.pairs, is_sparse)

    request = structs.replace(request, settings=structs.replace(settings, pass_limit=1))
    count = 0
    while is_sparse and count < settings.refinement_limit and solution.bias >= _BIAS_LIMIT:
        request = structs.replace(request, anchor=solution.estimate)
        refined = yield from run_exchange("refinement", request, accepts_quorum=True)
        solution, count = solve_pairs(context, request.anchor, refined.pairs[0]), count + 1
        evaluated_count += refined.evaluated_row_count
    return Pilot(
        solution.estimate,
        solution.bias >= _BIAS_LIMIT,
        pairs,
        local.fit_count,
        local.unconverged_fit_count,
        row_count,
        evaluated_count,
        count,
    )


def _select_pairs(
    context: FitContext,
    settings: Settings,
    anchor: FloatArray,
    sums: Sequence[PairSums],
    is_sparse: bool,
) -> tuple[Pairs, PairSolution]:
    """Solve the extrapolated pairs, unless those at the anchor give the better pilot.

    Extrapolation leaves noise of about 0.4 standard errors even where it leaves no bias. That
    matters only on a dense sample, since a sparse one adds more noise to either pilot.
    """
    solve_at_anchor = functools.cache(lambda: solve_pairs(context, anchor, sums[0]))
    prefers_anchor = settings.compares_anchor and not is_sparse
    if prefers_anchor and solve_at_anchor().bias < settings.negligible_anchor_bias:
        return "anchor", solve_at_anchor()
    extrapolated = solve_pairs(context, anchor, sums[-1])
    is_biased = extrapolated.bias >= (_BIAS_LIMIT if settings.compares_anchor else math.inf)
    if is_biased and solve_at_anchor().bias < extrapolated.bias:
        return "anchor", solve_at_anchor()
    return "extrapolated", extrapolated


def solve_pairs(context: FitContext, anchor: FloatArray, sums: PairSums) -> PairSolution:
    """Solve Σ (g - H (θ - estimate)) = 0.

    The result is the anchor, with an infinite bias, unless Σ H is positive definite.
    """
    hessian = unpack_triangle(sums.hessian)
    ridge = _POOLED_RIDGE * context.claim_information
    decomposition = Decomposition(hessian + ridge * np.eye(len(anchor)))
    if math.isinf(decomposition.condition_bound):
        return PairSolution(anchor, math.inf)
    moment = sums.moment
    # The information-weighted mean of the local estimates, then a Newton step from there.
    step = decomposition.solve(sums.gradient)
    step = adjust_step(context.family, context.mean_response, context.bounds, hessian, step)
    displacement = decomposition.solve(moment) + step
    # Σ (θ - estimate)'H(θ - estimate) / 2 is the second-order term of the score of the intercept.
    spread = sums.spread + float(displacement @ (hessian @ displacement - 2 * moment))
    unit = context.claim_information * math.sqrt(min(context.summary.side_counts))
    return PairSolution(
        anchor + displacement, context.family.curvature_rate * abs(spread) / (2 * unit)
    )
