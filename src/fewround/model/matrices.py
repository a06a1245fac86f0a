"""Symmetric matrices: their packed form, and a decomposition that ignores column units."""

import functools
import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy.linalg.lapack import dpotrf, dpstrf, dtrtri

from fewround.protocol.aggregate import FloatArray

EPSILON = float(np.finfo(np.float64).eps)
# Precise sums have a relative error of up to about 1e-13. Above ALIASING_CONDITION the smallest
# eigenvalue is that error alone; up to MAXIMUM_CONDITION it is accurate to 0.1%.
ALIASING_CONDITION = 1e13
MAXIMUM_CONDITION = 1e10


def get_addend_limit(is_precise: bool) -> int:
    """Return the most addends that a kernel sums without compensation."""
    return 2**7 if is_precise else 2**14


def get_triangle_shape(size: int) -> tuple[int]:
    return (size * (size + 1) // 2,)


@functools.lru_cache(maxsize=8)
def _get_triangle_mask(size: int) -> NDArray[np.bool_]:
    return np.tri(size, dtype=np.bool_)


def pack_triangle(matrix: FloatArray) -> FloatArray:
    return matrix[_get_triangle_mask(len(matrix))]


def unpack_triangle(triangle: FloatArray) -> FloatArray:
    size = math.isqrt(2 * len(triangle))
    matrix = np.empty((size, size))
    matrix[_get_triangle_mask(size)] = triangle
    matrix.T[_get_triangle_mask(size)] = triangle
    return matrix


def multiply_nearly_diagonal(left: FloatArray, right: FloatArray) -> FloatArray:
    """Return `left @ right`, with a dense product only for rows of `left` that need one."""
    diagonal = left.diagonal()
    rows = np.flatnonzero(np.count_nonzero(left, axis=1) > (diagonal != 0))
    product = diagonal[:, None] * right
    product[rows] = left[rows] @ right
    return np.asarray(product)


def invert_nearly_diagonal(matrix: FloatArray) -> FloatArray:
    """Return the inverse, with a dense solution only for the rows that are not diagonal."""
    diagonal = matrix.diagonal()
    is_dense = (np.count_nonzero(matrix, axis=1) > 1) | (diagonal == 0)
    inverse = np.diag(1 / np.where(is_dense, 1.0, diagonal))
    right = np.where(is_dense, inverse[is_dense], -matrix[is_dense] * inverse.diagonal())
    inverse[is_dense] = np.linalg.solve(matrix[np.ix_(is_dense, is_dense)], right)
    return inverse


def transform_symmetric(matrix: FloatArray, basis: FloatArray) -> FloatArray:
    """Return `basis.T @ matrix @ basis` for a `basis` that is nearly diagonal."""
    return multiply_nearly_diagonal(basis.T, multiply_nearly_diagonal(basis.T, matrix).T)


def compute_column_norms(information: FloatArray) -> FloatArray:
    return np.asarray(np.sqrt(np.maximum(information.diagonal(), 0.0)))


def compute_semidefinite_root(matrix: FloatArray, diagonal: FloatArray | None = None) -> FloatArray:
    """Return a square R such that R Rᵀ is `matrix`, without its directions of rounding error.

    If `matrix` is a difference, `diagonal` is the minuend's, which sets the size of that error.
    """
    diagonal = matrix.diagonal() if diagonal is None else diagonal
    scales = np.sqrt(np.where(diagonal > 0, diagonal, np.inf))
    tolerance = len(matrix) * EPSILON / 2
    scaled, root = matrix / scales / scales[:, None], np.zeros_like(matrix)
    if not (scaled.diagonal() > tolerance).any():  # LAPACK accepts any positive first pivot
        return root
    factor, pivots, rank, _ = dpstrf(scaled, tolerance, lower=True)
    root[pivots - 1, :rank] = np.tril(factor)[:, :rank]
    return np.asarray(root * np.where(np.isinf(scales), 0.0, scales)[:, None])


def compute_restriction(transform: FloatArray, indices: Sequence[int]) -> FloatArray:
    """Return the C for which C x = 0 exactly if `(transform @ x)[indices]` = 0.

    Its columns `indices` are the identity. The rows of `transform` are nearly dependent for the raw
    powers of a year, and those of C are not.
    """
    rows = transform[indices]
    restriction = np.asarray(np.linalg.solve(rows[:, indices], rows), np.float64)
    restriction[:, indices] = np.eye(len(indices))
    return restriction


class Decomposition:
    """A symmetric matrix scaled to a unit diagonal.

    Cholesky's factor serves if it proves the matrix well conditioned. The eigendecomposition,
    which takes eight times as long, is computed only otherwise.
    """

    def __init__(self, matrix: FloatArray) -> None:
        diagonal = matrix.diagonal()
        self._scales = np.sqrt(np.where(diagonal > 0, diagonal, 1.0))
        self._matrix = matrix / self._scales / self._scales[:, None]
        root = _invert_cholesky_factor(self._matrix)
        # The Frobenius norm and the trace of the inverse bound the extreme eigenvalues.
        bound = math.inf if root is None else np.linalg.norm(self._matrix) * np.vdot(root, root)
        if root is None or not bound <= MAXIMUM_CONDITION:
            eigenvalues, eigenvectors = np.linalg.eigh(self._matrix)
            floor = max(float(eigenvalues[-1]), 1.0) / ALIASING_CONDITION
            root = eigenvectors / np.sqrt(np.maximum(eigenvalues, floor))
            bound = _divide_extremes(eigenvalues)
        # At least the condition number; equal to it above MAXIMUM_CONDITION, and infinite unless
        # the matrix is positive definite.
        self.condition_bound = float(bound)
        self.condition_limit = MAXIMUM_CONDITION
        # R such that R Rᵀ is the inverse; eigenvalues at rounding level are raised.
        self.inverse_root: FloatArray = root / self._scales[:, None]

    @property
    def is_well_conditioned(self) -> bool:
        return self.condition_bound <= self.condition_limit

    def compute_condition_number(self) -> float:
        return _divide_extremes(np.linalg.eigvalsh(self._matrix))

    def solve(self, vector: FloatArray) -> FloatArray:
        return self.inverse_root @ (vector @ self.inverse_root)

    def compute_inverse_diagonal(self) -> FloatArray:
        return np.asarray(np.einsum("ij,ij->i", self.inverse_root, self.inverse_root))

    def find_dependent_columns(self, condition_limit: float) -> list[int]:
        """Return the columns of the combinations whose eigenvalue exceeds `condition_limit`."""
        eigenvalues, eigenvectors = np.linalg.eigh(self._matrix)
        is_small = eigenvalues * condition_limit <= eigenvalues[-1]
        loadings = np.linalg.norm(eigenvectors[:, is_small], axis=1)
        return [int(index) for index in np.flatnonzero(loadings > 1e-3)]


def _invert_cholesky_factor(matrix: FloatArray) -> FloatArray | None:
    """Return R such that R Rᵀ is the inverse of `matrix`, or None if it has no Cholesky factor."""
    factor, error_code = dpotrf(matrix.T, lower=True)  # LAPACK reads columns
    if error_code:
        return None
    inverse, error_code = dtrtri(factor, lower=True, overwrite_c=True)
    return None if error_code else np.asarray(inverse.T)


def _divide_extremes(eigenvalues: NDArray[Any]) -> float:
    smallest, largest = float(eigenvalues[0]), float(eigenvalues[-1])
    return largest / smallest if smallest > 0 else math.inf
