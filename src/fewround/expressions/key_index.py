"""The search for a row's key among those of a `lookup()`."""

from collections.abc import Iterator, Sequence
from itertools import repeat
from typing import Any

import numpy as np

from fewround.columns.row_loops import gather_entries
from fewround.expressions.operands import Array
from fewround.expressions.spreadsheet_forms import list_original_texts
from fewround.properties import cached_property
from fewround.protocol.aggregate import Label

_MAXIMUM_DENSE_RANGE = 2**24  # of integer keys that index an array
_MAXIMUM_DENSE_RATIO = 256  # of that range to their number
_MAXIMUM_COLUMN_RANGE = 2**20  # up to which each column has its own array, which saves a gather


class KeyIndex:
    """Finds a key's index in `keys`. That of any other label is `len(keys)`."""

    def __init__(self, keys: list[Any] | Array) -> None:
        is_integer = isinstance(keys, np.ndarray) or set(map(type, keys)) == {int}
        self.keys = array = np.asarray(keys, None if isinstance(keys, np.ndarray) else object)
        self.has_integer_keys = bool(is_integer and -(2**62) < array.min() <= array.max() < 2**62)
        if self.has_integer_keys:
            self.keys = array.astype(np.int64, copy=False)

    def iterate_keys(self) -> Iterator[Label]:
        yield from self.keys.tolist()

    def find_labels(self, labels: Sequence[Label]) -> Array:
        found = map(self._indices_by_key.get, labels, repeat(len(self.keys)))
        return np.fromiter(found, np.uint32, len(labels))

    def find_texts(self, texts: Array, marks_similar: bool) -> Array:
        """With `marks_similar`, a text that has a similar key gets `len(keys) + 1`.

        With a million keys, a search of sorted hashes is 3.5 times as fast as a dictionary.
        """
        (hashes, key_indices), (searched, order) = self._sorted_hashes, _sort_hashes(texts)
        indices = np.empty(len(texts), np.uint32)
        found = hashes.searchsorted(searched).clip(max=len(hashes) - 1)
        indices[order] = np.where(hashes[found] == searched, key_indices[found], len(self.keys))
        listed = np.flatnonzero(indices < len(self.keys))
        if len(collisions := listed[self.keys[indices[listed]] != texts[listed]]):
            indices[collisions] = self.find_labels(texts[collisions].tolist())
        if marks_similar and len(others := np.flatnonzero(indices == len(self.keys))):
            similar = map(self.find_similar_key, texts[others].tolist())
            indices[others] += np.array([key is not None for key in similar])
        return indices

    def find_similar_key(self, text: str) -> str | None:
        """Return a key into which a spreadsheet may have changed `text`."""
        plain = _spell_plainly(text)
        is_key = plain != text and plain in self._indices_by_key
        return plain if is_key else self._keys_by_spelling.get(plain)

    def create_column_table(self, codes: Array) -> Array | None:
        """Return the `table` for `find_integer_codes`, if the keys are dense integers."""
        is_small = self.has_integer_keys and 0 < self._dense_range <= _MAXIMUM_COLUMN_RANGE
        return self._create_table(codes) if is_small else None

    def find_integer_codes(self, entries: Array, codes: Array, table: Array | None) -> Array:
        """Return `codes[index]` for integers, if `has_integer_keys`."""
        if table is not None:
            return self._index_table(table, entries)
        if self._dense_range:
            return gather_entries(codes, self._index_table(self._index_by_offset, entries))
        keys, order = self._sorted_keys
        found = keys.searchsorted(entries).clip(max=len(keys) - 1)
        return gather_entries(codes, np.where(keys[found] == entries, order[found], len(keys)))

    def _create_table(self, codes: Array) -> Array:
        table = np.full(self._dense_range + 1, codes[len(self.keys)])
        table[self.keys - self._lowest_key] = codes[: len(self.keys)]
        return table

    def _index_table(self, table: Array, entries: Array) -> Array:
        indices = np.subtract(entries, self._lowest_key, dtype=np.int64).view(np.uint64)
        return gather_entries(table, np.minimum(indices, self._dense_range, out=indices))

    @cached_property
    def _lowest_key(self) -> int:
        return int(self.keys.min())

    @cached_property
    def _dense_range(self) -> int:
        """The range of the integer keys, or 0 if they are too sparse to index an array."""
        size = int(self.keys.max()) - self._lowest_key + 1
        return size * (size <= min(_MAXIMUM_DENSE_RANGE, _MAXIMUM_DENSE_RATIO * len(self.keys)))

    @cached_property
    def _index_by_offset(self) -> Array:
        return self._create_table(np.arange(len(self.keys) + 1, dtype=np.uint32))

    @cached_property
    def _sorted_keys(self) -> tuple[Array, Array]:
        order = self.keys.argsort().astype(np.uint32)
        return self.keys[order], order

    @cached_property
    def _indices_by_key(self) -> dict[Any, int]:
        return dict(zip(self.keys.tolist(), range(len(self.keys)), strict=True))

    @cached_property
    def _sorted_hashes(self) -> tuple[Array, Array]:
        return _sort_hashes(self.keys)

    @cached_property
    def _keys_by_spelling(self) -> dict[str, str]:
        keys = self.keys.tolist()
        return {text: key for key in keys for text in list_key_spellings(key) if text != key}


def _sort_hashes(texts: Array) -> tuple[Array, Array]:
    """Return the ascending hashes, and the index of each one's text."""
    hashes = np.fromiter(map(hash, texts.tolist()), np.int64, len(texts))
    order = hashes.argsort()
    return hashes[order], order


def list_key_spellings(key: str) -> tuple[str, ...]:
    """Return the texts, without leading zeros and outer spaces, that may have become `key`."""
    plain = _spell_plainly(key)
    return (plain, *map(_spell_plainly, list_original_texts(plain)))


def _spell_plainly(text: str) -> str:
    text = text.strip()
    return (text.lstrip("0") or "0") if text.isdigit() else text
