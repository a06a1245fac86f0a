"""A task's row ranges as one bit for each file of the worker's inventory."""

from collections.abc import Sequence
from itertools import compress

import numpy as np
from msgspec import Struct

from fewround.protocol.datasets import Inventory, RowRange


class PackedRanges(Struct, frozen=True, array_like=True):
    version: str  # of the inventory
    file_bits: bytes  # set for each file whose rows are one of the ranges
    other_ranges: tuple[RowRange, ...]


def pack_ranges(ranges: Sequence[RowRange], inventory: Inventory, version: str) -> PackedRanges:
    remaining = dict.fromkeys(ranges, True)  # a second copy of a file finds its range gone
    is_selected = bytes([remaining.pop(each, False) for each in _list_file_ranges(inventory)])
    file_bits = np.packbits(np.frombuffer(is_selected, np.uint8)).tobytes()
    return PackedRanges(version, file_bits, tuple(remaining))


def unpack_ranges(packed: PackedRanges, inventory: Inventory) -> tuple[RowRange, ...]:
    """`inventory` must have the version that `packed` names."""
    is_selected = np.unpackbits(np.frombuffer(packed.file_bits, np.uint8)).tolist()
    return (*compress(_list_file_ranges(inventory), is_selected), *packed.other_ranges)


def _list_file_ranges(inventory: Inventory) -> list[RowRange]:
    return [
        (file.block_id, file.piece.start, file.piece.stop)
        if file.piece
        else (file.block_id, 0, file.row_count)
        for file in inventory.files
    ]
