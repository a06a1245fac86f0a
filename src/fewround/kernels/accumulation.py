"""Adding a tile's weighted cross products of features to the tables of a layout."""

from fewround.kernels.intrinsics import Pointer, advance_pointer
from fewround.kernels.jit import define_inline
from fewround.kernels.layout import Plan
from fewround.kernels.prefetching import Queue
from fewround.kernels.tile import FIRST_VARIABLE, SCORE, TILE_ROW_COUNT, get_codes, get_column
from fewround.kernels.vector_ir import LANE_COUNT
from fewround.kernels.vectors import (
    BLOCK_SIZE,
    add_inner_products,
    add_leading_groups,
    add_products,
    add_scalars,
    add_vectors,
    load_addresses,
    load_scalars,
    load_transposed,
    locate_rows,
    multiply_columns,
    prefetch_lines,
    scale_vectors,
)


@define_inline
def accumulate_products(
    plan: Plan, tile: Pointer, count: int, information: Pointer, tables: Pointer, queue: Queue
) -> Queue:
    """Add the products of features weighted by `information`, and of features with the score."""
    groups, variables = plan.groups, get_column(tile, FIRST_VARIABLE)
    lanes, codes = get_column(tile, plan.first_lane_column), get_codes(tile, plan.first_code_column)
    addresses = get_column(tile, plan.first_code_column + len(groups))
    for lane in range(plan.score_lane):
        multiply_columns(get_column(lanes, lane), count, information, get_column(variables, lane))
    multiply_columns(get_column(lanes, plan.score_lane), count, get_column(tile, SCORE), variables)
    for first in range(0, plan.score_lane + 1, BLOCK_SIZE):
        for second in range(0, min(first + 1, plan.score_lane), BLOCK_SIZE):
            output = advance_pointer(tables, first * plan.lane_stride + second)
            left, right = get_column(lanes, first), get_column(variables, second)
            add_inner_products(output, count, left, right, plan.lane_stride)
            queue = prefetch_lines(queue)
    for index in range(len(groups)):
        group = groups[index]
        table = advance_pointer(
            tables, group.table_start - group.first_feature * group.table_stride
        )
        output = get_column(addresses, index)
        locate_rows(output, count, table, get_codes(codes, index), group.table_stride)
    # The inner loops run over tables: an update waits for the last one to the same cell, and the
    # other tables fill that time.
    for first_lane in range(0, plan.lane_count if len(groups) else 0, LANE_COUNT):
        for row in range(0, count, LANE_COUNT):
            _add_cells_by_lanes(
                plan, advance_pointer(tile, row), advance_pointer(codes, row), first_lane
            )
            queue = prefetch_lines(queue)
    for row in range(0, count if len(groups) > plan.leading_count else 0, LANE_COUNT):
        _add_cells_by_cells(plan, advance_pointer(tile, row), advance_pointer(codes, row))
    return queue


@define_inline
def _add_cells_by_lanes(plan: Plan, rows: Pointer, codes: Pointer, first_lane: int) -> None:
    """Add one vector of weighted lanes to the cells of each of `LANE_COUNT` rows.

    With the first vector, also add the pairs of cells of the leading groups.
    """
    vectors = load_transposed(get_column(rows, plan.first_lane_column + first_lane))
    leading_count = 0 if first_lane else plan.leading_count
    addresses = get_column(rows, plan.first_code_column + len(plan.groups))
    add_leading_groups(addresses, codes, vectors, leading_count)
    for index in range(leading_count, len(plan.groups)):
        cells = load_addresses(get_column(addresses, index))
        lane = plan.groups[index].lane
        if lane == 0:
            add_vectors(cells, first_lane, vectors)
        else:
            scaled = scale_vectors(vectors, get_column(rows, FIRST_VARIABLE + lane))
            add_vectors(cells, first_lane, scaled)


@define_inline
def _add_cells_by_cells(plan: Plan, rows: Pointer, codes: Pointer) -> None:
    """Add the weight of each of `LANE_COUNT` rows to its remaining pairs of cells."""
    for index in range(plan.leading_count, len(plan.groups)):
        cells = load_addresses(get_column(rows, plan.first_code_column + len(plan.groups) + index))
        weights = load_scalars(get_column(rows, plan.first_lane_column + plan.groups[index].lane))
        for other in range(index):
            lane = plan.groups[other].lane
            if lane == 0:
                add_scalars(cells, get_codes(codes, other), weights)
            else:
                values = get_column(rows, FIRST_VARIABLE + lane)
                add_products(cells, get_codes(codes, other), weights, values)


def count_steps(plan: Plan) -> int:
    """Return how many times `accumulate_products` calls `prefetch_lines` for a whole tile."""
    firsts = range(0, plan.score_lane + 1, BLOCK_SIZE)
    block_count = sum(min(first, plan.score_lane - 1) // BLOCK_SIZE + 1 for first in firsts)
    loop_count = plan.lane_count // LANE_COUNT if len(plan.groups) else 0
    return block_count + loop_count * TILE_ROW_COUNT // LANE_COUNT
