"""A round's sums in the coordinates of a penalty, and the inverse of their penalized information.

Along an alias of `Penalty.aliases`, the exact score and information are zero and the penalty alone
decides. The rounding errors of the sums can exceed that penalty, so the model uses only the sums of
independent columns.
"""

from dataclasses import dataclass
from functools import cached_property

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
        if not (len(matrix) and (scales := compute_column_norms(matrix)).all()):
            return None
        factor, error_code = dpotrf(matrix / scales / scales[:, None])
        inverse = dtrtri(factor)[0]
        if error_code or not np.vdot(inverse, inverse) < SUM_INFLATION_LIMIT:
            ridge_root = penalty.accumulation.T * np.sqrt(penalty.ridge_weights)
            if ridge is not None:
                ridge_root = np.hstack([ridge_root, np.diag(np.sqrt(ridge))])
            roots = np.hstack([self._information_root, ridge_root])[is_included] / scales[:, None]
            factor = qr(roots.T, mode="r")[0][: len(matrix)]
            if not np.abs(factor.diagonal()).min() > 1e-12:
                return None
            inverse = dtrtri(factor)[0]
        root = np.zeros((len(is_included), len(matrix)))
        root[is_included] = inverse / scales[:, None]
        return root, 2 * float(np.log(np.abs(factor.diagonal()) * scales).sum())

    def find_minimum(self, penalty: Penalty, inverse_root: FloatArray) -> FloatArray:
        """Return the minimum with the quadratic part of `penalty`, along `inverse_root`."""
        point = self.origin
        for _ in range(_REFINEMENT_COUNT):
            point = point + inverse_root @ (self.compute_score(penalty, point) @ inverse_root)
        return point


def create_quadratic_model(
    penalty: Penalty, estimate: FloatArray, gradient: FloatArray, hessian: FloatArray
) -> QuadraticModel:
    """The model serves every `alpha` and credibility strength of `penalty`."""
    basis, aliases = penalty.to_parameters, penalty.aliases
    if aliases.size:
        # A heavy column is a sum of light ones. The reverse would be a difference, which cancels.
        norms = compute_column_norms(hessian)
        weights = np.maximum(norms, 1e-6 * (norms.max() or 1.0))
        dependent = qr(aliases.T * weights, mode="r", pivoting=True)[1][: aliases.shape[1]]
        basis = basis - aliases @ np.linalg.solve(aliases[dependent], basis[dependent])
        basis[dependent] = 0.0
    return QuadraticModel(penalty.to_coordinates @ estimate, gradient @ basis, hessian, basis)
