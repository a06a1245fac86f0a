"""Sets of millions of block identities, without a Python object for each. No I/O."""

from collections.abc import Iterable, Iterator, Mapping, Set
from itertools import chain, compress, filterfalse, islice
from typing import Any

import numpy as np

from fewround.block_ids import (
    ID_TYPE,
    Ids,
    Mask,
    SortedIds,
    iterate_ids,
    mark_equal,
    pack_ids,
    sort_ids,
    unpack_ids,
)

_MAXIMUM_RECENT_COUNT = 2**16  # more changes are merged with the array
_NO_IDS = SortedIds()


class KeySet(Set[str]):
    """Immutable. Its versions share a sorted array, and each has its own changes to that."""

    def __init__(self, keys: Iterable[str] = ()) -> None:
        self._sorted, self._count = _NO_IDS, 0
        self._recent: dict[
            str, bool
        ] = {}  # True for a key that `_sorted` lacks, False for one of it
        remaining, result = iter(keys), self
        while batch := dict.fromkeys(islice(remaining, _MAXIMUM_RECENT_COUNT), True):
            result = result.apply_changes(batch)
        self._sorted, self._count, self._recent = result._sorted, result._count, result._recent

    @classmethod
    def from_sorted(cls, ids: Ids) -> "KeySet":
        keys = cls()
        keys._sorted, keys._count = SortedIds(ids), len(ids)
        return keys

    @classmethod
    def _from_iterable(cls, keys: Iterable[str]) -> set[str]:  # type: ignore[override]
        return set(keys)

    def __len__(self) -> int:
        return self._count

    def __contains__(self, key: object) -> bool:
        if (is_member := self._recent.get(key)) is not None:  # type: ignore[call-overload]
            return is_member  # type: ignore[no-any-return]
        return (
            self._sorted is not _NO_IDS and isinstance(key, str) and self._sorted.find_id(key) >= 0
        )

    def __iter__(self) -> Iterator[str]:
        kept = filterfalse(self._recent.__contains__, iterate_ids(self._sorted.ids))
        return chain(kept, compress(self._recent, self._recent.values()))

    def __and__(self, other: Set[Any]) -> Set[str]:
        """Return the intersection, in time for the identities of `other`."""
        keys = list(other)
        are_members = [False] * len(keys)
        if len(self._sorted):
            are_members = self._sorted.find_ids(pack_ids(keys))[1].tolist()
        return set(compress(keys, map(self._recent.get, keys, are_members)))

    def apply_changes(self, changes: Mapping[str, bool]) -> "KeySet":
        """Return the set with the keys whose value in `changes` is True, and without the others."""
        if not changes:
            return self
        keys, recent = KeySet(), self._recent.copy()
        are_sorted = [False] * len(changes)
        if len(self._sorted):
            are_sorted = self._sorted.find_ids(pack_ids(changes))[1].tolist()
        for (key, is_member), is_sorted in zip(changes.items(), are_sorted, strict=True):
            if is_member != is_sorted:
                recent[key] = is_member
            else:
                recent.pop(key, None)
        keys._sorted, keys._recent = self._sorted, recent
        keys._count = len(self._sorted) + 2 * sum(recent.values()) - len(recent)
        return (
            keys if len(recent) <= _MAXIMUM_RECENT_COUNT else KeySet.from_sorted(keys.pack_keys())
        )

    def add_packed(self, content: bytes | bytearray) -> "KeySet":
        """Return the union with the identities in `content`, which take 16 bytes each."""
        ids = np.frombuffer(content, ID_TYPE)
        if len(ids) <= _MAXIMUM_RECENT_COUNT:
            return self.apply_changes(dict.fromkeys(unpack_ids(ids), True))
        ids = np.concatenate((self.pack_keys(), ids))
        ids = ids[sort_ids(ids)]
        return KeySet.from_sorted(ids[np.r_[True, ~mark_equal(ids[1:], ids[:-1])]])

    def mark_members(self, ids: Ids) -> Mask:
        """Return whether the set has each of `ids`."""
        is_member = self._sorted.find_ids(ids)[1]
        if self._recent:
            recent = pack_ids(self._recent)
            is_member ^= SortedIds(recent[sort_ids(recent)]).find_ids(ids)[1]
        return is_member

    def pack_keys(self) -> Ids:
        """Return the keys in ascending order."""
        recent = pack_ids(self._recent)
        positions, is_sorted = self._sorted.find_ids(recent)
        ids = np.concatenate(
            (np.delete(self._sorted.ids, positions[is_sorted]), recent[~is_sorted])
        )
        return ids[sort_ids(ids)] if self._recent else ids


NO_KEYS = KeySet()


class KeyCollector:
    """Builds a `KeySet`."""

    def __init__(self) -> None:
        self._keys = NO_KEYS
        self._recent: dict[str, bool] = {}

    def add_key(self, key: str) -> None:
        self._recent[key] = True
        if len(self._recent) > _MAXIMUM_RECENT_COUNT:
            self._keys, self._recent = self.get_keys(), {}

    def get_keys(self) -> KeySet:
        return self._keys.apply_changes(self._recent)
