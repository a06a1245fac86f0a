"""The exact dependencies that terms with credibility create among the columns of a design."""

import itertools
import math

import numpy as np
from scipy.linalg import solve_triangular
from scipy.linalg.lapack import dpstrf

from fewround.model.design.design import Design, Term, expand_powers
from fewround.protocol.aggregate import FloatArray

_RANK_TOLERANCE = 1e-9  # of products of indicators, whose dependencies have small integer weights


def find_aliases(design: Design) -> FloatArray:
    """Return, as columns, a basis of the coefficients that give every possible row the predictor 0.

    The levels of `C(x, credibility=K)` add up to the intercept, for example.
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
    norms = np.sqrt(gram.diagonal()[:size])
    factor, pivots, rank, _ = dpstrf(gram[:size, :size] / np.outer(norms, norms), _RANK_TOLERANCE)
    independent, dependent = pivots[:rank] - 1, pivots[rank:] - 1
    aliases = np.zeros((size, size - rank))
    aliases[dependent] = np.eye(size - rank)
    aliases[independent] = -solve_triangular(factor[:rank, :rank], factor[:rank, rank:])
    aliases *= norms[dependent] / norms[:, None]
    aliases = np.where(np.abs(aliases - aliases.round()) < 1e-7, aliases.round(), aliases)
    return np.asarray(aliases / multipliers[:size, None])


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
