"""The penalized information of one round, solved for many quadratic penalties.

The levels of one factor have a diagonal block D with the border B. In the variables v = u + M w,
where u are those levels, w the other coordinates and M = D⁻¹B, the information is v'D v + w'T w.
With the ridge K on u, eliminating u leaves T + M' diag(D K / (D + K)) M + S. Each of these addends
is semidefinite, so nothing cancels, and a solution costs levels × others², not parameters³.
"""

from dataclasses import dataclass

import numpy as np

from fewround.model.design.penalty import Mask, Penalty
from fewround.model.design.predictor_bounds import IndexArray
from fewround.model.matrices import compute_semidefinite_root, multiply_nearly_diagonal
from fewround.programs.newton.quadratic_model import QuadraticModel, invert_sum_of_squares
from fewround.protocol.aggregate import FloatArray

_MINIMUM_LEVEL_COUNT = 32  # eliminating fewer saves no time


@dataclass(frozen=True, slots=True)
class BorderedInverse:
    """The inverse is diag(`diagonal`) + `root` @ `root`.T, in coordinates."""

    diagonal: FloatArray  # zero except at the eliminated levels
    root: FloatArray
    log_determinant: float  # of the penalized information

    def solve(self, vector: FloatArray) -> FloatArray:
        return self.diagonal * vector + self.root @ (vector @ self.root)


class BorderedInformation:
    """The information of `model` over the coordinates `is_active`; the others stay fixed."""

    def __init__(self, penalty: Penalty, model: QuadraticModel, is_active: Mask) -> None:
        self.is_active, hessian = is_active, model.hessian
        self.level_indices = levels = _find_diagonal_block(penalty, model)
        self._other_indices = others = np.setdiff1d(np.flatnonzero(is_active), levels)
        rows = np.setdiff1d(np.flatnonzero(model.basis.any(axis=1)), levels)
        basis, diagonal = model.basis[np.ix_(rows, others)], hessian.diagonal()[levels]
        border = hessian[np.ix_(levels, rows)]
        means = border / np.where(diagonal > 0, diagonal, np.inf)[:, None]
        block = hessian[np.ix_(rows, rows)]
        root = compute_semidefinite_root(block - border.T @ means, block.diagonal())
        self._root = basis.T @ root[:, root.any(axis=0)]  # of T
        self._schur_complement = self._root @ self._root.T
        scales = model.basis.diagonal()[levels]
        self._diagonal = np.maximum(diagonal, 0.0) * scales**2
        self._means = (means @ basis + model.basis[np.ix_(levels, others)]) / scales[:, None]
        self._accumulation = penalty.accumulation if penalty.has_differences else None

    def convert_to_coefficients(self, coordinates: FloatArray) -> FloatArray:
        """Return the shrunk coefficients of a vector, or of each column of a matrix."""
        if self._accumulation is None:
            return coordinates
        if coordinates.ndim == 1:
            return self._accumulation @ coordinates
        return multiply_nearly_diagonal(self._accumulation, coordinates)

    def multiply_penalty(self, ridge_weights: FloatArray, point: FloatArray) -> FloatArray:
        product = ridge_weights * self.convert_to_coefficients(point)
        return product if self._accumulation is None else product @ self._accumulation

    def multiply_information(self, change: FloatArray) -> FloatArray:
        others, product = change[self._other_indices], np.zeros(len(change))
        levels = self._diagonal * (change[self.level_indices] + self._means @ others)
        product[self.level_indices] = levels
        product[self._other_indices] = levels @ self._means + self._root @ (others @ self._root)
        return product

    def invert(self, ridge_weights: FloatArray) -> BorderedInverse | None:
        """Return the inverse with `ridge_weights` on the coefficients, or None if it has none."""
        levels, others, size = self.level_indices, self._other_indices, len(ridge_weights)
        pivots = self._diagonal + ridge_weights[levels]
        shares = self._diagonal / pivots
        border_root = self._means.T * np.sqrt(shares * ridge_weights[levels])
        matrix = self._schur_complement + border_root @ border_root.T
        if self._accumulation is None:
            ridge_root = np.diag(np.sqrt(ridge_weights[others]))
            matrix[np.diag_indices(len(others))] += ridge_weights[others]
        else:
            ridge_root = self._accumulation.T[others] * np.sqrt(ridge_weights)
            matrix += ridge_root @ ridge_root.T
        inverse = (matrix, 0.0)
        if len(others):
            roots = (self._root, border_root, ridge_root)
            if not (found := invert_sum_of_squares(matrix, lambda: np.hstack(roots))):
                return None
            inverse = found
        diagonal, root = np.zeros(size), np.zeros((size, len(others)))
        diagonal[levels], root[others] = 1 / pivots, inverse[0]
        root[levels] = -shares[:, None] * (self._means @ inverse[0])
        return BorderedInverse(diagonal, root, inverse[1] + float(np.log(pivots).sum()))


def _find_diagonal_block(penalty: Penalty, model: QuadraticModel) -> IndexArray:
    """Return the most coordinates of one group that share no row and are single parameters."""
    best = np.zeros(0, np.intp)
    candidates = [group.indices for group in penalty.groups]
    for indices in sorted(candidates, key=len, reverse=True):
        if len(indices) < max(_MINIMUM_LEVEL_COUNT, len(best) + 1):
            break
        is_single = (np.count_nonzero(model.basis, axis=0) == 1) & (model.basis.diagonal() != 0)
        indices = indices[(is_single & ~penalty.has_kink)[indices]]
        block = model.hessian[np.ix_(indices, indices)]
        is_diagonal = np.count_nonzero(block) == np.count_nonzero(block.diagonal())
        has_differences = ((penalty.directions != 0) | penalty.is_fused)[indices].any()
        if is_diagonal and not has_differences and len(indices) > len(best):
            best = indices
    return best
