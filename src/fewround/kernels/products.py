"""Inner products of the columns of a tile, for use in kernels.

An operation takes a `block`: `count` rows of `size` consecutive columns from `left` on, at most
`BLOCK_SIZE`. It prefetches a step of the block's `queue` for every `STEP_ROW_COUNT` rows, and
returns the rest of the queue.
"""

import functools
import itertools
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from fewround.kernels.intrinsics import define_operation
from fewround.kernels.prefetching import QUEUE, emit_prefetches
from fewround.kernels.tile import COLUMN, iterate_rows, load_columns, load_rows
from fewround.kernels.vector_ir import (
    FLOAT,
    REGISTER_WIDTH,
    add_lanes,
    add_to_memory,
    emit_cases,
    emit_loop,
    multiply_add,
)

BLOCK_SIZE = 5 if REGISTER_WIDTH == 8 else 3  # a square of sums and its operands fit in registers
STEP_ROW_COUNT = 64

_BLOCK = types.Tuple((COLUMN, types.intp, types.intp, QUEUE))  # `left`, `size`, `count` and `queue`
_Sums = list[list[tuple[Any, Any]]]  # for each output, the two factors of its consecutive sums


def _emit_products(
    builder: Any,
    block: Any,
    outputs: list[Any],
    list_pairs: Callable[[list[Any], Any], _Sums],
) -> list[Any]:
    """Add the product of `list_pairs(vectors, row)[i][j]` to `outputs[i][j]`, for all rows.

    `vectors` are the values of the block from `row` on.
    """
    left, size, count, queue = cgutils.unpack_tuple(builder, block)
    first_step, share = cgutils.unpack_tuple(builder, queue)
    step = cgutils.alloca_once_value(builder, first_step)
    zero = ir.VectorType(FLOAT, REGISTER_WIDTH)(0.0)
    sums = [[cgutils.alloca_once_value(builder, zero) for _ in range(BLOCK_SIZE)] for _ in outputs]
    for column_count in emit_cases(builder, size, range(1, BLOCK_SIZE + 1)):
        with iterate_rows(builder, count, STEP_ROW_COUNT) as first:
            stop = builder.add(first, first.type(STEP_ROW_COUNT))
            stop = builder.select(builder.icmp_signed("<", stop, count), stop, count)
            with emit_loop(builder, first, stop, REGISTER_WIDTH) as row:
                vectors = load_columns(builder, left, row, column_count, REGISTER_WIDTH)
                pairs = list_pairs(vectors, row)
                used = [sums[index][: len(line)] for index, line in enumerate(pairs)]
                for (x, y), total in zip(
                    itertools.chain(*pairs), itertools.chain(*used), strict=True
                ):
                    builder.store(multiply_add(builder, x, y, builder.load(total)), total)
            builder.store(emit_prefetches(builder, builder.load(step), share), step)
        for output, totals in zip(outputs, used, strict=False):
            add_to_memory(builder, output, add_lanes(builder, [builder.load(t) for t in totals]))
    return [builder.load(step), share]


def _list_matrix_rows(builder: Any, first: Any, stride: Any) -> list[Any]:
    return [builder.gep(first, [builder.mul(stride, stride.type(i))]) for i in range(BLOCK_SIZE)]


def _list_score_pairs(builder: Any, scores: Any, vectors: list[Any], row: Any) -> _Sums:
    score = load_rows(builder, scores, row, REGISTER_WIDTH)
    return [[(x, score) for x in vectors]]


@define_operation(QUEUE(_BLOCK, COLUMN, COLUMN))
def add_score_products(builder: Any, block: Any, scores: Any, output: Any) -> list[Any]:
    """Add the inner product of column j with `scores` to `output[j]`."""
    return _emit_products(
        builder, block, [output], functools.partial(_list_score_pairs, builder, scores)
    )


@define_operation(QUEUE(_BLOCK, COLUMN, COLUMN, COLUMN, COLUMN, types.intp))
def add_triangle_products(
    builder: Any, block: Any, scores: Any, score_output: Any, weights: Any, output: Any, stride: Any
) -> list[Any]:
    """Do `add_score_products`, and add weighted products to `output[i * stride + j]` for j <= i."""

    def list_pairs(vectors: list[Any], row: Any) -> _Sums:
        weight = load_rows(builder, weights, row, REGISTER_WIDTH)
        weighted = [builder.fmul(x, weight) for x in vectors]
        triangle = [[(x, y) for y in vectors[: index + 1]] for index, x in enumerate(weighted)]
        return _list_score_pairs(builder, scores, vectors, row) + triangle

    outputs = [score_output, *_list_matrix_rows(builder, output, stride)]
    return _emit_products(builder, block, outputs, list_pairs)


@define_operation(QUEUE(_BLOCK, COLUMN, COLUMN, types.intp))
def add_block_products(builder: Any, block: Any, right: Any, output: Any, stride: Any) -> list[Any]:
    """Add to `output[i * stride + j]`, for `BLOCK_SIZE` columns j from `right` on."""

    def list_pairs(vectors: list[Any], row: Any) -> _Sums:
        others = load_columns(builder, right, row, BLOCK_SIZE, REGISTER_WIDTH)
        return [[(x, y) for y in others] for x in vectors]

    return _emit_products(builder, block, _list_matrix_rows(builder, output, stride), list_pairs)
