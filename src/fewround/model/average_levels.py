"""The average level of a factor with credibility, at which an unseen label is scored."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from fewround.model.design.design import Design, Term
from fewround.model.design.periods import has_declared_fallback
from fewround.model.formula.parser import parse_model

AVERAGE_LEVEL = None  # no row has this label


def has_average_level(design: Design, factor_index: int) -> bool:
    """Return whether every term of the factor is shrunk, so that it has no reference."""
    terms = [term for term in design.terms if factor_index in term.factor_indices]
    return bool(terms) and all(term.credibility is not None for term in terms)


def find_open_factors(design: Design, sources: Sequence[Design] = ()) -> set[int]:
    """Return the indices of the factors that score an unseen label at their average level.

    A fallback, a list of `levels` or a monotonic order states another rule. `sources` are the
    models that `design` multiplies, whose formulas it lacks.
    """
    ordered = {index for term in design.terms if term.direction for index in term.factor_indices}
    indices = {
        index
        for index, factor in enumerate(design.factors)
        if has_average_level(design, index)
        and not (has_declared_fallback(factor) or index in ordered)
    }
    for source in (sources or [design]) if indices else ():
        components = parse_model(source.specification).list_components()
        names = {item.name for item in components if item.levels and item.fallback is None}
        listed = {factor.expression for factor in source.factors if factor.name in names}
        indices = {index for index in indices if design.factors[index].expression not in listed}
    return indices


def add_average_level(design: Design, factor_index: int) -> Design:
    """Return `design` with `AVERAGE_LEVEL`, which has no parameter, as the factor's fallback."""

    def extend_term(term: Term) -> Term:
        if factor_index not in term.factor_indices:
            return term
        shape = [len(design.factors[index].levels) for index in term.factor_indices]
        widths = [(0, int(index == factor_index)) for index in term.factor_indices]
        cells = np.pad(np.reshape(term.parameter_indices, shape), widths, constant_values=-1)
        return replace(term, parameter_indices=tuple(cells.ravel().tolist()))

    factors, levels = list(design.factors), design.factors[factor_index].levels
    factors[factor_index] = replace(
        factors[factor_index], levels=(*levels, AVERAGE_LEVEL), fallback_index=len(levels)
    )
    return replace(design, factors=tuple(factors), terms=tuple(map(extend_term, design.terms)))
