"""The order of a part's slots: the groups of its cells, its partitions and its slices."""

import math
from collections.abc import Callable, Collection, Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fewround.columns.row_loops import prefetch_entry
from fewround.jit import define_kernel
from fewround.segments.format import (
    INNER_CODE_COUNT,
    LANE_COUNT,
    MAXIMUM_HEIGHT,
    OUTER_CODE_COUNT,
)
from fewround.segments.records import RecordFormat, Words
from fewround.segments.staging import Staging

INNER_GROUP_COUNT = 2
PADDING_BIT = np.uint32(2**31)  # of a slot's record index
_MINIMUM_PARTITION_SIZE = 400  # on average; a factor outside the cells costs more than smaller ones
# A run of a plane fits in the processor's cache. With a power of two, the records of a partition
# in all runs would compete for the same sets of that cache.
_RUN_LENGTH = 120_016
_MAXIMUM_BUCKET_SIZE = 2**20  # on average; a larger partition is sorted by its first inner code too
_CUT_COUNT = 2**20  # the records between two checks for an interrupt
_CELL_COUNT = INNER_CODE_COUNT**INNER_GROUP_COUNT  # of a partition

Group = dict[str, int]  # the number of each column's codes; the first column varies slowest


class Slices(NamedTuple):
    """See `Part`."""

    partition_codes: NDArray[np.uint16]
    slice_starts: NDArray[np.int64]
    step_starts: NDArray[np.int64]
    heights: NDArray[np.uint8]
    lane_codes: NDArray[np.uint8]
    slot_records: Words  # a plane of `Staging`; a padding slot has the `PADDING_BIT`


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


def _create_key_tables(record_format: RecordFormat, groups: list[Group]) -> dict[int, Words]:
    """Return the tables of `_add_cell_keys`, by word.

    A key has 16 bits of the outer code and 8 of each inner code. It is linear in the bits of a
    record, so it is the sum of one table entry for each byte.
    """
    bit_values = np.zeros((record_format.word_count, 32), np.uint32)
    for group, multiplier in zip(groups, (_CELL_COUNT, INNER_CODE_COUNT, 1), strict=True):
        for name, count in reversed(group.items()):
            for word, word_shift, code_shift, bit_count in record_format.fields[name, 0]:
                shifts = code_shift + np.arange(bit_count)
                bit_values[word, word_shift : word_shift + bit_count] = multiplier << shifts
            multiplier *= count
    byte_bits = (np.arange(256) >> np.arange(8)[:, None] & 1).astype(np.uint32)
    tables = (bit_values.reshape(-1, 4, 8) @ byte_bits).reshape(len(bit_values), -1)
    return {word: table for word, table in enumerate(tables) if table.any()}


def _sort_runs(
    staging: Staging,
    tables: Mapping[int, Words],
    kept_words: Collection[int],
    partition_count: int,
    cells: NDArray[np.uint16],
    check_interrupt: Callable[[], None],
) -> Words:
    """Sort each run of the `kept_words` by partition, and return its partitions' first records."""
    count = staging.record_count
    shift = 8 if count > partition_count * _MAXIMUM_BUCKET_SIZE else 16
    buckets_per_partition = _CELL_COUNT >> shift
    starts = np.empty((-(-count // _RUN_LENGTH), partition_count + 1), np.uint32)
    all_keys, all_order = np.empty((2, _RUN_LENGTH), np.uint32)
    for run, start in enumerate(range(0, count, _RUN_LENGTH)):
        check_interrupt()
        rows = slice(start, min(start + _RUN_LENGTH, count))
        keys, order = all_keys[: rows.stop - start], all_order[: rows.stop - start]
        keys[:] = 0
        for word in tables.keys() & staging.planes.keys():
            _add_cell_keys(staging.planes[word][rows], tables[word], keys)
        bucket_starts = np.zeros(partition_count * buckets_per_partition + 2, np.uint32)
        _sort_keys(keys, shift, bucket_starts, order, cells[rows])
        starts[run] = bucket_starts[:-1:buckets_per_partition] + start
        for word in kept_words:
            plane = staging.planes[word][rows]
            keys[:] = plane
            gather_words(keys, order, plane)
    return starts


def order_slots(
    staging: Staging,
    record_format: RecordFormat,
    groups: list[Group],
    kept_words: Collection[int],
    check_interrupt: Callable[[], None],
) -> Slices:
    """Return the slices of the records. It reorders the `kept_words`, and releases the others."""
    cell_plane, tables = staging.allocate_plane(), _create_key_tables(record_format, groups)
    cells, partition_count = cell_plane.view(np.uint16), math.prod(groups[0].values())
    starts = _sort_runs(staging, tables, kept_words, partition_count, cells, check_interrupt)
    for word in staging.planes.keys() - kept_words:
        staging.release_plane(staging.planes.pop(word))
    sizes = np.diff(starts.sum(axis=0, dtype=np.int64))
    codes = np.flatnonzero(sizes).astype(np.uint16)
    slice_limit = staging.record_count // LANE_COUNT + len(codes)
    slices = Slices(
        codes,
        np.zeros(len(codes) + 1, np.int64),
        np.zeros(len(codes) + 1, np.int64),
        np.empty(slice_limit, np.uint8),
        np.empty((slice_limit, INNER_GROUP_COUNT, LANE_COUNT), np.uint8),
        staging.allocate_plane(),
    )
    piece_limit = sizes.max() // MAXIMUM_HEIGHT + _CELL_COUNT + LANE_COUNT
    scratch = (
        np.zeros((2, _CELL_COUNT + 1), np.uint32),
        np.empty((3, piece_limit), np.uint32),
        np.empty(MAXIMUM_HEIGHT + 1, np.uint32),
    )
    starts, done_counts = np.ascontiguousarray(starts.T), np.cumsum(sizes[codes]) // _CUT_COUNT
    for indices in np.split(np.arange(len(codes)), np.flatnonzero(np.diff(done_counts)) + 1):
        check_interrupt()
        _cut_partitions(indices, starts, cells, scratch, tuple(slices))
    staging.release_plane(cell_plane)
    slice_count = slices.slice_starts[-1]
    return slices._replace(
        heights=slices.heights[:slice_count], lane_codes=slices.lane_codes[:slice_count]
    )


@define_kernel
def gather_words(plane: Words, indices: Words, output: Words) -> None:
    """The `PADDING_BIT` of `indices` is ignored."""
    for position in range(len(indices)):
        output[position] = plane[np.uint32(indices[position] & ~PADDING_BIT)]


@define_kernel
def _add_cell_keys(words: Words, table: Words, keys: Words) -> None:
    for row in range(len(keys)):
        bits, key = words[row], keys[row]
        for byte in range(4):
            key = np.uint32(key + table[np.uintp(256 * byte + (bits >> 8 * byte & 255))])
        keys[row] = key


@define_kernel
def _sort_keys(
    keys: Words, shift: int, starts: Words, order: Words, cells: NDArray[np.uint16]
) -> None:
    """Sort by `keys >> shift`, and leave the start of each such bucket in `starts`."""
    for key in keys:
        starts[np.uintp((key >> shift) + 2)] += 1
    for bucket in range(2, len(starts)):
        starts[bucket] += starts[bucket - 1]
    for row in range(len(keys)):
        following = np.uintp((keys[row] >> shift) + 1)
        order[starts[following]] = row
        starts[following] += 1
    for row in range(len(keys)):
        cells[row] = keys[order[row]]


@define_kernel
def _cut_partitions(
    partitions: NDArray[np.intp],
    starts: Words,
    cells: NDArray[np.uint16],
    scratch: tuple[Words, Words, Words],
    slices: Any,
) -> None:
    """Cut each cell into pieces, sort those by descending height, and fill the slices with them."""
    partition_codes, slice_starts, step_starts, heights, lane_codes, slot_records = slices
    cell_scratch, piece_scratch, height_starts = scratch
    counts, used_cells = cell_scratch[0], cell_scratch[1]
    piece_lanes, lane_heights, lane_slots = piece_scratch[0], piece_scratch[1], piece_scratch[2]
    for partition in partitions:
        firsts, stops = starts[partition_codes[partition]], starts[partition_codes[partition] + 1]
        codes = lane_codes[slice_starts[partition] :]
        cell_count = np.uintp(0)
        for run in range(len(firsts)):
            prefetch_entry(cells, stops[run] + 32)
            for cell in cells[firsts[run] : stops[run]]:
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
        for run in range(len(firsts)):
            for record in range(np.uintp(firsts[run]), np.uintp(stops[run])):
                rank = counts[cells[record]]
                counts[cells[record]] = rank + 1
                first_slot = lane_slots[piece_lanes[np.uintp(rank // MAXIMUM_HEIGHT)]]
                slot_records[np.uintp(first_slot + rank % MAXIMUM_HEIGHT * LANE_COUNT)] = record
        for first in range(0, slice_count * LANE_COUNT, LANE_COUNT):
            if lane_heights[first + LANE_COUNT - 1] < lane_heights[first]:
                for lane in range(first + 1, first + LANE_COUNT):
                    copied = slot_records[lane_slots[lane if lane_heights[lane] else first]]
                    for height in range(lane_heights[lane], lane_heights[first]):
                        slot_records[lane_slots[lane] + height * LANE_COUNT] = copied | PADDING_BIT
        for cell in used_cells[:cell_count]:
            counts[cell] = 0
        slice_starts[partition + 1] = slice_starts[partition] + slice_count
        step_starts[partition + 1] = step
