"""The refit of a gamma model, whose first exchange has all passes (journal/refit-exchanges.md).

That exchange assumes that the design stays as it is. Otherwise only its validation and its totals
of the delivery count, and the general path follows.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple, cast

from msgspec.structs import replace

from fewround.model.design.design import Design, get_coefficient_transform
from fewround.model.design.saved import convert_to_working, load_model
from fewround.model.design.strata import find_intercept
from fewround.model.families.families import get_family
from fewround.model.matrices import Decomposition, unpack_triangle
from fewround.passes.newton.sums import Query
from fewround.passes.refit.deliveries import DeliveryRequest
from fewround.passes.refit.severity_round import SeverityRoundRequest, SeverityRoundResult
from fewround.programs.binding.binding import BoundDesign, bind_design, create_validation_request
from fewround.programs.fit import describe_fit
from fewround.programs.inference.likelihood import KnownLikelihood, predict_grid
from fewround.programs.newton.accuracy import AccuracyRule, Solution
from fewround.programs.newton.driver import Iteration, State, SumsSource, run_newton
from fewround.programs.newton.null_model import NullFit, complete_null_fit, update_null_fit
from fewround.programs.newton.objective import Objective, ResponseTotals, create_objective
from fewround.programs.newton.round_sums import RoundSums, convert_sums, correct_intercept
from fewround.programs.newton.rounds import Convergence
from fewround.programs.refit.changes import PreviousTotals
from fewround.programs.refit.delivery_parts import KnownParts
from fewround.programs.stored_basis import keep_scalings, supports_stored_sums
from fewround.protocol.aggregate import FloatArray, Result
from fewround.protocol.datasets import Block
from fewround.protocol.exchange import ROUND_NAME, ExchangeDetails, Request, Steps, run_exchange
from fewround.protocol.results import FitResult, PilotEntry
from fewround.protocol.saved_fits import SavedFit

_MAXIMUM_ROUND_COUNT = 5
# Of a predictor, from the last round to the solution. The fitted total is expanded to second order,
# and then errs by less than 2e-7. The root mean square change errs by less than half of this share.
_MAXIMUM_EXPANSION = 0.01


def supports_severity_rounds(design: Design) -> bool:
    """Return whether `design` is a gamma model with no other options than stored sums allow."""
    poisson = replace(design.specification, family="poisson")
    is_gamma = design.specification.family == "gamma"
    return is_gamma and supports_stored_sums(replace(design, specification=poisson))


class _Round(NamedTuple):
    request: SeverityRoundRequest
    result: SeverityRoundResult
    details: ExchangeDetails

    @property
    def is_complete(self) -> bool:
        queries = *self.result.sums.queries, *self.result.poisson_sums.queries
        return not (self.result.failure_count or any(x.overflow_count for x in queries))

    def compute_totals(self) -> tuple[float, float]:
        """Return Σ weight * response and Σ weight * mean."""
        index, (sums,) = _get_intercept_index(self.request.design), self.result.poisson_sums.queries
        expected = float(unpack_triangle(sums.hessians[0])[index, index])
        return expected + float(sums.gradient[index]), expected


class SeverityRefit:
    """It has the interface of `StoredRefit`."""

    def __init__(
        self,
        previous: SavedFit,
        new_blocks: Sequence[Block] | None,
        parts_request: DeliveryRequest | None,
        max_rate_change: float | None,
    ) -> None:
        self.parts: KnownParts | None = None
        self.inverse_root: FloatArray | None = None  # of Σ weight * mean * x xᵀ
        self.totals: PreviousTotals | None = None
        self._previous, self._parts_request = previous, parts_request
        self._max_rate_change = math.inf if max_rate_change is None else max_rate_change
        self._new_ids = frozenset(block.id for block in new_blocks or ())
        self._rounds: list[_Round] = []

    def bind_design(self, frozen: Design) -> Steps[BoundDesign]:
        model, (design, coefficients) = self._previous.model, load_model(self._previous)
        validation = yield from create_validation_request(model, frozen)
        if validation.roles.column_types == design.roles.column_types:
            estimate = convert_to_working(design, coefficients)
            grid = predict_grid(get_family(model), self._previous.dispersion)
            request = SeverityRoundRequest(
                replace(design, specification=model),
                estimate,
                float(estimate[_get_intercept_index(design)]),
                grid.start,
                len(grid),
                validation,
                self._parts_request,
            )
            self._rounds.append(first := (yield from _run_round(request, self._new_ids)))
            totals = None if first.result.delivery_failure_count else first.result.delivery
            if request.delivery and totals:
                self.parts = KnownParts(request.delivery, totals)
        return (yield from bind_design(model, frozen, follows_data=True, run=self._run_binding))

    def _run_binding(self, name: str, request: Request[Result]) -> Steps[Result]:
        if self._rounds and request == self._rounds[0].request.validation:
            return cast(Result, self._rounds[0].result.validation)
        return (yield from run_exchange(name, request))

    def fit_design(self, bound: BoundDesign) -> Steps[FitResult | None]:
        """Return None if the fit needs the general path."""
        if convergence := (yield from self._run_rounds(bound)):
            pilot = PilotEntry(method="start", order=None, start=self._previous.job_id)
            pilot.estimate = self._rounds[0].details.estimate or []
            known = self._expand_totals(convergence.objective, convergence.solution)
            options = self._previous.options
            return (yield from describe_fit(bound, convergence, pilot, options, likelihood=known))
        for entry in self._rounds:  # the result does not follow from them
            entry.details.name, entry.details.estimate = "levels", None
        return None

    def _run_rounds(self, bound: BoundDesign) -> Steps[Convergence | None]:
        if not (self._rounds and (first := self._rounds[0]).is_complete):
            return None
        design, totals = keep_scalings(bound.design, first.request.design), bound.totals
        actual = first.compute_totals()[0]
        has_dispersion = totals.row_count > len(design.parameter_names)
        if not (has_dispersion and actual > 0 and _has_equal_rows(design, first.request.design)):
            return None
        responses = ResponseTotals(
            observation_count=totals.row_count,
            saturated_log_likelihood=totals.saturated_log_likelihood,
            weight_total=totals.weight_total,
            mean_response=actual / totals.weight_total,
            null_intercept=first.request.null_intercept,
            class_counts=(float(totals.row_count),),
        )
        objective = create_objective(design, get_family(design.specification), responses)
        iteration = Iteration(objective, first.request.estimate)
        rule = AccuracyRule(self._previous.options.tolerance)
        source = _SeveritySource(self._rounds, NullFit(responses.null_intercept))
        yield from run_newton(source, [iteration], rule, _MAXIMUM_ROUND_COUNT)
        if iteration.state is State.FAILED or rule.solution is None:
            return None
        null_fit = yield from complete_null_fit(objective, source.null_fit)
        return Convergence(objective, rule.solution, null_fit.deviance, iteration.rounds)

    def _expand_totals(self, objective: Objective, solution: Solution) -> KnownLikelihood | None:
        """Derive the totals at `solution` from the last round, or leave them to exchanges."""
        first, last, constant = self._rounds[0], self._rounds[-1], objective.bounds.constant
        step = solution.estimate - solution.sums.estimate
        if not objective.bounds.bound_magnitude(step) <= _MAXIMUM_EXPANSION:
            return None
        index = _get_intercept_index(objective.design)
        shift = solution.sums.estimate[index] - last.request.estimate[index]
        triangle = last.result.poisson_sums.queries[0].hessians[0]
        information = math.exp(shift) * unpack_triangle(triangle)
        weight = float(constant @ information @ constant)
        expected = weight + float((constant + step / 2) @ information @ step)
        change = solution.estimate - first.request.estimate
        rms_change = math.sqrt(max(float(change @ information @ change), 0.0) / weight)
        decomposition = Decomposition(information)
        # Near the limit, only the exact sums give the verdict.
        is_within_limit = rms_change * (1 + _MAXIMUM_EXPANSION) < self._max_rate_change
        if is_within_limit and decomposition.is_well_conditioned:
            self.inverse_root = decomposition.inverse_root
            self.totals = PreviousTotals(first.compute_totals(), None)
        grid = range(first.request.grid_start, first.request.grid_start + first.request.grid_length)
        return KnownLikelihood(grid, first.result.likelihood, last.compute_totals()[0], expected)


@dataclass(slots=True)
class _SeveritySource(SumsSource[Iteration]):
    """A step without a certificate may need a line search or a diagnosis, so it ends the rounds."""

    rounds: list[_Round]  # it has the first one, and receives the others
    null_fit: NullFit

    def compute_sums(self, iterations: Sequence[Iteration]) -> Steps[list[RoundSums | None]]:
        (iteration,) = iterations
        objective = iteration.objective
        if iteration.rounds:
            if not (iteration.step and iteration.step.certificate) or iteration.needs_precision:
                iteration.state = State.FAILED
                return [None]
            arguments = objective.design, iteration.estimate, self.null_fit.intercept
            self.rounds.append((yield from _run_round(SeverityRoundRequest(*arguments))))
        if not (latest := self.rounds[-1]).is_complete:
            iteration.state = State.FAILED
            return [None]
        (sums,) = latest.result.sums.queries
        if not self.null_fit.is_accurate:
            self.null_fit = update_null_fit(objective, self.null_fit, sums.null_sums)
        return [correct_intercept(objective, convert_sums(Query(latest.request.estimate), sums))]


def _run_round(
    request: SeverityRoundRequest, new_ids: frozenset[str] = frozenset()
) -> Steps[_Round]:
    coefficients = get_coefficient_transform(request.design) @ request.estimate
    details = ExchangeDetails(coefficients.tolist())
    result = yield from run_exchange(ROUND_NAME, request, details=details, new_block_ids=new_ids)
    return _Round(request, result, details)


def _get_intercept_index(design: Design) -> int:
    intercept = find_intercept(design)
    assert intercept is not None
    return intercept.parameter_indices[0]


def _has_equal_rows(first: Design, second: Design) -> bool:
    """Return whether they differ at most in their variables' ranges, on which no sum depends."""

    def omit_ranges(design: Design) -> Design:
        variables = (replace(item, minimum=0.0, maximum=0.0) for item in design.variables)
        return replace(design, variables=tuple(variables))

    return omit_ranges(first) == omit_ranges(second)
