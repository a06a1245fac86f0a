"""The inverse of the sparse block of the wide parameters, within their linear constraints."""

from functools import cached_property
from typing import Any

import numpy as np
from scipy import sparse

from fewround.kernels.sparse_factors import invert_selected_entries, solve_factorization
from fewround.protocol.aggregate import FloatArray

SparseMatrix = Any  # a `scipy.sparse.csr_array`

_SMALLEST_PIVOT = 1e-12  # as a share of its diagonal entry


class SingularMatrixError(Exception):
    """A matrix is not positive definite, as far as float64 can tell."""


class LevelSolver:
    """A positive definite `matrix`, restricted to the vectors orthogonal to `constraints`."""

    def __init__(self, matrix: SparseMatrix, constraints: FloatArray | None = None) -> None:
        """`constraints` has a column for each."""
        self.diagonal = self._pivots = matrix.diagonal()
        if not (self.diagonal > 0).all():
            raise SingularMatrixError
        self.is_diagonal = matrix.nnz == len(self.diagonal)
        self.addend_count = 1  # of the longest sum in the factorization
        if not self.is_diagonal:
            self._factorize_matrix(matrix)
        self.log_determinant = float(np.log(self._pivots).sum())
        # The constraints subtract `_reduction @ _reduction.T` from the inverse.
        self._reduction = np.zeros((len(self.diagonal), 0))
        if constraints is not None and constraints.size:
            solved = self.solve(constraints)
            root = np.linalg.cholesky(constraints.T @ solved)
            self._reduction = solved @ np.linalg.inv(root).T
            self.log_determinant += 2 * float(np.log(root.diagonal()).sum())

    def _factorize_matrix(self, matrix: SparseMatrix) -> None:
        import qdldl  # most wide models have a diagonal block

        try:
            lower, pivots, order = qdldl.Solver(sparse.csc_matrix(matrix)).factors()
        except RuntimeError:
            raise SingularMatrixError from None
        if not (pivots > _SMALLEST_PIVOT * self.diagonal[order]).all():
            raise SingularMatrixError
        lower = sparse.csc_array(lower)
        self._lower = lower.indptr.astype(np.uint32), lower.indices.astype(np.uint32), lower.data
        self._pivots, self._order, self._ranks = np.array(pivots), order, np.argsort(order)
        self.addend_count = int(np.bincount(lower.indices).max(initial=0)) + 1

    def solve(self, matrix: FloatArray) -> FloatArray:
        """Return the inverse times each column of `matrix`."""
        if self.is_diagonal:
            solved = matrix / self._pivots[:, None]
        else:
            solved = np.ascontiguousarray(matrix[self._order])
            solve_factorization(*self._lower, self._pivots, solved)
            solved = solved[self._ranks]
        if self._reduction.size:
            solved -= self._reduction @ (self._reduction.T @ matrix)
        return np.asarray(solved)

    def multiply_root(self, matrix: FloatArray) -> FloatArray:
        """Return R times `matrix`, for an R with R R' equal to the matrix without constraints."""
        scaled = np.sqrt(self._pivots)[:, None] * matrix
        if self.is_diagonal:
            return np.asarray(scaled)
        starts, rows, values = self._lower
        lower = sparse.csc_array((values, rows, starts), (len(scaled),) * 2)
        return np.asarray((scaled + lower @ scaled)[self._ranks])

    @cached_property
    def _selected_inverse(self) -> tuple[FloatArray, FloatArray]:
        """Without the constraints: the diagonal, and the entries where the factor has one."""
        if self.is_diagonal:
            return 1 / self._pivots, np.zeros(0)
        diagonal, entries = np.empty(len(self._pivots)), np.empty(len(self._lower[2]))
        scratch = np.zeros((len(diagonal), 2))
        invert_selected_entries(*self._lower, self._pivots, diagonal, entries, scratch)
        return diagonal[self._ranks], entries

    def compute_inverse_diagonal(self) -> FloatArray:
        return np.asarray(self._selected_inverse[0] - np.square(self._reduction).sum(axis=1))

    def compute_inflation(self) -> float:
        """Return the trace of the inverse of the matrix scaled to a unit diagonal."""
        return float(self._selected_inverse[0] @ self.diagonal)

    def compute_trace(self, part: SparseMatrix, start: int) -> float:
        """Return the trace of the inverse times an addend of the matrix that begins at `start`."""
        (diagonal, entries), rows = self._selected_inverse, slice(start, start + part.shape[0])
        reduction = self._reduction[rows]
        trace = diagonal[rows] @ part.diagonal() - np.vdot(reduction, part @ reduction)
        if (pairs := sparse.triu(part, 1, "coo")).nnz:
            ranks = self._ranks[start + np.array(pairs.coords)]
            inverse = sparse.csc_array((entries, *self._lower[1::-1]), (len(diagonal),) * 2)
            trace += 2 * pairs.data @ inverse[ranks.max(axis=0), ranks.min(axis=0)]
        return float(trace)
