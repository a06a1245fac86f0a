"""The linear predictor of each row."""

import numpy as np
from numpy.typing import NDArray

from fewround.kernels.columns import (
    add_levels,
    decode_column,
    describe_columns,
    get_descriptor,
    load_numbers,
    resolve_descriptors,
)
from fewround.kernels.intrinsics import Pointer, advance_pointer, cast_pointer, get_pointer
from fewround.kernels.jit import define_helper, define_kernel
from fewround.kernels.layout import Layout, Plan, choose_cell_limit, get_layout
from fewround.kernels.tile import (
    COLUMN_STRIDE,
    FIRST_VARIABLE,
    LEVELS,
    TILE_ROW_COUNT,
    allocate_aligned,
    get_codes,
    get_column,
)
from fewround.model.design import Design, EncodedBatch
from fewround.protocol.aggregate import FloatArray

INVALID_LEVEL_MESSAGE = "A factor column has a level index that is outside its design's levels."


def compute_predictor(design: Design, estimate: FloatArray, batch: EncodedBatch) -> FloatArray:
    """Return x'estimate + offset + log(exposure) for each row: -inf where exposure is zero."""
    layout = get_layout(design, choose_cell_limit(batch.row_count))
    predictor = np.zeros(batch.row_count)
    if batch.offset is not None:
        predictor += decode_column(batch.offset)
    if batch.exposure is not None:
        with np.errstate(divide="ignore"):
            predictor += np.log(decode_column(batch.exposure), dtype=np.float64)
    descriptors, _arrays = describe_columns(
        [batch.factors[index] for index in layout.factor_indices],
        [batch.variables[index] for index in layout.variable_indices],
        batch.row_count,
    )
    effects = compute_effects(design, layout, estimate)
    if not _predict_batch(layout.plan, descriptors, effects, create_tile(layout), predictor):
        raise ValueError(INVALID_LEVEL_MESSAGE)
    return predictor


def compute_effects(design: Design, layout: Layout, estimate: FloatArray) -> FloatArray:
    """Return each feature's coefficient: the sum of its parameters."""
    if np.shape(estimate) != (len(design.parameter_names),):
        shape, count = np.shape(estimate), len(design.parameter_names)
        raise ValueError(f"The estimate has shape {shape} for a design of {count} parameters.")
    plan = layout.plan
    effects = np.zeros(len(plan.parameter_starts) - 1)
    _sum_parameters(plan, np.array(estimate, np.float64), effects)
    return effects


def create_tile(layout: Layout) -> FloatArray:
    tile = allocate_aligned(layout.column_count * COLUMN_STRIDE)
    tile[FIRST_VARIABLE * COLUMN_STRIDE : (FIRST_VARIABLE + 1) * COLUMN_STRIDE] = 1.0
    return tile


@define_kernel
def _sum_parameters(plan: Plan, estimate: FloatArray, effects: FloatArray) -> None:
    for feature in range(len(effects)):
        for index in range(plan.parameter_starts[feature], plan.parameter_starts[feature + 1]):
            effects[feature] += estimate[plan.parameters[index]]


@define_kernel
def _predict_batch(
    plan: Plan,
    descriptor_array: NDArray[np.int64],
    effects: FloatArray,
    tile_array: FloatArray,
    predictor: FloatArray,
) -> bool:
    descriptors, tile = get_pointer(descriptor_array), get_pointer(tile_array)
    resolve_descriptors(descriptors, len(plan.inputs), len(plan.inputs) - plan.score_lane + 1)
    for start in range(0, len(predictor), TILE_ROW_COUNT):
        count = min(TILE_ROW_COUNT, len(predictor) - start)
        if not load_features(plan, descriptors, start, count, tile):
            return False
        output = advance_pointer(get_pointer(predictor), start)
        add_effects(plan, get_pointer(effects), tile, count, output, output)
    return True


@define_helper
def load_features(plan: Plan, descriptors: Pointer, start: int, count: int, tile: Pointer) -> bool:
    """Fill the tile's codes and variables. Return False if a code is outside its group."""
    buffer = cast_pointer(get_column(tile, LEVELS), np.uint8)
    index = 0
    for group_index in range(len(plan.groups)):
        group = plan.groups[group_index]
        codes = get_codes(tile, plan.first_code_column + group_index)
        first = np.uint16(group.first_feature)
        for row in range(TILE_ROW_COUNT):  # rows past `count` get a valid cell
            codes[row] = first
        while index < group.input_stop:
            descriptor = get_descriptor(descriptors, index)
            add_levels(descriptor, start, count, codes, plan.inputs[index], buffer)
            index += 1
        last_cell = np.uint16(0)
        for row in range(TILE_ROW_COUNT):
            last_cell = max(last_cell, np.uint16(codes[row] - first))
        if last_cell >= group.cell_count:
            return False
    for lane in range(1, plan.score_lane):
        variable, output = plan.inputs[index], get_column(tile, FIRST_VARIABLE + lane)
        shift = (variable.center, variable.multiplier)
        load_numbers(get_descriptor(descriptors, index), start, count, output, shift)
        index += 1
    return True


@define_helper
def add_effects(
    plan: Plan, effects: Pointer, tile: Pointer, count: int, offset: Pointer, output: Pointer
) -> None:
    """Write `offset` plus the effects of the tile's features to `output`."""
    intercept = effects[0]
    for row in range(count):
        output[row] = offset[row] + intercept
    for lane in range(1, plan.score_lane):
        slope, values = effects[lane], get_column(tile, FIRST_VARIABLE + lane)
        for row in range(count):
            output[row] += slope * values[row]
    for group_index in range(len(plan.groups)):
        codes = get_codes(tile, plan.first_code_column + group_index)
        values = get_column(tile, FIRST_VARIABLE + plan.groups[group_index].lane)
        for row in range(count):
            output[row] += effects[codes[row]] * values[row]
