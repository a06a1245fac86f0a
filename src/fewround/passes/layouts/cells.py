"""Orders rows by cell, as `kernels.cells` describes."""

import math
import secrets
from collections.abc import Callable, Iterable, Mapping
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fewround.columns.memory import allocate_array, copy_array, fault_in_pages
from fewround.columns.operations import RowIndices, get_entries, select_rows
from fewround.columns.row_loops import gather_entries, prefetch_entry
from fewround.jit import define_allocating_kernel, define_kernel
from fewround.kernels.cell_loops import MAXIMUM_GROUP_COUNT, SLICE_WIDTH
from fewround.kernels.cells import MAXIMUM_HEIGHT, Slices
from fewround.passes.layouts.parts import Cells, Group, NameSets
from fewround.protocol.rows import Column

# A part's columns fit into the memory that evicted columns of a million rows have left.
PART_ROW_COUNT = 15 * 2**16
_ROWS_PER_PARTITION = 4096  # on average, at least
_MAXIMUM_CODE_COUNT = 512  # of an inner group, so that a table of pairs stays in the CPU's cache
_CHUNK_ROW_COUNT = 2**16  # also the most rows of a partition
_MULTIPLIER = 0x9E3779B1  # odd, so that it permutes the 32-bit integers
_ROW_BITS = np.uint64(32)

Codes = NDArray[np.uint16]


class CellOrder(NamedTuple):
    parts: list[tuple[RowIndices, Cells]]
    other_rows: RowIndices  # too few for a slice of their partition


def order_cells(
    columns: Mapping[str, Column],
    name_sets: NameSets,
    row_count: int,
    check_interrupt: Callable[[], None],
) -> CellOrder | None:
    """Return None if `columns` have too many values."""
    sizes = {name: _count_values(column) for name, column in columns.items()}
    if not (groups := _choose_groups(sizes, name_sets, row_count)):
        return None
    code_counts = [math.prod(sizes[name] for name in names) for names in groups]
    codes = [
        _compute_codes([columns[x] for x in names], row_count, check_interrupt) for names in groups
    ]
    keys, starts = _partition_rows(codes, code_counts, check_interrupt)
    part_count, other_rows, parts = math.ceil(row_count / PART_ROW_COUNT), [], []
    # A row of each code. An unused code has the values of a used one, which every formula accepts.
    code_rows = [np.zeros(count, np.uint32) for count in code_counts]
    for start, stop in pairwise(row_count * index // part_count for index in range(part_count + 1)):
        check_interrupt()
        bounds = np.union1d(starts.clip(start, stop), [stop])
        for low, high in pairwise(bounds.tolist()):
            keys[low:high].sort()
        bounds = np.union1d(bounds, range(start, stop, _CHUNK_ROW_COUNT))
        rows, cell_rows, heights, stops, others = _fill_slices(keys, bounds)
        other_rows.append(others.copy())
        if len(rows):
            shape = len(heights), len(groups) - 1, SLICE_WIDTH
            inner_codes = allocate_array(math.prod(shape), np.uint16).reshape(shape)
            for index, group_codes in enumerate(codes[:-1]):
                cell_codes = gather_entries(group_codes, cell_rows, is_shuffled=True)
                code_rows[index][cell_codes] = cell_rows
                inner_codes[:, index] = cell_codes.reshape(-1, SLICE_WIDTH) + sum(
                    code_counts[:index]
                )
            partition_rows = cell_rows[SLICE_WIDTH * stops - 1]
            slices = Slices(heights.copy(), inner_codes, stops, codes[-1][partition_rows])
            code_rows[-1][slices.partition_codes] = partition_rows
            parts.append((copy_array(rows, np.uint32), slices))
    values = tuple(
        Group(len(rows), {name: select_rows(columns[name], rows) for name in names})
        for names, rows in zip(groups, code_rows, strict=True)
    )
    groups_id = secrets.randbits(63)
    return CellOrder(
        [(x, Cells(values, groups_id, y)) for x, y in parts], np.concatenate(other_rows)
    )


def compile_cell_order() -> None:
    order_cells({}, frozenset(), 1, lambda: None)


def _count_values(column: Column) -> int:
    return len(get_entries(column)) * (1 if column.nulls is None else 2)


def _choose_groups(
    sizes: Mapping[str, int], name_sets: NameSets, row_count: int
) -> list[list[str]] | None:
    """Return the columns of each inner group, then of the outer one, which has the largest."""

    def count_codes(names: Iterable[str]) -> int:
        return math.prod(sizes[name] for name in names)

    units: list[frozenset[str]] = []
    for names in name_sets:
        joined = names.union(*(unit for unit in units if unit & names))
        units = [*(unit for unit in units if not unit & names), joined]
    outer: list[str] = []
    others = []
    for unit in sorted(map(sorted, units), key=lambda unit: (-count_codes(unit), unit)):
        if count_codes(outer + unit) <= min(row_count // _ROWS_PER_PARTITION, 2**16 - 1):
            outer += unit
        else:
            others.append(unit)
    for count in range(1, MAXIMUM_GROUP_COUNT + 1):
        groups: list[list[str]] = [[] for _ in range(count)]
        for unit in others:
            min(groups, key=count_codes).extend(unit)
        if max(map(count_codes, groups)) <= _MAXIMUM_CODE_COUNT:
            return [*groups, outer]
    return None


def _compute_codes(
    columns: list[Column], row_count: int, check_interrupt: Callable[[], None]
) -> Codes:
    codes = allocate_array(row_count, np.uint16)
    codes.fill(0)
    for column in columns:
        check_interrupt()
        for values, size in ((column.values, len(get_entries(column))), (column.nulls, 2)):
            if values is not None:
                codes *= size
                np.add(codes, values, out=codes, casting="unsafe")
    return codes


def _partition_rows(
    codes: list[Codes], code_counts: list[int], check_interrupt: Callable[[], None]
) -> tuple[NDArray[np.uint64], NDArray[np.int64]]:
    """Return keys with a row's cell and then its index, by outer code, and each code's start."""
    row_count, counts = len(codes[0]), np.zeros(code_counts[-1], np.int64)
    chunks = [slice(row, row + _CHUNK_ROW_COUNT) for row in range(0, row_count, _CHUNK_ROW_COUNT)]
    for rows in chunks:
        counts += np.bincount(codes[-1][rows], minlength=len(counts))
    fault_in_pages(8 * row_count, check_interrupt)
    keys, starts = allocate_array(row_count, np.uint64), counts.cumsum() - counts
    cursors = starts.copy()
    for rows in chunks:
        check_interrupt()
        cells = codes[0][rows].astype(np.uint32)
        for group_codes, count in zip(codes[1:-1], code_counts[1:-1], strict=True):
            cells *= count
            cells += group_codes[rows]
        # An update waits for the last one to the same table entry, so similar cells are separated.
        cells *= _MULTIPLIER
        _scatter_keys(cells, rows.start, codes[-1][rows], cursors, keys)
    return keys, starts


@define_kernel
def _scatter_keys(
    cells: NDArray[np.uint32],
    start: int,
    codes: Codes,
    cursors: NDArray[np.int64],
    keys: NDArray[np.uint64],
) -> None:
    for row in range(len(cells)):
        position = cursors[codes[row]]
        keys[position] = np.uint64(cells[row]) << _ROW_BITS | np.uint64(start + row)
        cursors[codes[row]] = position + 1
        prefetch_entry(keys, position + 8)


@define_allocating_kernel
def _fill_slices(
    keys: NDArray[np.uint64], bounds: NDArray[np.int64]
) -> tuple[RowIndices, RowIndices, NDArray[np.uint8], NDArray[np.int64], RowIndices]:
    """Order the partitions between `bounds`. Return the rows, one row of each cell, `heights`,
    `partition_stops`, and the rows that are in no slice.

    Slices are filled from the highest down, so a cell's rows can be divided among several.
    """
    size, mask = bounds[-1] - bounds[0], (np.uint64(1) << _ROW_BITS) - np.uint64(1)
    rows, cell_rows = np.empty(size, np.uint32), np.empty(size, np.uint32)
    heights, stops = np.empty(size, np.uint8), np.empty(len(bounds), np.int64)
    others = np.empty(SLICE_WIDTH * len(bounds), np.uint32)
    # Each cell's rows that are in no slice yet, as indices in `keys`.
    starts, ends = np.empty(_CHUNK_ROW_COUNT + 1, np.int64), np.empty(_CHUNK_ROW_COUNT, np.int64)
    cells, positions = np.empty(SLICE_WIDTH, np.int64), np.empty(SLICE_WIDTH, np.int64)
    row_count = slice_count = partition_count = other_count = 0
    for partition in range(len(bounds) - 1):
        starts[0], cell_count, first_slice, width = bounds[partition], 0, slice_count, 0
        for index in range(bounds[partition] + 1, bounds[partition + 1]):
            ends[cell_count] = starts[cell_count + 1] = index
            cell_count += (keys[index] ^ keys[index - 1]) > mask
        ends[cell_count] = bounds[partition + 1]
        for height in range(MAXIMUM_HEIGHT, 0, -1):
            for lane in range(width):
                ends[cells[lane]] += height + 1
            width = 0
            for cell in range(cell_count + 1):
                while ends[cell] - starts[cell] >= height:
                    ends[cell] -= height
                    cells[width], positions[width], width = cell, ends[cell], width + 1
                    if width == SLICE_WIDTH:
                        for index in range(height * SLICE_WIDTH):
                            position = positions[index % SLICE_WIDTH] + index // SLICE_WIDTH
                            rows[row_count + index] = keys[position] & mask
                        for lane in range(SLICE_WIDTH):
                            cell_rows[SLICE_WIDTH * slice_count + lane] = rows[row_count + lane]
                        heights[slice_count], width = height, 0
                        slice_count, row_count = slice_count + 1, row_count + height * SLICE_WIDTH
        for lane in range(width):
            others[other_count + lane] = keys[positions[lane]] & mask
        other_count, stops[partition_count] = other_count + width, slice_count
        partition_count += slice_count > first_slice
    return (
        rows[:row_count],
        cell_rows[: SLICE_WIDTH * slice_count],
        heights[:slice_count],
        stops[:partition_count],
        others[:other_count],
    )
