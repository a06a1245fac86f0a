"""From the tables of feature products to the gradient and Hessian in parameters."""

import numpy as np
from numpy.typing import NDArray

from fewround.jit import define_inline, define_kernel
from fewround.kernels.intrinsics import Pointer, advance_pointer, get_pointer
from fewround.kernels.pass_plan import (
    FIRST_FEATURE,
    GROUP_LANE,
    MARGIN_START,
    Expansion,
    KernelPlan,
    PassPlan,
)
from fewround.kernels.tile import SCORE_LANE
from fewround.protocol.aggregate import FloatArray


def expand_tables(pass_plan: PassPlan, tables: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the gradient and the Hessian."""
    size, product_count = pass_plan.parameter_count, pass_plan.kernel.lane_count**2
    gradient, half = np.zeros(size), np.zeros((size, size))
    margins = np.zeros(pass_plan.margin_size)
    margins[:product_count] = tables[:product_count]
    _reduce_tables(pass_plan.expansion.reductions, tables, margins)
    buffer = np.empty(len(pass_plan.expansion.parameter_starts))
    _expand_margins(pass_plan.kernel, pass_plan.expansion, margins, buffer, gradient, half)
    del margins  # as large as the Hessian
    return gradient, half + half.T


@define_kernel
def _reduce_tables(reductions: NDArray[np.intp], tables: FloatArray, margins: FloatArray) -> None:
    for index in range(len(reductions)):
        fields = advance_pointer(get_pointer(reductions), index * reductions.shape[1])
        source, stride = advance_pointer(get_pointer(tables), fields[0]), fields[1]
        column_count, inner_count = fields[5], fields[6]
        for _ in range(fields[2]):
            for row in range(fields[3]):
                output = advance_pointer(get_pointer(margins), fields[7] + row * fields[8])
                for _ in range(fields[4]):
                    _add_row_sums(output, source, stride, column_count, inner_count)
                    source = advance_pointer(source, stride * column_count * inner_count)


@define_inline
def _add_row_sums(
    output: Pointer, source: Pointer, stride: int, row_count: int, column_count: int
) -> None:
    if stride == 1 and column_count == 1:  # a loop that LLVM vectorizes
        for row in range(row_count):
            output[row] += source[row]
        return
    for row in range(row_count):
        total = 0.0
        for column in range(column_count):
            total += source[(row * column_count + column) * stride]
        output[row] += total


@define_kernel
def _expand_margins(
    plan: KernelPlan,
    expansion: Expansion,
    margins: FloatArray,
    buffer: FloatArray,
    gradient: FloatArray,
    half: FloatArray,
) -> None:
    """Add each product of two features once to `half`, and half of each feature's square."""
    starts, parameters = get_pointer(expansion.parameter_starts), get_pointer(expansion.parameters)
    products = get_pointer(buffer)
    for parameter in range(len(gradient)):
        output = advance_pointer(get_pointer(half), parameter * len(gradient))
        first, width = expansion.feature_starts[parameter], 0
        for position in range(first, expansion.feature_starts[parameter + 1]):
            feature = expansion.features[position]
            row_start, width, square_index, score_index = _locate_feature(plan, feature)
            row = advance_pointer(get_pointer(margins), row_start)
            gradient[parameter] += row[score_index]
            for index in range(starts[feature], starts[feature + 1]):
                output[parameters[index]] += 0.5 * row[square_index]
            # The features of a parameter are in one group, so their rows have the same width.
            for column in range(width):
                products[column] = row[column] + (products[column] if position > first else 0.0)
        for column in range(width):
            for index in range(starts[column], starts[column + 1]):
                output[parameters[index]] += products[column]


@define_inline
def _locate_feature(plan: KernelPlan, feature: int) -> tuple[int, int, int, int]:
    """Return where a feature's row starts, and the number of earlier features that it covers.

    Then return the offsets from that start to its square and to its product with the score.
    """
    for index in range(len(plan.groups) - 1, -1, -1):
        width = plan.groups[index, FIRST_FEATURE]
        if feature >= width:
            row_start = plan.groups[index, MARGIN_START] + (feature - width) * width
            return row_start, width, plan.groups[index, GROUP_LANE], SCORE_LANE
    row_start = feature * plan.lane_count  # the products with the score are in row 0
    return row_start, feature, feature, feature - row_start
