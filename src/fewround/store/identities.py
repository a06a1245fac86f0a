"""A compact set of block identities: five years of nightly commits add 1.5 million."""

import copy
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Set
from typing import Self

import numpy as np


def pack_identities(identities: Iterable[str]) -> bytes:
    return bytes.fromhex("".join(identities))


class IdentitySet(Set[str]):
    """Immutable identities of 32 hexadecimal digits, which take 16 bytes each."""

    def __init__(self, packed: bytes | bytearray) -> None:
        halves = np.frombuffer(packed, dtype=">u8").astype(np.uint64).reshape(-1, 2)
        order = np.argsort(halves[:, 0])
        self._high, self._low = halves[order, 0].data, halves[order, 1].data

    @classmethod
    def _from_iterable(cls, identities: Iterable[str]) -> set[str]:  # type: ignore[override]
        return set(identities)

    def merge_new(self, packed: bytes | bytearray) -> Self:
        """Return the union with the identities in `packed`, none of which is in this set."""
        added, merged = IdentitySet(packed), copy.copy(self)
        indices = np.searchsorted(self._high, added._high)
        merged._high = np.insert(self._high, indices, added._high).data
        merged._low = np.insert(self._low, indices, added._low).data
        return merged

    def __contains__(self, identity: object) -> bool:
        if not isinstance(identity, str):
            return False
        high, low = divmod(int(identity, 16), 2**64)
        return low in self._low[bisect_left(self._high, high) : bisect_right(self._high, high)]

    def __iter__(self) -> Iterator[str]:
        for high, low in zip(self._high, self._low, strict=True):
            yield f"{high:016x}{low:016x}"

    def __len__(self) -> int:
        return len(self._high)
