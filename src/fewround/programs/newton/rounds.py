"""The rounds of a fit over all rows, until the stop rule is met or the fit is refused.

A well-behaved fit takes plain steps. A step that raises the deviance, and a round that gains too
little, are followed by a line search, which makes the iteration converge from any start.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace

from msgspec import structs

from fewround.errors import RefusalError
from fewround.limits import MAXIMUM_ROUND_COUNT
from fewround.model.design.penalty import select_free_terms
from fewround.model.matrices import Decomposition
from fewround.passes.newton.sums import Query, SumsRequest
from fewround.passes.pilot.sampling import Sampling
from fewround.programs.newton.accuracy import MAXIMUM_LOG_ERROR, AccuracyRule, Solution
from fewround.programs.newton.diagnosis import create_conditioning_refusal, diagnose_design
from fewround.programs.newton.driver import Iteration, RoundOutcome, State, SumsSource, run_newton
from fewround.programs.newton.line_search import search_line
from fewround.programs.newton.newton_step import NewtonStep
from fewround.programs.newton.null_model import NullFit, complete_null_fit, update_null_fit
from fewround.programs.newton.objective import Objective
from fewround.programs.newton.round_sums import RoundSums, convert_sums, correct_intercept
from fewround.programs.newton.sampled_steps import correct_long_step, run_score_round
from fewround.programs.newton.separation import check_step_separation
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import ROUND_NAME, ExchangeDetails, Steps, run_exchange

# A start is replaced by the null model if its deviance is this many times the null deviance.
_START_DEVIANCE_RATIO = 1.5
# A step that changes a predictor by more than this can leave too large an error for a certificate.
_CORRECTED_CHANGE = 0.5
# A separating step reaches at least this length in a line search.
_SEPARATION_LENGTH = 2.0
# A variable is recentred when its weighted variance is below this share of its mean square.
_VARIANCE_SHARE = 1e-3


@dataclass(frozen=True, slots=True)
class Doubts:
    """The reasons for which the estimate may not exist, as far as the summary leaves them open."""

    can_be_separated: bool = True
    can_be_aliased: bool = False


@dataclass(frozen=True, slots=True)
class Convergence:
    objective: Objective  # its design has the working parameters of `solution`
    solution: Solution
    null_deviance: float
    rounds: list[RoundOutcome]


def run_rounds(
    objective: Objective,
    estimate: FloatArray,
    tolerance: float,
    doubts: Doubts = Doubts(),
    hessian_sampling: Sampling | None = None,
    tail_sampling: Sampling | None = None,
) -> Steps[Convergence]:
    """Iterate from any `estimate` to a certified solution.

    With `hessian_sampling`, the first round takes its Hessian from that sample. Otherwise, the
    sample of `tail_sampling` corrects a long step of the first round.
    """
    iteration = Iteration(objective, objective.project_estimate(estimate))
    if hessian_sampling is not None:
        iteration.estimate = yield from run_score_round(objective, hessian_sampling, estimate)
        iteration.rounds.append(RoundOutcome(objective.transform @ iteration.estimate, None))
    source, rule = _RowSource(objective, doubts, tail_sampling), AccuracyRule(tolerance)
    yield from run_newton(source, [iteration], rule, MAXIMUM_ROUND_COUNT)
    objective = iteration.objective
    if iteration.state is State.CONVERGED and rule.solution is not None:
        null_fit = yield from complete_null_fit(objective, source.null_fit)
        return Convergence(objective, rule.solution, null_fit.deviance, iteration.rounds)
    if doubts.can_be_aliased:
        yield from diagnose_design(select_free_terms(objective.design)[0])
    if iteration.step is not None:
        yield from source.check_separation(iteration.step)
    raise _explain_failure(iteration, rule)


class _RowSource(SumsSource[Iteration]):
    """Each round also takes a step of the null model, until that is accurate."""

    has_line_search = True

    def __init__(
        self, objective: Objective, doubts: Doubts, tail_sampling: Sampling | None
    ) -> None:
        self.null_fit = NullFit(objective.totals.null_intercept)
        self._doubts, self._tail_sampling = doubts, tail_sampling

    def compute_sums(self, iterations: Sequence[Iteration]) -> Steps[list[RoundSums | None]]:
        (iteration,) = iterations
        if (step := iteration.step) is not None:
            is_first = len(iteration.rounds) == 1
            if self._tail_sampling and is_first and step.bound_change() > _CORRECTED_CHANGE:
                iteration.estimate = yield from correct_long_step(
                    step, self._tail_sampling, iteration.estimate
                )
            if iteration.objective is step.objective:
                iteration.objective = _recenter_objective(step.objective, step.sums.hessian)
                converted = iteration.objective.convert_estimate(step.objective, iteration.estimate)
                iteration.estimate = converted
        objective, estimate = iteration.objective, iteration.estimate
        null_intercept = None if self.null_fit.is_accurate else self.null_fit.intercept
        query = Query(estimate, null_intercept=null_intercept, is_precise=iteration.needs_precision)
        request = SumsRequest(objective.design, None, (query,))
        details = ExchangeDetails((objective.transform @ estimate).tolist())
        (result,) = (yield from run_exchange(ROUND_NAME, request, details=details)).queries
        if null_intercept is not None:
            self.null_fit = update_null_fit(objective, self.null_fit, result.null_sums)
        sums = correct_intercept(objective, convert_sums(query, result))
        if step is None:
            totals = replace(objective.totals, null_intercept=self.null_fit.intercept)
            iteration.objective = replace(objective, totals=totals)
            iteration.deviance_limit = self._limit_start_deviance(objective, sums)
        return [sums]

    def _limit_start_deviance(self, objective: Objective, sums: RoundSums | None) -> float:
        if sums and not objective.bounds.has_constant:  # the minimum can be above the null deviance
            decrease = float(sums.gradient @ Decomposition(sums.hessian).solve(sums.gradient))
            if not decrease > 0.1 * sums.deviance:
                return math.inf
        return _START_DEVIANCE_RATIO * self.null_fit.deviance

    def search_line(self, step: NewtonStep) -> Steps[FloatArray]:
        """Refuse the fit if the search suggests, and the rows prove, that they are separated."""
        length = yield from search_line(step)
        is_extended = length >= (_SEPARATION_LENGTH if step.objective.penalty is None else 1.0)
        if is_extended or not step.decomposition.is_well_conditioned:
            yield from self.check_separation(step)
        return step.sums.estimate + length * step.step

    def check_separation(self, step: NewtonStep) -> Steps[None]:
        if self._doubts.can_be_separated and step.certificate is None:
            may_be_saturated = not step.decomposition.is_well_conditioned
            yield from check_step_separation(
                step.objective, step.sums.estimate, step.step, may_be_saturated
            )


def _recenter_objective(objective: Objective, hessian: FloatArray) -> Objective:
    """Centre each nearly constant variable at its mean under the weights of `hessian`.

    One outlier can move a column's mean by many deviations of the other rows. If the fit then gives
    it no weight, the column is nearly constant in the information matrix, although the model is not
    ill-conditioned.
    """
    design, constant = objective.design, objective.bounds.constant
    column_weights = hessian @ constant
    total = column_weights @ constant
    variables = list(design.variables)
    for term in design.terms:
        if term.variable_index is None or min(term.parameter_indices) < 0 or not total > 0:
            continue
        variable, indices = design.variables[term.variable_index], list(term.parameter_indices)
        mean = float(column_weights[indices].sum() / total)
        mean_square = hessian.diagonal()[indices].sum() / total
        # A centre of zero marks a variable whose shift the model does not span.
        if variable.center and mean**2 > (1 - _VARIANCE_SHARE) * mean_square:
            center = variable.center + mean * variable.scale
            variables[term.variable_index] = structs.replace(variable, center=center)
    if tuple(variables) == design.variables:
        return objective
    return objective.replace_centers(structs.replace(design, variables=tuple(variables)))


def _explain_failure(iteration: Iteration, rule: AccuracyRule) -> RefusalError:
    step, round_count = iteration.step, len(iteration.rounds)
    if step is not None and not step.decomposition.is_well_conditioned:
        return create_conditioning_refusal(step.objective.design, step.decomposition)
    if (
        step
        and step.certificate
        and step.certificate.rounding.hessian_error > MAXIMUM_LOG_ERROR / 2
    ):
        limit = step.decomposition.compute_condition_number() / 10
        return create_conditioning_refusal(step.objective.design, step.decomposition, limit)
    if (rule.drift_bound or 0.0) > rule.tolerance:
        return RefusalError(
            "not_converged",
            f"After {round_count} rounds the drift bound is {rule.drift_bound:.2g} standard errors"
            f" and the tolerance is {rule.tolerance:g}. Raise the tolerance, or centre a response"
            " that is far larger than its residuals.",
        )
    return RefusalError(
        "not_converged",
        f"The fit has no certificate after {round_count} rounds. Cap outlying numeric columns"
        " with clip() or take their logarithm, and check that the offset is on the scale of the"
        " linear predictor.",
    )
