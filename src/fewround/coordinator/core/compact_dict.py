"""A dictionary of millions of 64-bit keys whose values are a few shared objects."""

from bisect import bisect_left
from collections.abc import Iterable, Sequence
from typing import Generic, TypeVar

import numpy as np

from fewround.protocol.packing import NO_KEYS, find_keys

_Value = TypeVar("_Value")
_MAXIMUM_RECENT_COUNT = 2**15  # merging them with 1.5 million entries takes about 30 ms
_MINIMUM_BATCH_SIZE = 16  # fewer keys are found faster without NumPy


class CompactDict(Generic[_Value]):
    """An entry takes 16 bytes in two sorted arrays. A missing key has the value None."""

    def __init__(self) -> None:
        self._keys, self._values = NO_KEYS, np.zeros(0, object)
        self._key_view = self._keys.data
        self._recent: dict[int, _Value | None] = {}  # they override the arrays

    def get_value(self, key: int) -> _Value | None:
        if key in self._recent:
            return self._recent[key]
        index = bisect_left(keys := self._key_view, key)
        return self._values[index] if index < len(keys) and keys[index] == key else None

    def list_values(self, keys: Sequence[int]) -> list[_Value | None]:
        if not len(self._keys):
            return list(map(self._recent.get, keys))
        if len(keys) < _MINIMUM_BATCH_SIZE:
            return list(map(self.get_value, keys))
        array, values = np.fromiter(keys, np.uint64, len(keys)), np.empty(len(keys), object)
        order = array.argsort()  # a search in order misses the processor's cache less often
        indices, is_found = find_keys(array[order], self._keys)
        values[order[is_found]] = self._values[indices[is_found]]
        return list(map(self._recent.get, keys, values.tolist()))

    def set_values(self, items: Iterable[tuple[int, _Value | None]]) -> None:
        self._recent.update(items)
        if len(self._recent) > _MAXIMUM_RECENT_COUNT:
            self._merge_recent()

    def _merge_recent(self) -> None:
        keys = np.fromiter(self._recent, np.uint64)
        order = keys.argsort()
        keys, values = keys[order], np.fromiter(self._recent.values(), object)[order]
        indices, is_found = find_keys(keys, self._keys)
        self._values[indices[is_found]] = values[is_found]
        is_set = np.array([value is not None for value in values])
        if (is_removed := is_found & ~is_set).any():
            self._keys = np.delete(self._keys, indices[is_removed])
            self._values = np.delete(self._values, indices[is_removed])
        if (is_new := is_set & ~is_found).any():
            indices = self._keys.searchsorted(keys[is_new])
            self._keys = np.insert(self._keys, indices, keys[is_new])
            self._values = np.insert(self._values, indices, values[is_new])
        self._key_view, self._recent = self._keys.data, {}
