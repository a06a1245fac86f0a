"""A wide model whose wide effects are frozen: an ordinary model with them in its offset."""

import functools

import numpy as np
from msgspec.structs import replace

from fewround.expressions.nodes import Expression, create_column, create_constant
from fewround.model.design.design import Design, Factor, Input, Term
from fewround.model.design.periods import find_latest_period
from fewround.model.design.saved import load_model
from fewround.model.design.selection import FROZEN_INPUT_PREFIX
from fewround.model.design.wide_terms import split_design
from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.results import FitResult
from fewround.protocol.specification import ModelSpecification


def load_refitted_model(fit: FitResult) -> tuple[Design, FloatArray]:
    """Like `load_model`, but return the model that the rounds of `fit` have estimated."""
    design, coefficients = load_model(fit)
    if fit.wide is None or fit.wide.frozen is None:
        return design, coefficients
    return freeze_design(design, coefficients), coefficients[: fit.dense_coefficient_count]


def freeze_design(design: Design, coefficients: FloatArray) -> Design:
    """Return the dense terms of `design`, with the effects of the others in the offset."""
    split = split_design(design)
    inputs = [design.roles.offset] if design.roles.offset else []
    for term, effects in zip(split.wide_terms, split.gather_effects(coefficients), strict=True):
        lookup = _create_lookup(design.factors[term.factor_indices[0]], term, effects)
        inputs.append(Input(f"{FROZEN_INPUT_PREFIX} {term.name}", lookup))
    total = functools.reduce(
        lambda left, right: Expression("add", (left, right)), (item.expression for item in inputs)
    )
    offset = Input(" + ".join(item.name for item in inputs), total)
    return replace(
        split.dense,
        specification=freeze_specification(design.specification, design),
        roles=replace(design.roles, offset=offset, has_frozen_offset=True),
    )


def freeze_specification(specification: ModelSpecification, design: Design) -> ModelSpecification:
    """Return `specification` without the wide terms of `design`, and their options."""
    formula = specification.formula
    for term in design.terms:
        if term.wide:
            is_column = design.factors[term.factor_indices[0]].expression == create_column(
                term.name
            )
            formula += f" - `{term.name}`" if is_column else f" - {term.name}"
    return replace(specification, formula=formula, graphs=None, frozen_refits=None)


def thaw_design(frozen: Design, wide: Design) -> Design:
    """Return `frozen`, a refit of `freeze_design(wide)`, with the wide terms instead."""
    split, factors, terms = split_design(wide), list(frozen.factors), list(frozen.terms)
    shift = len(frozen.parameter_names) - len(split.dense_indices)
    for term, indices in zip(split.wide_terms, split.level_parameters, strict=True):
        shifted = tuple(np.where(indices < 0, -1, indices + shift).tolist())
        terms.append(replace(term, factor_indices=(len(factors),), parameter_indices=shifted))
        factors.append(wide.factors[term.factor_indices[0]])
    return replace(
        frozen,
        specification=wide.specification,
        factors=tuple(factors),
        terms=tuple(terms),
        parameter_names=frozen.parameter_names + wide.parameter_names[len(split.dense_indices) :],
        roles=replace(frozen.roles, offset=wide.roles.offset, has_frozen_offset=False),
    )


def _create_lookup(factor: Factor, term: Term, effects: FloatArray) -> Expression:
    """Return each row's effect. An unseen label has that of `predict`, or none if it refuses it."""
    default_index = factor.fallback_index
    default_index = find_latest_period(factor) if default_index is None else default_index
    default = None if term.credibility is None else 0.0
    default = default if default_index is None else float(effects[default_index])
    # A `missing` label, or a graph's label without rows, may have another type than the column.
    is_text = 2 * sum(isinstance(level, str) for level in factor.levels) > len(factor.levels)
    constants: list[Label] = [default]
    for level, effect in zip(factor.levels, effects.tolist(), strict=True):
        constants += (level, effect) if isinstance(level, str) == is_text else ()
    lookup = Expression("lookup", (factor.expression,), tuple(constants))
    if factor.missing_label is None:
        return lookup
    if factor.missing_label in factor.levels:
        default = float(effects[factor.levels.index(factor.missing_label)])
    return lookup if default is None else Expression("fillna", (lookup, create_constant(default)))
