"""Operators that map each distinct value of one operand to a label, a number or a flag."""

from collections.abc import Iterable, Sequence
from dataclasses import replace
from functools import partial

import numpy as np
import xxhash

from fewround.columns.decimals import mark_long_entries
from fewround.columns.operations import (
    NUMERIC_KINDS,
    TIME_KINDS,
    convert_to_labels,
    count_rows,
    find_float32_alias,
    get_entries,
    index_column,
)
from fewround.columns.row_loops import compute_hashes, find_band_indices
from fewround.columns.text import compose_accents
from fewround.expressions.nodes import Expression
from fewround.expressions.operands import (
    KIND_NAMES,
    Array,
    EvaluationError,
    apply_function,
    index_narrow_integers,
    require_exact_values,
    require_kinds,
)
from fewround.expressions.times import convert_to_local_times, convert_to_timestamps
from fewround.protocol.aggregate import Label
from fewround.protocol.rows import Column


def list_labels(expression: Expression, column: Column, keys: Iterable[Label]) -> list[Label]:
    """Return the label of each entry, or the one of `keys` that it stores as float32."""
    require_exact_values(expression, column)
    entries = get_entries(column)
    aliases: dict[Label, Label] = {}
    if entries.dtype == np.float32:
        numbers = [key for key in keys if isinstance(key, int | float)]
        aliases = {find_float32_alias(key, entries.dtype): key for key in numbers}
        aliases |= {key: key for key in numbers}
    return [aliases.get(x, compose_accents(x)) for x in convert_to_labels(column.kind, entries)]


def convert_keys(expression: Expression, column: Column, keys: Sequence[Label]) -> list[Label]:
    """Return `keys` as labels of `column`, if they have its type."""
    is_numeric = column.kind in NUMERIC_KINDS
    if any(isinstance(key, str) == is_numeric for key in keys):
        problem = (
            f"each row has {KIND_NAMES[column.kind]}; write the listed values"
            f" {'without' if is_numeric else 'in'} quotes"
        )
        raise EvaluationError(problem, expression)
    if column.kind not in TIME_KINDS:
        return list(map(compose_accents, keys))
    texts = (Column("string", np.array(key, object)) for key in keys)
    times = (convert_to_timestamps(expression, text, column.time_zone) for text in texts)
    local_times = [convert_to_local_times(expression, time).values for time in times]
    return convert_to_labels("timestamp", np.array(local_times))


def check_membership(expression: Expression, operands: list[Column]) -> Column:
    (column,) = operands
    if column.dictionary is None and column.values.dtype.kind in "iu" and column.kind == "integer":
        keys = [key for key in expression.constants if type(key) is int]
        if len(keys) == len(expression.constants):
            return apply_function("boolean", partial(np.isin, test_elements=keys), [column])
    members = set(convert_keys(expression, column, expression.constants))
    column = index_column(convert_to_local_times(expression, column))
    labels = list_labels(expression, column, members)
    return apply_function("boolean", lambda _: np.array([x in members for x in labels]), [column])


def map_labels(expression: Expression, operands: list[Column]) -> Column:
    """Evaluate `group`. `constants` are the default, then each key and its group."""
    (column,) = operands
    default, *pairs = expression.constants
    mapping = dict(zip(convert_keys(expression, column, pairs[::2]), pairs[1::2], strict=True))
    column = index_column(convert_to_local_times(expression, column))
    labels = list_labels(expression, column, mapping)
    groups = [mapping.get(x, x if default is None else default) for x in labels]
    grouped = apply_function("string", lambda _: np.array(groups, object), [column])
    return replace(grouped, order=column.order)


def assign_bands(expression: Expression, operands: list[Column]) -> Column:
    """Evaluate `cut`. `constants` are `right`, `include_lowest`, then edges between labels."""
    (column,) = operands
    require_kinds(expression, [column], NUMERIC_KINDS, "a number")
    is_right_closed, includes_lowest, *bands = expression.constants
    edges = np.array(bands[::2], np.float64)
    # Band k holds the values with thresholds[k] < value <= thresholds[k + 1].
    lowered = slice(int(bool(includes_lowest)) if is_right_closed else None)
    thresholds = edges.copy()
    thresholds[lowered] = np.nextafter(edges[lowered], -np.inf)
    # A row that stores an edge such as 0.1 as float32 belongs to the band of that edge.
    dtype = get_entries(column).dtype
    aliases = np.array([find_float32_alias(edge, dtype) or np.nan for edge in edges.tolist()])
    aliases[(aliases > thresholds) == (edges > thresholds)] = np.nan
    column = index_narrow_integers(column)
    indices = find_band_indices(get_entries(column), thresholds, aliases)
    labels = np.array(bands[1::2], object)
    if indices.max() >= len(labels):
        is_outside = indices >= len(labels)
        if row_count := count_rows(column, is_outside):
            problem = "a value is outside the edges of cut(); extend them, such as to -inf and inf"
            raise EvaluationError(problem, expression, row_count)
        indices[is_outside] = 0
    if column.dictionary is None:
        return Column("string", indices, labels, column.nulls)
    return replace(column, kind="string", dictionary=labels[indices], exact_texts=None)


def compute_hash(expression: Expression, operands: list[Column]) -> Column:
    """Return 32 bits that depend only on the value and the seed. Saved fits rely on them."""
    (column,) = operands

    def compute(entries: Array) -> Array:
        if column.kind == "string":
            digests = (xxhash.xxh3_64_intdigest(str(text).encode()) for text in entries)
            bits = np.fromiter(digests, np.uint64, len(entries))
        elif entries.dtype.kind == "f":
            numbers = entries.astype(np.float64)
            integers = numbers.astype(np.int64)
            bits = np.where(integers == numbers, integers, numbers.view(np.int64)).view(np.uint64)
            if column.exact_texts is not None:
                is_long = mark_long_entries(column)
                bits[is_long] = np.fromiter(
                    map(_digest_decimal, column.exact_texts[is_long]), np.uint64
                )
        else:
            bits = entries.view(np.uint64) if entries.itemsize == 8 else entries.astype(np.uint64)
        return compute_hashes(bits, int(str(expression.constants[0])))

    if column.kind in TIME_KINDS:
        column = convert_to_timestamps(expression, column)
    return apply_function("integer", compute, [column])


def _digest_decimal(text: str) -> int:
    """Return the bits of the 64-bit integer that equals `text`, or else a digest of its digits."""
    if "." not in text and -(2**63) <= int(text) < 2**64:
        return int(text) % 2**64
    return xxhash.xxh3_64_intdigest(text.encode())
