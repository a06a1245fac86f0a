"""The part of a penalty that has no derivative: lasso weights and bounds of single coordinates."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fewround.protocol.aggregate import FloatArray

Mask = NDArray[np.bool_]


@dataclass(frozen=True, slots=True)
class Kinks:
    """Σ `weights` |u| for `lower` <= u <= `upper`, and infinity elsewhere."""

    weights: FloatArray
    lower: FloatArray
    upper: FloatArray

    def select_coordinates(self, is_selected: Mask) -> "Kinks":
        return Kinks(self.weights[is_selected], self.lower[is_selected], self.upper[is_selected])

    def compute_slopes(self, point: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the left and the right derivative in each coordinate. They differ at a kink."""
        left = np.where(point > 0, self.weights, -self.weights)
        right = np.where(point < 0, -self.weights, self.weights)
        return (
            np.where(point == self.lower, -np.inf, left),
            np.where(point == self.upper, np.inf, right),
        )

    def find_free_coordinates(self, point: FloatArray) -> Mask:
        """Return which coordinates of `point` are at no kink."""
        return np.asarray(np.equal(*self.compute_slopes(point)))

    def find_segments(self, point: FloatArray, moves: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the kinks on both sides of `point`. The side of a zero is its sign in `moves`."""
        sides = np.where(point == 0, moves, point) * (self.weights > 0)
        return (
            np.where(sides > 0, np.maximum(self.lower, 0.0), self.lower),
            np.where(sides < 0, np.minimum(self.upper, 0.0), self.upper),
        )
