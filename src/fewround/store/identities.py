"""A compact set of block identities: five years of nightly commits add 1.5 million."""

import copy
from collections.abc import Iterable, Iterator, Set
from typing import Self

from fewround.key_index import KEY_BYTES, KeyIndex


def pack_identities(identities: Iterable[str]) -> bytes:
    return bytes.fromhex("".join(identities))


class IdentitySet(Set[str]):
    """Immutable identities of 32 hexadecimal digits, which take 16 bytes each."""

    def __init__(self, packed: bytes | bytearray) -> None:
        self._index = KeyIndex(16 - KEY_BYTES).add_records(packed)

    @classmethod
    def _from_iterable(cls, identities: Iterable[str]) -> set[str]:  # type: ignore[override]
        return set(identities)

    def merge_new(self, packed: bytes | bytearray) -> Self:
        """Return the union with the identities in `packed`, none of which is in this set."""
        merged = copy.copy(self)
        merged._index = self._index.add_records(packed)
        return merged

    def __contains__(self, identity: object) -> bool:
        if not isinstance(identity, str):
            return False
        record = bytes.fromhex(identity)
        return record[KEY_BYTES:] in self._index.find_values(record[:KEY_BYTES])

    def __iter__(self) -> Iterator[str]:
        return map(bytes.hex, self._index)

    def __len__(self) -> int:
        return len(self._index)
