"""The labels of a graph of neighbours, in the type and the form of a factor's levels."""

import re
from collections.abc import Mapping, Sequence

import msgspec

from fewround.columns.text import match_unicode_forms
from fewround.errors import RefusalError
from fewround.protocol.aggregate import Label
from fewround.protocol.attachments import unpack_attachment
from fewround.protocol.specification import Graph

_INTEGER = re.compile(r"(-?[0-9]{1,18})(\.0+)?")


def load_graph(graphs: Mapping[str, str | Graph] | None, name: str) -> Graph:
    if not isinstance(graph := (graphs or {})[name], str):
        return graph
    try:
        pairs: Graph = msgspec.json.decode(unpack_attachment(graph), type=Graph)
    except (ValueError, msgspec.DecodeError) as error:
        message = f"Cannot use the graph {name!r}: {error}."
        raise RefusalError("invalid_model", message, ["graphs"]) from None
    return pairs


def list_graph_labels(graph: Graph, levels: Sequence[Label]) -> list[Label]:
    """Return the two labels of each pair in turn.

    A file of pairs has only text, so digits stand for a number if some of `levels` are numbers.
    """
    labels = [label for pair in graph for label in pair]
    distinct, forms = list(dict.fromkeys(labels)), list[Label]()
    if all(isinstance(level, str) for level in levels):
        forms += map(str, distinct)
    else:
        forms += (
            int(found[1]) if (found := _INTEGER.fullmatch(str(key))) else key for key in distinct
        )
    matches = dict(zip(distinct, match_unicode_forms(forms, levels), strict=True))
    return [matches[label] for label in labels]
