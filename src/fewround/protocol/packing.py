"""Forms for the wire: a task's ranges as one bit for each file, and a reply's sums as one array."""

import math
from collections.abc import Mapping, Sequence
from itertools import compress

import numpy as np
from msgspec import Struct

from fewround.protocol.aggregate import FloatArray
from fewround.protocol.datasets import Inventory, RowRange

Shapes = Mapping[str, tuple[int, ...]]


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


def pack_shapes(shapes: Shapes) -> dict[str, tuple[int, ...]]:
    """Return the name and the shape of the packed array. Its name states all of `shapes`."""
    name = repr([(name, tuple(map(int, shapes[name]))) for name in sorted(shapes)])
    return {name: (sum(map(math.prod, shapes.values())),)} if shapes else {}


def pack_sums(sums: Mapping[str, FloatArray]) -> dict[str, FloatArray]:
    """The coordinator's time per reply grows with its number of arrays."""
    return {
        packed_name: np.concatenate([np.ravel(sums[name]) for name in sorted(sums)], dtype=float)
        for packed_name in pack_shapes({name: np.shape(array) for name, array in sums.items()})
    }


def unpack_sums(packed: Mapping[str, FloatArray], shapes: Shapes) -> dict[str, FloatArray]:
    sums = {}
    for array in packed.values():
        stop = 0
        for name in sorted(shapes):
            start, stop = stop, stop + math.prod(shapes[name])
            sums[name] = array[start:stop].reshape(shapes[name])
    return {name: sums[name] for name in shapes}


def _list_file_ranges(inventory: Inventory) -> list[RowRange]:
    return [
        (file.block_id, file.piece.start, file.piece.stop)
        if file.piece
        else (file.block_id, 0, file.row_count)
        for file in inventory.files
    ]
