"""From the tables of feature products to the gradient and Hessian in parameters."""

import numpy as np

from fewround.kernels.intrinsics import Pointer, advance_pointer, get_pointer
from fewround.kernels.jit import define_helper, define_kernel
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
    features, feature_starts = get_pointer(plan.features), get_pointer(plan.feature_starts)
    total, size = get_pointer(buffer), len(gradient)
    for parameter in range(size):
        output = advance_pointer(get_pointer(half), parameter * size)
        first, stop = feature_starts[parameter], feature_starts[parameter + 1]
        if first == stop:
            continue
        feature = features[first]
        if feature < plan.lane_count:
            row = advance_pointer(get_pointer(tables), feature * plan.lane_count)
            gradient[parameter] = tables[plan.score_lane * plan.lane_count + feature]
            _spread_products(starts, parameters, row, feature, output)
            for index in range(starts[feature], starts[feature + 1]):
                output[parameters[index]] += 0.5 * row[feature]
            continue
        group_index = 0
        while feature >= plan.groups[group_index].first_feature + plan.groups[group_index].cell_count:
            group_index += 1
        group = plan.groups[group_index]
        width = group.first_feature
        for column in range(width):
            total[column] = 0.0
        for position in range(first, stop):
            feature = features[position]
            offset = group.table_start + (feature - width) * group.table_stride
            row = advance_pointer(get_pointer(tables), offset)
            for column in range(width):
                total[column] += row[column]
            for index in range(starts[feature], starts[feature + 1]):
                output[parameters[index]] += 0.5 * row[group.lane]
        gradient[parameter] = total[plan.score_lane]
        _spread_products(starts, parameters, total, width, output)


@define_helper
def _spread_products(
    starts: Pointer, parameters: Pointer, products: Pointer, count: int, output: Pointer
) -> None:
    """Add the product with each of the first `count` features to that feature's parameters."""
    for feature in range(count):
        for index in range(starts[feature], starts[feature + 1]):
            output[parameters[index]] += products[feature]
