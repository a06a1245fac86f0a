"""The correspondence of two designs whose tables or components have one name but other content."""

from fewround.expressions.nodes import ATTACHMENT_OPERATORS, Expression, iterate_nodes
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


def _index_calls(design: Design) -> dict[Expression, Expression]:
    nodes = iterate_nodes(list_expressions(design))
    return {remove_bindings(node): node for node in nodes if node.operator in ATTACHMENT_OPERATORS}
