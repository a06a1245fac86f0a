"""What a wide fit minimizes: half the deviance, plus quadratic penalties on all parameters."""

from dataclasses import dataclass, replace

import numpy as np
from scipy import sparse

from fewround.model.design.penalty import Mask, PenaltyGroup
from fewround.model.matrices import transform_symmetric
from fewround.programs.newton.objective import Objective
from fewround.programs.wide.level_priors import LevelPrior
from fewround.programs.wide.level_solver import SparseMatrix
from fewround.programs.wide.structure import Block, BlockTerm, WideStructure
from fewround.properties import cached_property
from fewround.protocol.aggregate import FloatArray


@dataclass(frozen=True)
class WideObjective:
    """Estimates have the parameters of `structure`."""

    dense: Objective  # of the dense terms; the strengths of its penalty are only initial ones
    structure: WideStructure
    strengths: FloatArray  # of each of `dense_groups`, and then of each of `shrunk_terms`

    @property
    def dense_groups(self) -> tuple[PenaltyGroup, ...]:
        return self.dense.penalty.groups if self.dense.penalty else ()

    @cached_property
    def shrunk_terms(self) -> list[tuple[BlockTerm, LevelPrior]]:
        return [(item, item.prior) for item in self.structure.terms if item.prior]

    @cached_property
    def is_estimated(self) -> Mask:
        """Of each strength."""
        wide = [item.term.credibility == "auto" for item, _ in self.shrunk_terms]
        return np.array([*(group.is_estimated for group in self.dense_groups), *wide], np.bool_)

    @cached_property
    def dense_weights(self) -> FloatArray:
        """The penalty of each dense coefficient, in a row for each of `dense_groups`."""
        weights = np.zeros((len(self.dense_groups), self.structure.dense_count))
        for row, group, strength in zip(weights, self.dense_groups, self.strengths, strict=False):
            row[group.indices] = strength * group.weights
        return weights

    @cached_property
    def dense_shares(self) -> FloatArray:
        """`dense_weights` as shares of each coefficient's penalty."""
        totals = self.dense_weights.sum(axis=0)
        return np.asarray(self.dense_weights / np.where(totals > 0, totals, 1.0))

    @cached_property
    def ranks(self) -> FloatArray:
        """Of each strength: the degrees of freedom that it can remove."""
        wide = [prior.rank for _, prior in self.shrunk_terms]
        return np.append(self.dense_shares.sum(axis=1), wide)

    @cached_property
    def dense_penalty(self) -> FloatArray:
        """Its matrix, in working parameters."""
        return transform_symmetric(np.diag(self.dense_weights.sum(axis=0)), self.dense.transform)

    def get_strength(self, item: BlockTerm) -> float:
        index = [other is item for other, _ in self.shrunk_terms].index(True)
        return float(self.strengths[len(self.dense_groups) + index])

    def replace_strengths(self, strengths: FloatArray) -> "WideObjective":
        return replace(self, strengths=strengths)

    def create_block_penalty(self, block: Block) -> SparseMatrix:
        parts = [
            self.get_strength(item) * item.prior.matrix
            if item.prior
            else sparse.csr_array((len(item.design_indices),) * 2)
            for item in block.terms
        ]
        return parts[0] if len(parts) == 1 else sparse.block_diag(parts, "csr")

    def multiply_penalty(self, estimate: FloatArray) -> FloatArray:
        product, count = np.zeros(len(estimate)), self.structure.dense_count
        product[:count] = self.dense_penalty @ estimate[:count]
        for item, prior in self.shrunk_terms:
            values = estimate[item.parameters]
            product[item.parameters] = self.get_strength(item) * (prior.matrix @ values)
        return product

    def compute_penalty(self, estimate: FloatArray) -> float:
        return float(estimate @ self.multiply_penalty(estimate)) / 2

    def compute_coefficients(self, estimate: FloatArray) -> FloatArray:
        """Return the dense coefficients. A manifest omits the others."""
        converted = self.structure.convert_to_design(estimate)
        return self.dense.transform @ converted[self.structure.split.dense_indices]

    def bound_change(self, step: FloatArray) -> float:
        dense, bounds = step[: self.structure.dense_count], self.dense.bounds
        upper, lower = bounds.bound_above(dense), bounds.bound_above(-dense)
        for block, effects in zip(
            self.structure.blocks, self.structure.compute_effects(step), strict=True
        ):
            used = effects[block.row_counts > 0]
            upper, lower = upper + used.max(), lower - used.min()
        return self.dense.family.curvature_rate * float(max(upper, lower))

    def bound_norm(self, column_norms: FloatArray) -> float:
        """Return an upper bound on Σ |x| * `column_norms` for any design row x."""
        levels = sum(effects.max() for effects in self.structure.compute_effects(column_norms))
        return self.dense.bounds.bound_norm(column_norms[: self.structure.dense_count]) + float(
            levels
        )

    def extend_estimate(self, dense: FloatArray) -> FloatArray:
        """Return the estimate with the `dense` parameters, in which no level has an effect."""
        return np.pad(dense, (0, self.structure.size - len(dense)))

    def compute_null_estimate(self) -> FloatArray:
        return self.extend_estimate(self.dense.compute_null_estimate())

    def convert_estimate(self, source: "WideObjective", estimate: FloatArray) -> FloatArray:
        return estimate


def create_wide_objective(dense: Objective, structure: WideStructure) -> WideObjective:
    """An estimated strength of a wide term is 1 until `initialize_strengths` replaces it."""
    strengths = [group.strength for group in dense.penalty.groups] if dense.penalty else []
    given = (item.term.credibility for item in structure.terms if item.prior)
    strengths += [value if isinstance(value, float | int) else 1.0 for value in given]
    return WideObjective(dense, structure, np.array(strengths, np.float64))
