"""An earlier fit as the starting point, if either design has wide terms."""

import numpy as np
from msgspec.structs import replace

from fewround.model.design.design import Design, Term, WideTerm
from fewround.model.design.saved import load_model
from fewround.model.design.strata import find_intercept
from fewround.model.design.wide_terms import has_wide_terms, split_design
from fewround.programs.pilot.start import convert_coefficients, map_labels, match_label_types
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.saved_fits import SavedFit


def convert_any_start(design: Design, start: SavedFit) -> FloatArray:
    return convert_any_coefficients(design, *load_model(start))


def convert_any_coefficients(
    design: Design, earlier: Design, coefficients: FloatArray
) -> FloatArray:
    """Like `convert_coefficients`. A main effect that is wide in either is copied by label."""
    if not (has_wide_terms(design) or has_wide_terms(earlier)):
        return convert_coefficients(design, earlier, coefficients)
    intercept = find_intercept(design)
    pairs = _match_terms(design, earlier) if intercept and find_intercept(earlier) else {}
    split = split_design(_mark_terms(design, list(pairs)))
    earlier_split = split_design(_mark_terms(earlier, list(pairs.values())))
    estimate, padded = np.zeros(len(design.parameter_names) + 1), np.append(coefficients, 0.0)
    estimate[split.dense_indices] = convert_coefficients(
        split.dense, earlier_split.dense, coefficients[earlier_split.dense_indices]
    )
    for index, earlier_index in pairs.items():
        term, old = design.terms[index], earlier.terms[earlier_index]
        factor, source = (
            design.factors[term.factor_indices[0]],
            earlier.factors[old.factor_indices[0]],
        )
        effects = padded[np.array(old.parameter_indices)][map_labels(source, factor.levels)]
        if old.credibility is not None and source.fallback_index is None:
            known = set(source.levels)
            effects *= [label in known for label in match_label_types(source, factor.levels)]
        shift = effects[factor.reference_index] if term.credibility is None else 0.0
        estimate[np.array(term.parameter_indices)] = effects - shift
        estimate[intercept.parameter_indices[0] if intercept else -1] += shift
    return estimate[:-1]


def _match_terms(design: Design, earlier: Design) -> dict[int, int]:
    """Return the index in `earlier` of each main effect of `design`, if one of the two is wide."""

    def get_key(source: Design, term: Term) -> object:
        if len(term.factor_indices) != 1 or term.variable_index is not None:
            return None
        expression = source.factors[term.factor_indices[0]].expression
        return expression, term.credibility is None, bool(term.wide and term.wide.graph)

    indices = {get_key(earlier, term): index for index, term in enumerate(earlier.terms)}
    indices.pop(None, None)
    pairs = ((i, indices.pop(get_key(design, term), None)) for i, term in enumerate(design.terms))
    return {
        index: other
        for index, other in pairs
        if other is not None and (design.terms[index].wide or earlier.terms[other].wide)
    }


def _mark_terms(design: Design, indices: list[int]) -> Design:
    terms = (
        replace(term, wide=term.wide or WideTerm(term.name)) if index in indices else term
        for index, term in enumerate(design.terms)
    )
    return replace(design, terms=tuple(terms))
