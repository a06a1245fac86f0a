"""Symmetric matrices: their packed form, and a decomposition that ignores column units."""

import functools
import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fewround.protocol.aggregate import FloatArray

# Sums over many rows have a relative error of up to about 1e-13. Above ALIASING_CONDITION the
# smallest eigenvalue is that error alone; up to MAXIMUM_CONDITION it is accurate to 0.1%.
ALIASING_CONDITION = 1e13
MAXIMUM_CONDITION = 1e10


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


@dataclass(frozen=True, slots=True)
class Decomposition:
    """The eigendecomposition of a symmetric matrix after scaling it to a unit diagonal."""

    scales: FloatArray
    eigenvalues: FloatArray  # ascending
    eigenvectors: FloatArray

    @property
    def condition_number(self) -> float:
        """Infinite unless the matrix is positive definite."""
        smallest, largest = float(self.eigenvalues[0]), float(self.eigenvalues[-1])
        return largest / smallest if smallest > 0 else math.inf

    @property
    def is_well_conditioned(self) -> bool:
        return self.condition_number <= MAXIMUM_CONDITION

    def compute_inverse_root(self) -> FloatArray:
        """Return R such that R Rᵀ is the inverse; eigenvalues at rounding level are raised."""
        floor = max(float(self.eigenvalues[-1]), 1.0) / ALIASING_CONDITION
        root = self.eigenvectors / np.sqrt(np.maximum(self.eigenvalues, floor))
        return np.asarray(root / self.scales[:, None])

    def solve(self, vector: FloatArray) -> FloatArray:
        root = self.compute_inverse_root()
        return root @ (vector @ root)

    def find_dependent_columns(self, condition_limit: float) -> list[int]:
        """Return the columns of the combinations whose eigenvalue exceeds `condition_limit`."""
        is_small = self.eigenvalues * condition_limit <= self.eigenvalues[-1]
        loadings = np.linalg.norm(self.eigenvectors[:, is_small], axis=1)
        return [int(index) for index in np.flatnonzero(loadings > 1e-3)]


def decompose_matrix(matrix: FloatArray) -> Decomposition:
    diagonal = matrix.diagonal()
    scales = np.sqrt(np.where(diagonal > 0, diagonal, 1.0))
    eigenvalues, eigenvectors = np.linalg.eigh(matrix / scales / scales[:, None])
    return Decomposition(scales, eigenvalues, eigenvectors)
