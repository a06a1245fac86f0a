"""Row hashes that depend on the values and the columns' names, but not on types or encodings."""

import unicodedata
from collections.abc import Iterable, Mapping
from itertools import pairwise
from typing import Any

import numpy as np
import pyarrow as pa
import xxhash
from numpy.typing import NDArray

from fewround.columns.construction import get_nulls
from fewround.columns.decimals import mark_long_entries, parse_decimals
from fewround.columns.hash_loops import RowSums, hash_values
from fewround.columns.operations import get_entries
from fewround.columns.rare_rows import RareRows
from fewround.columns.row_loops import digest_texts, mix_words
from fewround.columns.text import compose_accents, compose_column
from fewround.protocol.hash_samples import Hashes
from fewround.protocol.rows import Column

_EXAMINED_ROW_COUNT = 4096
_MINIMUM_IDENTIFIER_ROW_COUNT = 256  # fewer rows often differ by chance


def hash_rows(columns: Mapping[str, Column], row_count: int, salt: int) -> Hashes:
    """Return a 63-bit hash of each row. A null, a NaN and an absent column are the same."""
    sums = RowSums(row_count)
    add_column_hashes(sums, columns, {}, salt)
    sums.mix_sums(salt)
    return sums.compute_sums()[0]


def add_column_hashes(
    sums: RowSums, columns: Mapping[str, Column], rare_rows: RareRows, salt: int
) -> None:
    """`columns` and `rare_rows` are as in `CompactColumns`."""
    for name, column in columns.items():
        seed = xxhash.xxh3_64_intdigest(name.encode(), salt)
        if column.dictionary is None and name not in rare_rows:
            sums.add_values(column.values, column.nulls, seed)
            continue
        hashes = _hash_entries(compose_column(parse_decimals(column)), seed)
        if name not in rare_rows:
            sums.add_indices(hashes, column.values, column.nulls)
            continue
        hashes = hashes if column.dictionary is None else hashes.take(column.values)
        hashes = hashes if column.nulls is None else hashes * ~column.nulls
        sums.add_rare_rows(hashes, rare_rows[name])


def examine_rows(values: NDArray[Any]) -> NDArray[Any]:
    return values[:: -(-len(values) // _EXAMINED_ROW_COUNT)]


def _is_identifier(column: Column) -> bool:
    values = column.values
    if column.kind not in ("integer", "string") or len(values) < _MINIMUM_IDENTIFIER_ROW_COUNT:
        return False
    values = examine_rows(values)
    can_differ = column.dictionary is None or len(column.dictionary) >= len(values)
    return can_differ and bool(np.diff(np.sort(values)).all())


def is_model_input(column: Column) -> bool:
    """Return whether a model is likely to use a column that a commit has decoded."""
    return not (column.kind == "unsupported" or column.is_digest or _is_identifier(column))


def has_byte_strings(arrow_type: pa.DataType) -> bool:
    """Return whether `create_digest_column` accepts `arrow_type`. Its bytes need not be UTF-8."""
    if pa.types.is_dictionary(arrow_type):
        return has_byte_strings(arrow_type.value_type)
    types = pa.string(), pa.large_string(), pa.binary(), pa.large_binary(), pa.binary_view()
    return arrow_type in types or bool(pa.types.is_fixed_size_binary(arrow_type))


def create_digest_column(texts: pa.Array) -> Column:
    """Return integers that `hash_rows` treats like `texts`, without creating Python strings."""
    texts = texts.cast(pa.large_binary())
    _, offset_buffer, content_buffer = texts.buffers()
    offsets = np.frombuffer(offset_buffer, np.int64, len(texts) + 1, 8 * texts.offset)
    content = np.frombuffer(content_buffer or b"", np.uint8)
    # Every part of text in NFC is in NFC too.
    if content.max(initial=0) < 128 or unicodedata.is_normalized("NFC", _decode_text(content)):
        digests = digest_texts(offsets, content)
    else:
        labels = (_decode_text(content[start:stop]) for start, stop in pairwise(offsets.tolist()))
        digests = _digest_labels(map(compose_accents, labels))
    return Column("integer", digests, nulls=get_nulls(texts), is_digest=True)


def _decode_text(content: NDArray[np.uint8]) -> str:
    return str(content.data, "utf-8", "surrogateescape")


def _digest_labels(labels: Iterable[str]) -> Hashes:
    texts = [x.encode("utf-8", "surrogateescape") for x in labels]  # `pa.array` would import pandas
    offsets = np.cumsum([0, *map(len, texts)], dtype=np.int64)
    return digest_texts(offsets, np.frombuffer(b"".join(texts), np.uint8))


def _hash_entries(column: Column, seed: int) -> Hashes:
    entries = get_entries(column)
    # A writer may store the same integers as floats, as pandas does if one of them is null.
    # As in a factor's labels, 0.1 equals its nearest float32.
    hashes = hash_values(
        _digest_labels(entries.tolist()) if entries.dtype == object else entries, seed
    )
    if column.exact_texts is not None:
        is_long = mark_long_entries(column)
        hashes[is_long] = mix_words(_digest_labels(column.exact_texts[is_long]), seed)
    return hashes
