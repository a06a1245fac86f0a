"""The rounds of a refit that workers answer from stored sums (see docs/method.md).

A round is broadcast at the estimate of the basis, apart from the intercept and the effects of
strata, and the usual certificate decides. A round that fails it is followed by one with other
effects, which reads no row, or by one at a new basis, which reads all of them.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from msgspec import structs

from fewround.model.design.design import Design, get_coefficient_transform
from fewround.model.design.predictor_bounds import create_predictor_bounds
from fewround.model.design.saved import convert_to_working, load_model
from fewround.model.design.strata import CoreMapping, SumsBasis, load_basis, map_design
from fewround.model.families.families import get_family
from fewround.model.matrices import Decomposition, unpack_triangle
from fewround.passes.binding.levels import LevelsRequest, LevelTotalsRequest
from fewround.passes.pilot.settings import Settings
from fewround.passes.refit.stored_binding import StoredBindingRequest
from fewround.passes.refit.stored_round import (
    PreviousFit,
    StoredRoundRequest,
    StoredRoundResult,
    hash_block_ids,
)
from fewround.passes.refit.stratum_sums import (
    ACTUAL,
    INFORMATIVE_ROWS,
    NULL_MODEL,
    SATURATED_LOG_LIKELIHOOD,
)
from fewround.passes.stored_results import ReadRows
from fewround.programs.binding.binding import BoundDesign, bind_design
from fewround.programs.fit import describe_fit
from fewround.programs.newton.context import FitContext
from fewround.programs.newton.newton_step import NewtonStep, compute_newton_step
from fewround.programs.newton.null_model import NullFit, complete_null_fit, update_null_fit
from fewround.programs.newton.round_sums import NullSums, RoundSums, correct_intercept
from fewround.programs.newton.rounds import Convergence, RoundOutcome
from fewround.programs.newton.steps import adjust_step
from fewround.programs.newton.summary import Summary, summarize_rows
from fewround.programs.pilot.sampling_interval import choose_sampling
from fewround.programs.pilot.start import convert_start
from fewround.programs.refit.changes import PreviousTotals
from fewround.programs.refit.stored_basis import create_basis, keep_scalings, supports_stored_sums
from fewround.protocol.aggregate import Aggregate, FloatArray, pack_result
from fewround.protocol.datasets import Block
from fewround.protocol.exchange import ROUND_NAME, Steps, run_exchange
from fewround.protocol.results import FitResult
from fewround.protocol.saved_fits import SavedFit

_MAXIMUM_ROUND_COUNT = 16
_MAXIMUM_BASIS_COUNT = 4  # new ones in a refit; the general path has a line search
# Above this change of a predictor, the effects of strata are solved before anything is predicted.
_LARGE_SHIFT = 0.05
_MAXIMUM_SMALL_SHIFT_COUNT = 2
# The previous fit's totals are expanded to second order, which then errs by less than 0.004%.
_MAXIMUM_EXPANSION = 0.06
_MAXIMUM_LISTED_BLOCK_COUNT = 2048  # every worker receives 8 bytes for each new block
_CLAIM_FREE_RATIO = 1e-9  # of actual to expected


@dataclass(frozen=True, slots=True)
class _Round:
    design: Design
    request: StoredRoundRequest
    estimate: FloatArray
    result: StoredRoundResult
    details: dict[str, Any]  # its manifest entry


class StoredRefit:
    """`start` is `previous` with a fallback for every factor."""

    def __init__(
        self, previous: SavedFit, start: SavedFit, new_blocks: Sequence[Block] | None
    ) -> None:
        self.basis: SumsBasis | None = None  # that of the fit, once there is one
        self.inverse_root: FloatArray | None = None  # of the fit's information
        self.totals: PreviousTotals | None = None
        self._previous, self._start = previous, start
        self._design, coefficients = load_model(previous)
        self._estimate = convert_to_working(self._design, coefficients)
        self._loaded = previous.basis and load_basis(self._design, previous.basis)
        is_listed = new_blocks is not None and len(new_blocks) <= _MAXIMUM_LISTED_BLOCK_COUNT
        self._new_ids = [block.id for block in new_blocks or ()] if is_listed else None
        self._rounds: list[_Round] = []
        self._column_types = Aggregate()  # the reply to the first exchange of a binding

    def bind_design(self, binding: Steps[BoundDesign]) -> Steps[BoundDesign]:
        """Answer the exchanges of `binding` from stored results. The validation joins a round."""
        self._column_types = yield next(binding)
        if self._loaded:
            basis, mapping = self._loaded
            estimate = mapping.project_estimate(basis, self._estimate)
            yield from self._run_round(self._design, basis, mapping, estimate)
        exchange, is_first = binding.send(self._column_types), True
        while True:
            request = exchange.request
            if self._rounds and request == self._rounds[0].request.validation:
                aggregate = pack_result(self._rounds[0].result.validation)
            elif not is_first and isinstance(request, LevelsRequest | LevelTotalsRequest):
                details: dict[str, Any] = {}
                stored = StoredBindingRequest(request)
                reply = yield from run_exchange(exchange.name, stored, details=details)
                _record_reads(details, reply.read)
                aggregate = pack_result(reply.result)
            else:
                aggregate = yield exchange
            try:
                exchange, is_first = binding.send(aggregate), False
            except StopIteration as stop:
                bound: BoundDesign = stop.value
                return bound

    def fit_design(self, bound: BoundDesign) -> Steps[FitResult | None]:
        """Return None if the fit needs the general path."""
        design, fit = keep_scalings(bound.design, self._design), None
        counted: list[_Round] = []
        if supports_stored_sums(design) and (
            convergence := (yield from self._run_rounds(design, bound.observation_count))
        ):
            counted = self._rounds[-len(convergence.rounds) :]
            pilot = {"method": "start", "order": None, "start": self._start.job_id}
            pilot["estimate"] = counted[0].details["estimate"]
            fit = yield from describe_fit(bound, convergence, pilot, self._previous.options)
            self.basis = counted[-1].request.basis
            self.inverse_root = convergence.solution.decomposition.inverse_root
        for entry in self._rounds[: len(self._rounds) - len(counted)]:
            entry.details["name"] = "stored_sums"  # its design is not that of the result
            del entry.details["estimate"]
        self.totals = self._get_totals(design)
        return fit

    def _run_rounds(self, design: Design, row_count: int) -> Steps[Convergence | None]:
        tolerance = self._previous.options.tolerance
        if (first := (yield from self._start_rounds(design, row_count))) is None:
            return None
        basis, mapping, entry = first
        outcomes: list[RoundOutcome] = []
        basis_count = small_shift_count = 0
        while not entry.result.failure_count:
            context = _create_context(design, entry.result, row_count)
            sums = _convert_sums(entry, mapping)
            if _has_no_estimate(context, sums, entry.result):
                break
            newton = compute_newton_step(context, correct_intercept(context, sums))
            if not newton.decomposition.is_well_conditioned:
                break
            null_sums = NullSums(basis.null_intercept, *entry.result.totals[NULL_MODEL:].tolist())
            null_fit = update_null_fit(context, NullFit(0.0, math.inf, False), null_sums)
            if newton.solution is not None and newton.solution.is_accurate(tolerance):
                outcomes.append(RoundOutcome(newton.solution.coefficients, newton.drift_bound))
                null_fit = yield from complete_null_fit(context, null_fit)
                return Convergence(context, newton.solution, null_fit.deviance, outcomes)
            sums = newton.sums
            step = adjust_step(context.family, 1.0, context.bounds, sums.hessian, newton.step)
            target = sums.estimate + step
            outcomes.append(RoundOutcome(context.transform @ target, newton.drift_bound))
            estimate = mapping.project_estimate(basis, target, newton.decomposition.inverse_root)
            if context.bounds.bound_magnitude(estimate - sums.estimate) <= _LARGE_SHIFT:
                small_shift_count += 1
                if small_shift_count > _MAXIMUM_SMALL_SHIFT_COUNT or not _would_certify(
                    newton, estimate, target, tolerance
                ):
                    basis, mapping = create_basis(design, target, sums.hessian, null_fit.intercept)
                    estimate, basis_count, small_shift_count = target, basis_count + 1, 0
            if basis_count > _MAXIMUM_BASIS_COUNT or len(outcomes) == _MAXIMUM_ROUND_COUNT:
                break
            entry = yield from self._run_round(design, basis, mapping, estimate)
        return None

    def _start_rounds(
        self, design: Design, row_count: int
    ) -> Steps[tuple[SumsBasis, CoreMapping, _Round] | None]:
        """Return the first round for `design`, which may be the one that validated the rows."""
        loaded = self._previous.basis and load_basis(design, self._previous.basis)
        if loaded and self._loaded and loaded[0].design == self._loaded[0].design:
            basis, mapping = self._loaded[0], loaded[1]
            if (design.factors, design.terms) == (self._design.factors, self._design.terms):
                return basis, mapping, self._rounds[0]
            estimate = mapping.project_estimate(basis, convert_start(design, self._start))
        else:
            summary = yield from summarize_rows(design, choose_sampling(Settings(), row_count))
            if not (summary.response_total > 0 and summary.weight_total > 0):
                return None
            rate = summary.response_total / summary.weight_total
            estimate = convert_start(design, self._start)
            basis, mapping = create_basis(
                design, estimate, summary.event_gram, math.log(rate) - summary.offset_center
            )
        return basis, mapping, (yield from self._run_round(design, basis, mapping, estimate))

    def _run_round(
        self, design: Design, basis: SumsBasis, mapping: CoreMapping, estimate: FloatArray
    ) -> Steps[_Round]:
        binding = bind_design(design.specification, basis.design)
        next(binding)
        validation = binding.send(self._column_types).request
        assert isinstance(validation, LevelsRequest)
        previous = None if self._rounds else self._describe_previous_fit(basis)
        effects = mapping.compute_effects(basis, estimate)
        request = StoredRoundRequest(validation, basis, effects, previous)
        details = {"estimate": (get_coefficient_transform(design) @ estimate).tolist()}
        result = yield from run_exchange(ROUND_NAME, request, details=details)
        _record_reads(details, result.read)
        self._rounds.append(_Round(design, request, estimate, result, details))
        return self._rounds[-1]

    def _describe_previous_fit(self, basis: SumsBasis) -> PreviousFit | None:
        design = structs.replace(self._design, factors=load_model(self._start)[0].factors)
        mapping = map_design(design, basis.save().common_levels)
        if mapping is None or not _has_same_columns(mapping.core, basis):
            return None
        return PreviousFit(
            mapping.compute_displacement(basis, self._estimate),
            mapping.compute_effects(basis, self._estimate),
            hash_block_ids(self._new_ids or ()),
        )

    def _get_totals(self, design: Design) -> PreviousTotals | None:
        """Return the totals under the previous fit, if the first round has them accurately."""
        if not self._rounds or self._rounds[0].result.failure_count:
            return None
        request, result = self._rounds[0].request, self._rounds[0].result
        mapping = map_design(design, request.basis.save().common_levels)
        if request.previous is None or mapping is None or mapping.core != request.basis.design:
            return None
        bounds = create_predictor_bounds(structs.replace(mapping.core, variables=design.variables))
        if not bounds.bound_magnitude(request.previous.displacement) <= _MAXIMUM_EXPANSION:
            return None
        new = None if self._new_ids is None else (result.new_actual, result.new_expected)
        return PreviousTotals((float(result.totals[ACTUAL]), result.previous_expected), new)


def _record_reads(details: dict[str, Any], read: ReadRows) -> None:
    details.update(read_blocks=read.block_ids, read_row_count=read.row_count)


def _has_same_columns(core: Design, basis: SumsBasis) -> bool:
    """`core` may have a fallback where the basis has none, since no row then needs one."""
    factors = tuple(
        new if old.fallback_index is not None else structs.replace(new, fallback_index=None)
        for new, old in zip(core.factors, basis.design.factors, strict=False)
    )
    return structs.replace(core, factors=factors) == basis.design


def _create_context(design: Design, result: StoredRoundResult, row_count: int) -> FitContext:
    """Return a context without a sample, which only pilots and line searches need."""
    size, count = len(design.parameter_names), round(result.totals[INFORMATIVE_ROWS])
    vector, matrix = np.zeros(size), np.zeros((size, size))
    summary = Summary(
        informative_row_count=count,
        exact_weight_total=count,
        saturated_log_likelihood=float(result.totals[SATURATED_LOG_LIKELIHOOD]),
        offset_center=0.0,
        gram=matrix,
        response_sums=vector,
        offset_sums=vector,
        interval_sums=vector,
        weight_total=0.0,
        response_total=0.0,
        offset_total=0.0,
        prior_weight_total=0.0,
        class_grams=(matrix,),
        class_counts=(0.0,),
    )
    return FitContext(
        design,
        get_family(design.specification),
        create_predictor_bounds(design),
        get_coefficient_transform(design),
        choose_sampling(Settings(), row_count),
        summary,
        Decomposition(np.eye(size)),
        is_diagnosis_deferred=False,
    )


def _convert_sums(entry: _Round, mapping: CoreMapping) -> RoundSums:
    result, matrix = entry.result, mapping.matrix
    half = matrix.T @ unpack_triangle(result.hessian) @ matrix / 2
    hessian, gradient = half + half.T, result.gradient @ matrix
    scalars = result.deviance, result.pearson, result.magnitude
    return RoundSums(entry.estimate, gradient, hessian, hessian, *scalars)


def _has_no_estimate(context: FitContext, sums: RoundSums, result: StoredRoundResult) -> bool:
    """Return whether a level has no claim or the rows are too few. The general path says which."""
    bounds = context.bounds
    expected = bounds.sum_cells(sums.hessian @ bounds.constant)
    actual = expected + bounds.sum_cells(sums.gradient)
    is_claim_free = (actual < _CLAIM_FREE_RATIO * expected) & (bounds.cell_parameters >= 0)
    has_residuals = context.residual_degrees_of_freedom > 0
    return bool(is_claim_free.any()) or not (result.totals[ACTUAL] > 0 and has_residuals)


def _would_certify(
    newton: NewtonStep, estimate: FloatArray, target: FloatArray, tolerance: float
) -> bool:
    """Predict from the quadratic model whether a round at `estimate` would end the refit."""
    sums = newton.sums
    predicted = replace(sums, estimate=estimate, gradient=sums.hessian @ (target - estimate))
    solution = compute_newton_step(newton.context, predicted).solution
    return solution is not None and solution.is_accurate(tolerance)
