"""A parsed model with the comparisons of bands that a fit of release 0.4.0 or earlier saved."""

import dataclasses

from msgspec.structs import replace

from fewround.expressions.nodes import Expression
from fewround.model.design.design import Design, Input
from fewround.model.design.legacy_bands import (
    list_saved_inputs,
    map_saved_comparisons,
    may_compare_bands,
    replace_nodes,
)
from fewround.model.formula.parser import Component, FormulaTerm, ParsedModel


def restore_band_comparisons(model: ParsedModel, design: Design) -> ParsedModel:
    """Return `model`, the parsed text of `design`, with the comparisons that `design` has."""
    if not (saved := map_saved_comparisons(item for _, item in list_saved_inputs(design))):
        return model

    def restore_expression(item: Input | Component) -> Expression:
        """An operand that lists its bands with `in` may be parsed like a comparison."""
        is_comparison = may_compare_bands(item.name, design.specification)
        return replace_nodes(item.expression, saved if is_comparison else {})

    def restore_input(item: Input) -> Input:
        return Input(item.name, restore_expression(item))

    def restore_term(term: FormulaTerm) -> FormulaTerm:
        components = (
            dataclasses.replace(x, expression=restore_expression(x)) for x in term.components
        )
        return FormulaTerm(term.name, tuple(components))

    names = ("response", "exposure", "offset", "weights")
    items = {name: restore_input(item) for name in names if (item := getattr(model.roles, name))}
    multipliers = tuple(map(restore_input, model.roles.multipliers))
    roles = replace(model.roles, multipliers=multipliers, **items)
    return dataclasses.replace(model, roles=roles, terms=tuple(map(restore_term, model.terms)))
