"""The solution of the workers' pooled linear models of the score."""

import functools
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal

import numpy as np

from fewround.model.matrices import Decomposition, unpack_triangle
from fewround.passes.pilot.local_fits import PairSums, PilotRequest, PilotResult
from fewround.passes.pilot.sampling import Sampling
from fewround.passes.pilot.settings import Settings
from fewround.programs.newton.objective import Objective
from fewround.programs.newton.steps import adjust_step
from fewround.programs.pilot.sample_steps import BIAS_LIMIT, add_ridge
from fewround.programs.pilot.summary import Summary
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange

# A sample of at most this share of the rows is sparse: a refinement on it is worth an exchange.
_SPARSE_SAMPLE_SHARE = 0.125
# Small tasks keep most of their rows at any interval. Above this share, the noise of their own
# anchors exceeds that of the sample, and can cost a round.
_DENSE_SAMPLE_SHARE = 0.5
# The summary's local fits may lack this share of the rows that replied, and of those of any cell.
_UNFITTED_SHARE = 0.2

Pairs = Literal["extrapolated", "anchor"]


@dataclass(frozen=True, slots=True)
class PairSolution:
    estimate: FloatArray
    # See `Objective.estimate_bias`. For local fits it is large when the workers' rows follow
    # different models.
    bias: float


@dataclass(frozen=True, slots=True)
class LocalFits(PairSolution):
    pairs: Pairs  # those that were solved
    is_sparse: bool
    sums: PilotResult


def solve_summary_fits(objective: Objective, summary: Summary) -> LocalFits | None:
    """Return None if the local fits must be repeated around the pooled anchor."""
    sums, bounds = summary.fits, objective.bounds
    row_count = summary.covered_share * summary.sampling.pooled_row_count
    if sums is None or sums.row_count <= (1 - _UNFITTED_SHARE) * row_count:
        return None
    if sums.sample_row_count > _DENSE_SAMPLE_SHARE * sums.row_count:
        return None
    excess = summary.unfitted_weights - _UNFITTED_SHARE * summary.gram @ bounds.constant
    if (bounds.sum_cells(excess)[bounds.is_indicator] > 1e-12 * summary.weight_total).any():
        return None
    solution = solve_pairs(objective, np.zeros(len(objective.transform)), sums.pairs[-1])
    # A fit that a poor anchor kept from converging can move the solution arbitrarily far.
    if not solution.bias < (BIAS_LIMIT if sums.unconverged_fit_count else math.inf):
        return None
    return LocalFits(solution.estimate, solution.bias, "extrapolated", True, sums)


def run_local_fits(
    objective: Objective, sampling: Sampling, settings: Settings, initial_estimate: FloatArray
) -> Steps[LocalFits]:
    information = objective.event_information
    request = PilotRequest(objective.design, sampling, settings, initial_estimate, information)
    sums = yield from run_exchange("pilot", request, accepts_quorum=True)
    is_sparse = sums.sample_row_count <= _SPARSE_SAMPLE_SHARE * objective.totals.observation_count
    pairs, solution = _select_pairs(objective, settings, initial_estimate, sums.pairs, is_sparse)
    return LocalFits(solution.estimate, solution.bias, pairs, is_sparse, sums)


def _select_pairs(
    objective: Objective,
    settings: Settings,
    initial_estimate: FloatArray,
    sums: Sequence[PairSums],
    is_sparse: bool,
) -> tuple[Pairs, PairSolution]:
    """Solve the extrapolated pairs, unless those at `initial_estimate` give the better pilot.

    Extrapolation leaves noise of about 0.4 standard errors even where it leaves no bias. That
    matters only on a dense sample, since a sparse one adds more noise to either pilot.
    """
    solve_initial = functools.cache(lambda: solve_pairs(objective, initial_estimate, sums[0]))
    prefers_initial = settings.compares_anchor and not is_sparse
    if prefers_initial and solve_initial().bias < settings.negligible_anchor_bias:
        return "anchor", solve_initial()
    extrapolated = solve_pairs(objective, initial_estimate, sums[1])
    is_biased = extrapolated.bias >= (BIAS_LIMIT if settings.compares_anchor else math.inf)
    if is_biased and solve_initial().bias < extrapolated.bias:
        return "anchor", solve_initial()
    return "extrapolated", extrapolated


def solve_pairs(objective: Objective, initial_estimate: FloatArray, sums: PairSums) -> PairSolution:
    """Solve Σ (g - H (θ - estimate)) = 0.

    The result is `initial_estimate`, with an infinite bias, unless Σ H is positive definite.
    """
    hessian = unpack_triangle(sums.hessian)
    decomposition = Decomposition(add_ridge(objective, hessian))
    if math.isinf(decomposition.condition_bound):
        return PairSolution(initial_estimate, math.inf)
    # The information-weighted mean of the local estimates, then a Newton step from there.
    step = adjust_step(objective, hessian, decomposition.solve(sums.gradient))
    displacement = decomposition.solve(sums.moment) + step
    with np.errstate(over="ignore"):  # an infinite bias is a valid outcome
        spread = sums.spread + float(displacement @ (hessian @ displacement - 2 * sums.moment))
    return PairSolution(initial_estimate + displacement, objective.estimate_bias(spread))
