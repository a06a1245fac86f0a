"""Adding a tile's weighted cross products of features to the tables of a pass plan."""

import math

from fewround.jit import define_inline
from fewround.kernels.intrinsics import Pointer, advance_pointer
from fewround.kernels.pass_plan import FIRST_LANE, FIRST_TABLE, SECOND_LANE, KernelPlan
from fewround.kernels.predictor import count_predictor_steps, get_run, locate_run
from fewround.kernels.prefetching import Queue
from fewround.kernels.products import (
    BLOCK_SIZE,
    STEP_ROW_COUNT,
    add_block_products,
    add_score_products,
    add_triangle_products,
)
from fewround.kernels.runs import Run, add_lane_vectors, add_pair_weights, add_scores
from fewround.kernels.tile import (
    CONSTANT_LANE,
    OBSERVED,
    PREDICTOR,
    SCORE,
    get_column,
    get_lane_column,
)
from fewround.kernels.vector_ir import LANE_COUNT
from fewround.kernels.vectors import multiply_columns


@define_inline
def accumulate_scores(
    plan: KernelPlan, tile: Pointer, count: int, sums: Pointer, queue: Queue
) -> None:
    """Add the score times each lane, and by cell of the tables of lanes, indexed like effects."""
    scores = get_column(tile, SCORE)
    for lane in range(CONSTANT_LANE, plan.lane_stop, BLOCK_SIZE):
        block = (get_lane_column(tile, lane), min(BLOCK_SIZE, plan.lane_stop - lane), count, queue)
        queue = add_score_products(block, scores, advance_pointer(sums, lane))
    for run in range(plan.lane_run_count):
        products = _multiply_by_lanes(plan, run, tile, count, scores)
        queue = add_scores(sums, _get_lane_run(plan, run, tile), count, queue, products)


@define_inline
def accumulate_lane_products(
    plan: KernelPlan,
    tile: Pointer,
    count: int,
    information: Pointer,
    products: Pointer,
    queue: Queue,
) -> Queue:
    """Add the products with the score to row 0, and the lower triangle times `information`."""
    stride, weighted = plan.lane_count, get_column(tile, plan.first_scratch_column)
    for first in range(CONSTANT_LANE, plan.lane_stop, BLOCK_SIZE):
        size, left = min(BLOCK_SIZE, plan.lane_stop - first), get_lane_column(tile, first)
        rows = advance_pointer(products, first * stride)
        score_sums, output = advance_pointer(products, first), advance_pointer(rows, first)
        block, scores = (left, size, count, queue), get_column(tile, SCORE)
        queue = add_triangle_products(block, scores, score_sums, information, output, stride)
        for index in range(size if first > CONSTANT_LANE else 0):
            multiply_columns(
                get_column(weighted, index), count, information, get_column(left, index)
            )
        for second in range(CONSTANT_LANE, first, BLOCK_SIZE):
            output, right = advance_pointer(rows, second), get_lane_column(tile, second)
            queue = add_block_products((weighted, size, count, queue), right, output, stride)
    return queue


@define_inline
def accumulate_lane_tables(
    plan: KernelPlan, tile: Pointer, count: int, information: Pointer, tables: Pointer, queue: Queue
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
    plan: KernelPlan,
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
    plan: KernelPlan, run: int, tile: Pointer, count: int, weights: Pointer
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
def _get_lane_run(plan: KernelPlan, run: int, tile: Pointer) -> Run:
    return get_run(plan, run, tile, plan.first_offset_column + plan.runs[run, FIRST_TABLE])


def count_steps(plan: KernelPlan, copy_count: int) -> int:
    """Return how many steps of its queue a whole tile prefetches, with the predictor's steps."""
    block_count = len(range(CONSTANT_LANE, plan.lane_stop, BLOCK_SIZE))
    loop_count = len(plan.runs) + plan.lane_run_count * (plan.lane_count // LANE_COUNT - 1)
    run_count = copy_count * loop_count if copy_count else plan.lane_run_count
    product_count = copy_count * math.comb(block_count + 1, 2) if copy_count else block_count
    run_step_count = count_predictor_steps(plan) + run_count * plan.tile_row_count // LANE_COUNT
    return run_step_count + product_count * plan.tile_row_count // STEP_ROW_COUNT
