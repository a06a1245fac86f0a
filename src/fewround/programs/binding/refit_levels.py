"""The levels of a refit, which follow the data where the saved model implies them."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from fewround.model.average_levels import add_average_level, has_average_level
from fewround.model.design.design import Design, Factor
from fewround.model.design.periods import find_latest_period, is_period
from fewround.model.formula.parser import Component
from fewround.protocol.aggregate import Label


def follow_levels(saved: Factor, observed: Factor, component: Component) -> list[Label]:
    """Drop the levels without rows, and add new periods, bands and the label of null rows.

    With credibility, any new level is added. A formula that lists the levels or names a fallback
    has stated another rule. A level that returns then takes the position that a `fit` gives it.
    """
    present = set(observed.levels)
    kept = {level: level for level in saved.levels if level in present}
    if component.fallback is not None:
        approved = {level: level for level in (*(component.levels or ()), *saved.levels)}
        order = dict.fromkeys(component.levels or observed.levels)
        ordered = (approved[label] for label in order if label in approved)
        return [next(ordered) if level in order else level for level in approved.values()]
    if component.levels is not None:
        return list(saved.levels)
    stated = (observed.missing_label, *saved.placeholders)
    is_open = observed.expression.operator == "cut" or component.credibility is not None
    return [
        kept.get(label, label)  # 2030 stays an integer if a file stores it as 2030.0
        for label in observed.levels
        if label in kept or is_open or label in stated or is_period(saved, label)
    ]


def restore_levels(design: Design, approved_levels: Mapping[str, Sequence[Label]]) -> Design:
    """Return the `frozen` design of a refit, with the levels that earlier refits lacked."""
    factors = []
    for factor in design.factors:
        levels = tuple(dict.fromkeys([*approved_levels.get(factor.name, ()), *factor.levels]))
        reference_index = levels.index(factor.levels[factor.reference_index])
        factors.append(replace(factor, levels=levels, reference_index=reference_index))
    return replace(design, factors=tuple(factors))


def list_approved_levels(frozen: Design, design: Design) -> dict[str, list[Label]]:
    """Return the levels of each factor of `frozen` that the next refit must also accept."""
    levels = {factor.name: set(factor.levels) for factor in design.factors}
    return {
        factor.name: list(factor.levels)
        for factor in frozen.factors
        if any(
            factor.fallback_index is not None or not is_period(factor, level)
            for level in set(factor.levels) - levels.get(factor.name, set())
        )
    }


def add_default_levels(design: Design) -> Design:
    """Return `design` such that any label is scored: as the latest period, with the effect 0 of a
    credibility level that has no rows, or as the reference.
    """
    for index, factor in enumerate(design.factors):
        if factor.fallback_index is not None:
            continue
        default = find_latest_period(factor)
        if default is None and has_average_level(design, index):
            design = add_average_level(design, index)
        else:
            factors = list(design.factors)
            default = factor.reference_index if default is None else default
            factors[index] = replace(factor, fallback_index=default)
            design = replace(design, factors=tuple(factors))
    return design
