"""The one Unicode form, NFC, in which text is compared and hashed. macOS, for one, writes NFD."""

import unicodedata
from collections.abc import Iterable, Sequence
from dataclasses import replace
from typing import Any, TypeVar

import numpy as np

from fewround.columns.dictionary_cache import load_for_dictionary
from fewround.columns.float32_labels import map_shortest_decimals
from fewround.columns.operations import get_entries, shorten_float32
from fewround.protocol.aggregate import Label
from fewround.protocol.rows import Column

AnyLabel = TypeVar("AnyLabel", bound=Label)


def compose_accents(label: AnyLabel) -> AnyLabel | str:
    return unicodedata.normalize("NFC", label) if isinstance(label, str) else label


def compose_column(column: Column) -> Column:
    """Return a stored column with its text in NFC. Its dictionary may then repeat a label."""
    if column.kind != "string":
        return column
    entries = get_entries(column)

    def compose_entries() -> tuple[Any, ...]:
        if unicodedata.is_normalized("NFC", "\n".join(labels := entries.tolist())):
            return ()
        return (np.array(list(map(compose_accents, labels)), object),)

    composed = load_for_dictionary(entries, "NFC", compose_entries)
    return replace(column, dictionary=composed[0]) if composed else column


def normalize_label(label: Label) -> Label:
    """Return text in NFC, and a float32 as its shortest decimal."""
    return shorten_float32(label) if isinstance(label, float) else compose_accents(label)


def match_unicode_forms(
    labels: Iterable[Label], levels: Sequence[Label], float32_labels: Iterable[Label] = ()
) -> list[Label]:
    """Return each label in its form in `levels`, which may not be that of `normalize_label`.

    `float32_labels` were stored as float32, so they match their shortest decimals of any length.
    """
    labels, known = list(labels), set(levels)
    if known.issuperset(labels):
        return labels
    decimals = map_shortest_decimals(float32_labels)
    forms = {decimals.get(x) or normalize_label(x): x for x in levels}
    return [
        x if x in known else forms.get(decimals.get(x) or normalize_label(x), x) for x in labels
    ]
