"""The label of a fit that each CSV cell stands for. CSV hides padding, empty text and nulls."""

import re
from collections import defaultdict
from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fewround.columns.definitions import describe_partition
from fewround.columns.logical_types import ISO_TIME
from fewround.columns.text import compose_accents
from fewround.results.csv_output import remove_escapes
from fewround.results.input_labels import InputLabels
from fewround.tabular.csv_cells import Cells, CsvFile, CsvFormat, has_only_matches
from fewround.tabular.csv_dates import convert_dates
from fewround.tabular.csv_notations import find_reformatted_labels, find_shortened_codes
from fewround.tabular.csv_types import BOOLEAN, MISSING, mark_null_labels, replace_by_null


def has_reformatted_dates(cells: Cells, known: InputLabels, csv_format: CsvFormat) -> bool:
    """Return whether the labels are ISO 8601 dates, and all cells dates in another notation."""
    is_text = known.is_hashed or cells.name in csv_format.text_columns
    if is_text or not (known.labels and all(map(_is_iso_date, known.labels))):
        return False
    if any(map(_is_iso_date, texts := _list_texts(cells))):
        return False
    try:
        dates = convert_dates(
            replace(cells, values=replace_by_null(cells.values, MISSING)), csv_format
        )
    except ValueError:  # an ambiguous date matters only if it may be a label
        return bool(find_reformatted_labels(texts, known.labels))
    return dates is not None and pa.types.is_date(dates.type)


def _is_iso_date(text: str) -> bool:
    return describe_partition(text).type.kind == "date"


def _list_texts(cells: Cells) -> list[str]:
    return list(cells.values.take(cells.indices.unique()).to_pylist())


def match_labels(file: CsvFile, cells: Cells, known: InputLabels, is_declared: bool) -> pa.Array:
    """Return the label or null of each row, or raise `ValueError` if a cell has two readings.

    `is_declared` states that a cell such as `NA` is a label, even if the fit does not have it.
    """
    texts = [] if is_declared else _list_texts(cells)
    reformatted = find_reformatted_labels(texts, {_trim_label(label) for label in known.labels})
    if known.is_ordered:  # `<` and `>` read ISO 8601 text as a time
        reformatted = {
            key: x
            for key, x in reformatted.items()
            if not (ISO_TIME.fullmatch(key) and ISO_TIME.fullmatch(x))
        }
        reformatted |= find_shortened_codes(texts, known.labels)
    matcher = _LabelMatcher(known, is_declared, _has_quoted_labels(file, cells), reformatted)
    arrays = (
        cells.untrimmed_values,
        remove_escapes(cells.untrimmed_values),
        cells.is_quoted,
        mark_null_labels(cells, file),
    )
    entries = list(zip(*(array.to_pylist() for array in arrays), strict=True))
    labels: list[str | None] = [None] * len(entries)
    for index in cells.indices.unique().to_pylist():
        labels[index], *others = readings = matcher.list_readings(*entries[index])
        if others:
            cell = cells.describe_first(pa.array(np.arange(len(entries)) == index))
            names = ("a null" if label is None else f"the label {label!r}" for label in readings)
            hint = "Spell the label as the fit does, or score a Parquet file."
            if readings[-1] in reformatted:
                hint = f"Spell the label as the fit does, or pass --text {cells.name!r}."
            elif None in readings and any(readings):
                hint = f"Leave a missing value empty, or pass --text {cells.name!r}."
            raise ValueError(f"{cell} may be {' or '.join(names)}. {hint}")
    return pa.array(labels, pa.string()).take(cells.indices)


def _has_quoted_labels(file: CsvFile, cells: Cells) -> bool:
    """Return whether the writer quotes every label, but not every cell."""
    unquoted = cells.values.filter(pc.invert(cells.is_quoted))
    has_quotes = cells.is_quoted.take(cells.indices).true_count > 0
    return has_quotes and has_only_matches(unquoted, MISSING) and file.has_unquoted_cell()


def _trim_label(label: str) -> str:
    label = label.replace("\r\n", "\n").replace("\r", "\n").strip()
    return label if label.isascii() else compose_accents(label)


@dataclass
class _LabelMatcher:
    known: InputLabels
    is_declared: bool
    has_quoted_labels: bool
    reformatted: dict[str, str]

    def __post_init__(self) -> None:
        self._by_trimmed: dict[str, list[str]] = defaultdict(list)
        self._booleans: dict[str, list[str]] = defaultdict(list)
        labels = self.known.labels
        for label in sorted(filter(re.compile(BOOLEAN).fullmatch, labels)):
            self._booleans[label.lower()].append(label)
        for label in [label for label in labels if _trim_label(label) != label]:
            self._by_trimmed[_trim_label(label)].append(label)

    def list_readings(
        self, text: str, unescaped: str, is_quoted: bool, is_null: bool
    ) -> list[str | None]:
        """`is_null` is the reading of the cell without a fit."""
        trimmed = text.strip()
        if not trimmed and text in self.known.labels:
            if self.has_quoted_labels:
                return [text if is_quoted else None]
            return [text] if text else [None, text]
        if is_null and (self.has_quoted_labels or text not in self.known.labels):
            return [None]
        if labels := {*self._find_labels(text), *self._find_labels(unescaped)}:
            return [*sorted(labels)]
        if not self.is_declared and (booleans := self._booleans.get(trimmed.lower())):
            # Writers spell booleans in different cases. The fitted rows may have this one too.
            return [*booleans, *([] if self.known.is_complete else [trimmed])]
        if trimmed in self.reformatted:
            return [self.reformatted[trimmed], trimmed]
        is_label = self.is_declared or (is_quoted and self.has_quoted_labels)
        if is_label or not re.fullmatch(MISSING, trimmed):
            return [trimmed]
        return [None] if self.known.is_complete else [None, trimmed]

    def _find_labels(self, text: str) -> list[str]:
        if text in self.known.labels:
            return [text]
        trimmed = _trim_label(text)
        return self._by_trimmed.get(trimmed, []) + [trimmed] * (trimmed in self.known.labels)
