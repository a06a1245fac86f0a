"""Adding a tile's weighted cross products of features to the tables of a layout."""

import math

from fewround.kernels.intrinsics import Pointer, advance_pointer
from fewround.kernels.jit import define_inline
from fewround.kernels.layout import FIRST_LANE, FIRST_TABLE, SECOND_LANE, Plan
from fewround.kernels.predictor import count_predictor_steps, get_run, locate_run
from fewround.kernels.prefetching import Queue, prefetch_lines
from fewround.kernels.runs import Run, add_lane_vectors, add_pair_weights, add_scores
from fewround.kernels.tile import (
    CONSTANT_LANE,
    OBSERVED,
    PREDICTOR,
    SCORE,
    TILE_ROW_COUNT,
    get_column,
    get_lane_column,
)
from fewround.kernels.vector_ir import LANE_COUNT
from fewround.kernels.vectors import (
    BLOCK_SIZE,
    add_block_products,
    add_score_products,
    add_triangle_products,
    multiply_columns,
)


@define_inline
def accumulate_lane_scores(
    plan: Plan, tile: Pointer, count: int, output: Pointer, queue: Queue
) -> Queue:
    """Add the product of each lane with the score to `output[lane]`."""
    for lane in range(CONSTANT_LANE, plan.lane_stop, BLOCK_SIZE):
        size, left = min(BLOCK_SIZE, plan.lane_stop - lane), get_lane_column(tile, lane)
        add_score_products(
            advance_pointer(output, lane), count, left, size, get_column(tile, SCORE)
        )
        queue = prefetch_lines(queue)
    return queue


@define_inline
def accumulate_cell_scores(
    plan: Plan, tile: Pointer, count: int, output: Pointer, queue: Queue
) -> None:
    """Add the score of each cell in the tables of lanes to `output`, indexed like its effect."""
    for run in range(plan.lane_run_count):
        scores = _multiply_by_lanes(plan, run, tile, count, get_column(tile, SCORE))
        queue = add_scores(output, _get_lane_run(plan, run, tile), count, queue, scores)


@define_inline
def accumulate_lane_products(
    plan: Plan, tile: Pointer, count: int, information: Pointer, products: Pointer, queue: Queue
) -> Queue:
    """Add the lower triangle of the products of lanes, weighted by `information`."""
    stride, weighted = plan.lane_count, get_column(tile, plan.first_scratch_column)
    for first in range(CONSTANT_LANE, plan.lane_stop, BLOCK_SIZE):
        size, left = min(BLOCK_SIZE, plan.lane_stop - first), get_lane_column(tile, first)
        rows = advance_pointer(products, first * stride)
        add_triangle_products(advance_pointer(rows, first), stride, count, left, size, information)
        for index in range(size if first > CONSTANT_LANE else 0):
            multiply_columns(
                get_column(weighted, index), count, information, get_column(left, index)
            )
        for second in range(CONSTANT_LANE, first, BLOCK_SIZE):
            output, right = advance_pointer(rows, second), get_lane_column(tile, second)
            add_block_products(output, stride, count, weighted, size, right)
            queue = prefetch_lines(queue)
    return queue


@define_inline
def accumulate_lane_tables(
    plan: Plan, tile: Pointer, count: int, information: Pointer, tables: Pointer, queue: Queue
) -> Queue:
    """Add the score, and the other lanes weighted by `information`, to the tables of lanes."""
    for run in range(plan.lane_run_count):
        weights = _multiply_by_lanes(plan, run, tile, count, information)
        cells = _get_lane_run(plan, run, tile)
        first_weights = get_lane_column(tile, plan.runs[run, FIRST_LANE])  # those of the score
        for index in range(plan.lane_count // LANE_COUNT):
            plane = advance_pointer(tables, plan.lane_count**2 + index * plan.plane_size)
            lanes = get_lane_column(tile, index * LANE_COUNT)
            queue = add_lane_vectors(plane, cells, count, queue, lanes, first_weights, weights)
            first_weights = weights
    return queue


@define_inline
def accumulate_pair_tables(
    plan: Plan,
    tile: Pointer,
    count: int,
    tables: Pointer,
    table_size: int,
    copy_count: int,
    queue: Queue,
) -> None:
    """Add the observed information to the tables of pairs, and the expected to a second copy."""
    for run in range(plan.lane_run_count, len(plan.runs)):
        cells = locate_run(plan, run, tile, count, plan.first_scratch_column)
        for copy in range(copy_count):
            weights = _multiply_by_lanes(plan, run, tile, count, get_column(tile, OBSERVED + copy))
            output = advance_pointer(tables, copy * table_size)
            queue = add_pair_weights(output, cells, count, queue, weights)


@define_inline
def _multiply_by_lanes(
    plan: Plan, run: int, tile: Pointer, count: int, weights: Pointer
) -> Pointer:
    """Return a column of `weights` times the variables of a run. It may replace the predictor."""
    for field in range(FIRST_LANE, SECOND_LANE + 1):
        lane = plan.runs[run, field]
        if lane != CONSTANT_LANE:
            products = get_column(tile, PREDICTOR)
            multiply_columns(products, count, weights, get_lane_column(tile, lane))
            weights = products
    return weights


@define_inline
def _get_lane_run(plan: Plan, run: int, tile: Pointer) -> Run:
    return get_run(plan, run, tile, plan.first_offset_column + plan.runs[run, FIRST_TABLE])


def count_steps(plan: Plan, copy_count: int) -> int:
    """Return how many steps of its queue a whole tile prefetches, with the predictor's steps."""
    run_step_count = TILE_ROW_COUNT // LANE_COUNT
    block_count = len(range(CONSTANT_LANE, plan.lane_stop, BLOCK_SIZE))
    common_count = block_count + count_predictor_steps(plan)
    if not copy_count:
        return common_count + plan.lane_run_count * run_step_count
    loop_count = len(plan.runs) + plan.lane_run_count * (plan.lane_count // LANE_COUNT - 1)
    return common_count + copy_count * (math.comb(block_count, 2) + loop_count * run_step_count)
