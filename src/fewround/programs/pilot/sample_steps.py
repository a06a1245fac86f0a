"""Newton steps on the pooled sample, each of which costs a fraction of a round.

The quadratic model fails for the extreme rows of a heavy-tailed column. An exchange therefore
evaluates several lengths of such columns' part of the step, and the lowest deviance selects one.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from fewround.model.matrices import Decomposition
from fewround.passes.newton.sums import Query, SumsRequest
from fewround.passes.pilot.sampling import Sampling
from fewround.passes.pilot.tails import list_heavy_variables
from fewround.programs.newton.driver import Iteration, State, SumsSource, Verdict, run_newton
from fewround.programs.newton.newton_step import NewtonStep
from fewround.programs.newton.objective import Objective
from fewround.programs.newton.round_sums import RoundSums, convert_sums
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
# The error of a penalized step is about half the square of its largest change of a predictor. From
# this change, one round reduces the error to the certificate's limit.
_FINAL_PENALIZED_CHANGE = 0.5
# The candidate changes of the extreme row's predictor are multiples of this, up to a share of
# log(row count): a row that rises by all of that outweighs the other rows together.
_CHANGE_SPACING = 1.5
_LARGEST_CHANGE_SHARE = 0.7


@dataclass(frozen=True, slots=True)
class Refinement:
    objective: Objective  # with any credibility that the sample estimates
    estimate: FloatArray
    bias: float = math.inf  # see `Objective.estimate_bias`
    exchange_count: int = 0
    sample_row_count: int = 0
    evaluated_row_count: int = 0  # sampled rows times the passes over them


def add_ridge(objective: Objective, hessian: FloatArray) -> FloatArray:
    return hessian + _POOLED_RIDGE * objective.event_information * np.eye(len(hessian))


def refine_estimate(
    objective: Objective, sampling: Sampling, start: FloatArray, exchange_names: Sequence[str]
) -> Steps[Refinement]:
    """Step from `start` until a step is accurate, with at most the exchanges `exchange_names`."""
    if not exchange_names:
        return Refinement(objective, start)
    source = _SampleSource(objective, sampling, exchange_names)
    iteration = Iteration(objective, start)
    yield from run_newton(source, [iteration], source.assess_step, len(exchange_names))
    estimate, bias = start, math.inf
    if (step := iteration.step) is not None:
        estimate = step.sums.estimate
        if iteration.state is State.CONVERGED and math.isfinite(step.decomposition.condition_bound):
            estimate, bias = (
                np.add(*source.split_step(step)),
                objective.estimate_bias(step.decrease),
            )
    counts = len(iteration.rounds), source.sample_row_count, source.evaluated_row_count
    return Refinement(iteration.objective, estimate, bias, *counts)


class _SampleSource(SumsSource[Iteration]):
    def __init__(self, objective: Objective, sampling: Sampling, names: Sequence[str]) -> None:
        self.sample_row_count = self.evaluated_row_count = 0
        self._sampling, self._names = sampling, names
        self._is_tail = _mark_tail_parameters(objective)
        self._last_step: NewtonStep | None = None

    def compute_sums(self, iterations: Sequence[Iteration]) -> Steps[list[RoundSums | None]]:
        """Return the sums of the candidate with the lowest deviance."""
        (iteration,) = iterations
        objective, candidates = iteration.objective, self._list_candidates(iteration)
        queries = tuple(Query(estimate, "sample") for estimate in candidates)
        request = SumsRequest(objective.design, self._sampling, queries)
        name = self._names[len(iteration.rounds)]
        result = yield from run_exchange(name, request, accepts_quorum=True)
        self.evaluated_row_count += len(queries) * result.sample_row_count
        if result.sample_row_count != self.sample_row_count:  # other workers formed the quorum
            self.sample_row_count, iteration.deviance_limit = result.sample_row_count, math.inf
        finite = filter(None, map(convert_sums, queries, result.queries))
        if (best := min(finite, key=lambda sums: sums.deviance, default=None)) is None:
            return [None]
        iteration.estimate = best.estimate
        return [replace(best, hessian=add_ridge(objective, best.hessian))]

    def assess_step(self, iteration: Iteration, step: NewtonStep) -> Verdict:
        objective, is_last = step.objective, len(iteration.rounds) + 1 == len(self._names)
        if objective.penalty is not None:
            return Verdict(is_last or step.bound_change() < _FINAL_PENALIZED_CHANGE)
        is_accurate = not self._is_tail.any() or (
            step.bound_change() < _FINAL_CHANGE
            or step.decrease < _FINAL_DECREASE * objective.event_information
        )
        is_final = is_accurate and (is_last or objective.estimate_bias(step.decrease) < BIAS_LIMIT)
        return Verdict(is_final or math.isinf(step.decomposition.condition_bound))

    def split_step(self, step: NewtonStep) -> tuple[FloatArray, FloatArray]:
        """Return the estimate after the step at fixed tail parameters, and the remaining step.

        The first part is safe, and is always taken whole.
        """
        sums, is_other, other_step = step.sums, ~self._is_tail, np.zeros(len(step.step))
        if is_other.all():
            return step.compute_trial_estimate(), other_step
        if is_other.any():
            others = Decomposition(sums.hessian[np.ix_(is_other, is_other)])
            other_step[is_other] = others.solve(sums.gradient[is_other])
        origin = sums.estimate + adjust_step(step.objective, sums.hessian, other_step)
        return origin, step.step - other_step

    def _list_candidates(self, iteration: Iteration) -> list[FloatArray]:
        """Return the next estimate and, for a long step of the tails, other lengths of it."""
        step, estimate, extensions = iteration.step, iteration.estimate, []
        if not iteration.rounds:
            origin, tail_step = estimate * ~self._is_tail, estimate * self._is_tail
        elif step is None or step is self._last_step:  # after an overshoot
            return [estimate]
        else:  # a Newton step lowers a dominant row's predictor by only 1, so it is also doubled
            (origin, tail_step), extensions = self.split_step(step), [2.0]
        self._last_step = step
        change, lengths = iteration.objective.bound_change(tail_step), [1.0]
        if change > _FINAL_CHANGE:
            largest = _LARGEST_CHANGE_SHARE * math.log(self._sampling.pooled_row_count)
            limit = min(change - _CHANGE_SPACING / 2, largest)
            lengths += [*np.arange(_CHANGE_SPACING, limit, _CHANGE_SPACING) / change, *extensions]
        return [origin + length * tail_step for length in lengths]


def _mark_tail_parameters(objective: Objective) -> NDArray[np.bool_]:
    """A penalized step cannot be split, so it has none."""
    design = objective.design
    heavy_indices = list_heavy_variables(design) if objective.penalty is None else []
    is_tail = np.zeros(len(design.parameter_names) + 1, np.bool_)  # index -1 is no parameter
    for term in design.terms:
        is_tail[list(term.parameter_indices)] = term.variable_index in heavy_indices
    return is_tail[:-1]
