"""Values that are computed from a segment on first use, and kept for as long as it is open."""

import threading
from collections.abc import Callable, Hashable
from dataclasses import fields, is_dataclass
from typing import Any, TypeVar
from weakref import WeakKeyDictionary

import numpy as np
import xxhash
from numpy.typing import NDArray

from fewround.lru import LruCache
from fewround.protocol.aggregate import measure_labels
from fewround.segments.format import Entries, Segment

# Of each of two caches. One has the sample, and the other the events of the responses.
_MINIMUM_CAPACITY_BYTES = 2**20
_MAXIMUM_CAPACITY_BYTES = 3 * 2**24
_CAPACITY_BYTES_PER_ROW = 64  # the sample of a small dataset has most of its rows
_OBJECT_BYTES = 64

_Name = TypeVar("_Name", str, bytes, None)
_Value = TypeVar("_Value")

_caches = WeakKeyDictionary[Segment | Entries, LruCache[Hashable, tuple[Any, int]]]()
_lock = threading.Lock()


def load_derived(segment: Segment, key: Hashable, compute: Callable[[], _Value]) -> _Value:
    """Return `compute()`, which must depend only on `segment` and `key`, and not refer to it."""
    return _load_values(segment, segment, key, [None], lambda _: [compute()])[None]


def load_slot_derived(segment: Segment, key: Hashable, compute: Callable[[], _Value]) -> _Value:
    """Like `load_derived`, for a value of the main buffer alone, which outlives late claims."""
    return _load_values(segment, segment.entries, key, [None], lambda _: [compute()])[None]


def load_slot_columns(
    segment: Segment,
    key: Hashable,
    names: list[_Name],
    compute: Callable[[list[_Name]], list[_Value]],
) -> dict[_Name, _Value]:
    """Like `load_slot_derived`, for a value of each of `names`. One call computes all misses."""
    return _load_values(segment, segment.entries, key, names, compute)


def _load_values(
    segment: Segment,
    owner: Segment | Entries,
    key: Hashable,
    names: list[_Name],
    compute: Callable[[list[_Name]], list[_Value]],
) -> dict[_Name, _Value]:
    with _lock:
        if (cache := _caches.get(owner)) is None:
            capacity = _MINIMUM_CAPACITY_BYTES + _CAPACITY_BYTES_PER_ROW * segment.row_count
            cache = LruCache(min(capacity, _MAXIMUM_CAPACITY_BYTES), lambda entry: entry[1])
            _caches[owner] = cache
    values = {name: entry[0] for name in names if (entry := cache.get_value((key, name)))}
    if missing := [name for name in names if name not in values]:
        for name, value in zip(missing, compute(missing), strict=True):
            cache.put_value((key, name), (value, _count_bytes(value)))
            values[name] = value
    return values


def clear_derived_values() -> None:
    with _lock:
        _caches.clear()


def hash_mask(mask: NDArray[np.bool_]) -> int:
    """Return the part of a key that identifies `mask`."""
    return xxhash.xxh3_128_intdigest(mask.tobytes())


def _count_bytes(value: Any) -> int:
    if isinstance(value, np.ndarray):
        return _OBJECT_BYTES + value.nbytes
    if isinstance(value, bytes):
        return _OBJECT_BYTES + len(value)
    if isinstance(value, set | frozenset):
        return _OBJECT_BYTES + measure_labels(value)
    if is_dataclass(value):
        value = [getattr(value, field.name) for field in fields(value)]
    if isinstance(value, dict):
        value = list(value.values())
    return sum(map(_count_bytes, value)) if isinstance(value, list | tuple) else _OBJECT_BYTES
