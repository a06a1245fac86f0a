"""The linear predictor of each row."""

import numpy as np

from fewround.kernels.columns import decode_column
from fewround.model.design import Design, EncodedBatch
from fewround.protocol.aggregate import FloatArray


def _build_matrix(design: Design, batch: EncodedBatch) -> FloatArray:
    matrix = np.zeros((batch.row_count, len(design.parameter_names) + 1))
    for term in design.terms:
        cells = np.zeros(batch.row_count, np.intp)
        for index in term.factor_indices:
            levels = decode_column(batch.factors[index]).astype(np.intp)
            cells = cells * len(design.factors[index].levels) + levels
        values = np.ones(batch.row_count)
        if term.variable_index is not None:
            variable = design.variables[term.variable_index]
            values = decode_column(batch.variables[term.variable_index]).astype(np.float64)
            values = (values - variable.center) / variable.scale
        matrix[np.arange(batch.row_count), np.array(term.parameter_indices)[cells]] += values
    return matrix[:, :-1]


def compute_predictor(design: Design, estimate: FloatArray, batch: EncodedBatch) -> FloatArray:
    """Return x'estimate + offset + log(exposure) for each row: -inf where exposure is zero."""
    predictor: FloatArray = _build_matrix(design, batch) @ estimate
    if batch.offset is not None:
        predictor += decode_column(batch.offset)
    if batch.exposure is not None:
        with np.errstate(divide="ignore"):
            predictor += np.log(decode_column(batch.exposure), dtype=np.float64)
    return predictor
