"""Refusals for aliasing, ill-conditioning and separation, with the terms at fault.

The exchange here reads every row. It runs only when the sample's cross products are singular, so
a well-posed fit does not pay for it, and no refusal rests on the sample.
"""

import math
from collections.abc import Iterable

import numpy as np

from fewround.errors import RefusalError, abbreviate_names
from fewround.model.design.design import Design, Factor
from fewround.model.design.periods import select_periods
from fewround.model.design.predictor_bounds import IndexArray
from fewround.model.families.families import get_family
from fewround.model.matrices import (
    ALIASING_CONDITION,
    Decomposition,
    unpack_triangle,
)
from fewround.passes.newton.diagnosis import DiagnosisRequest, list_indicator_terms
from fewround.protocol.aggregate import FloatArray
from fewround.protocol.exchange import Steps, run_exchange


def diagnose_design(design: Design) -> Steps[None]:
    """Refuse the design if all rows confirm aliasing, a separated cell or ill-conditioning."""
    sums = yield from run_exchange("diagnosis", DiagnosisRequest(design))
    row_counts, *class_counts = sums.cell_counts
    if not row_counts.all():
        names = _name_cells(design, np.flatnonzero(row_counts == 0))
        raise RefusalError(
            "aliasing",
            f"No row with positive exposure and weight is in {abbreviate_names(names)}, so the"
            " coefficients are not identified. Group levels so that every cell has rows, or remove"
            " the term.",
            names,
        )
    decomposition = Decomposition(unpack_triangle(sums.gram))
    if decomposition.condition_bound >= ALIASING_CONDITION:
        names = _name_parameters(design, decomposition.find_dependent_columns(ALIASING_CONDITION))
        raise RefusalError(
            "aliasing",
            f"These columns are constant or linear combinations of each other:"
            f" {abbreviate_names(names)}. Remove one of the terms, or group their levels.",
            names,
        )
    _check_classes(design, class_counts, sums.class_counts)
    if not decomposition.is_well_conditioned:
        raise create_conditioning_refusal(design, decomposition)


def _check_classes(design: Design, cell_counts: list[FloatArray], totals: FloatArray) -> None:
    family = get_family(design.specification)
    boundaries = "0" if family.upper_boundary is None else "0, or every response is 1,"
    if not list_indicator_terms(design):  # numeric columns separate only along a checked direction
        return
    if not totals.all():
        raise RefusalError(
            "separation",
            f"Every response is {boundaries} in the selected rows, so no finite estimate exists."
            " Check the response column and the row filter.",
            design.parameter_names[:1],
        )
    separated = np.flatnonzero(np.min(cell_counts, axis=0) == 0)
    if len(separated):
        names = _name_cells(design, separated)
        raise RefusalError(
            "separation",
            f"Every response is {boundaries} in {abbreviate_names(names)}, so no finite estimate"
            f" exists. {_suggest_grouping(design, separated)}",
            names,
        )


def _suggest_grouping(design: Design, cell_indices: IndexArray) -> str:
    """A fallback level would give an extreme class of an ordered factor another class's rate."""
    terms = list_indicator_terms(design)
    stops = np.cumsum([len(term.parameter_indices) for term in terms])
    term_indices = np.searchsorted(stops, cell_indices, side="right")
    factors = {design.factors[i] for index in term_indices for i in terms[index].factor_indices}
    if all(select_periods(factor, factor.levels) for factor in factors):
        return (
            "Check that the claims of these periods were delivered. If they have none, exclude"
            " their rows, or merge each with an adjacent period by clip() or group()."
        )
    if any(map(_is_ordered, factors)):
        return (
            "Merge each ordered level with an adjacent one, by clip() or by wider bands in cut(),"
            " or use the number itself as a term. Group any other level with a similar one."
        )
    return (
        "Group each with another level, or exclude these rows. A level without claims can also be"
        " merged by C(..., fallback='label'), where the label has claims."
    )


def _is_ordered(factor: Factor) -> bool:
    is_number = any(type(level) in (int, float) for level in factor.levels)
    return is_number or factor.expression.operator == "cut"


def create_conditioning_refusal(
    design: Design, decomposition: Decomposition, limit: float | None = None
) -> RefusalError:
    limit = limit or decomposition.condition_limit
    names = _name_parameters(design, decomposition.find_dependent_columns(limit))
    condition = min(decomposition.condition_bound, 1e16)
    hint = "Remove one of the terms, cap outlying values with clip(), or use poly() for powers."
    if any(x.credibility is not None and x.variable_index is not None for x in design.terms):
        hint += " Centre the number of a slope with credibility, as in I(year - 2020)."
    if design.specification.alpha and design.specification.l1_ratio == 1:
        hint = "A lasso has no unique minimum on such columns: set l1_ratio below 1, such as 0.99."
    return RefusalError(
        "ill_conditioned",
        f"These columns are nearly linear combinations of each other: {abbreviate_names(names)}."
        f" The scaled condition number is {condition:.1e} and the limit is {limit:.0e}."
        f" {hint}",
        names,
    )


def _name_parameters(design: Design, indices: Iterable[int]) -> list[str]:
    return [design.parameter_names[index] for index in indices]


def _name_cells(design: Design, cell_indices: IndexArray) -> list[str]:
    """Name cells, numbered across the indicator terms, by their coefficients or their levels."""
    names, start = [], 0
    for term in list_indicator_terms(design):
        factors = [design.factors[index] for index in term.factor_indices]
        shape = [len(factor.levels) for factor in factors]
        stop = start + math.prod(shape)
        for cell in cell_indices[(cell_indices >= start) & (cell_indices < stop)] - start:
            if term.parameter_indices[cell] >= 0:
                names.append(design.parameter_names[term.parameter_indices[cell]])
            else:
                levels = zip(factors, np.unravel_index(cell, shape), strict=True)
                names.append(":".join(f"{f.name}[{f.levels[level]}]" for f, level in levels))
        start = stop
    return names
