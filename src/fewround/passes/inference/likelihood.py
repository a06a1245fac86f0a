"""The sums that follow the last round: the likelihood by dispersion, and the fitted total."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from fewround.columns.operations import get_float_values
from fewround.errors import RefusalError
from fewround.kernels.fused.accumulator import SegmentAccumulator, can_sum_segment
from fewround.kernels.predictor import compute_predictor
from fewround.kernels.sums import SumsOptions
from fewround.model.design.design import EncodedBatch
from fewround.model.design.encoding import Encoder
from fewround.model.families.dispersion_grid import sum_on_grid
from fewround.model.families.families import FAMILIES_BY_NAME, Family, get_family
from fewround.passes.contract import DesignRequest, SegmentSelection
from fewround.passes.encoded_rows import find_response_classes
from fewround.passes.merged_rows import has_sparse_input, iterate_encoded_rows
from fewround.passes.segment_hints import create_design_hints
from fewround.passes.sparse_rows import has_sparse_response, iterate_sparse_rows, list_role_names
from fewround.protocol.aggregate import FloatArray
from fewround.segments.format import SPARSE_ROLES, SegmentHints

# An outlier's mean can overflow at the estimate; actual over expected is then zero to rounding.
MAXIMUM_MEAN = 1e250


@dataclass(slots=True)
class LikelihoodResult:
    saturated_log_likelihoods: FloatArray  # at each dispersion of the grid
    interpolation_errors: FloatArray
    overflow_count: int = 0  # the batches whose log-likelihoods are not all finite
    actual: float = 0.0  # Σ weight * response
    expected: float = 0.0  # Σ weight * mean


class LikelihoodRequest(DesignRequest[LikelihoodResult], frozen=True):
    grid_start: int  # the first index on the grid of `families.dispersion_grid`
    grid_length: int  # 0 omits the log-likelihoods
    estimate: FloatArray | None  # None omits the totals

    def create_result(self) -> LikelihoodResult:
        return LikelihoodResult(np.zeros(self.grid_length), np.zeros(self.grid_length))

    def add_batch(self, result: LikelihoodResult, batch: EncodedBatch) -> None:
        family, response = get_family(self.design.specification), get_float_values(batch.response)
        weights = None if batch.weights is None else get_float_values(batch.weights)
        if self.estimate is not None:
            means = family.compute_mean(compute_predictor(self.design, self.estimate, batch))
            means = np.minimum(means, MAXIMUM_MEAN)
            if weights is None:
                result.actual += float(response.sum())
                result.expected += float(means.sum())
            else:
                result.actual += float((weights * response).sum())
                result.expected += float((weights * means).sum())
        if self.grid_length:
            # A response at the lower boundary has probability 1 in the saturated model.
            is_counted = find_response_classes(family, batch)[0]
            if not is_counted.all():
                rows = np.flatnonzero(is_counted)
                response, weights = response[rows], None if weights is None else weights[rows]
            if len(response):
                self._add_likelihoods(result, family, response, weights)

    def get_segment_hints(self) -> SegmentHints | None:
        return create_design_hints(self.design)

    def can_use_segment(self, selection: SegmentSelection) -> bool:
        """The sparse table must have every response, and the fused kernel sums the means."""
        segment, design = selection.segment, self.design
        family = get_family(design.specification)
        if self.estimate is not None and family.link != "log":
            return False
        if self.grid_length and family.lower_boundary is None:  # a zero response counts too
            return False
        if not can_sum_segment(design, segment) or has_sparse_input(segment, design):
            return False
        return has_sparse_response(segment, design.roles)

    def add_segments(
        self,
        result: LikelihoodResult,
        selections: Sequence[SegmentSelection],
        check_interrupt: Callable[[], None],
    ) -> None:
        encoder = Encoder(self.design, checks_values=False)
        for selection in selections:
            names = list_role_names(selection.segment, encoder.column_names, *SPARSE_ROLES)
            for batch in iterate_sparse_rows(
                selection, names, encoder.column_names, check_interrupt
            ):
                for _, rows, _ in iterate_encoded_rows(self.design, [(batch, None)]):
                    self.add_batch(result, rows)
        if self.estimate is None:
            return
        # Without a response, Poisson's Pearson statistic is the sum of the means.
        design = replace(self.design, roles=replace(self.design.roles, response=None))
        options = SumsOptions(True, False, None, False)
        means = SegmentAccumulator(design, FAMILIES_BY_NAME["poisson"], self.estimate, options)
        for selection in selections:
            means.add_segment(selection.segment, selection.is_selected, check_interrupt)
        result.expected = means.compute_sums().pearson
        if not result.expected < MAXIMUM_MEAN:
            raise RefusalError("invalid_value", "A mean overflows.")

    def _add_likelihoods(
        self,
        result: LikelihoodResult,
        family: Family,
        response: FloatArray,
        weights: FloatArray | None,
    ) -> None:
        indices = range(self.grid_start, self.grid_start + self.grid_length)
        sums, errors = sum_on_grid(family, response, weights, indices)
        if np.isfinite(sums + errors).all():
            result.saturated_log_likelihoods += sums
            result.interpolation_errors += errors
        else:
            result.overflow_count += 1
