"""The pilot: the solution of the workers' pooled linear models of the score."""

import functools
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Literal

from msgspec import structs

from fewround.model.design.design import Design
from fewround.model.matrices import unpack_triangle
from fewround.passes.pilot.local_fits import PairSums, PilotRequest
from fewround.passes.pilot.sampling import Sampling
from fewround.passes.pilot.settings import Settings
from fewround.passes.pilot.tails import list_heavy_variables
from fewround.programs.newton.refinement import BIAS_LIMIT, SampleSolver, refine_estimate
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange

# A sample of at most this share of the rows is sparse: a refinement on it is worth an exchange.
_SPARSE_SAMPLE_SHARE = 0.125

Pairs = Literal["extrapolated", "anchor"]


@dataclass(frozen=True, slots=True)
class PairSolution:
    estimate: FloatArray
    # See `SampleSolver.estimate_bias`. For local fits it is large when the workers' rows follow
    # different models.
    bias: float


@dataclass(frozen=True, slots=True)
class Pilot:
    estimate: FloatArray
    is_biased: bool
    entry: dict[str, Any]  # fields of `manifest.pilot`


def adapt_settings(settings: Settings, design: Design, order: Literal[0, 1, 2] | None) -> Settings:
    """Return the settings for `design`, and for the `order` that the user requested."""
    if order is not None:  # its pairs are used unless they are biased
        return structs.replace(settings, order=order, negligible_anchor_bias=0.0)
    if list_heavy_variables(design):
        # Each worker's own extreme rows would determine its local fit, so their pairs do not add
        # up. Without local fits, a small task needs no denser sample.
        return structs.replace(settings, has_local_fits=False, minimum_sample_row_count=1)
    return settings


def run_pilot(
    solver: SampleSolver,
    design: Design,
    sampling: Sampling,
    settings: Settings,
    initial_estimate: FloatArray,
    informative_row_count: int,
) -> Steps[Pilot]:
    """Run the local fits, then Newton steps on the pooled sample while they can save a round."""
    names = ["refinement"] * settings.refinement_limit
    if not settings.has_local_fits:
        steps = yield from refine_estimate(
            solver, design, sampling, initial_estimate, ["pilot", *names]
        )
        entry: dict[str, Any] = {
            "method": "pooled_sample",
            "order": None,
            "sample_row_count": steps.sample_row_count,
            "evaluated_row_count": steps.evaluated_row_count,
            "refinement_count": steps.exchange_count - 1,
        }
        return Pilot(steps.estimate, steps.bias >= BIAS_LIMIT, entry)

    request = PilotRequest(design, sampling, settings, initial_estimate, solver.event_information)
    local = yield from run_exchange("pilot", request, accepts_quorum=True)
    is_sparse = local.sample_row_count <= _SPARSE_SAMPLE_SHARE * informative_row_count
    pairs, solution = _select_pairs(solver, settings, initial_estimate, local.pairs, is_sparse)
    is_refined = is_sparse and solution.bias >= BIAS_LIMIT
    steps = yield from refine_estimate(
        solver, design, sampling, solution.estimate, names if is_refined else []
    )
    entry = {
        "method": "local_fits",
        "pairs": pairs,
        "sample_row_count": local.sample_row_count,
        "evaluated_row_count": local.evaluated_row_count + steps.evaluated_row_count,
        "local_fit_count": local.fit_count,
        "unconverged_fit_count": local.unconverged_fit_count,
        "refinement_count": steps.exchange_count,
    }
    return Pilot(steps.estimate, min(solution.bias, steps.bias) >= BIAS_LIMIT, entry)


def _select_pairs(
    solver: SampleSolver,
    settings: Settings,
    initial_estimate: FloatArray,
    sums: Sequence[PairSums],
    is_sparse: bool,
) -> tuple[Pairs, PairSolution]:
    """Solve the extrapolated pairs, unless those at `initial_estimate` give the better pilot.

    Extrapolation leaves noise of about 0.4 standard errors even where it leaves no bias. That
    matters only on a dense sample, since a sparse one adds more noise to either pilot.
    """
    solve_initial = functools.cache(lambda: solve_pairs(solver, initial_estimate, sums[0]))
    prefers_initial = settings.compares_anchor and not is_sparse
    if prefers_initial and solve_initial().bias < settings.negligible_anchor_bias:
        return "anchor", solve_initial()
    extrapolated = solve_pairs(solver, initial_estimate, sums[1])
    is_biased = extrapolated.bias >= (BIAS_LIMIT if settings.compares_anchor else math.inf)
    if is_biased and solve_initial().bias < extrapolated.bias:
        return "anchor", solve_initial()
    return "extrapolated", extrapolated


def solve_pairs(solver: SampleSolver, initial_estimate: FloatArray, sums: PairSums) -> PairSolution:
    """Solve Σ (g - H (θ - estimate)) = 0.

    The result is `initial_estimate`, with an infinite bias, unless Σ H is positive definite.
    """
    hessian = unpack_triangle(sums.hessian)
    decomposition = solver.decompose_hessian(hessian)
    if math.isinf(decomposition.condition_bound):
        return PairSolution(initial_estimate, math.inf)
    # The information-weighted mean of the local estimates, then a Newton step from there.
    step = solver.adjust_step(hessian, decomposition.solve(sums.gradient))
    displacement = decomposition.solve(sums.moment) + step
    spread = sums.spread + float(displacement @ (hessian @ displacement - 2 * sums.moment))
    return PairSolution(initial_estimate + displacement, solver.estimate_bias(spread))
