"""Rows of a saved fit's design matrix: the source of predictions, relativities and the base."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike
from scipy.sparse import csr_array

from fewround.columns.operations import get_float_values, get_values
from fewround.model.design.design import Design, EncodedBatch, Term, find_parameter_indices
from fewround.protocol.aggregate import FloatArray

NO_LEVEL = -1  # a level index at which every term of its factor is zero
_MATRIX_ROW_COUNT = 2**13  # keeps the matrix in the processor's cache


def create_design_matrix(
    design: Design,
    terms: Sequence[Term],
    row_count: int,
    level_indices: Mapping[int, Any],
    variable_values: Mapping[int, ArrayLike],
) -> csr_array:
    """Return a column per parameter, of which only those of `terms` are filled in.

    `level_indices` has an array for each of their factors, and `variable_values` a number or an
    array for each of their variables. The keys are indices in `design`.
    """
    indices = np.empty((len(terms), row_count), np.int64)
    values = np.empty((len(terms), row_count))
    for position, term in enumerate(terms):
        levels = [level_indices[index] for index in term.factor_indices]
        indices[position] = find_parameter_indices(design, term, levels)
        for level in levels:
            indices[position, level == NO_LEVEL] = -1
        variable_index = term.variable_index
        values[position] = 1.0 if variable_index is None else variable_values[variable_index]
    values[indices < 0] = 0.0
    row_starts = np.arange(row_count + 1) * len(terms)
    return csr_array(
        (values.T.ravel(), np.maximum(indices, 0).T.ravel(), row_starts),
        shape=(row_count, len(design.parameter_names)),
    )


def compute_predictor(design: Design, estimate: FloatArray, batch: EncodedBatch) -> FloatArray:
    """Return x'estimate + offset + log(exposure), where `estimate` has working parameters."""
    levels = [get_values(column) for column in batch.factors]
    values = [get_float_values(column) for column in batch.variables]
    predictor = np.empty(batch.row_count)
    for start in range(0, batch.row_count, _MATRIX_ROW_COUNT):
        rows = slice(start, start + _MATRIX_ROW_COUNT)
        matrix = create_design_matrix(
            design,
            design.terms,
            len(predictor[rows]),
            {index: column[rows] for index, column in enumerate(levels)},
            {i: (values[i][rows] - x.center) / x.scale for i, x in enumerate(design.variables)},
        )
        predictor[rows] = matrix @ estimate
    if batch.offset is not None:
        predictor += get_values(batch.offset)
    if batch.exposure is not None:
        with np.errstate(divide="ignore"):
            predictor += np.log(get_float_values(batch.exposure))
    return predictor
