"""Sets of millions of block identities, without a Python object for each. No I/O."""

from collections.abc import Iterable, Iterator, Mapping, Set
from itertools import chain, filterfalse
from typing import TypeVar

from fewround.packed_map import PackedMap

_Value = TypeVar("_Value")
_MAXIMUM_OBJECT_COUNT = 2**16  # a smaller set is a built-in one, which is faster


class _LargeSet(Set[str]):
    """Its operators visit every key, and return a built-in set."""

    @classmethod
    def _from_iterable(cls, keys: Iterable[_Value]) -> set[_Value]:
        return set(keys)


class KeyCollector(_LargeSet):
    """A set that grows fastest in the order of a `PackedMap`'s buckets."""

    def __init__(self) -> None:
        self._packed: PackedMap[bool] = PackedMap(bool)
        self._recent: dict[str, bool] = {}

    def __len__(self) -> int:
        return len(self._packed) + len(self._recent)

    def __contains__(self, key: object) -> bool:
        return key in self._recent or key in self._packed

    def __iter__(self) -> Iterator[str]:
        """The iterator does not yield keys that are added later."""
        return chain(self._packed, list(self._recent))

    def add_keys(self, keys: Iterable[str]) -> None:
        for key in keys:
            if not (self._packed and key in self._packed):
                self._recent[key] = True
            if len(self._recent) >= _MAXIMUM_OBJECT_COUNT:
                self._packed, self._recent = self._packed.apply_changes(self._recent.items()), {}

    def get_keys(self) -> Set[str]:
        return self if self._packed else self._recent.keys()


class _Remainder(_LargeSet):
    """A view of `keys` without `others`."""

    def __init__(self, keys: Set[str], others: Set[str]) -> None:
        self._keys, self._excluded = keys, {key for key in others if key in keys}

    def __len__(self) -> int:
        return len(self._keys) - len(self._excluded)

    def __contains__(self, key: object) -> bool:
        return key not in self._excluded and key in self._keys

    def __iter__(self) -> Iterator[str]:
        return filterfalse(self._excluded.__contains__, self._keys)


class _Selection(Mapping[str, _Value]):
    """A view of the entries of `keys`, all of which `table` must have."""

    def __init__(self, table: Mapping[str, _Value], keys: Set[str]) -> None:
        self._table, self._keys = table, keys

    def __len__(self) -> int:
        return len(self._keys)

    def __contains__(self, key: object) -> bool:
        return key in self._keys

    def __iter__(self) -> Iterator[str]:
        return iter(self._keys)

    def __getitem__(self, key: str) -> _Value:
        if key not in self._keys:
            raise KeyError(key)
        return self._table[key]


def subtract_keys(keys: Set[str], others: Set[str]) -> Set[str]:
    """Keep the order of `keys`, and do not hold the interpreter lock as `-` would."""
    if not others:
        return keys
    if len(keys) - len(others) >= _MAXIMUM_OBJECT_COUNT:
        return _Remainder(keys, others)
    return {key: None for key in keys if key not in others}.keys()


def select_entries(table: Mapping[str, _Value], keys: Set[str]) -> Mapping[str, _Value]:
    """Return the entries of those `keys` that `table` has."""
    if not table:
        return {}
    if len(keys) >= _MAXIMUM_OBJECT_COUNT:
        absent = KeyCollector()
        absent.add_keys(key for key in keys if key not in table)
        keys = subtract_keys(keys, absent.get_keys())
    if len(keys) >= _MAXIMUM_OBJECT_COUNT:
        return _Selection(table, keys)
    return {key: value for key in keys if (value := table.get(key)) is not None}
