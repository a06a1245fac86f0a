"""Row hashes that depend on the values and the columns' names, but not on types or encodings."""

from collections.abc import Mapping
from typing import Any

import numpy as np
import pyarrow as pa
import xxhash
from numpy.typing import NDArray

from fewround.columns.construction import get_nulls
from fewround.columns.operations import get_values
from fewround.columns.row_loops import (
    add_entries,
    add_float_hashes,
    digest_texts,
    mix_words,
    narrow_short_decimals,
)
from fewround.protocol.hash_samples import Hashes
from fewround.protocol.rows import Column

_TILE_ROW_COUNT = 2**16  # keeps the temporary arrays in the CPU cache
_MINIMUM_INEXACT_DECIMAL = 1e13  # below it, float64 keeps every digit down to hundredths
_EXAMINED_ROW_COUNT = 4096
_MINIMUM_IDENTIFIER_ROW_COUNT = 256  # fewer rows often differ by chance


def hash_rows(columns: Mapping[str, Column], row_count: int, salt: int) -> Hashes:
    """Return a 63-bit hash of each row. A null, a NaN and an absent column are the same."""
    seeds = {name: xxhash.xxh3_64_intdigest(name.encode(), salt) for name in columns}
    entries: dict[str, Hashes] = {}
    for name, column in columns.items():
        if column.dictionary is not None:
            entries[name] = np.zeros(len(column.dictionary), np.uint64)
            _add_hashes(column.dictionary, seeds[name], entries[name])
    hashes = np.zeros(row_count, np.uint64)
    for start in range(0, row_count, _TILE_ROW_COUNT):
        tile = slice(start, start + _TILE_ROW_COUNT)
        for name, column in columns.items():
            totals = hashes[tile] if column.nulls is None else np.zeros_like(hashes[tile])
            if name in entries:
                add_entries(entries[name], column.values[tile], totals)
            else:
                _add_hashes(column.values[tile], seeds[name], totals)
            if column.nulls is not None:
                hashes[tile] += totals * ~column.nulls[tile]
        np.right_shift(mix_words(hashes[tile], salt), np.uint64(1), out=hashes[tile])
    return hashes


def examine_rows(values: NDArray[Any]) -> NDArray[Any]:
    return values[:: -(-len(values) // _EXAMINED_ROW_COUNT)]


def is_identifier(column: Column, rows: slice) -> bool:
    values = column.values[rows]
    if column.kind not in ("integer", "string") or len(values) < _MINIMUM_IDENTIFIER_ROW_COUNT:
        return False
    values = examine_rows(values)
    can_differ = column.dictionary is None or len(column.dictionary) >= len(values)
    return can_differ and bool(np.diff(np.sort(values)).all())


def is_model_input(column: Column) -> bool:
    """Return whether a model is likely to use a column that a commit has decoded."""
    return not (
        column.kind == "unsupported" or column.is_digest or is_identifier(column, slice(None))
    )


def create_digest_column(texts: pa.Array) -> Column:
    """Return integers that `hash_rows` treats like `texts`, without creating Python strings."""
    texts = texts.cast(pa.large_string())
    _, offsets, content = texts.buffers()
    digests = digest_texts(
        np.frombuffer(offsets, np.int64, len(texts) + 1, 8 * texts.offset),
        np.frombuffer(content or b"", np.uint8),
    )
    return Column("integer", digests, nulls=get_nulls(texts), is_digest=True)


def digest_decimals(decimals: pa.Array, column: Column) -> Column:
    """Return `column`, which has their nearest floats, or digests if those lack some digits."""
    values = get_values(column)
    if column.kind != "float" or not (is_long := np.abs(values) >= _MINIMUM_INEXACT_DECIMAL).any():
        return column
    import pyarrow.compute as pc

    texts = pc.replace_substring_regex(decimals.cast(pa.string()), r"\.0*$|(\.\d*?)0+$", r"\1")
    shortest = narrow_short_decimals(np.where(is_long, 0.0, values))
    words = np.where(shortest % 1 == 0, shortest.astype(np.int64), shortest.view(np.int64))
    words = np.where(is_long, create_digest_column(texts).values.view(np.int64), words)
    return Column("integer", words, nulls=column.nulls, is_digest=True)


def _add_hashes(values: NDArray[Any], seed: int, totals: Hashes) -> None:
    if values.dtype.kind == "f":
        # A writer may store the same integers as floats, as pandas does if one of them is null.
        # As in a factor's labels, 0.1 equals its nearest float32.
        add_float_hashes(narrow_short_decimals(values), seed, totals)
    elif values.dtype == object:
        texts = [text.encode() for text in values.tolist()]  # `pa.array` would import pandas
        offsets = np.cumsum([0, *map(len, texts)], dtype=np.int64)
        totals += mix_words(digest_texts(offsets, np.frombuffer(b"".join(texts), np.uint8)), seed)
    else:
        totals += mix_words(values.astype(np.int64, copy=False).view(np.uint64), seed)
