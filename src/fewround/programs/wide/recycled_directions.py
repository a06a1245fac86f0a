"""A preconditioner that learns from the directions of earlier conjugate gradients.

A row with far more information than its levels' priors ties their effects together, which the
completion cannot know. Every solution of a fit must find those slow directions, so the first ones
keep them, as block updates of BFGS. An update is positive definite for any later information.
"""

from collections.abc import Callable
from functools import partial

import numpy as np
from scipy.linalg import solve_triangular

from fewround.protocol.aggregate import FloatArray

Solver = Callable[[FloatArray], FloatArray]

_MAXIMUM_ENTRY_COUNT = 2**21  # of the kept directions, and of those of one solution
_MAXIMUM_DIRECTION_COUNT = 1024  # of one solution; their analysis is cubic
_UPDATE_SHARE = 0.25  # of the free columns, so that later solutions can add what they find
_ACCURATE_RATIO = 1.25  # a direction whose eigenvalue is within this factor of 1 is not kept
_DEPENDENT_EIGENVALUE = 1e-2  # of the normalized directions' products, which are rounded and stale


class RecycledDirections:
    """Vectors have the rows of the smaller block, whose Schur complement is A."""

    def __init__(self) -> None:
        self._directions = self._products = np.zeros(
            (0, 0)
        )  # Z, and A Z at the time of each update
        self._overlaps = np.zeros((0, 0))  # of each update's Z with each later one's A Z

    @property
    def is_empty(self) -> bool:
        return not self._overlaps.size

    def precondition(self, residuals: FloatArray, solve: Solver) -> FloatArray:
        """Return the updated inverse times `residuals`. `solve` applies the initial one."""
        if self.is_empty:
            return solve(residuals)
        divide = partial(solve_triangular, self._overlaps, unit_diagonal=True, check_finite=False)
        coordinates = divide(self._directions.T @ residuals)
        solved = solve(residuals - self._products @ coordinates)
        coordinates = divide(coordinates - self._products.T @ solved, trans="T")
        return np.asarray(solved + self._directions @ coordinates)

    def count_recorded_iterations(self, residuals: FloatArray) -> int:
        """Return how many iterations of a solution for `residuals` may go to `add_directions`."""
        row_count, column_count = residuals.shape
        if self._count_free_columns(row_count) == 0:
            return 0
        return int(min(_MAXIMUM_ENTRY_COUNT // row_count, _MAXIMUM_DIRECTION_COUNT) // column_count)

    def add_directions(self, directions: FloatArray, products: FloatArray, solve: Solver) -> None:
        """Keep the combinations that the present inverse solves worst, by their Ritz values."""
        gram = directions.T @ products
        scales = np.sqrt(np.where(gram.diagonal() > 0, gram.diagonal(), np.inf))
        values, vectors = np.linalg.eigh((gram + gram.T) / 2 / scales / scales[:, None])
        is_independent = values > _DEPENDENT_EIGENVALUE
        basis = vectors[:, is_independent] / np.sqrt(values[is_independent]) / scales[:, None]
        products = products @ basis
        values, vectors = np.linalg.eigh(products.T @ self.precondition(products, solve))
        errors = np.abs(np.log(np.maximum(values, 1e-300)))
        count = min(
            np.sum(errors > np.log(_ACCURATE_RATIO)), self._count_free_columns(len(products))
        )
        if count:
            vectors = vectors[:, np.argsort(-errors)[:count]]
            self._append_update(directions @ (basis @ vectors), products @ vectors)

    def _append_update(self, directions: FloatArray, products: FloatArray) -> None:
        """`directions` are orthonormal in A, and `products` are A times them."""
        count, shape = len(self._overlaps), (len(directions), len(self._overlaps))
        earlier = self._directions.reshape(shape)
        self._overlaps = np.pad(self._overlaps, (0, directions.shape[1]))
        self._overlaps[:count, count:] = earlier.T @ products
        self._directions = np.hstack([earlier, directions])
        self._products = np.hstack([self._products.reshape(shape), products])

    def _count_free_columns(self, row_count: int) -> int:
        return int(_UPDATE_SHARE * (_MAXIMUM_ENTRY_COUNT // row_count - len(self._overlaps)))
