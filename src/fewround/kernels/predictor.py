"""The linear predictor of each row."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.kernels.columns import (
    compile_reader,
    describe_columns,
    get_descriptor,
    resolve_descriptors,
)
from fewround.kernels.intrinsics import Pointer, advance_pointer, call_address, get_pointer
from fewround.kernels.jit import define_inline, define_kernel
from fewround.kernels.layout import Layout, Plan, get_layout
from fewround.kernels.tile import (
    FIRST_VARIABLE,
    OFFSET,
    PREDICTOR,
    TILE_ROW_COUNT,
    create_tile,
    get_codes,
    get_column,
)
from fewround.kernels.vectors import (
    add_entries,
    add_leading_entries,
    check_codes,
    combine_columns,
    fill_codes,
)
from fewround.model.columns import get_values
from fewround.model.design import Design, EncodedBatch
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Column

INVALID_LEVEL_MESSAGE = "A factor column has a level index that is outside its design's levels."


def compute_predictor(design: Design, estimate: FloatArray, batch: EncodedBatch) -> FloatArray:
    """Return x'estimate + offset + log(exposure) for each row: -inf where exposure is zero."""
    layout = get_layout(design, batch.row_count)
    predictor = np.zeros(batch.row_count)
    if batch.exposure is not None:
        with np.errstate(divide="ignore"):
            np.log(get_values(batch.exposure), out=predictor, dtype=np.float64)
    if batch.offset is not None:
        predictor += get_values(batch.offset)
    descriptors, _arrays = describe_batch(layout, batch, ())
    effects, tile = compute_effects(layout, estimate), create_tile(layout.column_count)
    reader_address = compile_reader().address
    if not _predict_batch(layout.plan, reader_address, descriptors, effects, tile, predictor):
        raise ValueError(INVALID_LEVEL_MESSAGE)
    return predictor


def describe_batch(
    layout: Layout, batch: EncodedBatch, roles: Sequence[Column | None]
) -> tuple[NDArray[np.int64], list[NDArray[Any]]]:
    """Describe the columns of `layout.plan.inputs`, then `roles`."""
    factors = [batch.factors[index] for index in layout.factor_indices]
    variables = [batch.variables[index] for index in layout.variable_indices]
    return describe_columns(factors, [*variables, *roles], batch.row_count)


def compute_effects(layout: Layout, estimate: FloatArray) -> FloatArray:
    """Return each feature's coefficient: the sum of its parameters."""
    plan = layout.plan
    values, size = np.array(estimate, np.float64), len(plan.feature_starts) - 1
    if values.shape != (size,):
        raise ValueError(f"The estimate has shape {values.shape} for {size} parameters.")
    weights, feature_count = values.take(plan.parameters), len(plan.parameter_starts) - 1
    return np.asarray(np.bincount(layout.owners, weights, feature_count), np.float64)


@define_kernel
def _predict_batch(
    plan: Plan,
    reader_address: int,
    descriptors: NDArray[np.int64],
    effects: FloatArray,
    tile_array: FloatArray,
    predictor: FloatArray,
) -> bool:
    tile = get_pointer(tile_array)
    resolve_descriptors(get_pointer(descriptors), len(descriptors))
    for start in range(0, len(predictor), TILE_ROW_COUNT):
        count = min(TILE_ROW_COUNT, len(predictor) - start)
        if not load_features(plan, reader_address, get_pointer(descriptors), start, count, tile):
            return False
        evaluate_predictor(plan, get_pointer(effects), tile, count)
        output = advance_pointer(get_pointer(predictor), start)
        for row in range(count):
            output[row] += get_column(tile, PREDICTOR)[row]
    return True


@define_inline
def load_features(
    plan: Plan, reader_address: int, descriptors: Pointer, start: int, count: int, tile: Pointer
) -> bool:
    """Fill the tile's codes and variables. Return False if a code is outside its group."""
    index = 0
    for position in range(len(plan.groups)):
        group, output = plan.groups[position], get_column(tile, plan.first_code_column + position)
        codes = get_codes(output, 0)
        fill_codes(codes, count, group.first_feature)  # rows past `count` stay in the first cell
        while index < group.input_stop:
            descriptor, stride = get_descriptor(descriptors, index), plan.inputs[index].multiplier
            call_address(reader_address, (descriptor, start, count, output, 0.0, stride))
            index += 1
        if not check_codes(codes, count, group.first_feature, group.cell_count):
            return False
    for lane in range(1, plan.score_lane):
        descriptor, output = (
            get_descriptor(descriptors, index),
            get_column(tile, FIRST_VARIABLE + lane),
        )
        center, multiplier = plan.inputs[index].center, plan.inputs[index].multiplier
        call_address(reader_address, (descriptor, start, count, output, center, multiplier))
        index += 1
    return True


@define_inline
def evaluate_predictor(plan: Plan, effects: Pointer, tile: Pointer, count: int) -> None:
    """Fill the tile's predictor from its offset and features."""
    output, variables = get_column(tile, PREDICTOR), get_column(tile, FIRST_VARIABLE)
    combine_columns(output, count, get_column(tile, OFFSET), variables, effects, plan.score_lane)
    first_codes = get_codes(tile, plan.first_code_column)
    add_leading_entries(output, count, effects, first_codes, plan.leading_count)
    for index in range(plan.leading_count, len(plan.groups)):
        codes = get_codes(first_codes, index)
        add_entries(output, count, effects, codes, get_column(variables, plan.groups[index].lane))
