"""A refit whose binding and rounds workers answer from stored results (see docs/method.md)."""

import math
from collections.abc import Sequence
from functools import partial
from typing import cast

from msgspec import structs

from fewround.model.design.design import Design, get_coefficient_transform
from fewround.model.design.predictor_bounds import create_predictor_bounds
from fewround.model.design.saved import convert_to_working, load_model
from fewround.model.design.strata import CoreMapping, SumsBasis, load_basis, map_design
from fewround.passes.binding.segment_levels import SegmentLevelsRequest
from fewround.passes.binding.totals import LevelTotalsRequest
from fewround.passes.pilot.settings import Settings
from fewround.passes.refit.deliveries import DeliveryRequest
from fewround.passes.refit.stored_binding import StoredBindingRequest
from fewround.passes.refit.stored_round import (
    PreviousFit,
    StoredRoundRequest,
)
from fewround.passes.stored_results import ReadRows
from fewround.programs.binding.binding import BoundDesign, bind_design, create_validation_request
from fewround.programs.fit import describe_fit
from fewround.programs.newton.rounds import Convergence
from fewround.programs.pilot.sampling_interval import choose_sampling, limit_segment_rows
from fewround.programs.pilot.start import convert_start
from fewround.programs.pilot.summary import summarize_rows
from fewround.programs.refit.changes import PreviousTotals
from fewround.programs.refit.delivery_parts import KnownParts
from fewround.programs.refit.renewal import BasisPlanner, MappedBasis
from fewround.programs.refit.stored_rounds import StoredRound, run_stored_rounds
from fewround.programs.stored_basis import create_basis, keep_scalings, supports_stored_sums
from fewround.protocol.aggregate import FloatArray, Result
from fewround.protocol.datasets import Block
from fewround.protocol.exchange import ROUND_NAME, ExchangeDetails, Request, Steps, run_exchange
from fewround.protocol.results import FitManifest, FitResult, FullReadCause, PilotEntry, SavedBasis
from fewround.protocol.saved_fits import SavedFit

# The previous fit's totals are expanded to second order, which then errs by less than 0.004%.
_MAXIMUM_EXPANSION = 0.06


class StoredRefit:
    """`start` is `previous` with a fallback for every factor."""

    def __init__(
        self,
        previous: SavedFit,
        start: SavedFit,
        new_blocks: Sequence[Block] | None,
        parts_request: DeliveryRequest | None,
    ) -> None:
        """The first round also answers `parts_request`, for `new_blocks`."""
        self.parts: KnownParts | None = None
        self._parts_request = parts_request
        self.basis: SumsBasis | None = None  # that of the fit, once there is one
        # Why workers may have had no sums, unless they have lost them.
        self.full_read_cause: FullReadCause | None = None if previous.basis else "first_refit"
        self.inverse_root: FloatArray | None = None  # of the fit's information
        self.totals: PreviousTotals | None = None
        self._previous, self._start = previous, start
        self._design, coefficients = load_model(previous)
        self._estimate = convert_to_working(self._design, coefficients)
        self._first_basis: SumsBasis | None = None  # the saved one that had the first round
        self._pending_basis: SavedBasis | None = None  # one that workers are still preparing
        self._has_first_design = False  # whether that basis still fits the bound design
        self._new_ids = None if new_blocks is None else frozenset(x.id for x in new_blocks)
        self._rounds: list[StoredRound] = []

    def bind_design(self, frozen: Design) -> Steps[BoundDesign]:
        """Bind the model from stored results. With a saved basis, the validation joins a round."""
        saved = filter(None, (self._previous.next_basis, self._previous.basis))
        candidates = list(filter(None, (load_basis(self._design, item) for item in saved)))
        for index, (basis, mapping) in enumerate(candidates, 1):
            estimate = mapping.project_estimate(basis, self._estimate)
            has_fallback = index < len(candidates)
            first = yield from self._run_round(self._design, basis, mapping, estimate, has_fallback)
            if not first.result.unprepared_count:
                self._first_basis = basis
                break
            _exclude_round(self._rounds.pop())
            self._pending_basis = self._previous.next_basis
        model = self._previous.model
        return (yield from bind_design(model, frozen, follows_data=True, run=self._run_binding))

    def _run_binding(self, name: str, request: Request[Result]) -> Steps[Result]:
        """Only a round stores the validation, since that of tonight's basis has another key."""
        if self._rounds and request == self._rounds[0].request.validation:
            return cast(Result, self._rounds[0].result.validation)
        if name == "levels":
            return (yield from run_exchange(name, request))
        assert isinstance(request, SegmentLevelsRequest | LevelTotalsRequest)
        details = ExchangeDetails()
        reply = yield from run_exchange(name, StoredBindingRequest(request), details=details)
        _record_reads(details, reply.read)
        return cast(Result, reply.result)

    def fit_design(self, bound: BoundDesign) -> Steps[FitResult | None]:
        """Return None if the fit needs the general path."""
        design, fit = keep_scalings(bound.design, self._design), None
        counted: list[StoredRound] = []
        if supports_stored_sums(design) and (
            outcome := (yield from self._run_rounds(design, bound.totals.row_count))
        ):
            convergence, planner, mapped = outcome
            counted = self._rounds[-len(convergence.rounds) :]
            pilot = PilotEntry(method="start", order=None, start=self._start.job_id)
            pilot.estimate = counted[0].details.estimate or []
            fit = yield from describe_fit(bound, convergence, pilot, self._previous.options)
            self.basis = mapped[0]
            self._plan_bases(fit.manifest, planner, mapped)
            self.inverse_root = convergence.solution.decomposition.inverse_root
        for entry in self._rounds[: len(self._rounds) - len(counted)]:
            _exclude_round(entry)
        if fit is None:
            self.full_read_cause = "no_convergence"
        elif self.basis is not self._first_basis and self._has_first_design:
            self.full_read_cause = "drift"
        self.totals = self._get_totals(design)
        return fit

    def _plan_bases(self, manifest: FitManifest, planner: BasisPlanner, last: MappedBasis) -> None:
        has_moved, jump = last[0] is not self._first_basis, self._previous.expected_jump
        pending = None if has_moved else self._pending_basis
        manifest.next_basis = pending or planner.propose_next_basis(last)
        if has_moved and self._has_first_design:
            previous = convert_start(planner.step.objective.design, self._start)
            manifest.expected_jump = planner.detect_jump(last, previous)
        if jump and not manifest.expected_jump:
            manifest.expected_jump = planner.update_jump(jump)

    def _run_rounds(
        self, design: Design, row_count: int
    ) -> Steps[tuple[Convergence, BasisPlanner, MappedBasis] | None]:
        if (first := (yield from self._start_rounds(design, row_count))) is None:
            return None
        run_round, tolerance = partial(self._run_round, design), self._previous.options.tolerance
        jump = self._previous.expected_jump
        prepared = load_basis(design, jump.basis) if jump else None
        return (yield from run_stored_rounds(design, *first, run_round, tolerance, prepared))

    def _start_rounds(
        self, design: Design, row_count: int
    ) -> Steps[tuple[MappedBasis, StoredRound] | None]:
        """Return the first round for `design`, which may be the one that validated the rows."""
        basis = self._first_basis
        loaded = basis and load_basis(design, basis.save())
        if basis and loaded and loaded[0].design == basis.design:
            mapping, self._has_first_design = loaded[1], True
            if (design.factors, design.terms) == (self._design.factors, self._design.terms):
                return (basis, mapping), self._rounds[0]
            estimate = mapping.project_estimate(basis, convert_start(design, self._start))
        else:
            # A design also differs if an upgrade or a commit has changed its column types.
            has_other_levels = design.parameter_names != self._design.parameter_names
            self.full_read_cause = "levels" if basis and has_other_levels else "first_refit"
            sampling = limit_segment_rows(choose_sampling(Settings(), row_count), design)
            summary = yield from summarize_rows(design, sampling)
            if not (summary.response_total > 0 and summary.weight_total > 0):
                return None
            rate = summary.response_total / summary.weight_total
            estimate = convert_start(design, self._start)
            intercept = math.log(rate) - summary.offset_center
            basis, mapping = create_basis(
                design, estimate, summary.event_gram, intercept, summary.segment_share > 0
            )
        return (basis, mapping), (yield from self._run_round(design, basis, mapping, estimate))

    def _run_round(
        self,
        design: Design,
        basis: SumsBasis,
        mapping: CoreMapping,
        estimate: FloatArray,
        needs_preparation: bool = False,
    ) -> Steps[StoredRound]:
        validation = yield from create_validation_request(design.specification, basis.design)
        previous = None if self._rounds else self._describe_previous_fit(basis)
        effects = mapping.compute_effects(basis, estimate)
        delivery = self._parts_request if previous else None
        request = StoredRoundRequest(
            validation, basis, effects, previous, needs_preparation, delivery
        )
        details = ExchangeDetails((get_coefficient_transform(design) @ estimate).tolist())
        new_ids = (previous and self._new_ids) or frozenset()
        result = yield from run_exchange(
            ROUND_NAME, request, details=details, new_block_ids=new_ids
        )
        _record_reads(details, result.read)
        if (
            delivery
            and result.delivery
            and not (result.delivery_failure_count or result.unprepared_count)
        ):
            self.parts = KnownParts(delivery, result.delivery)
        self._rounds.append(StoredRound(request, estimate, result, details))
        return self._rounds[-1]

    def _describe_previous_fit(self, basis: SumsBasis) -> PreviousFit | None:
        design = structs.replace(self._design, factors=load_model(self._start)[0].factors)
        mapping = map_design(design, basis.save().common_levels)
        if mapping is None or not _has_same_columns(mapping.core, basis):
            return None
        return PreviousFit(
            mapping.compute_displacement(basis, self._estimate),
            mapping.compute_effects(basis, self._estimate),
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
        totals = result.new_row_count, result.new_actual, result.new_expected
        new = None if self._new_ids is None or result.mixed_count else totals
        return PreviousTotals(
            (result.validation.totals.response_total, result.previous_expected), new
        )


def _exclude_round(entry: StoredRound) -> None:
    """List it among the other exchanges, since the result does not follow from it."""
    entry.details.name, entry.details.estimate = "stored_sums", None


def _record_reads(details: ExchangeDetails, read: ReadRows) -> None:
    details.read_blocks, details.read_row_count = read.block_ids, read.row_count


def _has_same_columns(core: Design, basis: SumsBasis) -> bool:
    """`core` may have a fallback where the basis has none, since no row then needs one."""
    factors = tuple(
        new if old.fallback_index is not None else structs.replace(new, fallback_index=None)
        for new, old in zip(core.factors, basis.design.factors, strict=False)
    )
    return structs.replace(core, factors=factors) == basis.design
