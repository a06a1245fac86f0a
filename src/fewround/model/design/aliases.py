"""The exact dependencies that terms with credibility create among the columns of a design."""

import itertools
import math

import numpy as np
from msgspec.structs import replace
from scipy.linalg import solve_triangular
from scipy.linalg.lapack import dpstrf

from fewround.expressions.nodes import ONE
from fewround.model.design.design import Design, Input, Term, expand_powers
from fewround.model.design.selection import create_selection_roles
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.specification import ModelSpecification

_RANK_TOLERANCE = 1e-9  # of products of indicators, whose dependencies have small integer weights


def create_indicator_design(design: Design) -> Design | None:
    """Return the design whose cross products are the `shared_counts` of `find_aliases`.

    It is None unless two terms have slopes by different factors, one of them with credibility.
    """
    slopes = [x for x in design.terms if x.factor_indices and x.variable_index is not None]
    if len({x.factor_indices for x in slopes}) < 2 or all(x.credibility is None for x in slopes):
        return None
    formula = design.specification.formula
    return replace(
        design,
        specification=ModelSpecification(formula=formula, family="gaussian", link="identity"),
        variables=(),
        terms=tuple(replace(term, variable_index=None) for term in design.terms),
        roles=replace(create_selection_roles(design.roles), response=Input("1", ONE)),
    )


def find_aliases(design: Design, shared_counts: FloatArray | None = None) -> FloatArray:
    """Return, as columns, a basis of the coefficients that give every possible row the predictor 0.

    The levels of `C(x, credibility=K)` add up to the intercept, for example. With `shared_counts`,
    the rows in the cells of each pair of parameters, only those rows count as possible.
    """
    size = len(design.parameter_names)
    if all(term.credibility is None for term in design.terms):
        return np.zeros((size, 0))
    # The last index collects the cells without a parameter.
    gram, multipliers = np.zeros((size + 1, size + 1)), np.ones(size + 1)
    terms_by_monomial: dict[object, list[Term]] = {}
    for term in design.terms:
        terms_by_monomial.setdefault(_get_monomial(design, term), []).append(term)
        if term.variable_index is not None:
            variable = design.variables[term.variable_index]
            multipliers[list(term.parameter_indices)] = variable.multiplier
    for terms in terms_by_monomial.values():
        for first, second in itertools.product(terms, repeat=2):
            block = np.ix_(first.parameter_indices, second.parameter_indices)
            gram[block] = _compute_overlaps(design, first, second)
    gram, multipliers = gram[:size, :size], multipliers[:size, None]
    if shared_counts is not None:
        counts = shared_counts * (gram > 0)
        aliases = _find_null_space(counts).round()
        if not (counts @ aliases).any():  # exact in integers, unlike `_RANK_TOLERANCE`
            return np.asarray(aliases / multipliers)
    return np.asarray(_find_null_space(gram) / multipliers)


def _find_null_space(gram: FloatArray) -> FloatArray:
    size, norms = len(gram), np.sqrt(np.where(gram.diagonal() > 0, gram.diagonal(), 1.0))
    factor, pivots, rank, _ = dpstrf(gram / np.outer(norms, norms), _RANK_TOLERANCE)
    independent, dependent = pivots[:rank] - 1, pivots[rank:] - 1
    aliases = np.zeros((size, size - rank))
    aliases[dependent] = np.eye(size - rank)
    aliases[independent] = -solve_triangular(factor[:rank, :rank], factor[:rank, rank:])
    aliases *= norms[dependent] / norms[:, None]
    return np.where(np.abs(aliases - aliases.round()) < 1e-7, aliases.round(), aliases)


def _get_monomial(design: Design, term: Term) -> object:
    if term.variable_index is None:
        return None
    variable = design.variables[term.variable_index]
    return next(expand_powers(variable.powers))[0] if variable.powers else variable.name


def _compute_overlaps(design: Design, first: Term, second: Term) -> FloatArray:
    """Return the share of all combinations of levels that is in each pair of the terms' cells."""
    counts = {
        i: len(design.factors[i].levels) for i in first.factor_indices + second.factor_indices
    }
    overlaps = np.ones((len(first.parameter_indices), len(second.parameter_indices)))
    for index in set(first.factor_indices) & set(second.factor_indices):
        rows, columns = (
            np.indices([counts[i] for i in term.factor_indices])[term.factor_indices.index(index)]
            for term in (first, second)
        )
        overlaps *= rows.reshape(-1, 1) == columns.ravel()
    return overlaps / math.prod(counts.values())
