"""What the Newton driver needs of an objective, a round's sums, a step and its curvature.

`programs.newton` implements them with a dense Hessian, and `programs.wide` with blocks of levels.
"""

from typing import Any, Protocol

from fewround.protocol.aggregate import FloatArray


class Curvature(Protocol):
    """The information with the curvature of any penalty, or a matrix that stands for it."""

    def solve(self, vector: FloatArray) -> FloatArray:
        """Return the inverse times `vector`."""

    def compute_inverse_diagonal(self) -> FloatArray: ...


class Loss(Protocol):
    """Half the deviance plus a convex penalty, as a function of working parameters."""

    def compute_coefficients(self, estimate: FloatArray) -> FloatArray:
        """Return the user's coefficients that a manifest lists for a round at `estimate`."""

    def compute_penalty(self, estimate: FloatArray) -> float: ...

    def bound_change(self, step: FloatArray) -> float:
        """Bound the change of any row's log information under `step`."""

    def compute_null_estimate(self) -> FloatArray: ...

    def convert_estimate(self, source: Any, estimate: FloatArray) -> FloatArray:
        """Return an `estimate` of the earlier objective `source` in these parameters."""


class Sums(Protocol):
    @property
    def estimate(self) -> FloatArray: ...

    @property
    def deviance(self) -> float: ...


class Step(Protocol):
    @property
    def objective(self) -> Loss:
        """With any strengths that `sums` estimate."""

    @property
    def sums(self) -> Sums: ...

    @property
    def estimate(self) -> FloatArray:
        """The result, if this step is the last."""

    @property
    def decrease(self) -> float:
        """Of the penalized deviance, as the quadratic model predicts it."""

    def compute_trial_estimate(self) -> FloatArray:
        """Return the estimate of the next round, if this step is not the last."""
