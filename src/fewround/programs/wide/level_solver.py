"""The inverse of the sparse block of the wide parameters, within their linear constraints."""

from functools import lru_cache
from typing import Any

import numpy as np
from scipy import sparse
from scipy.linalg.blas import dgemm

from fewround.kernels.sparse_factors import (
    factorize_matrix,
    invert_selected_entries,
    solve_factorization,
)
from fewround.model.design.wide_terms import IndexArray
from fewround.properties import cached_property
from fewround.protocol.aggregate import FloatArray

SparseMatrix = Any  # a `scipy.sparse.csr_array`

_SMALLEST_PIVOT = 1e-12  # as a share of its diagonal entry


class SingularMatrixError(Exception):
    """A matrix is not positive definite, as far as float64 can tell."""


class _FactorPattern:
    """The order of elimination and the entries of L, for the entries of a symmetric `matrix`."""

    def __init__(self, matrix: SparseMatrix) -> None:
        import qdldl  # most wide models have a diagonal block

        size = matrix.shape[0]
        lower, _, order = qdldl.Solver(
            sparse.csc_matrix(matrix + size * sparse.eye_array(size))
        ).factors()
        lower, self.order, self.ranks = (
            sparse.csc_array(lower),
            order.astype(np.uint32),
            np.argsort(order),
        )
        self.starts, self.rows = lower.indptr.astype(np.uint32), lower.indices.astype(np.uint32)
        counts = np.diff(lower.indptr)
        self.column_length = int(counts.max()) + 1  # the largest, with its diagonal
        self.addend_count = int(np.bincount(lower.indices).max(initial=0)) + 1
        parents = np.append(lower.indices, 0)[lower.indptr[:-2]]
        is_continued = (counts[:-1] == counts[1:] + 1) & (parents == np.arange(1, size))
        self.supernodes = np.flatnonzero(np.r_[True, ~is_continued, True]).astype(np.uint32)
        rows, columns = matrix.tocoo().coords
        self.sources = np.flatnonzero(rows > columns)  # in the data of `matrix`
        self.targets = self.find_entries(rows[self.sources], columns[self.sources])

    def find_entries(self, rows: IndexArray, columns: IndexArray) -> IndexArray:
        """Return the indices in L of some entries of the matrix beside its diagonal."""
        ranks, size = self.ranks[np.array([rows, columns])], len(self.ranks)
        indices = sparse.csc_array(
            (np.arange(len(self.rows)), self.rows, self.starts), (size, size)
        )
        return np.asarray(indices[ranks.max(axis=0), ranks.min(axis=0)]) if len(rows) else rows


@lru_cache(maxsize=2)  # a search for strengths factorizes many matrices of each factor
def _analyze_pattern(starts: bytes, columns: bytes) -> _FactorPattern:
    pointers, indices = np.frombuffer(starts, np.int32), np.frombuffer(columns, np.int32)
    shape = (len(pointers) - 1,) * 2
    return _FactorPattern(sparse.csr_array((np.ones(len(indices)), indices, pointers), shape))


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
        matrix = sparse.csr_array(matrix)
        arrays = (item.astype(np.int32).tobytes() for item in (matrix.indptr, matrix.indices))
        self._pattern = pattern = _analyze_pattern(*arrays)
        values, self._pivots = np.zeros(len(pattern.rows)), self.diagonal[pattern.order]
        values[pattern.targets] = matrix.data[pattern.sources]
        self._lower, self.addend_count = (
            (pattern.starts, pattern.rows, values),
            pattern.addend_count,
        )
        scratch = np.empty(pattern.column_length)
        factorize_matrix(*self._lower, self._pivots, pattern.supernodes, scratch)
        if not (self._pivots > _SMALLEST_PIVOT * self.diagonal[pattern.order]).all():
            raise SingularMatrixError

    def solve(self, matrix: FloatArray) -> FloatArray:
        """Return the inverse times each column of `matrix`."""
        if self.is_diagonal:
            solved = matrix / self._pivots[:, None]
        else:
            solved = np.array(matrix, order="C")
            solve_factorization(*self._lower, self._pivots, self._pattern.order, solved)
        if self._reduction.size:
            products = matrix.T @ self._reduction
            solved = dgemm(-1.0, products, self._reduction.T, 1.0, solved.T, overwrite_c=True).T
        return np.asarray(solved)

    def multiply_root(self, matrix: FloatArray) -> FloatArray:
        """Return R times `matrix`, for an R with R R' equal to the matrix without constraints."""
        scaled = np.sqrt(self._pivots)[:, None] * matrix
        if self.is_diagonal:
            return np.asarray(scaled)
        starts, rows, values = self._lower
        lower = sparse.csc_array((values, rows, starts), (len(scaled),) * 2)
        return np.asarray((scaled + lower @ scaled)[self._pattern.ranks])

    @cached_property
    def _selected_inverse(self) -> tuple[FloatArray, FloatArray]:
        """Without the constraints: the diagonal, and the entries where the factor has one."""
        if self.is_diagonal:
            return 1 / self._pivots, np.zeros(0)
        diagonal, entries = np.empty(len(self._pivots)), np.empty(len(self._lower[2]))
        supernodes, scratch = self._pattern.supernodes, np.empty(self._pattern.column_length**2)
        invert_selected_entries(*self._lower, self._pivots, supernodes, diagonal, entries, scratch)
        return diagonal[self._pattern.ranks], entries

    def compute_inverse_diagonal(self) -> FloatArray:
        return np.asarray(self._selected_inverse[0] - np.square(self._reduction).sum(axis=1))

    def compute_variances(self, mapping: SparseMatrix, start: int) -> FloatArray:
        """Return the variance of each row of `mapping`, whose columns begin at index `start`.

        Its entries are 1, and the matrix has an entry for each two columns of one row.
        """
        (diagonal, entries), span = self._selected_inverse, slice(start, start + mapping.shape[1])
        variances = mapping @ diagonal[span] - np.square(mapping @ self._reduction[span]).sum(1)
        rows, columns = mapping.tocoo().coords
        for offset in range(1, int(np.diff(mapping.indptr).max())):
            if len(first := np.flatnonzero(rows[offset:] == rows[:-offset])):
                pairs = start + columns[first], start + columns[first + offset]
                np.add.at(variances, rows[first], 2 * entries[self._pattern.find_entries(*pairs)])
        return np.asarray(variances)

    def compute_inflation(self) -> float:
        """Return the trace of the inverse of the matrix scaled to a unit diagonal."""
        return float(self._selected_inverse[0] @ self.diagonal)

    def compute_trace(self, part: SparseMatrix, start: int) -> float:
        """Return the trace of the inverse times an addend of the matrix that begins at `start`."""
        (diagonal, entries), rows = self._selected_inverse, slice(start, start + part.shape[0])
        reduction = self._reduction[rows]
        trace = diagonal[rows] @ part.diagonal() - np.vdot(reduction, part @ reduction)
        if (pairs := sparse.triu(part, 1, "coo")).nnz:
            trace += (
                2 * pairs.data @ entries[self._pattern.find_entries(*np.add(pairs.coords, start))]
            )
        return float(trace)
