"""A covariance that is kept as a root, so that rounding makes no variance negative."""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from fewround.errors import RefusalError
from fewround.model.matrices import multiply_nearly_diagonal
from fewround.properties import cached_property
from fewround.protocol.aggregate import FloatArray


@dataclass(frozen=True)
class Covariance:
    transform: FloatArray  # coefficients = transform @ working parameters
    root: FloatArray  # R such that R Rᵀ is the covariance of the working parameters
    # The largest relative standard deviation that a sketch gives a standard error.
    sketch_error: float | None = None
    cluster_count: int | None = None
    is_kept: NDArray[np.bool_] | None = None  # of each coefficient; None keeps all
    is_fixed: NDArray[np.bool_] | None = None  # of each coefficient: by active constraints

    @cached_property
    def matrix(self) -> FloatArray:
        """Of the user's coefficients, with NaN in the row and column of a withheld one."""
        root = multiply_nearly_diagonal(self.transform, self.root)
        if self.is_fixed is not None:
            root[self.is_fixed] = 0.0
        with np.errstate(over="ignore", invalid="ignore"):
            matrix = root @ root.T
        if not np.isfinite(matrix).all():
            message = (
                "The covariance exceeds the range of float64. Rescale a very large response or a"
                " very small numeric column."
            )
            raise RefusalError("invalid_value", message)
        if self.is_kept is not None:
            matrix[~self.is_kept] = matrix[:, ~self.is_kept] = np.nan
        return matrix

    def select_coefficients(self, is_kept: NDArray[np.bool_]) -> "Covariance":
        return replace(self, is_kept=is_kept)
