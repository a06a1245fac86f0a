"""Adding a tile's weighted cross products of features to the tables of a layout."""

from fewround.kernels.intrinsics import (
    LANE_COUNT,
    Pointer,
    add_first_lanes,
    add_vectors,
    advance_pointer,
    load_transposed,
    locate_rows,
    scale_vectors,
)
from fewround.kernels.jit import define_helper, define_reduction
from fewround.kernels.layout import Plan
from fewround.kernels.tile import COLUMN_STRIDE, FIRST_VARIABLE, SCORE, get_codes, get_column


@define_helper
def accumulate_products(
    plan: Plan, tile: Pointer, count: int, information: Pointer, tables: Pointer
) -> None:
    """Add the products of features, weighted by `information`, and of features with the score."""
    padded_count = -(-count // LANE_COUNT) * LANE_COUNT
    score = get_column(tile, SCORE)
    for row in range(count, padded_count):
        information[row] = score[row] = 0.0
    for lane in range(plan.score_lane + 1):
        weights = score if lane == plan.score_lane else information
        values = get_column(tile, FIRST_VARIABLE + lane % plan.score_lane)
        output = get_column(tile, plan.first_lane_column + lane)
        for row in range(padded_count):
            output[row] = weights[row] * values[row]
    for first in range(0, plan.score_lane + 1, 3):
        for second in range(0, min(first + 1, plan.score_lane), 3):
            _add_lane_block(plan, tile, padded_count, first, second, tables)
    if len(plan.groups):
        for first_lane in range(0, plan.lane_count, LANE_COUNT):
            _scatter_rows(plan, tile, padded_count, first_lane, tables)


@define_reduction
def _add_lane_block(
    plan: Plan, tile: Pointer, count: int, first: int, second: int, tables: Pointer
) -> None:
    """Add the inner products of 3 weighted lanes with 3 variables, which fill 16 registers."""
    left = get_column(tile, plan.first_lane_column + first)
    right = get_column(tile, FIRST_VARIABLE + second)
    s00 = s01 = s02 = s10 = s11 = s12 = s20 = s21 = s22 = 0.0
    for row in range(count):
        x0, x1, x2 = left[row], left[row + COLUMN_STRIDE], left[row + 2 * COLUMN_STRIDE]
        y0, y1, y2 = right[row], right[row + COLUMN_STRIDE], right[row + 2 * COLUMN_STRIDE]
        s00, s01, s02 = s00 + x0 * y0, s01 + x0 * y1, s02 + x0 * y2
        s10, s11, s12 = s10 + x1 * y0, s11 + x1 * y1, s12 + x1 * y2
        s20, s21, s22 = s20 + x2 * y0, s21 + x2 * y1, s22 + x2 * y2
    sums = (s00, s01, s02, s10, s11, s12, s20, s21, s22)
    for index in range(9):
        lane, other = first + index // 3, second + index % 3
        if other <= lane <= plan.score_lane:
            tables[lane * plan.lane_count + other] += sums[index]


@define_helper
def _scatter_rows(plan: Plan, tile: Pointer, count: int, first_lane: int, tables: Pointer) -> None:
    """Add one vector of lanes to each row's cells and, with the first vector, its pairs of cells.

    All tables are updated in one loop: a run of equal codes makes each update wait for the last
    one to the same table, and the other tables fill that time.
    """
    groups = plan.groups
    for row in range(0, count, LANE_COUNT):
        rows = advance_pointer(tile, row)
        lanes = get_column(rows, plan.first_lane_column + first_lane)
        vectors = load_transposed(lanes, COLUMN_STRIDE)
        codes = advance_pointer(get_codes(tile, plan.first_code_column), row)
        for index in range(len(groups)):
            group = groups[index]
            origin = group.table_start - group.first_feature * group.table_stride + first_lane
            table = advance_pointer(tables, origin)
            cells = locate_rows(table, group.table_stride, get_codes(codes, index))
            pair_count = 0 if first_lane else index
            if group.lane == 0:
                add_vectors(cells, vectors)
                for other in range(pair_count):
                    add_first_lanes(cells, vectors, get_codes(codes, other), None)
            else:
                scaled = scale_vectors(vectors, get_column(rows, FIRST_VARIABLE + group.lane))
                add_vectors(cells, scaled)
                for other in range(pair_count):
                    values = get_column(rows, FIRST_VARIABLE + groups[other].lane)
                    add_first_lanes(cells, scaled, get_codes(codes, other), values)
