"""What the jobs of one process reuse about batches of immutable blocks.

Every value is a function of its key, so a job that finds none computes the same ones.
"""

import threading
from collections import OrderedDict
from collections.abc import Callable, Hashable
from dataclasses import dataclass
from typing import Any, TypeVar

import numpy as np
import xxhash

from fewround.model.design.design import EncodedBatch
from fewround.protocol.codec import encode_value

# Twice the sample of 50 million rows of a typical model.
DEFAULT_CAPACITY_BYTES = 128 * 2**20
_ENTRY_OVERHEAD_BYTES = 512

Value = TypeVar("Value")


class CacheMissError(Exception):
    """A value is not cached, and the rows from which to compute it have not been read."""


def compute_key(*values: Any) -> bytes:
    """Return a digest that is quick to compare, and that distinguishes 1, 1.0 and True."""
    return xxhash.xxh3_128_digest(encode_value(values))


class SharedCache:
    """Thread-safe; evicts the least recently used values, which are arrays, numbers or tuples."""

    def __init__(self, capacity_bytes: int = DEFAULT_CAPACITY_BYTES) -> None:
        self.capacity_bytes = capacity_bytes
        self.used_bytes = 0
        self._lock = threading.Lock()
        self._entries: OrderedDict[Hashable, tuple[Any, int]] = OrderedDict()  # with their sizes

    def get_value(self, key: Hashable) -> Any:
        """Return None if `key` is not cached."""
        with self._lock:
            if (entry := self._entries.get(key)) is None:
                return None
            self._entries.move_to_end(key)
            return entry[0]

    def put_value(self, key: Hashable, value: Any) -> None:
        byte_count = _count_bytes(value) + _ENTRY_OVERHEAD_BYTES
        with self._lock:
            if key in self._entries or byte_count > self.capacity_bytes:
                return
            self._entries[key] = value, byte_count
            self.used_bytes += byte_count
            while self.used_bytes > self.capacity_bytes:
                self.used_bytes -= self._entries.popitem(last=False)[1][1]


@dataclass(frozen=True, slots=True)
class BatchValues:
    """The cached values of one batch, which `seed` identifies."""

    cache: SharedCache
    seed: int
    batch: EncodedBatch | None

    def load_value(self, key: Hashable, compute: Callable[..., Value], *arguments: Any) -> Value:
        """Return `compute(batch, *arguments)`. `key` must name all else on which it depends."""
        value: Value | None = self.cache.get_value((self.seed, key))
        if value is None:
            if self.batch is None:
                raise CacheMissError
            value = compute(self.batch, *arguments)
            self.cache.put_value((self.seed, key), value)
        return value


def _count_bytes(value: Any) -> int:
    if isinstance(value, tuple):
        return sum(map(_count_bytes, value))
    return value.nbytes if isinstance(value, np.ndarray) else 64
