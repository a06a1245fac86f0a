"""Rows of a saved fit's design matrix: the source of predictions, relativities and the base."""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray
from scipy.sparse import csr_array

from fewround.columns.operations import get_float_values, get_values
from fewround.columns.row_loops import gather_entries
from fewround.model.design.design import Design, EncodedBatch, Term, find_parameter_indices
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Column

NO_LEVEL = -1  # a level index at which every term of its factor is zero
_CHUNK_ROW_COUNT = 2**14  # keeps the temporary arrays in the processor's cache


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


def tabulate_term(design: Design, term: Term) -> csr_array:
    """Return the row of each cell of `term`, in row-major order, per unit of its variable."""
    shape = [len(design.factors[index].levels) for index in term.factor_indices]
    cell_count = len(term.parameter_indices)
    levels = np.indices(shape).reshape(len(shape), cell_count)
    level_indices = dict(zip(term.factor_indices, levels, strict=True))
    values = {} if term.variable_index is None else {term.variable_index: 1.0}
    return create_design_matrix(design, [term], cell_count, level_indices, values)


def compute_predictor(
    design: Design, effects: Sequence[FloatArray], batch: EncodedBatch
) -> FloatArray:
    """Return the sum of the terms + offset + log(exposure).

    `effects` has, for each term, the product of `tabulate_term` and the working parameters.
    """
    predictor, lookups = np.zeros(batch.row_count), _merge_tables(design, effects, batch)
    for start in range(0, batch.row_count, _CHUNK_ROW_COUNT):
        rows = slice(start, start + _CHUNK_ROW_COUNT)
        levels = [_get_chunk(column, rows) for column in batch.factors]
        for table, factor_indices, codes, variable_index in lookups:
            indices = [levels[index] for index in factor_indices]
            indices += [] if codes is None else [codes[rows]]
            cells = indices[0] if indices else np.zeros(1, np.uint8)
            for size, values in zip(table.shape[1:], indices[1:], strict=True):
                cells = np.multiply(cells, size, dtype=np.intp) + values
            summands = gather_entries(table.ravel(), cells)
            if variable_index is not None:
                values = _get_chunk(batch.variables[variable_index], rows)
                center = design.variables[variable_index].center
                summands = summands * np.subtract(values, center, dtype=float)
            predictor[rows] += summands
    if batch.offset is not None:
        predictor += get_values(batch.offset)
    if batch.exposure is not None:
        with np.errstate(divide="ignore"):
            predictor += np.log(get_float_values(batch.exposure))
    return predictor


class _Lookup(NamedTuple):
    table: FloatArray  # an axis for each factor, and one for `codes`
    factor_indices: tuple[int, ...]
    codes: NDArray[Any] | None  # each row's index in the dictionaries of merged variables
    variable_index: int | None  # of a variable that multiplies the entry after centring


def _merge_tables(
    design: Design, effects: Sequence[FloatArray], batch: EncodedBatch
) -> list[_Lookup]:
    """Terms of one dictionary-encoded column, such as a spline's, become one table."""
    lookups: dict[object, _Lookup] = {}
    for term, table in zip(design.terms, effects, strict=True):
        table = table.reshape([len(design.factors[i].levels) for i in term.factor_indices])
        codes, index = None, term.variable_index
        if index is not None:
            variable, column = design.variables[index], batch.variables[index]
            table, entries = np.asarray(table / variable.scale), column.dictionary
            if entries is not None and table.size * len(entries) <= batch.row_count:
                table = np.multiply.outer(table, np.subtract(entries, variable.center, dtype=float))
                codes, index = column.values, None
        key = (term.factor_indices, table.shape, id(codes), index)
        table = table + lookups[key].table if key in lookups else table
        lookups[key] = _Lookup(table, term.factor_indices, codes, index)
    return list(lookups.values())


def _get_chunk(column: Column, rows: slice) -> NDArray[Any]:
    values = column.values[rows]
    return values if column.dictionary is None else gather_entries(column.dictionary, values)
