"""The first items of lists that can have millions."""

from collections.abc import Callable, Iterable
from operator import itemgetter
from typing import Generic, Self, TypeVar

from fewround.protocol.commit import MAXIMUM_LISTED_FILE_COUNT as MAXIMUM_LISTED_FILE_COUNT
from fewround.protocol.commit import BlockLocation

_BATCH_SIZE = 2**13  # a sort holds the interpreter lock, so few of its items are out of order

_Item = TypeVar("_Item")


class TruncatedList(Generic[_Item]):
    """Keeps the `MAXIMUM_LISTED_FILE_COUNT` items with the lowest keys, and counts the others."""

    def __init__(self, get_key: Callable[[_Item], str]) -> None:
        self.item_count = 0
        self._get_key = get_key
        self._items: list[tuple[str, _Item]] = []  # each with its key
        self._sorted_count = 0
        self._last_key: str | None = None  # once the list is full

    @property
    def omitted_count(self) -> int:
        return max(self.item_count - MAXIMUM_LISTED_FILE_COUNT, 0)

    def add_item(self, item: _Item) -> None:
        self.item_count += 1
        key = self._get_key(item)
        if self._last_key is None or key < self._last_key:
            self._items.append((key, item))
            if len(self._items) >= self._sorted_count + _BATCH_SIZE:
                self._sort_items()

    def add_items(self, items: Iterable[_Item]) -> Self:
        for item in items:
            self.add_item(item)
        return self

    def list_items(self) -> list[_Item]:
        self._sort_items()
        return [item for _, item in self._items]

    def _sort_items(self) -> None:
        self._items.sort(key=itemgetter(0))
        del self._items[MAXIMUM_LISTED_FILE_COUNT:]
        self._sorted_count = len(self._items)
        if self._sorted_count == MAXIMUM_LISTED_FILE_COUNT:
            self._last_key = self._items[-1][0]


def truncate_locations(locations: Iterable[BlockLocation] = ()) -> TruncatedList[BlockLocation]:
    """Keep the first in the order of path and id."""
    return TruncatedList[BlockLocation](lambda x: f"{x.path}\0{x.id}").add_items(locations)
