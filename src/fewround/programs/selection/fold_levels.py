"""The shrunk levels that a fold's training rows lack, and the levels that score their rows.

As in `predict`, that is the factor's fallback or, for a later period, the latest period. Any other
such level keeps its own coefficients, which the penalty makes 0.
"""

from collections.abc import Iterable
from dataclasses import dataclass, replace

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from fewround.model.average_levels import has_average_level
from fewround.model.design.design import Design, Factor
from fewround.model.design.periods import find_latest_period, has_declared_fallback
from fewround.passes.group_totals import GroupTotalsRequest
from fewround.programs.newton.round_sums import RoundSums
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange


@dataclass(frozen=True, slots=True)
class Substitution:
    """The linear map from a fold's estimate to the one that scores its held-out rows."""

    sources: NDArray[np.intp]  # for each parameter, the one whose value it takes, or -1 for zero

    def map_estimate(self, estimate: FloatArray) -> FloatArray:
        return np.append(estimate, 0.0)[self.sources]

    def restore_sums(self, sums: RoundSums | None, estimate: FloatArray) -> RoundSums | None:
        """Return the `sums` at `map_estimate(estimate)` with the derivatives by `estimate`."""
        if sums is None:
            return None
        hessian, expected = (
            self._merge_rows(self._merge_rows(matrix).T)
            for matrix in (sums.hessian, sums.expected_hessian)
        )
        gradient = self._merge_rows(sums.gradient)
        return replace(
            sums, estimate=estimate, gradient=gradient, hessian=hessian, expected_hessian=expected
        )

    def _merge_rows(self, array: FloatArray) -> FloatArray:
        merged = np.zeros((len(array) + 1, *array.shape[1:]))
        np.add.at(merged, self.sources, array)
        return merged[:-1]


def find_substitutions(
    design: Design, folds: Iterable[int | None]
) -> Steps[dict[int | None, Substitution]]:
    """Return the substitution of each of `folds` that needs one, for `add_fold_factor`'s design."""
    indices = [
        index
        for index, factor in enumerate(design.factors[:-1])
        if has_declared_fallback(factor) or factor.periods
        if design.specification.alpha or has_average_level(design, index)
    ]
    if not indices:
        return {}
    factors = (*(design.factors[index] for index in indices), design.factors[-1])
    request = GroupTotalsRequest(
        structs.replace(design, factors=factors, variables=(), terms=()),
        tables=tuple((axis, len(indices)) for axis in range(len(indices))),
    )
    tables = (yield from run_exchange("fold_levels", request)).tables
    level_folds = np.arange(len(factors[-1].levels)) % (design.specification.folds or 1)
    substitutions = {}
    for fold in folds:
        levels = {}
        for index, table in zip(indices, tables, strict=True):
            exposures = table[:, 1].reshape(-1, len(level_folds))
            is_trained = exposures[:, level_folds != fold].sum(axis=1) > 0
            levels[index] = _map_levels(design.factors[index], is_trained)
        sources = _map_parameters(design, levels)
        if (sources != np.arange(len(sources))).any():
            substitutions[fold] = Substitution(sources)
    return substitutions


def _map_levels(factor: Factor, is_trained: NDArray[np.bool_]) -> list[int]:
    """Return the index of the level that scores each level."""
    absent = [label for label, flag in zip(factor.levels, is_trained, strict=True) if not flag]
    target = factor.fallback_index
    if not has_declared_fallback(factor):
        target, periods = find_latest_period(factor, absent), factor.periods or ()
        absent = [] if target is None else list(periods[periods.index(factor.levels[target]) :])
    replaced = set(absent)
    return [
        target if target is not None and label in replaced else index
        for index, label in enumerate(factor.levels)
    ]


def _map_parameters(design: Design, levels: dict[int, list[int]]) -> NDArray[np.intp]:
    """Return `Substitution.sources` for the result of `_map_levels` of each factor index."""
    sources = np.arange(len(design.parameter_names))
    for term in design.terms:
        shape = [len(design.factors[index].levels) for index in term.factor_indices]
        cells = targets = np.reshape(term.parameter_indices, shape)
        for axis, index in enumerate(term.factor_indices):
            targets = targets.take(levels[index], axis) if index in levels else targets
        sources[cells[cells >= 0]] = targets[cells >= 0]
    return sources
