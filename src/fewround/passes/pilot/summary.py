"""The first pass over the sample: its cross products, and local fits around a task's own anchor."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from fewround.errors import RefusalError
from fewround.model.design.predictor_bounds import PredictorBounds, create_predictor_bounds
from fewround.model.families.families import get_family
from fewround.model.matrices import pack_triangle
from fewround.passes.encoded_rows import are_finite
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
from fewround.passes.pilot.sampling import Sample, SampleRequest, Sampling, Subsample
from fewround.passes.pilot.settings import Settings
from fewround.protocol.aggregate import FloatArray, merge_aggregates, pack_result, unpack_result

# With fewer events for each parameter, a task's own anchor is too noisy, and it fits nothing.
_MINIMUM_EVENTS_PER_PARAMETER = 16
# In events. A task's rows may lack levels, and then have singular cross products.
_ANCHOR_RIDGE = 0.1
# With this many parameters, a task with local fits omits the X'WX that only a pooled anchor needs.
_MINIMUM_ABRIDGED_PARAMETER_COUNT = 256
# With fewer in a cell, the bias of its own anchor needs a further score, so an exact one is wasted.
_MINIMUM_CORRECTED_EVENT_COUNT = 8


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
                with suppress(RefusalError):
                    sums.removed_interval_total = self._add_corrected_fits(
                        result.fits, fitter, sample, parts
                    )
                if not result.fits.task_count:
                    anchor = partial(self._compute_anchor, bounds, parts, sums)
                    fitter.add_fits(result.fits, sample, anchor)
            if not result.fits.task_count:
                result.unfitted_weights = sums.gram @ bounds.constant
            elif len(bounds.constant) >= _MINIMUM_ABRIDGED_PARAMETER_COUNT and bounds.has_constant:
                is_kept = np.logical_or.outer(bounds.constant, bounds.constant)
                result.sums = replace(sums, packed_gram=pack_triangle(sums.gram * is_kept))
                result.abridged_count = 1

    def _add_corrected_fits(
        self, result: PilotResult, fitter: LocalFitter, sample: Sample, parts: Sequence[SampleSums]
    ) -> float:
        """Add fits with the exact score, if any, and return their `removed_interval_total`.

        One half of the sample chooses the estimate of that score, and the other gives the
        curvature. With the same rows, the product of their errors would be a bias.
        """
        subsamples, count = list(filter(None, sample.subsamples)), len(sample.subsamples)
        if len(subsamples) < max(count, 2) or not (exact := sample.find_exact_scores()):
            return 0.0
        bounds, half = fitter.bounds, count // 2
        means = exact.response_sums.mean(axis=0)
        own_parts = [
            replace(part, response_sums=sums, response_total=float(sums @ bounds.constant))
            for part, sums in zip(parts, exact.response_sums, strict=True)
        ]
        whole = self._add_parts(own_parts)
        if not bounds.has_constant or _has_sparse_cell(bounds, whole):
            return 0.0
        pairs = zip(subsamples[:half], parts, strict=False)
        first: list[Subsample | None]
        first = [replace(item, score_offset=means - part.response_sums) for item, part in pairs]
        compute_anchor = partial(self._compute_anchor, bounds, own_parts, whole)
        point = fitter.fit_sample(Sample(first, sample.row_count), compute_anchor(slice(half)))
        second = subsamples[half:] * 2
        if not (point and (start := fitter.evaluate_subsamples(second, point.estimate))):
            return 0.0
        gradients = exact.compute_score(point.estimate) / count + exact.response_sums - means
        if not are_finite([gradients]):
            return 0.0
        offsets = zip(second, gradients - start.gradients, strict=True)
        sample = replace(sample, subsamples=[replace(x, score_offset=y) for x, y in offsets])
        fit = fitter.add_fits(result, sample, compute_anchor, replace(start, gradients=gradients))
        assert fit is not None
        hessian, step = fit.hessians.sum(axis=0), fit.estimate - point.estimate
        predictor_variance = step @ hessian @ step / (bounds.constant @ hessian @ bounds.constant)
        removed = (1 - 2 * predictor_variance) * (whole.interval_sums @ bounds.constant)
        removed -= exact.sampled_share * self.sampling.interval * whole.weight_total
        return float(removed) if removed > 0 else 0.0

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


def _has_sparse_cell(bounds: PredictorBounds, sums: SampleSums) -> bool:
    """Return whether a cell has too few events. It has none if the rows are sorted by its term."""
    shares = bounds.sum_cells(sums.response_sums) / sums.response_total
    has_rows = bounds.sum_cells(sums.gram @ bounds.constant) > 1e-12 * sums.weight_total
    is_sparse = shares * sums.class_counts.min() < _MINIMUM_CORRECTED_EVENT_COUNT
    exists = has_rows | (bounds.cell_parameters >= 0)  # in some task
    return bool((bounds.is_indicator & exists & is_sparse).any())
