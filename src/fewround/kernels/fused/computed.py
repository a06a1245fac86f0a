"""Inputs that the `Encoder` computes for one chunk of a part at a time."""

from collections.abc import Callable, Hashable
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from fewround.kernels.fused.domains import Domain
from fewround.lru import LruCache
from fewround.segments.format import Part

_ARRAYS = LruCache[Hashable, NDArray[Any]](2**26, lambda array: array.nbytes + 256)
_PART_KEYS = WeakKeyDictionary[Part, object]()  # so that `_ARRAYS` keeps no part alive


class ComputedColumn(NamedTuple):
    """The content of an `Argument` whose array exists only for a chunk of slots."""

    names: list[str]
    dtype: type
    compute: Callable[[Domain], NDArray[Any]]
    # It determines the values in a part. Only bytes, and the inputs of tables and models, have one.
    cache_key: Hashable | None = None

    def load_chunk(self, part: Part, first_slot: int, domain: Domain) -> NDArray[Any]:
        if self.cache_key is None:
            return np.ascontiguousarray(self.compute(domain), self.dtype)
        key = _PART_KEYS.setdefault(part, object()), first_slot, self.dtype, self.cache_key
        if (array := _ARRAYS.get_value(key)) is None:
            _ARRAYS.put_value(key, array := np.array(self.compute(domain), self.dtype))
        return array
