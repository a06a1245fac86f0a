"""A wide model whose wide effects are frozen: an ordinary model with them in its offset."""

import functools

import msgspec
import numpy as np
from msgspec.structs import replace

from fewround.columns.operations import count_rows, get_used_entries, index_column
from fewround.columns.text import compose_accents
from fewround.expressions.label_operators import list_labels
from fewround.expressions.nodes import (
    LATER_PERIOD_OPERATOR,
    ONE,
    Expression,
    create_column,
    create_constant,
    create_product,
    list_columns,
)
from fewround.expressions.operands import EvaluationError, apply_function
from fewround.expressions.operators import OPERATORS, Operator
from fewround.expressions.times import convert_to_local_times
from fewround.model.average_levels import find_open_factors
from fewround.model.design.design import Design, Factor, Input, Roles
from fewround.model.design.periods import (
    check_unseen_periods,
    find_latest_period,
    has_declared_fallback,
    map_later_periods,
)
from fewround.model.design.saved import load_model
from fewround.model.design.selection import FROZEN_INPUT_PREFIX
from fewround.model.design.text_labels import is_time_label
from fewround.model.design.wide_terms import split_design
from fewround.protocol.aggregate import FloatArray, Label
from fewround.protocol.results import FitResult
from fewround.protocol.rows import Column
from fewround.protocol.specification import ModelSpecification


def load_refitted_model(fit: FitResult) -> tuple[Design, FloatArray]:
    """Like `load_model`, but return the model that the rounds of `fit` have estimated."""
    design, coefficients = load_model(fit)
    if fit.wide is None or fit.wide.frozen is None:
        return design, coefficients
    return freeze_design(design, coefficients), coefficients[: fit.dense_coefficient_count]


def freeze_design(design: Design, coefficients: FloatArray) -> Design:
    """Return the dense terms of `design`, with the effects of the others in the offset."""
    split, open_indices = split_design(design), find_open_factors(design)
    inputs = [design.roles.offset] if design.roles.offset else []
    for term, effects in zip(split.wide_terms, split.gather_effects(coefficients), strict=True):
        (index,) = term.factor_indices
        expression = _create_effects(
            design.factors[index], effects, index in open_indices, design.roles
        )
        inputs.append(Input(f"{FROZEN_INPUT_PREFIX} {term.name}", expression))
    total = functools.reduce(
        lambda left, right: Expression("add", (left, right)), (item.expression for item in inputs)
    )
    offset = Input(" + ".join(item.name for item in inputs), total)
    return replace(
        split.dense,
        specification=freeze_specification(design.specification, design),
        roles=replace(design.roles, offset=offset, has_frozen_offset=True),
    )


def list_frozen_lookups(roles: Roles) -> dict[str, Expression]:
    """Return the lookup of each term that `freeze_design` has put in the offset, by its name."""
    if not (roles.has_frozen_offset and roles.offset):
        return {}
    own_name, *names = f" + {roles.offset.name}".split(f" + {FROZEN_INPUT_PREFIX} ")
    total, lookups = roles.offset.expression, {}
    while names:
        name, node = names.pop(), total
        if own_name or names:
            total, node = total.arguments
        while node.operator != "lookup":
            node = node.arguments[0]
        lookups[name] = node
    return lookups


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


def _create_effects(factor: Factor, effects: FloatArray, is_open: bool, roles: Roles) -> Expression:
    """Return each row's effect. An unseen label has that of `predict`, or none if it refuses it.

    A factor `is_open` if it is one of `find_open_factors`.
    """
    default = 0.0 if is_open else None
    latest_index = find_latest_period(factor)
    if factor.fallback_index is not None and has_declared_fallback(factor):
        default, latest_index = float(effects[factor.fallback_index]), None
    # A `missing` label, or a graph's label without rows, may have another type than the column.
    is_text = 2 * sum(isinstance(level, str) for level in factor.levels) > len(factor.levels)
    kinds = {name: item.kind for name, item in roles.column_types}
    is_time = factor.expression.operator == "date" or (
        all(kinds.get(name) in ("date", "timestamp") for name in list_columns(factor.expression))
        and any(map(is_time_label, factor.levels[:2]))
    )
    constants: list[Label] = [default if latest_index is None else 0.0]
    for level, effect in zip(factor.levels, effects.tolist(), strict=True):
        is_key = is_time_label(level) if is_time else isinstance(level, str) == is_text
        constants += (level, effect) if is_key else ()
    total = Expression("lookup", (factor.expression,), tuple(constants))
    if latest_index is not None:
        settings = msgspec.json.encode(replace(factor, expression=ONE)).decode(), is_open
        is_later = Expression(LATER_PERIOD_OPERATOR, (factor.expression,), settings)
        latest = create_product([is_later, create_constant(float(effects[latest_index]))])
        total = Expression("add", (total, latest))
    if (label := factor.missing_label) is None:
        return total
    indices = {level: index for index, level in enumerate(factor.levels)}
    if (index := (indices | map_later_periods(factor, [label])).get(label)) is not None:
        default = float(effects[index])
    return total if default is None else Expression("fillna", (total, create_constant(default)))


@functools.lru_cache(maxsize=8)
def _decode_factor(text: str) -> Factor:
    return msgspec.json.decode(text, type=Factor)


def _mark_later_periods(node: Expression, operands: list[Column]) -> Column:
    """Return 1 in each row that `predict` scores as the latest period, although it is no level.

    The constants are the factor as JSON, and whether its other new labels have the average level.
    """
    factor, is_open = _decode_factor(str(node.constants[0])), node.constants[1]
    column = index_column(convert_to_local_times(node, operands[0]))
    levels = set(map(compose_accents, factor.levels))
    labels = list_labels(node, column, levels)
    later = map_later_periods(factor, [label for label in labels if label not in levels])
    is_unseen = np.array([label not in levels and label not in later for label in labels])
    if row_count := count_rows(column, is_unseen):
        if not is_open:
            raise EvaluationError("a label is neither a level nor a later period", node, row_count)
        used = get_used_entries(
            Column("integer", column.values, np.arange(len(labels)), column.nulls)
        )
        check_unseen_periods(factor, [labels[index] for index in used if is_unseen[index]])
    return apply_function(
        "float", lambda _: np.array([float(x in later) for x in labels]), [column]
    )


OPERATORS[LATER_PERIOD_OPERATOR] = Operator(_mark_later_periods, 1, takes_labels=True)
