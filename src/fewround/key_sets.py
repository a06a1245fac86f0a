"""Sets of millions of block identities, without a Python object for each. No I/O."""

from collections.abc import Iterable, Iterator, Mapping, Set
from typing import Any, TypeVar

from fewround.packed_map import PackedMap

_Value = TypeVar("_Value")
_MAXIMUM_OBJECT_COUNT = 2**16  # a smaller set is a built-in one, which is faster


def update_keys(keys: Mapping[str, Any], changes: Mapping[str, Any]) -> Mapping[str, Any]:
    """Return the set of `keys` after `changes`, in which None removes a key."""
    if not changes:
        return keys
    if len(keys) + len(changes) < _MAXIMUM_OBJECT_COUNT:
        updated = keys.copy() if isinstance(keys, dict) else dict.fromkeys(keys, True)
        for key, value in changes.items():
            if value is None:
                updated.pop(key, None)
            else:
                updated[key] = True
        return updated
    if not isinstance(keys, PackedMap):
        keys = PackedMap[Any](Any).apply_changes(keys.items())
    return keys.apply_changes(changes.items())


class KeyCollector:
    """Builds a set, fastest in the order of a `PackedMap`'s buckets."""

    def __init__(self, keys: Iterable[str] = ()) -> None:
        self._keys: Mapping[str, Any] = {}
        self._recent: dict[str, bool] = {}
        for key in keys:
            self.add_key(key)

    def add_key(self, key: str) -> None:
        self._recent[key] = True
        if len(self._recent) >= _MAXIMUM_OBJECT_COUNT:
            self._keys, self._recent = update_keys(self._keys, self._recent), {}

    def get_keys(self) -> Set[str]:
        return (update_keys(self._keys, self._recent) if self._keys else self._recent).keys()


class Selection(Mapping[str, _Value]):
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
