"""A pass over rows that are grouped by *cell*, which updates the tables once for each cell.

The factors are divided into *groups*, and a *code* stands for the levels of one group. The rows of
a cell have the same codes. A *slice* has `SLICE_WIDTH` cells with the same number of rows, its
*height*: the first row of each cell, then the second, and so on. A *partition* has consecutive
slices with the same code of the last group, the *outer* one. That group needs no update for each
cell: its sums are read from the other tables after each partition. See journal/row-layouts.md.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from fewround.columns.memory import allocate_array
from fewround.columns.row_loops import view_bits
from fewround.jit import define_inline, define_kernel
from fewround.kernels.cell_loops import (
    PREFETCH_ROW_COUNT,
    SLICE_WIDTH,
    add_cell_scores,
    add_cell_sums,
    evaluate_cell_predictor,
    move_entries,
    prefetch_bytes,
)
from fewround.kernels.columns import (
    FLOAT32_FORMAT,
    FORMAT,
    ITEM_SIZE,
    VALUES,
    describe_columns,
    get_descriptor,
    resolve_descriptors,
)
from fewround.kernels.compensation import flush_partials, needs_flush
from fewround.kernels.intrinsics import Pointer, advance_pointer, call_address, get_pointer
from fewround.kernels.layout import CENTER, MULTIPLIER, get_layout
from fewround.kernels.pass_state import (
    PassState,
    evaluate_loss,
    evaluate_null_model,
    expand_effects,
    fill_roles,
    load_roles,
    start_pass,
)
from fewround.kernels.tile import (
    CONSTANT_LANE,
    FIRST_VARIABLE_LANE,
    OBSERVED,
    TILE_ROW_COUNT,
    allocate_aligned,
    get_column,
    get_lane_column,
)
from fewround.kernels.vector_ir import LANE_COUNT
from fewround.model.design.design import Design, EncodedBatch
from fewround.model.families.families import Family
from fewround.protocol.aggregate import FloatArray

MAXIMUM_HEIGHT = 16  # a tile has whole slices

Indices = NDArray[np.intp]


class Slices(NamedTuple):
    heights: NDArray[np.uint8]
    codes: NDArray[np.uint16]  # by slice, inner group and cell; numbered across the inner groups
    partition_stops: NDArray[np.int64]  # in slices
    partition_codes: NDArray[np.uint16]

    def select_vectors(self, vectors: slice) -> "Slices":
        """A *vector* has one row of each cell of a slice. Each selected one becomes a slice."""
        indices = np.arange(len(self.heights), dtype=np.uint32).repeat(self.heights)[vectors]
        stops = indices.searchsorted(self.partition_stops)
        has_rows = np.diff(stops, prepend=0) > 0
        heights, codes = np.ones(len(indices), np.uint8), self.codes.take(indices, axis=0)
        return Slices(heights, codes, stops[has_rows], self.partition_codes[has_rows])


class CellGroups:
    def __init__(self, parameters: Sequence[Indices]) -> None:
        """`parameters` has for each group, by code and term, the index of the parameter, or -1."""
        self.parameters = parameters
        # The nonzero entries of the design matrix, with a row for each code of all groups.
        widths = np.repeat([x.shape[1] for x in parameters], list(map(len, parameters)))
        columns = np.concatenate([x.ravel() for x in parameters])
        self.entry_codes = np.arange(len(widths)).repeat(widths)[columns >= 0]
        self.entry_parameters = columns[columns >= 0]


@dataclass(frozen=True, slots=True)
class CellBatch(EncodedBatch):
    """It has no `factors`, and only `SumsAccumulator` reads it.

    The design has at most `MAXIMUM_VARIABLE_COUNT` variables, and no term of a factor has one.
    """

    groups: CellGroups
    slices: Slices
    has_response: bool  # False if it is zero


class _Tables(NamedTuple):
    """The sums have a first axis of copies. An entry has only the score if the pass has no copy."""

    scalings: FloatArray  # `KernelPlan.inputs` of the variables
    effects: FloatArray  # by code of the inner groups, then of the outer one
    outer_parameters: Indices  # by code and term, as a row of `outer_sums`, or -1
    pairs: Indices  # see `add_cell_sums`
    products: FloatArray  # see `add_cell_sums`
    entries: FloatArray  # of the current partition, by inner code
    totals: FloatArray  # the entries of the other partitions, indexed like `effects`
    pair_sums: FloatArray
    outer_sums: FloatArray  # the information by outer parameter and inner code
    buffer: FloatArray  # one row of `outer_sums`
    integers: Indices  # scratch memory
    first_code_count: int  # of the first group


class CellSums:
    def __init__(
        self,
        design: Design,
        groups: CellGroups,
        family: Family,
        estimate: FloatArray,
        copy_count: int,
        null_intercept: float | None,
        addend_limit: int,
    ) -> None:
        terms = tuple(term for term in design.terms if not term.factor_indices)
        self._layout = layout = get_layout(structs.replace(design, terms=terms), None)
        self._groups, outer = groups.parameters, groups.parameters[-1]
        self._entry_codes, self._entry_parameters = groups.entry_codes, groups.entry_parameters
        starts = np.cumsum([0, *map(len, self._groups)]).tolist()
        self._codes = list(map(slice, starts, starts[1:]))
        self._outer_parameters = np.flatnonzero(np.bincount(outer[outer >= 0]))
        pairs, pair_size, inner_count = [], 0, starts[-2]
        for later, earlier in self._list_pairs():
            width = len(self._groups[earlier])
            pairs += [pair_size - starts[later] * width - starts[earlier], width]
            pair_size += len(self._groups[later]) * width
        width, count = LANE_COUNT if copy_count else 1, max(copy_count, 1)
        effects = np.bincount(self._entry_codes, estimate.take(self._entry_parameters), starts[-1])
        shapes = [
            (count, 4 * LANE_COUNT),
            (count, starts[-1], width),
            (copy_count, pair_size),
            (copy_count, len(self._outer_parameters), inner_count),
        ]
        self.state, (products, totals, pair_sums, outer_sums) = start_pass(
            layout, family, estimate, copy_count, null_intercept, addend_limit, shapes
        )
        self._tables = _Tables(
            layout.plan.inputs,
            np.asarray(effects, np.float64),
            self._outer_parameters.searchsorted(outer, "right") - 1,
            np.array(pairs, np.intp),
            products,
            allocate_aligned(count * inner_count * width).reshape(count, -1, width),
            totals,
            pair_sums,
            outer_sums,
            np.zeros(inner_count),
            np.zeros((2, TILE_ROW_COUNT // SLICE_WIDTH + 1), np.intp),
            starts[1],
        )

    def add_batch(self, batch: CellBatch) -> None:
        variables = [batch.variables[index] for index in self._layout.variable_indices]
        response = batch.response if batch.has_response else None
        columns = [*variables, response, batch.exposure, batch.offset, batch.weights]
        descriptors, _arrays = describe_columns([], columns, batch.row_count)
        _accumulate_cells(self.state, self._tables, descriptors, batch.slices)

    def compute_gradient(self, copy_index: int = 0) -> FloatArray:
        tables, count = self._tables, len(self._layout.variable_indices)
        scores, lanes = tables.totals[copy_index, :, -1], np.zeros(LANE_COUNT)
        lanes[CONSTANT_LANE] = scores[self._codes[0]].sum()
        lanes[FIRST_VARIABLE_LANE:][:count] = tables.products[copy_index, :count]
        return expand_effects(self._layout, lanes) + self._expand_codes(scores)

    def compute_hessian(self, copy_index: int) -> FloatArray:
        layout, tables, count = self._layout, self._tables, len(self._layout.variable_indices)
        size, totals = layout.parameter_count, tables.totals[copy_index]
        half = np.zeros((size + 1, size + 1))  # the index -1 collects what has no parameter
        moments = np.zeros((count + 1, count + 1))
        moments[:, 0] = totals[self._codes[0], : count + 1].sum(axis=0)
        triangle = tables.products[copy_index, count:][: count * (count + 1) // 2]
        moments[1:, 1:][np.tri(count, dtype=np.bool_)] = triangle
        moments.flat[:: count + 2] /= 2
        lanes = layout.effect_indices - CONSTANT_LANE
        for lane, parameter in zip(lanes, layout.effect_parameters, strict=True):
            half[parameter, layout.effect_parameters] += moments[lane, lanes]
            half[parameter, :size] += self._expand_codes(totals[:, lane])
        for parameters, codes in zip(self._groups, self._codes, strict=True):
            indices = parameters % (size + 1)
            positions = indices[:, :, None] * (size + 1) + indices[:, None, :]
            weights = totals[codes, 0].repeat(parameters.shape[1] ** 2) / 2
            np.add.at(half.reshape(-1), positions.ravel(), weights)
        inner, start = list(map(_create_indicators, self._groups[:-1])), 0
        for later, earlier in self._list_pairs():
            (rows, left), (columns, right) = inner[later], inner[earlier]
            table = tables.pair_sums[copy_index, start : (start := start + len(left) * len(right))]
            half[rows[:, None], columns] += left.T @ table.reshape(len(left), -1) @ right
        for (columns, right), codes in zip(inner, self._codes, strict=False):
            products = tables.outer_sums[copy_index, :, codes] @ right
            half[self._outer_parameters[:, None], columns] += products
        return np.asarray(half + half.T)[:size, :size]

    def _list_pairs(self) -> list[tuple[int, int]]:
        return [(i, j) for i in range(len(self._groups) - 1) for j in range(i)]

    def _expand_codes(self, sums: FloatArray) -> FloatArray:
        """Given a sum for each code, return that of each parameter."""
        values, size = sums[self._entry_codes], self._layout.parameter_count
        return np.asarray(np.bincount(self._entry_parameters, values, size), np.float64)


def expand_codes(values: NDArray[Any], slices: Slices, group: int, first_code: int) -> NDArray[Any]:
    """Given a value of 1 or 2 bytes for each code of a group, return that of each row."""
    output = allocate_array(SLICE_WIDTH * int(slices.heights.sum()), values.dtype)
    _expand_codes(view_bits(values), slices, group, first_code, output.view(f"u{values.itemsize}"))
    return output


@define_kernel
def _expand_codes(
    values: NDArray[Any], slices: Slices, group: int, first_code: int, output: NDArray[Any]
) -> None:
    table, start, partition = advance_pointer(get_pointer(values), -first_code), 0, 0
    for index in range(len(slices.heights)):
        partition += index == slices.partition_stops[partition]
        rows, count = (
            advance_pointer(get_pointer(output), start),
            SLICE_WIDTH * slices.heights[index],
        )
        if group < slices.codes.shape[1]:
            for cell in range(SLICE_WIDTH):
                rows[cell] = table[slices.codes[index, group, cell]]
        else:
            value = values[slices.partition_codes[partition]]
            for cell in range(SLICE_WIDTH):
                rows[cell] = value
        for row in range(SLICE_WIDTH, count, SLICE_WIDTH):
            for cell in range(SLICE_WIDTH):
                rows[row + cell] = rows[cell]
        start += count


def _create_indicators(parameters: Indices) -> tuple[Indices, FloatArray]:
    """Return the parameters of a group, and their column of the design matrix for each code."""
    indices = np.flatnonzero(np.bincount(parameters.ravel() + 1)) - 1
    matrix = np.zeros((len(parameters), len(indices)))
    matrix[np.arange(len(parameters))[:, None], indices.searchsorted(parameters)] = 1.0
    return indices, matrix


@define_kernel
def _accumulate_cells(
    state: PassState, tables: _Tables, descriptor_array: NDArray[np.int64], slices: Slices
) -> None:
    descriptors, tile = get_pointer(descriptor_array), get_pointer(state.tile)
    resolve_descriptors(descriptors, len(descriptor_array))
    variable_count, group_count = len(tables.scalings), slices.codes.shape[1]
    roles = get_descriptor(descriptors, variable_count)
    bounds, sources = get_pointer(tables.integers[0]), get_pointer(tables.integers[1])
    slopes = advance_pointer(get_pointer(state.effects), CONSTANT_LANE)
    fill_roles(tile, TILE_ROW_COUNT)
    constant, first_slice, start = slopes[0], 0, 0
    for partition in range(len(slices.partition_stops)):
        code, stop = slices.partition_codes[partition], slices.partition_stops[partition]
        slopes[0] = constant + tables.effects[len(tables.buffer) + code]
        while first_slice < stop:
            slice_count = _choose_slices(slices.heights[first_slice:stop], bounds)
            if needs_flush(state.sums, SLICE_WIDTH * slice_count):  # a cell is one addend
                for copy in range(len(tables.entries)):
                    _end_partition(tables, copy, code)
                flush_partials(state.sums)
            state.sums.addend_counts[0] += SLICE_WIDTH * slice_count
            count, codes = bounds[slice_count], get_pointer(slices.codes[first_slice])
            arguments = tile, variable_count, bounds, slice_count, codes, group_count
            _load_variables(state, tables.scalings, descriptors, start, count, sources)
            load_roles(state, roles, start, count, tile)
            for index in range(len(descriptor_array)):
                if index >= variable_count or not sources[index]:
                    size, values = (
                        descriptor_array[index, ITEM_SIZE],
                        descriptor_array[index, VALUES],
                    )
                    prefetch_bytes(values + (start + PREFETCH_ROW_COUNT) * size, count * size)
            evaluate_null_model(state, roles, tile, count)
            effects, scalings = get_pointer(tables.effects), get_pointer(tables.scalings)
            evaluate_cell_predictor(arguments, effects, slopes, scalings, sources)
            evaluate_loss(state, roles, tile, count)
            if not state.copy_count:
                add_cell_scores(
                    arguments, get_pointer(tables.products), get_pointer(tables.entries)
                )
            for copy in range(state.copy_count):
                products, entries = (
                    get_pointer(tables.products[copy]),
                    get_pointer(tables.entries[copy]),
                )
                information, pairs = get_column(tile, OBSERVED + copy), get_pointer(tables.pairs)
                pair_sums = get_pointer(tables.pair_sums[copy])
                add_cell_sums(arguments, products, entries, information, pair_sums, pairs)
            first_slice, start = first_slice + slice_count, start + count
        for copy in range(len(tables.entries)):
            _end_partition(tables, copy, code)
    slopes[0] = constant


@define_inline
def _choose_slices(heights: NDArray[np.uint8], bounds: Pointer) -> int:
    """Write the row bounds of the slices that fill the next tile, and return their number."""
    row_count = 0
    for index in range(len(heights)):
        row_count += SLICE_WIDTH * heights[index]
        if row_count > TILE_ROW_COUNT:
            return index
        bounds[index + 1] = row_count
    return len(heights)


@define_inline
def _load_variables(
    state: PassState,
    scalings: FloatArray,
    descriptors: Pointer,
    start: int,
    count: int,
    sources: Pointer,
) -> None:
    """A float32 column is left to `evaluate_cell_predictor`."""
    for index in range(len(scalings)):
        descriptor, sources[index] = get_descriptor(descriptors, index), 0
        if descriptor[FORMAT] == FLOAT32_FORMAT:
            sources[index] = descriptor[VALUES] + start * descriptor[ITEM_SIZE]
        else:
            output = get_lane_column(get_pointer(state.tile), FIRST_VARIABLE_LANE + index)
            center, multiplier = scalings[index, CENTER], scalings[index, MULTIPLIER]
            call_address(
                state.reader_address, (descriptor, start, count, output, center, multiplier)
            )


@define_inline
def _end_partition(tables: _Tables, copy: int, code: int) -> None:
    """Move `entries` to `totals`, and add them to the sums of the outer `code`."""
    entries, totals = get_pointer(tables.entries[copy]), get_pointer(tables.totals[copy])
    count, weights = len(tables.buffer), get_pointer(tables.buffer)
    outer = get_pointer(tables.totals[copy, count + code])
    if tables.entries.shape[2] == 1:
        outer[0] += tables.entries[copy, : tables.first_code_count].sum()
        for index in range(count):
            totals[index] += entries[index]
            entries[index] = 0.0
        return
    move_entries(entries, count, totals, weights, tables.first_code_count, outer)
    for parameter in tables.outer_parameters[code]:
        if parameter >= 0:
            sums = get_pointer(tables.outer_sums[copy, parameter])
            for index in range(count):
                sums[index] += weights[index]
