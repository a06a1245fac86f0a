"""Coordinates in which the Poisson sums of a block stay valid from one night to the next.

A factor whose only term is its main effect is *stratified*. The *core design* has parameters only
for its common levels, and counts any other label as the first of those. The rows that have the same
other labels form a *stratum*. A change of those labels' effects shifts all predictors of a stratum
equally, so its sums follow exactly from the stored ones (see docs/method.md).
"""

import itertools
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from fewround.columns.float32_labels import map_shortest_decimals
from fewround.columns.text import normalize_label
from fewround.model.design.design import Design, Factor, Term
from fewround.properties import cached_property
from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.results import SavedBasis

# A factor's index and one of its labels. None stands for every label that has no column.
LabelColumn = tuple[int, Label]


class SumsBasis(Struct, frozen=True):
    """All that the stored sums of a block depend on, apart from its rows."""

    design: Design  # the core design; its first parameter is the intercept
    stratified_indices: tuple[int, ...]  # of factors
    estimate: FloatArray
    null_intercept: float

    def save(self) -> SavedBasis:
        factors = (self.design.factors[index] for index in self.stratified_indices)
        return SavedBasis(
            common_levels={factor.name: list(factor.levels) for factor in factors},
            estimate=self.estimate.tolist(),
            null_intercept=self.null_intercept,
        )


class Effects(Struct, frozen=True, dict=True):
    """What an estimate adds to the predictor of a basis in each stratum."""

    shift: float
    columns: tuple[LabelColumn, ...]
    values: FloatArray

    @cached_property
    def _indices(self) -> dict[LabelColumn, int]:
        """A level is also found in the form of `normalize_label`."""
        exact = {column: index for index, column in enumerate(self.columns)}
        return {
            (key, normalize_label(label)): index for (key, label), index in exact.items()
        } | exact

    def _find_column(self, factor_index: int, label: Label) -> int | None:
        keys = ((factor_index, item) for item in (label, normalize_label(label), None))
        return next((self._indices[key] for key in keys if key in self._indices), None)

    def find_columns(self, stratum: Sequence[LabelColumn]) -> list[int]:
        """Omit a label that has no column. Binding then changes the design, or refuses the job."""
        found = (self._find_column(*key) for key in stratum)
        return [index for index in found if index is not None]

    def compute_shift(self, stratum: Sequence[LabelColumn]) -> float:
        return self.shift + float(self.values[self.find_columns(stratum)].sum())


@dataclass(frozen=True, slots=True)
class CoreMapping:
    """The linear relation between the parameters of a design and those of its core design."""

    core: Design
    columns: tuple[LabelColumn, ...]
    # Maps working parameters to core parameters, followed by the effect of each of `columns`.
    matrix: FloatArray

    @property
    def core_matrix(self) -> FloatArray:
        return self.matrix[: len(self.core.parameter_names)]

    def compute_effects(self, basis: SumsBasis, estimate: FloatArray) -> Effects:
        values, size = self.matrix @ estimate, len(basis.estimate)
        return Effects(float(values[0] - basis.estimate[0]), self.columns, values[size:])

    def compute_displacement(self, basis: SumsBasis, estimate: FloatArray) -> FloatArray:
        """Return the part of `estimate` that no shift of strata reaches, in core parameters."""
        displacement = self.core_matrix @ estimate - basis.estimate
        displacement[0] = 0.0
        return displacement

    def project_estimate(
        self, basis: SumsBasis, estimate: FloatArray, inverse_root: FloatArray | None = None
    ) -> FloatArray:
        """Return the nearest estimate without displacement. `inverse_root` gives the metric."""
        root = np.eye(len(estimate)) if inverse_root is None else inverse_root
        inverse = root @ np.linalg.pinv(self.core_matrix[1:] @ root)
        for _ in range(2):  # the second step removes the rounding error of the first
            estimate = estimate - inverse @ self.compute_displacement(basis, estimate)[1:]
        return estimate


def find_intercept(design: Design) -> Term | None:
    constants = (x for x in design.terms if not x.factor_indices and x.variable_index is None)
    return next(constants, None)


def list_stratified_factors(design: Design) -> dict[int, tuple[int, ...]]:
    """Return, by factor index, the parameter index of each level, or -1."""
    parameters = {
        index: (-1,) * len(x.levels)
        for index, x in enumerate(design.factors)
        if not _has_ambiguous_numbers(x)
    }
    for term in design.terms:
        for index in term.factor_indices:
            if len(term.factor_indices) > 1 or term.variable_index is not None:
                parameters.pop(index, None)
            elif index in parameters:
                parameters[index] = term.parameter_indices
    return parameters


def _has_ambiguous_numbers(factor: Factor) -> bool:
    """Return whether `normalize_label` does not determine the level of a float32 or its decimal."""
    numbers = [level for level in factor.levels if isinstance(level, float)]
    decimals = map_shortest_decimals(factor.float32_labels)
    return len(set(map(normalize_label, numbers))) < len(numbers) or any(
        normalize_label(label) != decimal for label, decimal in decimals.items()
    )


def map_design(design: Design, common_levels: Mapping[str, Sequence[Label]]) -> CoreMapping | None:
    """Return None unless `common_levels` has levels for exactly the stratified factors."""
    stratified, intercept = list_stratified_factors(design), find_intercept(design)
    if intercept is None or {design.factors[i].name for i in stratified} != common_levels.keys():
        return None
    size = len(design.parameter_names)
    units = np.eye(size + 1, size)  # the row of the index -1 is zero
    core_rows, label_rows = [units[intercept.parameter_indices[0]].copy()], []
    terms, factors = [replace(intercept, parameter_indices=(0,))], list(design.factors)
    columns: list[LabelColumn] = []
    for index, parameters in stratified.items():
        factor = design.factors[index]
        common = tuple(dict.fromkeys(common_levels[factor.name]))
        effects = dict(zip(factor.levels, units[list(parameters)], strict=True))
        if factor.fallback_index is not None:
            effects[None] = units[parameters[factor.fallback_index]]
        if None in common or not set(common).issubset(factor.levels):
            return None
        origin = effects[common[0]] if common else units[-1]
        core_rows[0] += origin
        if len(common) > 1:
            indices = (-1, *range(len(core_rows), len(core_rows) + len(common) - 1))
            core_rows += [effects[label] - origin for label in common[1:]]
            terms.append(
                Term(
                    name=factor.name,
                    factor_indices=(index,),
                    variable_index=None,
                    parameter_indices=indices,
                )
            )
        others = [label for label in effects if label not in common]
        columns += [(index, label) for label in others]
        label_rows += [effects[label] - origin for label in others]
        factors[index] = replace(factor, levels=common, reference_index=0, fallback_index=None)
    for term in design.terms:
        if term is not intercept and stratified.keys().isdisjoint(term.factor_indices):
            counter = itertools.count(len(core_rows))
            indices = tuple(-1 if old < 0 else next(counter) for old in term.parameter_indices)
            core_rows += [units[old] for old in term.parameter_indices if old >= 0]
            terms.append(replace(term, parameter_indices=indices))
    core = replace(
        design,
        factors=tuple(replace(factor, periods=()) for factor in factors),
        variables=tuple(replace(item, minimum=0.0, maximum=0.0) for item in design.variables),
        terms=tuple(terms),
        parameter_names=("",) * len(core_rows),
    )
    return CoreMapping(core, tuple(columns), np.array(core_rows + label_rows))


def load_basis(design: Design, saved: SavedBasis) -> tuple[SumsBasis, CoreMapping] | None:
    """Return None if `saved` does not fit `design`, the design of its result."""
    mapping = map_design(design, saved.common_levels)
    if mapping is None or len(saved.estimate) != len(mapping.core.parameter_names):
        return None
    indices = tuple(list_stratified_factors(design))
    return SumsBasis(mapping.core, indices, np.array(saved.estimate), saved.null_intercept), mapping
