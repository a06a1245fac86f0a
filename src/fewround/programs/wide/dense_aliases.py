"""The directions of the dense parameters that only the penalty determines (docs/wide-method.md).

The slopes of `C(brand, credibility=K) * mileage` add up to the column `mileage`, so the rows have
no information on their difference, and K can be far below the rounding error of the information.
For the aliases V and the penalty S, the minimum has V'Sθ = 0. A further penalty on V'Sθ therefore
keeps the minimum, makes the matrix well conditioned, and lowers its inverse by a known term.
"""

from dataclasses import dataclass

import numpy as np
from scipy.linalg import solve_triangular

from fewround.model.design.penalty import Penalty
from fewround.protocol.aggregate import FloatArray


@dataclass(frozen=True)
class AliasTerms:
    """Each root R stands for the matrix R R'."""

    penalty_root: FloatArray  # of the further penalty, in working parameters
    covariance_root: FloatArray  # of what that penalty removes from the inverse, likewise
    coefficient_root: FloatArray  # the same for the user's coefficients
    log_determinant: float = 0.0  # what it adds to that of the penalized information


def create_empty_terms(size: int) -> AliasTerms:
    return AliasTerms(*np.zeros((3, size, 0)))


def compute_alias_terms(
    penalty: Penalty, transform: FloatArray, weights: FloatArray, information: FloatArray
) -> AliasTerms:
    """`weights` are the penalties of the coefficients, and `information` is the diagonal of H."""
    roots = np.sqrt(weights)
    order = np.argsort(-roots)  # Householder's method then keeps the accuracy of small rows
    basis, triangle = np.linalg.qr((roots[:, None] * penalty.coefficient_aliases)[order])
    constraints = (roots[:, None] * transform)[order].T @ basis
    scales = np.sqrt(information + weights @ transform**2)[:, None]
    scales[scales == 0] = 1.0
    left, values, right = np.linalg.svd(constraints / scales, full_matrices=False)
    mixing = solve_triangular(triangle, right.T / np.sqrt(1 + values**2))
    return AliasTerms(
        scales * left,
        penalty.aliases @ mixing,
        penalty.coefficient_aliases @ mixing,
        float(np.log1p(values**-2.0).sum()),
    )
