"""The one Newton iteration. Fits, pilots, refits, folds and term tests differ in three parameters.

    source of sums   a `SumsSource`: all rows, the sample, stored sums or folds
    step             plain, in a subspace or penalized, as the `Objective` says; or that of a
                     source with another `Curvature`, such as a wide factor's
    stop rule        a `StopRule`, which assesses each step

Several iterations can run together, so that their rounds share passes over the rows.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import Any, Generic, NamedTuple, TypeVar

from fewround.programs.newton.interfaces import Loss, Step, Sums
from fewround.programs.newton.laplace_term import add_laplace_term
from fewround.programs.newton.line_search import SAFE_CHANGE
from fewround.programs.newton.newton_step import (
    NewtonStep,
    certify_with_row_extremes,
    compute_newton_step,
    correct_step,
)
from fewround.programs.newton.objective import Objective
from fewround.programs.newton.round_sums import RoundSums, Score
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps

_BACKTRACKING_FACTOR = 0.25
# A round is slow if it leaves more than this share of the predicted decrease of the deviance.
_SLOW_DECREASE_RATIO = 0.1
# In events: a predicted decrease below which the estimate has stopped changing, and one below
# which the score is rounding error.
_STATIONARY_DECREASE = 1e-3
_ROUNDING_DECREASE = 1e-22
_STALLED_ROUND_LIMIT = 8  # consecutive ones
_CONVERGING_RATIO = 0.9  # of the last decrease; a round below it does not end a stalled fit
# From these on, rounding can be what prevents a stop: as a share of H, and of the remaining score.
_MATERIAL_HESSIAN_ERROR, _MATERIAL_SCORE_SHARE = 2e-3, 0.25


class State(Enum):
    RUNNING = auto()
    CONVERGED = auto()
    FAILED = auto()


class Verdict(NamedTuple):
    is_final: bool
    drift_bound: float | None = None  # for the round's `RoundOutcome`


@dataclass(frozen=True, slots=True)
class RoundOutcome:
    coefficients: FloatArray  # after the round's step
    drift_bound: float | None  # None if the step has no certificate


LossType = TypeVar("LossType", bound=Loss)
StepType = TypeVar("StepType", bound=Step)


@dataclass(slots=True, eq=False)
class BaseIteration(Generic[LossType, StepType]):
    objective: LossType
    estimate: FloatArray  # at which the next sums are requested
    # Sums with a higher deviance than this are an overshoot. Before the first step, they make
    # the null model replace the start.
    deviance_limit: float = math.inf
    state: State = State.RUNNING
    step: StepType | None = None  # of the last round that was no overshoot
    rounds: list[RoundOutcome] = field(default_factory=list)
    is_searched: bool = False  # whether a line search proved that `estimate` is no overshoot
    stalled_count: int = 0
    last_decrease: float = math.inf  # that a step of a `SumsSource` has predicted
    needs_precision: bool = False  # whether the next sums must be precise ones


class Iteration(BaseIteration[Objective, NewtonStep]):
    """An iteration whose sums have a dense Hessian."""

    __slots__ = ()


AnyIteration = TypeVar("AnyIteration", bound=BaseIteration[Any, Any])
IterationType = TypeVar("IterationType", bound=Iteration)
StopRule = Callable[[IterationType, NewtonStep], Verdict]


class StepSource(Generic[AnyIteration, StepType]):
    """The sums of an iteration's rounds, and the step that their form of curvature gives."""

    has_line_search = False

    def compute_sums(
        self, iterations: Sequence[AnyIteration]
    ) -> Steps[Sequence[Sums | Score | None]]:
        """Return the sums at each `estimate`, or at a nearby one that is cheaper or better.

        None stands for an overflow. A source that cannot serve an iteration sets it to FAILED.
        """
        raise NotImplementedError

    def compute_step(self, iteration: AnyIteration, sums: Any) -> Steps[StepType]:
        """Return the step of `sums`, which `compute_sums` has returned for `iteration`."""
        raise NotImplementedError

    def record_progress(self, iteration: AnyIteration, step: StepType) -> None:
        """Update the `stalled_count` and `needs_precision` of `iteration` after `step`."""
        raise NotImplementedError

    def search_line(self, step: StepType) -> Steps[FloatArray]:
        """Return an estimate along `step` that lowers the objective, if `has_line_search`."""
        raise NotImplementedError


class SumsSource(StepSource[IterationType, NewtonStep]):
    """A source of `RoundSums`, or of a `Score` that corrects the last step."""

    def compute_step(self, iteration: IterationType, sums: RoundSums | Score) -> Steps[NewtonStep]:
        if isinstance(sums, Score):
            assert iteration.step is not None
            return correct_step(iteration.step, sums)
        step = compute_newton_step(iteration.objective, sums)
        step = yield from add_laplace_term(iteration.objective, step)
        if _is_limited_by_bounds(iteration):
            step = yield from certify_with_row_extremes(iteration.objective, step)
        return step

    def record_progress(self, iteration: IterationType, step: NewtonStep) -> None:
        iteration.stalled_count = iteration.stalled_count + 1 if _is_stalled(step) else 0
        # Beside an outlier, the estimate and a strength can converge only linearly.
        is_converging = 0 < step.decrease < _CONVERGING_RATIO * iteration.last_decrease
        iteration.last_decrease = step.decrease
        # The change of a smooth term's strength alone can exceed the stop rule's bounds.
        if is_converging or step.has_smooth_strength_change:
            iteration.stalled_count = min(iteration.stalled_count, _STALLED_ROUND_LIMIT - 1)
        iteration.needs_precision |= _is_limited_by_rounding(step, iteration.stalled_count)


def run_newton(
    source: StepSource[AnyIteration, StepType],
    iterations: Sequence[AnyIteration],
    stop_rule: Callable[[AnyIteration, StepType], Verdict],
    round_limit: int,
) -> Steps[None]:
    """Advance `iterations` until each has converged or failed."""
    while pending := [item for item in iterations if item.state is State.RUNNING]:
        all_sums = yield from source.compute_sums(pending)
        for iteration, sums in zip(pending, all_sums, strict=True):
            if iteration.state is not State.RUNNING:
                continue
            drift_bound = None
            if sums is None or _is_overshoot(iteration, sums):
                yield from _retreat(source, iteration)
            else:
                drift_bound = yield from _advance(source, iteration, sums, stop_rule)
            coefficients = iteration.objective.compute_coefficients(iteration.estimate)
            iteration.rounds.append(RoundOutcome(coefficients, drift_bound))
            is_stalled = iteration.stalled_count >= _STALLED_ROUND_LIMIT
            is_exhausted = is_stalled or len(iteration.rounds) >= round_limit
            if is_exhausted and iteration.state is State.RUNNING:
                iteration.state = State.FAILED


def _is_overshoot(iteration: BaseIteration[Loss, Step], sums: Sums | Score) -> bool:
    """A short step lowers the objective, even where rounding makes the deviance rise."""
    if iteration.is_searched or isinstance(sums, Score):
        return False
    objective, origin, limit = iteration.objective, _get_origin(iteration), iteration.deviance_limit
    if iteration.step is not None:
        limit += 2 * (objective.compute_penalty(origin) - objective.compute_penalty(sums.estimate))
    return sums.deviance > limit and objective.bound_change(sums.estimate - origin) > SAFE_CHANGE


def _get_origin(iteration: BaseIteration[Loss, Step]) -> FloatArray:
    """Return the estimate of the last step's sums, or else that of the null model."""
    objective, step = iteration.objective, iteration.step
    if step is None:
        return objective.compute_null_estimate()
    return objective.convert_estimate(step.objective, step.sums.estimate)


def _retreat(source: StepSource[AnyIteration, StepType], iteration: AnyIteration) -> Steps[None]:
    origin, step = _get_origin(iteration), iteration.step
    if step is None:
        iteration.estimate, iteration.is_searched = origin, True
    elif source.has_line_search and not iteration.is_searched:
        iteration.objective, iteration.is_searched = step.objective, True
        iteration.estimate = yield from source.search_line(step)
    else:
        iteration.estimate = origin + _BACKTRACKING_FACTOR * (iteration.estimate - origin)


def _advance(
    source: StepSource[AnyIteration, StepType],
    iteration: AnyIteration,
    sums: Sums | Score,
    stop_rule: Callable[[AnyIteration, StepType], Verdict],
) -> Steps[float | None]:
    """Take the step of `sums`, and return its drift bound."""
    previous = iteration.step
    step = yield from source.compute_step(iteration, sums)
    iteration.objective, iteration.step = step.objective, step
    iteration.deviance_limit = step.sums.deviance * (1 + 1e-10)
    is_slow = previous is not None and step.decrease >= _SLOW_DECREASE_RATIO * previous.decrease
    iteration.is_searched = is_slow and source.has_line_search
    verdict = stop_rule(iteration, step)
    if verdict.is_final:
        iteration.estimate, iteration.state = step.estimate, State.CONVERGED
    elif iteration.is_searched:
        iteration.estimate = yield from source.search_line(step)
    else:
        iteration.estimate = step.compute_trial_estimate()
    source.record_progress(iteration, step)
    return verdict.drift_bound


def _is_stationary(step: NewtonStep, stalled_count: int = 0) -> bool:
    is_short = step.decrease < _STATIONARY_DECREASE * step.objective.event_information
    return (is_short or stalled_count > 1) and step.has_stationary_strengths


def _is_limited_by_bounds(iteration: Iteration) -> bool:
    """Return whether neither another step nor more precise sums are likely to give a stop."""
    if (step := iteration.step) is None or step.sums.is_sampled:
        return False
    is_stalled = iteration.stalled_count >= _STALLED_ROUND_LIMIT // 2
    return is_stalled or (step.sums.is_precise and _is_stationary(step))


def _is_limited_by_rounding(step: NewtonStep, stalled_count: int) -> bool:
    is_stationary = _is_stationary(step, stalled_count)
    if step.certificate is None:
        return is_stationary
    rounding = step.certificate.rounding
    is_material = rounding.score_error > _MATERIAL_SCORE_SHARE * step.certificate.score_norm
    return (is_stationary and is_material) or rounding.hessian_error > _MATERIAL_HESSIAN_ERROR


def _is_stalled(step: NewtonStep) -> bool:
    """Return whether only rounding or conditioning can be what prevents an accurate solution."""
    if not step.has_stationary_strengths:
        return False
    decrease = step.decrease / step.objective.event_information
    if step.certificate is None and step.decomposition.is_well_conditioned:
        return decrease < _ROUNDING_DECREASE
    return step.objective.family.curvature_rate == 0 or decrease < _STATIONARY_DECREASE
