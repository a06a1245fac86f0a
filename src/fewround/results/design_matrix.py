"""Rows of a saved fit's design matrix: the source of predictions, relativities and the base."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import ArrayLike
from scipy.sparse import csr_array

from fewround.model.design import Design, Term, find_parameter_indices

NO_LEVEL = -1  # a level index at which every term of its factor is zero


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
