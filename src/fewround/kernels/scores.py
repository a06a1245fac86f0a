"""The score of each row, and the sums of score times design row within groups of rows."""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from fewround.columns.operations import get_float_values, get_values
from fewround.jit import define_kernel
from fewround.kernels.intrinsics import call_address, get_pointer
from fewround.kernels.losses import SCORE_ONLY, compile_loss
from fewround.kernels.predictor import compute_predictor
from fewround.kernels.tile import (
    ONES,
    SCORE,
    TILE_ROW_COUNT,
    create_tile,
    get_column,
    load_loss_inputs,
)
from fewround.model.design.design import Design, EncodedBatch, Term
from fewround.model.families.families import get_family
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Column

Indices = NDArray[np.uint32]


def compute_scores(design: Design, estimate: FloatArray, batch: EncodedBatch) -> FloatArray:
    """Return the weighted derivative of each row's log-likelihood in its predictor."""
    family = get_family(design.specification)
    scores = compute_predictor(design, estimate, replace(batch, exposure=None))
    response, exposure, weights = map(_read_floats, (batch.response, batch.exposure, batch.weights))
    address, tile = compile_loss(family.name, family.link).address, create_tile(ONES + 1)
    _convert_to_scores(address, family.parameter, tile, response, exposure, weights, scores)
    return scores


def add_group_scores(
    design: Design, batch: EncodedBatch, scores: FloatArray, groups: Indices, sums: FloatArray
) -> None:
    """Add each row's score times its design row to its group's column of `sums`.

    `sums` has a row for each parameter, and a last one for cells without a parameter.
    """
    for term in design.terms:
        values, center, scale = _read_floats(None), 0.0, 1.0
        if term.variable_index is not None:
            variable = design.variables[term.variable_index]
            values = _read_floats(batch.variables[term.variable_index])
            center, scale = variable.center, variable.scale
        cells, parameters = _locate_cells(design, batch, term)
        starts = (parameters % len(sums) * sums.shape[1]).astype(np.uint64)
        _scatter_scores(scores, groups, cells, starts, values, center, 1 / scale, sums.reshape(-1))


def _read_floats(column: Column | None) -> FloatArray:
    """Return a read-only view, so that a kernel is compiled once. An absent column is empty."""
    values = (np.zeros(0) if column is None else get_float_values(column)).view()
    values.flags.writeable = False
    return values


def _locate_cells(
    design: Design, batch: EncodedBatch, term: Term
) -> tuple[Indices, NDArray[np.intp]]:
    """Return each row's index in the returned parameters, or no indices without a factor."""
    parameters = np.array(term.parameter_indices)
    if not term.factor_indices:
        return np.zeros(0, np.uint32), parameters
    first = batch.factors[term.factor_indices[0]]
    if len(term.factor_indices) == 1 and first.dictionary is not None:
        return first.values.astype(np.uint32), parameters[first.dictionary]
    cells = get_values(first).astype(np.uint32)
    for index in term.factor_indices[1:]:
        cells *= np.uint32(len(design.factors[index].levels))
        cells += get_values(batch.factors[index]).astype(np.uint32)
    return cells, parameters


@define_kernel
def _convert_to_scores(
    loss_address: int,
    parameter: float,
    tile_array: FloatArray,
    response: FloatArray,
    exposure: FloatArray,
    weights: FloatArray,
    predictors: FloatArray,
) -> None:
    tile = get_pointer(tile_array)
    for start in range(0, len(predictors), TILE_ROW_COUNT):
        count = min(TILE_ROW_COUNT, len(predictors) - start)
        load_loss_inputs(tile, start, count, predictors, response, exposure, weights)
        call_address(loss_address, (SCORE_ONLY, tile, count, parameter, tile))
        for row in range(count):
            predictors[np.uint64(start + row)] = get_column(tile, SCORE)[row]


@define_kernel
def _scatter_scores(
    scores: FloatArray,
    groups: Indices,
    cells: Indices,
    starts: NDArray[np.uint64],
    values: FloatArray,
    center: float,
    multiplier: float,
    sums: FloatArray,
) -> None:
    for row in range(len(scores)):
        start = starts[cells[row]] if len(cells) else starts[0]
        value = (values[row] - center) * multiplier if len(values) else 1.0
        sums[start + groups[row]] += scores[row] * value
