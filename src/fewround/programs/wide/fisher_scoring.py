"""A step of Fisher scoring for the variances of a wide model, the reciprocals of its strengths.

Unlike Newton's step in the log strengths, it reaches a variance near 0 at once. A *reduction* is
the share by which it lowers a variance; to first order, that is the change of the log strength.
"""

import numpy as np
from scipy.optimize import lsq_linear

from fewround.programs.wide.objective import WideObjective
from fewround.protocol.aggregate import FloatArray

_RIDGE = 1e-8  # of the information at a unit diagonal, which is singular for equal terms


class FisherScoring:
    """The arguments are those of `differentiate_criterion`, at the minimum `point`."""

    def __init__(
        self,
        objective: WideObjective,
        point: FloatArray,
        squares: FloatArray,
        overlaps: FloatArray,
        change_limits: FloatArray,
    ) -> None:
        """`change_limits` has the lowest change of each log strength, and then the highest."""
        self._squares, self._limits = squares, -np.expm1(-change_limits)
        self._is_free = objective.is_estimated & (self._limits[0] < self._limits[1]) & (squares > 0)
        # The average information, at unit dispersion.
        self._information, weights = np.diag(squares), objective.dense_weights
        coefficients = objective.dense.transform @ point[: objective.structure.dense_count]
        dense = slice(len(weights))
        self._information[dense, dense] = objective.dense_shares * coefficients**2 @ weights.T
        self._information -= (overlaps + overlaps.T) / 2

    def compute_reductions(
        self, gradient: FloatArray, dispersion: float, gradient_change: FloatArray | float = 0.0
    ) -> FloatArray:
        """Return the minimum of the quadratic model within the limits.

        `gradient_change` adds to the gradient, and leaves the information as it is.
        """
        reductions, squares = np.zeros(len(gradient)), self._squares / dispersion
        if not (is_free := self._is_free).any():
            return reductions
        # Fisher's information has the degrees of freedom instead of the squares.
        ratios = np.maximum(squares - gradient, 1e-3 * squares)[is_free] / squares[is_free]
        information = self._information[np.ix_(is_free, is_free)] / dispersion
        information *= np.sqrt(np.outer(ratios, ratios))
        scales = np.sqrt(np.maximum(information.diagonal(), 1e-30))
        values, vectors = np.linalg.eigh(information / scales / scales[:, None])
        roots, limits = np.sqrt(np.maximum(values, _RIDGE)), self._limits[:, is_free]
        targets = -((gradient + gradient_change)[is_free] / scales) @ vectors / roots
        solved = lsq_linear((vectors * roots).T, targets, tuple(limits * scales), "bvls", 1e-14).x
        reductions[is_free] = np.clip(solved / scales, *limits)
        return reductions
