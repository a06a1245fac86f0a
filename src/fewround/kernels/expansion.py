"""From the tables of feature products to the gradient and Hessian in parameters."""

import numpy as np

from fewround.kernels.intrinsics import advance_pointer, get_pointer
from fewround.kernels.jit import define_inline, define_kernel
from fewround.kernels.layout import Plan
from fewround.protocol.aggregate import FloatArray


def expand_tables(plan: Plan, tables: FloatArray, size: int) -> tuple[FloatArray, FloatArray]:
    """Return the gradient and the Hessian of `size` parameters."""
    gradient, half = np.zeros(size), np.zeros((size, size))
    _expand_tables(plan, tables, np.empty(len(plan.parameter_starts)), gradient, half)
    return gradient, half + half.T


@define_kernel
def _expand_tables(
    plan: Plan, tables: FloatArray, buffer: FloatArray, gradient: FloatArray, half: FloatArray
) -> None:
    """Add each product of two features once to `half`, and half of each feature's square."""
    starts, parameters = get_pointer(plan.parameter_starts), get_pointer(plan.parameters)
    products = get_pointer(buffer)
    for parameter in range(len(gradient)):
        output = advance_pointer(get_pointer(half), parameter * len(gradient))
        first, width = plan.feature_starts[parameter], 0
        for position in range(first, plan.feature_starts[parameter + 1]):
            feature = plan.features[position]
            row_start, width, square_index, score_index = _locate_feature(plan, feature)
            row = advance_pointer(get_pointer(tables), row_start)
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
def _locate_feature(plan: Plan, feature: int) -> tuple[int, int, int, int]:
    """Return where a feature's row starts, and the number of earlier features that it covers.

    Then return the offsets from that start to its square and to its product with the score.
    """
    for index in range(len(plan.groups) - 1, -1, -1):
        group = plan.groups[index]
        if feature >= group.first_feature:
            row_start = group.table_start + (feature - group.first_feature) * group.table_stride
            return row_start, group.first_feature, group.lane, plan.score_lane
    score_index = (plan.score_lane - feature) * plan.lane_stride + feature
    return feature * plan.lane_stride, feature, feature, score_index
