"""A process's cache of values computed from batches of immutable blocks, shared by its jobs.

Every value is a function of its key, so a job that finds none computes the same ones.
"""

from collections.abc import Callable, Hashable
from dataclasses import dataclass
from typing import Any, TypeVar

import numpy as np
import xxhash

from fewround.lru import LruCache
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


class SharedCache(LruCache[Hashable, Any]):
    """Its values are arrays, bytes, numbers or tuples of them."""

    def __init__(self, capacity_bytes: int = DEFAULT_CAPACITY_BYTES) -> None:
        super().__init__(capacity_bytes, _count_entry_bytes)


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


def _count_entry_bytes(value: Any) -> int:
    return _count_bytes(value) + _ENTRY_OVERHEAD_BYTES


def _count_bytes(value: Any) -> int:
    if isinstance(value, tuple):
        return sum(map(_count_bytes, value))
    if isinstance(value, bytes):
        return len(value)
    return value.nbytes if isinstance(value, np.ndarray) else 64
