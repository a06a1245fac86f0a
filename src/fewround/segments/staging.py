"""The finished records of the next part, in one *plane* for each word.

Planes are permuted one at a time, so a part needs little more memory than its own size.
"""

import numpy as np

from fewround.jit import define_kernel
from fewround.segments.records import HISTORY_WORD_COUNT, Words
from fewround.segments.scratch import Scratch

MAXIMUM_PART_SIZE = 28_000_000  # with their padding, the fused kernel accepts 2**25
_PLANE_LENGTH = 2 * MAXIMUM_PART_SIZE  # with room for the padding slots
_HUGE_PLANE_COUNT = 48  # each takes whole huge pages, so further planes have small ones


class Staging:
    def __init__(self, scratch: Scratch) -> None:
        self.record_count = 0
        self.planes: dict[int, Words] = {}  # by word; one that is missing is zero
        self._scratch = scratch
        self._free_planes: list[Words] = []
        self._plane_count = 0

    def add_records(self, tile: Words, count: int, node_count: int, word_count: int) -> None:
        """Append the first rows of `tile`, of which only the first `node_count` nodes are set."""
        start, self.record_count = self.record_count, self.record_count + count
        words = {*range(node_count), *range(HISTORY_WORD_COUNT, word_count)}
        for word in words - self.planes.keys():
            self.planes[word] = self.allocate_plane()
            self.planes[word][:start] = 0
        for word, plane in self.planes.items():
            plane[start : self.record_count] = tile[word, :count] if word in words else 0

    def read_records(self, start: int, stop: int, tile: Words) -> None:
        for word in range(len(tile)):
            tile[word, : stop - start] = self.planes[word][start:stop] if word in self.planes else 0

    def allocate_plane(self) -> Words:
        if self._free_planes:
            return self._free_planes.pop()
        self._plane_count += 1
        has_huge_pages = self._plane_count <= _HUGE_PLANE_COUNT
        return self._scratch.get_array(self._plane_count, _PLANE_LENGTH, np.uint32, has_huge_pages)

    def release_plane(self, plane: Words) -> None:
        self._free_planes.append(plane)

    def clear(self) -> None:
        self.record_count, self.planes, self._free_planes, self._plane_count = 0, {}, [], 0


@define_kernel
def compact_nodes(tile: Words, count: int) -> int:
    """Move each history's nodes to its first words, and return the most nodes of a history."""
    firsts, seconds, thirds = tile[0], tile[1], tile[2]
    any_second = any_third = np.uint32(0)
    for row in range(count):
        first, second, third = firsts[row], seconds[row], thirds[row]
        second, third = (second, third) if second else (third, second)
        firsts[row] = first if first else second
        seconds[row] = second = second if first else third
        thirds[row] = third = third if first else np.uint32(0)
        any_second, any_third = np.uint32(any_second | second), np.uint32(any_third | third)
    return 3 if any_third else 2 if any_second else 1
