"""The curvature of a wide model, corrected for the rows that two factors share.

The completion ignores that a row's residual is shared by its two levels. On average, the other
factor leaves only a *share* a of a factor's information M. So its variances are those of
(S + aM)⁻¹ = (S/a + M)⁻¹ / a, which is the completion at larger strengths. Steps and the certificate
do not use this correction.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from fewround.errors import RefusalError
from fewround.model.matrices import transform_symmetric
from fewround.programs.wide.curvature import WideCurvature
from fewround.programs.wide.information import Information
from fewround.programs.wide.objective import WideObjective
from fewround.protocol.aggregate import FloatArray

_NEGLIGIBLE_LOSS = 3e-3  # of 1 - share; it saves a second curvature for each trial
# Of the rows' mean squared information over its squared mean. A larger ratio comes from a few heavy
# rows, whose loss is limited by their leverage of at most 1.
_MAXIMUM_SPREAD = 2.0
_SHARE_TOLERANCE = 1e-4
_SHARE_ITERATION_LIMIT = 20
_MINIMUM_RESIDUAL_SHARE = 0.05  # of the rows; it keeps the shares positive
_MAXIMUM_SQUARED_CORRELATION = 0.2  # it would lower a standard error by 11%
_MINIMUM_SHARE = 2 / 3  # the correction was not accurate below it; see journal/wide-factors.md


@dataclass(frozen=True)
class Posterior:
    """The curvature at the strengths of `objective`, and the figures that follow from it."""

    objective: WideObjective
    curvature: WideCurvature
    shares: FloatArray | None = None  # of each block
    corrected: "Posterior | None" = None  # with `shares`: at the strengths divided by them

    @property
    def marginal(self) -> "Posterior":
        """The posterior whose traces and determinant are those of the exact information."""
        return self.corrected or self

    @cached_property
    def dense_covariance(self) -> FloatArray:
        """Of the coefficients, at unit dispersion."""
        return transform_symmetric(self.curvature.dense_inverse, self.objective.dense.transform.T)

    @cached_property
    def traces(self) -> FloatArray:
        """The degrees of freedom that each strength removes."""
        if self.corrected:
            return self.corrected.traces
        objective = self.objective
        wide = [
            objective.get_strength(item)
            * self.curvature.compute_trace(prior.matrix, item.parameters)
            for item, prior in objective.shrunk_terms
        ]
        return np.append(objective.dense_weights @ self.dense_covariance.diagonal(), wide)

    @property
    def free_count(self) -> int:
        """The number of parameters with a flat prior."""
        objective = self.objective
        shrunk = sum(len(item.design_indices) for item, _ in objective.shrunk_terms)
        return objective.layout.size - shrunk - int(objective.dense_weights.any(axis=0).sum())

    @property
    def degrees_of_freedom(self) -> float:
        objective = self.objective
        constraint_count = sum(block.constraints.shape[1] for block in objective.layout.blocks)
        return objective.layout.size - constraint_count - float(self.traces.sum())

    @cached_property
    def term_degrees(self) -> dict[str, float]:
        """The degrees of freedom of each wide term."""
        objective = self.objective
        degrees = {
            item.term.name: 1.0 * len(item.design_indices) for item in objective.layout.terms
        }
        traces = self.traces[len(objective.dense_groups) :]
        for (item, prior), trace in zip(objective.shrunk_terms, traces, strict=True):
            degrees[item.term.name] = prior.rank - float(trace)
        return degrees


def create_posterior(
    objective: WideObjective, information: Information, shares: FloatArray | None = None
) -> Posterior:
    posterior = Posterior(objective, information.create_curvature(objective))
    return posterior if shares is None else _apply_shares(posterior, information, shares)


def update_shares(posterior: Posterior, information: Information) -> Posterior:
    """Return `posterior` with the shares that its own degrees of freedom imply."""
    blocks, total = posterior.objective.layout.blocks, information.total_weight
    row_count = float(blocks[0].row_counts.sum())
    spread = np.clip(row_count * (information.weight_square / total) / total, 1, _MAXIMUM_SPREAD)
    for _ in range(_SHARE_ITERATION_LIMIT if len(blocks) == 2 else 0):
        degrees = [sum(posterior.term_degrees[x.term.name] for x in item.terms) for item in blocks]
        residual_count = max(row_count - sum(degrees), _MINIMUM_RESIDUAL_SHARE * row_count)
        # A row keeps 1 / (1 + w v) of its information w, if its other level has the variance v.
        odds = spread * np.flip(degrees) / residual_count
        shares = 1 / (1 + odds)
        if posterior.shares is None:
            if odds.max() < _NEGLIGIBLE_LOSS:
                break
        elif np.abs(shares - posterior.shares).max() < _SHARE_TOLERANCE:
            break
        posterior = _apply_shares(posterior, information, shares)
    return posterior


def check_row_density(posterior: Posterior, is_settled: bool = True) -> None:
    """Refuse small shares, and any shares if the search for strengths has not settled."""
    if posterior.shares is None or (is_settled and posterior.shares.min() >= _MINIMUM_SHARE):
        return
    first, second = posterior.objective.layout.blocks
    message = (
        f"The {posterior.objective.dense.totals.observation_count:,} rows are too few for the"
        f" {len(first.row_counts):,} levels of {first.factor.name} crossed with the"
        f" {len(second.row_counts):,} of {second.factor.name}: their standard errors or strengths"
        " would be biased. Replace one of these factors with a coarser one, such as its parent."
    )
    raise RefusalError("ill_conditioned", message, [first.factor.name, second.factor.name])


def check_row_leverage(objective: WideObjective, information: Information) -> None:
    """Refuse two factors that both have a level which one row determines.

    A row in two such levels correlates them, and the completion omits that. The squared correlation
    is the product of the row's shares of the two levels' penalized information.
    """
    if len(blocks := objective.layout.blocks) < 2:
        return
    leverages = []
    for block, sums in zip(blocks, information.blocks, strict=True):
        row_weights = sums.gram.diagonal() / np.maximum(block.mapping.T @ block.row_counts, 1)
        totals = (sums.gram + objective.create_block_penalty(block)).diagonal()
        leverages.append(float((row_weights / np.where(totals > 0, totals, np.inf)).max()))
    if leverages[0] * leverages[1] > _MAXIMUM_SQUARED_CORRELATION:
        first, second = (block.factor.name for block in blocks)
        message = (
            f"One row has {leverages[0]:.0%} of the information on a level of {first}, and one has"
            f" {leverages[1]:.0%} of that on a level of {second}, so standard errors could be far"
            " too small. Replace one of these factors with a coarser one, such as its parent."
        )
        raise RefusalError("ill_conditioned", message, [first, second])


def _apply_shares(posterior: Posterior, information: Information, shares: FloatArray) -> Posterior:
    objective = posterior.objective
    divisors = [1.0] * len(objective.dense_groups)
    for block, share in zip(objective.layout.blocks, shares, strict=True):
        divisors += [share for item in block.terms if item.prior]
    corrected = create_posterior(
        objective.replace_strengths(objective.strengths / divisors), information
    )
    return Posterior(objective, posterior.curvature, shares, corrected)
