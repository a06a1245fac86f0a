"""Linear constraints that keep a spline monotonic between its boundary knots.

From degree 3 on, a monotonic B-spline curve need not have ordered coefficients. Its derivative is
within the range of its Bernstein coefficients on any interval, and these approach the derivative's
values with the square of the interval's length. So the constraints are those of short intervals.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.polynomial.polynomial import polyder, polyval

from fewround.expressions.nodes import Expression
from fewround.expressions.splines import get_pieces
from fewround.protocol.aggregate import FloatArray

_SUBINTERVAL_COUNT = 1024  # between two knots
_VALUE_LIMIT = (
    2**21
)  # of the constraints; a spline with more than 27 columns has fewer subintervals


def create_curve_constraints(columns: Sequence[Expression]) -> FloatArray:
    """Return a G such that the sum of `columns` times b never falls if G b >= 0."""
    tables = list(map(get_pieces, columns))  # in each, one piece can cover several intervals of 0
    knots = np.unique(np.concatenate([table[:, 0] for table in tables]))
    pieces = np.stack([x[x[1:, 0].searchsorted(knots, "right"), 1:] for x in tables], axis=-1)
    widths, degree = np.diff(knots), pieces.shape[1] - 1
    count = min(_VALUE_LIMIT // (len(widths) * degree * len(columns)) or 1, _SUBINTERVAL_COUNT)
    rows = []
    for polynomials, following, width in zip(pieces[:-1], pieces[1:, 0], widths, strict=True):
        starts, length = np.linspace(0.0, width, count, endpoint=False, retstep=True)
        taylor = [
            polyval(starts, polyder(polynomials, k + 1)).T * length**k / math.factorial(k)
            for k in range(degree)
        ]
        rows += [
            sum(math.comb(j, k) / math.comb(degree - 1, k) * taylor[k] for k in range(j + 1))
            * width
            for j in range(degree)
        ]
        rows.append(following - polyval(width, polynomials))  # the jump at a repeated knot
    return np.vstack(rows)
