"""A design with wide terms, divided into its dense part and a table of effects for each term.

A wide term is the main effect of a factor with too many levels for a dense information matrix. Its
working parameters are its coefficients. See docs/wide-factors.md.
"""

from dataclasses import dataclass, replace

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from fewround.model.design.design import Design, EncodedBatch, Term, get_coefficient_transform
from fewround.properties import cached_property
from fewround.protocol.aggregate import FloatArray

IndexArray = NDArray[np.intp]

_CACHED_SPLIT_COUNT = 4


@dataclass(frozen=True)
class DesignSplit:
    design: Design
    dense: Design  # without the wide terms, and without the factors that only they have
    dense_indices: IndexArray  # in `design`, of each parameter of `dense`
    dense_factor_indices: tuple[int, ...]  # likewise
    wide_terms: tuple[Term, ...]

    @cached_property
    def level_parameters(self) -> list[IndexArray]:
        """Of each wide term: each level's parameter index in `design`, or -1."""
        return [np.array(term.parameter_indices, np.intp) for term in self.wide_terms]

    def select_dense_columns(self, batch: EncodedBatch) -> EncodedBatch:
        return replace(batch, factors=tuple(batch.factors[i] for i in self.dense_factor_indices))

    def gather_effects(self, estimate: FloatArray) -> list[FloatArray]:
        """Return the effect of each level of each wide term."""
        padded = np.append(estimate, 0.0)
        return [padded[indices] for indices in self.level_parameters]


_splits: list[DesignSplit] = []  # a pass splits its design for each batch


def has_wide_terms(design: Design) -> bool:
    return any(term.wide for term in design.terms)


def split_design(design: Design) -> DesignSplit:
    if split := next((item for item in _splits[:] if item.design is design), None):
        return split
    terms = [term for term in design.terms if not term.wide]
    wide_terms = tuple(term for term in design.terms if term.wide)
    removed = {term.factor_indices[0] for term in wide_terms}
    removed -= {index for term in terms for index in term.factor_indices}
    factors = [index for index in range(len(design.factors)) if index not in removed]
    indices = sorted(index for term in terms for index in term.parameter_indices if index >= 0)
    new_indices = {old: new for new, old in enumerate(indices)} | {-1: -1}
    dense = structs.replace(
        design,
        specification=structs.replace(design.specification, graphs=None),
        factors=tuple(design.factors[index] for index in factors),
        terms=tuple(
            structs.replace(
                term,
                factor_indices=tuple(map(factors.index, term.factor_indices)),
                parameter_indices=tuple(new_indices[index] for index in term.parameter_indices),
            )
            for term in terms
        ),
        parameter_names=tuple(design.parameter_names[index] for index in indices),
    )
    split = DesignSplit(design, dense, np.array(indices, np.intp), tuple(factors), wide_terms)
    _splits[:] = [split, *_splits[: _CACHED_SPLIT_COUNT - 1]]
    return split


def convert_to_coefficients(design: Design, estimate: FloatArray) -> FloatArray:
    """Return the user's coefficients of the working parameters `estimate`."""
    if not has_wide_terms(design):
        return get_coefficient_transform(design) @ estimate
    split, coefficients = split_design(design), estimate.copy()
    indices = split.dense_indices
    coefficients[indices] = get_coefficient_transform(split.dense) @ estimate[indices]
    return coefficients
