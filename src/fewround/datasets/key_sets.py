"""Sets of millions of block identities, without a Python object for each. No I/O."""

from collections.abc import Iterable, Iterator, Mapping, Set
from typing import TypeVar

from fewround.packed_map import PackedMap

_Value = TypeVar("_Value")
_MAXIMUM_OBJECT_COUNT = 2**16  # a smaller set is a built-in one, which is faster


class KeyCollector:
    """Builds a set, fastest in the order of a `PackedMap`'s buckets."""

    def __init__(self, keys: Iterable[str] = ()) -> None:
        self._packed: PackedMap[bool] = PackedMap(bool)
        self._recent: dict[str, bool] = {}
        for key in keys:
            self.add_key(key)

    def add_key(self, key: str) -> None:
        self._recent[key] = True
        if len(self._recent) >= _MAXIMUM_OBJECT_COUNT:
            self._packed, self._recent = self._packed.apply_changes(self._recent.items()), {}

    def get_keys(self) -> Set[str]:
        if self._packed:
            return self._packed.apply_changes(self._recent.items()).keys()
        return self._recent.keys()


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
