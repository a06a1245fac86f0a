"""The constraints that keep a spline monotonic between its boundary knots.

From degree 3 on, a monotonic B-spline curve need not have ordered coefficients. Between two knots,
its derivative is a polynomial that is linear in them, so each position gives one linear constraint.
A curve meets them all if it meets those at the knots and at the polynomials' stationary points.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.polynomial.polynomial import polyder, polyroots, polytrim, polyval
from numpy.typing import NDArray

from fewround.expressions.nodes import Expression
from fewround.expressions.splines import get_pieces
from fewround.protocol.aggregate import FloatArray

CURVE_ROUNDING = 1e-10
_NEGLIGIBLE_SLOPE = 1e-5  # in its standard errors


@dataclass(frozen=True)
class CurveConstraints:
    """Each polynomial of `polynomials @ values` must be non-negative on [0, 1]."""

    polynomials: FloatArray  # by constraint, power and coordinate

    def list_critical_rows(self, values: FloatArray) -> FloatArray:
        """Return a G such that G b >= 0 is necessary for any b, and sufficient for `values`."""
        interior_rows = self.evaluate_local_minima(values)[0]
        rows = np.vstack([self.polynomials[:, 0], self.polynomials.sum(axis=1), interior_rows])
        return np.asarray(rows[(np.abs(rows) >= CURVE_ROUNDING).any(axis=1)])

    def is_feasible(self, values: FloatArray) -> bool:
        margin = CURVE_ROUNDING * np.abs(values).max(initial=0.0)
        return bool((self.list_critical_rows(values) @ values >= -margin).all())

    def list_active_rows(self, values: FloatArray, root: FloatArray) -> FloatArray:
        """Return the G with G b = 0 for each b that is flat wherever the curve of `values` is.

        `root @ root.T` is the covariance of `values`, which gives the scale of a negligible slope.
        """

        def is_negligible(rows: FloatArray) -> NDArray[np.bool_]:
            deviations = np.linalg.norm(rows @ root, axis=-1)
            return np.asarray(np.abs(rows @ values) <= _NEGLIGIBLE_SLOPE * deviations)

        flat_pieces = self.polynomials[is_negligible(self.polynomials).all(axis=1)]
        critical = self.list_critical_rows(values)
        rows = np.vstack([critical[is_negligible(critical)], *flat_pieces])
        return np.asarray(rows[rows.any(axis=1)])

    def evaluate_local_minima(self, values: FloatArray) -> list[FloatArray]:
        """Return the rows of the derivatives of order 0, 1 and 2 at each minimum within (0, 1)."""
        indices, positions = [], []
        for index, derivative in enumerate(polyder(self.polynomials @ values, axis=1)):
            if abs(derivative[0]) < np.abs(derivative[1:]).sum():  # or it has no root in (0, 1)
                for position in _find_ascending_roots(derivative):
                    indices.append(index)
                    positions.append(position)
        selected = self.polynomials[indices].transpose(1, 0, 2)
        column = np.array(positions)[:, None]
        return [polyval(column, polyder(selected, order), tensor=False) for order in range(3)]


def create_slope_polynomials(
    columns: Sequence[Expression], *, constrains_signs: bool
) -> FloatArray:
    """Return `CurveConstraints.polynomials` for a sum of `columns` that never falls.

    With `constrains_signs`, no coefficient may be negative either.
    """
    tables = list(map(get_pieces, columns))  # in each, one piece can cover several intervals of 0
    knots = np.unique(np.concatenate([table[:, 0] for table in tables]))
    pieces = np.stack([x[x[1:, 0].searchsorted(knots, "right"), 1:] for x in tables], axis=-1)
    widths, degree = np.diff(knots), pieces.shape[1] - 1
    scaled = pieces[:-1] * (widths[:, None] ** np.arange(degree + 1))[:, :, None]
    constants = pieces[1:, 0] - scaled.sum(axis=1)  # the jump at a repeated knot
    if constrains_signs:
        constants = np.vstack([constants, np.eye(len(columns))])
    padded = np.pad(constants[:, None], ((0, 0), (0, degree - 1), (0, 0)))
    return np.concatenate([polyder(scaled, axis=1), padded], dtype=np.float64)


def _find_ascending_roots(polynomial: FloatArray) -> list[float]:
    """Return the roots within (0, 1) at which the derivative of `polynomial` is positive."""
    # A tiny leading coefficient makes `polyroots` inexact. A Newton step restores its effect.
    roots = polyroots(polytrim(polynomial, 1e-8 * np.abs(polynomial).max()))
    real_roots = roots.real[roots.imag == 0]
    slopes = polyval(real_roots, polyder(polynomial))
    real_roots = real_roots[slopes > 0]
    real_roots = real_roots - polyval(real_roots, polynomial) / slopes[slopes > 0]
    return [float(root) for root in real_roots if 0 < root < 1]
