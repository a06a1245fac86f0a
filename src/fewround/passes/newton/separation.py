"""The test of a direction against every row: whether it separates the responses."""

from dataclasses import dataclass, replace

import numpy as np

from fewround.kernels.predictor import compute_predictor
from fewround.model.design.design import EncodedBatch
from fewround.model.families.families import get_family
from fewround.model.matrices import get_triangle_shape, pack_triangle
from fewround.passes.contract import DesignRequest
from fewround.passes.encoded_rows import (
    compute_cross_products,
    find_informative_rows,
    find_response_classes,
)
from fewround.protocol.aggregate import FloatArray

# A row is unchanged if the terms of its change cancel to this share of their magnitudes.
_ROUNDING = 1e-11


@dataclass(slots=True)
class SeparationResult:
    gram: FloatArray  # X'X, as a packed triangle, of the rows not separated by `margin`
    separated_count: int = 0  # rows whose loss falls without a minimum along `direction`
    opposed_count: int = 0  # rows whose loss rises without limit


class SeparationRequest(DesignRequest[SeparationResult], frozen=True):
    direction: FloatArray
    margin: float

    def create_result(self) -> SeparationResult:
        return SeparationResult(np.zeros(get_triangle_shape(len(self.direction))))

    def add_batch(self, result: SeparationResult, batch: EncodedBatch) -> None:
        changes, is_informative = self._compute_changes(batch), find_informative_rows(batch)
        classes = find_response_classes(get_family(self.design.specification), batch)
        is_below_upper = classes[1] if len(classes) > 1 else is_informative
        is_opposed = ((changes < 0) & classes[0]) | ((changes > 0) & is_below_upper)
        is_separated = is_informative & ~is_opposed & (changes != 0)
        result.separated_count += int(np.count_nonzero(is_separated))
        result.opposed_count += int(np.count_nonzero(is_opposed))
        weights = 1.0 * (is_informative & ~(is_separated & (np.abs(changes) > self.margin)))
        products = compute_cross_products(self.design, batch, weights, weights)
        result.gram += pack_triangle(products.hessian)

    def _compute_changes(self, batch: EncodedBatch) -> FloatArray:
        """Return x'`direction` for each row, and exactly zero where it is rounding error."""
        batch = replace(batch, exposure=None, offset=None)
        changes, magnitudes = np.zeros((2, batch.row_count))
        for term in self.design.terms:
            part = self.direction * np.isin(np.arange(len(self.direction)), term.parameter_indices)
            if part.any():
                values = compute_predictor(self.design, part, batch)
                changes += values
                magnitudes += np.abs(values)
        return np.where(np.abs(changes) <= _ROUNDING * magnitudes, 0.0, changes)
