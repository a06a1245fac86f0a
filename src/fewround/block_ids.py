"""Arrays of block identities, each of which has 32 hexadecimal digits and takes 16 bytes."""

from binascii import hexlify, unhexlify
from bisect import bisect_left
from collections.abc import Iterable, Iterator
from itertools import islice

import numpy as np
from numpy.typing import NDArray

from fewround.properties import cached_property

Ids = NDArray[np.bytes_]  # an item's conversion to `bytes` would drop its trailing zeros
Positions = NDArray[np.intp]
Mask = NDArray[np.bool_]

ID_TYPE = np.dtype("S16")
NO_IDS: Ids = np.zeros(0, ID_TYPE)
_BATCH_SIZE = 2**15  # the values of one call that holds the interpreter lock
_PREFIX_BITS = 16


def pack_ids(block_ids: Iterable[str]) -> Ids:
    remaining, chunks = iter(block_ids), []
    while text := "".join(islice(remaining, _BATCH_SIZE)):
        chunks.append(bytes.fromhex(text))
    return np.frombuffer(b"".join(chunks), ID_TYPE)


def unpack_ids(ids: Ids) -> list[str]:
    return ids.tobytes().hex(" ", ID_TYPE.itemsize).split()


def iterate_ids(ids: Ids) -> Iterator[str]:
    for start in range(0, len(ids), _BATCH_SIZE):
        yield from unpack_ids(ids[start : start + _BATCH_SIZE])


def convert_to_text(ids: Ids) -> NDArray[np.bytes_]:
    """Return the hexadecimal digits of each id, as an array of type S32."""
    return np.frombuffer(hexlify(ids.tobytes()), "S32")


def convert_from_text(texts: NDArray[np.bytes_]) -> Ids:
    return np.frombuffer(unhexlify(texts.tobytes()), ID_TYPE)


def get_first_halves(ids: Ids) -> NDArray[np.uint64]:
    return ids.view(">u8")[::2].astype(np.uint64)


def mark_equal(first: Ids, second: Ids) -> Mask:
    """Return `first == second`, several times faster."""
    is_equal = first.view(np.uint64) == second.view(np.uint64)
    result: Mask = is_equal[::2] & is_equal[1::2]
    return result


def sort_ids(ids: Ids) -> Positions:
    """Return the stable order. Sorting by the first half is faster, and nearly always enough."""
    halves = ids.view(">u8")
    order = np.argsort(high := get_first_halves(ids), kind="stable")
    ties = np.flatnonzero(np.diff(high[order]) == 0)
    if (halves[2 * order[ties] + 1] > halves[2 * order[ties + 1] + 1]).any():
        return np.lexsort((halves[1::2].astype(np.uint64), high))
    return order


class SortedIds:
    """Distinct ids in ascending order."""

    def __init__(self, ids: Ids = NO_IDS) -> None:
        self.ids, self._halves = ids, get_first_halves(ids)

    def __len__(self) -> int:
        return len(self.ids)

    def find_ids(self, ids: Ids) -> tuple[Positions, Mask]:
        """Return the position of each of `ids`, and whether this array has it there."""
        positions = np.zeros(len(ids), np.intp)
        if not len(self):
            return positions, positions.astype(np.bool_)
        halves, last = get_first_halves(ids), len(self) - 1
        order = halves.argsort()  # a search in order misses the processor's cache less often
        positions[order] = np.minimum(self._halves.searchsorted(halves[order]), last)
        is_found = mark_equal(self.ids[positions], ids)
        ties = np.flatnonzero(~is_found)
        if len(ties := ties[self._halves[positions[ties]] == halves[ties]]):
            positions[ties] = np.minimum(self.ids.searchsorted(ids[ties]), last)
            is_found[ties] = mark_equal(self.ids[positions[ties]], ids[ties])
        return positions, is_found

    def find_id(self, block_id: str) -> int:
        """Return the position of `block_id`, or -1. It may be any text."""
        try:
            packed = bytes.fromhex(block_id)
        except ValueError:
            return -1
        content, halves, bounds = self._views
        half = int.from_bytes(packed[:8])
        start, stop = bounds[prefix := half >> 64 - _PREFIX_BITS], bounds[prefix + 1]
        position = bisect_left(halves, half, start, stop)
        if content[16 * position : 16 * position + 16] != packed:
            if position + 1 >= stop or halves[position + 1] != half:
                return -1
            position = int(self.ids.searchsorted(packed[:16]))
            if content[16 * position : 16 * position + 16] != packed:
                return -1
        return position if packed else -1

    @cached_property
    def _views(self) -> tuple[memoryview, memoryview, memoryview]:
        """Python reads a view faster than an array. The last has the start of each prefix."""
        prefixes = np.arange(2**_PREFIX_BITS, dtype=np.uint64) << np.uint64(64 - _PREFIX_BITS)
        bounds = np.append(self._halves.searchsorted(prefixes), len(self)).astype(np.int32)
        return self.ids.view(np.uint8).data, self._halves.data, bounds.data
