"""The labels of a graph of neighbours, in the type and the form of a factor's levels."""

import re
import unicodedata
from collections.abc import Collection, Mapping, Sequence

import msgspec

from fewround.columns.text import match_unicode_forms
from fewround.errors import RefusalError
from fewround.expressions.key_index import list_key_spellings
from fewround.protocol.aggregate import Label
from fewround.protocol.attachments import unpack_attachment
from fewround.protocol.specification import Graph

_INTEGER = re.compile(r"(-?[0-9]{1,18})(\.0+)?")
_NULL_MARKERS = frozenset(["", "\\n", "na", "n/a", "#n/a", "<na>", "nan", "null", "none"])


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
        number_type = float if any(isinstance(level, float) for level in levels) else int
        forms += (
            number_type(found[1]) if (found := _INTEGER.fullmatch(str(key))) else key
            for key in distinct
        )
    matches = dict(zip(distinct, match_unicode_forms(forms, levels), strict=True))
    return [matches[label] for label in labels]


def _list_spellings(text: str) -> list[str]:
    plain = unicodedata.normalize("NFKC", text)
    return [item.casefold().rstrip(".") for item in list_key_spellings(plain)]


def describe_damaged_label(labels: Collection[Label], levels: Collection[Label]) -> str | None:
    """Return the problem of a graph's label that is none of `levels`, and seems to be no area.

    It would become a level without rows, and connect all of its neighbours.
    """
    texts = sorted(label for label in labels if isinstance(label, str))
    by_spelling: dict[str, list[str]] = {}
    for text in dict.fromkeys([*texts, *(level for level in levels if isinstance(level, str))]):
        for spelling in _list_spellings(text):
            by_spelling.setdefault(spelling, []).append(text)
    for text in (text for text in texts if text not in levels):
        if text.strip().lower() in _NULL_MARKERS:
            return (
                f"{text!r}, which stands for null. Pair a label without a neighbour with itself, or"
                " rename this one if it is an area."
            )
        similar = (item for spelling in _list_spellings(text) for item in by_spelling[spelling])
        if others := [item for item in similar if item != text]:
            return (
                f"both {text!r} and {others[0]!r}, which differ only in leading zeros, spaces, case"
                " or the format of a number or a date. Spell every label as the rows do."
            )
    return None
