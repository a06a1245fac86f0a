"""Newton steps on the pooled sample, each of which costs a fraction of a round.

The quadratic model fails for the extreme rows of a heavy-tailed column. An exchange therefore
evaluates several lengths of such columns' part of the step, and the lowest deviance selects one.
"""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fewround.model.design.design import Design
from fewround.model.design.predictor_bounds import PredictorBounds
from fewround.model.families.families import Family
from fewround.model.matrices import Decomposition, unpack_triangle
from fewround.passes.newton.sample_sums import SampleSumsRequest
from fewround.passes.pilot.sampling import Sampling
from fewround.passes.pilot.tails import list_heavy_variables
from fewround.programs.newton.round_sums import RoundSums
from fewround.programs.newton.steps import adjust_step
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange

# An estimate whose bias is below this many standard errors is not replaced or refined.
BIAS_LIMIT = 1.0
# In events: a parameter that the sample says nothing about keeps its value.
_POOLED_RIDGE = 1e-6
# A step is accurate in the tails if it changes no predictor by more than this, or if it predicts
# a decrease of the deviance below this many events, as it does for rows without weight.
_FINAL_CHANGE = 0.6
_FINAL_DECREASE = 0.5
# The candidate changes of the extreme row's predictor are multiples of this, up to a share of
# log(row count): a row that rises by all of that outweighs the other rows together.
_CHANGE_SPACING = 1.5
_LARGEST_CHANGE_SHARE = 0.7


@dataclass(frozen=True, slots=True)
class SampleSolver:
    """Takes Newton steps from sums over the sample."""

    family: Family
    bounds: PredictorBounds
    mean_response: float
    event_information: float
    event_count: float

    def decompose_hessian(self, hessian: FloatArray) -> Decomposition:
        ridge = _POOLED_RIDGE * self.event_information
        return Decomposition(hessian + ridge * np.eye(len(hessian)))

    def adjust_step(self, hessian: FloatArray, step: FloatArray) -> FloatArray:
        return adjust_step(self.family, self.mean_response, self.bounds, hessian, step)

    def bound_change(self, step: FloatArray) -> float:
        return self.family.curvature_rate * self.bounds.bound_magnitude(step)

    def estimate_bias(self, spread: float) -> float:
        """Return the error of linear models of the score, in standard errors of the overall level.

        `spread` is Σ d'H d over the models, where d leads from a model's origin to the estimate.
        Half of it is the second-order term of the score of the intercept.
        """
        unit = self.event_information * math.sqrt(self.event_count)
        return self.family.curvature_rate * abs(spread) / (2 * unit)


@dataclass(frozen=True, slots=True)
class Refinement:
    estimate: FloatArray
    bias: float  # see `SampleSolver.estimate_bias`
    exchange_count: int = 0
    sample_row_count: int = 0
    evaluated_row_count: int = 0  # sampled rows times the passes over them


def refine_estimate(
    solver: SampleSolver,
    design: Design,
    sampling: Sampling,
    start: FloatArray,
    exchange_names: list[str],
) -> Steps[Refinement]:
    """Step from `start` until a step is accurate, with at most the exchanges `exchange_names`."""
    is_tail, row_count = _mark_tail_parameters(design), sampling.pooled_row_count
    candidates = _list_candidates(solver, start * ~is_tail, start * is_tail, row_count, ())
    estimate, bias, deviance = start, math.inf, math.inf
    exchange_count = sample_row_count = evaluated_count = 0
    for name in exchange_names:
        request = SampleSumsRequest(design, sampling, candidates)
        sums = yield from run_exchange(name, request, accepts_quorum=True)
        exchange_count += 1
        evaluated_count += len(candidates) * sums.sample_row_count
        if sums.sample_row_count != sample_row_count:  # other workers formed the quorum
            sample_row_count, deviance = sums.sample_row_count, math.inf
        deviances = np.where(sums.overflow_counts > 0, np.inf, sums.deviances)
        best = int(deviances.argmin())
        if not deviances[best] < deviance:
            break
        estimate, deviance = candidates[best], float(deviances[best])
        gradient, hessian = sums.gradients[best], unpack_triangle(sums.hessians[best])
        decomposition = solver.decompose_hessian(hessian)
        if math.isinf(decomposition.condition_bound):
            break
        step = decomposition.solve(gradient)
        decrease = float(gradient @ step)
        # The other parameters' step at fixed tail parameters is safe, and is always taken whole.
        other_step = np.zeros(len(step))
        if not is_tail.all():
            others = solver.decompose_hessian(hessian[np.ix_(~is_tail, ~is_tail)])
            other_step[~is_tail] = others.solve(gradient[~is_tail])
        origin, tail_step = estimate + solver.adjust_step(hessian, other_step), step - other_step
        is_accurate = not is_tail.any() or (
            solver.bound_change(step) < _FINAL_CHANGE
            or decrease < _FINAL_DECREASE * solver.event_information
        )
        is_last = exchange_count == len(exchange_names)
        if is_accurate and (solver.estimate_bias(decrease) < BIAS_LIMIT or is_last):
            estimate, bias = origin + tail_step, solver.estimate_bias(decrease)
            break
        # A Newton step lowers a dominant row's predictor by only 1, so it is also doubled.
        candidates = _list_candidates(solver, origin, tail_step, row_count, (2.0,))
    return Refinement(estimate, bias, exchange_count, sample_row_count, evaluated_count)


def correct_step(
    design: Design, sampling: Sampling, sums: RoundSums, estimate: FloatArray
) -> Steps[FloatArray]:
    """Return `estimate`, which a round's step reached, less the step's error of second order.

    The round's sums give the linear part of the score at `estimate`, and the sample the remainder.
    """
    request = SampleSumsRequest(design, sampling, np.array([sums.estimate, estimate]))
    sample = yield from run_exchange("refinement", request, accepts_quorum=True)
    before, after = map(unpack_triangle, sample.hessians)
    decomposition = Decomposition(sums.hessian + after - before)
    if sample.overflow_counts.any() or not decomposition.is_well_conditioned:
        return estimate
    step = estimate - sums.estimate
    remainder = sample.gradients[1] - sample.gradients[0] + before @ step
    return estimate + decomposition.solve(sums.gradient - sums.hessian @ step + remainder)


def _mark_tail_parameters(design: Design) -> NDArray[np.bool_]:
    heavy_indices = list_heavy_variables(design)
    is_tail = np.zeros(len(design.parameter_names) + 1, np.bool_)  # index -1 is no parameter
    for term in design.terms:
        is_tail[list(term.parameter_indices)] = term.variable_index in heavy_indices
    return is_tail[:-1]


def _list_candidates(
    solver: SampleSolver,
    origin: FloatArray,
    tail_step: FloatArray,
    row_count: int,
    extensions: tuple[float, ...],
) -> FloatArray:
    """Return `origin + tail_step` and, for a long step, shorter ones and `extensions` of it."""
    change, lengths = solver.bound_change(tail_step), [1.0]
    if change > _FINAL_CHANGE:
        limit = min(change - _CHANGE_SPACING / 2, _LARGEST_CHANGE_SHARE * math.log(row_count))
        lengths += [*np.arange(_CHANGE_SPACING, limit, _CHANGE_SPACING) / change, *extensions]
    return np.asarray(origin + np.outer(lengths, tail_step))
