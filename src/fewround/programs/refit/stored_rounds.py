"""The rounds of a refit that workers answer from stored sums (see docs/method.md).

A round is broadcast at the estimate of the basis, apart from the intercept and the effects of
strata, and the usual certificate decides. A round that fails it is followed by one with other
effects, which reads no row, or by one at a new basis, which reads all of them.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

from fewround.model.design.design import Design
from fewround.model.design.strata import CoreMapping, SumsBasis
from fewround.model.families.families import get_family
from fewround.model.matrices import unpack_triangle
from fewround.passes.refit.stored_round import (
    StoredRoundRequest,
    StoredRoundResult,
)
from fewround.passes.refit.stratum_sums import (
    ACTUAL,
    INFORMATIVE_ROWS,
    NULL_MODEL,
    SATURATED_LOG_LIKELIHOOD,
)
from fewround.programs.newton.accuracy import AccuracyRule, Solution, assess_step
from fewround.programs.newton.driver import Iteration, State, SumsSource, run_newton
from fewround.programs.newton.newton_step import NewtonStep, compute_newton_step
from fewround.programs.newton.null_model import NullFit, complete_null_fit, update_null_fit
from fewround.programs.newton.objective import Objective, ResponseTotals, create_objective
from fewround.programs.newton.round_sums import RoundSums, correct_intercept
from fewround.programs.newton.rounds import Convergence
from fewround.programs.stored_basis import create_basis
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import ExchangeDetails, Steps

_MAXIMUM_ROUND_COUNT = 16
_MAXIMUM_BASIS_COUNT = 4  # new ones in a refit; the general path has a line search
# Above this change of a predictor, the effects of strata are solved before anything is predicted.
_LARGE_SHIFT = 0.05
_MAXIMUM_SMALL_SHIFT_COUNT = 2
# Once an error bound exceeds this share of its limit, idle workers prepare a new basis.
_RENEWAL_SHARE = 0.5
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
    basis: SumsBasis,
    mapping: CoreMapping,
    first: StoredRound,
    run_round: RoundRunner,
    tolerance: float,
) -> Steps[tuple[Convergence, SumsBasis | None] | None]:
    """Iterate from the round `first`. Return None if the fit needs the rounds over all rows.

    The second value is a basis at the solution, if the last round's will soon be too far from it.
    """
    totals = first.result.totals
    count, actual = round(totals[INFORMATIVE_ROWS]), float(totals[ACTUAL])
    if first.result.failure_count or not actual > 0 or count <= len(design.parameter_names):
        return None
    responses = ResponseTotals(
        observation_count=count,
        saturated_log_likelihood=float(totals[SATURATED_LOG_LIKELIHOOD]),
        weight_total=count,
        mean_response=actual / count,
        null_intercept=basis.null_intercept,
        class_counts=(actual,),
    )
    objective = create_objective(design, get_family(design.specification), responses)
    iteration, rule = Iteration(objective, first.estimate), AccuracyRule(tolerance)
    source = _StoredSource(basis, mapping, first, run_round, tolerance)
    yield from run_newton(source, [iteration], rule, _MAXIMUM_ROUND_COUNT)
    if iteration.state is State.FAILED or rule.solution is None:
        return None
    null_fit = yield from complete_null_fit(objective, source.fit_null_model(objective))
    convergence = Convergence(objective, rule.solution, null_fit.deviance, iteration.rounds)
    assert iteration.step is not None
    return convergence, source.propose_basis(iteration.step, rule.solution.estimate)


@dataclass(slots=True)
class _StoredSource(SumsSource[Iteration]):
    basis: SumsBasis
    mapping: CoreMapping
    latest: StoredRound
    run_round: RoundRunner
    tolerance: float
    basis_count: int = 0
    small_shift_count: int = 0  # at this basis

    def compute_sums(self, iterations: Sequence[Iteration]) -> Steps[list[RoundSums | None]]:
        (iteration,) = iterations
        if step := iteration.step:
            estimate = self._choose_estimate(step, iteration.estimate)
            if estimate is None:
                iteration.state = State.FAILED
                return [None]
            self.latest = yield from self.run_round(self.basis, self.mapping, estimate)
        sums = _convert_sums(self.latest, self.mapping)
        if self.latest.result.failure_count or _has_claim_free_level(iteration.objective, sums):
            iteration.state = State.FAILED
            return [None]
        return [correct_intercept(iteration.objective, sums)]

    def fit_null_model(self, objective: Objective) -> NullFit:
        sums = self.latest.result.totals[NULL_MODEL:].tolist()
        return update_null_fit(objective, NullFit(self.basis.null_intercept), sums)

    def propose_basis(self, step: NewtonStep, target: FloatArray) -> SumsBasis | None:
        estimate = self._project_estimate(step, target)
        solution = _predict_solution(step, estimate, target)
        if solution and solution.is_accurate(self.tolerance, _RENEWAL_SHARE):
            return None
        return self._create_basis(step, target)[0]

    def _project_estimate(self, step: NewtonStep, target: FloatArray) -> FloatArray:
        return self.mapping.project_estimate(self.basis, target, step.decomposition.inverse_root)

    def _create_basis(self, step: NewtonStep, target: FloatArray) -> tuple[SumsBasis, CoreMapping]:
        intercept = self.fit_null_model(step.objective).intercept
        return create_basis(step.objective.design, target, step.sums.hessian, intercept)

    def _choose_estimate(self, step: NewtonStep, target: FloatArray) -> FloatArray | None:
        """Return the estimate near `target` that the basis expresses, or else renew the basis."""
        if not step.decomposition.is_well_conditioned:
            return None
        estimate = self._project_estimate(step, target)
        if step.objective.bound_change(estimate - step.sums.estimate) > _LARGE_SHIFT:
            return estimate
        self.small_shift_count += 1
        solution = _predict_solution(step, estimate, target)
        would_end = solution is not None and solution.is_accurate(self.tolerance)
        if would_end and self.small_shift_count <= _MAXIMUM_SMALL_SHIFT_COUNT:
            return estimate
        self.basis, self.mapping = self._create_basis(step, target)
        self.basis_count, self.small_shift_count = self.basis_count + 1, 0
        return target if self.basis_count <= _MAXIMUM_BASIS_COUNT else None


def _predict_solution(
    step: NewtonStep, estimate: FloatArray, target: FloatArray
) -> Solution | None:
    """Return what the quadratic model predicts for a round at `estimate`."""
    gradient = step.sums.hessian @ (target - estimate)
    sums = replace(step.sums, estimate=estimate, gradient=gradient)
    return assess_step(compute_newton_step(step.objective, sums))


def _convert_sums(entry: StoredRound, mapping: CoreMapping) -> RoundSums:
    result, matrix = entry.result, mapping.matrix
    half = matrix.T @ unpack_triangle(result.hessian) @ matrix / 2
    hessian, gradient = half + half.T, result.gradient @ matrix
    scalars = result.deviance, result.pearson, result.magnitude
    return RoundSums(entry.estimate, gradient, hessian, hessian, *scalars)


def _has_claim_free_level(objective: Objective, sums: RoundSums) -> bool:
    """Such a level has no estimate. The rounds over all rows name it."""
    bounds = objective.bounds
    expected = bounds.sum_cells(sums.hessian @ bounds.constant)
    actual = expected + bounds.sum_cells(sums.gradient)
    return bool(((actual < _CLAIM_FREE_RATIO * expected) & (bounds.cell_parameters >= 0)).any())
