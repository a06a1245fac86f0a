"""The bounded in-memory cache. Pure functions use `functools.lru_cache` instead."""

import threading
from collections import OrderedDict
from collections.abc import Callable, Hashable
from itertools import islice
from typing import Generic, TypeVar

Key = TypeVar("Key", bound=Hashable)
Value = TypeVar("Value")


class LruCache(Generic[Key, Value]):
    """Thread-safe. Evicts the least recently used values while `used_size` exceeds `capacity`."""

    def __init__(self, capacity: int, get_size: Callable[[Value], int] = lambda _: 1) -> None:
        """`get_size` must always return the same size for one value."""
        self.capacity = capacity
        self.used_size = 0
        self._get_size = get_size
        self._lock = threading.Lock()
        self._values: OrderedDict[Key, Value] = OrderedDict()

    def __contains__(self, key: Key) -> bool:
        return key in self._values

    def get_value(self, key: Key, counts_as_use: bool = True) -> Value | None:
        with self._lock:
            if (value := self._values.get(key)) is not None and counts_as_use:
                self._values.move_to_end(key)
            return value

    def put_value(self, key: Key, value: Value) -> None:
        """Replace the value of `key`. A value larger than `capacity` is not cached."""
        size = self._get_size(value)
        with self._lock:
            if key in self._values:
                self.used_size -= self._get_size(self._values.pop(key))
            if size <= self.capacity:
                self._values[key] = value
                self.used_size += size
            while self.used_size > self.capacity:
                self.used_size -= self._get_size(self._values.popitem(last=False)[1])

    def pop_value(self, key: Key) -> Value | None:
        with self._lock:
            if key not in self._values:
                return None
            self.used_size -= self._get_size(self._values[key])
            return self._values.pop(key)

    def clear_values(self) -> None:
        with self._lock:
            self._values.clear()
            self.used_size = 0

    def list_keys(self, maximum_count: int | None = None) -> list[Key]:
        """Return the keys, least recently used first."""
        with self._lock:
            return list(islice(self._values, maximum_count))
