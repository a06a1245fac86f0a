"""The columns of smooth terms, rotated so that each penalty is a weighted sum of squares.

A margin's columns are the eigenvectors of its roughness, the integral of the squared second
derivative over its range taken as 1. The penalties of a tensor product commute, so the products of
those columns diagonalize them all. See journal/smooths.md.
"""

import itertools
import math
from collections.abc import Iterator, Sequence

import numpy as np

from fewround.expressions.nodes import Expression, create_constant
from fewround.model.design.design import Spline
from fewround.protocol.aggregate import FloatArray

_LINE_SQUARED_SLOPE = 12.0  # of a straight line with a mean square of 1 on a range of 1
_GAUSS_POINTS = np.array([[0.5 - 0.5 / math.sqrt(3)], [0.5 + 0.5 / math.sqrt(3)]])


def wrap_argument(argument: Expression, lower: float, upper: float) -> Expression:
    """Return the point from `lower` to `upper` that is whole cycles away from `argument`."""
    start = create_constant(lower)
    offset = Expression("subtract", (argument, start))
    remainder = Expression("remainder", (offset, create_constant(upper - lower)))
    return Expression("add", (remainder, start))


def diagonalize_roughness(
    knots: FloatArray, taylor: FloatArray, is_cyclic: bool
) -> tuple[FloatArray, FloatArray]:
    """Return a rotation of the columns of `taylor`, and each result's roughness, ascending.

    The columns do not span a constant, and their values at the knots are orthonormal. Those of the
    results have a mean square of 1. The axes of `taylor` are the column, the piece and the power.
    """
    widths, pieces = np.diff(knots), taylor[:, None, 1:-1]
    derivatives = 2 * pieces[..., 2] + 6 * pieces[..., 3] * (_GAUSS_POINTS * widths)
    root = derivatives * np.sqrt(widths / 2) * (knots[-1] - knots[0]) ** 1.5
    vectors, values, _ = np.linalg.svd(root.reshape(len(taylor), -1), full_matrices=False)
    scale = math.sqrt(len(taylor) + 1)
    rotation, roughness = scale * vectors.T[::-1], (scale * values[::-1]) ** 2
    if not is_cyclic:
        roughness[0] = 0.0  # a straight line
    trends = rotation @ taylor[:, 1:, 0] @ np.arange(len(knots)) ** 2
    return rotation * np.where(trends < 0, -1.0, 1.0)[:, None], roughness


def list_products(
    margins: Sequence[Spline], has_main_effects: bool
) -> Iterator[tuple[tuple[int, ...], list[Expression], tuple[float, ...]]]:
    """Yield the column numbers, the factors and each margin's roughness of a term's columns.

    A margin's columns count from 1, and 0 stands for the constant.
    """
    choices = (range(0 if has_main_effects else 1, len(item.columns) + 1) for item in margins)
    for numbers in filter(any, itertools.product(*choices)):
        pairs = list(zip(margins, numbers, strict=True))
        yield (
            numbers,
            [margin.columns[number - 1] for margin, number in pairs if number],
            tuple((0.0, *(margin.roughness or ()))[number] for margin, number in pairs),
        )


def combine_roughness(
    margins: Sequence[Spline], numbers: Sequence[int], roughness: Sequence[float]
) -> float:
    """Return the thin plate roughness of a column of `list_products`, over an area taken as 1.

    That is the integral of f_xx² + 2 f_xz² + f_zz², with both numbers in one unit. The squared
    slope of a margin's curve is taken as the root of its roughness, as it is for a sine.
    """
    first, second = (margin.knots[-1] - margin.knots[0] for margin in margins)
    slopes = [
        math.sqrt(value) or _LINE_SQUARED_SLOPE * bool(number)
        for number, value in zip(numbers, roughness, strict=True)
    ]
    ratio = (second / first) ** 2
    return roughness[0] * ratio + 2 * math.prod(slopes) + roughness[1] / ratio
