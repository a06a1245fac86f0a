"""Which terms of a model are wide, and the levels that a graph adds (docs/wide-factors.md)."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from fewround.errors import RefusalError, abbreviate_names, describe_lookalike
from fewround.expressions.nodes import Expression
from fewround.limits import (
    MAXIMUM_BORDER_SIZE,
    MAXIMUM_LEVEL_COUNT,
    MAXIMUM_PARAMETER_COUNT,
    MAXIMUM_WIDE_LEVEL_COUNT,
)
from fewround.model.design.design import Factor, WideTerm
from fewround.model.design.graphs import describe_damaged_label, list_graph_labels, load_graph
from fewround.model.families.families import get_family
from fewround.model.formula.combinations import WIDE_CONFLICTS, Feature
from fewround.model.formula.parser import Component, FormulaTerm, ParsedModel
from fewround.passes.binding.levels import describe_level_limit
from fewround.protocol.specification import ModelSpecification

_MAXIMUM_GROUP_COUNT = 2
# A factor with more levels is wide if the model needs a wide factor, and has fewer than two.
_MAXIMUM_DENSE_LEVEL_COUNT = 200
_DENSE_BORDER_SIZE = 4_000_000


def add_graph_levels(
    factor: Factor, component: Component, specification: ModelSpecification, is_refit: bool
) -> Factor:
    """Return the factor of `mrf` with a level for each label of its graph too.

    Only a refit accepts a label that the graph lacks, as a level without neighbours.
    """
    if component.graph is None:
        return factor
    observed = [level for level in factor.levels if level != factor.missing_label]
    labels = set(list_graph_labels(load_graph(specification.graphs, component.graph), observed))
    if not is_refit and (unknown := [level for level in observed if level not in labels]):
        message = (
            f"The graph {component.graph!r} lacks {len(unknown):,} of the labels of {factor.name}:"
            f" {abbreviate_names(map(repr, unknown))}.{describe_lookalike(unknown, list(labels))}"
            " Add their pairs. A label without a neighbour is paired with itself."
        )
        raise RefusalError("invalid_value", message, [factor.name])
    if problem := describe_damaged_label(labels, {*factor.levels, factor.missing_label}):
        message = f"The graph {component.graph!r} has {problem}"
        raise RefusalError("invalid_value", message, [factor.name])
    texts = sorted(key for key in labels if isinstance(key, str) and key != factor.missing_label)
    if texts and observed and all(isinstance(level, int) for level in observed):
        message = (
            f"The labels of {factor.name} are whole numbers, but the graph {component.graph!r} has"
            f" {abbreviate_names(map(repr, texts))}. Correct or remove those pairs."
        )
        raise RefusalError("invalid_value", message, [factor.name])
    levels = sorted({*factor.levels, *labels}, key=lambda level: (isinstance(level, str), level))
    if len(levels) > MAXIMUM_WIDE_LEVEL_COUNT:
        raise RefusalError("limit_exceeded", describe_level_limit(factor.name), [factor.name])
    return replace(factor, levels=tuple(levels), reference_index=0)


def choose_wide_terms(
    specification: ModelSpecification,
    model: ParsedModel,
    factors: Sequence[Factor],
    column_counts: Mapping[str, int],
) -> dict[str, WideTerm]:
    """Return the wide terms by name. `column_counts` has each term's number of parameters."""
    level_counts = {factor.name: len(factor.levels) for factor in factors}
    groups = _group_main_effects(model.terms, level_counts)

    def count_levels(group: Sequence[FormulaTerm]) -> int:
        return max(level_counts[term.name] for term in group)

    def is_required(group: Sequence[FormulaTerm]) -> bool:
        is_stated = any(term.components[0].within or term.components[0].graph for term in group)
        return is_stated or count_levels(group) > MAXIMUM_LEVEL_COUNT

    groups.sort(key=lambda group: (is_required(group), count_levels(group)), reverse=True)
    required = list(filter(is_required, groups))
    if not required and sum(column_counts.values()) <= MAXIMUM_PARAMETER_COUNT:
        return {}
    if len(required) > _MAXIMUM_GROUP_COUNT:
        names = [group[0].name for group in required]
        message = (
            f"A model has at most {_MAXIMUM_GROUP_COUNT} wide factors, and this one has"
            f" {abbreviate_names(names)}. If one groups the levels of another, write it as in"
            " C(postcode, credibility=auto, within=[district]). Otherwise remove one."
        )
        raise RefusalError("limit_exceeded", message, names)
    groups = [
        group
        for group in groups[:_MAXIMUM_GROUP_COUNT]
        if is_required(group) or count_levels(group) > _MAXIMUM_DENSE_LEVEL_COUNT
    ]
    if groups[1:] and not is_required(groups[1]) and all(map(_has_unshrunk_term, groups)):
        # The second stays dense, within the limits, because the proof would need hubs.
        count = sum(column_counts.values()) - sum(column_counts[term.name] for term in groups[0])
        if count <= min(MAXIMUM_PARAMETER_COUNT, _DENSE_BORDER_SIZE // count_levels(groups[0])):
            del groups[1]
    wide = {
        term.name: WideTerm(group[0].name, term.components[0].graph)
        for group in groups
        for term in group
    }
    dense_count = sum(count for name, count in column_counts.items() if name not in wide)
    if not wide or dense_count > MAXIMUM_PARAMETER_COUNT:
        return wide  # the coding refuses it, and names the term
    names = [group[0].name for group in groups]
    _check_options(specification, model, names)
    for group in groups:
        _check_group(group)
    if (level_count := sum(map(count_levels, groups))) * dense_count > MAXIMUM_BORDER_SIZE:
        message = (
            f"The {level_count:,} levels of {' and '.join(names)} times the {dense_count:,} other"
            f" parameters exceed {MAXIMUM_BORDER_SIZE:,}. Reduce those to"
            f" {MAXIMUM_BORDER_SIZE // level_count:,}, or list a factor that groups the levels in"
            " within=[...]."
        )
        raise RefusalError("limit_exceeded", message, names)
    return wide


def check_frozen_refits(
    specification: ModelSpecification,
    terms: Sequence[FormulaTerm],
    wide: Mapping[str, WideTerm],
    is_refit: bool,
) -> None:
    """Refuse `frozen_refits` for a model whose wide effects cannot become an offset."""
    if specification.frozen_refits is None or is_refit:
        return
    if not wide:
        message = "`frozen_refits` has no effect, because the model has no wide factor. Omit it."
        raise RefusalError("invalid_model", message, ["frozen_refits"])
    for term in terms:
        if term.name not in wide and any(item.name in wide for item in term.components):
            message = (
                f"`frozen_refits` cannot be combined with the interaction {term.name}. Omit it."
            )
            raise RefusalError("invalid_model", message, ["frozen_refits", term.name])


def _group_main_effects(
    terms: Sequence[FormulaTerm], level_counts: Mapping[str, int]
) -> list[list[FormulaTerm]]:
    """Return the main effects of each column and of its parents, after the one that has them."""
    effects = [
        term for term in terms if term.name in level_counts and not term.components[0].direction
    ]
    children: dict[Expression, Expression] = {}
    for term in effects:
        for parent in term.components[0].within:
            children.setdefault(parent.expression, term.components[0].expression)

    def find_root(expression: Expression) -> Expression:
        for _ in children:  # a cycle ends too
            expression = children.get(expression, expression)
        return expression

    groups: dict[Expression, list[FormulaTerm]] = {}
    for term in effects:
        groups.setdefault(find_root(term.components[0].expression), []).append(term)

    def get_rank(term: FormulaTerm) -> tuple[bool, bool, bool]:
        """A fallback merges labels, so such a factor does not determine the others."""
        (item,) = term.components
        return item.expression in children, item.fallback is not None, item.graph is not None

    return [sorted(group, key=get_rank) for group in groups.values()]


def _has_unshrunk_term(group: Sequence[FormulaTerm]) -> bool:
    return any(term.credibility is None for term in group)


def _check_group(group: Sequence[FormulaTerm]) -> None:
    if len(names := [term.name for term in group if term.components[0].graph]) > 1:
        message = f"A factor and its parents have at most one graph. Remove {names[1]}."
        raise RefusalError("invalid_model", message, names)
    if len(names := [term.name for term in group if term.credibility is None]) > 1:
        message = (
            f"The levels of {names[0]} determine those of {names[1]}, so their coefficients are not"
            " identified. Give one of them credibility=auto."
        )
        raise RefusalError("aliasing", message, names)


def _check_options(specification: ModelSpecification, model: ParsedModel, names: list[str]) -> None:
    if model.terms[0].components:
        message = f"The wide factor {names[0]} needs the intercept. Remove `0 +` or `- 1`."
        raise RefusalError("invalid_model", message, names)
    check_wide_features(model.features, names)
    if get_family(specification).rate_function is not None:
        message = (
            f"The wide factor {names[0]} cannot be combined with the {specification.link} link."
            " Use the logit link."
        )
        raise RefusalError("invalid_model", message, ["link", *names])


def check_wide_features(features: Feature, names: Sequence[str]) -> None:
    """Refuse `features` that a model with the wide factors `names` cannot have."""
    for conflict, option, remedy in WIDE_CONFLICTS:
        if features & conflict:
            message = f"The wide factor {names[0]} cannot be combined with {option}. {remedy}"
            raise RefusalError("invalid_model", message, [option.strip("`"), *names])
