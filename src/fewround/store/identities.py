"""A compact set of block identities: five years of nightly commits add 1.5 million."""

from collections.abc import Iterable, Iterator, Set

import numpy as np


def pack_identities(identities: Iterable[str]) -> bytes:
    return bytes.fromhex("".join(identities))


class IdentitySet(Set[str]):
    """Identities of 32 hexadecimal digits. Those that were loaded take 16 bytes each."""

    def __init__(self, packed: bytes) -> None:
        halves = np.frombuffer(packed, dtype=">u8").astype(np.uint64).reshape(-1, 2)
        order = np.argsort(halves[:, 0])
        self._high, self._low = halves[order, 0], halves[order, 1]
        self._added: set[str] = set()

    @classmethod
    def _from_iterable(cls, identities: Iterable[str]) -> set[str]:  # type: ignore[override]
        return set(identities)

    def add_new(self, identities: Iterable[str]) -> None:
        """Add `identities`, none of which is in the set."""
        self._added.update(identities)

    def __contains__(self, identity: object) -> bool:
        if identity in self._added:
            return True
        if not isinstance(identity, str):
            return False
        high, low = map(np.uint64, divmod(int(identity, 16), 2**64))
        start, stop = self._high.searchsorted(high), self._high.searchsorted(high, "right")
        return bool(start < stop) and low in self._low[start:stop]

    def __iter__(self) -> Iterator[str]:
        for high, low in zip(self._high.tolist(), self._low.tolist(), strict=True):
            yield f"{high:016x}{low:016x}"
        yield from self._added

    def __len__(self) -> int:
        return len(self._high) + len(self._added)
