"""The exact cross products and cell counts that explain a refusal."""

from dataclasses import dataclass

import numpy as np

from fewround.columns.operations import get_values
from fewround.model.design.design import Design, EncodedBatch, Term
from fewround.model.design.predictor_bounds import IndexArray
from fewround.model.families.families import get_family
from fewround.model.matrices import (
    get_triangle_shape,
    pack_triangle,
)
from fewround.passes.contract import DesignRequest
from fewround.passes.encoded_rows import (
    compute_cross_products,
    count_response_classes,
    find_informative_rows,
    find_response_classes,
)
from fewround.protocol.aggregate import FloatArray


@dataclass(slots=True)
class DiagnosisResult:
    gram: FloatArray  # X'X, as a packed triangle
    cell_counts: FloatArray  # the rows in each cell of the indicator terms: all, then by class
    class_counts: FloatArray


class DiagnosisRequest(DesignRequest[DiagnosisResult], frozen=True):
    def create_result(self) -> DiagnosisResult:
        class_count = count_response_classes(get_family(self.design.specification))
        cell_count = sum(len(term.parameter_indices) for term in list_indicator_terms(self.design))
        gram = np.zeros(get_triangle_shape(len(self.design.parameter_names)))
        return DiagnosisResult(gram, np.zeros((1 + class_count, cell_count)), np.zeros(class_count))

    def add_batch(self, result: DiagnosisResult, batch: EncodedBatch) -> None:
        weights = find_informative_rows(batch).astype(np.float64)
        products = compute_cross_products(self.design, batch, weights, weights)
        result.gram += pack_triangle(products.hessian)
        classes = find_response_classes(get_family(self.design.specification), batch)
        result.class_counts += [np.count_nonzero(rows) for rows in classes]
        start = 0
        for term in list_indicator_terms(self.design):
            cells, size = self._find_cells(term, batch), len(term.parameter_indices)
            counts = result.cell_counts[:, start : start + size]
            counts[0] += np.bincount(cells, weights, size)
            counts[1:] += [np.bincount(cells[rows], minlength=size) for rows in classes]
            start += size

    def _find_cells(self, term: Term, batch: EncodedBatch) -> IndexArray:
        cells = np.zeros(batch.row_count, dtype=np.intp)
        for index in term.factor_indices:
            cells *= len(self.design.factors[index].levels)
            cells += get_values(batch.factors[index]).astype(np.intp)
        return cells


def list_indicator_terms(design: Design) -> list[Term]:
    return [term for term in design.terms if term.variable_index is None]
