"""The loops over a tile of slices, before and after the loss. See `kernels.cells`.

Each is compiled for every number of variables up to `MAXIMUM_VARIABLE_COUNT`, so that its sums stay
in registers.
"""

from collections.abc import Iterator
from typing import Any, NamedTuple

from llvmlite import ir
from numba import types
from numba.core import cgutils

from fewround.jit import prefetch_address
from fewround.kernels.intrinsics import define_operation
from fewround.kernels.tile import (
    COLUMN,
    COLUMN_STRIDE,
    FIRST_VARIABLE_LANE,
    OFFSET,
    PREDICTOR,
    SCORE,
    iterate_rows,
    load_rows,
)
from fewround.kernels.tracing import FLOATS, TRACED_LANE_COUNT
from fewround.kernels.vector_ir import (
    FLOAT,
    LANE_COUNT,
    add_lanes,
    add_to_memory,
    broadcast_scalar,
    emit_cases,
    emit_loop,
    gather_vector,
    load_index,
    load_scalar,
    multiply_add,
    shuffle_vectors,
    store_vector,
    transpose_vectors,
)

SLICE_WIDTH = TRACED_LANE_COUNT  # so that no row of a tile needs a zero weight
# An entry of a table has the information, its product with each variable, and last the score.
MAXIMUM_VARIABLE_COUNT = LANE_COUNT - 2
MAXIMUM_GROUP_COUNT = 3  # inner ones; the tables of more cost as much as those of plain rows
PREFETCH_ROW_COUNT = 512

_INTEGERS = types.CPointer(types.intp)
_CODES = types.CPointer(types.uint16)
_SLICES = types.Tuple((COLUMN, types.intp, _INTEGERS, types.intp, _CODES, types.intp))
_VECTOR = ir.VectorType(FLOAT, LANE_COUNT)
_FIRST_VARIABLE = SCORE + FIRST_VARIABLE_LANE


class _Slices(NamedTuple):
    """The IR values of an argument of type `_SLICES`."""

    tile: Any
    variable_count: Any
    bounds: Any  # the rows of slice i are `bounds[i]` to `bounds[i + 1]`
    slice_count: Any
    codes: Any  # by slice, group and cell
    group_count: Any

    def locate_column(self, builder: Any, index: int) -> Any:
        return builder.gep(self.tile, [cgutils.intp_t(index * COLUMN_STRIDE)])

    def locate_codes(self, builder: Any, cell: Any, group: Any) -> Any:
        width = cell.type(SLICE_WIDTH)
        vector = builder.add(builder.mul(builder.udiv(cell, width), self.group_count), group)
        position = builder.add(builder.mul(vector, width), builder.urem(cell, width))
        return builder.gep(self.codes, [position])

    def iterate_cells(self, builder: Any, width: int) -> Any:
        cell_count = builder.mul(self.slice_count, self.slice_count.type(SLICE_WIDTH))
        return iterate_rows(builder, cell_count, width)

    def iterate_rows(self, builder: Any, cell: Any) -> Any:
        width = cell.type(SLICE_WIDTH)
        bounds = builder.gep(self.bounds, [builder.udiv(cell, width)])
        start, stop = (load_scalar(builder, bounds, index) for index in range(2))
        return emit_loop(builder, builder.add(start, builder.urem(cell, width)), stop, SLICE_WIDTH)


def _emit_variable_counts(builder: Any, slices: _Slices) -> Iterator[int]:
    return emit_cases(builder, slices.variable_count, range(MAXIMUM_VARIABLE_COUNT + 1))


def _add_product(builder: Any, total: Any, left: Any, right: Any = None) -> None:
    addend = builder.load(total)
    value = (
        builder.fadd(addend, left) if right is None else multiply_add(builder, left, right, addend)
    )
    builder.store(value, total)


@define_operation(types.void(types.intp, types.intp))
def prefetch_bytes(builder: Any, address: Any, count: Any) -> None:
    with iterate_rows(builder, count, 8 * LANE_COUNT) as offset:
        prefetch_address(builder, builder.add(address, offset))


@define_operation(types.void(_SLICES, COLUMN, COLUMN, COLUMN, _INTEGERS))
def evaluate_cell_predictor(
    builder: Any, arguments: Any, effects: Any, slopes: Any, scalings: Any, sources: Any
) -> None:
    """Write the constant `slopes[0]`, each group's effect, the offset and the variables' terms.

    A variable whose address in `sources` is not 0 is first read from that float32 array, with its
    center and multiplier in `scalings`.
    """
    slices = _Slices(*cgutils.unpack_tuple(builder, arguments))
    total = cgutils.alloca_once(builder, FLOATS)

    def broadcast(pointer: Any, index: int) -> Any:
        return broadcast_scalar(builder, load_scalar(builder, pointer, index), SLICE_WIDTH)

    def load_variable(index: int, source: Any, row: Any) -> Any:
        column, value = (
            slices.locate_column(builder, _FIRST_VARIABLE + index),
            cgutils.alloca_once(builder, FLOATS),
        )
        with builder.if_else(cgutils.is_not_null(builder, source)) as (from_source, from_tile):
            with from_source:
                values = builder.fpext(load_rows(builder, source, row, SLICE_WIDTH), FLOATS)
                builder.store(values := multiply_add(builder, values, *constants[index]), value)
                later = builder.gep(source, [builder.add(row, row.type(PREFETCH_ROW_COUNT))])
                prefetch_address(builder, builder.ptrtoint(later, row.type))
                store_vector(builder, builder.gep(column, [row]), values)
            with from_tile:
                builder.store(load_rows(builder, column, row, SLICE_WIDTH), value)
        return builder.load(value)

    for count in _emit_variable_counts(builder, slices):
        pairs = [[broadcast(scalings, 2 * i + j) for j in range(2)] for i in range(count)]
        # The rounding of this product is far below the precision of float32.
        constants = [(y, builder.fneg(builder.fmul(x, y))) for x, y in pairs]
        constant, *factors = (broadcast(slopes, index) for index in range(1 + count))
        addresses = (load_scalar(builder, sources, index) for index in range(count))
        pointers = [builder.inttoptr(x, ir.FloatType().as_pointer()) for x in addresses]
        with slices.iterate_cells(builder, SLICE_WIDTH) as cell:
            builder.store(constant, total)
            with iterate_rows(builder, slices.group_count, 1) as group:
                codes = slices.locate_codes(builder, cell, group)
                _add_product(builder, total, gather_vector(builder, effects, codes, SLICE_WIDTH))
            with slices.iterate_rows(builder, cell) as row:
                offset = load_rows(builder, slices.locate_column(builder, OFFSET), row, SLICE_WIDTH)
                value = builder.fadd(builder.load(total), offset)
                for index, source in enumerate(pointers):
                    variable = load_variable(index, source, row)
                    value = multiply_add(builder, variable, factors[index], value)
                output = slices.locate_column(builder, PREDICTOR)
                store_vector(builder, builder.gep(output, [row]), value)


@define_operation(types.void(_SLICES, COLUMN, COLUMN))
def add_cell_scores(builder: Any, slices: Any, products: Any, tables: Any) -> None:
    """Add the score by code to `tables`, and its product with each variable to `products`."""
    _emit_sums(builder, slices, products, tables)


@define_operation(types.void(_SLICES, COLUMN, COLUMN, COLUMN, COLUMN, _INTEGERS))
def add_cell_sums(
    builder: Any,
    slices: Any,
    products: Any,
    tables: Any,
    information: Any,
    pair_tables: Any,
    pairs: Any,
) -> None:
    """Add an entry by code to `tables`, and the information by pair of codes to `pair_tables`.

    `products` receives those of the score with each variable, then the lower triangle of the
    variables' weighted products. `pairs` has a start and a row stride for each pair of groups.
    """
    _emit_sums(builder, slices, products, tables, information, pair_tables, pairs)


@define_operation(types.void(COLUMN, types.intp, COLUMN, COLUMN, types.intp, COLUMN))
def move_entries(
    builder: Any, entries: Any, count: Any, totals: Any, weights: Any, first_count: Any, output: Any
) -> None:
    """Add `entries` to `totals` and clear them. Write the information of each to `weights`.

    `output` receives the sum of the first `first_count`.
    """
    total = cgutils.alloca_once_value(builder, _VECTOR(0.0))
    for start, stop in ((count.type(0), first_count), (first_count, count)):
        with emit_loop(builder, start, stop, 1) as index:
            offset = builder.mul(index, index.type(LANE_COUNT))
            entry = load_rows(builder, entries, offset, LANE_COUNT)
            store_vector(builder, builder.gep(entries, [offset]), _VECTOR(0.0))
            store_vector(builder, builder.gep(weights, [index]), _get_lane(builder, entry, 0))
            add_to_memory(builder, builder.gep(totals, [offset]), entry)
            if stop is first_count:
                _add_product(builder, total, entry)
    add_to_memory(builder, output, builder.load(total))


def _emit_sums(
    builder: Any,
    arguments: Any,
    products: Any,
    tables: Any,
    information: Any = None,
    *pair_arguments: Any,
) -> None:
    slices = _Slices(*cgutils.unpack_tuple(builder, arguments))

    def create_sums(count: int) -> list[Any]:
        return [cgutils.alloca_once_value(builder, _VECTOR(0.0)) for _ in range(count)]

    for count in _emit_variable_counts(builder, slices):
        triangle = [(i, j) for i in range(count) for j in range(i + 1) if information]
        totals = create_sums(count + len(triangle))
        with slices.iterate_cells(builder, LANE_COUNT) as cell:
            sums = create_sums(LANE_COUNT)
            with slices.iterate_rows(builder, cell) as row:
                score, *values = (
                    load_rows(builder, slices.locate_column(builder, index), row, LANE_COUNT)
                    for index in (SCORE, *range(_FIRST_VARIABLE, _FIRST_VARIABLE + count))
                )
                _add_product(builder, sums[-1], score)
                factors = [(score, value) for value in values]
                if information:
                    weight = load_rows(builder, information, row, LANE_COUNT)
                    weighted = [builder.fmul(weight, value) for value in values]
                    for total, value in zip(sums, [weight, *weighted], strict=False):
                        _add_product(builder, total, value)
                    factors += [(weighted[i], values[j]) for i, j in triangle]
                for total, pair in zip(totals, factors, strict=True):
                    _add_product(builder, total, *pair)
            vectors = [builder.load(total) for total in sums]
            if information:
                _update_tables(
                    builder,
                    slices,
                    cell,
                    tables,
                    transpose_vectors(builder, vectors),
                    *pair_arguments,
                )
            else:
                _update_tables(
                    builder,
                    slices,
                    cell,
                    tables,
                    [_get_lane(builder, vectors[-1], i) for i in range(LANE_COUNT)],
                )
        for start in range(0, len(totals), LANE_COUNT):
            vectors = [builder.load(total) for total in totals[start : start + LANE_COUNT]]
            add_to_memory(
                builder, builder.gep(products, [cgutils.intp_t(start)]), add_lanes(builder, vectors)
            )


def _get_lane(builder: Any, vector: Any, lane: int) -> Any:
    return shuffle_vectors(builder, vector, vector, [lane])


def _update_tables(
    builder: Any,
    slices: _Slices,
    cell: Any,
    tables: Any,
    entries: Any,
    pair_tables: Any = None,
    pairs: Any = None,
) -> None:
    """The updates are ordered by cell, because one waits for the last to the same entry."""
    tables = builder.bitcast(tables, entries[0].type.as_pointer())
    first_codes = slices.locate_codes(builder, cell, cell.type(0))
    for count in emit_cases(builder, slices.group_count, range(1, MAXIMUM_GROUP_COUNT + 1)):
        indices = [(i, j) for i in range(count) for j in range(i) if pairs]
        fields = [load_scalar(builder, pairs, index) for index in range(2 * len(indices))]
        starts = [builder.gep(pair_tables, [start]) for start in fields[::2]]
        for lane, entry in enumerate(entries):
            codes = [load_index(builder, first_codes, SLICE_WIDTH * i + lane) for i in range(count)]
            for code in codes:
                add_to_memory(builder, builder.gep(tables, [code]), entry)
            for (later, earlier), table, stride in zip(indices, starts, fields[1::2], strict=True):
                offset = builder.add(builder.mul(codes[later], stride), codes[earlier])
                add_to_memory(builder, builder.gep(table, [offset]), _get_lane(builder, entry, 0))
