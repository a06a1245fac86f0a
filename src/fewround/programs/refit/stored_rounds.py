"""The rounds of a refit that workers answer from stored sums (see docs/method.md).

A round is broadcast at the estimate of the basis, apart from the intercept and the effects of
strata, and the usual certificate decides. A round that fails it is followed by one with other
effects, which reads no row, by one at a basis that idle workers have prepared, or else by one at a
new basis, which reads all rows.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

from fewround.model.design.design import Design
from fewround.model.design.strata import CoreMapping, SumsBasis
from fewround.model.families.families import get_family
from fewround.model.matrices import unpack_triangle
from fewround.passes.refit.stored_round import (
    StoredRoundRequest,
    StoredRoundResult,
)
from fewround.programs.newton.accuracy import AccuracyRule
from fewround.programs.newton.driver import Iteration, State, SumsSource, run_newton
from fewround.programs.newton.newton_step import NewtonStep
from fewround.programs.newton.null_model import NullFit, complete_null_fit, update_null_fit
from fewround.programs.newton.objective import Objective, ResponseTotals, create_objective
from fewround.programs.newton.round_sums import RoundSums, correct_intercept
from fewround.programs.newton.rounds import Convergence
from fewround.programs.refit.renewal import BasisPlanner, MappedBasis
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import ExchangeDetails, Steps

_MAXIMUM_ROUND_COUNT = 16
_MAXIMUM_BASIS_COUNT = 4  # new ones in a refit; the general path has a line search
# Above this change of a predictor, the effects of strata are solved before anything is predicted.
_LARGE_SHIFT = 0.05
_MAXIMUM_SMALL_SHIFT_COUNT = 2
_CLAIM_FREE_RATIO = 1e-9  # of actual to expected


@dataclass(frozen=True, slots=True)
class StoredRound:
    request: StoredRoundRequest
    estimate: FloatArray
    result: StoredRoundResult
    details: ExchangeDetails


# Runs a round of one design at a basis, and at an estimate that the basis can express.
RoundRunner = Callable[[SumsBasis, CoreMapping, FloatArray], Steps[StoredRound]]


def run_stored_rounds(
    design: Design,
    mapped: MappedBasis,
    first: StoredRound,
    run_round: RoundRunner,
    tolerance: float,
    prepared: MappedBasis | None,
) -> Steps[tuple[Convergence, BasisPlanner, MappedBasis] | None]:
    """Iterate from the round `first`, and try `prepared` before a new basis.

    Return the last basis too, or None if the fit needs the rounds over all rows.
    """
    totals = first.result.validation.totals
    count, actual = totals.row_count, totals.response_total
    if first.result.failure_count or not actual > 0 or count <= len(design.parameter_names):
        return None
    responses = ResponseTotals(
        observation_count=count,
        saturated_log_likelihood=totals.saturated_log_likelihood,
        weight_total=count,
        mean_response=actual / count,
        null_intercept=mapped[0].null_intercept,
        class_counts=(actual,),
    )
    objective = create_objective(design, get_family(design.specification), responses)
    iteration, rule = Iteration(objective, first.estimate), AccuracyRule(tolerance)
    source = _StoredSource(mapped, first, run_round, tolerance, prepared)
    yield from run_newton(source, [iteration], rule, _MAXIMUM_ROUND_COUNT)
    if iteration.state is State.FAILED or rule.solution is None:
        return None
    null_fit = yield from complete_null_fit(objective, source.fit_null_model(objective))
    convergence = Convergence(objective, rule.solution, null_fit.deviance, iteration.rounds)
    assert iteration.step is not None
    return convergence, source.create_planner(iteration.step), source.mapped


@dataclass(slots=True)
class _StoredSource(SumsSource[Iteration]):
    mapped: MappedBasis
    latest: StoredRound
    run_round: RoundRunner
    tolerance: float
    prepared: MappedBasis | None
    basis_count: int = 0
    small_shift_count: int = 0  # at this basis

    def compute_sums(self, iterations: Sequence[Iteration]) -> Steps[list[RoundSums | None]]:
        (iteration,) = iterations
        if step := iteration.step:
            estimate = self._choose_estimate(step, iteration.estimate)
            if estimate is None or iteration.needs_precision:  # stored sums are not precise
                iteration.state = State.FAILED
                return [None]
            self.latest = yield from self.run_round(*self.mapped, estimate)
        sums = _convert_sums(self.latest, self.mapped[1])
        if self.latest.result.failure_count or _has_claim_free_level(iteration.objective, sums):
            iteration.state = State.FAILED
            return [None]
        return [correct_intercept(iteration.objective, sums)]

    def fit_null_model(self, objective: Objective) -> NullFit:
        sums = self.latest.result.null_sums.tolist()
        return update_null_fit(objective, NullFit(self.mapped[0].null_intercept), sums)

    def create_planner(self, step: NewtonStep) -> BasisPlanner:
        return BasisPlanner(step, self.tolerance, self.fit_null_model(step.objective).intercept)

    def _choose_estimate(self, step: NewtonStep, target: FloatArray) -> FloatArray | None:
        """Return the estimate near `target` that the basis expresses, or else renew the basis."""
        if not step.decomposition.is_well_conditioned:
            return None
        planner = self.create_planner(step)
        estimate = planner.project_estimate(self.mapped, target)
        if step.objective.bound_change(estimate - step.sums.estimate) > _LARGE_SHIFT:
            return estimate
        self.small_shift_count += 1
        may_shift = self.small_shift_count <= _MAXIMUM_SMALL_SHIFT_COUNT
        if may_shift and planner.can_certify(self.mapped, target):
            return estimate
        self.small_shift_count, prepared, self.prepared = 0, self.prepared, None
        if prepared and planner.can_certify(prepared, target):
            self.mapped = prepared
            return planner.project_estimate(prepared, target)
        self.mapped = planner.create_basis(target)
        self.basis_count += 1
        return target if self.basis_count <= _MAXIMUM_BASIS_COUNT else None


def _convert_sums(entry: StoredRound, mapping: CoreMapping) -> RoundSums:
    result, matrix = entry.result, mapping.matrix
    half = matrix.T @ unpack_triangle(result.hessian) @ matrix / 2
    hessian, gradient = half + half.T, result.gradient @ matrix
    scalars = result.deviance, result.pearson, result.magnitude
    return RoundSums(
        entry.estimate, gradient, hessian, hessian, *scalars, is_merged=result.segment_count > 0
    )


def _has_claim_free_level(objective: Objective, sums: RoundSums) -> bool:
    """Such a level has no estimate. The rounds over all rows name it."""
    bounds = objective.bounds
    expected = bounds.sum_cells(sums.hessian @ bounds.constant)
    actual = expected + bounds.sum_cells(sums.gradient)
    return bool(((actual < _CLAIM_FREE_RATIO * expected) & (bounds.cell_parameters >= 0)).any())
