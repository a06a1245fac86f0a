"""The totals of a batch's responses and of their means under a log link, without a row array."""

from typing import Any, NamedTuple

import numpy as np
from numba import types
from numba.core import cgutils
from numpy.typing import NDArray

from fewround.jit import define_kernel
from fewround.kernels.columns import compile_reader, get_descriptor, resolve_descriptors
from fewround.kernels.intrinsics import call_address, define_operation, get_pointer
from fewround.kernels.lowering import BatchLowerer
from fewround.kernels.pass_plan import KernelPlan, get_pass_plan
from fewround.kernels.pass_state import fill_roles
from fewround.kernels.predictor import (
    INVALID_LEVEL_MESSAGE,
    compute_effects,
    count_predictor_steps,
    describe_batch,
    evaluate_predictor,
    load_features,
)
from fewround.kernels.prefetching import advance_queue, allocate_queue, fill_queue
from fewround.kernels.tile import (
    COLUMN,
    COLUMN_STRIDE,
    EXPOSURE,
    PREDICTOR,
    RESPONSE,
    ROLE_COUNT,
    WEIGHTS,
    create_tile,
    get_column,
    iterate_rows,
    load_rows,
)
from fewround.kernels.tracing import FLOATS, TRACED_LANE_COUNT, Traced
from fewround.kernels.vector_ir import add_lanes, add_to_memory
from fewround.model.design.design import Design, EncodedBatch
from fewround.protocol.aggregate import FloatArray

_PREDICTOR_LIMIT = 700.0  # a predictor's magnitude is capped at it


class MeanTotals(NamedTuple):
    actual: float  # Σ weight * response
    expected: float  # Σ weight * mean
    mean_squares: float  # Σ weight * mean²
    residual_squares: float  # Σ (weight * (response - mean))²


def compute_mean_totals(design: Design, estimate: FloatArray, batch: EncodedBatch) -> MeanTotals:
    """`design` must have no wide term. An estimate that overflows gives non-finite totals."""
    totals = np.zeros(len(MeanTotals._fields))
    for lowering, part in BatchLowerer(design).iterate_parts(batch):
        if lowering:
            _add_part(lowering.convert_design(design), lowering.transform @ estimate, part, totals)
        else:
            _add_part(design, estimate, part, totals)
    return MeanTotals(*totals.tolist())


def _add_part(
    design: Design, estimate: FloatArray, batch: EncodedBatch, totals: FloatArray
) -> None:
    plan = get_pass_plan(design, batch.row_count)
    roles = batch.response, batch.exposure, batch.offset, batch.weights
    descriptors, _arrays = describe_batch(plan, batch, roles)
    effects, tile = compute_effects(plan, estimate), create_tile(plan.column_count)
    queue = allocate_queue(len(descriptors), count_predictor_steps(plan.kernel))
    arguments = compile_reader().address, descriptors, effects, tile, queue, totals
    if not _add_batch(plan.kernel, int(batch.row_count), *arguments):
        raise ValueError(INVALID_LEVEL_MESSAGE)


@define_kernel
def _add_batch(
    plan: KernelPlan,
    row_count: int,
    reader_address: int,
    descriptor_array: NDArray[np.int64],
    effects: FloatArray,
    tile_array: FloatArray,
    queue_array: NDArray[np.int64],
    totals: FloatArray,
) -> bool:
    """Return False if the batch has an invalid level index."""
    descriptors, tile = get_pointer(descriptor_array), get_pointer(tile_array)
    descriptor_count, step_count = len(descriptor_array), count_predictor_steps(plan)
    resolve_descriptors(descriptors, descriptor_count)
    queue = fill_queue(queue_array, descriptors, descriptor_count, plan.tile_row_count, step_count)
    fill_roles(tile, plan.tile_row_count)
    for start in range(0, row_count, plan.tile_row_count):
        count = min(plan.tile_row_count, row_count - start)
        if not load_features(plan, reader_address, descriptors, start, count, tile):
            return False
        for column in range(ROLE_COUNT):
            descriptor = get_descriptor(descriptors, len(plan.inputs) + column)
            output = get_column(tile, column)
            call_address(reader_address, (descriptor, start, count, output, 0.0, 1.0))
        for row in range(count, min(count + TRACED_LANE_COUNT, plan.tile_row_count)):
            get_column(tile, WEIGHTS)[row] = 0.0  # so that whole vectors can be processed
        evaluate_predictor(plan, get_pointer(effects), tile, count, queue)
        _add_tile(tile, count, get_pointer(totals))
        advance_queue(queue_array, queue, step_count)
    return True


@define_operation(types.void(COLUMN, types.intp, COLUMN))
def _add_tile(builder: Any, tile: Any, count: Any, output: Any) -> None:
    totals = [cgutils.alloca_once_value(builder, FLOATS(0.0)) for _ in MeanTotals._fields]
    with iterate_rows(builder, count, TRACED_LANE_COUNT) as row:

        def load_column(column: int) -> Any:
            first = builder.add(row, row.type(column * COLUMN_STRIDE))
            return Traced(builder, load_rows(builder, tile, first, TRACED_LANE_COUNT))

        response, predictor, exposure, weight = map(
            load_column, (RESPONSE, PREDICTOR, EXPOSURE, WEIGHTS)
        )
        limited = np.minimum(np.maximum(predictor, -_PREDICTOR_LIMIT), _PREDICTOR_LIMIT)
        is_counted = weight != 0.0  # a selection, since the other rows may have any value
        mean = is_counted.select(exposure * np.exp(limited), 0.0)
        actual, expected = is_counted.select(weight * response, 0.0), weight * mean
        terms = actual, expected, expected * mean, (actual - expected) * (actual - expected)
        for total, term in zip(totals, terms, strict=True):
            builder.store(builder.fadd(builder.load(total), term.value), total)
    add_to_memory(builder, output, add_lanes(builder, [builder.load(item) for item in totals]))
