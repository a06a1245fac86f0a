"""The correspondence of two designs whose tables or components have one name but other content."""

from fewround.expressions.lookups import (
    KEY_STATES,
    LOOKUP_OPERATORS,
    create_key_test,
    list_lookup_pairs,
)
from fewround.expressions.nodes import (
    ATTACHMENT_OPERATORS,
    Expression,
    create_constant,
    iterate_nodes,
)
from fewround.expressions.source_text import remove_bindings
from fewround.model.design.design import Design
from fewround.model.design.upgrade.inputs import list_expressions, map_expressions


def rebind_attachments(earlier: Design, design: Design) -> Design:
    """Return `earlier` with the attachments of `design`, in each call that both have.

    Its coefficients then correspond to those of `design`, but it no longer gives its predictions.
    If no call differs, the result is `earlier` itself.
    """
    old, new = _index_calls(earlier), _index_calls(design)
    changed = {node: new[call] for call, node in old.items() if new.get(call, node) != node}

    def rebind_node(node: Expression) -> Expression:
        arguments = tuple(map(rebind_node, node.arguments))
        return changed.get(node) or Expression(node.operator, arguments, node.constants)

    result: Design = map_expressions(earlier, rebind_node) if changed else earlier
    return result


def complete_lookups(earlier: Design, design: Design) -> Design:
    """Return `earlier` with the values of `design` for the keys that its own lookups refuse.

    Every row that `earlier` can score keeps its prediction.
    """
    successors: dict[object, set[Expression]] = {}
    for node in iterate_nodes(list_expressions(design)):
        if node.operator in LOOKUP_OPERATORS:
            successors.setdefault(_identify_lookup(node), set()).add(node)

    def complete_node(node: Expression) -> Expression:
        result = Expression(
            node.operator, tuple(map(complete_node, node.arguments)), node.constants
        )
        if node.operator not in LOOKUP_OPERATORS or node.constants[0] is not None:
            return result
        candidates = successors.get(_identify_lookup(node), set())
        if len(candidates) != 1 or node in candidates:
            return result
        return _add_missing_keys(result, *candidates)

    completed: Design = map_expressions(earlier, complete_node)
    return completed


def _identify_lookup(node: Expression) -> object:
    """Return the lookup's key, and the names of its table and column if it has a table."""
    names = node.constants[1:3] if node.operator == "table_lookup" else ()
    return tuple(map(remove_bindings, node.arguments)), names


def _add_missing_keys(node: Expression, successor: Expression) -> Expression:
    if node.operator == "lookup":
        old, new = (dict(zip(*list_lookup_pairs(x), strict=True)) for x in (node, successor))
        pairs = (label for pair in (new | old).items() for label in pair)
        return Expression(node.operator, node.arguments, (successor.constants[0], *pairs))
    # `where` evaluates both branches for every row, so this one needs a default that no row keeps.
    placeholder = list_lookup_pairs(node)[1][0]
    listed = Expression(node.operator, node.arguments, (placeholder, *node.constants[1:]))
    is_listed = Expression("equal", (create_key_test(node), create_constant(KEY_STATES[0])))
    return Expression("where", (is_listed, listed, successor))


def _index_calls(design: Design) -> dict[Expression, Expression]:
    nodes = iterate_nodes(list_expressions(design))
    return {remove_bindings(node): node for node in nodes if node.operator in ATTACHMENT_OPERATORS}
