"""The first pass over the sample: its cross products, and local fits around a task's own anchor."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from fewround.model.design.predictor_bounds import PredictorBounds, create_predictor_bounds
from fewround.model.families.families import get_family
from fewround.model.matrices import pack_triangle
from fewround.passes.pilot.anchor import compute_anchor
from fewround.passes.pilot.local_fits import (
    LocalFitter,
    PilotResult,
    create_pilot_result,
)
from fewround.passes.pilot.sample_sums import (
    SampleSums,
    compute_event_information,
    create_sample_sums,
    sum_subsample,
)
from fewround.passes.pilot.sampling import Sample, SampleRequest, Sampling
from fewround.passes.pilot.settings import Settings
from fewround.protocol.aggregate import FloatArray, merge_aggregates, pack_result, unpack_result

# With fewer events for each parameter, a task's own anchor is too noisy, and it fits nothing.
_MINIMUM_EVENTS_PER_PARAMETER = 16
# In events. A task's rows may lack levels, and then have singular cross products.
_ANCHOR_RIDGE = 0.1
# With this many parameters, a task with local fits omits the X'WX that only a pooled anchor needs.
_MINIMUM_ABRIDGED_PARAMETER_COUNT = 256


@dataclass(slots=True)
class SummaryResult:
    sums: SampleSums
    fits: PilotResult | None  # their displacements are from zero
    unfitted_weights: FloatArray  # the column sums X'W1 of the tasks without fits
    row_count: int = 0  # this and `segment_row_count` are those of `Sample`
    segment_row_count: int = 0
    abridged_count: int = 0  # the tasks whose X'WX is zero outside the constant's rows and columns


class SummaryRequest(SampleRequest[SummaryResult], frozen=True):
    sampling: Sampling
    offset_center: float = 0.0
    settings: Settings | None = None  # of the local fits; None omits them

    @property
    def is_warming(self) -> bool:
        return True

    def create_result(self) -> SummaryResult:
        fits = create_pilot_result(self.design, pair_count=1) if self.settings else None
        return SummaryResult(
            create_sample_sums(self.design), fits, np.zeros(len(self.design.parameter_names))
        )

    def add_sample(
        self, result: SummaryResult, sample: Sample, check_interrupt: Callable[[], None]
    ) -> None:
        parts = []
        for subsample in sample.subsamples:
            check_interrupt()
            parts.append(sum_subsample(self.design, subsample, self.offset_center))
        sums = result.sums = self._add_parts(parts)
        result.row_count, result.segment_row_count = sample.row_count, sample.segment_row_count
        if self.settings and result.fits:
            bounds = create_predictor_bounds(self.design)
            if sums.class_counts.min() >= _MINIMUM_EVENTS_PER_PARAMETER * len(bounds.constant):
                fitter = self._create_fitter(self.settings, bounds, sums, check_interrupt)
                fitter.add_fits(
                    result.fits, sample, partial(self._compute_anchor, bounds, parts, sums)
                )
            if not result.fits.task_count:
                result.unfitted_weights = sums.gram @ bounds.constant
            elif len(bounds.constant) >= _MINIMUM_ABRIDGED_PARAMETER_COUNT and bounds.has_constant:
                is_kept = np.logical_or.outer(bounds.constant, bounds.constant)
                result.sums = replace(sums, packed_gram=pack_triangle(sums.gram * is_kept))
                result.abridged_count = 1

    def _create_fitter(
        self,
        settings: Settings,
        bounds: PredictorBounds,
        sums: SampleSums,
        check_interrupt: Callable[[], None],
    ) -> LocalFitter:
        family, origin = get_family(self.design.specification), np.zeros(len(bounds.constant))
        mean = sums.response_total / sums.prior_weight_total
        weight_per_event = sums.prior_weight_total / float(sums.class_counts.min())
        information = compute_event_information(family, mean, weight_per_event)
        return LocalFitter(
            self.design, family, bounds, origin, settings, information, check_interrupt
        )

    def _compute_anchor(
        self,
        bounds: PredictorBounds,
        parts: Sequence[SampleSums],
        whole: SampleSums,
        indices: slice,
    ) -> FloatArray:
        """A half that shared the whole's anchor would not have twice the whole's bias."""
        own = whole if indices == slice(None) else self._add_parts(parts[indices])
        own = own if own.class_counts.min() > 0 else whole
        ridge = _ANCHOR_RIDGE * whole.weight_total / whole.class_counts.min()
        ridges = np.full(len(bounds.constant), ridge)
        return compute_anchor(self.design, bounds, own, self.offset_center, ridges)

    def _add_parts(self, parts: Sequence[SampleSums]) -> SampleSums:
        if len(parts) == 1:
            return parts[0]
        return unpack_result(merge_aggregates(list(map(pack_result, parts))), parts[0])
