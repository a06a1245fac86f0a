"""Short forms for the wire: one bit for each file that both sides know."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import compress
from typing import TypeVar

import numpy as np
from msgspec import Struct

from fewround.protocol.datasets import Inventory, RowRange

_Item = TypeVar("_Item")


class PackedRanges(Struct, frozen=True, array_like=True):
    version: str  # of the inventory
    file_bits: bytes  # set for each file whose rows are one of the ranges
    other_ranges: tuple[RowRange, ...]


def pack_ranges(ranges: Sequence[RowRange], inventory: Inventory, version: str) -> PackedRanges:
    return PackedRanges(version, *pack_items(ranges, _list_file_ranges(inventory)))


def unpack_ranges(packed: PackedRanges, inventory: Inventory) -> tuple[RowRange, ...]:
    """`inventory` must have the version that `packed` names."""
    return (*select_items(packed.file_bits, _list_file_ranges(inventory)), *packed.other_ranges)


def pack_items(items: Iterable[_Item], known: Iterable[_Item]) -> tuple[bytes, tuple[_Item, ...]]:
    """Return a bit for each of `known`, set if it is one of `items`, and the other items."""
    remaining = dict.fromkeys(items, True)  # a repetition in `known` finds its item gone
    is_selected = bytes([remaining.pop(item, False) for item in known])
    return np.packbits(np.frombuffer(is_selected, np.uint8)).tobytes(), tuple(remaining)


def select_items(bits: bytes, known: Iterable[_Item]) -> Iterator[_Item]:
    return compress(known, np.unpackbits(np.frombuffer(bits, np.uint8)).tobytes())


def _list_file_ranges(inventory: Inventory) -> list[RowRange]:
    return [
        (file.block_id, file.piece.start, file.piece.stop)
        if file.piece
        else (file.block_id, 0, file.row_count)
        for file in inventory.files
    ]
