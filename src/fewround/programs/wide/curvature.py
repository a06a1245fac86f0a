"""The penalized information of a wide model: a sparse block G of levels with a dense border W.

Eliminating the levels leaves the Schur complement T = A - W'G⁻¹W of the dense block A, so that a
solution costs levels * dense². With two factors, the *completion* B A⁻¹ C' of their borders B and
C stands for the cross table. The inverse is then the sum of the one-factor inverses, less A⁻¹.
"""

from collections.abc import Sequence

import numpy as np
from scipy import linalg, sparse
from scipy.linalg.lapack import dpotrf, dtrtri

from fewround.programs.wide.level_solver import LevelSolver, SingularMatrixError, SparseMatrix
from fewround.properties import cached_property
from fewround.protocol.aggregate import FloatArray

# Of the inverse of a Schur complement that is scaled like A. A larger one is rounding error.
MAXIMUM_INFLATION = 1e12
_SPARSE_WIDTH = 200  # from here on, a sparse product is faster at a density of up to 2%


class DependentColumnsError(SingularMatrixError):
    """`matrix` is a singular Schur complement, scaled by the diagonal of its minuend."""

    def __init__(self, matrix: FloatArray) -> None:
        self.matrix = matrix


class BorderedMatrix:
    """The matrix of the dense parameters and of those in `parameters`.

    `border` may have further columns, which have a zero right side and a symmetric `corner` with
    `negative_count` negative eigenvalues. Eliminating them adds a matrix of low rank to G.
    """

    def __init__(
        self,
        corner: FloatArray,
        scales: FloatArray,
        border: FloatArray,
        solver: LevelSolver,
        parameters: slice,
        negative_count: int = 0,
    ) -> None:
        self.solver, self.parameters = solver, parameters
        self._corner, self._border = corner, border
        self._solved = solver.solve(border)
        self._gram = _multiply_columns(border, self._solved)
        self.inverse, determinant = invert_corner(corner - self._gram, scales, negative_count)
        self.log_determinant = determinant + solver.log_determinant
        self.dense_inflation = float(self.inverse.diagonal() @ scales**2)

    @property
    def level_inflation(self) -> float:
        """Bounds u'G u over the matrix's own quadratic form, for the level parameters u."""
        return 1 + float(np.vdot(self.inverse, self._gram))

    def add_solution(self, matrix: FloatArray, dense_count: int, output: FloatArray) -> None:
        levels = matrix[self.parameters]
        reduced = -(self._solved.T @ levels)
        reduced[:dense_count] += matrix[:dense_count]
        corner = self.inverse @ reduced
        output[:dense_count] += corner[:dense_count]
        output[self.parameters] += self.solver.solve(levels) - self._solved @ corner

    def solve_levels(self, levels: FloatArray) -> FloatArray:
        """Return the levels' part of the solutions for right sides that have no dense part."""
        corner = self.inverse @ (self._solved.T @ levels)
        return np.asarray(self.solver.solve(levels) + self._solved @ corner)

    def multiply_root(self, matrix: FloatArray) -> FloatArray:
        """Return R times `matrix`, for an R with R R' = G - W A⁻¹ W'. A must be definite."""
        values, vectors = self._eigenpairs
        product = self.solver.multiply_root(matrix)
        shares = 1 / (1 + np.sqrt(np.maximum(1 - values, 0.0)))
        weights = vectors * shares @ (vectors.T @ (self._solved.T @ product))
        return np.asarray(product - self._border @ weights)

    @cached_property
    def _eigenpairs(self) -> tuple[FloatArray, FloatArray]:
        """Of W'G⁻¹W relative to A."""
        values, vectors = linalg.eigh(self._gram, self._corner)
        return values, vectors

    @cached_property
    def level_diagonal(self) -> FloatArray:
        """Of the inverse."""
        low_rank = np.einsum("ij,ij->i", self._solved @ self.inverse, self._solved)
        return np.asarray(self.solver.compute_inverse_diagonal() + low_rank)

    def compute_covariances(
        self, mapping: SparseMatrix, parameters: slice
    ) -> tuple[FloatArray, FloatArray]:
        """Return the covariances of `mapping` times `parameters` with the corner, and variances."""
        start = parameters.start - self.parameters.start
        solved = mapping @ self._solved[start : start + mapping.shape[1]]
        covariances = -(solved @ self.inverse)
        low_rank = np.einsum("ij,ij->i", covariances, solved)
        return covariances, self.solver.compute_variances(mapping, start) - low_rank

    def compute_trace(self, part: SparseMatrix, parameters: slice) -> float:
        """Return the trace of the inverse times `part`, an addend of G at `parameters`."""
        start = parameters.start - self.parameters.start
        solved = self._solved[start : start + part.shape[0]]
        is_identity = part.nnz == part.shape[0] and (part.diagonal() == 1).all()
        products = _multiply_columns(solved, solved if is_identity else part @ solved)
        return self.solver.compute_trace(part, start) + float(np.vdot(self.inverse, products))


class WideCurvature:
    """The `Curvature` of one bordered matrix, or the completion of two that share `dense`."""

    def __init__(self, dense: FloatArray, parts: Sequence[BorderedMatrix]) -> None:
        self.dense, self.parts, size = dense, parts, len(dense)
        self.overlap, determinant = np.zeros((size, size)), 0.0  # A⁻¹, which both parts have
        if len(parts) == 2:
            self.overlap, determinant = invert_corner(dense, np.sqrt(dense.diagonal()))
        self.dense_inverse = sum(part.inverse[:size, :size] for part in parts) - self.overlap
        self.log_determinant = sum(part.log_determinant for part in parts) - determinant

    def solve(self, vector: FloatArray) -> FloatArray:
        """`vector` may also be a matrix with a column for each."""
        matrix, size = vector.reshape(len(vector), -1), len(self.dense)
        output = np.zeros(matrix.shape)
        output[:size] = -(self.overlap @ matrix[:size])
        for part in self.parts:
            part.add_solution(matrix, size, output)
        return output.reshape(vector.shape)

    def compute_inverse_diagonal(self) -> FloatArray:
        diagonals = [self.dense_inverse.diagonal(), *(part.level_diagonal for part in self.parts)]
        return np.maximum(np.concatenate(diagonals), 0.0)

    def compute_trace(self, matrix: SparseMatrix, parameters: slice) -> float:
        """Return the trace of the inverse times the penalty `matrix` of `parameters`."""
        return sum(
            part.compute_trace(matrix, parameters)
            for part in self.parts
            if part.parameters.start <= parameters.start < part.parameters.stop
        )


def _multiply_columns(first: FloatArray, second: FloatArray) -> FloatArray:
    """Return `first.T @ second`. A large dense factor of few rows makes a border nearly empty."""
    if first.shape[1] < _SPARSE_WIDTH or np.mean(first[::16] != 0) > 0.02:
        return np.asarray(first.T @ second)
    rows, columns = np.divmod(np.flatnonzero(first != 0), first.shape[1])
    return np.asarray(
        sparse.csr_array((first[rows, columns], (columns, rows)), first.T.shape) @ second
    )


def invert_corner(
    matrix: FloatArray, scales: FloatArray, negative_count: int = 0
) -> tuple[FloatArray, float]:
    """Return the inverse and the log of |determinant|, given the expected negative eigenvalues."""
    if not scales.all():
        raise DependentColumnsError(np.diag(np.sign(scales)))
    scaled = (matrix + matrix.T) / 2 / scales / scales[:, None]
    if negative_count:
        values, vectors = np.linalg.eigh(scaled)
        if np.count_nonzero(values < 0) != negative_count or not values.all():
            raise SingularMatrixError
        inverse, logs = (vectors / values) @ vectors.T, np.log(np.abs(values))
    else:
        factor, error_code = dpotrf(scaled)
        if error_code:
            raise DependentColumnsError(scaled)
        root, logs = dtrtri(factor)[0], 2 * np.log(factor.diagonal())
        if not np.trace(inverse := root @ root.T) < MAXIMUM_INFLATION:
            raise DependentColumnsError(scaled)
    return inverse / scales / scales[:, None], float(logs.sum() + 2 * np.log(scales).sum())
