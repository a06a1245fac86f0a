"""The pilot: the solution of the workers' pooled linear models of the score."""

import math
from collections.abc import Generator, Mapping
from dataclasses import dataclass, replace

import numpy as np
from msgspec import structs

from fewround.estimation.local_fits import PilotRequest
from fewround.estimation.matrices import decompose_matrix, unpack_triangle
from fewround.estimation.problem import Problem
from fewround.estimation.sampling import Sampling
from fewround.estimation.settings import Settings
from fewround.estimation.steps import adjust_step
from fewround.protocol.aggregate import Aggregate, FloatArray
from fewround.protocol.exchange import Exchange

# In claims: a parameter that the pilot's rows say nothing about stays at the anchor.
_POOLED_RIDGE = 1e-6
# A refinement is worth an exchange when the sample is at most this share of the rows, and the
# pilot's estimated bias is at least this many standard errors.
_REFINEMENT_SAMPLE_SHARE = 0.125
_REFINEMENT_BIAS = 1.0


@dataclass(frozen=True, slots=True)
class Pilot:
    estimate: FloatArray
    order: int  # 0 if the extrapolated information was not positive definite
    # The linearisation error that extrapolation leaves, in standard errors of the overall level.
    # It is large when workers' rows follow different models.
    bias: float
    local_fit_count: int
    unconverged_fit_count: int
    sample_row_count: int
    refinement_count: int = 0


def run_pilot(
    problem: Problem, sampling: Sampling, settings: Settings, anchor: FloatArray
) -> Generator[Exchange, Aggregate, Pilot]:
    """Run the local fits, then Newton steps on the pooled sample while they can save a round."""
    pilot = yield from _exchange_pairs("pilot", problem, sampling, settings, anchor)
    sample_share = pilot.sample_row_count / problem.summary.informative_row_count
    refinement = structs.replace(settings, order=0, pass_limit=1)
    while (
        pilot.refinement_count < settings.refinement_limit
        and sample_share <= _REFINEMENT_SAMPLE_SHARE
        and pilot.bias >= _REFINEMENT_BIAS
    ):
        refined = yield from _exchange_pairs(
            "refinement", problem, sampling, refinement, pilot.estimate
        )
        pilot = replace(
            pilot,
            estimate=refined.estimate,
            bias=refined.bias,
            refinement_count=pilot.refinement_count + 1,
        )
    return pilot


def _exchange_pairs(
    name: str, problem: Problem, sampling: Sampling, settings: Settings, anchor: FloatArray
) -> Generator[Exchange, Aggregate, Pilot]:
    request = PilotRequest(problem.design, sampling, settings, anchor, problem.claim_information)
    aggregate = yield Exchange(name, request, accepts_quorum=True)
    return solve_pilot(problem, anchor, settings.order, aggregate.sums)


def solve_pilot(
    problem: Problem, anchor: FloatArray, order: int, sums: Mapping[str, FloatArray]
) -> Pilot:
    """Solve Σ (g - H (θ - estimate)) = 0 over all local fits, from the sums of `PilotRequest`."""
    fit_count, unconverged_count, row_count = (round(count) for count in sums["counts"])
    for index, triangle in enumerate(sums["hessian"]):
        hessian = unpack_triangle(triangle)
        ridge = _POOLED_RIDGE * problem.claim_information
        decomposition = decompose_matrix(hessian + ridge * np.eye(len(anchor)))
        if not math.isfinite(decomposition.condition_number):
            continue
        gradient, moment = sums["gradient"][index], sums["moment"][index]
        # The information-weighted mean of the local estimates, then a Newton step from there.
        step = adjust_step(problem, hessian, decomposition.solve(gradient))
        displacement = decomposition.solve(moment) + step
        spread = sums["spread"][index] + displacement @ (hessian @ displacement - 2 * moment)
        bias = problem.family.curvature_rate * abs(spread) / (2 * problem.claim_information)
        bias /= math.sqrt(min(problem.summary.side_counts))
        used_order = 0 if index else order
        return Pilot(
            anchor + displacement, used_order, bias, fit_count, unconverged_count, row_count
        )
    return Pilot(anchor, 0, 0.0, fit_count, unconverged_count, row_count)
