"""The search for a row's key among those of a `lookup()`."""

from collections.abc import Callable, Iterator, Sequence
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

    def create_integer_search(self, codes: Array) -> Callable[[Array], Array]:
        """Return the function that gives `codes[index]` for integers, if `has_integer_keys`."""
        keys, default = self.keys, codes[len(self.keys)]
        low, size = keys.min(), int(keys.max() - keys.min()) + 1
        if size > min(_MAXIMUM_DENSE_RANGE, _MAXIMUM_DENSE_RATIO * len(keys)):
            order = np.argsort(keys)
            keys, codes = keys[order], codes[order]

            def search_keys(entries: Array) -> Array:
                indices = keys.searchsorted(entries).clip(max=len(keys) - 1)
                return np.asarray(np.where(keys[indices] == entries, codes[indices], default))

            return search_keys
        table = np.full(size + 1, default)
        table[keys - low] = codes[: len(keys)]

        def index_table(entries: Array) -> Array:
            indices = np.subtract(entries, low, dtype=np.int64).view(np.uint64)
            return gather_entries(table, np.minimum(indices, size, out=indices))

        return index_table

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
