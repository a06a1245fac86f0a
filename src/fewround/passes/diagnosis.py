"""The exact cross products and cell counts that explain a refusal."""

from collections.abc import Iterator, Mapping

import numpy as np

from fewround.columns.operations import get_values
from fewround.model.design import Design, EncodedBatch, Term
from fewround.model.families import get_family
from fewround.model.matrices import (
    get_triangle_shape,
    pack_triangle,
)
from fewround.model.predictor_bounds import IndexArray
from fewround.passes.encoded_rows import (
    DesignRequest,
    compute_cross_products,
    count_sides,
    find_informative_rows,
    find_sides,
)
from fewround.protocol.aggregate import Aggregate
from fewround.protocol.rows import RowSource


class DiagnosisRequest(DesignRequest, frozen=True):
    """Returns X'X, and per cell of each indicator term the number of rows, in all and by side."""

    def get_sum_shapes(self) -> Mapping[str, tuple[int, ...]]:
        side_count = count_sides(get_family(self.design.specification))
        cell_count = sum(len(term.parameter_indices) for term in list_indicator_terms(self.design))
        return {
            "gram": get_triangle_shape(len(self.design.parameter_names)),
            "cell_counts": (1 + side_count, cell_count),
            "side_counts": (side_count,),
        }

    def aggregate_rows(self, source: RowSource, batches: Iterator[EncodedBatch]) -> Aggregate:
        family = get_family(self.design.specification)
        sums = {name: np.zeros(shape) for name, shape in self.get_sum_shapes().items()}
        for batch in batches:
            weights = find_informative_rows(batch).astype(np.float64)
            products = compute_cross_products(self.design, batch, weights, weights)
            sums["gram"] += pack_triangle(products.hessian)
            sides = find_sides(family, batch)
            sums["side_counts"] += [np.count_nonzero(side) for side in sides]
            start = 0
            for term in list_indicator_terms(self.design):
                cells, size = self._find_cells(term, batch), len(term.parameter_indices)
                counts = sums["cell_counts"][:, start : start + size]
                counts[0] += np.bincount(cells, weights, size)
                counts[1:] += [np.bincount(cells[side], minlength=size) for side in sides]
                start += size
        return Aggregate(sums=sums)

    def _find_cells(self, term: Term, batch: EncodedBatch) -> IndexArray:
        cells = np.zeros(batch.row_count, dtype=np.intp)
        for index in term.factor_indices:
            cells *= len(self.design.factors[index].levels)
            cells += get_values(batch.factors[index]).astype(np.intp)
        return cells


def list_indicator_terms(design: Design) -> list[Term]:
    return [term for term in design.terms if term.variable_index is None]
