"""The first pass over the sample: its cross products, and local fits around a task's own anchor."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np

from fewround.model.design.predictor_bounds import create_predictor_bounds
from fewround.model.families.families import get_family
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


@dataclass(slots=True)
class SummaryResult:
    sums: SampleSums
    fits: PilotResult | None  # their displacements are from zero
    row_count: int = 0  # of `Sample`


class SummaryRequest(SampleRequest[SummaryResult], frozen=True):
    sampling: Sampling
    offset_center: float = 0.0
    settings: Settings | None = None  # of the local fits; None omits them

    @property
    def is_warming(self) -> bool:
        return True

    def create_result(self) -> SummaryResult:
        fits = create_pilot_result(self.design, pair_count=1) if self.settings else None
        return SummaryResult(create_sample_sums(self.design), fits)

    def add_sample(
        self, result: SummaryResult, sample: Sample, check_interrupt: Callable[[], None]
    ) -> None:
        parts = []
        for subsample in sample.subsamples:
            check_interrupt()
            parts.append(sum_subsample(self.design, subsample, self.offset_center))
        sums = result.sums = self._add_parts(parts)
        result.row_count, size = sample.row_count, len(self.design.parameter_names)
        if not (self.settings and result.fits):
            return
        event_count = float(sums.class_counts.min())
        if event_count < _MINIMUM_EVENTS_PER_PARAMETER * size:
            return
        family, bounds = get_family(self.design.specification), create_predictor_bounds(self.design)
        mean = sums.response_total / sums.prior_weight_total
        information = compute_event_information(family, mean, sums.prior_weight_total / event_count)
        ridge = np.full(size, _ANCHOR_RIDGE * sums.weight_total / event_count)

        def compute_own_anchor(indices: slice) -> FloatArray:
            """A half that shared the whole's anchor would not have twice the whole's bias."""
            own = sums if indices == slice(None) else self._add_parts(parts[indices])
            own = own if own.class_counts.min() > 0 else sums
            return compute_anchor(self.design, bounds, own, self.offset_center, ridge)

        fitter = LocalFitter(
            self.design, family, bounds, np.zeros(size), self.settings, information, check_interrupt
        )
        fitter.add_fits(result.fits, sample, compute_own_anchor)

    def _add_parts(self, parts: Sequence[SampleSums]) -> SampleSums:
        if len(parts) == 1:
            return parts[0]
        return unpack_result(merge_aggregates(list(map(pack_result, parts))), parts[0])
