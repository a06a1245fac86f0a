"""What a wide fit minimizes: half the deviance, plus quadratic penalties on all parameters."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace

import numpy as np
from scipy import sparse

from fewround.model.design.penalty import Mask, PenaltyGroup, match_strengths
from fewround.model.matrices import transform_symmetric
from fewround.programs.newton.objective import LaplaceTerm, Objective
from fewround.programs.wide.dense_aliases import AliasTerms, compute_alias_terms, create_empty_terms
from fewround.programs.wide.level_priors import LevelPrior
from fewround.programs.wide.level_solver import SparseMatrix
from fewround.programs.wide.recycled_directions import RecycledDirections
from fewround.programs.wide.structure import Block, BlockTerm, WideStructure
from fewround.properties import cached_property
from fewround.protocol.aggregate import FloatArray


@dataclass(frozen=True)
class WideObjective:
    """Estimates have the parameters of `structure`."""

    dense: Objective  # of the dense terms; the strengths of its penalty are only initial ones
    structure: WideStructure
    strengths: FloatArray  # of each of `dense_groups`, and then of each of `shrunk_terms`
    # The diagonal of the first dense block. It scales the penalty of `alias_terms`.
    dense_information: FloatArray | None = None
    laplace_term: LaplaceTerm | None = None  # its degrees of freedom are those of each strength
    # All copies of an objective share them. They only affect the number of exchanges.
    recycled_directions: RecycledDirections = field(default_factory=RecycledDirections)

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

    @property
    def strength_names(self) -> list[str]:
        """The term of each strength."""
        dense = [group.term for group in self.dense_groups]
        return dense + [item.term.name for item, _ in self.shrunk_terms]

    def mark_estimated_strengths(self, block: Block | None) -> Mask:
        """Return `is_estimated`, without the terms of any other factor than `block`."""
        terms = self.structure.terms if block is None else block.terms
        wide = [any(item is other for other in terms) for item, _ in self.shrunk_terms]
        return self.is_estimated & np.array([True] * len(self.dense_groups) + wide, np.bool_)

    @cached_property
    def is_smooth(self) -> Mask:
        """Of each strength."""
        dense = [group.is_smooth for group in self.dense_groups]
        return np.array(dense + [False] * len(self.shrunk_terms), np.bool_)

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
    def alias_terms(self) -> AliasTerms:
        penalty, information = self.dense.penalty, self.dense_information
        if penalty is None or information is None or not penalty.aliases.size:
            return create_empty_terms(self.structure.dense_count)
        weights = self.dense_weights.sum(axis=0)
        return compute_alias_terms(penalty, self.dense.transform, weights, information)

    @cached_property
    def dense_penalty(self) -> FloatArray:
        """Its matrix, in working parameters and with that of `alias_terms`."""
        weights, root = self.dense_weights.sum(axis=0), self.alias_terms.penalty_root
        return transform_symmetric(np.diag(weights), self.dense.transform) + root @ root.T

    def scale_aliases(self, dense_block: FloatArray) -> "WideObjective":
        """Return the objective with `dense_information`, which keeps its first value."""
        if self.dense_information is not None:
            return self
        return replace(self, dense_information=dense_block.diagonal())

    def compute_alias_overlaps(self, scores: FloatArray) -> FloatArray:
        """Return what `alias_terms` removes from the products of `scores` with their solutions."""
        products = scores[: self.structure.dense_count].T @ self.alias_terms.covariance_root
        return products @ products.T

    def compute_determinant_changes(self, changes: FloatArray) -> FloatArray:
        """Return the change of log|H + S| for each column of `changes` of the estimate."""
        if self.laplace_term is None:
            return np.zeros(changes.shape[1:])
        return np.asarray(self.laplace_term.gradient @ changes)

    def complete_variances(self, variances: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Add to the wide `variances` what `alias_terms` and each centred ridge leave out.

        Also return the root of what they leave out of the dense working parameters' covariance.
        """
        variances, roots = variances.copy(), [self.alias_terms.covariance_root]
        for item, prior in self.shrunk_terms:
            if prior.centered is not None and not prior.is_graph:
                variance = 1 / (self.get_strength(item) * len(prior.centered))
                variances[item.parameters.start + prior.centered] += variance
                roots.append(np.sqrt(variance) * self.structure.constant[:, None])
        return variances, np.hstack(roots)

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


def create_wide_objective(
    dense: Objective, structure: WideStructure, saved: Mapping[str, Sequence[float]]
) -> WideObjective:
    """A wide term's estimated strength is the `saved` one, or else 1 for `initialize_strengths`."""
    strengths = [group.strength for group in dense.penalty.groups] if dense.penalty else []
    terms = [item.term for item in structure.terms if item.prior]
    for term, start in zip(terms, match_strengths([x.name for x in terms], saved), strict=True):
        given = term.credibility
        strengths.append(given if isinstance(given, float | int) else start or 1.0)
    return WideObjective(dense, structure, np.array(strengths, np.float64))
