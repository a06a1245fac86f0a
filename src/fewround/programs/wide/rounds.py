"""The rounds of a wide fit, as a source of steps for the Newton driver.

The first round fits each level to its own totals. The next has the border, which later rounds reuse
with exact scores and Anderson's acceleration. The result is the estimate of the last round's sums.
"""

import math
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
from msgspec import structs

from fewround.errors import RefusalError
from fewround.limits import MAXIMUM_ROUND_COUNT
from fewround.model.matrices import EPSILON
from fewround.passes.wide.level_sums import FULL_MANTISSA_BITS, Border
from fewround.programs.newton.accuracy import MAXIMUM_LOG_ERROR
from fewround.programs.newton.driver import (
    BaseIteration,
    RoundOutcome,
    State,
    StepSource,
    Verdict,
    run_newton,
)
from fewround.programs.newton.rounding import count_roundings
from fewround.programs.newton.rounds import Doubts
from fewround.programs.newton.separation import check_step_separation
from fewround.programs.wide.accuracy import (
    Variances,
    WideSolution,
    assess_estimate,
    compute_variances,
    estimate_pearson_dispersion,
)
from fewround.programs.wide.certificate import (
    Minorant,
    bound_matrix_rounding,
    certify_estimate,
    create_minorant,
    measure_dense_rows,
)
from fewround.programs.wide.exact_strengths import ExactSteps
from fewround.programs.wide.hubs import find_hub_minorant
from fewround.programs.wide.information import Information
from fewround.programs.wide.laplace_term import renew_laplace_term
from fewround.programs.wide.level_solver import SingularMatrixError
from fewround.programs.wide.objective import WideObjective
from fewround.programs.wide.posterior import Posterior, create_posterior
from fewround.programs.wide.probes import Probes
from fewround.programs.wide.refusals import (
    FinalState,
    explain_missing_certificate,
    explain_singular_matrix,
)
from fewround.programs.wide.steps import (
    StepLimit,
    StrengthDamping,
    adjust_step,
    combine_history,
    compute_one_way_step,
    initialize_strengths,
)
from fewround.programs.wide.strengths import (
    LinearModel,
    estimate_strengths,
    find_higher_maximum,
    reopen_variances,
)
from fewround.programs.wide.sums import WideSums, run_round, sum_information
from fewround.protocol.aggregate import NO_SUMS, FloatArray
from fewround.protocol.exchange import Steps

_START_DEVIANCE_RATIO = 1.5  # as in `newton.rounds`
_EXACT_FIT_DEVIANCE = 1e-10  # relative; it only chooses the text of a refusal
_HISTORY_LENGTH = 20
_STATIONARY_LOG_CHANGE = 2e-3  # of a strength between rounds, as in `newton.strengths`
# Other starts are tried again after this change of a log strength, until so many have gained.
_RESTART_LOG_CHANGE, _MAXIMUM_RESTART_COUNT = 0.2, 4
# The Laplace term is summed after a smaller change of the log strengths, and at most so often.
_LAPLACE_LOG_CHANGE, _MAXIMUM_LAPLACE_COUNT = 0.5, 12
# Two factors take exact steps if their degrees of freedom exceed this share of the rows, or after
# so many steps of the completion. Either only saves rounds: exact traces check all strengths.
_SPARSE_SHARE, _COMPLETED_STEP_COUNT = 0.01, 14
_EXACT_FRESH_CHANGE = 1e-3  # replaces `_FRESH_CHANGE`: a weak factor's criterion is nearly flat
# Changes of a row's log information. A border is fresh within the first. After a step within the
# second, the estimate will stay that near. Sums beyond the third do not accelerate a step, and a
# border beyond the last is replaced.
_FRESH_CHANGE, _SETTLED_CHANGE, _LINEAR_CHANGE, _STALE_CHANGE = 0.012, 0.05, 0.5, 2.0
_SLOW_DECREASE_RATIO = 0.1
_SEPARATION_STEP_COUNTS = (12, 24, 48)  # a fit that has not ended by then is tested for separation
_MEASURED_STALL_COUNT = 2  # after so many stalled rounds, the proof measures the actual rows
_SMALL_BORDER_SIZE = 2**18  # a smaller border is cheap enough for every round
# Of a border that is not small, with two factors: 4 bytes of each sum. See journal/wide-factors.md.
_MANTISSA_BITS = 20
_MAXIMUM_ROUNDING = 0.5  # of the curvature of two factors, as far as the proof needs it
_MINIMUM_RIDGE_SHARE = 1e-9  # hubs give a better bound than a smaller share
_ROUNDING_SHARE = 0.1  # of the tolerance; beyond it, the dense gradient is a precise sum
_STATIONARY_DECREASE, _ROUNDING_DECREASE = 1e-3, 1e-22  # in events, as in `newton.driver`


@dataclass(frozen=True)
class WideStep:
    objective: WideObjective
    sums: WideSums
    step: FloatArray
    decrease: float
    solution: WideSolution | None = None  # of `sums.estimate`, if it has a certificate

    @property
    def estimate(self) -> FloatArray:
        return self.sums.estimate

    def compute_trial_estimate(self) -> FloatArray:
        return self.sums.estimate + self.step


WideIteration = BaseIteration[WideObjective, WideStep]


def run_wide_rounds(
    objective: WideObjective,
    estimate: FloatArray,
    null_deviance: float,
    tolerance: float,
    has_strengths: bool,
    doubts: Doubts,
) -> Steps[tuple[WideSolution, list[RoundOutcome]]]:
    """Iterate from any `estimate` to a certified solution.

    Unless `has_strengths`, the first round replaces the estimated strengths of the wide terms.
    """

    def assess_step(_: WideIteration, step: WideStep) -> Verdict:
        if step.solution is None or math.isinf(step.solution.drift_bound):
            return Verdict(False)
        return Verdict(step.solution.is_accurate(tolerance), step.solution.drift_bound)

    rounds: list[RoundOutcome] = []
    while True:
        iteration: WideIteration = BaseIteration(objective, estimate, rounds=rounds)
        iteration.deviance_limit = _START_DEVIANCE_RATIO * null_deviance
        source, error = _WideSource(objective, tolerance, has_strengths, doubts), None
        try:
            yield from run_newton(source, [iteration], assess_step, MAXIMUM_ROUND_COUNT)
        except SingularMatrixError as singular:
            rounds.append(RoundOutcome(objective.compute_coefficients(iteration.estimate), None))
            error = singular
        if iteration.state is State.CONVERGED and iteration.step and iteration.step.solution:
            return (yield from source.correct_variances(iteration.step.solution)), rounds
        null_estimate = objective.compute_null_estimate()
        if error is None or np.array_equal(estimate, null_estimate):
            if iteration.step is not None:
                yield from source.check_separation(iteration.step)
            raise source.explain_failure(iteration, error, null_deviance)
        estimate = null_estimate  # a start can saturate rows that the pooled fit does not


class _WideSource(StepSource[WideIteration, WideStep]):
    def __init__(
        self, objective: WideObjective, tolerance: float, has_strengths: bool, doubts: Doubts
    ) -> None:
        self._doubts = doubts
        structure, self._has_initial_strengths = objective.structure, has_strengths
        self._tolerance, self._is_crossed = tolerance, len(structure.blocks) == 2
        self._is_small = (
            structure.blocks[-1].levels.stop * structure.dense_count <= _SMALL_BORDER_SIZE
        )
        self._history: deque[tuple[FloatArray, FloatArray]] = deque(maxlen=_HISTORY_LENGTH)
        self._decreases: list[float] = []
        self._cells = structure.cells
        self._is_precise = self._has_new_strengths = self._measures_rows = False
        self._restart_count = self._step_count = self._laplace_count = 0
        self._has_reopened = self._is_near_maximum = False
        self._restarted_logs: FloatArray | None = None  # at the last search from other starts
        self._damping, self._step_limit = StrengthDamping(_STATIONARY_LOG_CHANGE), StepLimit()
        self._exact_steps, self._takes_exact_steps = ExactSteps(), False
        self._information: Information | None = None  # the last border, and the expected one
        self._expected: Information | None = None
        # These follow from them and from the strengths.
        self._posterior: Posterior | None = None
        self._probes: Probes | None = None
        self._minorant: Minorant | None = None
        self._hub_minorant: Minorant | None = None
        self._variances: tuple[Variances, Variances] | None = None

    def check_separation(self, step: WideStep) -> Steps[None]:
        """Refuse the fit if the dense terms separate the rows."""
        if self._doubts.can_be_separated:
            dense, count = step.objective.dense, step.objective.structure.dense_count
            yield from check_step_separation(dense, step.estimate[:count], step.step[:count], True)

    def explain_failure(
        self, iteration: WideIteration, error: SingularMatrixError | None, null_deviance: float
    ) -> RefusalError:
        objective = iteration.objective
        if error and self._posterior is None:
            return explain_singular_matrix(objective.structure, error)
        step = iteration.step
        state = FinalState(
            round_count=len(iteration.rounds),
            step=step.step if step else None,
            is_exact_fit=bool(step and step.sums.deviance <= _EXACT_FIT_DEVIANCE * null_deviance),
            has_new_strengths=self._has_new_strengths,
            drift_bound=step.solution.drift_bound if step and step.solution else math.inf,
        )
        return explain_missing_certificate(objective, state, self._tolerance)

    def compute_sums(self, iterations: Sequence[WideIteration]) -> Steps[list[WideSums | None]]:
        (iteration,) = iterations
        border = self._create_border() if self._needs_border(iteration) else None
        options = border, iteration.step is None, iteration.needs_precision
        return [(yield from run_round(iteration.objective, iteration.estimate, *options))]

    def _create_border(self) -> Border:
        is_rounded = self._is_crossed and not (self._is_small or self._is_precise)
        bits = _MANTISSA_BITS if is_rounded else FULL_MANTISSA_BITS
        return Border(is_precise=self._is_precise, mantissa_bits=bits, cells=self._cells)

    def _needs_border(self, iteration: WideIteration) -> bool:
        objective, estimate, step = iteration.objective, iteration.estimate, iteration.step
        if step is None:
            has_effects = bool(estimate[objective.structure.dense_count :].any())
            return has_effects or not objective.dense.family.curvature_rate
        if self._information is None or self._is_precise != self._information.options.is_precise:
            return True
        change = objective.bound_change(estimate - self._information.estimate)
        if self._takes_exact_steps:
            return change > (_EXACT_FRESH_CHANGE if objective.is_estimated.any() else _FRESH_CHANGE)
        if change <= _FRESH_CHANGE:
            return False
        is_settled = objective.bound_change(estimate - step.sums.estimate) <= _SETTLED_CHANGE
        *_, earlier, last = math.inf, *self._decreases
        is_slow = last > _SLOW_DECREASE_RATIO * earlier and change > _LINEAR_CHANGE
        return self._is_small or is_settled or is_slow or change > _STALE_CHANGE

    def compute_step(self, iteration: WideIteration, sums: WideSums) -> Steps[WideStep]:
        objective = iteration.objective
        if iteration.step and self._step_count in _SEPARATION_STEP_COUNTS:
            yield from self.check_separation(iteration.step)
        self._measures_rows |= iteration.stalled_count >= _MEASURED_STALL_COUNT
        if iteration.step is None:
            levels = sums.level_scores, sums.level_weights
            if not self._has_initial_strengths:
                objective = initialize_strengths(objective, sums.estimate, *levels, sums.pearson)
            if sums.information is None:
                step = compute_one_way_step(objective, *levels)
                return WideStep(objective, sums, step, float(sums.gradient @ step))
        if sums.information is not None:
            yield from self._replace_information(objective, sums.information)
        assert self._information is not None and self._posterior is not None
        self._step_count += 1
        if self._is_crossed and self._step_count > _COMPLETED_STEP_COUNT:
            self._start_exact_steps()
        if self._takes_exact_steps:
            model = yield from self._exact_steps.solve_model(self._get_probes(), sums)
        else:
            model = self._extend_history(objective, self._posterior, sums)
        if self._has_new_strengths:
            earlier = self._posterior
            yield from self._update_strengths(earlier, self._information, model)
            if self._takes_exact_steps and self._posterior is not earlier:
                model = yield from self._exact_steps.solve_model(self._get_probes(), sums)
        posterior, objective = self._posterior, self._posterior.objective
        residual = sums.gradient - objective.multiply_penalty(sums.estimate)
        decrease = abs(float(residual @ posterior.curvature.solve(residual)))
        solution = None
        # No certificate is smaller than the step, in standard errors.
        if not self._has_new_strengths and (
            decrease <= self._tolerance**2 * estimate_pearson_dispersion(posterior, sums)
        ):
            solution = yield from self._certify_estimate(posterior, self._information, sums)
        if solution and self._is_crossed and solution.is_accurate(self._tolerance):
            solution = yield from self._correct_traces(solution, model)
        step = model.find_minimum(posterior) - sums.estimate
        step = adjust_step(objective, self._information, residual, step)
        step = self._step_limit.shorten_step(objective, sums.estimate, step)
        return WideStep(objective, sums, step, decrease, solution)

    def _replace_information(
        self, objective: WideObjective, information: Information
    ) -> Steps[None]:
        objective = objective.scale_aliases(information.dense)
        try:
            curvature = information.create_curvature(objective)
        except SingularMatrixError:
            if information.options.is_precise:
                raise
            self._is_precise = True
            structure, estimate = objective.structure, information.estimate
            if not (
                precise := (yield from sum_information(structure, estimate, self._create_border()))
            ):
                raise
            information, curvature = precise, precise.create_curvature(objective)
        self._information, self._cells = (
            information,
            information.heavy.keys if information.heavy else NO_SUMS,
        )
        self._replace_posterior(posterior := Posterior(objective, curvature))
        row_count = objective.dense.totals.observation_count
        if self._is_crossed and posterior.degrees_of_freedom > _SPARSE_SHARE * row_count:
            self._start_exact_steps()
        self._has_new_strengths = bool(objective.is_estimated.any())
        if not self._is_crossed:  # the step is exact
            self._history.clear()

    def _start_exact_steps(self) -> None:
        """The strengths that the completion has given are no longer final."""
        if not self._takes_exact_steps and self._posterior:
            self._takes_exact_steps = True
            self._has_new_strengths = bool(self._posterior.objective.is_estimated.any())
            self._damping = StrengthDamping(_STATIONARY_LOG_CHANGE)

    def _replace_posterior(self, posterior: Posterior) -> None:
        if self._posterior and self._posterior.objective is not posterior.objective:
            self._hub_minorant = None
        self._posterior, self._minorant, self._variances = posterior, None, None
        self._probes = None

    def _get_probes(self) -> Probes:
        assert self._posterior is not None and self._information is not None
        self._probes = self._probes or Probes(self._posterior, self._information)
        return self._probes

    def _extend_history(
        self, objective: WideObjective, posterior: Posterior, sums: WideSums
    ) -> LinearModel:
        history, estimate = self._history, sums.estimate
        while history and objective.bound_change(history[0][0] - estimate) > _LINEAR_CHANGE:
            history.popleft()
        history.append((estimate, sums.gradient))
        origin, score = combine_history(objective, posterior.curvature, history)
        return LinearModel(origin, score, estimate, sums.gradient, sums.deviance, sums.pearson)

    def _update_strengths(
        self, posterior: Posterior, information: Information, model: LinearModel
    ) -> Steps[None]:
        """Keep the present strengths, until the next border, if the search hardly moves them."""
        objective, limit = posterior.objective, _STATIONARY_LOG_CHANGE
        if not model.is_valid(posterior, information):
            return
        if self._is_near_maximum:
            posterior = yield from self._renew_laplace_term(posterior, information, model)
            objective = posterior.objective
        found = None
        if self._takes_exact_steps:
            changes = yield from self._exact_steps.compute_changes(self._get_probes(), model, limit)
            if changes is None:
                return
        else:
            found = estimate_strengths(posterior, information, model)
            changes = np.log(found.objective.strengths / objective.strengths)
        self._is_near_maximum = np.abs(changes).max() < _LAPLACE_LOG_CHANGE
        if np.abs(changes).max() <= limit:
            renewed = yield from self._renew_laplace_term(posterior, information, model)
            if renewed is not posterior:
                return (yield from self._update_strengths(renewed, information, model))
            found = yield from self._restart_search(posterior, information, model)
            found = found or self._reopen_variances(posterior, information, model)
        elif ((damped := self._damping.damp_changes(changes)) != changes).any() or not found:
            objective = objective.replace_strengths(objective.strengths * np.exp(damped))
            found = create_posterior(objective, information)
        self._has_new_strengths = found is not None
        if found:
            self._replace_posterior(found)

    def _renew_laplace_term(
        self, posterior: Posterior, information: Information, model: LinearModel
    ) -> Steps[Posterior]:
        """The number of terms is limited, so that no cycle of strengths and terms persists."""
        if self._laplace_count == _MAXIMUM_LAPLACE_COUNT:
            return posterior
        renewed = yield from renew_laplace_term(posterior, information, model.estimate)
        if renewed is not posterior:
            self._laplace_count += 1
            self._replace_posterior(renewed)
        return renewed

    def _restart_search(
        self, posterior: Posterior, information: Information, model: LinearModel
    ) -> Steps[Posterior | None]:
        """Return the posterior at a higher maximum than the present, stationary strengths."""
        logs, earlier = np.log(posterior.objective.strengths), self._restarted_logs
        is_known = earlier is not None and np.abs(logs - earlier).max() < _RESTART_LOG_CHANGE
        if is_known or self._restart_count == _MAXIMUM_RESTART_COUNT:
            return None
        self._restarted_logs = logs
        if found := (yield from find_higher_maximum(posterior, information, model)):
            self._restart_count += 1
            self._damping = StrengthDamping(_STATIONARY_LOG_CHANGE)
        return found

    def _reopen_variances(
        self, posterior: Posterior, information: Information, model: LinearModel
    ) -> Posterior | None:
        """Search once more for the variances that may not be 0, and without the completion."""
        if self._has_reopened or not (found := reopen_variances(posterior, information, model)):
            return None
        self._has_reopened, self._damping = True, StrengthDamping(_STATIONARY_LOG_CHANGE)
        if self._is_crossed:
            self._start_exact_steps()
        return found

    def _correct_traces(
        self, solution: WideSolution, model: LinearModel
    ) -> Steps[WideSolution | None]:
        """Return `solution` with exact traces, or None if they move its strengths."""
        probes, posterior, sums = self._get_probes(), solution.posterior, solution.sums
        if posterior.objective.is_estimated.any() and not self._takes_exact_steps:
            limit = 2 * _STATIONARY_LOG_CHANGE
            if not (yield from self._exact_steps.is_stationary(probes, posterior, model, limit)):
                self._start_exact_steps()
                return None
        if len(posterior.objective.strengths):
            posterior = yield from probes.sample_degrees_of_freedom(self._exact_steps.pair_count)
        return (yield from self._certify_estimate(posterior, solution.information, sums))

    def correct_variances(self, solution: WideSolution) -> Steps[WideSolution]:
        """Return the last step's `solution` with the variances of the exact information."""
        if not self._is_crossed:
            return solution
        probes = self._get_probes()
        if expected := self._expected:
            probes = Probes(create_posterior(solution.posterior.objective, expected), expected)
        return replace(solution, variances=(yield from probes.compute_variances()))

    def _certify_estimate(
        self, posterior: Posterior, information: Information, sums: WideSums
    ) -> Steps[WideSolution | None]:
        objective = posterior.objective

        if self._hub_minorant is None and self._minorant is None:
            self._minorant = create_minorant(objective, information, posterior.curvature)
        minorant = self._hub_minorant or self._minorant
        assert minorant is not None
        if minorant.kind != "hubs":
            limit = _MAXIMUM_ROUNDING if self._is_crossed else MAXIMUM_LOG_ERROR / 2
            if minorant.rounding > limit and not self._is_precise:
                self._is_precise = True
                return None
            if self._is_crossed and minorant.share < _MINIMUM_RIDGE_SHARE:
                minorant = self._hub_minorant = yield from find_hub_minorant(
                    objective, sums.estimate
                )
        if self._measures_rows and math.isinf(minorant.dense_row_norm):
            minorant = yield from measure_dense_rows(objective, minorant)
            if minorant.kind == "hubs":
                self._hub_minorant = minorant
            else:
                self._minorant = minorant
        certificate = certify_estimate(objective, minorant, sums, information.total_weight)
        if certificate is None:
            return None
        if not (
            variances := (yield from self._get_variances(posterior, information, sums.estimate))
        ):
            return None
        return assess_estimate(posterior, information, sums, minorant, certificate, *variances)

    def _get_variances(
        self, posterior: Posterior, information: Information, estimate: FloatArray
    ) -> Steps[tuple[Variances, Variances] | None]:
        """Return those of the observed and of the expected information, or None on an overflow."""
        objective, expected = posterior.objective, self._expected
        is_canonical = objective.dense.family.is_canonical
        if not is_canonical and (
            expected is None
            or objective.bound_change(estimate - expected.estimate) > _FRESH_CHANGE
            or expected.options.is_precise != self._is_precise
        ):
            border = structs.replace(self._create_border(), is_expected=True)
            self._expected = yield from sum_information(objective.structure, estimate, border)
            self._variances = None
        if self._variances is None and (other := information if is_canonical else self._expected):
            observed = reported = _describe_variances(posterior, information)
            if other is not information:
                reported = _describe_variances(create_posterior(objective, other), other)
            self._variances = observed, reported
        return self._variances

    def record_progress(self, iteration: WideIteration, step: WideStep) -> None:
        """A stationary estimate has stalled if its score is rounding error, or is no record low."""
        decrease = step.decrease / step.objective.dense.event_information
        is_lowest = step.decrease < 0.9 * min(self._decreases[1:], default=math.inf)
        is_stalled = decrease < _ROUNDING_DECREASE or (
            decrease < _STATIONARY_DECREASE and not is_lowest
        )
        is_stalled &= not self._has_new_strengths
        iteration.stalled_count = iteration.stalled_count + 1 if is_stalled else 0
        if self._posterior and (minorant := self._hub_minorant or self._minorant):
            unit = math.sqrt(estimate_pearson_dispersion(self._posterior, step.sums))
            error = EPSILON * count_roundings(False) * step.sums.score_magnitude
            error *= step.objective.bound_norm(minorant.deviations)
            iteration.needs_precision |= error > _ROUNDING_SHARE * self._tolerance * unit
        if self._has_new_strengths:  # a lower score of other strengths is no record
            self._decreases = self._decreases[-1:]
        self._decreases.append(step.decrease)


def _describe_variances(posterior: Posterior, information: Information) -> Variances:
    rounding = bound_matrix_rounding(posterior.objective, information, posterior.curvature)
    return compute_variances(posterior, information, rounding)
