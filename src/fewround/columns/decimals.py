"""Decimals that float64 would round, such as long identifiers. They are stored as exact text."""

from dataclasses import replace
from decimal import Decimal

import numpy as np
from numpy.typing import NDArray

from fewround.columns.operations import count_rows, get_entries, index_column
from fewround.protocol.rows import Column

MINIMUM_LONG_DECIMAL = 1e13  # below it, float64 keeps every digit down to hundredths
EXACT_DIGIT_COUNT = 15  # float64 tells apart all decimals with this many digits
LONG_DECIMAL_PROBLEM = (
    "a decimal has too many digits to be told apart as a number; declare its column as text with"
    " `fewround dataset commit --column-type NAME=text`"
)


def parse_decimals(column: Column) -> Column:
    """Return the nearest floats of a column that `is_decimal_text`, with its `exact_texts`."""
    if not column.is_decimal_text:
        return column
    texts = get_entries(column)
    numbers = texts.astype(np.float64)
    return replace(
        column, kind="float", dictionary=numbers, is_decimal_text=False, exact_texts=texts
    )


def format_decimals(column: Column) -> Column:
    """Return the exact text of a numeric column."""
    column = index_column(column)
    texts = column.exact_texts
    if texts is None:
        numbers = get_entries(column).tolist()
        texts = np.array([str(int(x) if float(x).is_integer() else x) for x in numbers], object)
    return replace(column, kind="string", dictionary=texts, exact_texts=None)


def mark_long_entries(column: Column) -> NDArray[np.bool_]:
    """Return which entries only their `exact_texts` identify. It depends on each value alone."""
    assert column.exact_texts is not None
    digit_counts = [len(text) - text.count("-") - text.count(".") for text in column.exact_texts]
    is_large = np.abs(get_entries(column)) >= MINIMUM_LONG_DECIMAL
    return np.asarray(is_large & (np.array(digit_counts) > EXACT_DIGIT_COUNT))


def count_long_decimals(column: Column) -> int:
    """Count the rows whose floats may stand for several decimals."""
    return 0 if column.exact_texts is None else count_rows(column, mark_long_entries(column))


def convert_to_exact_numbers(column: Column) -> Column:
    """Return `column` with a `Decimal` object for each long entry."""
    if column.exact_texts is None:
        return column
    entries, is_long = get_entries(column).astype(object), mark_long_entries(column)
    entries[is_long] = list(map(Decimal, column.exact_texts[is_long]))
    return replace(column, dictionary=entries)
