"""One factor for all that read the same labels, such as `a` and `C(a, credibility=K)`."""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from fewround.model.average_levels import find_open_factors, has_average_level
from fewround.model.design.design import Design, Factor, Term
from fewround.model.design.design_matrix import NO_LEVEL
from fewround.model.design.periods import has_declared_fallback, map_later_periods
from fewround.protocol.aggregate import Label

UNLISTED_LEVEL = "(unlisted)"  # of a merged factor, if no level is scored as unlisted labels are


def merge_factors(design: Design, only_shrunk: bool = False) -> Design:
    """Return `design` with one factor for each input, and with the same predictions.

    Terms keep their order, and several cells may share a parameter. A merged factor has the name
    and the reference of its first member without credibility. With `only_shrunk`, the factors
    of an input stay separate if none is in a term with credibility, or if one is that of `mrf`,
    since the result has no standard error of its sum with another term.
    """
    spatial = find_graph_factors(design) if only_shrunk else set()
    shrunk = {index for term in design.terms if term.credibility for index in term.factor_indices}
    groups = []
    for indices in _group_factors(design):
        is_separate = only_shrunk and (shrunk.isdisjoint(indices) or spatial.intersection(indices))
        groups += [[index] for index in indices] if is_separate else [indices]
    if len(groups) == len(design.factors):
        return design
    open_indices = find_open_factors(design)
    factors, mappings = [], {}
    for group_index, indices in enumerate(groups):
        members = [design.factors[index] for index in indices]
        factor, level_indices = _merge_group(members, [index in open_indices for index in indices])
        factors.append(factor)
        for index, own_indices in zip(indices, level_indices, strict=True):
            mappings[index] = group_index, np.array(own_indices)

    def convert_term(term: Term) -> Term:
        shape = [len(design.factors[index].levels) for index in term.factor_indices]
        if not shape:
            return term
        # `NO_LEVEL` indexes the padding.
        cells = np.pad(np.reshape(term.parameter_indices, shape), (0, 1), constant_values=-1)
        pairs = [mappings[index] for index in term.factor_indices]
        axes = list(dict.fromkeys(group_index for group_index, _ in pairs))
        grid = np.indices([len(factors[index].levels) for index in axes])
        cells = cells[tuple(levels[grid[axes.index(index)]] for index, levels in pairs)]
        parameter_indices = tuple(cells.ravel().tolist())
        return replace(term, factor_indices=tuple(axes), parameter_indices=parameter_indices)

    return replace(design, factors=tuple(factors), terms=tuple(map(convert_term, design.terms)))


def find_graph_factors(design: Design) -> set[int]:
    return {term.factor_indices[0] for term in design.terms if term.wide and term.wide.graph}


def _group_factors(design: Design) -> list[list[int]]:
    """Return the indices of the factors with equal labels in each row that can be scored."""
    missing_labels = {
        factor.expression: factor.missing_label
        for factor in reversed(design.factors)
        if factor.missing_label is not None
    }
    with_other_rule = {
        item.expression
        for item in design.factors
        if has_declared_fallback(item) or not item.periods
    }
    groups = defaultdict(list)
    for index, factor in enumerate(design.factors):
        label = factor.missing_label
        label = missing_labels.get(factor.expression) if label is None else label
        # One table cannot score a later period both as the latest one and as an unseen label.
        has_two_rules = bool(factor.periods) and factor.expression in with_other_rule
        groups[factor.expression, label, has_two_rules].append(index)
    return [
        sorted(indices, key=lambda index: has_average_level(design, index))
        for indices in groups.values()
    ]


def _merge_group(
    members: Sequence[Factor], are_open: Sequence[bool]
) -> tuple[Factor, list[list[int]]]:
    """Return the merged factor, and for each of `members` its level index at each merged level."""
    first = members[0]
    if len(members) == 1:
        return first, [list(range(len(first.levels)))]
    labels = list(dict.fromkeys(level for factor in members for level in factor.levels))
    columns = [
        _find_level_indices(factor, is_open, [*labels, UNLISTED_LEVEL])
        for factor, is_open in zip(members, are_open, strict=True)
    ]
    rows = dict(zip([*labels, UNLISTED_LEVEL], zip(*columns, strict=True), strict=True))
    rows = {label: row for label, row in rows.items() if None not in row}
    fallback = None
    if any(map(has_declared_fallback, members)) and UNLISTED_LEVEL in rows:
        fallback = next(label for label, row in rows.items() if row == rows[UNLISTED_LEVEL])
    listed = set(labels)
    levels = [label for label in rows if label in listed or label == fallback]
    reference = first.levels[first.reference_index]
    factor = replace(
        first,
        levels=tuple(levels),
        reference_index=levels.index(reference) if reference in levels else 0,
        fallback_index=None if fallback is None else levels.index(fallback),
        periods=first.periods if all(item.periods != () for item in members) else (),
    )
    return factor, [[rows[label][index] for label in levels] for index in range(len(members))]


def _find_level_indices(factor: Factor, is_open: bool, labels: list[Label]) -> list[int | None]:
    """Return the level at which `predict` scores each of `labels`, or None if it refuses it."""
    indices = map_later_periods(factor, labels)
    indices |= {level: index for index, level in enumerate(factor.levels)}
    default = factor.fallback_index if has_declared_fallback(factor) else None
    return [indices.get(label, NO_LEVEL if is_open else default) for label in labels]
