"""Whether one fit's model is a special case of another's, decided from their designs.

A model spans, for each of its terms, every function of the term's factors times its variable.
The rules are sufficient, not necessary: they do not see a relation that only the rows have.
"""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, replace

from fewround.expressions.nodes import Expression
from fewround.model.design import Design, Factor, Power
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
        return all(
            other.get_level(label) == other.get_level(self.get_level(label))
            for label in self.merged_labels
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
        if all(map(self._spans, self._iterate_polynomial_margins())):
            self._subspaces = list(map(_convert_to_powers, self._subspaces))

    def contains(self, other: "ModelSpace") -> bool:
        return all(map(self._spans, other._subspaces))

    def _spans(self, subspace: _Subspace) -> bool:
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
