"""The columns of consecutive slices of a part, with a value for each slot."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from fewround.columns.construction import slice_column
from fewround.protocol.rows import Column
from fewround.segments.format import LANE_COUNT, Part
from fewround.segments.reader import SliceRange

_CHUNK_STEP_COUNT = 2**15


class Chunk(NamedTuple):
    first_slice: int
    stop_slice: int
    first_slot: int
    slot_count: int
    columns: dict[str, Column]


def iterate_chunks(part: Part, names: Iterable[str]) -> Iterator[Chunk]:
    """Yield chunks with the columns `names`. Those that the part has by slot are not copied."""
    first_slice = start = 0
    while first_slice < len(part.heights):
        steps = part.heights[first_slice : first_slice + _CHUNK_STEP_COUNT].cumsum(dtype=np.int32)
        count = int(steps.searchsorted(np.int32(_CHUNK_STEP_COUNT), "right"))
        stop_slice, stop = first_slice + count, start + LANE_COUNT * int(steps[count - 1])
        slices = SliceRange(part, first_slice, stop_slice, start, stop)
        columns = {
            name: slice_column(part.columns[name], start, stop)
            if name in part.columns
            else slices.read_column(name, np.arange(stop - start, dtype=np.uint32))
            for name in names
        }
        yield Chunk(first_slice, stop_slice, start, stop - start, columns)
        first_slice, start = stop_slice, stop
