"""The operator `spline`: a piecewise polynomial of one number.

Its constants are the degree and then, for each piece, its start and its coefficients in ascending
powers of `x - start`. A piece ends where the next starts, and the first has no lower end.
"""

from collections.abc import Sequence

import numpy as np

from fewround.columns.operations import NUMERIC_KINDS
from fewround.expressions.nodes import Expression
from fewround.expressions.operands import (
    Array,
    apply_function,
    index_narrow_integers,
    require_kinds,
)
from fewround.jit import define_allocating_kernel
from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.rows import Column

MAXIMUM_SPLINE_DEGREE = 5
_CHUNK_ROW_COUNT = 1024  # every piece reads a chunk while it is in the first-level cache


def create_spline_expression(argument: Expression, pieces: FloatArray) -> Expression:
    """Return the spline with a row of `pieces` for each piece. Runs of zero pieces are merged."""
    is_nonzero = np.count_nonzero(pieces[:, 1:], axis=1) > 0
    kept = pieces[is_nonzero | np.append(True, is_nonzero[:-1])]
    return Expression("spline", (argument,), (pieces.shape[1] - 2, *kept.ravel().tolist()))


def has_whole_pieces(constants: Sequence[Label]) -> bool:
    degree = constants[0] if constants else None
    if type(degree) is not int or not 0 <= degree <= MAXIMUM_SPLINE_DEGREE:
        return False
    return len(constants) > 1 and (len(constants) - 1) % (degree + 2) == 0


def get_pieces(expression: Expression) -> FloatArray:
    constants = np.array(expression.constants, np.float64)
    return constants[1:].reshape(-1, int(constants[0]) + 2)


def evaluate_spline(expression: Expression, values: Array) -> FloatArray:
    results = np.array(values, np.float64)
    apply_spline(expression, results.reshape(-1))
    return results


def apply_spline(expression: Expression, values: FloatArray) -> None:
    """Replace each of `values` by the spline's value at it."""
    _apply_pieces(get_pieces(expression), values)


def compute_spline(expression: Expression, operands: list[Column]) -> Column:
    require_kinds(expression, operands, NUMERIC_KINDS, "a number")
    operand = index_narrow_integers(operands[0])
    return apply_function("float", lambda values: evaluate_spline(expression, values), [operand])


@define_allocating_kernel
def _apply_pieces(pieces: FloatArray, values: FloatArray) -> None:
    """Each piece overwrites the rows from its start on, in a loop that LLVM vectorizes."""
    points, padded = np.empty(_CHUNK_ROW_COUNT), np.zeros(MAXIMUM_SPLINE_DEGREE + 2)
    for first in range(0, len(values), _CHUNK_ROW_COUNT):
        output = values[first : first + _CHUNK_ROW_COUNT]
        for row in range(len(output)):
            points[row] = output[row]
        for index in range(len(pieces)):
            for position in range(pieces.shape[1]):
                padded[position] = pieces[index, position]
            start, c0, c1, c2 = padded[0], padded[1], padded[2], padded[3]
            c3, c4, c5 = padded[4], padded[5], padded[6]
            lower = start if index else -np.inf
            if c1 == c2 == c3 == c4 == c5 == 0:  # the outer pieces of most columns
                for row in range(len(output)):
                    earlier = output[row]
                    output[row] = earlier if points[row] < lower else c0
                continue
            for row in range(len(output)):
                point, earlier = points[row], output[row]
                x = point - start
                value = c0 + x * (c1 + x * (c2 + x * (c3 + x * (c4 + x * c5))))
                output[row] = earlier if point < lower else value


def compile_splines() -> None:
    evaluate_spline(Expression("spline", (), (0, 0.0, 0.0)), np.zeros(1))
