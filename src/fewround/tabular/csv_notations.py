"""Labels that a spreadsheet has read as numbers or dates, and saved in another notation."""

import re
from collections import defaultdict
from collections.abc import Hashable, Sequence
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fewround.expressions.spreadsheet_forms import list_original_texts
from fewround.tabular.csv_dates import DATE_PATTERNS, MONTH, MONTH_NAME, YEAR, parse_times

_NUMBER = re.compile(r"[-+]?[0-9]+([.,][0-9]+)?")
_FULL_YEAR = r"(?P<year>\d{4})"
_MONTH_PATTERNS = (
    rf"{_FULL_YEAR}[-/]{MONTH}(?P<day>)",
    rf"{MONTH}[-/]{_FULL_YEAR}(?P<day>)",
    rf"{MONTH_NAME}[-/ ]?{YEAR}(?P<day>)",
)


def find_reformatted_labels(texts: Sequence[str], labels: set[str]) -> dict[str, str]:
    """Map each of `texts` that is not in `labels` to a label that has its value, if there is one.

    A label that also occurs in `texts` has kept its notation, so no other text stands for it.
    """
    if labels.issuperset(texts):  # a lookup table may have a million labels
        return {}
    absent_labels = sorted(labels.difference(texts))
    candidates = defaultdict(list)
    for label, values in zip(absent_labels, _parse_values(absent_labels), strict=True):
        for value in values.values():
            candidates[value].append((label, values))
    texts, absent = [text for text in texts if text not in labels], set(absent_labels)
    originals = {text: x for text in texts for x in list_original_texts(text) if x in absent}
    texts = texts if candidates else []
    return originals | {
        text: label
        for text, values in zip(texts, _parse_values(texts), strict=True)
        for value in values.values()
        for label, label_values in candidates.get(value, ())
        # 01/02/2024 and 02/01/2024 have a common notation, in which they differ.
        if values.items() & label_values.items() or values.keys().isdisjoint(label_values)
    }


def find_shortened_codes(texts: Sequence[str], labels: set[str]) -> dict[str, str]:
    """Map each of `texts` to its form with leading zeros, if those move it past one of `labels`."""
    codes = [text for text in texts if text.isdecimal()]
    if any(code.startswith("0") and len(code) > 1 for code in codes):
        return {}
    bounds = [label for label in labels if label.isdecimal()]
    return {
        code: code.zfill(len(bound))
        for code in set(codes) - labels
        for bound in bounds
        if (code < bound) != (code.zfill(len(bound)) < bound)
    }


def _parse_values(texts: Sequence[str]) -> list[dict[str, Hashable]]:
    """Return, for each text, its value in each notation that it has."""
    values: list[dict[str, Hashable]] = [
        {"number": Decimal(text.replace(",", "."))} if _NUMBER.fullmatch(text) else {}
        for text in texts
    ]
    lowercase = pc.utf8_lower(pa.array(texts, pa.string()))
    for date_pattern in (*DATE_PATTERNS, *_MONTH_PATTERNS) if texts else ():
        times, _ = parse_times(lowercase, date_pattern)
        for index in np.flatnonzero(~np.isnat(times)):
            values[index][date_pattern] = str(times[index])
    return values
