"""The curvature of a wide model at given strengths, and its degrees of freedom."""

from dataclasses import dataclass

import numpy as np

from fewround.model.matrices import transform_symmetric
from fewround.programs.wide.curvature import WideCurvature
from fewround.programs.wide.information import Information
from fewround.programs.wide.objective import WideObjective
from fewround.properties import cached_property
from fewround.protocol.aggregate import FloatArray


@dataclass(frozen=True)
class Posterior:
    """The curvature at the strengths of `objective`, and the figures that follow from it."""

    objective: WideObjective
    curvature: WideCurvature
    # What the cross table of two factors adds to their completion's `dense_variances` and `traces`.
    corrections: tuple[FloatArray | float, FloatArray | float] = (0.0, 0.0)

    @cached_property
    def dense_covariance(self) -> FloatArray:
        """Of the coefficients, at unit dispersion and without `corrections`."""
        transform, root = (
            self.objective.dense.transform,
            self.objective.alias_terms.coefficient_root,
        )
        return transform_symmetric(self.curvature.dense_inverse, transform.T) + root @ root.T

    @property
    def log_determinant(self) -> float:
        return self.curvature.log_determinant - self.objective.alias_terms.log_determinant

    @property
    def dense_variances(self) -> FloatArray:
        return self.dense_covariance.diagonal() + self.corrections[0]

    @cached_property
    def traces(self) -> FloatArray:
        """The degrees of freedom that each strength removes."""
        objective = self.objective
        wide = [
            objective.get_strength(item)
            * self.curvature.compute_trace(prior.matrix, item.parameters)
            for item, prior in objective.shrunk_terms
        ]
        dense = objective.dense_weights @ self.dense_covariance.diagonal()
        return np.asarray(np.append(dense, wide) + self.corrections[1])

    @property
    def free_count(self) -> int:
        """The number of parameters with a flat prior."""
        objective = self.objective
        shrunk = sum(len(item.design_indices) for item, _ in objective.shrunk_terms)
        return objective.structure.size - shrunk - int(objective.dense_weights.any(axis=0).sum())

    @property
    def degrees_of_freedom(self) -> float:
        objective = self.objective
        constraint_count = sum(block.constraints.shape[1] for block in objective.structure.blocks)
        return objective.structure.size - constraint_count - float(self.traces.sum())


def create_posterior(objective: WideObjective, information: Information) -> Posterior:
    return Posterior(objective, information.create_curvature(objective))
