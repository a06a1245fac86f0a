"""The saturated log-likelihood as a function of the dispersion, on a grid of its logarithm.

For a variance proportional to mean**p, a row's saturated log-likelihood at the dispersion φ is
g(u - log φ) + c, where u = log(weight) + (2 - p) log(response) and c has no φ. Each row's u is
spread over the nearest grid points with the weights of polynomial interpolation. The sum over rows
at every φ of the grid is then one correlation with a table of g, so that the special functions
are evaluated once per point and not once per row and φ.
"""

import functools
import math

import numpy as np
from numpy.typing import NDArray

from fewround.model.families.families import Family
from fewround.protocol.aggregate import FloatArray

POINT_OFFSETS = np.arange(-3, 5)  # the grid points of the polynomial for a value between 0 and 1
POINT_COUNT = len(POINT_OFFSETS)
# The polynomial's coefficients, in increasing degree, are this matrix times the points' values.
INTERPOLATION = np.linalg.inv(np.vander(POINT_OFFSETS.astype(float), increasing=True))
# The largest error of the polynomial, per unit of the difference of order `POINT_COUNT`.
ERROR_FACTOR = float(np.prod(np.abs(POINT_OFFSETS - 0.5))) / math.factorial(POINT_COUNT)

_TABLE_LENGTH = 256
_MINIMUM_SPACING = 2.0**-9
_MAXIMUM_EXPONENT = 600.0


def get_grid_spacing(family: Family) -> float:
    """The Tweedie density has separate peaks as the power nears 1, which need a finer grid."""
    excess = family.parameter - 1.0 if family.parameter_name == "power" else 1.0
    return max(excess / 16, _MINIMUM_SPACING)


def sum_on_grid(
    family: Family, response: FloatArray, weights: FloatArray | None, indices: range
) -> tuple[FloatArray, FloatArray]:
    """Return the saturated log-likelihood and its error, at log φ = index * spacing.

    No weight may be zero, and no response at a boundary.
    """
    positions = np.zeros(1) if weights is None else np.log(weights)
    constant = 0.0
    if family.link == "identity":  # g is linear, so all rows may be at their mean
        positions = positions.mean(keepdims=True)
    else:
        log_response = np.log(response)
        constant = -float(log_response.sum())
        if family.parameter_name == "power":
            positions = positions + (2.0 - family.parameter) * log_response
    sums, errors = _sum_positions(family, positions, indices)
    multiplicity = len(response) // len(positions)
    return multiplicity * sums + constant, multiplicity * errors


def interpolate_maximum(values: FloatArray, best: int) -> tuple[float, float, float]:
    """Return the maximum's offset from the index `best`, its value and its interpolation error."""
    cell = best if values[best + 1] > values[best - 1] else best - 1
    differences = values[cell + POINT_OFFSETS] - values[best]
    polynomial = np.polynomial.Polynomial(INTERPOLATION @ differences)
    candidates = np.append(np.clip(polynomial.deriv().roots().real, 0.0, 1.0), best - cell)
    position = float(candidates[polynomial(candidates).argmax()])
    margin = POINT_COUNT // 2
    difference = np.diff(values[best - margin : best + margin + 1], POINT_COUNT)[0]
    maximum = float(values[best] + polynomial(position))
    return cell + position - best, maximum, ERROR_FACTOR * abs(float(difference))


def _sum_positions(
    family: Family, positions: FloatArray, indices: range
) -> tuple[FloatArray, FloatArray]:
    """Return Σ g(u - log φ) over the values u in `positions`, and its error."""
    scaled = positions / get_grid_spacing(family)
    cells = np.floor(scaled)
    first_cell = int(cells.min())
    moments = _compute_moments((cells - first_cell).astype(np.intp), scaled - cells)
    point_weights = np.zeros(moments.shape[1] + POINT_COUNT - 1)
    for offset, weights in enumerate(INTERPOLATION.T @ moments):
        point_weights[offset : offset + len(weights)] += weights
    start = first_cell + int(POINT_OFFSETS[0]) - indices[-1]
    table = _tabulate_range(family, start, start + len(point_weights) + len(indices))
    sums = _compute_correlation(table[:-1], point_weights)
    errors = ERROR_FACTOR * _compute_correlation(np.abs(np.diff(table, POINT_COUNT)), moments[0])
    return sums[::-1], errors[::-1]


def _compute_correlation(table: FloatArray, weights: FloatArray) -> FloatArray:
    """`np.correlate` makes a BLAS call per element, which may wait for threads each time."""
    windows = np.lib.stride_tricks.sliding_window_view(table, len(weights))
    return np.asarray(np.einsum("ij,j->i", windows, weights))


def _compute_moments(cells: NDArray[np.intp], fractions: FloatArray) -> FloatArray:
    """Return, for each degree below `POINT_COUNT`, the sum of `fractions`**degree in each cell."""
    moments, powers = [], np.ones(len(cells))
    for _ in range(POINT_COUNT):
        moments.append(np.bincount(cells, powers))
        powers *= fractions
    return np.array(moments)


def _tabulate_range(family: Family, start: int, stop: int) -> FloatArray:
    first, last = start // _TABLE_LENGTH, stop // _TABLE_LENGTH
    tables = [_compute_table(family, index) for index in range(first, last + 1)]
    return np.concatenate(tables)[start - first * _TABLE_LENGTH :][: stop - start]


@functools.lru_cache(maxsize=1024)
def _compute_table(family: Family, table_index: int) -> FloatArray:
    points = table_index * _TABLE_LENGTH + np.arange(_TABLE_LENGTH)
    exponents = points * get_grid_spacing(family)
    weights = np.exp(np.where(np.abs(exponents) < _MAXIMUM_EXPONENT, exponents, np.nan))
    return np.asarray(
        family.saturated_function(np.ones(len(points)), weights, 1.0, family.parameter)
    )
