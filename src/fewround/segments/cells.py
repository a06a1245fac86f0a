"""The order of a part's slots: the groups of its cells, its partitions and its slices."""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fewround.columns.row_loops import prefetch_entry
from fewround.jit import define_kernel
from fewround.segments.format import INNER_CODE_COUNT, LANE_COUNT, MAXIMUM_HEIGHT, OUTER_CODE_COUNT
from fewround.segments.records import HISTORY_WORD_COUNT, RecordLayout, Words
from fewround.segments.scratch import Scratch

INNER_GROUP_COUNT = 2
PADDING_BIT = np.uint32(2**31)  # of a slot's record index
_MINIMUM_PARTITION_SIZE = 3000  # on average
_KEY_TILE_SIZE = 2**14
_PREFETCH_DISTANCE = 48
_CELL_COUNT = INNER_CODE_COUNT**INNER_GROUP_COUNT  # of a partition

Group = dict[str, int]  # the number of each column's codes; the first column varies slowest


@dataclass(frozen=True)
class Slices:
    """See `Part`."""

    partition_codes: NDArray[np.uint16]
    slice_starts: NDArray[np.int64]
    step_starts: NDArray[np.int64]
    heights: NDArray[np.uint8]
    lane_codes: NDArray[np.uint8]
    slot_records: Words  # a padding slot has the `PADDING_BIT`


def choose_groups(code_counts: Mapping[str, int], record_count: int) -> list[Group]:
    """Return the outer and the inner groups, with as many of the first columns as fit."""
    limit = min(max(record_count // _MINIMUM_PARTITION_SIZE, 1), OUTER_CODE_COUNT)
    accepted: Group = {}
    for name, count in code_counts.items():
        if math.prod(_divide_columns(accepted | {name: count})[0].values()) <= limit:
            accepted[name] = count
    return _divide_columns(accepted)


def _divide_columns(code_counts: Group) -> list[Group]:
    outer, inner_groups = dict(code_counts), []
    for _ in range(INNER_GROUP_COUNT):
        by_product: dict[int, Group] = {1: {}}
        for name, count in outer.items():
            for product, group in list(by_product.items()):
                if product * count <= INNER_CODE_COUNT:
                    by_product[product * count] = group | {name: count}
        inner_groups.append(by_product[max(by_product)])
        outer = {name: count for name, count in outer.items() if name not in inner_groups[-1]}
    return [outer, *inner_groups]


def list_group_codes(group: Group) -> dict[str, NDArray[np.intp]]:
    """Return each column's code for every code of `group`."""
    indices = np.indices(tuple(group.values())).reshape(len(group), math.prod(group.values()))
    return dict(zip(group, indices, strict=True))


def compute_cell_keys(
    layout: RecordLayout,
    groups: list[Group],
    records: Words,
    indices: Words,
    is_node_used: NDArray[np.bool_],
    keys: Words,
) -> int:
    """Set `keys` and `is_node_used` for the records `indices`, and return their most nodes.

    A key has 16 bits of the outer code and 8 of each inner code. It is linear in the bits of a
    record, so it is the sum of one table entry for each byte.
    """
    bit_values = np.zeros((layout.word_count, 32), np.uint32)
    for group, multiplier in zip(groups, (_CELL_COUNT, INNER_CODE_COUNT, 1), strict=True):
        for name, count in reversed(group.items()):
            for word, word_shift, code_shift, bit_count in layout.fields[name, 0]:
                shifts = code_shift + np.arange(bit_count)
                bit_values[word, word_shift : word_shift + bit_count] = multiplier << shifts
            multiplier *= count
    words = np.flatnonzero(bit_values.any(axis=1)).tolist() or [0]
    byte_bits = (np.arange(256) >> np.arange(8)[:, None] & 1).astype(np.uint32)
    tables = (bit_values.reshape(-1, 4, 8) @ byte_bits).reshape(len(bit_values), -1)
    flat, node_count = records.reshape(-1), 0
    for start in range(0, len(indices), _KEY_TILE_SIZE):
        rows = slice(start, start + _KEY_TILE_SIZE)
        arrays = flat, layout.word_count, indices[rows]
        node_count = max(node_count, _mark_nodes(*arrays, is_node_used))
        keys[rows] = 0
        for word in words:
            _add_cell_keys(*arrays, word, tables[word], keys[rows])
    return node_count


def order_slots(keys: Words, indices: Words, partition_count: int, scratch: Scratch) -> Slices:
    """Return the slices of the records `indices`, whose cells have these `keys`.

    It overwrites the array "keys" of `scratch`, and arrays 0 and 1.
    """
    starts = np.zeros(partition_count + 2, np.int64)
    sorted_records = scratch.get_array(0, len(keys), np.uint32)
    cells = scratch.get_array(1, len(keys), np.uint16)
    _sort_by_partition(keys, indices, starts, sorted_records, cells)
    codes = np.flatnonzero(np.diff(starts[:-1]))
    starts = np.append(starts[codes], len(keys))
    slice_limit = len(keys) // LANE_COUNT + len(codes)
    slices = Slices(
        codes.astype(np.uint16),
        np.zeros(len(codes) + 1, np.int64),
        np.zeros(len(codes) + 1, np.int64),
        np.empty(slice_limit, np.uint8),
        np.empty((slice_limit, INNER_GROUP_COUNT, LANE_COUNT), np.uint8),
        scratch.get_array("keys", (slice_limit + len(codes) * MAXIMUM_HEIGHT) * LANE_COUNT, "u4"),
    )
    piece_limit = int(np.diff(starts).max()) // MAXIMUM_HEIGHT + _CELL_COUNT + LANE_COUNT
    _cut_partitions(
        starts,
        sorted_records,
        cells,
        np.zeros((2, _CELL_COUNT + 1), np.uint32),
        np.empty((3, piece_limit), np.uint32),
        np.empty(MAXIMUM_HEIGHT + 1, np.uint32),
        slices.slice_starts,
        slices.step_starts,
        slices.heights,
        slices.lane_codes,
        slices.slot_records,
    )
    slice_count, slot_count = slices.slice_starts[-1], slices.step_starts[-1] * LANE_COUNT
    return Slices(
        slices.partition_codes,
        slices.slice_starts,
        slices.step_starts,
        slices.heights[:slice_count],
        slices.lane_codes[:slice_count],
        slices.slot_records[:slot_count],
    )


@define_kernel
def _mark_nodes(words: Words, word_count: int, indices: Words, is_node_used: Any) -> int:
    """Return the most nodes of a record."""
    maximum_count = 0
    for position in range(len(indices)):
        later = indices[np.uintp(min(position + _PREFETCH_DISTANCE, len(indices) - 1))]
        prefetch_entry(words, later * word_count)
        count = 0
        for word in range(HISTORY_WORD_COUNT):
            node = words[np.uintp(indices[position] * word_count + word)]
            is_node_used[node] = True
            count += node != 0
        maximum_count = max(maximum_count, count)
    return maximum_count


@define_kernel
def _add_cell_keys(
    words: Words, word_count: int, indices: Words, word: int, table: Words, keys: Words
) -> None:
    for position in range(len(indices)):
        bits, key = words[np.uintp(indices[position] * word_count + word)], keys[position]
        for byte in range(4):
            key = np.uint32(key + table[np.uintp(256 * byte + (bits >> 8 * byte & 255))])
        keys[position] = key


@define_kernel
def _sort_by_partition(
    keys: Words, indices: Words, starts: Any, sorted_records: Words, cells: NDArray[np.uint16]
) -> None:
    """Leave the start of partition `p` in `starts[p]`."""
    for key in keys:
        starts[np.uintp((key >> 16) + 2)] += 1
    for partition in range(2, len(starts)):
        starts[partition] += starts[partition - 1]
    for position in range(len(keys)):
        following = np.uintp((keys[position] >> 16) + 1)
        target = np.uintp(starts[following])
        starts[following] += 1
        sorted_records[target], cells[target] = indices[position], np.uint16(keys[position])


@define_kernel
def _cut_partitions(
    starts: Any,
    sorted_records: Words,
    all_cells: NDArray[np.uint16],
    cell_scratch: Words,
    piece_scratch: Words,
    height_starts: Words,
    slice_starts: Any,
    step_starts: Any,
    heights: NDArray[np.uint8],
    lane_codes: NDArray[np.uint8],
    slot_records: Words,
) -> None:
    """Cut each cell into pieces, sort those by descending height, and fill the slices with them."""
    counts, used_cells = cell_scratch[0], cell_scratch[1]
    piece_lanes, lane_heights, lane_slots = piece_scratch[0], piece_scratch[1], piece_scratch[2]
    for partition in range(len(starts) - 1):
        cells = all_cells[starts[partition] : starts[partition + 1]]
        records = sorted_records[starts[partition] : starts[partition + 1]]
        codes = lane_codes[slice_starts[partition] :]
        cell_count = np.uintp(0)
        for cell in cells:
            used_cells[cell_count] = cell
            cell_count += np.uintp(counts[cell] == 0)
            counts[cell] += 1
        height_starts[:] = 0
        tall_count = 0
        for cell in used_cells[:cell_count]:
            tall_count += counts[cell] // MAXIMUM_HEIGHT
            height_starts[np.uintp(counts[cell] % MAXIMUM_HEIGHT)] += 1
        height_starts[MAXIMUM_HEIGHT], lane_count = tall_count, 0
        for height in range(MAXIMUM_HEIGHT, 0, -1):
            height_count = height_starts[height]
            height_starts[height] = lane_count
            lane_count += height_count
        piece = np.uintp(0)
        for cell in used_cells[:cell_count]:
            remainder = counts[cell]
            counts[cell] = piece * np.uintp(MAXIMUM_HEIGHT)  # the rank of the cell's next record
            while remainder:
                piece_height = np.uint32(min(remainder, np.uint32(MAXIMUM_HEIGHT)))
                lane = piece_lanes[piece] = height_starts[piece_height]
                height_starts[piece_height] += 1
                lane_heights[lane] = piece_height
                slice_index, offset = np.uint32(lane // LANE_COUNT), np.uint32(lane % LANE_COUNT)
                codes[slice_index, 0, offset], codes[slice_index, 1, offset] = cell >> 8, cell & 255
                piece += np.uintp(1)
                remainder = np.uint32(remainder - piece_height)
        slice_count, step = (lane_count + LANE_COUNT - 1) // LANE_COUNT, step_starts[partition]
        for lane in range(lane_count, slice_count * LANE_COUNT):
            lane_heights[lane] = 0
            for group in range(INNER_GROUP_COUNT):
                codes[slice_count - 1, group, lane % LANE_COUNT] = codes[slice_count - 1, group, 0]
        for index in range(slice_count):
            heights[slice_starts[partition] + index] = lane_heights[index * LANE_COUNT]
            for lane in range(LANE_COUNT):
                lane_slots[np.uintp(index * LANE_COUNT + lane)] = step * LANE_COUNT + lane
            step += lane_heights[index * LANE_COUNT]
        for position in range(len(cells)):
            rank = counts[cells[position]]
            counts[cells[position]] = rank + 1
            first_slot = lane_slots[piece_lanes[np.uintp(rank // MAXIMUM_HEIGHT)]]
            slot = np.uintp(first_slot + rank % MAXIMUM_HEIGHT * LANE_COUNT)
            slot_records[slot] = records[position]
        for first in range(0, slice_count * LANE_COUNT, LANE_COUNT):
            if lane_heights[first + LANE_COUNT - 1] < lane_heights[first]:
                for lane in range(first + 1, first + LANE_COUNT):
                    record = slot_records[lane_slots[lane if lane_heights[lane] else first]]
                    for height in range(lane_heights[lane], lane_heights[first]):
                        slot_records[lane_slots[lane] + height * LANE_COUNT] = record | PADDING_BIT
        for cell in used_cells[:cell_count]:
            counts[cell] = 0
        slice_starts[partition + 1] = slice_starts[partition] + slice_count
        step_starts[partition + 1] = step
