"""The linear predictor of each row."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.columns.operations import get_values
from fewround.jit import define_inline, define_kernel
from fewround.kernels.columns import (
    compile_reader,
    describe_columns,
    get_descriptor,
    resolve_descriptors,
)
from fewround.kernels.intrinsics import Pointer, advance_pointer, call_address, get_pointer
from fewround.kernels.lowering import BatchLowerer
from fewround.kernels.pass_plan import (
    CELL_COUNT,
    CENTER,
    FIRST_LANE,
    FIRST_TABLE,
    INPUT_STOP,
    MULTIPLIER,
    TABLE_COUNT,
    KernelPlan,
    PassPlan,
    get_pass_plan,
)
from fewround.kernels.prefetching import Queue, advance_queue, allocate_queue, fill_queue
from fewround.kernels.runs import Run, locate_cells, sum_effects
from fewround.kernels.tile import (
    CONSTANT_LANE,
    FIRST_VARIABLE_LANE,
    OFFSET,
    ONES,
    PREDICTOR,
    SCORE,
    create_tile,
    get_codes,
    get_column,
    get_lane_column,
)
from fewround.kernels.vector_ir import LANE_COUNT
from fewround.kernels.vectors import (
    add_column_products,
    check_codes,
    combine_columns,
)
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.design.wide_terms import has_wide_terms, split_design
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.rows import Column

INVALID_LEVEL_MESSAGE = "A factor column has a level index that is outside its design's levels."


def compute_predictor(design: Design, estimate: FloatArray, batch: EncodedBatch) -> FloatArray:
    """Return x'estimate + offset + log(exposure) for each row: -inf where exposure is zero."""
    if has_wide_terms(design):
        split = split_design(design)
        rows = split.select_dense_columns(batch)
        predictor = compute_predictor(split.dense, estimate[split.dense_indices], rows)
        for term, effects in zip(split.wide_terms, split.gather_effects(estimate), strict=True):
            predictor += effects.take(get_values(batch.factors[term.factor_indices[0]]))
        return predictor
    parts = [
        _compute_part(lowering.convert_design(design), lowering.transform @ estimate, part)
        if lowering
        else _compute_part(design, estimate, part)
        for lowering, part in BatchLowerer(design).iterate_parts(batch)
    ]
    return parts[0] if len(parts) == 1 else np.concatenate(parts)


def _compute_part(design: Design, estimate: FloatArray, batch: EncodedBatch) -> FloatArray:
    pass_plan = get_pass_plan(design, batch.row_count)
    predictor = np.zeros(batch.row_count)
    if batch.exposure is not None:
        with np.errstate(divide="ignore"):
            np.log(get_values(batch.exposure), out=predictor, dtype=np.float64)
    if batch.offset is not None:
        predictor += get_values(batch.offset)
    descriptors, _arrays = describe_batch(pass_plan, batch, ())
    effects, tile = compute_effects(pass_plan, estimate), create_tile(pass_plan.column_count)
    queue = allocate_queue(len(descriptors), count_predictor_steps(pass_plan.kernel))
    address = compile_reader().address
    if not _predict_batch(pass_plan.kernel, address, descriptors, effects, tile, queue, predictor):
        raise ValueError(INVALID_LEVEL_MESSAGE)
    return predictor


def describe_batch(
    pass_plan: PassPlan, batch: EncodedBatch, roles: Sequence[Column | None]
) -> tuple[NDArray[np.int64], list[NDArray[Any]]]:
    """Describe the columns of `pass_plan.kernel.inputs`, then `roles`."""
    factors = [batch.factors[index] for index in pass_plan.factor_indices]
    variables = [batch.variables[index] for index in pass_plan.variable_indices]
    return describe_columns(factors, [*variables, *roles], batch.row_count)


def compute_effects(pass_plan: PassPlan, estimate: FloatArray) -> FloatArray:
    """Return the coefficient of each lane, and of each cell in the tables of lanes."""
    values, size = np.asarray(estimate, np.float64), pass_plan.parameter_count
    if values.shape != (size,):
        raise ValueError(f"The estimate has shape {values.shape} for {size} parameters.")
    weights = values.take(pass_plan.effect_parameters)
    return np.asarray(
        np.bincount(pass_plan.effect_indices, weights, pass_plan.effect_count), np.float64
    )


@define_kernel
def _predict_batch(
    plan: KernelPlan,
    reader_address: int,
    descriptors: NDArray[np.int64],
    effects: FloatArray,
    tile_array: FloatArray,
    queue_array: NDArray[np.int64],
    predictor: FloatArray,
) -> bool:
    tile = get_pointer(tile_array)
    resolve_descriptors(get_pointer(descriptors), len(descriptors))
    step_count = count_predictor_steps(plan)
    queue = fill_queue(
        queue_array, get_pointer(descriptors), len(descriptors), plan.tile_row_count, step_count
    )
    for start in range(0, len(predictor), plan.tile_row_count):
        count = min(plan.tile_row_count, len(predictor) - start)
        if not load_features(plan, reader_address, get_pointer(descriptors), start, count, tile):
            return False
        evaluate_predictor(plan, get_pointer(effects), tile, count, queue)
        advance_queue(queue_array, queue, step_count)
        output = advance_pointer(get_pointer(predictor), start)
        for row in range(count):
            output[row] += get_column(tile, PREDICTOR)[row]
    return True


@define_inline
def load_features(
    plan: KernelPlan,
    reader_address: int,
    descriptors: Pointer,
    start: int,
    count: int,
    tile: Pointer,
) -> bool:
    """Fill the tile's codes and variables. Return False if a code is outside its group.

    The rows past `count` keep their earlier codes, which are valid.
    """
    index = 0
    for position in range(len(plan.groups) + plan.lane_stop - FIRST_VARIABLE_LANE):
        is_group = position < len(plan.groups)
        column = SCORE + FIRST_VARIABLE_LANE + position - len(plan.groups)
        output = get_column(tile, plan.first_code_column + position if is_group else column)
        stop = plan.groups[position, INPUT_STOP] if is_group else index + 1
        while index < stop:
            center, multiplier = plan.inputs[index, CENTER], plan.inputs[index, MULTIPLIER]
            descriptor = get_descriptor(descriptors, index)
            call_address(reader_address, (descriptor, start, count, output, center, multiplier))
            index += 1
        if is_group and not check_codes(
            get_codes(output, 0), count, plan.groups[position, CELL_COUNT]
        ):
            return False
    return True


@define_inline
def locate_run(plan: KernelPlan, run: int, tile: Pointer, count: int, first_column: int) -> Run:
    """Fill a column of offsets for each table of a run."""
    codes, table_count = get_column(tile, plan.first_code_column), plan.runs[run, TABLE_COUNT]
    for position in range(table_count):
        table = plan.runs[run, FIRST_TABLE] + position
        start, stop = plan.member_starts[table], plan.member_starts[table + 1]
        members = advance_pointer(get_pointer(plan.members), 2 * start)
        output = get_column(tile, first_column + position)
        locate_cells(output, count, table_count, codes, members, stop - start)
    return get_run(plan, run, tile, first_column)


@define_inline
def get_run(plan: KernelPlan, run: int, tile: Pointer, first_column: int) -> Run:
    starts = advance_pointer(get_pointer(plan.table_starts), plan.runs[run, FIRST_TABLE])
    return plan.runs[run, TABLE_COUNT], starts, get_column(tile, first_column)


@define_inline
def evaluate_predictor(
    plan: KernelPlan, effects: Pointer, tile: Pointer, count: int, queue: Queue
) -> Queue:
    """Fill the tile's predictor, and its offsets in the tables of lanes. Overwrite its score."""
    output, addends = get_column(tile, PREDICTOR), get_column(tile, OFFSET)
    slopes, slope_count = advance_pointer(effects, CONSTANT_LANE), plan.lane_stop - CONSTANT_LANE
    combine_columns(output, count, addends, get_column(tile, ONES), slopes, slope_count)
    for run in range(plan.lane_run_count):
        column = plan.first_offset_column + plan.runs[run, FIRST_TABLE]
        sums = get_column(tile, SCORE)
        queue = sum_effects(effects, locate_run(plan, run, tile, count, column), count, queue, sums)
        add_column_products(output, count, sums, get_lane_column(tile, plan.runs[run, FIRST_LANE]))
    return queue


@define_inline
def count_predictor_steps(plan: KernelPlan) -> int:
    """Return how many steps of its queue `evaluate_predictor` prefetches for a whole tile."""
    return plan.lane_run_count * plan.tile_row_count // LANE_COUNT
