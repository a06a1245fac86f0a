"""Values that are computed from a large dictionary of text, and kept for as long as it exists."""

import weakref
from collections.abc import Callable, Hashable
from typing import Any, TypeVar

from numpy.typing import NDArray

from fewround.lru import LruCache

_MINIMUM_ENTRY_COUNT = 1024
_MAXIMUM_VALUE_COUNT = 16  # of one dictionary

_Value = TypeVar("_Value")

_caches: dict[int, LruCache[Hashable, Any]] = {}  # by the `id` of the dictionary


def load_for_dictionary(
    dictionary: NDArray[Any], key: Hashable, compute: Callable[[], _Value]
) -> _Value:
    """Return `compute()`, which depends only on `dictionary` and `key`, and refers to neither."""
    if len(dictionary) < _MINIMUM_ENTRY_COUNT:
        return compute()
    if (cache := _caches.get(id(dictionary))) is None:
        cache = _caches[id(dictionary)] = LruCache(_MAXIMUM_VALUE_COUNT)
        weakref.finalize(dictionary, _caches.pop, id(dictionary), None)
    if (value := cache.get_value(key)) is None:
        cache.put_value(key, value := compute())
    result: _Value = value
    return result
