"""A round's sums in the coordinates of a penalty, and the inverse of their penalized information.

Along an alias of `Penalty.aliases`, the exact score and information are zero and the penalty alone
decides. The rounding errors of the sums can exceed that penalty, so the model uses only the sums of
independent columns.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from scipy.linalg import qr
from scipy.linalg.lapack import dpotrf, dtrtri

from fewround.model.design.penalty import Mask, Penalty
from fewround.model.matrices import (
    compute_column_norms,
    compute_semidefinite_root,
    multiply_nearly_diagonal,
    transform_symmetric,
)
from fewround.properties import cached_property
from fewround.protocol.aggregate import FloatArray

# Beyond this trace of its scaled inverse, the sum of information and penalty loses too many digits.
SUM_INFLATION_LIMIT = 1e7
_REFINEMENT_COUNT = 3


@dataclass(frozen=True)
class QuadraticModel:
    """The log-likelihood to second order around `origin`, in the coordinates of a penalty."""

    origin: FloatArray
    score: FloatArray
    hessian: FloatArray  # in working parameters
    basis: (
        FloatArray  # from coordinates to the independent columns' parameters, at equal predictors
    )

    @cached_property
    def information(self) -> FloatArray:
        return transform_symmetric(self.hessian, self.basis)

    @cached_property
    def information_diagonal(self) -> FloatArray:
        product = multiply_nearly_diagonal(self.basis.T, self.hessian)
        return np.asarray(np.einsum("ij,ji->i", product, self.basis))

    @cached_property
    def _information_root(self) -> FloatArray:
        is_used = np.count_nonzero(self.basis, axis=1) > 0
        root = compute_semidefinite_root(self.hessian * np.outer(is_used, is_used))
        return multiply_nearly_diagonal(self.basis.T, root)

    def find_nonzero_coordinates(self) -> Mask:
        """Ignore the rounding errors that the change of coordinates gave the zeros of `origin`."""
        sizes = np.abs(self.origin) * compute_column_norms(self.information)
        return np.asarray(sizes > 1e-12 * sizes.max())

    def multiply_information(self, change: FloatArray) -> FloatArray:
        """Return `information @ change`, without a rounding error along an alias."""
        return self.hessian @ (self.basis @ change) @ self.basis

    def compute_score(self, penalty: Penalty, point: FloatArray) -> FloatArray:
        """Return the score at `point`, with that of the quadratic part of `penalty`."""
        return self.score - self.multiply_information(point - self.origin) - penalty.matrix @ point

    def invert_information(
        self, penalty: Penalty, is_included: Mask, ridge: FloatArray | None = None
    ) -> tuple[FloatArray, float] | None:
        """Return a root of the penalized information's inverse and its log determinant, or None.

        The root has a column for each included coordinate, and rows of zeros for the others.
        `ridge` is added to the diagonal.
        """
        matrix = (self.information + penalty.matrix)[np.ix_(is_included, is_included)]
        if ridge is not None:
            matrix += np.diag(ridge[is_included])

        def list_roots() -> FloatArray:
            roots = [
                self._information_root,
                penalty.accumulation.T * np.sqrt(penalty.ridge_weights),
            ]
            roots += [] if ridge is None else [np.diag(np.sqrt(ridge))]
            return np.hstack(roots)[is_included]

        if not (len(matrix) and (inverse := invert_sum_of_squares(matrix, list_roots))):
            return None
        root = np.zeros((len(is_included), len(matrix)))
        root[is_included] = inverse[0]
        return root, inverse[1]

    def find_minimum(
        self, penalty: Penalty, solve: Callable[[FloatArray], FloatArray]
    ) -> FloatArray:
        """Return the minimum with the quadratic part of `penalty`, whose information `solve`s."""
        point = self.origin
        for _ in range(_REFINEMENT_COUNT):
            point = point + solve(self.compute_score(penalty, point))
        return point


def invert_sum_of_squares(
    matrix: FloatArray, compute_root: Callable[[], FloatArray]
) -> tuple[FloatArray, float] | None:
    """Return a root of the inverse of `matrix` and the log determinant of `matrix`, or None.

    `compute_root` returns an R such that R Rᵀ is `matrix`, which an ill-conditioned one needs.
    """
    if not (scales := compute_column_norms(matrix)).all():
        return None
    factor, error_code = dpotrf(matrix / scales / scales[:, None])
    inverse = dtrtri(factor)[0]
    if error_code or not np.vdot(inverse, inverse) < SUM_INFLATION_LIMIT:
        factor = qr(compute_root().T / scales, mode="r")[0][: len(matrix)]
        if not np.abs(factor.diagonal()).min() > 1e-12:
            return None
        inverse = dtrtri(factor)[0]
    return inverse / scales[:, None], 2 * float(np.log(np.abs(factor.diagonal()) * scales).sum())


def create_quadratic_model(
    penalty: Penalty, estimate: FloatArray, gradient: FloatArray, hessian: FloatArray
) -> QuadraticModel:
    """The model serves every `alpha` and strength of `penalty`."""
    basis, aliases = penalty.to_parameters, penalty.aliases
    if aliases.size:
        # A heavy column is a sum of light ones. The reverse would be a difference, which cancels.
        norms = compute_column_norms(hessian)
        weights = np.maximum(norms, 1e-6 * (norms.max() or 1.0))
        dependent = qr(aliases.T * weights, mode="r", pivoting=True)[1][: aliases.shape[1]]
        basis = basis - aliases @ np.linalg.solve(aliases[dependent], basis[dependent])
        basis[dependent] = 0.0
    return QuadraticModel(penalty.to_coordinates @ estimate, gradient @ basis, hessian, basis)
