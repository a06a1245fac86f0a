"""The one Unicode form, NFC, in which text is compared and hashed. macOS, for one, writes NFD."""

import unicodedata
from collections.abc import Iterable, Sequence
from dataclasses import replace
from typing import TypeVar

import numpy as np

from fewround.columns.operations import get_entries
from fewround.protocol.aggregate import Label
from fewround.protocol.rows import Column

AnyLabel = TypeVar("AnyLabel", bound=Label)


def compose_accents(label: AnyLabel) -> AnyLabel | str:
    return unicodedata.normalize("NFC", label) if isinstance(label, str) else label


def compose_column(column: Column) -> Column:
    """Return a stored column with its text in NFC. Its dictionary may then repeat a label."""
    if column.kind != "string":
        return column
    labels = get_entries(column).tolist()
    if unicodedata.is_normalized("NFC", "\n".join(labels)):
        return column
    return replace(column, dictionary=np.array(list(map(compose_accents, labels)), object))


def match_unicode_forms(labels: Iterable[Label], levels: Sequence[Label]) -> list[Label]:
    """Return each label in its form in `levels`, which release 0.4.0 did not normalize."""
    forms = {compose_accents(level): level for level in levels}
    known = set(levels)
    return [x if x in known else forms.get(compose_accents(x), x) for x in labels]
