"""The columns of `bs` and `cr` for given knots, as `formulaic` defines them."""

import math

import numpy as np
from numpy.polynomial.polynomial import polyder, polyroots

from fewround.expressions.nodes import Expression
from fewround.expressions.splines import create_spline_expression, evaluate_spline, get_pieces
from fewround.model.design.design import SplineOptions
from fewround.protocol.aggregate import FloatArray

_ROUNDING_MARGIN = 1e-9  # relative to a column's largest magnitude


def create_spline_columns(
    argument: Expression,
    options: SplineOptions,
    knots: FloatArray,
    column_sums: FloatArray | None = None,
) -> tuple[Expression, ...]:
    """Return columns that add up to 1, or with their `column_sums`, one fewer of mean zero."""
    from scipy.interpolate import BSpline, CubicSpline  # 0.3 s, which other models do not need

    degree = options.degree
    if options.function == "bs":
        identity = np.eye(len(knots) + degree - 1)
        curves = BSpline(np.pad(knots, degree, "edge"), identity, degree)
        outer_degree = degree if options.extrapolation == "extend" else 0
    else:
        curves = CubicSpline(knots, np.eye(len(knots)), bc_type="natural")
        outer_degree = 1 if options.extrapolation == "extend" else 0
    starts = np.append(knots[0], np.unique(knots))
    # The axes are the column, the piece and the power.
    taylor = np.transpose([curves(starts, k) / math.factorial(k) for k in range(degree + 1)])
    taylor[:, [0, -1], outer_degree + 1 :] = 0.0
    if column_sums is not None:
        rotation = np.linalg.qr(column_sums[:, None], mode="complete")[0][:, 1:]
        taylor = np.tensordot(rotation.T, taylor, 1)
    return tuple(create_spline_expression(argument, np.c_[starts, item]) for item in taylor)


def find_spline_range(column: Expression, minimum: float, maximum: float) -> tuple[float, float]:
    """Return bounds on `column` for every argument from `minimum` to `maximum`."""
    pieces = get_pieces(column)
    starts = pieces[:, 0]
    points = [np.array([minimum, maximum]), starts, np.nextafter(starts, -np.inf)]
    for start, *coefficients in pieces:
        if any(coefficients[2:]):
            points.append(start + polyroots(polyder(coefficients)).real)
    values = evaluate_spline(column, np.clip(np.concatenate(points), minimum, maximum))
    margin = _ROUNDING_MARGIN * float(np.abs(values).max())
    return float(values.min()) - margin, float(values.max()) + margin
