"""Whether one fit's model is a special case of another's, decided from their designs.

A model spans, for each of its terms, every function of the term's factors times its variable.
The rules are sufficient, not necessary: they do not see a relation that only the rows have.
"""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, replace

import numpy as np

from fewround.expressions.nodes import Expression
from fewround.expressions.splines import MAXIMUM_SPLINE_DEGREE, evaluate_spline, get_pieces
from fewround.model.design.design import Design, Factor, Power
from fewround.protocol.results import Label, MergedLevel


@dataclass(frozen=True)
class _Partition:
    """A factor, with the labels that occur in the rows and count as its fallback level."""

    factor: Factor
    merged_labels: tuple[Label, ...]

    def get_level(self, label: Label) -> Label:
        index = self.factor.fallback_index
        return label if index is None or label in self.factor.levels else self.factor.levels[index]

    def refines(self, other: "_Partition") -> bool:
        own, coarse = self.factor, other.factor
        if (own.expression, own.missing_label) != (coarse.expression, coarse.missing_label):
            return self.determines(coarse.expression)
        # None stands for unlisted labels, which may include any level of `other`.
        labels = (*self.merged_labels, *(coarse.levels if None in self.merged_labels else ()))
        return all(
            other.get_level(label) == other.get_level(self.get_level(label)) for label in labels
        )

    def determines(self, expression: Expression) -> bool:
        """Return whether `expression` has one value in each level."""
        own = self.factor.expression
        if self.merged_labels or self.factor.missing_label is not None:
            return False
        if expression == own or _has_coarser_bands(expression, own):
            return True
        return expression.operator != "column" and all(map(self.determines, expression.arguments))


@dataclass(frozen=True)
class _Subspace:
    partitions: tuple[_Partition, ...]
    exponents: Counter[Expression]

    def contains(self, other: "_Subspace") -> bool:
        remaining_bases = other.exponents - self.exponents
        return (
            self.exponents <= other.exponents
            and all(any(own.determines(x) for own in self.partitions) for x in remaining_bases)
            and all(any(own.refines(x) for own in self.partitions) for x in other.partitions)
        )


class ModelSpace:
    """The linear predictors that a design can express on the rows of its fit."""

    def __init__(self, design: Design, merged_levels: list[MergedLevel]) -> None:
        partitions = [
            _Partition(
                factor,
                tuple(x.level for x in merged_levels if x.factor == factor.name and x.row_count),
            )
            for factor in design.factors
        ]
        self._ranges = {item.expression: (item.minimum, item.maximum) for item in design.variables}
        self._subspaces = []
        for term in design.terms:
            powers: tuple[Power, ...] = ()
            if term.variable_index is not None:
                variable = design.variables[term.variable_index]
                powers = variable.powers or (Power(variable.expression),)
            exponents = Counter({power.expression: power.exponent for power in powers})
            self._subspaces.append(
                _Subspace(tuple(partitions[i] for i in term.factor_indices), exponents)
            )
        # With their lower-order terms, orthogonal polynomials span the same as plain powers.
        if all(map(self._spans_subspace, self._iterate_polynomial_margins())):
            self._subspaces = list(map(_convert_to_powers, self._subspaces))

    def contains(self, other: "ModelSpace") -> bool:
        return all(
            self._spans_subspace(item) or self._spans_by_splines(item) for item in other._subspaces
        )

    def _spans_by_splines(self, subspace: _Subspace) -> bool:
        """Return whether a power, or a spline column, is a combination of this model's splines."""
        if len(subspace.exponents) != 1:
            return False
        ((base, exponent),) = subspace.exponents.items()
        argument = base.arguments[0] if base.operator == "spline" else base
        columns = [
            column
            for column in dict.fromkeys(x for own in self._subspaces for x in own.exponents)
            if column.operator == "spline"
            and column.arguments[0] == argument
            and self._spans_subspace(replace(subspace, exponents=Counter([column])))
        ]
        if not columns:
            return False
        minimum, maximum = self._ranges[argument]
        starts = [get_pieces(x)[:, 0] for x in (*columns, base) if x.operator == "spline"]
        edges = np.unique(np.concatenate([*starts, [minimum, maximum]]).clip(minimum, maximum))
        points = np.linspace(edges[:-1], edges[1:], 2 * MAXIMUM_SPLINE_DEGREE).ravel()
        target = (points if base == argument else evaluate_spline(base, points)) ** exponent
        basis = [evaluate_spline(column, points) for column in columns]
        if self._spans_subspace(replace(subspace, exponents=Counter())):
            basis.append(np.ones(len(points)))
        matrix = np.transpose(basis)
        residuals = target - matrix @ np.linalg.lstsq(matrix, target)[0]
        return bool(np.abs(residuals).max() <= 1e-11 * np.ptp(target))

    def _spans_subspace(self, subspace: _Subspace) -> bool:
        return any(own.contains(subspace) for own in self._subspaces)

    def _iterate_polynomial_margins(self) -> Iterator[_Subspace]:
        for subspace in self._subspaces:
            for base in subspace.exponents:
                if base.operator == "polynomial":
                    yield replace(subspace, exponents=subspace.exponents - Counter([base]))


def _convert_to_powers(subspace: _Subspace) -> _Subspace:
    exponents = Counter[Expression]()
    for base, exponent in subspace.exponents.items():
        if base.operator == "polynomial":  # a center, a scale, and degree + 1 coefficients
            exponents[base.arguments[0]] += exponent * (len(base.constants) - 3)
        else:
            exponents[base] += exponent
    return replace(subspace, exponents=exponents)


def _has_coarser_bands(coarse: Expression, fine: Expression) -> bool:
    """The constants of `cut` are `right`, `include_lowest`, and then edges and labels in turn."""
    return (
        coarse.operator == fine.operator == "cut"
        and (coarse.arguments, coarse.constants[0]) == (fine.arguments, fine.constants[0])
        and set(coarse.constants[4:-1:2]).issubset(fine.constants[2::2])
    )
