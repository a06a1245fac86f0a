"""The levels of fused terms: their order, and the groups that have one coefficient."""

import itertools
from collections.abc import Sequence

from msgspec.structs import replace

from fewround.model.design.design import Design, Term
from fewround.protocol.aggregate import FloatArray, Label


def index_fused_levels(design: Design, term: Term) -> dict[Label, int]:
    """Return the parameter, or -1, of each level that `term` can fuse, in the levels' order."""
    factor = design.factors[term.factor_indices[0]]
    indices = dict(zip(factor.levels, term.parameter_indices, strict=True))
    return {x: indices[x] for x in factor.monotonic_levels or factor.levels if x in indices}


def needs_groups(term: Term) -> bool:
    return bool(term.fusion and term.fusion.group_count and term.fusion.groups is None)


def list_tied_parameters(design: Design, term: Term) -> list[list[int]]:
    """Return the parameters of each saved group. The first is -1 if it has the reference."""
    indices, groups = index_fused_levels(design, term), term.fusion and term.fusion.groups
    members = ([indices[label] for label in group if label in indices] for group in groups or ())
    return [sorted(group) for group in members if group]


def keep_groups(design: Design, frozen: Design | None) -> Design:
    """Give each fused term the groups that the same term has in `frozen`."""
    saved = {term.name: term.fusion for term in frozen.terms} if frozen else {}
    terms = (
        replace(term, fusion=fusion)
        if (fusion := saved.get(term.name)) and replace(fusion, groups=None) == term.fusion
        else term
        for term in design.terms
    )
    return replace(design, terms=tuple(terms))


def list_fitted_groups(design: Design, term: Term, coefficients: FloatArray) -> list[list[Label]]:
    """Return the levels with equal coefficients: neighbours, or else by ascending coefficient."""
    effects = {
        label: float(coefficients[index]) if index >= 0 else 0.0
        for label, index in index_fused_levels(design, term).items()
    }
    labels: Sequence[Label] = list(effects)
    if term.fusion and term.fusion.is_unordered:
        labels = sorted(labels, key=effects.__getitem__)
    return [list(group) for _, group in itertools.groupby(labels, effects.__getitem__)]
